"""A joiner is not refused while the member that must vouch for it is alive and only busy."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    GUARDED,
    at_rest,
    flip,
    flip_at,
    group,
    is_clean,
    left_to_a_hung_heir,
    listen,
    slow_step,
    take_steps,
)


def test_it_waits_for_the_only_proven_member_to_repair_a_part():
    take_steps(world := group("a", **GUARDED), 5)
    slow_step(world, 19)
    world.join(Host("w1"))
    world.timeline.run(1.5)
    flip_at(world, "w0", 3)
    joiner = world.join(Host("w2"))
    world.timeline.run(30)
    assert joiner.training and is_clean(world)


@pytest.mark.parametrize(("after_s", "pulls"), [(2, 1), (80, 2)])
def test_and_for_a_hung_worker_to_which_the_run_was_left(after_s, pulls):
    """After a minute, the updates since that worker's step are no longer kept."""
    take_steps(world := group("aaa"), 5)
    world.pause("w2", 120, trainer_only=True)
    world.timeline.run(6)
    world.leave("w0")
    world.leave("w1")
    world.timeline.run(after_s)
    restarted = [world.join(Host(name), ("w2",)) for name in ("w0", "w1")]
    world.timeline.run(120)
    assert all(each.training and each.life.pulls <= pulls for each in restarted)


def test_but_not_for_ever():
    world = left_to_a_hung_heir(after_s=6)
    world.timeline.run(2)
    joiner = world.join(Host("w0"), ("w1",))
    world.timeline.run(590)
    assert not joiner.lane.dead
    world.timeline.run(90)
    assert joiner.lane.dead


def test_it_waits_while_the_group_waits_for_the_only_sound_copy():
    take_steps(world := group("aa"), 5)
    world.pause("w1", 60)
    world.timeline.run(5)
    at_rest(world)
    flip(world, "w0")
    world.timeline.run(3)
    joiner = world.join(Host("new"))
    world.timeline.run(80)
    assert joiner.training


def test_a_changed_state_does_not_stand_while_a_hung_worker_holds_the_right_one():
    take_steps(world := group("aa"), 5)
    world.pause("w1", 100, trainer_only=True)
    world.timeline.run(10)
    at_rest(world)
    said = listen(world)
    flip(world, "w0")
    world.timeline.run(100)
    assert said("Waiting for: w1") and world.whole() and is_clean(world)


def test_a_worker_keeps_its_old_copy_on_offer_if_the_only_other_cannot_be_replayed():
    take_steps(world := group("aaaa", log_steps=4), 20)
    world.pause("w3", 40)
    world.timeline.run(8)
    world.pause("w2", 1000, trainer_only=True)
    world.timeline.run(12)
    world.leave("w0")
    world.leave("w1")
    world.timeline.run(90)
    for _ in range(200):
        world.timeline.run(0.25)
        assert world.workers["w3"].sidecar.donor.held


def two_members_that_have_missed_updates():
    quick = [Host(f"w{number}", compute_s=0.05) for number in range(5)]
    take_steps(world := group(quick, step_s=0.0, log_steps=1), 5)
    for name in ("w3", "w4"):
        world.pause(name, 1.3)
    world.timeline.run(1.25)
    for name in ("w0", "w1", "w2"):
        world.leave(name)
    world.timeline.run(70)
    assert all(each.node.member and each.node.view.step > each.step for each in world.live())
    return world


def test_members_that_have_both_missed_updates_do_not_pull_each_others_step():
    world = two_members_that_have_missed_updates()
    assert [each.life.pulls for each in world.live()] == [1, 1]
    assert all(each.sidecar.donor.held for each in world.live())


def test_a_stranded_member_follows_a_recovery_although_its_log_is_ahead():
    world = two_members_that_have_missed_updates()
    survivors = world.live()
    assert world.recover(survivors) is None
    world.run_until(world.whole, "one of them stays in the old run")
    assert world.live() == survivors
