"""Each step ends, and soon after a fault the group has its voters and its contributors back."""

import logging

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import gaps_s, view


def run(regions, sync_bytes=300_000, overlap=11, seed=0):
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate(regions)]
    return streaming(hosts, sync_bytes, overlap, seed)


@pytest.mark.parametrize("share", [0.15, 0.3])
def test_nobody_waits_for_the_deposits_of_a_leader_that_has_handed_over_to_rest(share):
    with run("aaaaa") as world:
        world.timeline.run(5)
        leader, steps = view(world).proposer, len(world.checker.step_times)
        world.network.up_gbps[leader] = share * fault_table.needed_gbps(world)
        world.timeline.run(15)
        assert (
            view(world).proposer != leader and world.checker.step_times[-1] > world.timeline.now - 3
        )
        assert max(gaps_s(world, steps - 1)) < 3


def test_the_log_gives_the_reason_for_each_plan(caplog):
    with run("aabbc") as world:
        world.timeline.run(3)
        caplog.set_level(logging.DEBUG, "swarmfill.group.leader")
        world.pause(name := fault_table.victim(world), 6)
        world.timeline.run(4)
    reasons = {text.split("; because ")[1] for text in caplog.messages if " has a plan: " in text}
    assert "the step has none yet" in reasons and any(name in each for each in reasons)
