"""A large state is checked a scrub range at a time, and each rule for that has a story that needs
it."""

import pytest

from swarmfill.group.context import Context
from swarmfill.group.events import AUDIT_SHARE, FULL_PASS
from swarmfill.group.leader import scrub
from swarmfill.lab.simulator import model
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from swarmfill.worker.checking import scrubbing
from swarmfill.worker.checking.verification import VerificationStatus
from tests.lab.simulator.staging import (
    contributors,
    group,
    listen,
    next_step,
    run_briskly_until,
    take_steps,
    view,
)

HASH_S = 0.25
TURN_S = HASH_S / AUDIT_SHARE


def large_group(regions="aaa", **job):
    world = group(regions, hash_s=HASH_S, **job)
    take_steps(world, 6)
    return world


def views_since(world, first):
    return [each for at, each in world.checker.runs[first.run].views.items() if at > first.index]


def flip(world, name, place):
    world.fault(name, "has a bit flipped")
    world.workers[name].flip_bit(place)


def test_the_state_is_covered_as_often_as_by_whole_audits_and_no_step_hashes_much():
    world = large_group("aab")
    first = view(world)
    world.timeline.run(4 * TURN_S + 1)
    views = views_since(world, first)
    assert view(world).scrub_range.start - first.scrub_range.start >= 4 * FULL_PASS
    assert not any(each.audited for each in views)
    assert (
        max(each.scrub_range.width for each in views) / FULL_PASS * HASH_S < 1.1 * AUDIT_SHARE * 0.4
    )
    assert len(view(world).peaks) == min(len(first.peaks) + 4, 8)


def test_a_state_whose_every_scrub_range_is_dear_is_audited_whole_now_and_then():
    world = large_group(setup_s=HASH_S)
    first = view(world)
    world.timeline.run(4 * TURN_S + 2)
    views = views_since(world, first)
    assert sum(each.audited for each in views) == 4 and not any(
        each.scrub_range.width for each in views
    )


def test_a_newcomer_earns_its_seat_with_no_whole_audit():
    world = large_group()
    first = view(world)
    world.join(Host("w3"))
    run_briskly_until(world, lambda: "w3" in view(world).members)
    take_steps(world, 7)
    assert "w3" in view(world).proven_members and "w3" in contributors(world, view(world).step - 1)
    assert not any(each.audited for each in views_since(world, first))


def test_a_standby_is_proven_by_a_turn_and_then_ranked_at_once():
    world = large_group()
    spare, first = world.join(Host("s"), standby=True), view(world)
    world.timeline.run(TURN_S + 3)
    assert spare.proven
    next_step(world)
    spare.promote()
    next_step(world)
    assert "s" in view(world).ranked
    take_steps(world, 2)
    assert not any(each.audited for each in views_since(world, first))


@pytest.mark.parametrize("place", range(4))
@pytest.mark.parametrize("name", ["w0", "w2"])
def test_a_members_flipped_bit_is_repaired_within_a_turn(name, place):
    world = large_group()
    pulls = world.workers[name].life.pulls
    flip(world, name, place)
    world.timeline.run(TURN_S + 2)
    assert world.workers[name].life.pulls == pulls + 1 and not world.checker.truth.excuses


def member_flips():
    world = large_group()
    flip(world, "w1", 2)
    world.timeline.run(TURN_S + 2)
    assert not world.workers["w1"].corrupt


def standby_flips():
    world = large_group()
    spare = world.join(Host("s"), standby=True)
    world.timeline.run(3)
    flip(world, "s", 2)
    world.timeline.run(TURN_S + 3)
    assert spare.life.pulls == 2 and not spare.corrupt


def newcomers_have_another_apply():
    """Each is wrong in one block, and joins at another point of the turn."""
    for waits in range(4):
        world = large_group(part_bytes=(1 << 18,) * 6)
        take_steps(world, 8 * waits)
        first = view(world)
        world.fault("w3", "has another apply")
        misbuilt = world.join(Host("w3", defect="apply"))
        world.run_until(lambda worker=misbuilt: worker.lane.dead, "it was not stopped")
        take_steps(world, 2)
        run = world.checker.runs[first.run]
        for (_, name, step), state in world.checker._scrub_ranges._states.items():
            if name == "w3" and not run.is_right(step, state):
                assert name not in contributors(world, step + 1)


def senior_proven_members_are_late():
    world = large_group("aaaaa")
    next_step(world)
    first = view(world)
    for name in ("w0", "w1"):
        world.pause(name, 4.0, trainer_only=True)
    next_step(world)
    assert view(world).scrub_range.start == first.scrub_range.start


def any_root(_, total):
    return next((kind.root for kind in total.kinds()), b"")


def without_comparing(monkeypatch):
    monkeypatch.setattr(scrubbing.Scrubbing, "compare", lambda *_: iter(()))


def with_one_scrub_range_for_a_turn(monkeypatch):
    monkeypatch.setattr(scrubbing, "FULL_PASS", 1)
    monkeypatch.setattr(VerificationStatus, "is_unchecked", lambda *_: False)


RULES = {
    "scrub ranges cover the state": (
        member_flips,
        lambda patch: patch.setattr(model, "covers", lambda *_: False),
    ),
    "a standby compares its own": (standby_flips, without_comparing),
    "a newcomer waits for a turn": (newcomers_have_another_apply, with_one_scrub_range_for_a_turn),
    "a scrub range needs the seniors": (
        senior_proven_members_are_late,
        lambda patch: patch.setattr(scrub.ScrubPlanner, "_agreed_root", any_root),
    ),
}


@pytest.mark.parametrize("rule", RULES)
def test_the_story_holds_with_its_rule_and_fails_without(rule, monkeypatch):
    story, remove = RULES[rule]
    story()
    remove(monkeypatch)
    with pytest.raises((Violation, AssertionError)):
        story()


def test_the_checker_objects_to_a_wrong_state_that_outlasts_a_turn(monkeypatch):
    monkeypatch.setattr(model, "covers", lambda *_: False)
    with pytest.raises(Violation, match="whole turn"):
        member_flips()


@pytest.mark.parametrize("stable", [False, True])
def test_a_standby_that_hangs_through_the_audit_that_it_asked_for_asks_again(stable):
    world = large_group("a")
    standby = world.join(Host("spare", stable=stable), standby=True)
    take_steps(world, 20)
    flip(world, "spare", 0)
    run_briskly_until(world, lambda: standby.life.verification.disputes)
    world.pause("spare", 7.0, trainer_only=True)
    said = listen(world)
    world.timeline.run(60)
    assert "spare" in said("none has a majority" if stable else "differs at step")
    world.settle()


def test_a_new_proposer_that_has_just_caught_up_skips_no_audit(monkeypatch):
    world = group("aaaa")
    take_steps(world, 8)
    next_step(world)
    world.timeline.run(0.05)
    # A worker that has learned two steps at once has timed the last one so.
    instant = property(lambda _: 0.0, lambda *_: None)
    monkeypatch.setattr(Context, "last_step_s", instant, raising=False)
    world.kill(view(world).proposer, silent=True)
    next_step(world)
    step = view(world).step
    world.timeline.run(0.05)
    flip(world, "w3", 0)
    take_steps(world, 3)
    assert "w3" not in contributors(world, step + 1)


def test_the_step_after_a_new_proposers_first_is_audited():
    world = group("aaaa")  # A hash takes a quarter of a percent of a step.
    take_steps(world, 8)
    next_step(world)
    world.timeline.run(0.05)
    world.kill(view(world).proposer, silent=True)
    next_step(world)
    step = view(world).step
    world.timeline.run(0.05)
    flip(world, "w3", 0)
    take_steps(world, 3)
    assert "w3" not in contributors(world, step + 1)
