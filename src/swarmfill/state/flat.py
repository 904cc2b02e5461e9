"""A tree of containers taken apart into arrays and plain values, and put together again."""

from __future__ import annotations

import functools
import operator
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np

from swarmfill.errors import LayoutMismatch, UnsupportedValue
from swarmfill.state import arrays, codec
from swarmfill.state.arrays import Array
from swarmfill.state.placement import Place

_CONTAINERS = (dict, list, tuple, set)
_SCALARS = (np.number, np.bool_)
_END = object()
_NONE = memoryview(b"")


class Flat:
    """Its arrays by name, and the rest encoded, with names in their place."""

    def __init__(self, root: Any, last: Flat | None = None) -> None:
        self._root = root
        self.arrays: dict[str, Array] = {}
        self._names: dict[int, str] = {}
        self.values = codec.encode(root, self._reduce)
        self.arrays = dict(sorted(self.arrays.items(), key=operator.itemgetter(0)))
        self._forms = _forms(self.arrays)
        self._objects = _objects(root)
        # In most steps only a counter has changed.
        self.memory: Memory = (
            last.memory if last and self._has_arrays_of(last) else Memory(self.arrays)
        )

    def current(self) -> bool:
        objects = _objects(self._root)
        return (
            len(objects) == len(self._objects)
            and all(map(operator.is_, objects, self._objects))
            and _forms(self.arrays) == self._forms
        )

    def take_values(self, values: bytes, loaded: Mapping[str, Array]) -> None:
        """Makes the tree that of `values`, with `loaded` for its arrays."""
        if values == self.values and loaded is self.arrays:
            return
        theirs = codec.decode(values, functools.partial(_rebuild, loaded))
        if _merge(self._root, theirs) is not self._root:
            raise LayoutMismatch("state", type(self._root).__name__, type(theirs).__name__)

    def _has_arrays_of(self, other: Flat) -> bool:
        return (
            self.arrays.keys() == other.arrays.keys()
            and all(map(operator.is_, self.arrays.values(), other.arrays.values()))
            and self._forms == other._forms
        )

    def _reduce(self, value: Any, path: str) -> Any:
        if isinstance(value, _SCALARS):
            return arrays.dtype_name(value.dtype), bytes(arrays.bytes_of(value))
        if type(value) not in (np.ndarray, np.memmap):
            return NotImplemented
        if value.dtype.hasobject:
            raise UnsupportedValue(path, "an array of Python objects has no bytes to send")
        if id(value) not in self._names:  # An array that appears twice is sent once.
            if path in self.arrays:
                raise UnsupportedValue(path, "two arrays have this path; rename a key")
            self._names[id(value)], self.arrays[path] = path, value
        return self._names[id(value)]


class Memory:
    """Named arrays as a byte stream, in the order given."""

    def __init__(self, named: Mapping[str, Array]) -> None:
        self._named, self._arrays = named, list(named.values())
        self.tensors = tuple(map(arrays.spec_of, named, self._arrays))
        self._own = [arrays.bytes_of(a) if arrays.is_direct(a) else _NONE for a in self._arrays]
        self._copied = [at for at, own in enumerate(self._own) if own is _NONE]

    @functools.cached_property
    def places(self) -> dict[str, Place]:
        return arrays.places_of(self._named)

    def buffers(self) -> list[memoryview]:
        buffers = self._own.copy()
        for at in self._copied:
            buffers[at] = arrays.bytes_of(self._arrays[at])
        return buffers

    def write_back(self, buffers: list[memoryview], only: Iterable[int] | None = None) -> None:
        """Those of the `buffers` that were copies."""
        for at in self._copied if only is None else only:
            if self._own[at] is _NONE:
                arrays.fill(self._arrays[at], buffers[at])


def _rebuild(loaded: Mapping[str, Array], plain: Any) -> Any:
    if isinstance(plain, str):
        return loaded[plain]
    dtype, content = plain
    return np.frombuffer(content, dtype)[0]


def _objects(root: Any) -> list[Any]:
    """Every key and value in a tree, level by level. Each container's end is marked."""
    found: list[Any] = []
    level = [root]
    seen = set()  # A tree that has come to contain itself must still get to its error.
    while level:
        start = len(found)
        for container in level:
            if id(container) in seen:
                continue
            seen.add(id(container))
            found += container
            found += container.values() if isinstance(container, dict) else ()
            found.append(_END)
        level = [each for each in found[start:] if isinstance(each, _CONTAINERS)]
    return found


def _forms(named: Mapping[str, Array]) -> list[Any]:
    """What can change in an array that stays the same object."""
    return list(map(operator.attrgetter("shape", "strides", "dtype"), named.values()))


def _merge(ours: Any, theirs: Any) -> Any:
    """`theirs`, rebuilt inside our own containers wherever they are of the same type."""
    if type(ours) is not type(theirs):
        return theirs
    if isinstance(ours, dict):
        items = [(key, _merge(ours.get(key), item)) for key, item in theirs.items()]
        ours.clear()
        for key, item in items:
            ours[key] = item
        return ours
    if isinstance(ours, list | tuple):
        merged = [*map(_merge, ours, theirs), *theirs[len(ours) :]]
        if isinstance(ours, tuple):
            return tuple(merged)
        ours[:] = merged
        return ours
    return theirs
