"""A worker that is pulling hears that its run has been recovered, or has ended."""

import pytest

from swarmfill.group import events
from swarmfill.lab.simulator.model import Host
from swarmfill.worker import effects
from tests.lab.simulator.rolling import rolling_group
from tests.lab.simulator.staging import (
    flip,
    group,
    keeps_its_first_state,
    next_step,
    run_briskly_until,
    take_steps,
    view,
)


def lose_the_voters(world):
    """Returns the three survivors, once they know that the run has stopped."""
    for name in list(world.workers)[:-3]:
        world.kill(name)
    world.timeline.run(12)
    return world.live()


def test_a_late_survivor_with_a_flip_is_repaired():
    world = group("a" * 7, hash_s=4.0)
    take_steps(world, 3)
    *present, late = survivors = lose_the_voters(world)
    flip(world, late.name)
    world.pause(late.name, 3)
    assert not world.recover(present)
    world.pause(present[1].name, 30)
    world.settle()
    assert world.live() == survivors


def test_two_late_survivors_do_not_overrule_the_state_that_the_operator_chose():
    world = group("a" * 7, hash_s=4.0)
    take_steps(world, 3)
    chosen, *late = survivors = lose_the_voters(world)
    for each in late:
        flip(world, each.name)
        world.pause(each.name, 3)
    assert not world.recover([chosen], chosen.name)
    pulls = chosen.life.pulls
    world.settle()
    assert world.live() == survivors and chosen.life.pulls == pulls
    assert not world.checker.truth.excuses


def test_a_standby_puts_its_copy_back_when_every_member_leaves_during_its_repair():
    world = rolling_group(log_steps=5)
    standby = world.join(Host("spare"), standby=True)
    world.run_until(lambda: standby.sidecar.donor.held, "it did not stand by")
    world.pause("spare", 10)
    run_briskly_until(world, lambda: not standby.sidecar.donor.held)
    world.timeline.run(0.5)
    for name in list(view(world).members):
        world.leave(name)
    world.timeline.run(40)
    assert standby.sidecar.donor.held and keeps_its_first_state(world)


def test_a_leader_that_cannot_pull_does_not_keep_the_audits_from_deciding():
    """The only other proven member has changed, so it vouches for no pull until it is outvoted."""
    world = group([Host("w0"), Host("w1", compute_s=0.05), Host("w2", compute_s=1.5)])
    standbys = [world.join(Host(name), standby=True) for name in ("w3",)]
    take_steps(world, 8)
    next_step(world)
    joiner = world.join(Host("w4"))
    behind = events.Behind("it has lost its place", view(world).run, (), False, True)
    world.workers["w0"]._post(behind, None)
    world.pause("w0", 3, trainer_only=True)
    run_briskly_until(world, lambda: joiner.sidecar.donor.held)
    world.kill("w2", silent=True)
    flip(world, "w1")
    for each in standbys:
        each.promote()
    world.settle()


def test_a_recovery_whose_origin_died_does_not_hold_up_the_next():
    world = group("a" * 7)
    take_steps(world, 3)
    origin, *others = survivors = lose_the_voters(world)
    assert not world.recover(survivors, origin.name)
    world.kill(origin.name)
    world.timeline.run(1)
    world.run_until(
        lambda: all(each.sidecar.status.stall_cause == "stranded" for each in others),
        "they never say that they are stranded",
    )
    assert not world.recover(others)
    world.settle()


@pytest.mark.parametrize("has_answer", [True, False])
def test_a_joiner_stops_comparing_its_replay_once_the_run_is_recovered_from_it(has_answer):
    """It was verified, paused and dropped, and asks a witness about a step that it never gets."""
    take_steps(world := group("aaa"), 5)
    joiner = world.join(Host("new"))
    while not joiner.verified_at:
        world.timeline.run(1e-4)
    world.pause("new", 8)
    perform, witnessed = joiner.pulls.perform, []

    def lose_the_members(effect, done):
        def kill():
            for name in ("w0", "w1", "w2"):
                world.kill(name)

        if not isinstance(effect, effects.Witness) or witnessed:
            return perform(effect, done)
        witnessed.append(effect)
        if not has_answer:
            kill()
            world.timeline.later(5, world.recover, [joiner])
            return perform(effect, done)

        def answered(answer):
            kill()
            world.timeline.later(5, world.recover, [joiner])
            done((answer[0] + 5, answer[1]))

        return perform(effect, answered)

    joiner.pulls.perform = lose_the_members
    world.timeline.run(30)
    assert witnessed and world.checker.recoveries == 1 and joiner.training
