"""Sums that run ahead of the log. The ledger checks each total against its step's commits."""

import contextlib

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.leader import lookahead
from swarmfill.lab.simulator import exchanger
from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import assert_needs_its_rule, run_briskly_until, view


@contextlib.contextmanager
def behind():
    """A run whose sums have stood still for 25 syncs, on links of eight times the needed rate."""
    hosts = [Host(f"w{n}", "abc"[n % 3], gbps=6) for n in range(6)]
    with streaming(hosts, 36_000_000, 33, 0) as world:
        world.timeline.run(4)
        for worker in world.workers.values():
            worker.sidecar.lane.stop(10.0)
        world.timeline.run(10)
        yield world


def lag(world):
    return max(each.lags[-1][1] for each in world.workers.values() if not each.sidecar.lane.dead)


def await_total_ahead(world, name):
    """Returns a slot whose total that member holds, though no step has named it."""

    def ahead():
        series = world.workers[name].sidecar.exchanger._series
        later = (job for n, job in series.jobs.items() if n >= series.exchange.plan.slots.stop)
        return [job.slot for job in later if job.circuit.complete]

    run_briskly_until(world, lambda: world.workers[name].sidecar.exchanger._series and ahead())
    return ahead()[0]


def contributors_to(world, slot):
    run_briskly_until(world, lambda: len(world.ledger.contributors) > slot)
    return world.ledger.contributors[slot][1]


def test_a_backlog_is_repaid_while_its_steps_are_decided_and_applied():
    def story():
        with behind() as world:
            world.timeline.run(4)
            assert lag(world) <= 3

    assert_needs_its_rule(story, lookahead, "_AHEAD_SLOTS", 0)


@pytest.mark.parametrize("name", ["w0", "w4"])
def test_a_total_that_was_made_ahead_does_not_count_for_one_that_has_died(name):
    with behind() as world:
        assert view(world).proposer == "w0"
        slot = await_total_ahead(world, "w1")
        fault_table.death(world, name)
        assert contributors_to(world, slot + 5) == world.workers.keys() - {name}


def test_an_offer_that_is_taken_back_after_its_sum_is_in_no_update():
    def story():
        with behind() as world:
            slot, worker = await_total_ahead(world, "w1"), world.workers["w4"]
            draw = worker._consignor.draw

            def without(offers, *rest):
                return draw(offers | {slot: (None, 0.0)} if slot in offers else offers, *rest)

            worker._consignor.draw = without
            worker._consignor.uplink.may_commit = lambda sync: sync != slot
            assert contributors_to(world, slot) == world.workers.keys() - {"w4"}
            assert contributors_to(world, slot + 10) == world.workers.keys()

    assert_needs_its_rule(story, exchanger._Step, "checksum", 0)
