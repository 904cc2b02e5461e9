"""The sampler of a tool's loop, which goes through one epoch at a time."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import Any

from swarmfill.data import quarantine
from swarmfill.data.pool import BatchPool
from swarmfill.data.sampler import Sampler
from swarmfill.data.shuffle import SampleOrder
from swarmfill.data.spans import Span


class EpochSampler(Sampler):
    """No step reaches into the next epoch, since the loop may change its data set before that.

    The last `dropped` samples of an epoch's order are never handed out.
    """

    def __init__(self, dropped: int, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.order, self._dropped = SampleOrder(self.state, dropped), dropped

    def open_pool(self) -> BatchPool:
        pool = _EpochPool(self.state, self.order)
        pool.end = (self.first_open() // self.length + 1) * self.length
        pool.dropped = self._dropped
        return pool


class _EpochPool(BatchPool):
    end: int
    """The position at which the next epoch begins."""
    dropped: int

    def commit(self, lent: Iterable[Span] = (), first_lent: int | None = None) -> None:
        if (left := -self._next % self._length) <= self.dropped:  # They would make a step alone.
            self._next += left
        super().commit(lent, first_lent)

    @property
    def has_fresh(self) -> bool:
        return super().has_fresh and self._next < self.end

    def take_ready(
        self, lent: Sequence[Span] = (), pace: int = 1, wary: bool = False
    ) -> list[Span]:
        """The epoch cannot end without a hung worker's batch, so the only other takes that too."""
        waits = (self.step - each.record.since for each in self.quarantine if each.record.missing)
        is_overdue = not self.has_fresh and min(waits, default=0) >= quarantine._PATIENCE_STEPS
        return super().take_ready(lent, pace, wary and not is_overdue)
