"""A founder that waits for the others takes its root before they copy it."""

from swarmfill.lab.simulator.model import Host, Job
from swarmfill.lab.simulator.worker import Worker
from swarmfill.lab.simulator.world import World
from tests.lab.simulator.staging import flip, keeps_its_first_state, listen


def waiting_founder(size, **job):
    world = World(0, Job(**job))
    world.network.hosts["w0"] = host = Host("w0")
    world.workers["w0"] = Worker(world, host, (), founding_size=size)
    world.timeline.run(1)
    return world


def test_a_flip_after_the_first_copy_is_repaired_from_that_copy():
    world = waiting_founder(3, hash_s=4.0)
    first = world.join(Host("w1"), ["w0"])
    world.timeline.run(2)
    flip(world, "w0")
    everybody = [world.workers["w0"], first, world.join(Host("w2"), ["w0"])]
    world.settle()
    assert keeps_its_first_state(world) and world.live() == everybody


def test_a_flip_before_any_copy_is_not_trained_on():
    world = waiting_founder(2, hash_s=4.0)
    said = listen(world)
    flip(world, "w0")
    world.join(Host("w1"), ["w0"])
    world.timeline.run(90)
    assert said("puts a flipped bit back") == ["w0"] and keeps_its_first_state(world)
    assert not any(each.corrupt for each in world.live())
