"""Faults after which a run must stop. It says so, and `recover` brings it back."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.nats import one_open
from tests.lab.simulator.staging import (
    group,
    next_step,
    run_briskly_until,
    slow_down,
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


def test_leavers_that_are_killed_while_the_heirs_downlinks_are_full_cost_one_step():
    """The record that hands the votes over is queued behind the update."""
    world = group("abcde", update_bytes=4_000_000)
    leavers, heirs = ["w0", "w1", "w2"], ["w3", "w4"]
    next_step(world)
    step = view(world).step + 1
    # A simulated link is as slow both ways, so it slows only once the gradients have crossed.
    replicas = [world.workers[name].sidecar.node.replica for name in heirs]
    world.timeline.run(0.1)
    run_briskly_until(world, lambda: all(each.round.entered for each in replicas))
    slow_down(world, heirs, 0.002)
    world.fault("two links", "are slow")
    run_briskly_until(world, lambda: all(world.workers[name].step >= step for name in leavers))
    for name in leavers:
        world.leave(name)
    world.timeline.run(10)
    for name in leavers:
        if not world.workers[name].sidecar.lane.dead:
            world.kill(name)
    slow_down(world, heirs, 25.0)
    world.timeline.run(30)
    assert_stops_until_recovered(world, step - 1)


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
