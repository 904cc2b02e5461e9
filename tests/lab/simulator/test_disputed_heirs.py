"""A run is not left to a member whose copy differs from the roots that its trainers logged."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    GUARDED,
    group,
    is_clean,
    keeps_its_first_state,
    listen,
    run_briskly_until,
    take_steps,
)


def left_to_a_laggard(world, name, pause_s, flips):
    """Returns whether it has stopped for that reason."""
    take_steps(world, 8)
    said = listen(world)
    world.pause(name, pause_s, trainer_only=True)
    world.timeline.run(pause_s - 1)
    if flips:
        world.workers[name].flip_in_apply()
    laggard, step = world.workers[name], world.workers["w0"].step
    world.leave("w0")
    world.timeline.run(10)
    assert laggard.step >= step
    return bool(said("differs from the root that they logged"))


@pytest.mark.parametrize("flips", [True, False])
def test_a_stable_standby_stops(flips):
    world = group("a")
    holder = world.join(Host("holder", stable=True), standby=True)
    assert left_to_a_laggard(world, "holder", 3.0, flips) == flips == holder.lane.dead


@pytest.mark.parametrize("flips", [True, False])
def test_so_does_a_dropped_trainer_that_inherits_the_run(flips):
    world = group("aa")
    heir = world.workers["w1"]
    assert left_to_a_laggard(world, "w1", 20.0, flips) == flips == heir.lane.dead


def left_to_two_laggards(flipped, stable, lags_s=(3.0, 3.0), **job):
    world = group("a", **job)
    world.join(Host("h", stable=True), standby=True)
    world.join(Host("i", stable=stable), standby=True)
    take_steps(world, 8)
    for name, lag_s in zip("hi", lags_s, strict=True):
        world.pause(name, lag_s, trainer_only=True)
    world.timeline.run(0.5)
    for name in flipped:
        world.workers[name].flip_in_apply()
    world.timeline.run(1.5)
    holders = world.workers["h"], world.workers["i"]
    world.leave("w0")
    return world, holders


@pytest.mark.parametrize("job", [{}, {"hash_s": 0.25}, GUARDED])
@pytest.mark.parametrize("lags_s", [(3.0, 3.0), (3.0, 12.0), (12.0, 3.0)])
@pytest.mark.parametrize("stable", [True, False])
def test_two_standbys_that_agree_keep_the_run_against_a_trainers_flip(stable, lags_s, job):
    world, holders = left_to_two_laggards(["w0"], stable, lags_s, **job)
    world.timeline.run(15)
    assert not any(each.lane.dead for each in holders)
    world.join(Host("new"))
    take_steps(world, 5)
    assert keeps_its_first_state(world) and len(world.live()) == 3


@pytest.mark.parametrize("job", [{}, GUARDED])
@pytest.mark.parametrize("lags_s", [(3.0, 3.0), (3.0, 12.0)])
@pytest.mark.parametrize(("flipped", "stable"), [("h", True), ("h", False), ("i", True)])
def test_a_flipped_standby_is_repaired_from_one_that_matched_the_log(flipped, stable, lags_s, job):
    world, _ = left_to_two_laggards([flipped], stable, lags_s, **job)
    said, laggard = listen(world), world.workers[flipped]
    world.timeline.run(15)
    world.join(Host("new"))
    take_steps(world, 10)
    assert is_clean(world) and laggard.life.pulls > 1 and not said("fails")


def test_it_does_not_tie_with_one_that_has_begun_to_train():
    world, (laggard, other) = left_to_two_laggards(["h"], True, (3.0, 3.0))
    other.promote()
    run_briskly_until(world, lambda: laggard.sidecar.node.context.disputes)
    world.pause("h", 2.0, trainer_only=True)
    world.timeline.run(10)
    assert other.training and laggard.life.pulls > 1 and is_clean(world)


def test_two_that_differ_from_the_log_and_from_each_other_stop():
    world, holders = left_to_two_laggards(["w0"], True)
    holders[1].flip_in_apply(1)
    world.timeline.run(15)
    assert all(each.lane.dead for each in holders)


def test_a_disputed_heir_vouches_for_no_copy_while_it_waits():
    world, (heir, _) = left_to_two_laggards(["h"], False, (3.0, 30.0))
    world.timeline.run(5)
    assert heir.sidecar.node.view.senior == "h" and heir.verified_step == heir.step
    said, joiner = listen(world), world.join(Host("new"))
    world.timeline.run(15)
    assert joiner.verified_step is None and not said("copied a wrong step")


def test_nor_does_it_wait_for_ever():
    world, (heir, _) = left_to_two_laggards(["h"], False, (3.0, 1000.0))
    world.timeline.run(70)
    assert heir.lane.dead


@pytest.mark.parametrize("job", [{}, GUARDED])
@pytest.mark.parametrize(("flipped", "names"), [("w0", "hi"), ("w0", "h"), ("h", "h")])
def test_standbys_that_outlast_the_run_in_dispute_start_one_only_if_two_agree(flipped, names, job):
    world = group("a", **job)
    spares = [world.join(Host(name), standby=True) for name in names]
    take_steps(world, 8)
    said = listen(world)
    for name in names:
        world.pause(name, 3.0, trainer_only=True)
    world.workers[flipped].flip_in_apply()
    world.timeline.run(2)
    world.leave("w0")
    world.timeline.run(10)
    assert all(each.life.verification.disputes for each in spares) and not said("fails")
    if question := world.recover(spares):
        assert names == "h" and "h (may be damaged)" in str(question)
    else:
        world.settle()
        assert names == "hi" and all(each.training for each in spares)


def test_a_standby_that_the_heir_has_never_heard_is_waited_for():
    world = group("a")
    holders = [world.join(Host(name, stable=name == "h"), standby=True) for name in "hi"]
    take_steps(world, 10)
    world.pause("h", 3.0)
    world.pause("i", 6.0)
    world.workers["w0"].flip_in_apply()
    world.timeline.run(2)
    world.leave("w0")
    world.timeline.run(15)
    assert not any(each.lane.dead or each.life.verification.disputes for each in holders)
