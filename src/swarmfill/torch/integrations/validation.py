"""When Lightning validates, in epochs whose number of steps depends on who comes and goes."""

from __future__ import annotations

import math
import sys
from typing import Any

from swarmfill.torch.integrations.group import Group


class Validation:
    """Lightning validates at each multiple of an interval, and a worker may pass one unseen.

    So this counts the batches itself, and gives Lightning an interval that is due or is not.
    """

    def __init__(self, trainer: Any, group: Group, epoch_steps: int, accumulate: int) -> None:
        self._trainer, self._group, self._accumulate = trainer, group, accumulate
        self._every: int | None = trainer.val_check_batch
        """None if it goes by the clock."""
        self._length = epoch_steps * accumulate
        self._by_data = isinstance(getattr(trainer, "val_check_interval", None), float)
        self._across_epochs = not self._by_data and trainer.check_val_every_n_epoch is None
        self._epoch = group.replica.sampler.epoch
        self._reached = self._within(self._place())

    @property
    def last_due_step(self) -> int:
        """0 unless it validates once in each epoch."""
        once = self._every == self._length and not self._across_epochs
        return self._group.step - self._group.replica.epoch_step if once else 0

    def begin_epoch(self) -> None:
        epoch = self._group.replica.sampler.epoch
        if epoch != self._epoch and not self._across_epochs:
            self._reached = 0
        self._epoch = epoch

    def before_batch(self, at: int, steps: bool) -> None:
        if not steps:
            self._reach(self._within(self._place() + at + 1))

    def after_step(self) -> None:
        if self._across_epochs or self._group.replica.sampler.epoch == self._epoch:
            self._reach(self._within(self._place()))
        elif self._by_data:
            self._reach(self._length)
        else:
            self._reach(self._trainer.fit_loop.epoch_loop.batch_progress.current.ready)
            if self._every and not self._length % self._every:
                self._trainer.val_check_batch = 1

    def skip_passed(self) -> None:
        """For callbacks that have been given a state, which holds the validations before it."""
        passed = self._place(before=True) + self._accumulate - 1
        if self._across_epochs:
            passed -= self._group.steps_past_load * self._accumulate
        elif self._group.replica.has_left_epoch and not self._by_data:
            passed = self._trainer.fit_loop.epoch_loop.batch_progress.current.ready
        self._reached = max(self._reached, self._within(passed))

    def _place(self, before: bool = False) -> int:
        """In batches, as the program planned them, after the last step or `before` it."""
        replica = self._group.replica
        if self._by_data:
            progress = replica.progress_before if before else replica.progress
            return math.floor((progress - self._epoch) * self._length)
        if self._across_epochs:
            return (self._group.step - before) * self._accumulate
        return (replica.epoch_step_before if before else replica.epoch_step) * self._accumulate

    def _within(self, place: int) -> int:
        """An epoch may wait for its last batch while the next one's are being used."""
        return min(place, self._length - 1) if self._by_data else place

    def _reach(self, place: int) -> None:
        if self._every:
            due = place // self._every > self._reached // self._every
            self._trainer.val_check_batch = 1 if due else sys.maxsize
        self._reached = max(self._reached, place)
