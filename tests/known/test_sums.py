"""Known faults of sums in stripes. Each test asks for what would be right."""

import itertools

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import view


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


def black_hole_into(world):
    names = fault_table.far_regions(world)[0]
    world.network.blocked |= {*itertools.product(world.workers.keys() - {*names}, names)}
    return names


def run(regions, overlap):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    return streaming(hosts, 300_000, overlap, 0)


@known("A region that receives no stripes is muted, which mends nothing.")
def test_a_black_hole_into_a_region_costs_only_its_own_work():
    with run("abcd" * 2, overlap=8) as world:
        world.timeline.run(5)
        sound = world.workers.keys() - black_hole_into(world)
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
