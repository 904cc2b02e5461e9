"""The synthetic trainer's common state: a rate that changes at every step, and skipped steps."""

from __future__ import annotations

from typing import NamedTuple

from swarmfill.lab.change import Change
from swarmfill.lab.workload import digest_of

SKIP_EVERY = 8


class Schedule(NamedTuple):
    """It is part of the state, so a worker that loads or advances it wrongly steps wrongly."""

    rate: int = 1
    until_skip: int = 4
    """So many steps come before the next that leaves the arrays alone, as after an overflow."""

    def change(self, update_digest: str) -> Change:
        return self.unskipped(update_digest) if self.until_skip else Change()

    def unskipped(self, update_digest: str) -> Change:
        return Change.of(digest_of([f"{update_digest} {self.rate}".encode()]))

    def next(self) -> Schedule:
        return Schedule(self.rate * 48_271 % 0x7FFFFFFF, (self.until_skip - 1) % SKIP_EVERY)
