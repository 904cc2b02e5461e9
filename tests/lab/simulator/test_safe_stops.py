"""Faults after which a run must stop. It says so, and `recover` brings it back."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.nats import one_open
from tests.lab.simulator.staging import (
    group,
    take_steps,
    view,
)


def assert_stops_until_recovered(world, least_step):
    survivors = {each.name for each in world.live()}
    assert {each.sidecar.status.stall_cause for each in world.live()} == {"majority"}
    assert min(each.step for each in world.live()) >= least_step
    world.recover(world.live())
    world.timeline.run(30)
    take_steps(world, 5)
    assert world.whole() and {each.name for each in world.live()} == survivors


def test_the_largest_labs_death_while_the_only_open_member_hangs_needs_a_recovery():
    """Two members of that lab are a majority during the hang."""
    world = one_open("xyyyyx")
    step = view(world).step
    world.pause("w0", 25, trainer_only=True)
    world.timeline.run(10)
    for name in ("h1", "h2", "h3", "h4"):
        world.kill(name)
    world.timeline.run(25)
    assert_stops_until_recovered(world, step)


def test_a_stall_says_when_restarted_voters_leave_only_a_recovery():
    world = group("aaa")
    world.kill("w1"), world.kill("w2")
    world.timeline.run(5)
    for name, remedy in ("w1", "goes on when they return"), ("w2", "Only `swarmfill recover`"):
        world.join(Host(name), ("w0",))
        world.timeline.run(8)
        reason = world.workers["w0"].sidecar.status.stalled
        assert remedy in reason and "with no vote: w1" in reason
