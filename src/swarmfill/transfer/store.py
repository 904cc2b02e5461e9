"""The store of a state that lies in host buffers."""

from __future__ import annotations

import functools
from collections.abc import Sequence

from swarmfill import _native
from swarmfill.bulk.blocks import Span, thread_count
from swarmfill.state.buffers import Lazy
from swarmfill.state.layout import Capture, Load
from swarmfill.state.store import Cutter, Range, Scan, Store, own_store


class HostStore:
    """A `Store` over host buffers. It touches only the buffers that are asked for."""

    def __init__(self, buffers: Sequence[memoryview]) -> None:
        self._buffers = buffers
        self._memories: dict[int, tuple[Sequence[int], _native.Memory]] = {}
        """By the id of their places, which no other object gets while those are kept here."""

    def _joined(self, places: Sequence[int]) -> _native.Memory:
        """These buffers, end to end."""
        if id(places) not in self._memories:
            buffers = self._buffers
            get = buffers.in_place if isinstance(buffers, Lazy) else buffers.__getitem__
            self._memories[id(places)] = places, _native.Memory(list(map(get, places)))
        return self._memories[id(places)][1]

    def scan(self, ranges: Sequence[Range], copies: Sequence[memoryview] | None = None) -> Scan:
        spans = self._spans(ranges)
        return _native.Scan(spans) if copies is None else _native.Scan(spans, list(copies))

    def packing_scan(self, ranges: Sequence[Range], copies: Sequence[memoryview]) -> Scan:
        """Its copies, and what it returns for each, are fit only for `Outlet.ship`."""
        return _native.Scan(self._spans(ranges), list(copies), True)

    def _spans(self, ranges: Sequence[Range]) -> list[Span]:
        return [(self._joined(places), start, size) for places, start, size in ranges]

    def write(self, ranges: Sequence[Range], contents: Sequence[memoryview]) -> None:
        spans, targets = list[Span](), list[memoryview]()
        for wanted, content in zip(ranges, contents, strict=True):
            memory, at = _native.Memory([content]), 0
            for place, start, size in self._cutter.pieces(wanted):
                spans.append((memory, at, size))
                targets.append(self._buffers[place].cast("B")[start : start + size])
                at += size
        _native.Scan(spans, targets).run(thread_count(sum(each.size for each in ranges)))

    def memory(self, places: Sequence[int]) -> Sequence[memoryview]:
        return list(map(self._buffers.__getitem__, places))

    def forget(self) -> None:
        """Drops the cached views, after some buffers have been taken out of the list."""
        self._memories.clear()

    def staging(self) -> memoryview:
        raise NotImplementedError("every block lands in its buffer")

    @functools.cached_property
    def _cutter(self) -> Cutter:
        return Cutter([each.nbytes for each in self._buffers])


def store_of(holder: Capture | Load) -> Store:
    return own_store(holder) or HostStore(holder.buffers())
