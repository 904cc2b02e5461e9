"""Known faults of sums in stripes. Each test asks for what would be right."""

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("The routes into the region may be found in two waves.")
def test_a_black_hole_into_a_region_never_outlasts_a_short_overlap():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("abcd" * 2)]
    for seed, at_s in (0, 5.2), (0, 5), (1, 5.2):
        with streaming(hosts, 300_000, 8, seed) as world:
            world.timeline.run(at_s)
            sound = world.workers.keys() - fault_table.black_hole_into(world)
            world.timeline.run(14)
            assert not any(world.workers[name].all_waits() for name in sound)
