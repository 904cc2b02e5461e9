"""The store of a state that lies in host buffers."""

from __future__ import annotations

import bisect
import functools
from collections.abc import Iterator, Sequence

from swarmfill import _native
from swarmfill.bulk.blocks import Span, thread_count
from swarmfill.state.buffers import RUN_BYTES, SLAB_BYTES, Gradual, Lazy
from swarmfill.state.layout import Capture, Load
from swarmfill.state.store import Cutter, Range, Scan, Store, own_store


class _Laid:
    """Some of the buffers, end to end."""

    def __init__(self, buffers: Sequence[memoryview], places: Sequence[int]) -> None:
        self._places = places  # Their id is not given to others while this is kept.
        self._graduals: list[Gradual] = []
        self._ends: list[int] = []
        if not isinstance(buffers, Lazy):
            self.memory = _native.Memory(list(map(buffers.__getitem__, places)))
            return
        views, end = list[memoryview](), 0
        for each in map(buffers.unfilled, places):
            views.append(each.buffer if isinstance(each, Gradual) else each)
            end += views[-1].nbytes
            if isinstance(each, Gradual):
                self._graduals.append(each)
                self._ends.append(end)
        self.memory = _native.Memory(views)

    def slabs(self, start: int, size: int) -> Iterator[tuple[Gradual, range]]:
        """What has to be filled before these bytes are read."""
        for at in range(bisect.bisect(self._ends, start), len(self._ends)):
            gradual = self._graduals[at]
            inner = start - self._ends[at] + len(gradual.buffer)
            if inner + size <= 0:
                return
            yield gradual, gradual.slabs(inner, inner + size)


class _FillingScan:
    def __init__(self, scan: Scan, wanted: Sequence[tuple[_Laid, int, int]]) -> None:
        self._scan, self._wanted, self._cancelled = scan, wanted, False

    def run(self, threads: int, /) -> list[bytes] | None:
        """Its copies grow, so that a step never waits for much longer than it has already run."""
        most_bytes = SLAB_BYTES
        for laid, start, size in self._wanted:
            for gradual, slabs in laid.slabs(start, size):
                while slabs:
                    if self._cancelled:
                        return None
                    slabs = gradual.fill(slabs, most_bytes)
                    most_bytes = min(4 * most_bytes, RUN_BYTES)
        return self._scan.run(threads)

    def cancel(self) -> None:
        self._cancelled = True
        self._scan.cancel()


class HostStore:
    """It touches only the buffers that are asked for."""

    def __init__(self, buffers: Sequence[memoryview]) -> None:
        self._buffers = buffers
        self._memories: dict[int, _Laid] = {}

    def _laid(self, places: Sequence[int]) -> _Laid:
        if id(places) not in self._memories:
            self._memories[id(places)] = _Laid(self._buffers, places)
        return self._memories[id(places)]

    def scan(self, ranges: Sequence[Range], copies: Sequence[memoryview] | None = None) -> Scan:
        wanted = [(self._laid(places), start, size) for places, start, size in ranges]
        spans = [(laid.memory, start, size) for laid, start, size in wanted]
        scan = _native.Scan(spans) if copies is None else _native.Scan(spans, list(copies))
        return _FillingScan(scan, wanted) if isinstance(self._buffers, Lazy) else scan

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
        """Some of the buffers have been taken out of the list."""
        self._memories.clear()

    def staging(self) -> memoryview:
        raise NotImplementedError("every block lands in its buffer")

    @functools.cached_property
    def _cutter(self) -> Cutter:
        return Cutter([each.nbytes for each in self._buffers])


def store_of(holder: Capture | Load) -> Store:
    return own_store(holder) or HostStore(holder.buffers())
