"""Which of a tree's paths lead to one object, and which of ours a load keeps at each path.

The encoded values know nothing of this. But a dict at two paths changes at both, and a program may
refer to the objects that it built from outside the tree. So a donor says both, beside its places.
"""

from __future__ import annotations

import operator
from collections import Counter, OrderedDict
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np

from swarmfill.state import arrays, codec

Path = tuple[Any, ...]
"""The keys and indices that lead from the root to a value."""
Twins = Sequence[Sequence[Path]]
"""For each object that is at several paths, those paths."""
T = TypeVar("T")

MAPPINGS = frozenset((dict, OrderedDict, Counter))
CONTAINERS = MAPPINGS | {list, tuple}
_HOLDERS = CONTAINERS | {set}


class Sharing(NamedTuple):
    twins: Twins
    """Of containers. The values name each array wherever it is."""
    rebound: Collection[Path] = ()
    """Paths that no longer lead to the object that was built there, where that decides a load."""


def twins_in(ids: Mapping[Path, int]) -> list[list[Path]]:
    repeated = {each for each, count in Counter(ids.values()).items() if count > 1}
    groups: dict[int, list[Path]] = {}
    for path, each in ids.items() if repeated else ():
        if each in repeated:
            groups.setdefault(each, []).append(path)
    return list(groups.values())


def mutable_ids(value: Any, path: Path) -> Iterator[tuple[Path, int]]:
    """Of `value` and all that it holds. It must not contain itself."""
    if type(value) in _HOLDERS and type(value) is not tuple:
        yield path, id(value)
    if type(value) in CONTAINERS:
        for key, item in _entries(value):
            if type(item) in _HOLDERS:
                yield from mutable_ids(item, (*path, key))


def matched(
    offers: Iterable[tuple[Path, Hashable, T]], rebound: Collection[Path]
) -> dict[Hashable, T]:
    """From each path, what the group has there and our object: at most one of ours for each.

    An object of ours stays first of all at a path where the group still has the one that it built.
    """
    homes: dict[Hashable, T] = {}
    taken: set[int] = set()
    for _, theirs, ours in sorted(offers, key=lambda offer: offer[0] in rebound):
        if theirs not in homes and id(ours) not in taken:
            homes[theirs] = ours
            taken.add(id(ours))
    return homes


def merged(ours: Any, theirs: Any, sharing: Sharing) -> Any:
    """`theirs`, rebuilt inside our own containers wherever they are of the same type."""
    for paths in sharing.twins:
        _tie(theirs, paths)
    return _built(theirs, matched(_offers(ours, theirs, ()), sharing.rebound), {})


def _built(value: Any, homes: dict[Hashable, Any], done: dict[int, Any]) -> Any:
    if type(value) not in _HOLDERS:
        return value
    if id(value) not in done:
        items = [_built(item, homes, done) for _, item in _entries(value)]
        done[id(value)] = _filled(homes.get(id(value), value), value, items)
    return done[id(value)]


def at(root: Any, path: Path) -> Any:
    """None if there is nothing there."""
    for key in path:
        if type(root) in MAPPINGS:
            root = root.get(key)
        elif type(root) in CONTAINERS and type(key) is int and key < len(root):
            root = root[key]
        else:
            return None
    return root


def _entries(container: Any) -> Iterable[tuple[Any, Any]]:
    entries: Iterable[tuple[Any, Any]]
    entries = container.items() if type(container) in MAPPINGS else enumerate(container)
    return entries


def _offers(ours: Any, theirs: Any, path: Path) -> Iterator[tuple[Path, int, Any]]:
    if type(ours) is type(theirs) and type(ours) in _HOLDERS:
        yield path, id(theirs), ours
        for key, item in _entries(theirs) if type(ours) in CONTAINERS else ():
            if type(item) in _HOLDERS:
                yield from _offers(at(ours, (key,)), item, (*path, key))


def _filled(ours: Any, theirs: Any, items: list[Any]) -> Any:
    if type(ours) is tuple:
        same = len(ours) == len(items) and all(map(operator.is_, items, ours))
        return ours if same else tuple(items)
    if type(ours) is list:
        ours[:] = items
        return ours
    if type(ours) is set:
        ours.clear()
        ours.update(items)
        return ours
    keys = list(theirs)
    if list(ours) != keys or not set(map(type, [*ours, *keys])) <= {str, int}:
        ours.clear()  # Otherwise our keys stay the same objects, and the outline stands.
    for key, item in zip(keys, items, strict=True):
        ours[key] = item
    return ours


def _tie(root: Any, paths: Sequence[Path]) -> None:
    """Only what is equal: the twins may be a guess, or a restore may have changed the values."""
    firsts: dict[bytes, Any] = {}
    for path in paths:
        if path and type(found := at(root, path)) in _HOLDERS:
            first = firsts.setdefault(codec.encode(found, _identify), found)
            if first is not found:
                _put(root, path, first)


def _identify(value: Any, path: str) -> Any:
    """An array counts by its identity, and a numpy scalar by its bytes."""
    return id(value) if isinstance(value, np.ndarray) else arrays.reduce_scalar(value, path)


def _put(container: Any, path: Path, value: Any) -> Any:
    key, *rest = path
    item = _put(container[key], tuple(rest), value) if rest else value
    if type(container) is tuple:
        return (*container[:key], item, *container[key + 1 :])
    container[key] = item
    return container
