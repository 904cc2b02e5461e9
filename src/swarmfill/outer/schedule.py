"""After which inner step each sync is due."""

from __future__ import annotations

import math
from dataclasses import dataclass

from swarmfill.config import require_whole
from swarmfill.errors import ConfigError

_MOST_SYNCS = 11
"""In one step of the group. Their entries must fit a note beside the longest report."""
_MOST_BYTES = 512 << 20
"""Of a step with several syncs. A worker needs memory for five such sums."""


@dataclass
class Schedule:
    """Syncs are numbered from 0, and spread evenly: each part has one in a round."""

    inner_steps: int
    parts: int
    overlap: int
    """How many inner steps a worker may take past a sync that is due and has yet to be applied."""
    shift: int = 0
    """Added to every step, so that a restore under another stride keeps the inner step."""

    @classmethod
    def of(cls, inner_steps: int, parts: int | None, overlap: int | None, values: int) -> Schedule:
        """Checks the settings for a model of so many trained `values`, and fills in the rest."""
        if not values:
            raise ConfigError("the optimizer holds no parameter that requires a gradient")
        parts = inner_steps if parts is None else parts
        parts = min(require_whole("parts", parts, 1, inner_steps), values)
        if overlap is None:
            overlap = min(max(inner_steps // 3, 2 * inner_steps // parts), inner_steps // 2)
        return cls(inner_steps, parts, require_whole("overlap", overlap, 0, inner_steps - 1))

    @property
    def stride(self) -> float:
        """The number of inner steps from one sync to the next."""
        return self.inner_steps / self.parts

    @property
    def lead(self) -> int:
        """The most steps that a trainer takes before the group's answer to a report reaches it."""
        return 2 * (self.overlap + math.ceil(self.stride)) + 2

    @property
    def hides_sums(self) -> bool:
        """With a shorter overlap, trainers wait for every sum."""
        return 3 * self.overlap >= self.stride

    def most_syncs(self, offer_bytes: int) -> int:
        """How many syncs one step of the group may carry.

        Its first sync waits until the last is due, and then as long again for the sum. That must
        fit into the overlap with room to spare.
        """
        fitting = min(self.syncs_by(self.shift + self.overlap) // 3, _MOST_BYTES // offer_bytes)
        return max(min(fitting, _MOST_SYNCS), 1)

    def part(self, sync: int) -> int:
        return sync % self.parts

    def step_after(self, syncs: int) -> int:
        """The step at which the last of so many syncs is due."""
        return self.shift - (-syncs * self.inner_steps // self.parts)

    def syncs_by(self, step: int) -> int:
        """How many are due by this step."""
        return max(step - self.shift, 0) * self.parts // self.inner_steps
