"""Decides which members the sums go without because their links are slow, and for how long.

Such a member rests: it keeps its rank, nobody waits for it, and it fetches the updates as a learner
does. After its rest it is tried in another sum. See journal/slow-members.md.
"""

from __future__ import annotations

import math
import statistics
from collections.abc import Collection

from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.cells import Cell
from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context
from swarmfill.group.leader.eviction import Inquiry
from swarmfill.group.link_times import CRAWLING_S, DOWN, MAX_REPORTED, NOTABLE_S, UP, Times
from swarmfill.group.messages import StripePlan, Timing

_SLOWER, _FAR_SLOWER = 1.5, 3.0
"""Than the usual link. A link that is not even the first is never blamed."""
_SUMS_IN_A_ROW = 3
"""In so many it must be slower. One will do if it is known to be slow, or if it is far slower and
the overlap would run out meanwhile."""
_COLD_STEPS, _ROUND_TRIPS = 8, 2
"""A newcomer's first sums time TCP's slow start. Later ones still need round trips on any link."""
_LEAST_S = 0.4
_LEAST_SHARE = 0.25
"""Of a step that trainers wait for, what a link may add. In a group of three it is a third, since
the member's own gradient is worth that much."""
_FIRST_REST_S = 20.0
"""By then, a member that cannot even receive the updates has found that out."""
_BEHIND_S, _CUT_REST_S = 5.0, 90.0
_OVERLAPPED_RESTS, _BLOCKING_RESTS = 5, 100
"""A rest is so many times the delay. Overlap hides a delay if the sums have time to catch up.
Without overlap the two sums of a trial lose it, and that must stay under 2%."""
_LONGEST_REST_S = 600.0
_CLEARING_SUMS = 4
_OWNERS_LOAD = 1.5
"""An owner moves about two updates. A sum is begun again if not even so many fit the period."""
_NEEDED_S = 5.0
_LONG_INTERVAL_S = 30.0
"""Between sums so far apart, a slow link costs less than the loss of the member's work."""
_LEVEL_STEP_S = 0.3
"""Steps of this length leave a learner the time to say that it holds the last."""

_Outliers = dict[str, tuple[float, float]]
"""Members that are slower than is usual, each with its own seconds and the usual ones."""


class SlowLinks:
    def __init__(self, context: Context, inquiry: Inquiry) -> None:
        self._context, self._inquiry = context, inquiry
        self._rests_until: dict[str, float] = {}
        self._quick_sums: dict[str, int] = {}
        self._full_until: dict[str, float] = {}
        self._cut_at: dict[str, float] = {}
        self._behind_since: dict[str, float] = {}
        self._summed_at = context.clock.now
        self._streaks: dict[str, int] = {}
        self.low_rates: dict[str, float] = {}
        """The bytes a second of links that stay slower than most, if perhaps not too slow."""

    def on_trial(self) -> Collection[str]:
        """Those that a sum goes without again if they miss its deadline."""
        is_rare = self._context.clock.now - self._summed_at > _LONG_INTERVAL_S
        return () if is_rare else {*self._rests_until, *self._cut_at}

    def full_links(self) -> Collection[str]:
        """Those that should own no stripes, since their own updates take half of the period."""
        now = self._context.clock.now
        self._full_until = {name: until for name, until in self._full_until.items() if until > now}
        return self._full_until.keys()

    def may_go_without(self, names: Collection[str]) -> bool:
        """Whether two thirds of the members would still get each update as it is decided.

        Fewer could all leave, and be killed before the rest have the steps that they confirmed.
        """
        context, view = self._context, self._context.view
        named = (n for n in view.slow_links if n in view.ranked and n != context.me.name)
        return len({*names, *view.resting, *filter(context.lagging, named)}) <= self.most_resting()

    def too_slow_for(self, round: Round, size_bytes: int) -> list[str]:
        """The members whose links cannot carry the running sum within its period.

        It names the slowest first, and no more than may rest.
        """
        context, timings = self._context, round.collection.total().timings
        room = self.most_resting() - len(context.view.resting)
        if room <= 0 or not (times := self._times()):
            return []
        if not round.attempts.headway.summed:  # Until then, anybody may be waiting for a sender.
            times = {name: (up, 0.0) for name, (up, _) in times.items()}
        period_s, found = allowed_period_s(timings), {}
        for name, (own_s, usual_s) in self._in_stripes(round, times, size_bytes).items():
            must_count = timings.get(context.topology.rank[name], Timing()).must_count
            if period_s and own_s > max(period_s, _FAR_SLOWER * usual_s) and not must_count:
                found[name] = own_s
        return sorted(found, key=lambda name: -found[name])[:room]

    def relieve_owners(self, round: Round, plan: StripePlan) -> bool:
        """Marks every owner whose link cannot carry its stripes in time. True if there is one."""
        context, period_s = self._context, allowed_period_s(round.collection.total().timings)
        times = {name: (up, 0.0) for name, (up, _) in self._times().items()}
        outliers = self._in_stripes(round, times, plan.length) if period_s and times else {}
        owners = outliers.keys() & stripes.owners(context.view, plan).keys() - self.full_links()
        found = sorted(name for name in owners if _OWNERS_LOAD * outliers[name][0] > period_s)
        self._full_until |= dict.fromkeys(found, context.clock.now + _LONG_INTERVAL_S)
        self.low_rates |= {name: plan.length / outliers[name][0] for name in found}
        return bool(found)

    def between_steps(
        self, round: Round, cut: Collection[str], is_ruled: bool, is_undecided: bool
    ) -> dict[str, bool]:
        """The view's next `slow_links`. Nobody rests while the step cannot end without them."""
        context = self._context
        view, me = context.view, context.me.name
        is_slow = me in cut and me not in view.slow_links and self._is_heavy(view.length or 0)
        has_room = not context.ranked or len(view.resting) < self.most_resting()
        if is_slow and self._may_rest(me) and has_room:
            return view.slow_links | {me: True}  # That record has another leader.
        if not view.resting:
            return view.slow_links
        is_stuck = not is_ruled and round.age_s > _NEEDED_S + 3 * context.last_step_s
        is_needed = len(view.resting) > self.most_resting() or not all(
            map(self._may_rest, view.resting)
        )
        if is_undecided or is_stuck or is_needed:
            return dict.fromkeys(view.slow_links, False)
        return view.slow_links

    def after_step(self, round: Round, size_bytes: int, cut: Collection[str]) -> dict[str, bool]:
        """The same after a step whose gradients had that size, and which went without the `cut`."""
        context, view, now = self._context, self._context.view, self._context.clock.now
        timings = round.collection.total().timings
        links = dict(view.slow_links)
        self._rests_until = {n: at for n, at in self._rests_until.items() if n in links}
        self._quick_sums = {n: count for n, count in self._quick_sums.items() if n in links}
        rests_s = self._rests_s(round, timings, size_bytes) if size_bytes else {}
        if self._is_heavy(size_bytes):
            rests_s |= dict.fromkeys(self._left_behind(), _BEHIND_S)
            rests_s |= dict.fromkeys(self._cut_again(cut), _CUT_REST_S)
        self._summed_at = now if size_bytes else self._summed_at
        for name in [each for each in view.slow_links if each in view.ranked]:
            if links[name]:
                is_over = now >= self._rests_until.setdefault(name, now + _FIRST_REST_S)
                links[name] = not (is_over and self._keeps_up(name))
            elif size_bytes and name not in rests_s:
                self._quick_sums[name] = self._quick_sums.get(name, 0) + 1
                if self._quick_sums[name] >= _CLEARING_SUMS:
                    del links[name]
        for name in [each for each in view.standbys if each in links] if size_bytes else ():
            self._quick_sums[name] = (self._quick_sums.get(name, 0) + 1) * self._keeps_up(name)
            if self._quick_sums[name] >= _CLEARING_SUMS:
                del links[name]
        for name in sorted(rests_s, key=lambda each: -rests_s[each]):
            if name in view.ranked and name not in view.resting:
                must_count = timings.get(context.topology.rank[name], Timing()).must_count
                has_room = self.may_go_without([name, *cut, *filter(links.get, links)])
                links[name] = has_room and self._may_rest(name) and not must_count
                self._quick_sums[name] = 0
                if links[name]:
                    least_s = 0.0 if name in self._rests_until else _FIRST_REST_S
                    self._rests_until[name] = now + min(
                        max(rests_s[name], least_s), _LONGEST_REST_S
                    )
        return links

    def _cut_again(self, cut: Collection[str]) -> list[str]:
        """One missed deadline may come from a new path, or from a single link."""
        now, known = self._context.clock.now, self._context.view.slow_links
        recent = {name: at for name, at in self._cut_at.items() if now - at < _LONG_INTERVAL_S}
        self._cut_at = recent | dict.fromkeys(cut, now)
        return [name for name in cut if name in recent or name in known]

    def _left_behind(self) -> list[str]:
        """Those that have long been heard, and still lack updates that they have missed."""
        context, now = self._context, self._context.clock.now
        absent = (n for n in context.absentees if n in context.view.ranked and n != context.me.name)
        behind = [name for name in absent if context.confirms(name) and context.lagging(name)]
        behind = [name for name in behind if name not in context.view.resting]
        self._behind_since = {name: self._behind_since.get(name, now) for name in sorted(behind)}
        return [name for name, since in self._behind_since.items() if now - since > _BEHIND_S]

    def _is_heavy(self, size_bytes: int) -> bool:
        return size_bytes >= self._context.heavy_bytes

    def _may_rest(self, name: str) -> bool:
        """A leader may only if it has a voter to hand over to."""
        context, view = self._context, self._context.view
        heirs = (n for n in view.voters if n not in (name, *view.undialable, *view.slow_links))
        return name != context.me.name or any(map(context.confirms, heirs))

    def most_resting(self) -> int:
        return len(self._context.view.ranked) // 3

    def _keeps_up(self, name: str) -> bool:
        context = self._context
        if name == context.me.name:
            return True
        state = context.peer(name).state
        is_level = state.step >= context.view.step or context.last_step_s < _LEVEL_STEP_S
        return context.confirms(name) and is_level and not context.far_behind(state.index)

    def _times(self) -> Times:
        context, view = self._context, self._context.view
        names = [
            name for name in (*self._inquiry.direct, *context.children()) if name in view.ranked
        ]
        peers = (context.peer(name) for name in names if name != context.me.name)
        times = context.link_times.report(peer.gossip.link_times for peer in peers)
        warm = (
            name for name in times if view.ranked.get(name, view.step) + _COLD_STEPS <= view.step
        )
        return {name: times[name] for name in warm if name not in view.resting}

    def _rests_s(
        self, round: Round, timings: dict[int, Timing], size_bytes: int
    ) -> dict[str, float]:
        """For each member whose link is too slow, how long it should rest."""
        context, view, times = self._context, self._context.view, self._times()
        is_striped = view.is_striped(size_bytes)
        outliers = (
            self._in_stripes(round, times, size_bytes)
            if is_striped
            else self._by_tree(times, size_bytes)
        )
        if not self._is_heavy(size_bytes):
            outliers = {name: each for name, each in outliers.items() if each[0] >= CRAWLING_S}
        self._streaks = {name: self._streaks.get(name, 0) + 1 for name in outliers}
        period_s = allowed_period_s(timings)
        share = max(_LEAST_SHARE, 1 / len(view.slots))
        allowed_s = max(_LEAST_S, share * (context.clock.now - self._summed_at))
        rests_s, self.low_rates = {}, {}
        for name, (own_s, usual_s) in outliers.items():
            if period_s and 2 * own_s > period_s:
                self._full_until[name] = context.clock.now + _LONG_INTERVAL_S
            is_urgent = period_s and is_striped and own_s > _FAR_SLOWER * usual_s
            if not (is_urgent or name in view.slow_links or self._streaks[name] >= _SUMS_IN_A_ROW):
                continue
            self.low_rates[name] = size_bytes / own_s
            if period_s:
                rests_s[name] = _OVERLAPPED_RESTS * (own_s - period_s)
            elif own_s - usual_s > allowed_s:
                rests_s[name] = _BLOCKING_RESTS * own_s
        return {name: rest_s for name, rest_s in rests_s.items() if rest_s > 0}

    def _in_stripes(self, round: Round, times: Times, size_bytes: int) -> _Outliers:
        """While one member sends slowly, the others get the total slowly whatever their links."""
        up, down = ({n: each[way] * size_bytes for n, each in times.items()} for way in (UP, DOWN))
        found, plan = self._outliers(up) or self._outliers(down), round.attempts.plan
        for cell in stripes.layout(self._context.view, plan).cells if found and plan else ():
            for name in found.keys() & cell.members:
                # Owners that hold one member up do the same to the others that own nothing.
                cell_peers_s = (up.get(each, 0.0) for each in cell.others if each != name)
                explained_s = min(_owners_s(cell, name, up), max(cell_peers_s, default=math.inf))
                if found[name][0] < _SLOWER * explained_s:
                    del found[name]
        return found

    def _by_tree(self, times: Times, size_bytes: int) -> _Outliers:
        """The way up and the way down add up. In a gather, only a member's own share goes up."""
        view = self._context.view
        up_bytes = size_bytes / len(view.slots) if view.reduction == "gather" else size_bytes
        seconds = {name: up * up_bytes + down * size_bytes for name, (up, down) in times.items()}
        found = self._outliers(seconds).items()
        return {
            n: each for n, each in found if each[0] > _FAR_SLOWER * self._siblings_s(n, seconds)
        }

    def _outliers(self, seconds: dict[str, float]) -> _Outliers:
        slowest = sorted(seconds.values(), reverse=True)
        middle = min(len(self._context.view.ranked) // 2, MAX_REPORTED - 1)
        peers = self._context.peers.table.values()
        latency_s = _ROUND_TRIPS * max((peer.least_rtt_s for peer in peers), default=0.0)
        usual_s = max([NOTABLE_S, latency_s, *slowest[middle : middle + 1]])
        return {
            name: (own_s, usual_s) for name, own_s in seconds.items() if own_s > _SLOWER * usual_s
        }

    def _siblings_s(self, name: str, seconds: dict[str, float]) -> float:
        """What its parent's other edges take. The slow end of an edge may be the parent's."""
        context, topology = self._context, self._context.topology
        parent = topology.parent(name) or context.me.name
        siblings = {
            *topology.children(parent),
            *(topology.heads if parent == context.me.name else ()),
        }
        siblings = siblings - {name, parent, *context.view.resting} or {parent}
        return statistics.median_high(seconds.get(each, 0.0) for each in siblings)


def _owners_s(cell: Cell, name: str, seconds: dict[str, float]) -> float:
    """How long the cell's other owners need for all its members. Those can be no quicker."""
    others = [seconds.get(each, 0.0) for each in cell.seats if each and each != name]
    return len(cell.members) / sum(1 / each for each in others) if others and all(others) else 0.0


def allowed_period_s(timings: dict[int, Timing]) -> float:
    """How long a link may take over this update. 0 if the trainers wait for the sum."""
    periods_s = [each.period_s for each in timings.values() if each.period_s]
    return max(_LEAST_S, statistics.median(periods_s)) if periods_s else 0.0
