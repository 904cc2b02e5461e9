"""Sums in stripes under faults. The checker recomputes each update from its contributors."""

import dataclasses
import math
import statistics

import pytest

from swarmfill.group import context
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.attempts import Attempts
from swarmfill.group.allreduce.sums import Sum
from swarmfill.group.leader.deadlines import Deadlines, Overdue
from swarmfill.group.leader.sum_coordinator import SumCoordinator
from swarmfill.group.messages import Decided, Offer, Part
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    gaps_s,
    group,
    hosts,
    next_step,
    run_briskly_until,
    take_steps,
    view,
    watch,
)
from tests.lab.simulator.stripes import GAP_S, REGIONS, slow_down, striped

COPIES = Offer | Decided
EVERYBODY = {f"w{number}" for number in range(len(REGIONS))}


def until_under_way(world, name):
    """Returns the step that it leads to."""
    node = world.workers[name].sidecar.node
    run_briskly_until(world, lambda: node.exchange is None)
    run_briskly_until(world, lambda: node.exchange is not None)
    return view(world).step + 1


def test_no_message_carries_values():
    world, carried = striped(), []
    watch(world, lambda _, __, body, size: isinstance(body, Part | Offer) and carried.append(size))
    take_steps(world, 3)
    assert carried and not any(carried)
    assert contributors(world, view(world).step) == EVERYBODY


def newcomer_trains():
    world = group(REGIONS, striped=True, step_s=1.5, update_bytes=20 << 20)
    take_steps(world, 3)
    world.join(Host("new", "b"))
    run_briskly_until(world, lambda: "new" in view(world).ranked)
    assert world.workers["new"].sidecar.node.context.summed
    take_steps(world, 2)
    assert "new" in contributors(world, view(world).step)


def test_a_newcomer_gets_the_update_that_ranks_it_in_stripes():
    assert_needs_its_rule(newcomer_trains, SumCoordinator, "_guests", lambda *_: {})


def owner_dies(name, silent=True, sent=False):
    """If it has `sent` its own stripes, they may still count."""
    world = striped()
    next_step(world)
    if not sent:
        world.network.blocked |= {(name, other) for other in EVERYBODY}
    since, step = len(world.checker.step_times) - 1, until_under_way(world, name)
    world.kill(name, silent)
    take_steps(world, 6)
    assert contributors(world, step) - ({name} if sent else set()) == EVERYBODY - {name}
    *others, longest = sorted(gaps_s(world, since))
    assert longest < GAP_S and others[-1] < GAP_S / 2


@pytest.mark.parametrize(("silent", "sent"), [(True, True), (True, False), (False, False)])
@pytest.mark.parametrize("name", ["w0", "w2", "w3", "w5", "w6"])
def test_an_owner_that_dies_in_mid_step_costs_one_gap_and_only_its_own_gradient(name, silent, sent):
    owner_dies(name, silent, sent)


def test_the_leader_notices_the_death_of_its_own_child_that_has_no_vote():
    world = group("a" * 8 + "b" * 4, striped=True, update_bytes=1 << 20)
    take_steps(world, 8)
    leader = view(world).proposer
    children = world.workers[leader].sidecar.node.context.children()
    name = next(child for child in children if child not in view(world).voters)
    world.network.blocked |= {(name, other) for other in world.workers}
    since = len(world.checker.step_times) - 1
    until_under_way(world, leader)
    world.kill(name, silent=True)
    take_steps(world, 3)
    assert max(gaps_s(world, since)) < GAP_S * 0.6


def test_without_taking_its_weight_out_the_update_is_wrong(monkeypatch):
    total = Sum.total
    monkeypatch.setattr(Sum, "total", lambda self, kind, without=0: total(self, kind))
    with pytest.raises(Violation, match="not the sum of its contributors"):
        owner_dies("w2")


def owner_slows(name):
    world = striped()
    until_under_way(world, name)
    take_steps(world, 1)
    since = len(world.checker.step_times) - 1
    slow_down(world, name, 0.01)
    take_steps(world, 8)
    assert contributors(world, view(world).step) == EVERYBODY - {name}
    *others, longest = sorted(gaps_s(world, since))
    assert longest < GAP_S and others[-1] < GAP_S / 2


@pytest.mark.parametrize("name", ["w1", "w3", "w5"])
def test_an_owner_that_slows_to_a_crawl_costs_one_gap(name):
    owner_slows(name)


def test_without_cutting_it_the_gap_is_long(monkeypatch):
    monkeypatch.setattr(Deadlines, "overdue", lambda *_: Overdue([], []))
    with pytest.raises((AssertionError, Violation)):
        owner_slows("w1")


def test_a_member_with_a_slower_link_owns_nothing_and_still_counts():
    world = group([Host(f"w{n}", gbps=5 if n == 2 else 25) for n in range(5)], striped=True)
    take_steps(world, 3)
    until_under_way(world, "w0")
    shares = dict(
        zip(view(world).slots, world.workers["w0"].sidecar.node.exchange.plan.shares, strict=False)
    )
    assert shares.pop("w2") == 0 and len({*shares.values()} - {0}) == 1
    take_steps(world, 1)
    assert len(contributors(world, view(world).step)) == 5


def test_streams_that_are_blocked_between_two_members_cost_no_gradient():
    world = striped()
    world.fault("w1", "cannot stream to w2")
    world.network.blocked |= {("w1", "w2"), ("w2", "w1")}
    since, step = len(world.checker.step_times) - 1, view(world).step
    take_steps(world, 6)
    assert all(contributors(world, step + each) == EVERYBODY for each in range(1, 7))
    assert sorted(gaps_s(world, since))[-2] < 1


def test_with_every_stream_blocked_the_leader_steps_alone_and_all_get_the_update():
    world = striped(1 << 20)
    world.fault("everybody", "has blocked streams")
    world.network.blocked |= {(a, b) for a in EVERYBODY for b in EVERYBODY}
    take_steps(world, 3)
    assert contributors(world, view(world).step) == {view(world).proposer}
    world.settle()
    assert contributors(world, view(world).step) == EVERYBODY


def test_a_departure_does_not_wait_for_a_long_update_in_flight():
    world = striped(6 << 30)
    spare = world.workers["w5"]
    step = until_under_way(world, "w0")
    world.leave(spare.name)
    asked_at = world.timeline.now
    run_briskly_until(world, lambda: spare.name not in view(world).members)
    assert view(world).step < step and world.timeline.now < asked_at + 3.5
    take_steps(world, 1)
    world.timeline.run(0.1)  # Until a trainer has applied it.
    assert contributors(world, step) == EVERYBODY - {spare.name}


def briskly():
    """The usual step of a group whose trainers need 50 ms."""
    fleet = [dataclasses.replace(host, compute_s=0.05) for host in hosts(REGIONS)]
    world = group(fleet, striped=True, step_s=0.05, update_bytes=20 << 20)
    take_steps(world, 16)
    assert contributors(world, view(world).step) == EVERYBODY
    return statistics.median(gaps_s(world, -7))


def test_an_early_plan_saves_a_crossing(monkeypatch):
    usual_s = briskly()
    monkeypatch.setattr(SumCoordinator, "foresee", lambda *_: None)
    assert briskly() > usual_s + 0.035


def last_stripes_are_late(delay_s, dies=False, gbps=None):
    """The totals from w3 to w4. Returns the world, the step, and who was sent a whole update."""
    world, copied = striped(), set()
    next_step(world)
    watch(world, lambda _, to, body, size: size > 0 and isinstance(body, COPIES) and copied.add(to))
    streams, late = world.workers["w3"].sidecar.exchanger.sums, world.workers["w4"].sidecar
    ship, step = streams.ship, view(world).step + 1

    def once_decided(*stripe):
        is_decided = view(world).step >= step
        world.workers["w3"].sidecar.lane.later(0.01, ship if is_decided else once_decided, *stripe)

    def hold_back(name, shipment):
        is_total = name in shipment.label.exchange.duties[shipment.land.args[2]].followers
        if name == "w4" and is_total and view(world).step < step:
            world.workers["w3"].sidecar.lane.later(delay_s, once_decided, name, shipment)
        else:
            ship(name, shipment)

    streams.ship = hold_back
    world.fault("w3", "holds stripes back")
    run_briskly_until(world, lambda: view(world).step == step)
    assert late.node.view.step < step
    if dies:
        world.kill("w3", True)
    if gbps:
        slow_down(world, "w4", gbps)
    take_steps(world, 3)
    assert max(gaps_s(world, -5)) < GAP_S
    return world, step, copied


def stripes_are_waited_for():
    world, step, copied = last_stripes_are_late(0.3)
    assert not copied and contributors(world, step + 1) == EVERYBODY


def test_a_member_whose_last_stripes_come_after_the_decision_is_sent_no_copy():
    assert_needs_its_rule(stripes_are_waited_for, Attempts, "finishing", False)


def test_an_owner_that_dies_after_the_proposal_leaves_nobody_without_the_update():
    world, step, copied = last_stripes_are_late(60, dies=True)
    assert "w4" in copied and contributors(world, step) == EVERYBODY
    assert contributors(world, step + 1) == EVERYBODY - {"w3"}


def test_a_member_whose_copy_crawls_is_not_waited_for(monkeypatch):
    def story():
        world, step, _ = last_stripes_are_late(60, gbps=0.05)
        assert contributors(world, step + 1) == EVERYBODY - {"w4"}

    story()
    monkeypatch.setattr(Deadlines, "overdue", lambda *_: Overdue([], []))  # A second guard.
    assert_needs_its_rule(story, context, "_COPY_S", math.inf)


def test_a_slow_member_is_named_and_remembered_however_long_a_step_takes(monkeypatch, caplog):
    monkeypatch.setattr("swarmfill.group.leader.owners._UNFIT_S", 1.0)
    world = group("aaaa", striped=True, update_bytes=100 << 20, step_s=3.0)
    take_steps(world, 8)
    world.timeline.run(1)
    world.fault("w2", "has slow streams")
    usual_s = world.network.stream_s
    world.network.stream_s = lambda a, b, size: 20.0 if "w2" in (a, b) else usual_s(a, b, size)
    take_steps(world, 1)
    assert "goes without w2" in caplog.text
    world.network.stream_s = usual_s
    for defect, steps in ("nan", 20), ("", 0):  # Steps with no sum, as between DiLoCo's rounds.
        for worker in world.live():
            worker.defect = defect
        take_steps(world, steps)
    take_steps(world, 2)
    world.timeline.run(1)
    assert "w2" in contributors(world, view(world).step)
    plan = world.workers[view(world).proposer].sidecar.node.replica.round.attempts.plan
    assert stripes.owners(view(world), plan).keys() == {"w0", "w1", "w3"}


def test_a_sum_ends_among_members_that_take_turns_to_starve():
    world = striped(update_bytes=2000 << 20)
    step = until_under_way(world, "w0")
    for turn in range(20):
        world.pause(f"w{1 + turn % 6}", 1.3)
        world.timeline.run(1.0)
    assert view(world).step >= step
