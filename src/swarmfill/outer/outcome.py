"""What one step of the group came to, under streaming DiLoCo."""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.outer.header import Header
from swarmfill.outer.verdict import Memory, Verdict


class Outcome(NamedTuple):
    """Of one step of the group."""

    sync: int | None
    """None if no trainer had reached the coming sync or it was put off, so no weight changed."""
    headers: Mapping[str, Header]
    verdict: Verdict = Verdict(Memory.of(1))
    finished: bool = False
    """The sampler has nothing left, and every part has carried all that was trained."""

    @property
    def contributors(self) -> tuple[str, ...]:
        return tuple(name for name, header in self.headers.items() if header.weight)

    @property
    def loss(self) -> float:
        known = [each for each in self.headers.values() if each.weight and math.isfinite(each.loss)]
        weight = sum(each.weight for each in known)
        return sum(each.weight * each.loss for each in known) / weight if known else math.nan
