"""Every trainer dies after it has sent its gradient, and stable standbys are all that is left."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import at_rest, group, run_briskly_until, take_steps, view


def test_a_standby_leads_a_step_whose_workers_have_all_been_evicted():
    """The update's relay dies with them, so their eviction is decided before the step."""
    world = group("bbb")
    leader = world.join(Host("s0", "a", stable=True), standby=True)
    world.timeline.run(1)
    world.join(Host("s1", "b", stable=True), standby=True)
    world.join(Host("w3", "a", stable=True))
    world.timeline.run(10)
    at_rest(world)
    assert view(world).proposer == "s0"
    run_briskly_until(world, lambda: leader.sidecar.node.replica.proposal)
    for name in view(world).ranked:
        world.kill(name, silent=True)
    world.timeline.run(5)
    joiner = world.join(Host("new"), ["s0", "s1"])
    world.run_until(lambda: joiner.training, "nobody could join")
    take_steps(world, 2)
