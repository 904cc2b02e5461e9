"""Finds the few members that a sum is waiting for, from what each says that it lacks.

A stripe takes its hops in one order. A member that lacks nothing before some hop has all that it
must send on it. So if that is lacking, the fault is at one of that edge's two ends, whatever the
fault may be. Any other lack only follows from an earlier one. See journal/deadlines.md.
"""

from __future__ import annotations

import heapq
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from swarmfill.group.messages import Hop

Edge = tuple[str, str]
"""A sender and a receiver, which are both members or both regions."""


class Lack(NamedTuple):
    """The earliest hop by which a member has yet to get something, and from whom."""

    hop: Hop
    senders: tuple[str, ...] = ()
    still: tuple[str, ...] = ()
    """Those of them from which nothing at all is arriving."""
    at_s: float = 0.0
    """How long it had followed the plan when it said so. Reports take a while to climb."""
    behind: int = 0
    """By how many records it trails. It then speaks of an earlier step."""

    @property
    def stage(self) -> tuple[int, Hop]:
        return -self.behind, self.hop


class Holdouts(NamedTuple):
    seen_s: Mapping[str, float] = {}
    """For each, the time in the plan at which it was last seen to be one."""
    edges: frozenset[Edge] = frozenset()
    """Those that have yet to carry their stripes, between members that are heard."""
    still: frozenset[Edge] = frozenset()
    """Those of them on which nothing is moving."""
    unheard: frozenset[str] = frozenset()
    quiet: frozenset[str] = frozenset()


class Reports(NamedTuple):
    """What has reached the leader."""

    lacks: Mapping[str, Lack]
    """Of the members that have yet to hold the total."""
    unheard: Collection[str]
    """They should have reported."""
    hidden: Collection[str]
    """They report through one of those, so nothing is held against them."""
    now_s: float
    quiet: Collection[str] = ()
    """Those of the `unheard` whose heartbeats have stopped too."""


def find(
    reports: Reports,
    most: int,
    favored: str,
    spared: Collection[str] = (),
    suspects: Collection[str] = (),
) -> Holdouts | None:
    """None while the sum waits for more than `most` members, or for their trainers.

    What the `spared` lack or owe is put down to the other ends, however many stand still. The
    `suspects` answer for all their edges that are moving.
    """
    lacks, unheard, hidden, now_s, quiet = reports
    most -= len(unheard) + sum(lack.hop is Hop.FROM_TRAINER for lack in lacks.values())
    if most < 0:
        return None
    edges = frozenset(
        (sender, name)
        for name, lack in lacks.items()
        for sender in lack.senders
        if sender not in unheard and sender not in hidden
        if lacks.get(sender, lack).stage >= lack.stage
    )
    still = frozenset(edge for edge in edges if edge[0] in lacks[edge[1]].still)
    forced = {a for edge in edges for a, b in (edge, edge[::-1]) if b in spared and a not in spared}
    most += len(forced.intersection(end for edge in still for end in edge))
    forced |= {end for edge in edges - still for end in edge}.intersection(suspects).difference(
        spared
    )
    rest = (edge for edge in edges if not any(end in forced or end in spared for end in edge))
    if (blamed := cover(rest, favored, most - len(forced))) is None or len(forced) > most:
        return None
    seen_s = dict.fromkeys((*sorted(forced), *blamed), 0.0)
    for edge in edges:
        for name in filter(seen_s.__contains__, edge):
            seen_s[name] = max(seen_s[name], lacks[edge[1]].at_s)
    seen_s |= dict.fromkeys(sorted(unheard), now_s)
    return Holdouts(seen_s, edges, still, frozenset(unheard), frozenset(quiet))


def cover(edges: Iterable[Edge], favored: str, most: int) -> list[str] | None:
    """Few ends that account for all the edges, the busiest first. None if it takes over `most`.

    Nothing tells the ends of a lone edge apart. Both are given, unless one is `favored`, and they
    count as one.
    """
    others = peers_on(edges)
    queue = sorted((-len(ends), name == favored, name) for name, ends in others.items())
    found: list[str] = []
    while queue:
        degree, is_favored, name = heapq.heappop(queue)
        if not (ends := others[name]):
            continue
        if len(ends) != -degree:
            heapq.heappush(queue, (-len(ends), is_favored, name))
            continue
        if (most := most - 1) < 0:
            return None
        found += [name, *(ends - {favored} if len(ends) == 1 else ())]
        for end in ends:
            others[end].remove(name)
        ends.clear()
    return found


def peers_on(edges: Iterable[Edge]) -> defaultdict[str, set[str]]:
    """For each end, those at the other ends of its edges."""
    others: defaultdict[str, set[str]] = defaultdict(set)
    for sender, receiver in edges:
        others[sender].add(receiver)
        others[receiver].add(sender)
    return others
