"""Checks what a caller gives to `commit`, and turns it into a contribution."""

from __future__ import annotations

import ctypes
from collections.abc import Callable, Sequence
from typing import Any, TypeVar, cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from swarmfill import _native, headroom, shortage
from swarmfill.bulk import blocks
from swarmfill.config import require_whole
from swarmfill.errors import ConfigError
from swarmfill.group import events
from swarmfill.group.allreduce import peaks
from swarmfill.group.log import records
from swarmfill.group.messages import MAX_MEMBERS
from swarmfill.net.frames import MAX_PAYLOAD_BYTES, allocate

T = TypeVar("T")

_LARGEST = float(np.finfo(np.float32).max) / MAX_MEMBERS
"""Weighted values below this cannot overflow, however many members add them up."""
_COPIES = 5
"""The gradient's, two updates, one for a plan that fails, and one that a learner needs."""
Take = Callable[[int], memoryview]
"""Gives memory that the sidecar can read."""


def require_room(update_bytes: int, kept_bytes: int = 0) -> None:
    """Raises `ConfigError` if steps with so large a sum would not fit this worker's memory.

    `kept_bytes` is what streaming DiLoCo needs besides.
    """
    needed_bytes, free_bytes = _COPIES * update_bytes + kept_bytes, headroom.free_memory_bytes()
    if kept_bytes >= events.STRIPED_BYTES and needed_bytes > free_bytes:
        raise ConfigError(
            f"The synced weights, the copy of them that a pause takes and the updates need about "
            f"{needed_bytes:,} bytes more, and {free_bytes:,} are free. Nothing was trained. Give "
            "the worker more memory."
        )
    if update_bytes >= events.STRIPED_BYTES and needed_bytes > free_bytes:
        raise ConfigError(
            f"Updates of {update_bytes:,} bytes need about {needed_bytes:,} bytes of memory, and "
            f"{free_bytes:,} are free. Nothing was trained. Compress the updates, sync the model "
            "in parts with `StreamingDiLoCo`, or give the worker more memory."
        )


def require_length(name: str, size_bytes: int, reduction: events.Reduction) -> int:
    """Raises `ConfigError` unless the run's gradients can have this size."""
    if reduction == "gather":
        raise ConfigError(f"A gather has no `{name}`, since each member may give any size.")
    unit_bytes = events.UNIT_BYTES[reduction]
    if require_whole(name, size_bytes, 1, shortage.memory_bytes()) % unit_bytes:
        raise ConfigError(f"`{name}` is in bytes, and {size_bytes} is no multiple of {unit_bytes}.")
    return int(size_bytes)


def timed(
    given: events.Contribute,
    reduction: events.Reduction,
    next_length: int | None,
    period_s: float,
    slack_s: float | None = None,
) -> events.Contribute:
    """Adds what a program that trains during the sums says of them. Raises `ValueError`."""
    for name, seconds in ("period_s", period_s), ("slack_s", slack_s or 0.0):
        if not 0 <= seconds < 1e9:
            raise ValueError(f"`{name}` must be a number of seconds, 0 or more, not {seconds}.")
    try:
        if next_length is not None:
            next_length = require_length("next_length", next_length, reduction)
    except ConfigError as error:
        raise ValueError(str(error)) from None
    slack_s = None if slack_s is None else float(slack_s)
    return msgspec.structs.replace(
        given, next_length=next_length, period_s=float(period_s), slack_s=slack_s
    )


def contribution(
    gradient: Any,
    weight: float,
    step: int,
    reduction: events.Reduction,
    note: bytes = b"",
    peak: float = 0.0,
    take: Take = allocate,
) -> events.Contribute:
    """Raises `TypeError` or `ValueError`. A gradient that is not finite is sent without values."""
    note = memoryview(note).tobytes()
    if len(note) > events.MAX_NOTE_BYTES:
        raise ValueError(f"A note has at most {events.MAX_NOTE_BYTES:,} bytes, not {len(note):,}.")
    if not 0 <= peak < np.inf:
        raise ValueError(f"A gradient's peak must be finite and not negative, not {peak}.")
    if isinstance(gradient, events.Contribute):
        return msgspec.structs.replace(gradient, step=step, note=note)
    bare = _without_note(gradient, weight, step, reduction, float(peak), take)
    return msgspec.structs.replace(bare, note=note)


def private_memory(size_bytes: int) -> memoryview:
    return shortage.patiently(lambda: np.empty(size_bytes, np.uint8)).data


def deposit(
    slot: int, rows: NDArray[np.uint8], weight: float, reduction: events.Reduction, take: Take
) -> tuple[events.Deposit, float]:
    """With its peak. One that is not finite has no payload.

    Rows that fill what `take` gave are not copied. If they change, the sum's marks do not cancel.
    """
    payload = rows.reshape(-1).data
    if not (peak := peaks.peak(payload, reduction)) < _LARGEST / weight:
        return events.Deposit(slot), np.inf
    if isinstance(rows.base, memoryview | ctypes.Array) and len(rows.base) == len(payload):
        values = memoryview(rows.base).cast("B")
    else:
        np.copyto(np.asarray(values := take(len(payload))), np.asarray(payload))
    return events.Deposit(slot, weight, cast(bytes, values), digest=records.digest(values)), peak


def drawn(slots: events.Slots, offers: Sequence[tuple[float, float]]) -> events.Contribute:
    """The gradient that is drawn from deposits with these weights and peaks."""
    if not offers:
        return events.Contribute(0, 1.0, b"", events.Flaw.DECLARED, slots=slots)
    weight = max(weight for weight, _ in offers)
    if not (peak := max(each * peak / weight for each, peak in offers)) < np.inf:
        return events.Contribute(0, weight, b"", events.Flaw.NONFINITE, slots.size_bytes)
    return events.Contribute(0, weight, b"", peak=peak, slots=slots)


def _without_note(
    gradient: Any, weight: float, step: int, reduction: events.Reduction, peak: float, take: Take
) -> events.Contribute:
    if not 0 < weight < np.inf:
        raise ValueError(f"A gradient's weight must be positive and finite, not {weight}.")
    weight = float(weight)
    if gradient is None:
        return events.Contribute(step, weight, b"", events.Flaw.DECLARED)
    view = _floats(gradient).data if reduction == "mean" else memoryview(gradient)
    if reduction == "gather" and view.nbytes > MAX_PAYLOAD_BYTES:
        raise ValueError(
            f"A gathered gradient has at most {MAX_PAYLOAD_BYTES:,} bytes, not {view.nbytes:,}."
        )
    payload = view.cast("B") if view.c_contiguous and view.nbytes else memoryview(view.tobytes())
    if reduction != "gather":
        payload, peak = _measured(payload, reduction, take)
        if not peak < _LARGEST / weight:
            return events.Contribute(step, weight, b"", events.Flaw.NONFINITE, len(payload))
    # A paused commit may send it again after the program has reused its memory.
    is_copy = reduction != "gather" and len(payload) >= events.STRIPED_BYTES
    values = cast(bytes, payload) if is_copy else shortage.patiently(payload.tobytes)
    digest = b"" if reduction == "gather" else records.digest(values)
    return events.Contribute(step, weight, values, peak=peak, digest=digest)


def _measured(
    payload: memoryview, reduction: events.Reduction, take: Take
) -> tuple[memoryview, float]:
    """With its peak, and in shared memory if it is large."""
    shared = take(len(payload)) if len(payload) >= events.STRIPED_BYTES else None
    if reduction == "mean" and shared:
        return shared, _copy(shared, payload)
    peak = peaks.peak(payload, reduction)
    if shared:
        np.copyto(np.asarray(shared), np.asarray(payload))
    return shared or payload, peak


def _floats(gradient: Any) -> NDArray[np.float32]:
    array = np.asarray(gradient)
    if array.dtype.kind not in "fiu":
        raise TypeError(f"A gradient for a mean is an array of real numbers, not {array.dtype}.")
    with np.errstate(over="ignore"):
        return np.ascontiguousarray(array, np.float32).reshape(-1)


def _copy(to: memoryview, source: memoryview) -> float:
    """Returns the values' peak, so that they are read only once."""
    return float(np.max(in_pieces(lambda at: _native.copy_floats(to[at], source[at]), len(to), 1)))


def in_pieces(work: Callable[[slice], T], count: int, item_bytes: int) -> list[T]:
    """One pass over so many items, on enough threads to reach the memory's speed."""
    threads = blocks.thread_count(count * item_bytes // 8)
    if threads == 1:
        return [work(slice(count))]
    size = -(-blocks.block_count(count) // threads) * blocks.BLOCK_BYTES
    with shortage.Pool(threads) as pool:
        return [*pool.map(work, (slice(at, at + size) for at in range(0, count, size)))]
