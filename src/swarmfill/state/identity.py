"""Knows an array again without keeping it alive, and without stopping its `resize`.

numpy refuses to resize an array that has a weak reference. So others refer to a token, and the
array's only weak reference is here. It is left off while a `Hold` keeps the array alive anyway.
"""

from __future__ import annotations

import weakref
from collections.abc import Iterable

import numpy as np

from swarmfill.state.arrays import Array


class _Token:
    watcher: object = None


# A `Hold` may end on any thread, or in a collection, so no lock guards these. Whoever changes one
# looks at the other afterwards, which leaves no token unwatched.
_tokens: dict[int, _Token] = {}
_held: dict[int, dict[int, Array]] = {}


def token_of(owner: object) -> object:
    """An object that lives as long as `owner`, to be weakly referenced in its place."""
    if not isinstance(owner, np.ndarray):
        return owner
    token = _tokens.setdefault(id(owner), _Token())
    _watch(owner)
    return token


class Hold:
    """Keeps these arrays alive, and free of weak references."""

    def __init__(self, arrays: Iterable[Array]) -> None:
        _held[id(self)] = held = {id(each): each for each in arrays}
        weakref.finalize(self, _let_go, id(self)).atexit = False
        for token in filter(None, map(_tokens.get, held)):
            token.watcher = None


def _let_go(hold: int) -> None:
    for key, array in _held.pop(hold).items():
        if key in _tokens:
            _watch(array)


def _watch(array: Array) -> None:
    key, forget = id(array), _tokens.pop
    if not any(key in held for held in list(_held.values())):
        _tokens[key].watcher = weakref.ref(array, lambda _: forget(key, None))
