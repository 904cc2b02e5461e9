"""Stories that the judge once got wrong."""

import pytest

from swarmfill.errors import NotReproducible
from swarmfill.lab.simulator.doubts import Doubt
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.staging import (
    GUARDED,
    at_rest,
    flip,
    flip_at,
    flip_in_apply,
    group,
    hosts,
    listen,
    next_step,
    run_briskly_until,
    take_steps,
)


def test_a_wrong_copy_that_a_second_flip_makes_right_is_repaired_like_any_change():
    world = group("a", step_s=1.5)
    at_rest(world)
    flip_in_apply(world, "w0")  # Nobody can contradict it, so the run will go on from it.
    joiner = world.join(Host("w1"))
    run_briskly_until(world, lambda: joiner.sidecar.donor.held)
    flip(world, "w1")
    assert joiner.state == world.checker.truth._wronged[1]
    take_steps(world, 3)
    assert joiner.life.pulls == 2
    world.settle()


def test_a_leaver_whose_root_lost_an_audit_was_not_stopped():
    world = group([Host("founder")], step_s=0.0)
    earlier = world.join(Host("earlier"))  # The judge took it for the holder of the losing root.
    world.settle()
    flip(world, earlier.name)
    world.settle()
    world.leave(earlier.name)
    take_steps(world, 3)
    for host in (Host("w0", compute_s=1.2), Host("w1"), Host("w2", compute_s=0.05)):
        world.join(host)
        world.settle()
    world.leave("founder")
    take_steps(world, 3)
    flip_in_apply(world, "w0")
    world.timeline.run(0.1)
    world.leave("w1")
    world.leave("w2")
    world.join(Host("w3"), ["w0"])
    world.settle()
    assert world.workers["w2"] in next(iter(world.checker.runs.values())).named


def test_an_excuse_does_not_cover_a_part_that_no_state_had():
    at_rest(world := group("aaa", **GUARDED))
    world.checker.truth.concede("something else", Doubt.GONE)
    flip_at(world, "w1", 3)
    assert not world.workers["w1"].seals.verify()
    with pytest.raises(Violation, match="repaired part 3 from a wrong copy"):
        world.checker.replaced(world.workers["w1"], 3)


def test_a_worker_that_restarts_under_the_seniors_name_has_no_seniority():
    take_steps(world := group([Host("w0", compute_s=1.0), *hosts("aaaaaa", 1)]), 5)
    view = world.checker.latest
    dead = ["w0", *[name for name in view.voters if name != "w0"][: view.majority - 1]]
    order = [name for name in view.proven_members if name not in dead]
    next_step(world)
    world.timeline.run(0.9)
    for name in order:  # So that the new `w0` copies the step before, and computes the right one.
        world.pause(name, 6.0, trainer_only=True)
    next_step(world)
    world.timeline.run(0.01)
    step = world.checker.latest.step
    for name in order[:2]:
        world.workers[name].differs_at = step
    for name in dead:
        world.kill(name)
    namesake = world.join(Host("w0"), order)
    world.timeline.run(20)
    assert namesake.verified_step == step and not namesake.corrupt
    assert world.recover(world.live(), order[0]) is None
    assert world.checker.truth.excuses[-1].doubt is Doubt.PROGRAM


def test_a_state_that_a_run_is_recovered_from_is_right_although_its_pull_goes_on():
    world = group("aaa", log_steps=1)
    spare = world.join(Host("spare"), standby=True)
    take_steps(world, 3)
    world.pause("spare", 8.0)
    run_briskly_until(world, lambda: spare.rolling)
    for name in ("w0", "w1", "w2"):
        world.kill(name, silent=True)
    flip(world, "spare")
    world.settle()
    take_steps(world, 2)
    assert world.checker.recoveries == 1 and world.whole()


def outlives_the_only_trainer():
    world = group("a")
    holder = world.join(Host("holder", stable=True), standby=True)
    take_steps(world, 8)
    return world, holder, listen(world)


def test_a_sound_copy_may_stop_once_its_only_rival_has_gone():
    world, holder, said = outlives_the_only_trainer()
    world.pause("holder", 3.0, trainer_only=True)
    flip_in_apply(world, "w0")
    take_steps(world, 2)
    world.leave("w0")
    world.timeline.run(15)
    assert holder.lane.dead and said("holder stops, but only one worker had computed")


def test_but_not_for_a_flip_that_was_repaired():
    world, holder, _ = outlives_the_only_trainer()
    world.join(Host("w1"))
    take_steps(world, 8)
    flip_in_apply(world, "w1")
    take_steps(world, 8)
    world.leave("w1")
    world.leave("w0")
    holder.life.verification.disputes = True
    with pytest.raises(Violation, match="holder is sound, and was stopped"):
        world.checker.stopped(holder, NotReproducible("for no reason"))
