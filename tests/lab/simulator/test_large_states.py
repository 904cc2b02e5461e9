"""A state is checked at every step, however long it takes to hash."""

import pytest

from swarmfill.group.context import Context
from swarmfill.group.events import Contribute
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.worker import Worker, _Sleep
from swarmfill.worker import effects
from swarmfill.worker.checking.self_check import SelfCheck
from tests.lab.simulator.staging import (
    LAB,
    assert_needs_its_rule,
    at_rest,
    contributors,
    flip_at,
    gaps_s,
    group,
    is_clean,
    joined,
    listen,
    next_step,
    run_briskly_until,
    take_steps,
    view,
)


def large_group(regions="aaa", **job):
    world = group(regions, hash_s=0.25, **job)
    take_steps(world, 6)
    return world


@pytest.mark.parametrize("place", range(4))
@pytest.mark.parametrize(("regions", "name"), [("aaa", "w0"), ("aab", "w2"), ("aa", "w0")])
def test_no_gradient_counts_after_a_bit_flips(regions, name, place):
    def story():
        at_rest(world := large_group(regions))
        pulls, step = world.workers[name].life.pulls, view(world).step
        flip_at(world, name, place)
        world.timeline.run(3)
        assert name not in contributors(world, step + 1)
        assert world.workers[name].life.pulls == pulls + 1 and is_clean(world)

    assert_needs_its_rule(story, SelfCheck, "inspect", lambda _: iter(()))


def test_the_only_proven_members_flip_does_not_beat_a_newcomer():
    world = large_group("a", step_s=1.5)
    (newcomer,) = joined(world, "a", proven=False)
    at_rest(world)
    flip_at(world, "w0", 0)
    world.timeline.run(5)
    assert newcomer.training and is_clean(world)


def test_a_flip_beside_a_hung_senior_stops_steps_for_under_three_seconds():
    at_rest(world := group("aaaa", hash_s=0.04))
    take_steps(world, 4)
    at_rest(world)
    steps = len(world.checker.step_times)
    world.pause(view(world).proven_members[0], 30, trainer_only=True)
    flip_at(world, view(world).proven_members[1], 0)
    take_steps(world, 3)
    assert max(gaps_s(world, steps - 1)) < 3


@pytest.mark.parametrize("step_s", [6.0, 9.0])
def test_a_join_that_hears_only_a_flipped_member_does_not_return_its_state(step_s):
    at_rest(world := large_group(LAB[:2], step_s=step_s, transfer_s=0.05))
    flip_at(world, "w0", 0)
    joiner = world.join(Host("out"), ["w0"])
    run_briskly_until(world, lambda: joiner.life.pulls)
    world.cut(["w0"], ["w1"])
    world.timeline.run(3.5)
    world.heal()
    run_briskly_until(world, lambda: joiner.join_s)
    assert not joiner.corrupt and not world.checker.truth.excuses


def test_a_newcomer_earns_its_seat():
    world = large_group()
    world.join(Host("w3"))
    run_briskly_until(world, lambda: "w3" in view(world).members)
    take_steps(world, 4)
    assert "w3" in view(world).proven_members and "w3" in contributors(world, view(world).step - 1)


def test_a_standby_is_proven_and_then_ranked_at_once():
    world = large_group()
    spare = world.join(Host("s"), standby=True)
    world.timeline.run(3)
    assert spare.proven
    next_step(world)
    spare.promote()
    next_step(world)
    assert "s" in view(world).ranked


@pytest.mark.parametrize("late_s", [0.0, 12.0])
def test_a_standbys_flip_is_repaired(late_s):
    world = large_group()
    spare = world.join(Host("s"), standby=True)
    world.timeline.run(3)
    if late_s:
        world.pause("s", late_s, trainer_only=True)
        run_briskly_until(world, lambda: spare.life.backlog > 1 and not spare.life.check.root)
    flip_at(world, "s", 2)
    world.timeline.run(3)
    assert spare.life.pulls == 2 and not spare.corrupt


@pytest.mark.parametrize("standby", [False, True])
def test_a_worker_that_is_behind_does_not_hash_every_step(monkeypatch, standby):
    world = large_group("a", part_bytes=(1 << 18,) * 6)
    hashes, perform = [], Worker._perform
    spare = world.join(Host("s"), standby=standby)
    if standby:
        world.timeline.run(3)
    else:  # Its last check has passed, and the updates pile up before it hears that.
        accept = spare.life._verifying.accept_copy

        def late():
            yield _Sleep(12.0)
            yield from accept()

        spare.life._verifying.accept_copy = late
        run_briskly_until(world, lambda: spare.life.is_cleared)
    world.pause("s", 12.0, trainer_only=True)

    def count(worker, effect):
        if worker is spare and isinstance(effect, effects.Hash | effects.Seal | effects.Inspect):
            hashes.append(effect)
        return perform(worker, effect)

    monkeypatch.setattr(Worker, "_perform", count)
    goal = spare.step + 30
    run_briskly_until(world, lambda: spare.step >= goal)
    assert 4 <= len(hashes) < 15


@pytest.mark.parametrize("waits", range(4))
def test_no_gradient_of_a_newcomer_with_another_apply_counts(waits, monkeypatch):
    world, states, tell = large_group(part_bytes=(1 << 18,) * 6), {}, Worker.tell

    def note(worker, command):
        if worker.name == "w3" and isinstance(command, Contribute):
            states[command.step] = worker.state
        tell(worker, command)

    monkeypatch.setattr(Worker, "tell", note)
    take_steps(world, 8 * waits)
    world.fault("w3", "has another apply")
    misbuilt = world.join(Host("w3", defect="apply"))
    world.run_until(lambda: misbuilt.lane.dead, "it was not stopped")
    take_steps(world, 2)
    run = world.checker.runs[view(world).run]
    wrong = [step for step, state in states.items() if not run.is_right(step, state)]
    assert wrong and not any("w3" in contributors(world, step + 1) for step in wrong)


@pytest.mark.parametrize("stable", [False, True])
def test_a_standby_that_hangs_through_the_audit_of_its_flip_is_heard_later(stable):
    world = large_group("a", seals=False)
    world.join(Host("spare", stable=stable), standby=True)
    take_steps(world, 20)
    flip_at(world, "spare", 0)
    world.pause("spare", 7.0, trainer_only=True)
    said = listen(world)
    world.timeline.run(60)
    assert "spare" in said("none has a majority" if stable else "differs at step")
    world.settle()


def assert_a_flip_is_left_out_after_the_proposers_death(world):
    world.kill(view(world).proposer, silent=True)
    next_step(world)
    step = view(world).step
    world.timeline.run(0.05)
    flip_at(world, "w3", 0)
    take_steps(world, 3)
    assert "w3" not in contributors(world, step + 1)


def test_a_new_proposer_that_has_just_caught_up_skips_no_audit(monkeypatch):
    world = group("aaaa")
    take_steps(world, 8)
    next_step(world)
    world.timeline.run(0.05)
    # A worker that has learned two steps at once has timed the last one so.
    instant = property(lambda _: 0.0, lambda *_: None)
    monkeypatch.setattr(Context, "last_step_s", instant, raising=False)
    assert_a_flip_is_left_out_after_the_proposers_death(world)


def test_the_step_after_a_new_proposers_first_is_audited():
    world = group("aaaa")  # A hash takes a quarter of a percent of a step.
    take_steps(world, 8)
    next_step(world)
    world.timeline.run(0.05)
    assert_a_flip_is_left_out_after_the_proposers_death(world)


@pytest.mark.parametrize("seed", range(4))
def test_a_joiner_hashes_its_state_once_and_then_only_around_each_update(monkeypatch, seed):
    world, looks, inspect = group("abc", seed, part_bytes=(1 << 16,) * 4), [], SelfCheck.inspect
    take_steps(world, 3)
    world.timeline.run(seed / 10)
    joiner = world.join(Host("new", "b"))

    def counted(check):
        if check is joiner.life.check and joiner.life.is_joining:
            looks.append(joiner.life.step)
        return inspect(check)

    monkeypatch.setattr(SelfCheck, "inspect", counted)
    world.run_until(lambda: joiner.join_s, "it did not join")
    assert len(looks) <= joiner.life.step - joiner.pulls.pulled.step + 1
    assert len(looks) == len({*looks})
