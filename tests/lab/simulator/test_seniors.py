"""Junior members whose `apply` begins to differ while the longest-serving cannot be heard."""

import pytest

from swarmfill.group import events
from swarmfill.group.leader import jury
from swarmfill.group.leader.hearing import Hearing
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.truth import Truth
from swarmfill.lab.simulator.worker import Worker
from swarmfill.worker import effects
from swarmfill.worker.checking.credence import Credence
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    flip,
    group,
    next_step,
    run_briskly_until,
    take_steps,
    unsealed,
    view,
)

SENIORS, JUNIORS = ("w0", "w1"), ("j0", "j1", "j2")
PARTING_STEP = 12


def parted():
    """Returns while every worker is inside the `apply` at which the juniors begin to differ."""
    world = group([*map(Host, SENIORS), *(Host(n, differs_at=PARTING_STEP) for n in JUNIORS)])
    run_briskly_until(world, lambda: all(each.step == PARTING_STEP for each in world.live()))
    return world


def juniors_wait_for_two_seniors_that_hang():
    world = parted()
    for name in SENIORS:
        world.pause(name, 4.0, trainer_only=True)
    world.timeline.run(10)
    assert contributors(world, PARTING_STEP + 1) == {*SENIORS}
    assert not world.checker.truth.excuses


def silent_seniors_get_the_run_back(pause_s=6.0):
    """The juniors cannot tell this from two deaths, and take some steps. Only that is excused."""
    saved, perform = {}, Worker._perform

    def note_rescues(worker, effect):
        if isinstance(effect, effects.Rescue):
            assert worker.name not in saved
            saved[worker.name] = worker.step, worker.state
        return perform(worker, effect)

    def has_spoken(truth, view, worker):
        return not world.troubled(worker.name) and strictly(truth, view, worker)

    world, strictly = parted(), Truth.has_spoken
    seniors, juniors = ([world.workers[n] for n in names] for names in (SENIORS, JUNIORS))
    right = seniors[0].state
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Worker, "_perform", note_rescues)
        patch.setattr(Truth, "has_spoken", has_spoken)
        for name in SENIORS:
            world.pause(name, pause_s)
        world.run_until(lambda: all(each.lane.dead for each in juniors), "the juniors train on")
        world.settle()
    assert contributors(world, PARTING_STEP + 1) == {*JUNIORS}
    assert saved == dict.fromkeys(SENIORS, (PARTING_STEP, right))
    assert [(each.training, each.life.pulls) for each in seniors] == [(True, 0), (True, 1)]
    assert not world.checker.recoveries


def an_audit_waits_for_a_copy_that_is_catching_up():
    """Over its slow link, the standby needs longer to replay than a silent one is waited for."""
    hosts = [Host("w0"), *(Host(name, differs_at=40) for name in JUNIORS[:2])]
    world = group(hosts, update_bytes=400_000)
    world.fault("spare", "has a slow link")
    world.join(Host("spare", gbps=0.012), standby=True)
    run_briskly_until(world, lambda: view(world).step == 24)
    world.pause("spare", 6.0)
    juniors = [world.workers[name] for name in JUNIORS[:2]]
    world.run_until(lambda: all(each.lane.dead for each in juniors), "the juniors train on")
    assert not world.checker.truth.excuses and not world.workers["w0"].life.pulls


@pytest.mark.parametrize("pause_s", [1.9, 3.0, 20.0])
def test_silent_seniors_get_the_run_back_whether_or_not_they_were_dropped(pause_s):
    silent_seniors_get_the_run_back(pause_s)


@pytest.mark.parametrize("patience_s", [0.0, 3.0])
def test_seniors_that_hang_until_they_are_dropped_get_the_run_back(patience_s):
    """With patience, the second is dropped by a later record than the first."""
    world = parted()
    world.workers["w1"].tell(events.Patience(patience_s))
    seniors, juniors = ([world.workers[n] for n in names] for names in (SENIORS, JUNIORS))
    for name in SENIORS:
        world.pause(name, 6.0 + patience_s, trainer_only=True)
    world.timeline.run(10 + patience_s)
    assert all(each.lane.dead for each in juniors) and all(each.training for each in seniors)


@pytest.mark.parametrize(
    ("story", "owner", "name", "mutant"),
    [
        (juniors_wait_for_two_seniors_that_hang, jury, "_has_two_seniors", lambda *_: False),
        (silent_seniors_get_the_run_back, jury, "_former_place", lambda *_: float("inf")),
        (silent_seniors_get_the_run_back, Credence, "parts_from", lambda *_: False),
        (an_audit_waits_for_a_copy_that_is_catching_up, Hearing, "_still_s", lambda _: 1e9),
    ],
)
def test_a_story_needs_its_rule(story, owner, name, mutant):
    assert_needs_its_rule(story, owner, name, mutant)


def test_juniors_wait_for_a_silent_senior_if_a_newcomer_contradicts_them():
    """The newcomer has no say yet, but together with the senior it shows two programs."""
    world = group([Host("w0"), *(Host(f"j{n}", differs_at=8) for n in range(3))], step_s=1.5)
    run_briskly_until(world, lambda: view(world).step == 7)
    newcomer = world.join(Host("new"))
    run_briskly_until(world, lambda: all(each.step == 8 for each in world.live()))
    assert not newcomer.proven and not newcomer.corrupt
    world.timeline.run(0.8)
    world.pause("w0", 1.9)
    take_steps(world, 1)
    world.timeline.run(0.1)
    assert contributors(world, 9) == {"w0", "new"} and not world.checker.truth.excuses


def test_a_flipped_senior_that_missed_its_audit_beside_another_does_not_inherit_the_run():
    world = group("aaaaa", **unsealed())
    spare = world.join(Host("spare"), standby=True)
    world.timeline.run(3)
    next_step(world)
    flip(world, "w0")
    world.pause("w0", 4.5, trainer_only=True)
    world.kill("w1")
    next_step(world)
    for name in ("w2", "w3", "w4"):
        world.leave(name)
    world.timeline.run(30)
    assert spare.training and world.workers["w0"].life.pulls == 1


def parting_while_the_seniors_are_away(monkeypatch, pause_s, **job):
    """The juniors begin to differ just after the two were dropped. Gives what `w0` asked for."""
    asked, perform = [], Worker._perform

    def note(worker, effect):
        if worker is senior:
            asked.append((type(effect), worker.step))
        return perform(worker, effect)

    world = group([*map(Host, SENIORS), *(Host(n, differs_at=20) for n in JUNIORS)], **job)
    run_briskly_until(world, lambda: all(each.step == PARTING_STEP for each in world.live()))
    senior = world.workers["w0"]
    monkeypatch.setattr(Worker, "_perform", note)
    for name in SENIORS:
        world.pause(name, pause_s)
    world.timeline.run(pause_s + 10)
    return asked


def test_a_senior_with_a_large_state_saves_it_at_the_first_spot_that_differs(monkeypatch):
    asked = parting_while_the_seniors_are_away(monkeypatch, 15.0, hash_s=0.04)
    (step,) = (step for kind, step in asked if kind is effects.Rescue)
    assert 20 <= step <= 26  # One turn of spots takes five or six steps.


def test_a_senior_that_has_to_pull_keeps_its_old_state_until_its_apply_has_matched(monkeypatch):
    asked = parting_while_the_seniors_are_away(monkeypatch, 15.0, log_steps=4, transfer_s=0.05)
    kinds = [kind for kind, _ in asked]
    assert effects.Apply in kinds[kinds.index(effects.Pull) : kinds.index(effects.Discard)]
