"""What short stops and slow links still cost the syncs, in the simulator."""

import itertools
import random

import pytest

from benchmarks.group import fault_pairs, fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.own_work import stops_and_goes


def known(entry):
    reason = f"journal/bugs/{entry}"
    return pytest.mark.xfail(reason=reason, strict=False, raises=(AssertionError, Violation))


def run(regions, sync_bytes=300_000):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    return streaming(hosts, sync_bytes, 33, 0)


def give_links(world, times_needed):
    gbps = times_needed * fault_table.needed_gbps(world)
    fault_table.throttle(world, dict.fromkeys(world.workers, gbps))


def syncs_in(world, seconds):
    before = len(world.ledger.contributors)
    world.timeline.run(seconds)
    return [names for _, names in world.ledger.contributors[before:]]


@known("starved-members-set-the-pace.md")
def test_short_stops_that_wander_cost_a_tenth_of_the_pace_at_most():
    with run("abcd" * 3) as world:
        give_links(world, 4.4)
        world.timeline.run(6)
        chance, names = random.Random(0), sorted(world.workers.keys() - {"w0"})
        for burst in range(8):
            for name, second in itertools.product(chance.sample(names, 2), range(4)):
                world.timeline.later(4 * burst + second, world.pause, name, 0.8)
        assert len(syncs_in(world, 32)) >= 0.9 * 32 / 0.4


@known("starved-members-set-the-pace.md")
@pytest.mark.parametrize(("per_region", "at_s"), [(2, 3.2), (2, 3), (3, 3)])
def test_a_machine_that_stops_and_goes_costs_a_lag_of_under_14_steps(per_region, at_s):
    stops_and_goes(per_region, 36_000_000, at_s, most_lag=14)


@known("slow-link-overloads-a-small-region.md")
def test_a_link_that_was_slow_for_a_while_leaves_a_small_region_its_pace():
    with run("abc" * 3) as world:
        give_links(world, 2.8)
        world.timeline.run(8)
        fault_table.throttle(world, {"w4": fault_table.needed_gbps(world) / 2})
        world.timeline.run(12)
        fault_pairs.heal(world)
        give_links(world, 2.8)
        world.timeline.run(15)
        assert len(syncs_in(world, 20)) >= 0.9 * 20 / 0.4
