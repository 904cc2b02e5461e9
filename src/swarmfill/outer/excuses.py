"""How far the batches in an offer excuse its size, under either DiLoCo."""

from __future__ import annotations

import math
import statistics
from collections import deque
from typing import NamedTuple

from swarmfill.data import quarantine
from swarmfill.data.spans import Span
from swarmfill.outer.screening import FACTOR, RECENT_STEPS

_REMEMBERED = 4096
_STEEPEST = FACTOR**3
"""A gradient of more times the usual size passes for a fault, and explains nothing."""


class Excuse(NamedTuple):
    mark: float = 0.0
    """The largest offer that was held back from any of these steps' batches."""
    marked_norm: float = 0.0
    other_norm: float = 0.0
    """The largest gradient of such a batch, and of any other."""
    steepness: float = 0.0
    """How many times the usual size a gradient had. It is infinite beside a sign of a fault."""

    def plus(self, other: Excuse) -> Excuse:
        return Excuse(*map(max, self, other))

    @property
    def size(self) -> float:
        """The mark, unless another batch's gradient dwarfs those of the held ones."""
        return self.mark if self.other_norm <= FACTOR * self.marked_norm else 0.0

    @property
    def steep(self) -> int:
        """As `Claim.steep`."""
        return round(self.steepness) if self.steepness <= _STEEPEST else 0


class Excuses:
    """One trainer's. A held batch that comes to it a second time is believed, since it may be what
    makes the next gradients large, and would otherwise be dealt for ever."""

    def __init__(self) -> None:
        self._checked: deque[int] = deque(maxlen=_REMEMBERED)
        self._norms: deque[float] = deque(maxlen=RECENT_STEPS)
        self._rates: deque[float] = deque(maxlen=RECENT_STEPS)

    def of_step(self, batch: Span | None, gradient_norm: float, rate: float) -> Excuse:
        if not batch:
            return Excuse(other_norm=gradient_norm, steepness=self._steepness(gradient_norm, rate))
        if not (mark := quarantine.held_size(batch)):
            return Excuse(other_norm=gradient_norm)
        if batch.start in self._checked:
            return Excuse(mark, math.inf)
        self._checked.append(batch.start)
        return Excuse(mark, gradient_norm)

    def _steepness(self, norm: float, rate: float) -> float:
        """Of all recent steps, since an optimizer's momentum carries them into this one."""
        if not (norm and rate):
            return 0.0
        self._norms.append(norm)
        self._rates.append(rate)
        if max(self._rates) > FACTOR * statistics.median_high(self._rates):
            return math.inf
        return max(self._norms) / statistics.median_low(self._norms)
