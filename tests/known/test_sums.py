"""Known faults of sums in stripes. Each test asks for what would be right."""

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("Neither a description nor a stripe takes a detour through a third region.")
def test_under_two_cuts_every_region_counts():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("abcd" * 2)]
    with streaming(hosts, 300_000, 33, 0) as world:
        world.timeline.run(5)
        fault_table.two_cuts(world)
        world.timeline.run(12)
        counted = set().union(*(names for _, names in world.ledger.contributors[-10:]))
        assert counted == world.workers.keys()


@known("Members that trail report nothing, so they are found one level of their tree at a time.")
def test_a_black_hole_into_a_region_never_outlasts_a_short_overlap():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("abcd" * 2)]
    for seed, at_s in (0, 5.2), (0, 5), (1, 5.2):
        with streaming(hosts, 300_000, 8, seed) as world:
            world.timeline.run(at_s)
            sound = world.workers.keys() - fault_table.black_hole_into(world)
            world.timeline.run(14)
            assert not any(world.workers[name].all_waits() for name in sound)
