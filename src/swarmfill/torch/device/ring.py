"""Slots of host memory in which parts pass to and from the model. See journal/pinned-ring.md."""

from __future__ import annotations

import heapq
import mmap
import os
import queue
import threading
import weakref
from collections.abc import Collection

import numpy as np
import torch

from swarmfill import _native
from swarmfill.torch.device.devices import Device

SLOTS = 8
"""A copy or two, and the shifts of one step of the group. Any further ones lie elsewhere."""


def ring_bytes(values: int) -> int:
    """For slots of so many float32 values."""
    return SLOTS * (-(-4 * values // mmap.PAGESIZE) * mmap.PAGESIZE)


def shared_pages(size_bytes: int) -> torch.Tensor:
    """Taken only where they are touched. A fork would copy any private page that is pinned."""
    with open(_native.memory_file(), "rb") as file:
        os.ftruncate(file.fileno(), size_bytes)
        return torch.frombuffer(mmap.mmap(file.fileno(), size_bytes), dtype=torch.uint8)


class Ring:
    """Every rank has one over the same `memory`, and rank 0's gives out the slots.

    The native passes read and write a slot where it lies, and so does each rank's device.
    """

    def __init__(self, memory: torch.Tensor, used: Collection[Device]) -> None:
        self._slots, self._devices = memory.view(SLOTS, -1), used
        self._free, self._lock = list(range(SLOTS)), threading.Lock()
        self._returned = queue.SimpleQueue[int]()  # A finalizer may run under any lock.
        self._pinned: set[int] = set()

    def take(self) -> torch.Tensor | None:
        """From any thread. The slot is free again once nothing refers to its memory.

        The first that is free is taken, so the later ones cost no memory until they are needed.
        """
        with self._lock:
            while not self._returned.empty():
                heapq.heappush(self._free, self._returned.get())
            if not self._free:
                return None
            number = heapq.heappop(self._free)
        owner = self._slots[number].numpy().view(np.float32)
        weakref.finalize(owner, self._returned.put, number).atexit = False
        return torch.from_numpy(owner)

    def number_of(self, values: torch.Tensor) -> int | None:
        """Of the slot that these values begin, if any."""
        number, rest = divmod(values.data_ptr() - self._slots.data_ptr(), self._slots.shape[1])
        return number if values.is_cpu and 0 <= number < SLOTS and not rest else None

    def pinned(self, number: int) -> torch.Tensor:
        """That slot's bytes, which this rank's devices now reach with no copy in between."""
        if number not in self._pinned:
            self._pinned.add(number)
            for device in list(self._devices)[:1]:  # It then holds for all of a process's.
                unpin = device.pin(self._slots[number])
                weakref.finalize(self, unpin).atexit = False
        return self._slots[number]
