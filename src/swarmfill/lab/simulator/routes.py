"""A story in which routes between regions fail, and steps must go on while they are down."""

from __future__ import annotations

import dataclasses
import itertools
import random
from collections.abc import Callable, Collection

from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.world import World

_Pairs = set[tuple[str, str]]

_SEATING_S = 5.0
_CUT_S, _ADAPTING_S = 24.0, 16.0
_GAP_S, _STRIPED_GAP_S = 6.0, 15.0
"""Stripes cross every route, and a sum finds out only by standing still which ones have failed."""
_SLOWER = 2.0
"""Once the group has adapted to a steady cut, its steps may take so many times as long."""


def cut_routes(world: World, chance: random.Random, new_host: Callable[[], Host]) -> None:
    """The regions stay connected through each other, though none may reach a majority itself."""
    regions = "abcdef"[: chance.choice((3, 4, 4, 4, 5, 6))]
    places = [*regions, *chance.choices(regions, k=chance.randint(0, 7))]
    chance.shuffle(places)
    world.found([dataclasses.replace(new_host(), region=each) for each in places])
    world.timeline.run(_SEATING_S + chance.random())
    times, members = world.checker.step_times, [each.name for each in world.live()]
    usual_s, began_at = (times[-1] - times[-5]) / 4, world.timeline.now

    cuts = _draw_cuts(world, chance, regions)
    is_steady = chance.random() < 0.7
    while (left_s := began_at + _CUT_S - world.timeline.now) > 0:
        for a, b in sorted(cuts):
            world.cut(_in_region(world, a), _in_region(world, b), one_way=True)
        world.timeline.run(left_s if is_steady else min(left_s, chance.uniform(0.5, 8)))
        if not is_steady:
            world.heal()
            world.timeline.run(chance.uniform(0.1, 4))

    during = [began_at, *(at for at in times if at > began_at), world.timeline.now]
    gap_s = max(later - earlier for earlier, later in itertools.pairwise(during))
    if gap_s > (_STRIPED_GAP_S if world.job.striped else _GAP_S):
        raise Violation(f"the failed routes cost a gap of {gap_s:.2f} s")
    if not is_steady:
        return
    has_hub = any(_reaches_all(world, name, members) for name in _voters(world))
    late_steps = sum(at > began_at + _ADAPTING_S for at in times)
    if late_steps * usual_s * _SLOWER < _CUT_S - _ADAPTING_S:
        raise Violation(f"only {late_steps} steps were taken long after the routes had failed")
    if has_hub and not world.whole():
        raise Violation("with a voter that reaches everybody, not every gradient is used")


def _draw_cuts(world: World, chance: random.Random, regions: str) -> _Pairs:
    """Each direction that fails. What is left links most voters with one of them, through at most
    one other region."""
    while True:
        routes = [*itertools.combinations(regions, 2)]
        count = chance.choice(
            (1, 2, chance.randint(1, len(routes)), len(routes) - len(regions) + 1)
        )
        one_way = chance.choice((0.0, 0.0, 0.5, 1.0))
        cuts: _Pairs = set()
        for a, b in chance.sample(routes, count):
            ways = [(a, b), (b, a)]
            cuts.update([chance.choice(ways)] if chance.random() < one_way else ways)
        seats = [world.network.hosts[name].region for name in _voters(world)]
        for centre in seats:
            reached = _around(_around({centre}, regions, cuts), regions, cuts)
            if 2 * sum(each in reached for each in seats) > len(seats):
                return cuts


def _around(some: Collection[str], regions: str, cuts: _Pairs) -> set[str]:
    return {b for a in some for b in regions if cuts.isdisjoint({(a, b), (b, a)})}


def _in_region(world: World, region: str) -> list[str]:
    return [name for name, host in world.network.hosts.items() if host.region == region]


def _voters(world: World) -> tuple[str, ...]:
    return world.checker.latest.voters if world.checker.latest else ()


def _reaches_all(world: World, name: str, others: list[str]) -> bool:
    return all(world.network.joined(name, other) for other in others)
