"""How long the group waits for this worker's trainer. It is given the time, and reads no clock.

The faster half of the workers sets the pace. One that keeps up is waited for until its sync is due.
One that is slower, has just joined or hangs is not: it sends whatever it has prepared beforehand.

A step of the group takes some round trips, whatever it carries. Where that is longer than the time
from one sync to the next, a step carries several. See journal/several-parts-in-a-step.md.
"""

from __future__ import annotations

import math
import statistics
from collections import deque
from collections.abc import Sequence

from swarmfill.torch.schemes.local.stopwatch import FIRST_STEP_S, NOISE_S, SLOWER, Stopwatch

GRACE_S = 1.0
"""How long a step may overrun. It is all that a hung trainer costs."""
NEAR_S = 1.5
"""Until a sync is this near, the group makes a step this often, and only compares timings. So the
pace is never stale, a joiner soon has its rank, and the core takes nobody for a straggler."""
_LEAST_PERIOD_S = 0.1
"""With shorter steps, the clock says nothing of where the other trainers are."""
_REMEMBERED_SUMS = 16

_SPARED_OVERLAP = 1 / 2
"""Up to this lag, a slow member may cost the group time. The rest is kept for faults."""

Timing = tuple[float, float, int]
"""A member's `timing` of a step's first sync, and its `behind`."""


class SyncPace(Stopwatch):
    def __init__(self, stride: float, now: float, founding: bool) -> None:
        super().__init__(now)
        self._stride, self._founding = stride, founding
        self.near = True
        """The group's next step may be a sync. Every worker works out the same from the last."""
        self._group_step_s = 0.0
        self.syncs = 1
        """How many syncs the group's next step has room for."""
        self._heard_at = self._sent_at = now
        self._first_due_at = self._earliest_due_at = now
        """When the median trainer reaches the first of them, and the least time that any gets."""
        self._paced_at = math.inf
        """When the pace reaches that sync. It goes on while a trainer is stopped."""
        self._sums_s: deque[float] = deque(maxlen=_REMEMBERED_SUMS)
        self._ready_at = now + GRACE_S if founding else now
        """When the sync thread answers for a trainer that is not waited for."""

    @property
    def may_overrun(self) -> bool:
        """Its steps are so long that a healthy one can well outlast the grace."""
        return self.step_s > GRACE_S

    def warms_up(self, now: float) -> bool:
        return self._founding and not self._steps_s and self.busy_s(now) < FIRST_STEP_S

    def timing(self, now: float, steps_left: int) -> tuple[float, float]:
        """For the others: the usual step, and the time until the sync is due. Zeros if it hangs.

        That time is negative once the trainer has gone past the sync.
        """
        if self.busy_s(now) >= self.step_s + GRACE_S:
            return 0.0, 0.0
        return self.step_s, steps_left * self.step_s - self.busy_s(now)

    def behind(self, now: float, steps_left: int) -> int:
        """By how many steps a trainer trails the pace, if it is so far from the coming sync.

        While the syncs keep up, they take a trainer along that has lost some time. In a backlog
        they do not, so the median would sink with each one's stops, and the rest would wait for it.
        """
        step_s, left_s = self.timing(now, steps_left)
        if not step_s or self._paced_at > now - self.period_s:
            return 0
        return max(int((now + left_s - self._paced_at) / step_s), 0)

    def spare_s(self, now: float, steps_left: int, overlap: int) -> float:
        """How long the group's step may wait for a member whose values are late."""
        step_s, left_s = self.timing(now, steps_left)
        return max(_SPARED_OVERLAP * overlap * (step_s or self._group_step_s) + min(left_s, 0), 0.0)

    def sending(self, now: float, steps_left: int, behind: int = 0) -> int | None:
        """Takes part in a step whose last sync is `steps_left` away.

        Gives how many further syncs should be due when that step ends, or None if the trainer
        hangs. It goes by the quickest recent step. With too few syncs, another step soon follows.
        With too many, the links stand idle until the last is due.
        """
        self._sent_at, (step_s, left_s) = now, self.timing(now, steps_left - behind)
        if not step_s:
            return None
        return max(
            math.floor((min(self._sums_s, default=0.0) - left_s) / (self._stride * step_s)), 0
        )

    def heard(self, now: float, timings: Sequence[Timing], synced: int) -> None:
        """The group has made a step of so many syncs, and these are its members'."""
        took_s, self._sent_at, left_s = now - self._sent_at, now, 0.0
        if known := [timing for timing in timings if timing[0]]:
            self._group_step_s = statistics.median_low(step_s for step_s, _, _ in known)
            paced_s = statistics.median_low(left - behind * step for step, left, behind in known)
            left_s = max(
                paced_s, min(left for _, left, _ in known)
            )  # Somebody must have got there.
        self._paced_at = now - took_s + left_s + synced * self.period_s if known else math.inf
        least_s = max(left_s, 0.0)
        if synced and known:
            self._sums_s.append(took_s)
            least_s = self.period_s
            left_s = min(left_s + synced * self.period_s, self.period_s)
        was_near, self.near = self.near, left_s <= NEAR_S
        self._first_due_at, self._earliest_due_at = now + left_s - took_s, now + least_s
        self._heard_at = self._ready_at = now
        if not synced and was_near == self.near:  # It may be waiting for nobody, and must not spin.
            self._ready_at += GRACE_S if self.near else GRACE_S / 4

    def put_off(self, now: float) -> None:
        """After `heard`: the sync is sent again, and waits for nobody a second time."""
        self._ready_at = now

    def send_at(self, now: float, steps_left: int, prepared: bool) -> float:
        """When to stop waiting for a trainer that is `steps_left` short of the step's last sync.

        One that has `prepared` nothing for it is waited for if its next commit comes in time.
        """
        began, step_s = now - self.busy_s(now), self.step_s or self._group_step_s
        if not self.near:
            due_at = began + steps_left * step_s
            latest = min(self._heard_at + NEAR_S, due_at - NEAR_S / 2)
            return latest if self._keeps_up(began, steps_left) else self._ready_at
        in_time = not prepared and step_s and began + step_s <= self._group_due_at + self._slack_s
        if in_time or self._keeps_up(began, steps_left):
            # A first step often takes far longer, and is then not worth the grace.
            return max(self._ready_at, began + step_s + (GRACE_S if self.step_s else self._slack_s))
        return self._ready_at

    def syncs_ahead(self, now: float, steps_left: int) -> int:
        """How many syncs, from the coming one, may be sent during a step that begins `now`."""
        if not self.period_s or self._keeps_up(now, steps_left):
            return 0
        first_at = self._ready_at if self.near else self._group_due_at - NEAR_S
        span_s = now + (1 + SLOWER) * self.step_s - max(first_at, now - self.period_s)
        begun = max(1 + math.floor(span_s / self.period_s), 0)
        # The first of those takes the rest of its step along, and so may the last.
        return begun and begun + 2 * (self.syncs - 1)

    @property
    def period_s(self) -> float:
        """The seconds from one sync to the next. 0 until a step has been timed."""
        return self._stride * self._group_step_s

    @property
    def _group_due_at(self) -> float:
        """When a trainer that keeps up has reached the last sync of the group's next step."""
        return max(self._first_due_at + (self.syncs - 1) * self.period_s, self._earliest_due_at)

    @property
    def _slack_s(self) -> float:
        return min(SLOWER * self.period_s, GRACE_S) + NOISE_S

    def _keeps_up(self, began: float, steps_left: int) -> bool:
        slower = self.step_s - self._group_step_s > (self._slack_s / self._stride)
        later = began + steps_left * self.step_s > self._group_due_at + self._slack_s
        return bool(self.step_s and self.period_s) and not (slower or later)
