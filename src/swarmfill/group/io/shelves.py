"""Memory that is used again, since a fresh page can cost more than the bytes that it gets."""

from __future__ import annotations

import ctypes
import weakref
from collections import deque

from swarmfill.net.frames import allocate

_LEAST_KEPT_BYTES = 64 << 10


class Shelves:
    def __init__(self, most_kept: int) -> None:
        self.free: deque[memoryview] = deque(maxlen=most_kept)

    def take(self, size_bytes: int) -> memoryview:
        """It is free again once its last view has gone, whichever stream or thread had that."""
        if size_bytes < _LEAST_KEPT_BYTES:
            return memoryview(bytearray(size_bytes))
        for _ in range(len(self.free)):
            if size_bytes <= len(memory := self.free.pop()) <= 2 * size_bytes:
                break
        else:
            memory = allocate(size_bytes * 5 // 4)
        lent = (ctypes.c_ubyte * size_bytes).from_buffer(memory)
        weakref.finalize(lent, self.free.append, memory).atexit = False
        return memoryview(lent).cast("B")
