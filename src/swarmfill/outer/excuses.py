"""How far the held batches in an offer excuse its size, under either DiLoCo."""

from __future__ import annotations

import math
from collections import deque
from typing import NamedTuple

from swarmfill.data import quarantine
from swarmfill.data.spans import Span
from swarmfill.outer.screening import FACTOR

_REMEMBERED = 4096


class Excuse(NamedTuple):
    mark: float = 0.0
    """The largest offer that was held back from any of these steps' batches."""
    marked_norm: float = 0.0
    other_norm: float = 0.0
    """The largest gradient of such a batch, and of any other."""

    def plus(self, other: Excuse) -> Excuse:
        return Excuse(*map(max, self, other))

    @property
    def size(self) -> float:
        """The mark, unless another batch's gradient dwarfs those of the held ones."""
        return self.mark if self.other_norm <= FACTOR * self.marked_norm else 0.0


class Excuses:
    """One trainer's. A held batch that comes to it a second time is believed, since it may be what
    makes the next gradients large, and would otherwise be dealt for ever."""

    def __init__(self) -> None:
        self._checked: deque[int] = deque(maxlen=_REMEMBERED)

    def of_step(self, batch: Span | None, gradient_norm: float) -> Excuse:
        if not (batch and (mark := quarantine.held_size(batch))):
            return Excuse(other_norm=gradient_norm)
        if batch.start in self._checked:
            return Excuse(mark, math.inf)
        self._checked.append(batch.start)
        return Excuse(mark, gradient_norm)
