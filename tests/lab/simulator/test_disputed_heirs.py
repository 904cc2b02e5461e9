"""A run is not left to a member whose copy differs from the roots that its trainers logged."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.staging import (
    group,
    keeps_its_first_state,
    listen,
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


def left_to_two_laggards(flipped, stable):
    world = group("a")
    world.join(Host("h", stable=True), standby=True)
    world.join(Host("i", stable=stable), standby=True)
    take_steps(world, 8)
    for name in "hi":
        world.pause(name, 3.0, trainer_only=True)
    world.timeline.run(0.5)
    world.workers[flipped].flip_in_apply()
    world.timeline.run(1.5)
    holders = world.workers["h"], world.workers["i"]
    world.leave("w0")
    return world, holders


@pytest.mark.xfail(
    strict=True,
    raises=Violation,
    reason="journal/bugs/agreeing-standbys-stop-for-a-trainers-flip.md",
)
@pytest.mark.parametrize("stable", [True, False])
def test_two_standbys_that_agree_keep_the_run_against_a_trainers_flip(stable):
    world, holders = left_to_two_laggards("w0", stable)
    world.timeline.run(15)
    assert not any(each.lane.dead for each in holders)
    world.join(Host("new"))
    take_steps(world, 5)
    assert keeps_its_first_state(world) and len(world.live()) == 3
