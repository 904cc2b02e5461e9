"""Judges a rolling pull by the steps that its parts truly are at, which no worker is told."""

from __future__ import annotations

from collections.abc import Collection
from typing import TYPE_CHECKING

from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer.rolling.bundles import COMMON

if TYPE_CHECKING:
    from swarmfill.lab.simulator.worker import Worker


class PartChecker:
    """A production check would mend most of what this finds, and so hide it."""

    def __init__(self) -> None:
        self.rolls = 0
        """How many have passed their check."""
        self.partial_updates = 0
        self._steps: dict[Worker, dict[int, int]] = {}

    def began(self, worker: Worker, step: int) -> None:
        self._steps[worker] = {COMMON: step}

    def dropped(self, worker: Worker, part: int) -> None:
        """It is given up, or a stream writes to it."""
        self._steps[worker].pop(part, None)

    def landed(self, worker: Worker, part: int, steps: set[int]) -> None:
        if len(steps) > 1:
            raise Violation(f"{worker.name} holds pieces of part {part} of steps {sorted(steps)}")
        if (step := min(steps)) < self._steps[worker][COMMON]:
            raise Violation(f"{worker.name} left step {step} while part {part} was on its way")
        self._steps[worker][part] = step

    def applied(self, worker: Worker, step: int, scope: Collection[int]) -> None:
        """Each part gets each update after its own step, once, with that step's common state."""
        steps = self._steps[worker]
        for part in sorted({COMMON, *scope, *steps}):
            due = steps.get(part) == step - 1
            if part == COMMON and not due:
                raise Violation(f"{worker.name} has another step's common state for update {step}")
            if part in scope and not due:
                what = "again" if part in steps else "before it has landed"
                raise Violation(f"{worker.name} gives part {part} update {step} {what}")
            if due and part not in (COMMON, *scope):
                raise Violation(f"{worker.name}'s part {part} misses update {step}")
            if due:
                steps[part] = step
        self.partial_updates += 0 < len(scope) < len(worker.state) - 1

    def checked(self, worker: Worker) -> None:
        steps = self._steps.pop(worker)
        if len(steps) < len(worker.state) or {*steps.values()} != {worker.life.step}:
            raise Violation(f"promise 1: {worker.name} passed its check with parts at {steps}")
        self.rolls += 1
