"""A sound member is neither named nor put to rest for what is no fault of its link."""

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.blame import beside_a_hidden_joiner, named_within
from tests.lab.simulator.nats import labs
from tests.lab.simulator.staging import contributors, group, take_steps, view
from tests.lab.simulator.stripes import REGIONS, slow_down


def test_a_member_does_not_rest_for_the_wait_that_a_joiner_behind_nat_has_caused():
    assert beside_a_hidden_joiner(fails_after_s=0) <= {"w9"}


@pytest.mark.parametrize("after_s", [0.9, 1.3, 1.7])
def test_nor_does_one_that_still_lacks_the_total_that_the_joiner_owned(after_s):
    assert beside_a_hidden_joiner(after_s) <= {"w9"}


def test_a_member_that_offers_nothing_is_not_taken_for_a_thin_link():
    """As while it is held back. A real link shows only the rate of what it sends."""
    with streaming([Host(f"w{n}", gbps=0.2) for n in range(4)], 2_000_000, 16, 0) as world:
        world.timeline.run(3)
        worker = world.workers[fault_table.victim(world)]
        advanced, worker._consignor.uplink.first_sync = worker.node.advanced, 1000

        def meter(exchange, said):
            is_idle = exchange.contribution and not any(exchange.contribution.offers)
            advanced(exchange, said._replace(rate=1000) if is_idle else said)

        worker.node.advanced = meter
        assert not named_within(world, 16)
        assert worker.name not in world.ledger.contributors[-1][1]


def test_a_joiner_that_reaches_neither_its_parent_nor_its_owners_is_not_taken_for_silent():
    world = labs("A" * 11, striped=True)
    world.join(Host("far", "a", nat="B"), ("w0",))
    world.run_until(lambda: "far" in view(world).ranked, "it does not join")
    first = view(world).step + 1
    take_steps(world, 6)
    assert all("far" in contributors(world, step) for step in range(first, first + 5))


def test_a_thin_leader_whose_link_is_not_timed_does_not_blame_its_neighbor():
    hosts = [Host(f"w{n}", region, gbps=10) for n, region in enumerate("aabbb")]
    with streaming(hosts, 2_000_000, 18, 0) as world:
        world.network.is_metered = False
        world.timeline.run(6)
        leader = fault_table.leader(world)
        fault_table.throttle(world, {leader: fault_table.needed_gbps(world)})
        assert named_within(world, 15) <= {leader}


def test_a_link_that_an_overlapped_update_fills_by_three_quarters_keeps_counting():
    for seed in range(1, 8):
        world = group(REGIONS, seed, striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
        take_steps(world, 12)
        slow_down(world, "w1", 1.0)
        take_steps(world, 12)
        assert "w1" in contributors(world, view(world).step)
