"""When a batch that could not be read has waited long enough for its storage to come back."""

from __future__ import annotations

import functools
import math
from collections.abc import Collection, Iterable

from swarmfill.data import spans
from swarmfill.data.order import SampleOrder
from swarmfill.data.phases import Phase
from swarmfill.data.spans import Span

MOST = 1024
"""Of a stream's batches that wait for their last try. Beyond so many, the earliest have it now.
Workers put off no more batches while the run has so many of those."""
PUT_OFF_STEPS = 1024
"""A batch that was put off comes back after so many of the group's steps."""


def set_aside(batch: Span, order: SampleOrder, shown: Collection[int]) -> Span:
    """Until the sources of the samples that failed have each ended their present epoch."""
    stops = {at: order.epoch_stop(batch, at) for at in _slots(batch, order, shown)}
    awaits = tuple(sorted((dict(batch.record.awaits) | stops).items()))
    return batch.noting(aside=True, awaits=awaits)


def waited_for_others(batch: Span, order: SampleOrder, shown: Collection[int]) -> bool:
    """Whether it is back for its last try, and has failed on a source that it did not wait for."""
    waited = {slot for slot, _ in batch.record.awaits}
    return bool(waited and not batch.record.owed and _slots(batch, order, shown) - waited)


def _slots(batch: Span, order: SampleOrder, shown: Collection[int]) -> set[int]:
    samples = order.samples(batch)
    failed = (a for a, b in zip(samples, order.shown(samples), strict=True) if b in shown)
    return {order.catalog.located(sample)[0] for sample in failed}


@functools.lru_cache(1 << 13)
def due_at(text: str, phase: Phase, lap: int, ended: frozenset[int]) -> float:
    """The step at which it returns, while its stream is in that lap. It is 0 for an ended epoch.

    The `ended` sources give no more samples, so their epochs are over too.
    """
    span, reached = spans.from_text(text), _reached(phase, lap)
    record = span.record
    are_over = (at in ended or reached.get(at, stop) >= stop for at, stop in record.awaits)
    if span.start < lap and all(are_over):
        return 0
    return record.put_off or math.inf


def count_put_off(texts: Iterable[str]) -> int:
    return sum(is_put_off for _, is_put_off in map(_terms, texts))


def count_blamed(texts: Iterable[str], slot: int) -> int:
    """How many have failed twice on that source. A batch of an earlier release names none."""
    return sum(not put_off and slot in (slots or [slot]) for slots, put_off in map(_terms, texts))


@functools.lru_cache(1 << 13)
def _terms(text: str) -> tuple[tuple[int, ...], bool]:
    record = spans.from_text(text).record
    return tuple(slot for slot, _ in record.awaits), bool(record.put_off)


@functools.lru_cache(64)
def _reached(phase: Phase, position: int) -> dict[int, int]:
    return phase.reached(position)
