"""Known faults of sums in stripes. Each test asks for what would be right."""

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.blame import beside_a_hidden_joiner, named_within
from tests.lab.simulator.staging import contributors, group, take_steps, view
from tests.lab.simulator.stripes import REGIONS, slow_down


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("It still lacks the last total, whose owner was the joiner.")
def test_a_member_that_a_failing_joiner_has_held_up_does_not_rest():
    assert all(beside_a_hidden_joiner(after_s) <= {"w9"} for after_s in (1.3, 0.9, 1.7))


@known("A lone late edge is never held against the leader.")
def test_a_thin_leader_whose_link_is_not_timed_does_not_blame_its_neighbor():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("aabbb")]
    with streaming(hosts, 2_000_000, 18, 0) as world:
        world.network.is_metered = False
        world.timeline.run(6)
        leader = fault_table.leader(world)
        fault_table.throttle(world, {leader: fault_table.needed_gbps(world)})
        assert named_within(world, 15) <= {leader}


@known("Without deposits it sends and receives in turn, and misses its deadlines.")
def test_a_link_that_an_overlapped_update_fills_by_three_quarters_keeps_counting():
    for seed in range(1, 8):
        world = group(REGIONS, seed, striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
        take_steps(world, 12)
        slow_down(world, "w1", 1.0)
        take_steps(world, 12)
        assert "w1" in contributors(world, view(world).step)
