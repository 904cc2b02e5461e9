"""Knows an array again without keeping it alive, and without stopping its `resize`.

numpy refuses to resize an array that has a weak reference. So others refer to a token, and the
array's weak references are all here. They are left off while a `Hold` keeps the array alive anyway.
"""

from __future__ import annotations

import itertools
import weakref
from collections.abc import Collection

import numpy as np

from swarmfill.state.arrays import Array


class _Token:
    watcher: object = None


# A `Hold` may end on any thread, or in a collection, so no lock guards these. Whoever changes one
# looks at the other afterwards, which leaves no token unwatched.
_tokens: dict[int, _Token] = {}
_held: dict[int, dict[int, Array]] = {}
_lent: dict[int, weakref.ref[Array] | None] = {}
"""The arrays that were writable when the program handed them over. A whole state's are noted at
once, so they get no tokens. None stands for one that is held."""


def token_of(owner: object) -> object:
    """An object that lives as long as `owner`, to be weakly referenced in its place."""
    if not isinstance(owner, np.ndarray):
        return owner
    token = _tokens.setdefault(id(owner), _Token())
    _watch(owner)
    return token


def note_lent(arrays: Collection[Array], is_held: bool) -> None:
    for key, known in list(_lent.items()):
        if known and known() is None:
            _lent.pop(key, None)
    refs = itertools.repeat(None) if is_held else map(weakref.ref, arrays)
    _lent.update(zip(map(id, arrays), refs, strict=False))


def was_lent(array: Array) -> bool:
    known = _lent.get(id(array), lambda: None)
    return known is None or known() is array


class Hold:
    """Keeps these arrays alive, and free of weak references."""

    def __init__(self, arrays: Collection[Array]) -> None:
        _held[id(self)] = held = dict(zip(map(id, arrays), arrays, strict=True))
        weakref.finalize(self, _let_go, id(self)).atexit = False
        for token in filter(None, map(_tokens.get, held)):
            token.watcher = None
        for key in filter(_lent.get, held):
            if was_lent(held[key]):
                _lent[key] = None


def _let_go(hold: int) -> None:
    held = _held.pop(hold)
    for key in held.keys() & list(_tokens):
        _watch(held[key])
    free = set(held).difference(*list(_held.values()))
    _lent.update({key: weakref.ref(held[key]) for key in free if _lent.get(key, False) is None})


def _watch(array: Array) -> None:
    key, forget = id(array), _tokens.pop
    if not any(key in held for held in list(_held.values())):
        _tokens[key].watcher = weakref.ref(array, lambda _: forget(key, None))
