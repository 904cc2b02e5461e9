"""Tells a hung trainer from a slow one. Its own sidecar decides, since it knows the usual pace."""

from __future__ import annotations

import math
import statistics
from collections import deque

from swarmfill.group.clock import Clock
from swarmfill.group.events import Contribute

_LEAST_S = 2.4
_FACTOR = 3.0
_OWN_DELAY = 1.5
"""Times the group's pace. A long step that all took, such as an evaluation, is not remembered."""
_RECENT_STEPS = 5
_LEAST_AT_FIRST_S = 10.0
_FACTOR_AT_FIRST = 10.0
_FREEZE_S = 10.0
_FREEZE_BYTES_PER_S = 100e6
"""A freeze slower than this is itself a hang."""
_UPDATE_BYTES_PER_S = 100e6
"""The least rate between the sidecar and its trainer.

The others' pace does not cover that transfer if they gave no values, or shorter ones.
"""


class TrainerWatch:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.contribution: Contribute | None = None
        self.alive = False
        """It has asked for a rank since it was admitted."""
        self.absent = False
        """It is not waited for until it stirs."""
        self.repairing = False
        """It is not waited for until it has caught up."""
        self.is_overdrawn = False
        """It is a standby's, and its backlog has passed the cap."""
        self.patience_s = 0.0
        """The shortest deadline that the trainer has asked for."""
        self._repaired_step = math.inf
        self._since = clock.now
        self._limit_s = _LEAST_S
        self._usual_s = self._hash_s = self._transit_s = 0.0
        self._took_s, self._pace_s = 0.0, math.inf
        """Its own time over this step, and the group's if that has waited for it."""
        self._recent_s: deque[float] = deque(maxlen=_RECENT_STEPS)
        self._misses = 0
        self._freezing = False

    def contributed(self, contribution: Contribute) -> None:
        self._usual_s *= 0.95
        self._hash_s = contribution.hash_s
        self.stirred()
        if self._took_s:
            self._recent_s.append(self._took_s)
        self._took_s, self._pace_s = 0.0, math.inf
        self.contribution, self.repairing, self._misses = contribution, False, 0

    def stepped(self, update_bytes: int) -> None:
        """A step with no contributor has no update, and says nothing of their size."""
        self._transit_s = update_bytes / _UPDATE_BYTES_PER_S or self._transit_s

    def applied(self, step: int, head: int, verified: bool) -> None:
        """A slow trainer may never reach the head of a group that does not wait for it. So once its
        state is verified, its repair ends where the head then was."""
        ending = verified and self.repairing
        self._repaired_step = min(self._repaired_step, head) if ending else math.inf
        self.repairing &= step < min(head, self._repaired_step)

    def asked_for_rank(self, member: bool) -> None:
        self.alive = member

    def forget(self) -> None:
        """The worker is no longer a member."""
        self.contribution = None
        self.alive = self.absent = self.repairing = False

    def stirred(self) -> None:
        if not (self.absent or self.repairing):
            took_s = self._clock.now - self._since
            self._took_s = max(self._took_s, took_s)
            if took_s > _OWN_DELAY * self._pace_s:
                self._usual_s = max(self._usual_s, took_s)
        self._since, self.absent = self._clock.now, False

    def freezing(self, active: bool) -> None:
        if active or self._freezing:
            self._since = self._clock.now
        self._freezing = active

    def restart(self) -> None:
        """It has been given something new to do."""
        if not self.absent:
            self._since = self._clock.now

    def judge(self, pace_s: float, state_bytes: int, opening: bool) -> None:
        """Called while the group, whose trainers took `pace_s`, waits for this one.

        Only a run's `opening` step allows for warming up. The group never waits so for a joiner.
        """
        self._pace_s, typical_s = pace_s, statistics.median_high(self._recent_s or [0.0])
        limit_s = max(_LEAST_S, self._transit_s, _FACTOR * max(self._usual_s, typical_s, pace_s))
        limit_s = max(limit_s, self.patience_s) + self._hash_s
        if opening:
            limit_s = max(limit_s, _LEAST_AT_FIRST_S, _FACTOR_AT_FIRST * pace_s)
        if self._freezing:
            limit_s += _FREEZE_S + state_bytes / _FREEZE_BYTES_PER_S
        if not self.absent and self._clock.now - self._since > limit_s + self._clock.allowance_s:
            self.absent, self._limit_s = True, limit_s
            self._misses += 1
            if self._misses > 1:  # It came back and was late again: it is slow, and not hung.
                self._usual_s = limit_s

    @property
    def hung(self) -> bool:
        """Whether the trainer has been absent for twice as long as its deadline."""
        return self.absent and self._clock.now - self._since > 2 * self._limit_s
