"""Judges the routes between regions, before any member at their ends is blamed.

Its facts are the edges that their senders find late. A slow route is avoided if that mutes nobody,
which means that its ends keep pace with a third region. A region is muted only if the rest gain
more than its work. See journal/slow-routes.md.
"""

from __future__ import annotations

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping

from swarmfill.group.allreduce import cells, crossings, stripes
from swarmfill.group.allreduce.holdouts import Edge, cover
from swarmfill.group.context import Context
from swarmfill.group.leader.detours import Detours, late_edges
from swarmfill.group.messages import LateEdge, StripePlan

_Routes = Mapping[Edge, list[LateEdge]]


class Routes:
    def __init__(self, context: Context, ways: Detours) -> None:
        self._context, self._detours = context, ways
        self.must_hand_over = False
        """After the last verdict, the total cannot reach this worker's region."""
        self._moved_at: dict[str, float] = {}

    def look(self, plan: StripePlan) -> str:
        """Call it at every look. The reason for a new plan, if a route gives one."""
        ways, self.must_hand_over = self._detours, False
        if ways.follow_heartbeats() and {*ways.present().remote} != {*plan.remote}:
            return "a route carries no heartbeats"
        # With no pace to keep, the tail of any large sum would pass for a slow route.
        return self._judge(plan, crossings.WINDOW_S) if plan.needed_rate else ""

    def blame(self, plan: StripePlan, overdue: Collection[str], slow: Collection[str]) -> str:
        """Call it before these `overdue` owners are blamed. The reason for a new plan, if routes
        are at fault instead. The `slow` members have slow links."""
        return self._judge(plan, 0.0, slow) if overdue else ""

    def strays(self) -> set[str]:
        """The members with no owner at home that should now try another region's owners, since
        most of their present ones are late. Nothing else tells their route from their link."""
        context, now = self._context, self._context.clock.now
        moved = self._moved_at.items()
        self._moved_at = {name: at for name, at in moved if now - at < 2 * crossings.WINDOW_S}
        late = {_ends(edge) for edge in late_edges(context) if edge.for_s >= crossings.WINDOW_S}
        if not (late and context.last_plan):
            return set()
        (plan, slots), names = context.last_plan, set[str]()
        for cell in cells.decode(plan.cells, slots):
            guests = {*cell.others} - {*context.view.trees.get(cell.region, ()), *self._moved_at}
            for name in guests:
                if 2 * sum((owner, name) in late for owner in cell.owners) > len(cell.owners):
                    names.add(name)
        self._moved_at |= dict.fromkeys(names, now)
        return names

    def _judge(self, plan: StripePlan, least_s: float, slow: Collection[str] = ()) -> str:
        """Once one route has been late for `least_s`, all that are late go with it."""
        context, ways = self._context, self._detours
        if context.clock.now < context.backs_off_until or not (late := late_edges(context)):
            return ""
        owners = stripes.owners(context.view, plan).keys() & context.view.members.keys()
        routes = self._by_route(late, owners - {*slow})
        found = self._mostly(routes, owners, 0, least_s)
        if found and (most := ways.most_share(found, ways.broken)) < 1:
            worst = {
                route: [e for e in edges if e.share <= most] for route, edges in routes.items()
            }
            found = self._mostly(worst, owners, 1, least_s)
            # A region that is silent too is cut off or dead, and must not be the one that is kept.
            ends = (context.view.trees[region] for route in found for region in route)
            found = found if all(any(map(self._is_heard, names)) for names in ends) else set()
        if not found or self._is_everywhere(routes, owners):
            return ""
        ways.avoid(found)
        self.must_hand_over = ways.is_leader_deaf()
        return f"routes are late: {', '.join(f'{a} to {b}' for a, b in sorted(found))}"

    def _is_heard(self, name: str) -> bool:
        return name in self._context.view.members and self._context.confirms(name)

    def _by_route(self, late: list[LateEdge], sound: set[str]) -> _Routes:
        """An owner that is late within its own region too answers for all its edges."""
        members, routes = self._context.view.members, defaultdict[Edge, list[LateEdge]](list)
        for edge in late:
            if {edge.sender, edge.receiver} <= sound:
                routes[members[edge.sender].region, members[edge.receiver].region].append(edge)
        near = [edge for a, b in [*routes] if a == b for edge in routes.pop((a, b))]
        blamed = {*(cover(map(_ends, near), "", len(near)) or ())}
        return {
            route: [edge for edge in edges if blamed.isdisjoint(_ends(edge))]
            for route, edges in routes.items()
            if route not in self._detours.broken
        }

    def _mostly(self, routes: _Routes, owners: set[str], few: int, least_s: float) -> set[Edge]:
        """Those whose late edges take over so `few` members to account for, and two thirds of the
        smaller end's owners. One that owns for its whole region is late by its load alone."""
        view = self._context.view

        def is_late(route: Edge, for_s: float) -> bool:
            count = min(len(crossings.witnesses(view, region, owners)) for region in route)
            edges = [edge for edge in routes[route] if edge.for_s >= for_s]
            has_others = all(len(view.trees[region]) > 1 for region in route)
            is_load = has_others and any(edge.share for edge in edges)
            ends = fewest_ends(edges)
            return ends > max(few, is_load) and 3 * ends >= 2 * count

        is_time = any(is_late(route, least_s) for route in routes)
        return {route for route in routes if is_time and is_late(route, 0.0)}

    def _is_everywhere(self, routes: _Routes, owners: set[str]) -> bool:
        """No two of three or more regions are on time with each other, so none stands out."""
        regions = sorted({self._context.view.members[name].region for name in owners})
        pairs = itertools.combinations(regions, 2)
        both_ways = ([*routes.get((a, b), ()), *routes.get((b, a), ())] for a, b in pairs)
        return len(regions) > 2 and all(cover(map(_ends, e), "", 1) is None for e in both_ways)


def fewest_ends(edges: Iterable[LateEdge]) -> int:
    """How many members it takes to account for these edges of one route.

    That is the size of their largest matching. A greedy cover may be larger, and blame a route.
    """
    receivers, matched = defaultdict[str, list[str]](list), dict[str, str]()
    for edge in edges:
        receivers[edge.sender].append(edge.receiver)

    def match(sender: str, seen: set[str]) -> bool:
        for name in itertools.filterfalse(seen.__contains__, receivers[sender]):
            seen.add(name)
            if name not in matched or match(matched[name], seen):
                matched[name] = sender
                return True
        return False

    return sum(match(sender, set()) for sender in [*receivers][: cells.MAX_SEATS])


def _ends(edge: LateEdge) -> Edge:
    return edge.sender, edge.receiver
