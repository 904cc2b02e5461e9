"""Where each donor is in its steps, and so which step several of them can still give. Pure."""

from __future__ import annotations

import math
from collections.abc import Collection
from typing import NamedTuple

from swarmfill.transfer import wire
from swarmfill.transfer.division import shards_of
from swarmfill.transfer.versions import UNVERSIONED, Versions

OVERDUE_S = 0.5
"""A step that is so much later than usual is no longer expected."""
MARGIN_S = 0.02
"""The margin for a step that ends sooner than the previous ones did."""


class Position(NamedTuple):
    step: int
    began_at: float
    """When the donor began the step, given as the time to send an order that arrives just then."""
    period_s: float
    room: int
    kept: tuple[wire.Kept, ...] = ()
    lacking: frozenset[int] | None = None
    deep_queue: bool = False
    apply_s: float = 0.0
    stride: int = 1
    versions: Versions = UNVERSIONED
    claims: frozenset[int] = frozenset()
    saved: wire.Runs | None = None
    lacking_runs: wire.Runs | None = None
    queued: bool = False

    @classmethod
    def of(cls, reached: wire.Reached, now: float, rtt_s: float, last: Position | None) -> Position:
        if last and last.lacking_runs == reached.lacking:
            lacking = last.lacking
        else:
            lacking = None if reached.lacking is None else shards_of(reached.lacking)
        began_at = now - rtt_s - reached.age_s
        rest = reached.room, reached.kept, lacking, reached.deep_queue, reached.apply_s
        versions = reached.versions or (last.versions if last else UNVERSIONED)
        more = reached.stride, versions, frozenset(reached.claims), reached.saved, reached.lacking
        return cls(reached.step, began_at, reached.period_s, *rest, *more, reached.queued)

    def version(self, layout: bytes, part_group: int) -> int:
        return self.versions.of(layout, part_group, self.step)

    def is_stepping(self, now: float) -> bool:
        """Whether its next step can be predicted. A donor that is still joining steps unevenly."""
        expected = self.period_s > 0 and now - self.began_at < self.period_s + OVERDUE_S
        return expected and self.lacking is None

    def first_safe(self, now: float, margin_s: float = 0.0) -> int:
        """The first step that should last until an order has come, and for a margin more."""
        if not self.is_stepping(now):
            return self.step
        age_s = min(now - self.began_at, self.period_s)
        return self.step + self.stride * int((age_s + margin_s) / self.period_s)

    def lasts(self, now: float, for_s: float) -> bool:
        """Whether an order that is sent so much later should still be copied at its step."""
        ends_at = self.began_at + self.period_s - self.apply_s
        return now + for_s < ends_at or not self.is_stepping(now)

    def gap_s(self, now: float) -> float:
        """For how long it is about to copy nothing, because of `apply`."""
        return 0.0 if self.lasts(now, self.period_s / 4) else self.apply_s

    def wait_s(self, now: float, step: int) -> float:
        """How long an order for that step would wait. The estimate grows once it is overdue."""
        if step <= self.step:
            return 0.0
        periods = math.ceil((step - self.step) / (self.stride or 1))
        due_s = self.began_at + periods * self.period_s - now
        return max(due_s, -due_s - self.period_s / 2, 0.0)


def first_safe(now: float, positions: Collection[Position], margin_s: float) -> int:
    """The first step that every donor should still have when an order arrives.

    It uses the longest period, since a donor that has just replayed a backlog has seen a shorter
    one.
    """
    period_s = max(each.period_s for each in positions)
    paced = (each._replace(period_s=period_s) if each.period_s else each for each in positions)
    return max(each.first_safe(now, margin_s) for each in paced)


def held_up_at(now: float, positions: Collection[Position], tries: int) -> int | None:
    """The group's step, if the next is clearly late, as when it waits for a hung trainer."""
    step, slack = max(each.step for each in positions), 1 + 2 ** min(tries, 32) / 2
    latest = (each for each in positions if each.step == step and each.is_stepping(now))
    return None if any(now - each.began_at < slack * each.period_s for each in latest) else step


def agreed(now: float, positions: Collection[Position], tries: int) -> int:
    """The step for a part group. Each try that has failed widens the margins."""
    margin_s = MARGIN_S * 2 ** min(tries, 5)
    return held_up_at(now, positions, tries) or first_safe(now, positions, margin_s)
