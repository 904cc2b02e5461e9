"""A handover's drain carries the work of slow members too, and ends at its limit."""

import pytest

from benchmarks.group import fault_pairs, fault_table
from swarmfill.group.context import Context
from swarmfill.group.events import IN_ORDER, Farewell, Handover, Stage
from swarmfill.group.leader.handover import Closing
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.own_work import run
from tests.lab.simulator.staging import assert_needs_its_rule, view


@pytest.fixture(autouse=True)
def nobody_says_that_all_is_drained(monkeypatch):
    """These trainers do not know of drains."""
    ask = Closing.ask
    monkeypatch.setattr(Closing, "ask", lambda *a: a[1].stage < Stage.DRAINED and ask(*a))


def drain(world, unsent, drain_s=600):
    """The others have sent all that they had. As in a real drain, nobody picks its syncs."""
    for name, worker in world.workers.items():
        uplink = worker._consignor.uplink
        uplink.relax()
        uplink.missed = lambda *_: None
        uplink.first_sync = 0 if name in unsent else 1 << 30
    world.workers["w0"].sidecar.submit(Handover(("w0",), drain_s, 8, awaits_trainers=True))


def syncs_with(world, names, seconds):
    before = len(world.ledger.contributors)
    world.timeline.run(seconds)
    return sum({*names} <= each for _, each in world.ledger.contributors[before:])


def assert_needs_the_drains_rules(story):
    assert_needs_its_rule(story, Context, "drains_own_work", False)


def test_a_thin_uplink_sends_at_its_own_pace():
    def story():
        with run("abc" * 2, 36_000_000) as world:
            thin = fault_table.thin_uplink(world)
            world.timeline.run(10)
            drain(world, thin)
            assert syncs_with(world, thin, 40) >= 20  # Its link has room for 33.

    assert_needs_the_drains_rules(story)


def test_a_region_that_is_muted_for_its_slow_routes_sends_too():
    def story():
        with run("aaaaaaabbb", 300_000, overlap=33) as world:
            fault_pairs.slow_route(world, "ab", 0.3)
            world.timeline.run(8)
            assert view(world).apart
            drain(world, muted := fault_table.region(world, "b"))
            assert syncs_with(world, muted, 60) >= 10

    assert_needs_the_drains_rules(story)


def test_a_new_leader_does_not_begin_the_limit_again():
    with run("abc" * 2) as world:
        drain(world, world.workers, drain_s=10)
        world.timeline.run(7)
        assert view(world).stage is Stage.DRAINING
        world.kill(fault_table.leader(world))
        with pytest.raises(Violation, match="has handed the run over"):
            world.timeline.run(6)


def test_the_view_lists_those_that_were_dropped_in_a_drain_until_they_return():
    with run("abc" * 3) as world:
        world.kill("w8")
        world.run_until(lambda: "w8" not in view(world).slots, "it is never dropped")
        drain(world, (), drain_s=600)
        world.run_until(lambda: view(world).stage is Stage.DRAINING, "it never drains")
        world.workers["w7"].sidecar.submit(Farewell(IN_ORDER))
        world.leave("w7")
        world.kill("w6")
        world.pause("w5", 15)
        world.timeline.run(14)
        assert {*view(world).dropouts} == {"w5", "w6"}
        world.run_until(lambda: "w5" in view(world).ranked, "it never returns")
        assert view(world).dropouts == ("w6",)
        world.timeline.run(5)
        assert world.workers["w5"].life.standing.dropouts == ("w6",)
        world.workers["w0"].sidecar.submit(Handover((), 0, 0, stage=Stage.NONE))
        world.run_until(lambda: not view(world).handover, "it is never called off")
        assert not view(world).dropouts
