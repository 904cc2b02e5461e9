"""Maps a joiner's memory before it is written. See journal/early-pull.md.

The kernel clears each page at its first write, which costs about as much as decrypting it does. A
virtual machine's host may take fifty times as long to supply one that was never used.
"""

from __future__ import annotations

import contextlib
import enum
import mmap
import os
import threading
from dataclasses import dataclass

from swarmfill import _native, headroom, shortage
from swarmfill.state import pages

_LEAST_BYTES, _PIECE_BYTES = 4 << 20, 256 << 20
_PADDING_BYTES = 4 << 20
"""Each array begins on a page of its own, so together they need a little more than their sum."""
_MOST_THREADS = 16

_reserves: list[Reserve] = []
os.register_at_fork(after_in_child=_reserves.clear)


class Use(enum.Enum):
    STATE = enum.auto()
    MODEL = enum.auto()
    """The trained weights of a model that is built on the meta device, and lives on the CPU."""


@dataclass
class _Region:
    """It is freed with its last array, so the state and the model have one each."""

    memory: memoryview
    size_bytes: int
    mapped_bytes: int = 0
    taken_bytes: int = 0


class Reserve:
    """Memory that is mapped in the background, in the order of `fill`, and that `taken` hands out.

    The kernel may have its pages back until they are taken, so a reserve that the program turns
    out not to need keeps no memory from anything else.
    """

    def __init__(self) -> None:
        self._lock, self._stop = threading.Lock(), bytearray(1)
        self._regions: dict[Use, _Region] = {}
        self._missed: set[Use] = set()
        self._thread: threading.Thread | None = None
        self.stand_ins_thread: threading.Thread | None = None
        """What this one takes stays hidden from forks. A change waits for the mapping's faults."""
        _reserves.append(self)

    def fill(self, size_bytes: int, use: Use = Use.STATE) -> None:
        """Does not wait. Only the first call for a use counts, and none after a `take` for it."""
        with self._lock, contextlib.suppress(OSError):
            if self._stop[0] or use in self._regions or use in self._missed:
                return
            if _LEAST_BYTES <= size_bytes < headroom.free_memory_bytes() / 2:
                memory = memoryview(pages.zeroed_at_once(size_bytes + _PADDING_BYTES))
                pages.hide_from_forks(memory, True)
                self._regions[use] = _Region(memory, size_bytes)
                if not self._thread:
                    thread = threading.Thread(None, self._map, "swarmfill-map", daemon=True)
                    self._thread = thread if shortage.try_start(thread) else None

    def take(self, size_bytes: int, use: Use) -> memoryview | None:
        """The mapping goes on, since it changes no byte."""
        with self._lock:
            if not (region := self._regions.get(use)):
                self._missed.add(use)
                return None
            start = region.taken_bytes
            if not 0 < size_bytes <= len(region.memory) - start:
                return None
            region.taken_bytes += size_bytes + -size_bytes % mmap.PAGESIZE
            memory = region.memory[start : start + size_bytes]
            if threading.current_thread() is not self.stand_ins_thread:
                pages.hide_from_forks(memory, False)
            return memory

    def close(self) -> None:
        """Frees what has not been taken."""
        with self._lock:
            self._stop[0], thread = 1, self._thread
        if thread:
            thread.join()
        with self._lock:
            while self._regions:
                _, region = self._regions.popitem()
                pages.free(region.memory[region.taken_bytes :])
            if self in _reserves:
                _reserves.remove(self)

    def _map(self) -> None:
        """It leaves half of the cores to the program, which is importing PyTorch."""
        threads = min(len(os.sched_getaffinity(0)) // 2, _MOST_THREADS)
        while region := self._next_region():
            start = region.mapped_bytes
            stop = region.mapped_bytes = min(start + _PIECE_BYTES, region.size_bytes)
            _native.map_pages(region.memory[start:stop], self._stop, threads)
            with self._lock:
                pages.offer_back(region.memory[max(start, region.taken_bytes) : stop])

    def _next_region(self) -> _Region | None:
        with self._lock:
            left = [each for each in self._regions.values() if each.mapped_bytes < each.size_bytes]
            if left and not self._stop[0]:
                return left[0]
            self._thread = None
            return None


def taken(size_bytes: int, use: Use) -> memoryview:
    """Zeros, from a reserve if one has them."""
    found = (each.take(size_bytes, use) for each in list(_reserves))
    return next(filter(None, found), None) or memoryview(pages.zeroed(size_bytes))
