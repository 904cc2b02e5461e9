"""A run is not left to a member whose copy differs from the roots that its trainers logged."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import group, listen, take_steps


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
