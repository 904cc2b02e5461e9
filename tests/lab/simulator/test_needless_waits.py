"""Workers that were stopped, or left waiting, although the facts were at hand."""

from swarmfill.group import events
from swarmfill.lab.simulator.model import Host, root_of
from swarmfill.transfer.fetch.swarm import SwarmPlanner
from swarmfill.worker import effects
from swarmfill.worker.life.verifying import Verifying
from tests.lab.simulator.staging import (
    at_rest,
    flip,
    flip_in_apply,
    gaps_s,
    group,
    hosts,
    keeps_its_first_state,
    listen,
    next_step,
    run_briskly_until,
    slow_step,
    take_steps,
    view,
)
from tests.lab.simulator.swarms import Refill


def test_a_witness_whose_state_has_changed_puts_no_copy_in_dispute():
    world = group("a", transfer_s=1.5)
    take_steps(world, 3)
    joiner, said = world.join(Host("new")), listen(world)
    perform, tell = joiner.pulls.perform, joiner.tell

    def admit_after_a_step(command):
        joiner.lane.later(0.5, tell, command) if command == events.Admit() else tell(command)

    def flip_the_witness(effect, then):
        if isinstance(effect, effects.Witness) and joiner.life.member and not world.checker.flipped:
            world.pause("w0", 2.0, trainer_only=True)
            flip(world, "w0")
        perform(effect, then)

    joiner.pulls.perform, joiner.tell = flip_the_witness, admit_after_a_step
    run_briskly_until(world, lambda: world.checker.flipped)
    world.timeline.run(1)
    world.leave("w0")
    take_steps(world, 3)
    assert not said("fails") and keeps_its_first_state(world)


def test_holders_that_agree_go_on_although_a_witness_that_has_left_differed():
    world = group("aaa")
    standbys = [world.join(Host(name, stable=True), standby=True) for name in "st"]
    take_steps(world, 12)
    at_rest(world)
    said = listen(world)
    for each in standbys:
        each.life.verification.disputes = True
        each.tell(each.life._auditing._root_report)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    world.timeline.run(90)
    assert len(view(world).roots.by) > 1 and not said("fails")
    assert not any(each.life.verification.disputes for each in standbys)


def test_an_unheard_copy_of_an_outvoted_donors_flip_is_given_up(monkeypatch):
    """It has passed for verified, and the audit has only one word against its donor's seal."""
    world = group("a", transfer_s=0.05)
    take_steps(world, 3)
    slow_step(world)
    world.fault("the joiners", "come in crowds")
    first = [world.join(each, ["w0"]) for each in hosts("aa", 1)]
    run_briskly_until(world, lambda: all(each.life.member for each in first))
    flip(world, "w0")
    monkeypatch.setattr(Verifying, "_has_its_donors_seal", unanswered)
    monkeypatch.setattr(world.checker, "_check_second", lambda *_: None)
    late, said = world.join(Host("late"), ["w0"]), listen(world)
    run_briskly_until(world, lambda: late.life.is_verified)
    root = root_of(first[0].state)
    late._post(events.AuditResult(late.step, root, "w1", (), ("w0",), None, ("w1",)), None)
    world.timeline.run(0.1)
    assert said("pulls") == ["late", "late"]
    world.run_until(lambda: said("fails") or late.training, "it did not join")
    assert not (said("fails") or late.corrupt)


def unanswered(*_):
    yield from ()
    return True


def test_a_dropped_worker_that_the_leader_cannot_hear_gives_up_its_dispute():
    world = group("aaaa")
    take_steps(world, 5)
    dropped, tell = world.workers["w3"], world.workers["w3"].tell
    world.pause("w3", 15, trainer_only=True)
    unheard = events.RootReport | events.Admit
    dropped.tell = lambda command: isinstance(command, unheard) or tell(command)
    world.timeline.run(18)
    assert "w3" not in view(world).members and not dropped.life.member
    flip_in_apply(world, "w3")
    world.run_until(lambda: dropped.life.verification.disputes, "it did not dispute")
    world.run_until(lambda: not dropped.corrupt, "it was never repaired")


def test_a_joiner_that_is_too_late_for_the_updates_waits_for_no_member_that_has_left():
    world = group("aaa", log_steps=1, transfer_s=1.5)
    take_steps(world, 3)
    next_step(world)
    joiner, said = world.join(Host("new"), ("w1", "w2", "w0")), listen(world)
    follow, sources = joiner._follow, ("w1", "w2", "w0")
    joiner._follow = lambda run, step, _: follow(run, step - 2 * (not said("Behind")), sources)
    world.leave("w0")
    world.fault("new", "asks for updates that are no longer kept")
    world.timeline.run(2)
    assert said("Behind")


def test_what_only_a_peer_that_was_given_up_holds_is_imported_at_once(monkeypatch):
    refill = Refill(monkeypatch, 0, part_bytes=(1 << 17, 1 << 20))
    world, begin = refill.world, SwarmPlanner.__init__
    standby = world.join(Host("spare", "z"), refill.members, standby=True)
    world.run_until(lambda: standby.sidecar.donor.held, "it did not stand by")
    world.timeline.run(1)

    def after_two_failures(planner, *arguments):
        begin(planner, *arguments)
        planner._failures["spare", 2] = 2

    waits = []
    monkeypatch.setattr(SwarmPlanner, "__init__", after_two_failures)
    monkeypatch.setattr(SwarmPlanner, "_is_late", lambda _, part, __: waits.append(part) or True)
    refill.finish([world.join(Host("new", "z"), ["spare"])])
    assert 2 not in waits


def test_a_member_that_gave_up_a_copy_after_it_had_caught_up_is_not_waited_for():
    world = group("aaa")
    take_steps(world, 3)
    at_rest(world)
    sidecar, now, steps = world.workers["w2"].sidecar, view(world), len(world.checker.step_times)
    world.pause("w2", 30, trainer_only=True)
    sidecar.submit(events.Reloading())
    sidecar.submit(events.Applied(now.step))
    sidecar.submit(events.Stranded(now.run, now.step - 1))
    take_steps(world, 1)
    assert max(gaps_s(world, steps - 1)) < 1
