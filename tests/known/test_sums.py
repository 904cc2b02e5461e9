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
