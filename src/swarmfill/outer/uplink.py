"""How many of its offers a worker's uplink can carry. It is given the time, and reads no clock.

An uplink is thin once the group has gone without an offer that took longer than the syncs' period
to leave. Its worker then makes only as many offers as it can send, each for a sync that is far
enough ahead, and commits only those that have left. So no step waits for it. The rest of its work
goes with each part's next offer. See journal/offers-travel-once.md.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Collection, Sequence

from swarmfill.outer.schedule import Schedule

_LEAST_PERIOD_S = 0.1
"""Departures are timed no finer."""
_MARGIN = 1.25


class Uplink:
    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        self.is_thin = False
        self.first_sync = 0
        """The sums of earlier ones have begun without this worker."""
        self.excused: set[int] = set()
        """No step has awaited its offers for these syncs, so their age says nothing."""
        self._settled = 0
        """It has told the owners that it offers to no sync before this but those it has chosen."""
        self._left_at = -math.inf
        self._times_s: tuple[float, ...] = 0.0, 0.0, 0.0
        """How long the last offers took to leave."""
        self._unshipped: dict[int, float] = {}
        """By sync, when its offer was deposited. The trainer reads it, so it never changes."""
        self._chosen: set[int] = set()
        """The syncs whose offers it can carry, while it is thin."""

    def carries(self, sync: int) -> bool:
        """Whether that sync's offer is worth depositing."""
        is_free = not self.is_thin and sync >= self._settled
        return sync >= self.first_sync and (is_free or sync in self._chosen)

    def may_commit(self, sync: int) -> bool:
        return self.carries(sync) and not (self.is_thin and sync in self._unshipped)

    def settle(self, ahead: range, deposited: Collection[int]) -> int:
        """As `Contribute.settled`. The trainer has passed the syncs `ahead`, so it chooses none of
        them any more. Their sums would otherwise wait for this worker's commits."""
        if self.is_thin:
            has_left = {*deposited} - self._unshipped.keys()
            open_syncs = (n for n in ahead if n in self._chosen and n not in has_left)
            self._settled = max(self._settled, next(open_syncs, ahead.stop))
        return self._settled

    def forget(self) -> None:
        """The group may go back to an earlier sync."""
        self.first_sync = self._settled = 0
        self.excused = set()

    def deposited(self, sync: int, now: float) -> None:
        self._unshipped = self._unshipped | {sync: now}

    def withdrawn(self, sync: int) -> None:
        if self.is_thin and sync in self._unshipped and sync in self._chosen:
            self._times_s = *self._times_s[1:], _MARGIN * self._took_s  # It was too late.
        self._forget(sync)

    def shipped(self, sync: int, took_s: float, period_s: float, now: float) -> None:
        if sync in self._unshipped:
            self._forget(sync)
            self._times_s, self._left_at = (*self._times_s[1:], took_s), now
            self.is_thin &= _MARGIN * took_s > max(period_s, _LEAST_PERIOD_S) and bool(period_s)

    def missed(self, sync: int, deposited: Collection[int], period_s: float, now: float) -> None:
        """That sync has taken place without the offer that was deposited for it."""
        if self.is_thin or not period_s:
            return
        took_s = self._times_s[-1]
        if sync in self._unshipped and sync not in self.excused:
            took_s = max(took_s, now - self._busy_since(now), 2 * period_s)
        if took_s > max(period_s, _LEAST_PERIOD_S):
            self.is_thin, self._chosen = True, {*deposited} - self._unshipped.keys()
            self._times_s = 0.0, 0.0, took_s

    def relax(self) -> None:
        """For a worker whose trainer takes no further step, and so can choose no offer."""
        self.is_thin, self._settled = False, 0

    def choose(
        self,
        allowed: Sequence[int],
        unsent_steps: Callable[[int], int],
        step: int,
        step_s: float,
        now: float,
    ) -> list[int]:
        """The syncs for which a thin uplink's trainer stages copies at this step: one or none.

        Of the first that its offer can be in time for, it takes that with the most unsent work.
        """
        busy_s = max(self._busy_since(now) + len(self._unshipped) * self._took_s - now, 0.0)
        if not (allowed and step_s) or busy_s > step_s:
            return []
        schedule, needed_s = self._schedule, _MARGIN * self._took_s
        first = schedule.syncs_by(step + math.floor((busy_s + needed_s) / step_s))
        count = math.ceil(2 * needed_s / (step_s * schedule.stride))
        in_time = [sync for sync in allowed if first <= sync < first + count]
        if not in_time and (allowed[-1] >= first or self._unshipped):
            return []
        sync = max(in_time or allowed[-1:], key=lambda each: unsent_steps(schedule.part(each)))
        self._chosen = {each for each in self._chosen if each > sync - schedule.parts} | {sync}
        return [sync]

    @property
    def _took_s(self) -> float:
        return max(self._times_s)

    def _forget(self, sync: int) -> None:
        self._unshipped = {n: at for n, at in self._unshipped.items() if n != sync}

    def _busy_since(self, now: float) -> float:
        return max(min(self._unshipped.values(), default=now), self._left_at)
