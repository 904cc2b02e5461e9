"""How far the batches in an offer excuse its size, under either DiLoCo."""

from __future__ import annotations

import math
import operator
import statistics
from collections import deque
from typing import NamedTuple

from swarmfill.data import quarantine
from swarmfill.data.spans import Span
from swarmfill.outer.screening import FACTOR, RECENT_STEPS
from swarmfill.outer.steepness import STEEPEST, Gradients

_REMEMBERED = 4096
SUMMED = 2
"""So many of an `Excuse`'s fields are sums over its steps. Of the others it has the largest."""


class Excuse(NamedTuple):
    gradients: float = 0.0
    norms: float = 0.0
    """How many gradients came from no dealt batch, and the sum of their norms."""
    mark: float = 0.0
    """The largest offer that was held back from any of these steps' batches."""
    marked_norm: float = 0.0
    other_norm: float = 0.0
    """The largest gradient of such a batch, and of any other."""
    steepness: float = 0.0
    """How many times the usual size a gradient had. It is infinite beside a sign of a fault."""

    def plus(self, other: Excuse) -> Excuse:
        sums = map(operator.add, self[:SUMMED], other[:SUMMED])
        return Excuse(*sums, *map(max, self[SUMMED:], other[SUMMED:]))

    @property
    def size(self) -> float:
        """The mark, unless another batch's gradient dwarfs those of the held ones."""
        return self.mark if self.other_norm <= FACTOR * self.marked_norm else 0.0

    @property
    def steep(self) -> Gradients:
        if not (self.gradients and self.steepness <= STEEPEST):
            return Gradients()
        return Gradients(self.norms / self.gradients, self.other_norm, self.steepness)


class Excuses:
    """One trainer's. A held batch that comes to it a second time is believed, since it may be what
    makes the next gradients large, and would otherwise be dealt for ever."""

    def __init__(self) -> None:
        self._checked: deque[int] = deque(maxlen=_REMEMBERED)
        self._norms: deque[float] = deque(maxlen=RECENT_STEPS)
        self._rates: deque[float] = deque(maxlen=RECENT_STEPS)

    def of_step(self, batch: Span | None, gradient_norm: float, rate: float) -> Excuse:
        if not batch:
            if not (steepness := self._steepness(gradient_norm, rate)):
                return Excuse(other_norm=gradient_norm)
            return Excuse(1, gradient_norm, other_norm=gradient_norm, steepness=steepness)
        if not (mark := quarantine.held_size(batch)):
            return Excuse(other_norm=gradient_norm)
        if batch.start in self._checked:
            return Excuse(mark=mark, marked_norm=math.inf)
        self._checked.append(batch.start)
        return Excuse(mark=mark, marked_norm=gradient_norm)

    def _steepness(self, norm: float, rate: float) -> float:
        """Of all recent steps, since an optimizer's momentum carries them into this one."""
        if not (norm and rate):
            return 0.0
        self._norms.append(norm)
        self._rates.append(rate)
        if max(self._rates) > FACTOR * statistics.median_high(self._rates):
            return math.inf
        return max(self._norms) / statistics.median_low(self._norms)
