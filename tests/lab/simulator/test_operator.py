"""Checkpoints and promotions. Each check is shown to find a planted fault."""

from types import SimpleNamespace

import pytest

from swarmfill.checkpoint import copies, ranking, runs
from swarmfill.checkpoint import retention as production
from swarmfill.group import events
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.shelf import Shelf
from swarmfill.lab.simulator.violation import Violation
from swarmfill.worker.life.state import LifeState
from tests.lab.simulator.nats import standby_that_missed_a_join
from tests.lab.simulator.staging import (
    flip,
    group,
    hosts,
    run_briskly_until,
    take_steps,
    unsealed,
    view,
)


def stale_member_is_saved(recovered=False):
    world = group("aaaaa")
    shelf, stale = Shelf(world), world.workers["w4"]
    world.cut(["w4"], world.workers)
    world.timeline.run(8)
    shelf.save(world.live())
    if recovered:
        world.recover([stale])
        world.timeline.run(1)
    shelf.save([stale])
    assert len({each.run for each in shelf.saved.values()}) == 1 + recovered


def recovered_run_overtakes():
    world = group("aaa")
    shelf = Shelf(world)
    shelf.save(world.live())
    world.kill("w1"), world.kill("w2")
    world.settle()
    shelf.save(world.live())


def run_diverges(in_tensor):
    world = group("aaa")
    shelf = Shelf(world)
    shelf.diverge(in_tensor)
    shelf.save(world.live())
    take_steps(world, 3)
    shelf.save(world.live())


def standby_is_promoted_as_it_is_outvoted():
    world = group("aaa", **unsealed())
    standby = world.join(Host("w3"), standby=True)
    world.timeline.run(3)
    world.fault("w3", "has a bit flipped")
    standby.flip_bit()
    step = standby.step  # It has given its root of this step already.
    run_briskly_until(world, lambda: standby.step > step)
    standby.promoted_by = events.AuditResult
    world.timeline.run(3)
    world.settle()
    assert standby.training and standby.life.pulls == 2


def drop_all_news(life):
    life.news.clear()


RULES = {
    "older": (stale_member_is_saved, ranking, "objection", lambda *_: ""),
    "foreign": (lambda: stale_member_is_saved(True), ranking, "objection", lambda *_: ""),
    "a former run is kept": (recovered_run_overtakes, production, "supersedes", lambda *_: True),
    "NaN tensor": (lambda: run_diverges(True), copies, "worst", lambda *_: 0),
    "NaN value": (lambda: run_diverges(False), ranking, "worst_values", lambda _: {}),
    "promotion": (standby_is_promoted_as_it_is_outvoted, LifeState, "forget_news", drop_all_news),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_story_holds_with_its_rule_and_the_checker_objects_without(rule, monkeypatch):
    story, owner, name, mutant = RULES[rule]
    story()
    monkeypatch.setattr(owner, name, mutant)
    with pytest.raises(Violation):
        story()


@pytest.mark.parametrize("stranded", [True, False])
def test_a_hidden_standby_needs_a_restart_only_if_every_member_that_it_knows_has_gone(stranded):
    world, standby = standby_that_missed_a_join()
    if stranded:
        world.leave("w0")
    world.timeline.run(2)
    assert standby.sidecar.status.stall_cause == "majority"
    world.settle()
    assert standby.lane.dead == stranded and world.workers["spare"].training


@pytest.mark.parametrize("ahead", [1, 2, 3, 6])
def test_a_survivor_needs_a_restart_only_if_it_is_over_two_steps_past_the_recovery(ahead):
    world = group("aaaaa")
    origin, survivor = world.workers["w4"], world.workers["w0"]
    world.cut(["w4"], world.workers)
    goal = origin.sidecar.node.view.step + ahead
    run_briskly_until(world, lambda: survivor.sidecar.node.view.step == goal)
    for name in ("w1", "w2", "w3"):
        world.kill(name)
    world.timeline.run(8)
    assert survivor.step - origin.step == ahead
    world.recover([origin])
    world.settle()
    assert survivor.lane.dead == (ahead > 2) and world.workers["w0"].training


@pytest.mark.parametrize("apart_s", [2, 100])
@pytest.mark.parametrize("regions", ["abc", "abcde"])
def test_survivors_that_find_each_other_before_the_origin_join_the_recovered_run(regions, apart_s):
    world = group(regions)
    take_steps(world, 5)
    for name in world.workers:
        world.cut([name], world.workers)
    world.timeline.run(4)
    world.recover(world.live(), "w0")
    world.timeline.run(1)
    world.heal()
    world.cut(["w0"], world.workers)
    world.timeline.run(apart_s)
    world.heal()
    world.timeline.run(20)
    assert {each.life.run for each in world.live()} == {world.workers["w0"].life.run}
    assert world.whole()


def test_two_runs_that_two_operators_have_recovered_are_both_saved():
    """Neither side of a partition can tell it from deaths."""
    world = group("aaa")
    former = world.workers["w0"].life.run
    world.kill("w0")
    world.cut(["w1"], ["w2"])
    world.timeline.run(5)
    for name in ("w1", "w2"):
        world.recover([world.workers[name]])
        world.timeline.run(1)
    world.heal()
    world.timeline.run(15)
    answers = {each.name: SimpleNamespace(group=each.sidecar.status) for each in world.live()}
    found = runs.to_save(answers, former)
    assert {each.id for each in found} == {each.life.run for each in world.live()}
    assert len(found) == 2 and all(each.dispute for each in found)


def senior_and_a_newcomer_against_two_juniors(senior_flips, seed=0):
    """Most voters die just after the newcomer has copied the step at which the states part."""
    juniors = [Host(f"j{n}", differs_at=None if senior_flips else 4) for n in range(2)]
    world = group([*hosts("aaaa"), *juniors, Host("last")], seed, **unsealed(20.0))
    take_steps(world, 4 - view(world).step)
    world.timeline.run(1)
    if senior_flips:
        flip(world, "w0")
    unreached = {*world.workers} - {"w0"} if senior_flips else ["j0", "j1"]
    world.cut(["new"], sorted(unreached))
    newcomer = world.join(Host("new"), ("w0", "w1", "w2"))
    run_briskly_until(world, lambda: newcomer.life.pulls)
    for name in ("w1", "w2", "w3", "last"):
        world.kill(name)
    lines = []
    world._tracer = lines.append
    world.settle()
    (question,) = (line for line in lines if "`--from NAME`" in line)
    assert "w0, new (only a copy) at step 4; j0, j1 at step 4" in question
    return question, world


def test_an_operator_is_advised_to_take_the_senior_if_two_proven_members_vouched_for_its_copy():
    question, world = senior_and_a_newcomer_against_two_juniors(senior_flips=False)
    assert "An audit would choose w0's." in question and not world.checker.truth.excuses


@pytest.mark.parametrize("seed", [0, 12])
def test_and_the_juniors_if_the_copy_only_repeats_the_senior(seed):
    question, _ = senior_and_a_newcomer_against_two_juniors(senior_flips=True, seed=seed)
    assert "An audit would choose j0's." in question


def test_a_proven_member_that_flips_after_its_last_check_does_not_beat_its_copy_unasked():
    world = group("aa")
    world.kill("w0")
    copy = world.join(Host("w0"), ("w1",))  # Under that name, it needs no second proven member.
    run_briskly_until(world, lambda: copy.sidecar.donor.held)
    world.timeline.run(8)
    flip(world, "w1")
    assert "none has a majority" in str(world.recover(world.live()))


@pytest.mark.parametrize("seed", range(6))
def test_holders_that_wake_with_a_majority_move_to_the_recovered_run(seed):
    world = group("a", seed)
    holders = [world.join(Host(name, stable=True), standby=True) for name in "pqr"]
    world.run_until(lambda: {*view(world).voters} == {*"pqr"}, "the holders get no votes")
    for name in "pq":
        world.pause(name, 30)
    world.timeline.run(15)
    assert not world.recover([world.workers["w0"], holders[2]])
    world.timeline.run(40)
    assert {each.node.context.run for each in holders} == {world.workers["w0"].node.context.run}
