"""A tree of containers taken apart into arrays and plain values, and put together again."""

from __future__ import annotations

import functools
import operator
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from swarmfill.errors import LayoutMismatch
from swarmfill.state import arrays, codec, collector
from swarmfill.state.arrays import Array
from swarmfill.state.buffers import with_copies
from swarmfill.state.outline import Outline
from swarmfill.state.placement import Place

_NONE = memoryview(b"")


class Flat:
    """Its arrays by name, and the rest encoded, with names in their place.

    Whatever has not changed since `last` is taken from there. In most steps only a counter has.
    """

    @collector.paused()
    def __init__(self, root: Any, last: Flat | None = None) -> None:
        self._root = root
        self._outline: Outline
        self.arrays: dict[str, Array]
        self.memory: Memory
        if last and last._outline.refresh():
            self._outline, self.arrays, self.memory = last._outline, last.arrays, last.memory
            self.values = self._outline.values
            return
        self._outline = outline = Outline(root)
        self.values = outline.values
        if last and outline.has_arrays_of(last._outline):
            self.arrays, self.memory = last.arrays, last.memory
            return
        self.arrays = {name: outline.arrays[name] for name in sorted(outline.arrays)}
        self.memory = Memory(self.arrays)
        if last and self.memory.tensors == last.memory.tensors:
            self.memory.tensors = last.memory.tensors

    @collector.paused()
    def take_values(self, values: bytes, loaded: Mapping[str, Array]) -> None:
        """Makes the tree that of `values`, with `loaded` for its arrays."""
        rebuild = functools.partial(_rebuild, loaded)
        changes = None
        if loaded is self.arrays and self._outline.refresh():
            changes = self._outline.compare(values, rebuild)
        for container, key, value in changes or ():
            container[key] = _merge(container[key], value)
        if changes is not None:
            return
        theirs = codec.decode(values, rebuild)
        if _merge(self._root, theirs) is not self._root:
            raise LayoutMismatch("state", type(self._root).__name__, type(theirs).__name__)


class Memory:
    """Named arrays as a byte stream, in the order given."""

    def __init__(self, named: Mapping[str, Array]) -> None:
        self._named, self._arrays = named, list(named.values())
        self.tensors = tuple(map(arrays.spec_of, named, self._arrays))
        self._own = [arrays.own_bytes(array, _NONE) for array in self._arrays]
        self._copied = [at for at, own in enumerate(self._own) if own is _NONE]

    @functools.cached_property
    def places(self) -> dict[str, Place]:
        return arrays.places_of(self._named, self._own)

    def buffers(self) -> Sequence[memoryview]:
        return with_copies(self._own, self._copied, lambda at: arrays.bytes_of(self._arrays[at]))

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


def _merge(ours: Any, theirs: Any) -> Any:
    """`theirs`, rebuilt inside our own containers wherever they are of the same type."""
    if ours is theirs or type(ours) is not type(theirs):
        return theirs
    if isinstance(ours, dict):
        items = list(map(_merge, map(ours.get, theirs), theirs.values()))
        if list(ours) != list(theirs) or not set(map(type, [*ours, *theirs])) <= {str, int}:
            ours.clear()  # Otherwise our keys stay the same objects, and the outline stands.
        for key, item in zip(theirs, items, strict=True):
            ours[key] = item
        return ours
    if isinstance(ours, list | tuple):
        merged = [*map(_merge, ours, theirs), *theirs[len(ours) :]]
        if isinstance(ours, list):
            ours[:] = merged
        elif len(merged) != len(ours) or not all(map(operator.is_, merged, ours)):
            return tuple(merged)
        return ours
    return theirs
