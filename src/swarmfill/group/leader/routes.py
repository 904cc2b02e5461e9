"""Judges the routes between regions, before any member at their ends is blamed."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterable

from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.holdouts import Edge, Holdouts
from swarmfill.group.allreduce.round import Round
from swarmfill.group.context import Context
from swarmfill.group.leader import detours
from swarmfill.group.leader.latecomers import Latecomers
from swarmfill.group.messages import StripePlan

_SLOW_MEMBERS = 2
"""If so many could account for all that is late on a route, and it moves, it is not to blame."""
_SLOW_SHARE, _DRASTIC_SHARE = 0.6, 0.8
"""Nor is it if the first share of its ends could, since slow links in each region touch every
route. It takes the second to mute over a third of the group."""


class Routes:
    def __init__(self, context: Context, ways: detours.Detours, latecomers: Latecomers) -> None:
        self._context, self._detours, self._latecomers = context, ways, latecomers
        self.must_hand_over = False
        """After the last verdict, the total cannot reach this worker's region."""

    def look(self, round: Round, plan: StripePlan, found: Holdouts | None) -> str:
        """Call it at every look. The reason for a new plan, if a route gives one."""
        self.must_hand_over = False
        ways = self._detours
        if ways.follow_heartbeats() and {*ways.present().remote} != {*plan.remote}:
            return "a route carries no heartbeats"
        return ""

    def blame(
        self,
        plan: StripePlan,
        found: Holdouts,
        overdue: Collection[str],
        slow: Collection[str],
        are_cold: bool,
    ) -> str:
        """Call it before these `overdue` owners are blamed. The reason for a new plan, if routes
        are at fault instead. The `slow` members have slow links."""
        routes = self._broken(plan, found, {*overdue}, {*slow}, are_cold) if overdue else ()
        if not routes:
            return ""
        self._detours.avoid(routes)
        self.must_hand_over = self._detours.is_leader_deaf()
        return f"routes are late: {', '.join(f'{a} to {b}' for a, b in sorted(routes))}"

    def _broken(
        self, plan: StripePlan, found: Holdouts, overdue: set[str], slow: set[str], are_cold: bool
    ) -> set[Edge]:
        """Those that stand still, or else those on which many owners are `overdue`."""
        context = self._context
        layout = stripes.layout(context.view, plan)
        regions = {name: cell.region for name, cell in layout.homes.items()}
        counts = Counter(regions[name] for name in layout.owners)
        crossing = len(stripes.duties(context.view, plan, context.me.name)) / len(counts)
        edges = {edge for edge in found.edges if slow.isdisjoint(edge)}
        late = [edge for edge in edges if not (overdue.isdisjoint(edge) or are_cold)]

        def apart(lacking: Iterable[Edge], few: int, share: float) -> set[Edge]:
            ends = {region: share * (min(count, crossing) - 1) for region, count in counts.items()}
            return detours.apart(lacking, regions, few, ends)

        sure = apart(edges & found.still, 1, _SLOW_SHARE)
        alike = apart(edges & found.still, 0, _SLOW_SHARE / 3)
        # A route out of or into the same region needs less proof, since it has the same cause.
        still = {(a, b) for a, b in alike if any(a == c or b == d for c, d in sure)}
        routes = (still or apart(late, _SLOW_MEMBERS, _SLOW_SHARE)) - self._detours.broken.keys()
        is_drastic = len(self._detours.muted(routes)) > self._latecomers.most_resting()
        return routes if not is_drastic or routes & apart(edges, 0, _DRASTIC_SHARE) else set()
