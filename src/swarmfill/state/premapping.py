"""Maps a joiner's memory before the program builds its state. See journal/a-join-in-one-pass.md.

The kernel clears each page at its first write, which costs about as much as decrypting it does.
"""

from __future__ import annotations

import contextlib
import mmap
import os
import threading

from swarmfill import _native, headroom, shortage
from swarmfill.state import pages

_LEAST_BYTES, _PIECE_BYTES = 4 << 20, 256 << 20
_PADDING_BYTES = 4 << 20
"""Each array begins on a page of its own, so together they need a little more than their sum."""
_MOST_THREADS = 16
_MADV_WIPEONFORK, _MADV_KEEPONFORK = 18, 19
"""Linux's numbers, which `mmap` has no names for."""

_reserves: list[Reserve] = []
os.register_at_fork(after_in_child=_reserves.clear)


class Reserve:
    """Memory that is mapped in the background, and that `lasting` hands out.

    The kernel may take its pages back until they are written, so a reserve that the program turns
    out not to need keeps no memory from anything else.
    """

    def __init__(self) -> None:
        self._lock, self._stop = threading.Lock(), bytearray(1)
        self._mapping: mmap.mmap | None = None
        self._thread: threading.Thread | None = None
        self._taken_bytes = 0
        _reserves.append(self)

    def fill(self, size_bytes: int) -> None:
        """Does not wait. Only the first call counts, and none once the state has been built."""
        with self._lock, contextlib.suppress(OSError):
            if self._stop[0] or self._thread:
                return
            if _LEAST_BYTES <= size_bytes < headroom.free_memory_bytes() / 2:
                mapping = pages.zeroed_at_once(size_bytes + _PADDING_BYTES)
                mapping.madvise(_MADV_WIPEONFORK)  # Else each page would be copied after a fork.
                self._mapping, work = mapping, (mapping, size_bytes)
                self._thread = threading.Thread(None, self._map, "swarmfill-map", work, daemon=True)
                shortage.try_start(self._thread)

    def take(self, size_bytes: int) -> memoryview | None:
        with self._lock:
            self._end_mapping()
            mapping, start = self._mapping, self._taken_bytes
            if mapping is None or not 0 < size_bytes <= len(mapping) - start:
                return None
            mapping.madvise(_MADV_KEEPONFORK, start, size_bytes)
            self._taken_bytes += size_bytes + -size_bytes % mmap.PAGESIZE
            return memoryview(mapping)[start : start + size_bytes]

    def close(self) -> None:
        """Frees what has not been taken."""
        with self._lock:
            self._end_mapping()
            mapping, self._mapping = self._mapping, None
            if mapping is not None and self._taken_bytes < len(mapping):
                with contextlib.suppress(OSError):
                    mapping.madvise(mmap.MADV_DONTNEED, self._taken_bytes)
            if self in _reserves:
                _reserves.remove(self)

    def _map(self, mapping: mmap.mmap, size_bytes: int) -> None:
        """It leaves half of the cores to the program, which is importing PyTorch."""
        threads = min(len(os.sched_getaffinity(0)) // 2, _MOST_THREADS)
        whole = memoryview(mapping)[:size_bytes]
        for start in range(0, size_bytes, _PIECE_BYTES):
            if self._stop[0]:
                return
            _native.map_pages(whole[start : start + _PIECE_BYTES], self._stop, threads)
            with contextlib.suppress(OSError):
                mapping.madvise(mmap.MADV_FREE, start, _PIECE_BYTES)

    def _end_mapping(self) -> None:
        """The thread writes zeros, so it must have ended before anything else is written."""
        self._stop[0] = 1
        if self._thread and self._thread.is_alive():
            self._thread.join()


def lasting(size_bytes: int) -> memoryview:
    """Zeros for a part of the library's own state. A reserve is freed with its last part."""
    taken = (each.take(size_bytes) for each in list(_reserves))
    return next(filter(None, taken), None) or memoryview(pages.zeroed(size_bytes))
