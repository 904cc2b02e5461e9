"""Reads a state that is being saved."""

from __future__ import annotations

from collections.abc import Iterator, Sequence

from swarmfill.bulk.blocks import thread_count
from swarmfill.state.layout import Capture, Description
from swarmfill.state.store import Range
from swarmfill.transfer.store import store_of

_BUFFER_BYTES = 16 << 20


def read_tensors(
    capture: Capture, description: Description, places: Sequence[int]
) -> Iterator[memoryview]:
    """The bytes of all, in this order and through one buffer, since they may lie on a GPU."""
    store, total = store_of(capture), description.nbytes
    buffer = memoryview(bytearray(min(total, _BUFFER_BYTES)))
    for start in range(0, total, _BUFFER_BYTES):
        size = min(total - start, _BUFFER_BYTES)
        store.scan([Range(places, start, size)], [buffer[:size]]).run(thread_count(size))
        yield buffer[:size]
