"""A change of roles voids no open slot. The ledger checks each total against its step's commits."""

import contextlib
import itertools
import random

import msgspec
import pytest

from benchmarks.group import fault_table
from benchmarks.group.streamed.run import streaming
from swarmfill.errors import ProtocolError
from swarmfill.group.leader import lookahead
from swarmfill.group.leader.lookahead import Lookahead
from swarmfill.group.messages import StripePlan
from swarmfill.lab.simulator.model import Host
from tests.group.damage import damaged
from tests.lab.simulator import own_work
from tests.lab.simulator.staging import assert_needs_its_rule, run_briskly_until, view


@contextlib.contextmanager
def run(regions="aaabbb"):
    """Also gives the plans that are made from then on. The syncs need 0.3 Gbit/s."""
    hosts = [Host(f"w{n}", region, gbps=3) for n, region in enumerate(regions)]
    placed, plans = Lookahead.placed, []
    with streaming(hosts, 14_000_000, 33, 0) as world, pytest.MonkeyPatch.context() as patch:
        world.timeline.run(5)
        patch.setattr(Lookahead, "placed", lambda *a: plans.append(placed(*a)) or plans[-1])
        world.timeline.run(0.5)
        yield world, plans


def leader(world):
    return world.workers[view(world).proposer].node


def unseat(world, plans, name):
    leader(world).replica.office._remedies._owners.unseat([name])
    run_briskly_until(world, lambda: plans and plans[-1].earlier)


def all_count(world, names):
    return [counted for _, counted in world.ledger.contributors[-8:]] == [{*names}] * 8


def test_an_owner_whose_link_slows_down_is_relieved_and_nothing_is_summed_again():
    def story():
        with run() as (world, plans):
            fault_table.throttle(world, {"w4": 0.6})
            world.timeline.run(10)
            assert "w4" not in leader(world).exchange.owners and all_count(world, world.workers)
            assert len({plan.series for plan in plans}) == 1

    assert_needs_its_rule(story, lookahead, "MAX_DEALS", 0)


def test_a_deal_is_carried_over_when_a_newcomer_changes_the_ranks(monkeypatch):
    monkeypatch.setattr(lookahead, "_FEW_SLOTS", 0)

    def story():
        with run() as (world, plans):
            world.join(Host("w6", "a", gbps=3))
            run_briskly_until(world, lambda: "w6" in view(world).members)
            unseat(world, plans, "w4")
            world.timeline.run(8)
            assert any(plan.earlier and plan.starts for plan in plans)
            assert len({plan.series for plan in plans}) == 1 and all_count(world, world.workers)

    assert_needs_its_rule(story, lookahead, "_carried", lambda deal, *_: deal)


def test_the_death_of_an_earlier_deals_owner_has_its_slots_summed_again():
    with run() as (world, plans):
        unseat(world, plans, "w4")
        fault_table.death(world, "w4")
        world.timeline.run(8)
        assert all_count(world, world.workers.keys() - {"w4"})
        assert not any(world.workers[name].all_waits() for name in view(world).ranked)


def test_a_new_leader_goes_on_with_the_open_slots():
    def story():
        with run() as (world, plans):
            first = leader(world)
            first.context.drag = 1, first.context.clock.now
            world.timeline.run(4)
            assert leader(world) is not first and all_count(world, world.workers)
            assert len({plan.series for plan in plans}) == 1

    init = Lookahead.__init__
    assert_needs_its_rule(story, Lookahead, "__init__", lambda *a: init(*a) or a[0].give_up())


def test_a_damaged_plan_with_several_deals_is_refused_or_can_be_followed():
    with run() as (world, plans):
        unseat(world, plans, "w4")
        attempts, packed = leader(world).replica.round.attempts, msgspec.msgpack.encode(plans[-1])
        chance, refused = random.Random(0), 0
        for _ in range(1500):
            fields = msgspec.msgpack.decode(packed)
            damaged(fields[-1] if chance.random() < 0.8 else fields, chance)
            try:
                plan = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=StripePlan)
                attempts.check(plan)
            except (msgspec.ValidationError, ProtocolError):
                refused += 1
            else:
                attempts.follow(plan, None)
        assert 0 < refused < 1500


def lengths_in_a_backlog(monkeypatch, fitful):
    """Of the steps, by whether the one before had begun a new series."""
    placed, plans = Lookahead.placed, {}

    def noting(self, plan, thin):
        plans.setdefault(plan.round, []).append(plan := placed(self, plan, thin))
        return plan

    monkeypatch.setattr(Lookahead, "placed", noting)
    hosts = [Host(f"w{n}", "abc"[n % 3], gbps=10) for n in range(6)]
    with streaming(hosts, 2_000_000, 33, 0) as world:
        world.timeline.run(4)
        for worker in world.workers.values():
            worker.sidecar.lane.stop(10.0)
        for name, second in itertools.product(fitful, range(10, 19)):
            world.timeline.later(second + 0.01, world.pause, name, 0.3)
        world.timeline.run(9)
        world.kill("w4")
        world.timeline.run(10)
    last = [each[-1] for each in plans.values() if each[-1].offer_bytes]
    after = {True: [], False: []}
    for before, plan in itertools.pairwise(last):
        after[before.series[0] == before.round].append(len(plan.slots))
    return after


def test_a_step_is_long_only_after_one_in_which_nothing_was_summed_again(monkeypatch):
    after = lengths_in_a_backlog(monkeypatch, ["w5"])
    assert max(after[True]) <= 5 < max(after[False])


def test_and_only_beside_a_machine_that_stops_and_goes(monkeypatch):
    assert max(lengths_in_a_backlog(monkeypatch, [])[False]) == 5


def test_the_open_slots_of_an_owner_that_cannot_even_send_its_offers_are_summed_again():
    def story():
        with own_work.run("abcd" * 4, 36_000_000, overlap=33) as world:
            world.timeline.run(0.2)
            hit = own_work.costs_only_its_own_work(world, "thin-uplink")
            lags = (lag for n in world.workers.keys() - hit for _, lag in world.workers[n].lags)
            assert max(lags) < 20

    assert_needs_its_rule(story, Lookahead, "_lingers", lambda *_: False)
