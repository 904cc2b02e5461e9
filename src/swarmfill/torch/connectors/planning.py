"""A tool's plan, and its schedule against the run's length. See journal/length-of-a-run.md."""

from __future__ import annotations

import logging
import math
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from torch.optim.lr_scheduler import LambdaLR

from swarmfill.data import length
from swarmfill.data.sampler import Sampler
from swarmfill.torch.compat.stepping import step_scheduler

log = logging.getLogger(__name__)

Remake = Callable[[int], Sequence[Any]]
"""Makes the tool's schedulers again, for so many steps."""


class Plan(NamedTuple):
    """What the tool's own settings say of the data."""

    sampler: Sampler
    batch_size: int
    """A whole worker's, with its ranks and its accumulation."""
    samples_per_step: int
    """Of all planned workers."""
    samples: int
    """Those of a run that has always had these settings. The tool's schedule is made for them."""
    epochs: float | None
    """None if the run goes by steps."""

    @property
    def steps(self) -> int:
        return math.ceil(self.samples / self.samples_per_step)


class Fit:
    """The run's length is not the plan's if its sources have changed, or end sooner.

    A joiner learns it only after its schedulers have been made, and compared with the run's. So a
    `LambdaLR` then gets the functions for that length. Any other scheduler of the tool's is
    stretched, its warm-up too. One that the program has made itself has no `remake`, and stays.
    """

    def __init__(self, plan: Plan, schedulers: Sequence[Any], remake: Remake | None) -> None:
        self._plan, self._schedulers, self._remake = plan, schedulers, remake
        self.samples, self.steps = plan.samples, plan.steps
        self.stretches = bool(remake) and any(type(each) is not LambdaLR for each in schedulers)

    def follow_run(self) -> None:
        """On every rank, once the plan's sampler has the run's state."""
        plan, before = self._plan, self.steps
        self.samples = length.expected(plan.sampler.shown_state()) or plan.samples
        self.steps = math.ceil(self.samples / plan.samples_per_step)
        if self.steps == before or not self._remake or self.stretches:
            return
        if _rates(self._remake(before), before) != _rates(self._schedulers, before):
            self._remake = None  # The program has put its own in the tool's place.
        made = self._remake(self.steps) if self._remake else self._schedulers
        for own, new in zip(self._schedulers, made, strict=True):
            own.lr_lambdas = new.lr_lambdas
            own.last_epoch -= 1  # Making a scheduler has set the optimizer's rates.
            step_scheduler(own, math.nan)

    def warn_of_other_steps(self) -> None:
        plan = self._plan
        if not plan.epochs and self.steps != plan.steps:
            is_cut = self.samples < (plan.sampler.shown_state()["samples"] or math.inf)
            log.warning(
                "The trainer's settings ask for %d steps, but %s after %d. %s To change the run's "
                "length, %srestore or hand over.",
                plan.steps,
                "the sources are used up" if is_cut else "the run was founded to end",
                self.steps,
                "The schedule is made for those." if self._remake else "Your scheduler stays.",
                "give its sources more epochs, and " * is_cut,
            )

    def progress(self, used: int, scheduled: int) -> tuple[float, int]:
        """The epochs that the group has been through, and the samples that it has left.

        The `scheduled` samples include those that have yet to be reported as `used`.
        """
        plan, total = self._plan, self.samples
        samples = max(used, scheduled * total // plan.samples if self.stretches else scheduled)
        if plan.epochs and plan.sampler.sources:  # Each of those has epochs of its own.
            return samples * plan.epochs / total, total - samples
        return samples / plan.sampler.length, total - samples


def _rates(schedulers: Sequence[Any], steps: int) -> list[float]:
    """What their functions give early in a run of that length, and all through it."""
    places = {*range(min(steps, 16)), *range(0, steps, steps // 64 + 1)}
    functions = (each for one in schedulers for each in getattr(one, "lr_lambdas", ()))
    return [each(step) for each in functions for step in sorted(places)]
