"""Times a trainer's steps. It is given the time, and reads no clock."""

from __future__ import annotations

import statistics
from collections import deque

SLOWER = 0.25
"""A worker that is this much slower than the pace still keeps up."""
NOISE_S = 0.02
_OVERRUN_S = 2.0
FIRST_STEP_S = 10.0
"""How long a run's first sync may wait for a founding member that is warming up."""


class Stopwatch:
    def __init__(self, now: float) -> None:
        self._steps_s: deque[float] = deque(maxlen=3)
        self._step_began: float | None = now
        """When the present step began. None while the trainer waits for the group."""

    @property
    def step_s(self) -> float:
        """This trainer's usual step, without its waits. 0 before the first."""
        return statistics.median_low(self._steps_s or [0.0])

    def stepped(self, now: float, timed: bool = True) -> None:
        """A step with no batch says nothing of the trainer's speed, and is not `timed`."""
        if timed:
            self._steps_s.append(self.busy_s(now))
        self._step_began = None

    def resumed(self, now: float) -> None:
        self._step_began = now

    def busy_s(self, now: float) -> float:
        """How long the trainer has been on its present step."""
        return 0.0 if self._step_began is None else now - self._step_began

    def hangs(self, now: float) -> bool:
        return self.busy_s(now) > (1 + SLOWER) * self.step_s + _OVERRUN_S
