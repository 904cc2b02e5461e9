"""A tree of containers taken apart into arrays and plain values, and put together again."""

from __future__ import annotations

import functools
import itertools
import operator
from collections.abc import Collection, Hashable, Mapping, Sequence
from typing import Any

from swarmfill.state import arrays, codec, collector, sharing
from swarmfill.state.arrays import Array
from swarmfill.state.buffers import with_copies
from swarmfill.state.layout import Tensor
from swarmfill.state.outline import Outline
from swarmfill.state.placement import Place
from swarmfill.state.sharing import Path, Sharing, Twins

SLIGHT_BYTES = 32 << 20
"""So much may be held twice."""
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
        names = sorted(outline.arrays)
        self.arrays = dict(zip(names, map(outline.arrays.__getitem__, names), strict=True))
        self.memory = Memory(self.arrays)
        if last and self.memory.tensors == last.memory.tensors:
            self.memory.tensors = last.memory.tensors

    @property
    def ids(self) -> dict[Path, int]:
        """Of every array and mutable container."""
        return self._outline.array_ids | self._container_ids

    @functools.cached_property
    def twins(self) -> Twins:
        return sharing.twins_in(self._container_ids)

    def tied_paths(self) -> list[Path]:
        """Those whose object is at another path too, or has a place in memory."""
        outline, places = self._outline, self.memory.places
        paths = [path for group in self.twins for path in group]
        if len(outline.array_ids) > len(outline.arrays):
            paths += (path for group in sharing.twins_in(outline.array_ids) for path in group)
        if places:
            paths += (p for p, each in outline.array_ids.items() if outline.names[each] in places)
        return paths

    def entangled(self, keys: Collection[Hashable]) -> set[Hashable]:
        """These keys of the root, and all whose values share an object or memory with theirs."""
        names, places = self._outline.names, self.memory.places
        links = [
            (path[0], place.home if (place := places.get(names.get(each, ""))) else each)
            for path, each in self.ids.items()
            if path
        ]
        found, count = {*keys}, 0
        while count < (count := len(found)):
            shared = {each for key, each in links if key in found}
            found.update(key for key, each in links if each in shared)
        return found

    def id_at(self, path: Path) -> int | None:
        return self._outline.array_ids.get(path) or self._container_ids.get(path)

    @collector.paused()
    def namesakes(
        self, specs: Sequence[Tensor], values: bytes, rebound: Collection[Path]
    ) -> dict[str, str]:
        """The group's name for each of our arrays that has the path and the form of one of its own.

        An array's name is the first of its paths, so the same one may have another name here.
        """
        theirs, names = codec.decode(values, _named), self._outline.names
        forms = {spec.name: (spec.dtype, spec.shape) for spec in specs}
        own = {spec.name: (spec.dtype, spec.shape) for spec in self.memory.tensors}
        offers = []
        for path, each in self._outline.array_ids.items():
            there = sharing.at(theirs, path)
            if type(there) is _Name and forms.get(there) == own[names[each]]:
                offers.append((path, there, self.arrays[names[each]]))
        pairs = sharing.matched(offers, rebound).items()
        return {names[id(array)]: str(name) for name, array in pairs}

    def names_only_at(self, paths: Collection[Path], values: bytes) -> set[str]:
        """Of the arrays that are at these paths, and at no other that has an array in `values`."""
        ids = self._outline.array_ids if paths else {}
        there = {each for path, each in ids.items() if path in paths}
        others = [(path, each) for path, each in ids.items() if each in there and path not in paths]
        theirs = codec.decode(values, _named) if others else None
        elsewhere = {each for path, each in others if type(sharing.at(theirs, path)) is _Name}
        return {self._outline.names[each] for each in there - elsewhere}

    @collector.paused()
    def take_values(self, values: bytes, loaded: Mapping[str, Array], said: Sharing) -> None:
        """Makes the tree that of `values`, with `loaded` for its arrays."""
        rebuild = functools.partial(_rebuild, loaded)
        changes, outline = None, self._outline
        if loaded is self.arrays and not said.twins and outline.refresh():
            alone = not sharing.twins_in(outline.container_ids())
            changes = outline.compare(values, rebuild) if alone else None
        for container, key, value in changes or ():
            container[key] = sharing.merged(container[key], value, said)
        if changes is None:
            sharing.merged(self._root, codec.decode(values, rebuild), said)

    @functools.cached_property
    def _container_ids(self) -> dict[Path, int]:
        return self._outline.container_ids()


class Memory:
    """Named arrays as a byte stream, in the order given."""

    def __init__(self, named: Mapping[str, Array]) -> None:
        self._named, self._arrays = named, list(named.values())
        self.tensors = arrays.specs_of(named)
        self._own = arrays.all_own_bytes(self._arrays, _NONE)
        is_copied = map(operator.is_, self._own, itertools.repeat(_NONE))
        self._copied = list(itertools.compress(itertools.count(), is_copied))
        self.is_slight = sum(map(operator.attrgetter("nbytes"), self.tensors)) <= SLIGHT_BYTES
        self.is_read_only = any(
            self._own[at] is not _NONE for at in arrays.oddities(self._arrays).locked
        )
        """Whether an array was read-only when this was made, whatever its flag is now."""
        self._memo: dict[str, Any] = {}

    def memo(self) -> dict[str, Any]:
        """For `memo_of`. A copy holds the values of just one step."""
        return {} if self._copied else self._memo

    @functools.cached_property
    def places(self) -> dict[str, Place]:
        return arrays.places_of(self._named, self._own)

    def buffers(self) -> Sequence[memoryview]:
        copied = self.copied()
        strided = {at: array for at, array in copied.items() if arrays.is_strided(array)}
        return with_copies(self._own, copied, lambda at: arrays.bytes_of(copied[at]), strided)

    def copied(self) -> dict[int, Array]:
        """By place, the arrays whose `buffers` are copies."""
        return {at: self._arrays[at] for at in self._copied}


class _Name(str):
    """An array's, in its place among the values."""


def _named(plain: Any) -> Any:
    return _Name(plain) if isinstance(plain, str) else arrays.rebuild_scalar(plain)


def _rebuild(loaded: Mapping[str, Array], plain: Any) -> Any:
    return loaded[plain] if isinstance(plain, str) else arrays.rebuild_scalar(plain)
