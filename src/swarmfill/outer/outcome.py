"""The result of one step of the group, under streaming DiLoCo."""

from __future__ import annotations

import itertools
import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from swarmfill.outer.header import Entry, Header
from swarmfill.outer.screening import Memory, Screening


class Sync(NamedTuple):
    """One part's sync that has taken place."""

    number: int
    counted: Mapping[str, Entry]
    """The entries of the workers whose offers are in its mean."""
    screening: Screening = Screening(Memory.of(1))
    owed: float = 0.0
    """The weight that has missed it. The mean leaves room for that, as it counts in a later one."""

    @property
    def weight(self) -> float:
        return math.fsum(entry.weight for entry in self.counted.values())


class Outcome(NamedTuple):
    headers: Mapping[str, Header]
    syncs: Sequence[Sync] = ()
    """The syncs in order. Empty if no trainer had reached the first, or if it was put off."""
    put_off: Screening | None = None
    """Why the sync after those must be sent again, if it was due."""
    memory: Memory = Memory.of(1)
    """The screening's memory after this step."""
    finished: bool = False
    """The sampler has nothing left, and every part has carried all that was trained."""
    has_all: bool = True
    """Every worker that has a rank after this step sent a header in it."""

    @property
    def screenings(self) -> list[Screening]:
        return [sync.screening for sync in self.syncs] + ([self.put_off] if self.put_off else [])

    @property
    def held(self) -> dict[str, float]:
        """See `Screening.held`."""
        return {name: mark for each in self.screenings for name, mark in each.held.items()}

    @property
    def contributors(self) -> tuple[str, ...]:
        """The workers whose offers counted in any of the syncs."""
        return tuple(dict.fromkeys(itertools.chain(*(sync.counted for sync in self.syncs))))

    @property
    def loss(self) -> float:
        losses = ((weight, self.headers[name].loss) for name, weight in self._weights().items())
        known = [(weight, loss) for weight, loss in losses if math.isfinite(loss)]
        total = sum(weight for weight, _ in known)
        return sum(weight * loss for weight, loss in known) / total if known else math.nan

    def _weights(self) -> dict[str, float]:
        """The weight of each contributor's latest offer."""
        return {name: entry.weight for sync in self.syncs for name, entry in sync.counted.items()}
