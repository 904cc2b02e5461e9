"""Reads a state that is being saved."""

from __future__ import annotations

from collections.abc import Iterator, Sequence

from swarmfill.bulk.blocks import thread_count
from swarmfill.state.layout import Capture, Description
from swarmfill.state.store import Range, Store
from swarmfill.transfer.store import store_of

_BUFFER_BYTES = 16 << 20


def read_tensors(
    capture: Capture, description: Description, places: Sequence[int]
) -> Iterator[memoryview]:
    """The bytes of all, in this order and through one buffer, since they may lie on a GPU."""
    store, total = store_of(capture), description.nbytes
    buffer = memoryview(bytearray(piece_bytes(total)))
    return (read(store, piece, buffer) for piece in cut(places, total))


def piece_bytes(total: int) -> int:
    return min(total, _BUFFER_BYTES)


def cut(places: Sequence[int], total: int) -> Iterator[Range]:
    return (Range(places, at, piece_bytes(total - at)) for at in range(0, total, _BUFFER_BYTES))


def read(store: Store, piece: Range, buffer: memoryview) -> memoryview:
    store.scan([piece], [buffer[: piece.size]]).run(thread_count(piece.size))
    return buffer[: piece.size]
