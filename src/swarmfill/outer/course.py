"""How a run's schedule lies against its data. See journal/schedule-by-samples.md."""

from __future__ import annotations

import logging
from collections.abc import Sequence
from typing import NamedTuple

log = logging.getLogger(__name__)

_LEVEL = 0.01
"""Of the peak rate. A schedule that rises by no more than this after its decay has ended."""
_NOTABLE, _NOTABLY_MORE = 0.02, 0.1
"""Shares of the data."""


class Place(NamedTuple):
    """Where one trainer is."""

    step: int
    samples: int
    """How many the group has reported."""
    unreported: int
    """The batches that this trainer has been through since."""
    samples_per_step: int
    """If every worker takes a batch."""
    total: int | None
    """The samples of all epochs, if there is a last one."""


class Course:
    """`samples_per_step` is what a step of the schedule stands for. With None it is an inner step.

    `end` is the schedule's last step, if it has one. `patience` is in commits.
    """

    def __init__(self, samples_per_step: int | None, end: int | None, patience: int) -> None:
        self._planned, self._end, self._patience = samples_per_step, end, patience
        self._reached = self._commits = 0
        self._warned_of = 0.0
        self.made_for: int | None = None
        """The samples for which the schedule was first made, if it is fitted to the run's."""
        self.stretches = False
        """Whether that is done here, by other steps. Otherwise the caller makes it again."""

    def restart(self) -> None:
        """The group's state has been loaded, and may be an earlier one."""
        self._reached = 0

    def scheduled(self, place: Place) -> int:
        """The schedule's step for the next batch.

        The others are taken to have trained as many unreported batches as this worker. That guess
        never leads past the last sample, and a count that falls with a death is waited for.
        """
        if not self._planned:
            return place.step
        samples = place.samples + place.unreported * place.samples_per_step
        if place.total is not None:
            samples = min(samples, place.total - 1)
            if self.made_for and self.stretches:
                samples = samples * self.made_for // place.total
        self._reached = max(self._reached, samples // self._planned)
        return self._reached

    def late_share(self, place: Place) -> float:
        """The share of the data that will come after the schedule's end, or 0 if that is little."""
        if self._end is None or not place.total:
            return 0.0
        if self._planned:
            covered = self._end * self._planned * place.total // (self.made_for or place.total)
        else:
            ahead = max(self._end - place.step, 0) + place.unreported
            covered = place.samples + ahead * place.samples_per_step
        share = 1 - max(covered, place.samples) / place.total
        return share if share > _NOTABLE else 0.0

    def review(self, place: Place) -> float:
        """Gives `late_share` after a commit, and warns once the founders have had time to come."""
        share, self._commits = self.late_share(place), self._commits + 1
        is_news = share > (self._warned_of + _NOTABLY_MORE if self._warned_of else 0)
        if is_news and self._commits >= min(self._patience, (self._end or 0) // 10):
            self._warned_of = share
            remedy = "Lengthen it" if self._planned else "Pass samples_per_step, to make it follow"
            log.warning(
                "The learning rate's schedule ends by its step %d, when %.0f%% of the data will be "
                "left at the present pace. %s, or stop there.",
                *(self._end, 100 * share, remedy),
            )
        return share


def end_of(steps: Sequence[int], rates: Sequence[float]) -> int | None:
    """The step by which a decay has come to rest, given the rates at some rising `steps`.

    One drop to a lower level is no end, and neither is a restart.
    """
    rates = [max(rate, 0.0) for rate in rates]
    if not (peak := max(rates, default=0.0)):
        return None
    for at in range(rates.index(peak) + 1, len(rates) - 1):
        rate, rise = rates[at], rates[at + 1] - rates[at]
        has_decayed = not rate or (at > 1 and rates[at - 2] > rates[at - 1] > rate <= peak / 2)
        if has_decayed and 0 <= rise <= _LEVEL * peak:
            return steps[at + 1] if rise else steps[at]
    return None
