"""Buffers of which some are copies, made only for a reader who asks for them."""

from __future__ import annotations

import itertools
import threading
from collections.abc import Callable, Collection, Sequence
from typing import overload

import numpy as np

from swarmfill.state import arrays

SLAB_BYTES = 256 << 10
RUN_BYTES = 8 << 20
"""The most that is copied at once. After each copy, a busy trainer keeps the GIL for 5 ms."""


class Gradual:
    """An array's bytes in C order. They are copied in slabs of rows, each when it is first needed.

    So a narrow read copies little, and a wide one can give way to a step between two slabs.
    """

    def __init__(self, array: arrays.Array) -> None:
        self._array, self._lock = array, threading.Lock()
        self._rows = max(SLAB_BYTES * len(array) // array.nbytes, 1)
        self._slab_bytes = array.nbytes // len(array) * self._rows
        self._filled: set[int] = set()
        self.buffer = np.empty(array.nbytes, np.uint8).data
        """Only the slabs that were filled mean anything."""

    def slabs(self, start: int, stop: int) -> range:
        """Those that hold these bytes. The bounds may lie outside the array."""
        start, stop = max(start, 0), min(stop, len(self.buffer))
        return range(start // self._slab_bytes, -(-stop // self._slab_bytes) * (start < stop))

    def fill(self, slabs: range, most_bytes: int) -> range:
        """The first few, or the first alone if it is larger. Returns the rest."""
        count = max(most_bytes // self._slab_bytes, 1)
        with self._lock:
            for filled, group in itertools.groupby(slabs[:count], self._filled.__contains__):
                if not filled:
                    self._copy([*group])
        return slabs[count:]

    def _copy(self, run: list[int]) -> None:
        content = arrays.bytes_of(self._array[run[0] * self._rows :][: len(run) * self._rows])
        self.buffer[run[0] * self._slab_bytes :][: len(content)] = content
        self._filled.update(run)

    def whole(self) -> memoryview:
        slabs = self.slabs(0, len(self.buffer))
        while slabs:
            slabs = self.fill(slabs, RUN_BYTES)
        return self.buffer


Copy = memoryview | Gradual


def copy_of(array: arrays.Array) -> Copy:
    return Gradual(array) if array.ndim and array.nbytes > SLAB_BYTES else arrays.bytes_of(array)


def with_copies(
    own: list[memoryview], copied: Collection[int], copy: Callable[[int], Copy]
) -> Sequence[memoryview]:
    """`own`, but for the places in `copied`. A donor reads only a few parts in each step."""
    return Lazy(own, copied, copy) if copied else own.copy()


class Lazy(Sequence[memoryview]):
    def __init__(
        self, own: list[memoryview], copied: Collection[int], copy: Callable[[int], Copy]
    ) -> None:
        self._own, self._copy = own, copy
        self._copies: dict[int, Copy | None] = dict.fromkeys(copied)

    def __len__(self) -> int:
        return len(self._own)

    @overload
    def __getitem__(self, index: int) -> memoryview: ...

    @overload
    def __getitem__(self, index: slice) -> list[memoryview]: ...

    def __getitem__(self, index: int | slice) -> memoryview | list[memoryview]:
        at = range(len(self._own))[index]
        if isinstance(at, range):
            return [self[each] for each in at]
        found = self.unfilled(at)
        return found.whole() if isinstance(found, Gradual) else found

    def unfilled(self, at: int) -> Copy:
        """For a reader that fills what it needs."""
        found = self._copies.get(at, self._own[at])
        if found is None:
            found = self._copies[at] = self._copy(at)
        return found
