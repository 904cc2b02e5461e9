"""Junior members whose `apply` begins to differ while the longest-serving cannot be heard."""

import re

import pytest

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.group.catchup.delivery import Delivery
from swarmfill.group.leader import selecting
from swarmfill.group.leader.root_collector import RootCollector
from swarmfill.group.log.records import View
from swarmfill.lab.simulator.doubts import Doubt
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.worker import Worker
from swarmfill.roots import rule
from swarmfill.worker import effects
from swarmfill.worker.checking.verification import VerificationStatus
from swarmfill.worker.life.state import LifeState
from tests.lab.simulator.staging import (
    assert_needs_its_rule,
    contributors,
    flip,
    group,
    is_clean,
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


def ends_safely(world, silence):
    """Every worker stops and names the juniors, and each senior has first saved its own state."""
    saved, errors, perform = {}, {}, Worker._perform

    def note_rescues(worker, effect):
        if isinstance(effect, effects.Rescue):
            saved.setdefault(worker.name, (worker.step, worker.state))
        return perform(worker, effect)

    def fail_for_good(worker, error):
        world.checker.stopped(worker, error)
        errors[worker.name] = str(error)
        worker.terminate()

    right = world.workers["w0"].state
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Worker, "_perform", note_rescues)
        patch.setattr(world, "failed", fail_for_good)
        silence()
        world.run_until(lambda: not world.live(), "somebody trains on")
    assert saved == dict.fromkeys(SENIORS, (PARTING_STEP, right))
    assert all("another program" in errors[name] for name in JUNIORS)
    named = f"At step {PARTING_STEP}, .*j0.* ran another program than w. and w."
    assert any(re.search(named, errors[name]) for name in SENIORS)


def silent_seniors_stop_the_run(pauses_s=(6.0, 6.0)):
    """The juniors cannot tell this from two deaths, and take some steps."""
    world = parted()
    ends_safely(world, lambda: [*map(world.pause, SENIORS, pauses_s)])
    assert contributors(world, PARTING_STEP + 1) == {*JUNIORS}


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


@pytest.mark.parametrize("pauses_s", [(1.9, 1.9), (3, 3), (20, 20), (1.9, 20), (20, 3)])
def test_silent_seniors_stop_the_run_whenever_each_of_them_returns(pauses_s):
    silent_seniors_stop_the_run(pauses_s)


@pytest.mark.parametrize(("patience_s", "hang_s"), [(0.0, 6.0), (3.0, 9.0), (3.0, 15.0)])
def test_seniors_that_hang_until_they_are_dropped_stop_the_run(patience_s, hang_s):
    """With patience, the second is dropped by a later record than the first."""
    world = parted()
    world.workers["w1"].tell(events.Patience(patience_s))
    ends_safely(world, lambda: [world.pause(name, hang_s, trainer_only=True) for name in SENIORS])


def walled_apart():
    """The two sides are behind different NATs, and meet only through `door`."""
    seniors = (Host(name, "x", nat="x") for name in SENIORS)
    juniors = (Host(name, "y", nat="y", differs_at=40) for name in JUNIORS)
    world = group([Host("door")])
    for host in (*seniors, *juniors):
        world.join(host)
        world.run_until(world.whole, "it has not joined")
    return world


def test_seniors_that_the_last_open_member_leaves_behind_a_nat_are_as_silent_as_dead_ones():
    world = walled_apart()
    run_briskly_until(world, lambda: view(world).step == 39)
    world.leave("door")
    world.run_until(lambda: view(world).step > 40, "the juniors have stopped")
    assert contributors(world, 41) == {*JUNIORS}
    assert world.checker.truth.excuses[0].doubt is Doubt.SILENT


def test_a_nat_excuses_nothing_while_an_open_worker_lives():
    world = walled_apart()
    assert world.checker.truth._linked_with(["j0"]) == {"door", *SENIORS, *JUNIORS}
    world.kill("door")
    assert world.checker.truth._linked_with(["j0"]) == {*JUNIORS}


def test_a_senior_that_returns_alone_is_named_in_every_log(caplog):
    """Its state cannot be told from a flipped bit, so it stops nobody. The judge wants its file."""
    world = parted()
    juniors = [world.workers[name] for name in JUNIORS]
    for name in SENIORS:
        world.pause(name, 6.0)
    world.timeline.run(5)
    world.kill("w1")
    world.timeline.run(10)
    assert caplog.text.count(f"w0 held another state at step {PARTING_STEP} than j") >= len(JUNIORS)
    assert all(each.training for each in juniors)


def test_two_silent_seniors_whose_bits_flip_apart_are_repaired():
    world = group("aaaaa", **unsealed())
    take_steps(world, 8)
    seniors = [world.workers[name] for name in view(world).proven_members[:2]]
    for place, senior in enumerate(seniors):
        senior.flip_in_apply(place)
    run_briskly_until(world, lambda: all(each.flips for each in seniors))
    for senior in seniors:
        world.pause(senior.name, 6.0)
    world.timeline.run(15)
    assert len(view(world).dissents) == 2 and all(each.training for each in seniors)
    assert is_clean(world)


@pytest.mark.parametrize(
    ("story", "owner", "name", "mutant"),
    [
        (juniors_wait_for_two_seniors_that_hang, selecting, "_has_two_seniors", lambda *_: False),
        (silent_seniors_stop_the_run, View, "split", ()),
        (silent_seniors_stop_the_run, VerificationStatus, "parts_from", lambda *_: False),
        (an_audit_waits_for_a_copy_that_is_catching_up, RootCollector, "_still_s", lambda _: 1e9),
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
    return asked, view(world)


def test_a_senior_with_a_large_state_saves_it_at_the_first_step_that_differs(monkeypatch):
    asked, last = parting_while_the_seniors_are_away(monkeypatch, 15.0, hash_s=0.04)
    (step,) = (step for kind, step in asked if kind is effects.Rescue)
    assert step == 20
    assert {each.name for each in last.split} == {*SENIORS} and not last.members


def test_a_senior_that_has_to_pull_keeps_its_old_state_until_its_apply_has_matched(monkeypatch):
    asked, _ = parting_while_the_seniors_are_away(monkeypatch, 15.0, log_steps=4, transfer_s=0.05)
    kinds = [kind for kind, _ in asked]
    assert effects.Apply in kinds[kinds.index(effects.Pull) : kinds.index(effects.Discard)]


def a_restarted_junior_is_not_stopped_by_the_audit_result_on_its_predecessor():
    """It follows from that step, as it would after a pull from juniors that lag."""
    world = parted()
    world.fault("juniors", "run another program")
    audit_results, noticed = [], Worker._noticed

    def note(worker, notice):
        if worker.serial > 5 and isinstance(notice, events.AuditResult) and notice.against:
            audit_results.append(notice)
        noticed(worker, notice)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Worker, "_noticed", note)
        next_step(world)
        restarted = world.join(Host("j0"), ["w0"])
        restarted.tell(events.Follow(view(world).run, PARTING_STEP, ("w0",), 1 << 20))
        restarted.lane.stop(1.0)
        world.timeline.run(0.9)
    assert [{*each.against} for each in audit_results] == [{"j1", "j2"}]


def test_an_audit_result_does_not_stop_a_restarted_worker_of_the_same_name():
    story = a_restarted_junior_is_not_stopped_by_the_audit_result_on_its_predecessor
    assert_needs_its_rule(
        story, Delivery, "_without_namesake", lambda _, audit_result: audit_result
    )


def test_a_worker_in_mid_repair_stops_with_the_others():
    def story():
        world = parted()
        for name in SENIORS:
            world.pause(name, 6.0)
        world.timeline.run(4.5)
        world.workers["j2"].pulls.perform = lambda _, resume: world.timeline.later(
            0.1, resume, JoinRefused("no donor has room")
        )
        flip(world, "j2")
        errors = {}
        world.failed = lambda worker, error: errors.update({worker: error}) or worker.terminate()
        world.run_until(lambda: not world.live(), "it waits for a donor for ever")
        assert "another program" in str(errors[world.workers["j2"]])

    assert_needs_its_rule(story, LifeState, "require_run", lambda _: None)


def test_newcomers_that_have_matched_on_empty_steps_outvote_a_flip_in_another_such_step():
    def story():
        world = group("a")
        founder = world.workers["w0"]
        world.fault("everybody", "gives gradients that are not finite")
        founder.defect = "nan"
        take_steps(world, 2)
        newcomers = [world.join(Host(name, defect="nan")) for name in JUNIORS]
        take_steps(world, 8)
        assert not any(each.proven for each in newcomers)
        founder.flip_in_apply()
        world.timeline.run(8)
        assert founder.life.pulls == 1 and is_clean(world)

    assert_needs_its_rule(story, rule, "_has_say", lambda step, claim: claim.proven)
