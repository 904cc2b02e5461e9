"""Plays pairs of faults on a streaming run in the simulator, and checks that their cost ends.

    python -m benchmarks.group.fault_pairs --seed 0 --runs 100   # exits 1 if a story fails
    python -m benchmarks.group.fault_pairs --seed 17 --plans     # replays one

A seed draws the group, two faults, and whether the second comes with the first or after it has
healed. Within 15 s of the end, a step must have ended, and the group must have its voters and
contributors back. Only members that needed no new pull count. It must then reach its calm pace.
"""

import argparse
import contextlib
import itertools
import logging
import random
import sys
from collections.abc import Callable, Iterator
from typing import NamedTuple

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from benchmarks.group.streamed.trainer import STEP_S
from swarmfill.group.leader import voters
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.lab.simulator.world import World

FAULT_S, BACK_S, _WARM_S, _DRAINING_S, _CALM_S = 9.0, 15.0, 5.0, 30.0, 5.0
_SYNC_BYTES, _OVERLAP = 300_000, 33


def _thin(world: World, names: list[str], share: float) -> None:
    world.network.up_gbps |= dict.fromkeys(names, share * fault_table.needed_gbps(world))


def _isolate(world: World, names: list[str]) -> None:
    world.cut(names, world.workers)


def slow_route(world: World, regions: str, share: float = 0.1) -> None:
    """Each way, it carries that share of one sync's bytes in a sync's time."""
    gbps = share * fault_table.needed_gbps(world)
    world.network.route_gbps |= dict.fromkeys(itertools.permutations(regions), gbps)


FAULTS: dict[str, Callable[[World], object]] = {
    "thin leader": lambda world: _thin(world, [fault_table.leader(world)], 0.15),
    "thin uplink": fault_table.thin_uplink,
    "thin uplinks": lambda world: _thin(world, [*world.workers][2:5], 0.5),
    "choked uplinks": lambda world: _thin(world, [*world.workers][2:5], 0.01),
    "crawl": fault_table.FAULTS["crawl"],
    "pause": lambda world: world.pause(fault_table.victim(world), FAULT_S),
    "paused leader": lambda world: world.pause(fault_table.leader(world), FAULT_S),
    "cut off": lambda world: _isolate(world, [fault_table.victim(world)]),
    "outage": lambda world: _isolate(world, [*world.workers]),
    "cut": fault_table.cut,
    "cut at leader": fault_table.cut_at_leader,
    "slow route": lambda world: slow_route(world, "bc"),
    "slow route at leader": lambda world: slow_route(world, "ab"),
    "black hole": fault_table.black_hole,
    "black hole into": fault_table.black_hole_into,
}


class Story(NamedTuple):
    first: str
    second: str
    is_together: bool
    regions: str = "abcab"
    holders: str = ""
    seed: int = 0

    @classmethod
    def of(cls, seed: int) -> "Story":
        pick = random.Random(f"pair {seed}").choice
        drawn = pick([*FAULTS]), pick([*FAULTS]), pick((True, False))
        return cls(*drawn, pick(("abcab", "abcabca")), pick(("", "abc")), seed)


@contextlib.contextmanager
def warm_run(story: Story) -> Iterator[World]:
    hosts = [Host(f"w{n}", each, gbps=10) for n, each in enumerate(story.regions)]
    hosts += [Host(f"h{n}", each, gbps=10, stable=True) for n, each in enumerate(story.holders)]
    with streaming(hosts, _SYNC_BYTES, _OVERLAP, story.seed) as world:
        world.timeline.run(_WARM_S + 2 * bool(story.holders))
        yield world


def heal(world: World) -> None:
    world.heal()
    world.network.up_gbps.clear()
    world.network.route_gbps.clear()
    fault_table.throttle(world, dict.fromkeys(world.workers, 10))


def play(story: Story, shows_plans: bool = False) -> None:
    """Raises `Violation`."""
    with warm_run(story) as world:
        pulls = {name: worker.life.pulls for name, worker in world.workers.items()}
        if shows_plans:
            fault_table.print_plans(world)
        FAULTS[story.first](world)
        if not story.is_together:
            world.timeline.run(FAULT_S)
            heal(world)
            world.timeline.run(_WARM_S)
        FAULTS[story.second](world)
        world.timeline.run(FAULT_S)
        heal(world)
        world.timeline.run(BACK_S)
        require_back(world, {n for n, each in world.workers.items() if each.life.pulls == pulls[n]})
        require_calm_pace(world)


def require_back(world: World, names: set[str]) -> None:
    view, now = world.checker.latest, world.timeline.now
    if now - world.checker.step_times[-1] > _CALM_S:
        raise Violation(f"step {view.step + 1} has not ended")
    holders = {name for name in names if world.workers[name].standby}
    pool = holders if len(holders) >= voters.LEAST_STABLE else names
    if len(view.voters) < voters.seats(len(pool)):
        raise Violation(f"only {len(view.voters)} vote")
    if absent := names - holders - world.ledger.contributors[-1][1]:
        raise Violation(f"the offers of {', '.join(sorted(absent))} do not count")


def require_calm_pace(world: World) -> None:
    """Once the backlog has drained, no trainer waits and each step of theirs has its sync."""
    trainers = [each for each in world.live() if each.lags]
    until = world.timeline.now + _DRAINING_S
    while max(each.lags[-1][1] for each in trainers) > _OVERLAP / 4:
        if world.timeline.now > until:
            raise Violation("the backlog does not drain")
        world.timeline.run(1)
    began, before = world.timeline.now, len(world.ledger.contributors)
    world.timeline.run(_CALM_S)
    has_waited = any(end > began for each in trainers for _, end in each.all_waits())
    if has_waited or len(world.ledger.contributors) - before < 0.8 * _CALM_S / STEP_S:
        raise Violation("the syncs do not keep the calm pace")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--plans", action="store_true", help="print what the leader logs")
    options, failures = parser.parse_args(), 0
    logging.getLogger("swarmfill").setLevel(logging.ERROR)
    for story in map(Story.of, range(options.seed, options.seed + options.runs)):
        try:
            play(story, options.plans)
        except Violation as violation:
            failures += 1
            print(f"{story}: {violation}", flush=True)
    print(f"{failures} of {options.runs} stories failed.")
    sys.exit(bool(failures))


if __name__ == "__main__":
    main()
