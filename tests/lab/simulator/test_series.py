"""Sums that run ahead of the log. The ledger checks each total against its step's commits."""

import contextlib

import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.group.allreduce.cell_planner import CellPlanner
from swarmfill.group.leader import lookahead
from swarmfill.lab.simulator import exchanger
from swarmfill.lab.simulator.model import Host
from swarmfill.outer import schedule
from swarmfill.outer.uplink import Uplink
from tests.lab.simulator.staging import assert_needs_its_rule, run_briskly_until, view


@contextlib.contextmanager
def behind(gbps=6, size=6):
    """A run whose sums have stood still for 25 syncs. It needs 0.72 Gbit/s."""
    hosts = [Host(f"w{n}", "abc"[n % 3], gbps=gbps) for n in range(size)]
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


def test_a_backlog_is_repaid_while_its_steps_are_decided_and_applied(monkeypatch):
    def story():
        with behind() as world:
            world.timeline.run(4)
            assert lag(world) <= 3

    story()
    monkeypatch.setattr(schedule, "_MOST_SYNCS", 5)  # Longer steps are a second remedy.
    assert_needs_its_rule(story, lookahead, "_AHEAD_BYTES", 0)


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


def series_until_it_counts(world, name):
    """Lets that worker join. Returns the series that there were until its first offer counted."""
    found, attempts = set(), lambda: world.workers["w1"].sidecar.node.replica.round.attempts

    def counts():
        found.update(plan.series for plan in filter(None, [attempts().plan]))
        return name in world.ledger.contributors[-1][1]

    world.timeline.run(1)
    world.join(Host(name, "b", gbps=6))
    run_briskly_until(world, counts)
    return found


@pytest.fixture
def no_new_owners(monkeypatch):
    plan = CellPlanner.plan

    def planned(planner, view, candidates, *rest):
        return plan(planner, view, {*candidates} - {"w9"}, *rest)

    monkeypatch.setattr(CellPlanner, "plan", planned)


def test_a_newcomer_voids_no_total_while_the_group_is_behind(no_new_owners):
    def story():
        with behind(gbps=2.5, size=9) as world:
            assert len(series_until_it_counts(world, "w9")) == 1

    assert_needs_its_rule(story, lookahead, "_FEW_SLOTS", 99)


def test_a_newcomer_that_offers_too_early_counts_exactly(no_new_owners, monkeypatch):
    monkeypatch.setattr(Uplink, "carries", lambda *_: True)
    with behind(gbps=2.5, size=9) as world:
        assert len(series_until_it_counts(world, "w9")) == 2


def test_a_thin_uplink_holds_no_sum_back(monkeypatch):
    def story():
        hosts = [Host(f"w{n}", "abc"[n % 3], gbps=6) for n in range(9)]
        with streaming(hosts, 36_000_000, 33, 0) as world:
            world.timeline.run(3)
            (thin,) = fault_table.thin_uplink(world)
            world.timeline.run(12)
            assert world.workers[thin]._consignor.uplink.is_thin
            for worker in world.workers.values():
                worker.sidecar.lane.stop(10.0)
            world.timeline.run(17)
            assert world.workers["w0"].lags[-1][1] <= 4

    story()
    monkeypatch.setattr(schedule, "_MOST_SYNCS", 5)  # Longer steps are a second remedy.
    assert_needs_its_rule(story, Uplink, "settle", lambda *_: 0)
