"""How large an offer the gradients in it explain, in a run with no sampler."""

from __future__ import annotations

import math
from typing import NamedTuple

from swarmfill.outer.medians import FACTOR

STEEPEST = FACTOR**3
"""A gradient of more times the usual size passes for a fault, and explains nothing."""


class Gradients(NamedTuple):
    """The norms of those in one offer. They are all 0 beside a sign of a fault."""

    mean: float = 0.0
    largest: float = 0.0
    spike: float = 0.0
    """How many times the median of its neighbors one of them was, or one just before them."""

    def steep(self, steps: int, usual: float) -> int:
        """As `Claim.steep`. `usual` is the `mean` of the last offer that counted.

        Steps that all point one way come to the sum of their gradients. What that sum has gained
        gets the allowance that any offer has, since it may all lie in one part.
        """
        if not 0 < self.largest <= STEEPEST * usual < math.inf:
            return round(self.spike)
        total = steps * self.mean / usual
        gained = max(total - steps, 0.0)
        return max(round(self.spike), int(gained + (total - gained) / FACTOR) + 1)
