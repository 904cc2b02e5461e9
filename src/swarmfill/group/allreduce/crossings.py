"""What a member measures of the routes between regions. See journal/slow-routes.md.

An edge is late while bytes wait on it and it carries less than the sums need of it. A route that
the sums avoid is tried with filler instead, so no sum is ever the trial.
"""

from __future__ import annotations

import itertools
import math
from collections import deque
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.cells import MAX_SEATS
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import Member, View
from swarmfill.group.messages import MAX_LATE_EDGES, LateEdge

WINDOW_S = 1.5
"""Rates are taken over so long. It is more than a cold edge needs to reach its rate."""
_LOOK_S = 0.2
"""Two ticks. A longer time between two looks counts as this, since this process was held up."""
_MARGIN = 1.4
"""A trial asks for so many times the needed rate, and sends at most so many times what it asks."""
_OPENING_ROUND_TRIPS = 20
_BACK_OFF_S = 10.0
"""TCP backs off for up to as long as an outage has lasted. By this time, new streams are in use."""


class Lateness(NamedTuple):
    for_s: float
    share: float
    """Of the needed rate, how much arrives. It is 0 while the edge stands still."""


Late = Mapping[str, Lateness]
"""By receiver."""


class _Progress:
    """How many bytes have arrived lately, by a clock that stops with this process."""

    def __init__(self, now: float, arrived_bytes: int) -> None:
        self.age_s, self._looked_at = 0.0, now
        self._samples = deque([(0.0, arrived_bytes)])

    def note(self, now: float, arrived_bytes: int) -> float:
        """Returns the time that has passed."""
        passed_s, self._looked_at = min(now - self._looked_at, _LOOK_S), now
        self.age_s += passed_s
        self._samples.append((self.age_s, max(arrived_bytes, self._samples[-1][1])))
        while self._samples[1][0] <= self.age_s - WINDOW_S:
            self._samples.popleft()
        return passed_s

    def bytes_in(self, last_s: float) -> int:
        earlier = (count for at, count in reversed(self._samples) if at <= self.age_s - last_s)
        return self._samples[-1][1] - next(earlier, self._samples[0][1])


class Gauge:
    """Of one edge of the sums."""

    def __init__(self) -> None:
        self._progress: _Progress | None = None
        self._late_s = 0.0

    def look(
        self, now: float, is_waiting: bool, arrived_bytes: int, needed_rate: float
    ) -> Lateness | None:
        """Call it at every tick. With a `needed_rate` of 0, no rate excuses the waiting."""
        if not (is_waiting and (progress := self._progress)):
            self._progress = _Progress(now, arrived_bytes) if is_waiting else None
            self._late_s = 0.0
            return None
        passed_s = progress.note(now, arrived_bytes)
        needed_bytes = needed_rate * min(progress.age_s, WINDOW_S)
        share = progress.bytes_in(WINDOW_S) / needed_bytes if needed_bytes else 1.0
        self._late_s = 0.0 if needed_bytes and share >= 1 else self._late_s + passed_s
        if self._late_s <= stripes.STILL_S:
            return None
        return Lateness(self._late_s, share if progress.bytes_in(stripes.STILL_S) else 0.0)


class Trial:
    """Filler on one edge of an avoided route. It is late until it has shown the rate.

    No more is in flight than has lately arrived, so a slow route's queue stays short enough for the
    heartbeats. A try that fails is followed by a rest, and the next has new streams, since TCP
    backs off for long.
    """

    def __init__(self, now: float, least_bytes: int) -> None:
        self._least_bytes, self._share = least_bytes, 0.0
        """The second is what the last try ended with, or more if this one has shown more."""
        self.verdict: Lateness | None = Lateness(0.0, 0.0)
        self._begin(now)

    def _begin(self, now: float) -> None:
        self._progress, self._sent_bytes, self._passed_s = _Progress(now, 0), 0, 0.0
        self._rests_until: float | None = None

    def is_resting(self, now: float) -> bool:
        """The driver has no streams for it meanwhile."""
        if self._rests_until is not None and now >= self._rests_until:
            self._begin(now)
        return self._rests_until is not None

    def look(self, now: float, arrived_bytes: int, rate: float, rtt_s: float) -> int:
        """Call it at every tick of a try. Returns how many more bytes to send."""
        progress = self._progress
        passed_s = progress.note(now, arrived_bytes)
        first_bytes = max(math.ceil(rate * _LOOK_S / 10), self._least_bytes)
        lately_bytes = progress.bytes_in(WINDOW_S) * (arrived_bytes >= self._least_bytes)
        share = lately_bytes / max(rate * WINDOW_S, self._least_bytes)
        self._passed_s = progress.age_s if share >= _MARGIN else self._passed_s
        if progress.age_s - self._passed_s > 2 * WINDOW_S + _OPENING_ROUND_TRIPS * rtt_s:
            self._share, self._rests_until = share, now + 2 * WINDOW_S
        self._share = max(self._share, share)
        self.verdict = None if share >= _MARGIN else Lateness(0.0, min(self._share, 1.0))
        if self._rests_until is not None:
            return 0
        room_bytes = first_bytes + progress.bytes_in(rtt_s + _LOOK_S) + arrived_bytes
        most_bytes = max(math.ceil(_MARGIN**2 * rate * passed_s), self._least_bytes)
        size_bytes = max(min(room_bytes - self._sent_bytes, most_bytes), 0)
        self._sent_bytes += size_bytes
        return size_bytes


def note_outage(context: Context, since: float) -> None:
    """This member has been without a majority `since` then."""
    now = context.clock.now
    context.backs_off_until = max(context.backs_off_until, now + min(now - since, _BACK_OFF_S))


def witnesses(view: View, region: str, among: Iterable[str]) -> list[str]:
    """The few members that speak for a region, however large it is."""
    able = view.ranked.keys() & among
    return [*itertools.islice(filter(able.__contains__, view.trees.get(region, ())), MAX_SEATS)]


def triers(view: View, region: str) -> list[str]:
    return witnesses(view, region, view.ranked.keys() - view.undialable)


def trials(context: Context) -> dict[Member, float]:
    """Those to which this member sends filler, each with the bytes a second that sums need."""
    if not context.ranked:
        return {}
    view, me = context.view, context.me
    far = [receiver for sender, receiver in view.apart if sender == me.region]
    if not (far and view.length and view.is_striped(view.length)):
        return {}
    if me.name not in (senders := triers(view, me.region)):
        return {}
    # No route has to be faster than the steps are, whatever else holds them up.
    rate = view.length / (context.last_step_s or WINDOW_S)
    if context.last_plan and context.last_plan[0].needed_rate:
        rate = min(rate, context.last_plan[0].needed_rate)
    # It carries the terms for one region's roots, and the totals of another's.
    share = 2 / max(sum(map(bool, view.trees.values())), 2) / len(senders)
    turn, ends = senders.index(me.name), filter(None, (triers(view, each) for each in far))
    return {view.members[names[turn % len(names)]]: share * rate for names in ends}


def report(context: Context, below: Iterable[Peer]) -> tuple[LateEdge, ...]:
    """This member's late edges, with those that the members `below` have lately told of."""
    own = _own(context) if context.late_sums or context.late_trials else ()
    told = (p.gossip.late_edges for p in below if p.gossip.late_edges and context.peers.reports(p))
    return (*itertools.islice(itertools.chain(own, *told), MAX_LATE_EDGES),)


def _own(context: Context) -> list[LateEdge]:
    """Those to owners, and to the other regions' members that it serves. Anybody else may have a
    slow link, and holds nobody up."""
    view, me, late = context.view, context.me, dict(context.late_trials)
    plan, slots = context.last_plan or (None, ())
    owners = {
        name for name, share in zip(slots, plan.shares if plan else b"", strict=False) if share
    }
    is_witness = me.name in witnesses(view, me.region, owners)
    for name in sorted(context.late_sums.keys() & view.members.keys()):
        region = view.members[name].region
        is_told = is_witness if name in owners else region != me.region
        if is_told and (me.region, region) not in view.apart:
            late[name] = context.late_sums[name]
    return [LateEdge(me.name, name, *lateness) for name, lateness in late.items()]
