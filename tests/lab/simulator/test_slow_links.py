"""A member whose link is too slow for the sums is named, and does not set the pace."""

import statistics

import pytest

from swarmfill.group import events
from swarmfill.group.allreduce import stripes
from swarmfill.group.leader import voters
from swarmfill.group.leader.deadlines import Deadlines, Overdue
from swarmfill.group.leader.latecomers import Latecomers
from swarmfill.group.messages import StripePlan
from swarmfill.lab.simulator.model import Host
from swarmfill.worker.life.repairing import Repairing
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    gaps_s,
    group,
    listen,
    next_step,
    run_briskly_until,
    stable_standbys,
    take_steps,
    view,
)
from tests.lab.simulator.stripes import GAP_S, REGIONS, slow_down

STRIPES = {"striped": True, "update_bytes": 100 << 20, "step_s": 1.0}
TREE = {"update_bytes": 2 << 20}
LONG_STEPS = {"update_bytes": 280 << 20, "step_s": 3.2, "period_s": 3.2}


def slowed(name, gbps, regions=REGIONS, **job):
    """The world, its usual step, and the number of the first step with the slow link."""
    world = group(regions, **job)
    take_steps(world, 12)
    slow_down(world, name, gbps)
    return world, statistics.mean(gaps_s(world, -5)), len(world.checker.step_times) - 1


def named(world):
    return world.workers[view(world).proposer].sidecar.status.slow_links


@pytest.mark.parametrize("name", ["w0", "w1", "w3", "w6"])
@pytest.mark.parametrize(("gbps", "job"), [(0.4, STRIPES), (0.02, STRIPES), (0.02, TREE)])
def test_one_slow_link_is_named_and_does_not_set_the_pace(name, gbps, job, caplog):
    world, usual_s, _ = slowed(name, gbps, **job)
    world.timeline.run(30)
    since = len(world.checker.step_times) - 1
    world.timeline.run(60)
    assert statistics.mean(gaps_s(world, since)) < 1.02 * usual_s
    assert named(world) == (name,) and name not in view(world).voters
    assert f"The link of {name} is too slow" in caplog.text
    assert contributors(world, view(world).step) == {*world.workers} - {name}


def it_stands_aside_until_its_link_is_mended():
    world, _, _ = slowed("w1", 0.4, **STRIPES)
    said = listen(world)
    world.timeline.run(150)
    assert "w1" not in view(world).members and not said("pulls")
    slow_down(world, "w1", 25)
    world.settle()
    assert said("pulls") == ["w1"] and not named(world)


def test_it_keeps_its_seat_and_still_counts_now_and_then():
    """It can receive the updates, and would add a third to every step."""
    world, usual_s, _ = slowed("w1", 0.03, **TREE | {"step_s": 0.8})
    world.timeline.run(10)
    since, step = len(world.checker.step_times) - 1, view(world).step
    world.timeline.run(150)
    assert "w1" in view(world).ranked and "w1" in view(world).voters
    assert any("w1" in contributors(world, each) for each in range(step, view(world).step))
    assert statistics.mean(gaps_s(world, since)) < 1.02 * usual_s
    slow_down(world, "w1", 25)
    world.settle()
    take_steps(world, 8)
    assert not named(world) and "w1" in view(world).voters and world.workers["w1"].life.pulls == 1


def a_rest_ends_when_every_other_trainer_has_gone():
    world, _, _ = slowed("w1", 0.03, "aaaa", **TREE | {"step_s": 0.8})
    run_briskly_until(world, lambda: view(world).resting)
    for name in ("w0", "w2", "w3"):
        world.leave(name)
    world.timeline.run(10)
    step = view(world).step
    world.timeline.run(3)
    assert view(world).step > step


@pytest.mark.parametrize(
    ("story", "owner", "name", "mutant"),
    [
        (it_stands_aside_until_its_link_is_mended, Repairing, "_test_links", lambda *_: iter(())),
        (it_stands_aside_until_its_link_is_mended, voters, "spared", lambda *_: set()),
        (
            a_rest_ends_when_every_other_trainer_has_gone,
            Latecomers,
            "between_steps",
            lambda self, *_: self._context.view.slow_links,
        ),
    ],
)
def test_a_story_needs_its_rule(story, owner, name, mutant):
    assert_needs_its_rule(story, owner, name, mutant)


def test_a_link_that_carries_an_overlapped_update_within_its_period_always_counts():
    world, _, _ = slowed("w1", 1.0, **STRIPES, period_s=1.0)
    step = view(world).step + 2
    take_steps(world, 40)
    assert all("w1" in contributors(world, each) for each in range(step, view(world).step))
    assert not named(world)


@pytest.mark.parametrize(("regions", "patience_s"), [("aa", 0), ("aaaa", 30)])
def test_a_member_that_cannot_be_spared_is_only_named(regions, patience_s, caplog):
    world, _, _ = slowed("w1", 0.5, regions, **STRIPES)
    world.workers["w1"].tell(events.Patience(patience_s))
    take_steps(world, 20)
    assert named(world) == ("w1",) and "it sets the pace" in caplog.text
    assert all("w1" in contributors(world, view(world).step - back) for back in range(15))


def test_one_of_three_keeps_its_seat_so_that_another_may_die():
    world, _, since = slowed("w1", 0.03, "aaa", **TREE | {"step_s": 0.8})
    run_briskly_until(world, lambda: view(world).resting)
    take_steps(world, 5)
    world.kill("w2", silent=True)
    take_steps(world, 5)
    assert max(gaps_s(world, since)) < GAP_S and not world.checker.recoveries


def test_payloads_that_follow_each_other_closely_are_not_taken_for_one_slow_one():
    world = group("aaaaaa", reduction="gather", step_s=0.0)
    take_steps(world, 20)
    assert not any(w.sidecar.node.context.link_times.report([]) for w in world.live())


def test_a_member_that_the_leader_has_no_link_to_comes_back_from_its_rest():
    world, _, _ = slowed("w0", 25, "ab" * 8, **TREE | {"step_s": 0.8})
    name = next(each for each in view(world).trees["b"] if each not in view(world).voters)
    slow_down(world, name, 0.03)
    run_briskly_until(world, lambda: view(world).resting == [name])
    slow_down(world, name, 25)
    world.settle()


def an_overlapped_sum_closes_without_an_owner_that_has_slowed():
    """Another link is slow enough to be clogged too, but carries the update within its period."""
    world, _, _ = slowed("w1", 1.0, striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
    take_steps(world, 12)
    next_step(world)
    slow_down(world, "w3", 0.5)
    step, node = view(world).step, world.workers["w3"].sidecar.node
    run_briskly_until(world, lambda: node.view.step == step and node.exchange)
    world.timeline.run(3.2)
    if exchange := node.exchange:  # It goes on receiving, but nothing depends on it.
        assert not exchange.contribution and "w3" not in exchange.owners
    take_steps(world, 3)
    assert all(contributors(world, step + n) == {*world.workers} - {"w3"} for n in (1, 2))


def test_a_sum_closes_at_its_deadline():
    assert_needs_its_rule(
        an_overlapped_sum_closes_without_an_owner_that_has_slowed,
        Deadlines,
        "overdue",
        lambda *_: Overdue([], []),
    )


def test_a_leader_with_nobody_to_hand_over_to_does_not_rest():
    fleet = [Host("w0"), *(Host(f"h{n}", nat=f"lab{n}") for n in range(4))]
    world, _, _ = slowed("w0", 0.5, fleet, **STRIPES, period_s=1.0)
    take_steps(world, 3)
    assert not any("w0" in v.resting for v in world.checker.runs[view(world).run].views.values())


def test_a_members_first_sums_do_not_count_against_its_link():
    """Its new connections are in slow start."""
    world = group(REGIONS, **STRIPES, period_s=0.4)
    slow_down(world, "w6", 1.2)
    take_steps(world, 3)
    slow_down(world, "w6", 25)
    take_steps(world, 8)
    assert not named(world)


def test_a_new_leader_gives_no_stripes_to_a_link_that_was_known_to_be_slower():
    def story():
        world = group([Host("w0"), Host("w1"), Host("w2"), Host("w3", gbps=2)], **STRIPES)
        take_steps(world, 10)
        world.kill("w0")
        node = world.workers["w3"].sidecar.node
        run_briskly_until(world, lambda: node.exchange and node.exchange.plan.leader != "w0")
        assert node.exchange.owners == {"w1", "w2"}

    assert_needs_its_rule(story, StripePlan, "rates_by_name", lambda *_: {})


def test_a_member_that_missed_a_sum_asks_no_link_that_the_sums_fill():
    world, _, _ = slowed("w1", 1.0, **STRIPES, period_s=1.0)
    take_steps(world, 6)
    context = world.workers["w2"].sidecar.node.context
    peers = [*map(context.peer, ("w0", "w1", "w3"))]
    assert [peer.name for peer in context.with_room(peers)] == ["w0", "w3"]
    assert context.with_room(peers[1:2]) == peers[1:2]


def test_owners_that_slow_down_together_give_up_their_stripes_in_one_new_plan():
    def story():
        world, _, _ = slowed("w1", 25, "aaaabbbb", **STRIPES | LONG_STEPS)
        next_step(world)
        slow, node = {"w1", "w2", "w6"}, world.workers["w5"].sidecar.node
        for name in slow:
            slow_down(world, name, 1.0)
        run_briskly_until(world, lambda: node.exchange and not node.exchange.owners & slow)
        assert node.exchange.plan.attempt[2] == 1
        next_step(world)
        world.timeline.run(0.1)  # Until a trainer has applied it.
        assert contributors(world, view(world).step) == {*world.workers}

    assert_needs_its_rule(story, Deadlines, "overdue", lambda *_: Overdue([], []))


def test_members_that_become_too_slow_together_are_all_left_out_by_one_new_plan():
    world, _, _ = slowed("w1", 25, "abcd" * 6, **STRIPES | LONG_STEPS)
    next_step(world)
    slow, node = {"w9", "w10", "w13", "w16", "w23"}, world.workers["w5"].sidecar.node
    for name in slow:
        slow_down(world, name, 0.5)
    run_briskly_until(world, lambda: node.exchange and node.exchange.plan.attempt[2])
    given = stripes.names_in(node.view, node.exchange.plan.contributors)
    assert {*given} == {*world.workers} - slow
    next_step(world)
    assert contributors(world, view(world).step) == {*world.workers} - slow


def test_a_stable_standby_whose_link_is_slow_is_named_and_hands_the_lead_on():
    world = group("aaa", **STRIPES)
    stable_standbys(world, "stu")
    take_steps(world, 12)
    slow, usual_s = view(world).proposer, statistics.mean(gaps_s(world, -5))
    slow_down(world, slow, 0.1)
    world.run_until(lambda: slow in view(world).slow_links, "it is not named", look_s=0.1)
    take_steps(world, 12)
    assert view(world).proposer != slow and statistics.mean(gaps_s(world, -5)) < 1.6 * usual_s
    slow_down(world, slow, 25)
    world.run_until(lambda: not view(world).slow_links, "it is still named")


@pytest.mark.parametrize(("gbps", "is_named"), [(0.0012, True), (0.003, True), (0.01, False)])
def test_a_leader_is_blamed_for_a_small_update_only_if_its_link_cannot_keep_pace(gbps, is_named):
    world, _, _ = slowed("w0", gbps, "aaaa", striped=True, update_bytes=200_000, period_s=0.4)
    for each in world.live():
        each.sidecar.node.context.heavy_bytes = 1 << 18  # The simulator takes all for heavy.
    take_steps(world, 6)
    assert ("w0" in view(world).slow_links) == is_named == (view(world).proposer != "w0")
