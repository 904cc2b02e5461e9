"""Known faults of sums in stripes. Each test asks for what would be right."""

import itertools

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, next_step, slow_down, take_steps, view


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


def black_hole_into(world):
    names = fault_table.far_regions(world)[0]
    world.network.blocked |= {*itertools.product(world.workers.keys() - {*names}, names)}
    return names


def run(regions, overlap):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    return streaming(hosts, 300_000, overlap, 0)


@known("Each step waits for the same members again, and forgets what helped.")
@pytest.mark.parametrize(
    "fault", [fault_table.black_hole, black_hole_into, fault_table.stop_and_go]
)
def test_a_bad_link_or_machine_costs_only_its_own_work(fault):
    with run("abcd" * 2, overlap=8) as world:
        world.timeline.run(5)
        sound = world.workers.keys() - fault(world)
        world.timeline.run(20)
        now = world.timeline.now
        waits = (world.workers[name].all_waits() for name in sound)
        assert min(fault_table.trained(each, now - 10, now) for each in waits) > 0.95


@known("The leader goes without a region that it cannot reach, and names nobody.")
def test_under_two_cuts_every_region_counts_or_is_named():
    with run("abcd" * 2, overlap=33) as world:
        world.timeline.run(5)
        near, *far = fault_table.far_regions(world)
        world.cut(near, world.workers.keys() - {*near, *far[0], *far[1]})
        world.cut(*far)
        world.timeline.run(20)
        counted = set().union(*(names for _, names in world.ledger.contributors[-20:]))
        assert view(world).members.keys() <= counted | view(world).slow_links.keys()


@known("After a stall, a total is proposed however few hold it.")
def test_a_step_after_a_stall_outlives_the_members_that_confirmed_it():
    world, heirs = group("aaabb", striped=True, update_bytes=4_000_000), ["w3", "w4"]
    take_steps(world, 8)
    next_step(world)
    leavers = [world.workers[name] for name in ("w0", "w1", "w2")]
    world.fault("some streams", "fail, on links that crawl")
    pairs = {*itertools.product((each.name for each in leavers), heirs)}
    world.network.blocked |= pairs | {pair[::-1] for pair in pairs}
    slow_down(world, heirs, 0.002)
    step, give_up_at = view(world).step, world.timeline.now + 12
    while view(world).step == step and world.timeline.now < give_up_at:
        world.timeline.run(0.1)
    world.timeline.run(0.1)
    for each in leavers:
        world.leave(each.name)
    world.timeline.run(10)
    for each in leavers:
        if not each.sidecar.lane.dead:
            world.kill(each.name)
    slow_down(world, heirs, 25.0)
    world.timeline.run(5)
    assert all(world.workers[name].step >= max(each.step for each in leavers) for name in heirs)
