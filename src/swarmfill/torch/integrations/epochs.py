"""The sampler of a tool's loop, which goes through one epoch at a time."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from typing import Any

from swarmfill.data import quarantine
from swarmfill.data.order import SampleOrder
from swarmfill.data.pool import BatchPool
from swarmfill.data.sampler import Sampler
from swarmfill.data.spans import Span


class EpochSampler(Sampler):
    """No step reaches into the next epoch, since the loop may change its data set before that.

    The last `dropped` samples of an epoch's order are never handed out.
    """

    def __init__(self, dropped: int, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.order, self._dropped = SampleOrder(self.state, dropped), dropped

    def open_pool(self) -> BatchPool:
        pool = _EpochPool(self.state, self._dropped)
        pool.end = (self.first_open() // self.length + 1) * self.length
        return pool


class _EpochPool(BatchPool):
    end: int
    """The position at which the next epoch begins."""

    def commit(self, *args: Any, **kwargs: Any) -> None:
        position = self.supply.nexts[0]
        if (left := -position % self._state["length"]) <= self.order.dropped:
            self.supply.move(0, position + left)  # They would make a step alone.
        super().commit(*args, **kwargs)

    def has_fresh(self, stream: int = 0) -> bool:
        return super().has_fresh(stream) and self.supply.nexts[stream] < self.end

    def take_ready(
        self,
        lent: Sequence[Span] = (),
        pace: int = 1,
        wary: bool = False,
        unread: Collection[int] = (),
    ) -> list[Span]:
        """The epoch cannot end without a hung worker's batch, so the only other takes that too."""
        waits = (self.step - each.record.since for each in self.quarantine if each.record.missing)
        is_overdue = not self.has_fresh() and min(waits, default=0) >= quarantine._PATIENCE_STEPS
        return super().take_ready(lent, pace, wary and not is_overdue, unread)
