"""The routes between regions that do not carry stripes, and the way round them."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from swarmfill.group.allreduce.holdouts import Edge, cover
from swarmfill.group.context import Context
from swarmfill.group.members.parted import parted_regions

_BROKEN_S, _LONGEST_BROKEN_S, _BROKEN_SUMS = 15.0, 120.0, 4
"""A route is tried again after both, since sums may be further apart than that time. Each trial
that fails doubles the time."""


class Detour(NamedTuple):
    remote: frozenset[str] = frozenset()
    """The regions that are the root of no stripe, and so exchange nothing with each other."""
    muted: frozenset[str] = frozenset()
    """Those of them that cannot exchange stripes with the roots. They get the total if they can."""
    via: Mapping[str, str] = {}
    """For each that is cut off from the roots but not muted: the region that passes its stripes."""


def apart(
    edges: Iterable[Edge], regions: Mapping[str, str], few: int = 1, ends: Mapping[str, float] = {}
) -> set[Edge]:
    """The routes on which more is lacking than so `few` members could account for, or than each
    region's number of `ends`."""
    routes: defaultdict[Edge, list[Edge]] = defaultdict(list)
    for edge in edges:
        if (route := (regions[edge[0]], regions[edge[1]]))[0] != route[1]:
            routes[route].append(edge)
    most = {route: max(few, round(min(ends.get(end, 0) for end in route))) for route in routes}
    return {route for route in routes if cover(routes[route], "", most[route]) is None}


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
        """The time and the sum until which each route is avoided."""
        self._broken_s: dict[Edge, float] = {}
        self.avoid(context.view.apart)
        self.follow_heartbeats()

    def present(self, more: Collection[Edge] = ()) -> Detour:
        """As it would be if `more` routes were broken."""
        if not (self.broken or more):
            return Detour()
        context, view = self._context, self._context.view
        regions = {name: region for region, names in view.trees.items() for name in names}
        heard = view.ranked.keys() & regions.keys()
        relays = self._relays()
        owning = {regions[name] for name in heard if relays or name not in self._unfit}
        sizes = Counter(regions[name] for name in heard if regions[name] in owning)
        return detour({*self.broken, *more}, sizes, context.me.region, relays)

    def _relays(self) -> dict[str, str]:
        """The view's, less those that an earlier leader needed and this one does not."""
        context, view = self._context, self._context.view
        heads = {region: view.trees[region][0] for region in view.relays}
        lost = (r for r, head in heads.items() if head in view.members and not context.trusts(head))
        return {region: view.relays[region] for region in lost}

    def muted(self, more: Collection[Edge] = ()) -> list[str]:
        trees = self._context.view.trees
        return [name for region in sorted(self.present(more).muted) for name in trees[region]]

    def is_leader_deaf(self) -> bool:
        """The total cannot reach this worker's region."""
        way, own = self.present(), self._context.me.region
        return own in way.muted and any(a not in way.remote and b == own for a, b in self.broken)

    def avoid(self, routes: Iterable[Edge]) -> None:
        now = self._context.clock.now
        for route in sorted(routes):
            for_s = min(2 * self._broken_s.get(route, _BROKEN_S / 2), _LONGEST_BROKEN_S)
            self._broken_s[route] = for_s
            self.broken[route] = now + for_s, self._sums + _BROKEN_SUMS

    def follow_heartbeats(self) -> bool:
        """A route that does not even carry those needs no deadline and no trial. Says whether
        there is a new one."""
        before, until = len(self.broken), (self._context.clock.now + _BROKEN_S, self._sums + 1)
        relayed = [(self._context.me.region, region) for region in self._relays()]
        for a, b in (*parted_regions(self._context), *relayed):
            for route in (a, b), (b, a):
                self.broken[route] = max(until, self.broken.get(route, until))
        return len(self.broken) > before

    def end_sum(self) -> None:
        self.follow_heartbeats()
        self._sums, now = self._sums + 1, self._context.clock.now
        self._broken_s = {r: s for r, s in self._broken_s.items() if r in self.broken}
        self.broken = {r: at for r, at in self.broken.items() if at[0] > now or at[1] > self._sums}
