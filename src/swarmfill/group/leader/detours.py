"""The routes between regions that do not carry stripes, and the way round them."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from swarmfill.group.allreduce import crossings
from swarmfill.group.allreduce.holdouts import Edge
from swarmfill.group.context import Context
from swarmfill.group.members.parted import parted_regions
from swarmfill.group.messages import LateEdge

_HELD_S = 2 * crossings.WINDOW_S
"""A route is avoided for so long after the last fact against it, since reports may be lost."""


class Detour(NamedTuple):
    remote: frozenset[str] = frozenset()
    """The regions that are the root of no stripe, and so exchange nothing with each other."""
    muted: frozenset[str] = frozenset()
    """Those of them that cannot exchange stripes with the roots. They get the total if they can."""
    via: Mapping[str, str] = {}
    """For each that is cut off from the roots but not muted: the region that passes its stripes."""


def late_edges(context: Context) -> list[LateEdge]:
    """All that have reached the leader."""
    told = crossings.report(context, filter(context.is_member, context.peers.table.values()))
    return [*{(edge.sender, edge.receiver): edge for edge in told}.values()]


def detour(
    broken: Collection[Edge], sizes: Mapping[str, int], favored: str, tried: Mapping[str, str] = {}
) -> Detour:
    """The one in which the most members count, and then the most receive. Where some relays to the
    `favored` region are `tried`, many routes have failed, so no other is relied on."""
    routes = {route for route in broken if route[0] in sizes and route[1] in sizes}
    if not routes:
        return Detour()

    def unreached(region: str) -> set[str]:
        return {receiver for sender, receiver in routes if sender == region}

    def parted(region: str) -> set[str]:
        return unreached(region) | {sender for sender, receiver in routes if receiver == region}

    def relays(hub: str) -> dict[str, str]:
        """Only a route that is cut both ways has surely been found in full."""
        lost = parted(hub)
        cut = (r for r in sorted(lost) if all({(r, o), (o, r)} <= routes for o in parted(r)))
        return {r: min(links) for r in cut if (links := sizes.keys() - lost - parted(r))}

    def loss(hub: str) -> tuple[int, int, bool, int]:
        via = relays(hub)
        muted, deaf = (
            sum(sizes[r] for r in some(hub) - via.keys()) for some in (parted, unreached)
        )
        return muted, deaf, favored in parted(hub), len(via)

    if tried and favored in sizes:
        via = {a: b for a, b in tried.items() if {a, b} <= sizes.keys()}
        return Detour(
            frozenset(sizes.keys() - {favored}), frozenset(parted(favored) - via.keys()), via
        )
    lost, via = parted(hub := min(sorted(sizes), key=loss)), relays(hub)
    roots = {r for r in sizes if parted(r) <= lost and unreached(r) <= unreached(hub)} - lost
    return Detour(frozenset(sizes.keys() - roots), frozenset(lost - via.keys()), via)


class Detours:
    def __init__(self, context: Context, unfit: Collection[str]) -> None:
        """A region whose members are all `unfit` owns nothing, so its routes do not matter."""
        self._context, self._unfit, self._sums = context, unfit, 0
        self.broken: dict[Edge, tuple[float, int]] = {}
        """The time until which each route is avoided, and the last sum that renews that time."""
        self.avoid(context.view.apart)
        self.follow_heartbeats()

    def present(self, more: Collection[Edge] = ()) -> Detour:
        """As it would be if `more` routes were broken."""
        return self._round({*self.broken, *more})

    def _round(self, routes: Collection[Edge]) -> Detour:
        if not routes:
            return Detour()
        context, view = self._context, self._context.view
        regions = {name: region for region, names in view.trees.items() for name in names}
        heard = view.ranked.keys() & regions.keys()
        relays = self._relays()
        owning = {regions[name] for name in heard if relays or name not in self._unfit}
        sizes = Counter(regions[name] for name in heard if regions[name] in owning)
        return detour(routes, sizes, context.me.region, relays)

    def _relays(self) -> dict[str, str]:
        """The view's, less those that an earlier leader needed and this one does not."""
        context, view = self._context, self._context.view
        heads = {region: view.trees[region][0] for region in view.relays}
        lost = (r for r, head in heads.items() if head in view.members and not context.trusts(head))
        return {region: view.relays[region] for region in lost}

    def muted(self, more: Collection[Edge] = ()) -> list[str]:
        trees = self._context.view.trees
        return [name for region in sorted(self.present(more).muted) for name in trees[region]]

    def most_share(self, routes: Collection[Edge], others: Collection[Edge]) -> float:
        """These are worth avoiding, beside the `others`, if they carry no more of what the sums
        need. That is the share of the group that would still count. But no more are muted for a
        route that moves than could rest, and nobody if the sums have no pace to keep."""
        context, view = self._context, self._context.view
        regions = self._round({*others, *routes}).muted - self._round(others).muted
        share = sum(len(view.ranked.keys() & view.trees[r]) for r in regions) / len(view.ranked)
        has_pace = context.last_plan and context.last_plan[0].needed_rate
        most = 1 / 3 if has_pace and not context.drains_own_work else 0
        return 1 - share if share <= most else 0.0

    def is_leader_deaf(self) -> bool:
        """The total cannot reach this worker's region."""
        way, own = self.present(), self._context.me.region
        return own in way.muted and any(a not in way.remote and b == own for a, b in self.broken)

    def avoid(self, routes: Iterable[Edge]) -> None:
        """Until a record has named them, and their trials have had the time to speak."""
        self._hold(sorted(routes), self._sums + 1)

    def follow_heartbeats(self) -> bool:
        """A route that does not even carry those needs no deadline. Says whether there is a new
        one."""
        before = len(self.broken)
        self._hold(self._silent_routes(), self._sums)
        return len(self.broken) > before

    def end_sum(self) -> None:
        self.follow_heartbeats()
        if self.broken:
            self._hold([route for route, (_, n) in self.broken.items() if n >= self._sums], -1)
            self._hold(self._failing_trials(), -1)
        now, self._sums = self._context.clock.now, self._sums + 1
        self.broken = {route: until for route, until in self.broken.items() if until[0] > now}

    def _hold(self, routes: Iterable[Edge], last_sum: int) -> None:
        for route in routes:
            _, known = self.broken.get(route, (0.0, last_sum))
            self.broken[route] = self._context.clock.now + _HELD_S, max(known, last_sum)

    def _silent_routes(self) -> list[Edge]:
        """The links come back one by one after an outage, so none is missed until they stop."""
        context, now = self._context, self._context.clock.now
        parted = parted_regions(context)
        if now < min(context.backs_off_until, context.peers.returned_at + crossings.WINDOW_S):
            parted = [pair for pair in parted if pair in self.broken]
        pairs = (*parted, *((context.me.region, region) for region in self._relays()))
        return [route for a, b in pairs for route in ((a, b), (b, a))]

    def _failing_trials(self) -> list[Edge]:
        """Those that most of their senders fail, and that are still worth avoiding."""
        view, late = self._context.view, late_edges(self._context)

        def fails(route: Edge, most_share: float) -> bool:
            senders, receivers = ({*crossings.triers(view, region)} for region in route)
            edges = (e for e in late if e.receiver in receivers and e.share <= most_share)
            return 2 * len(senders.intersection(edge.sender for edge in edges)) > len(senders)

        cut = {*self._silent_routes(), *(route for route in self.broken if fails(route, 0.0))}
        slow = [route for route in self.broken if fails(route, 1.0)]
        most_share = self.most_share(slow, cut)
        return [route for route in slow if fails(route, most_share)]
