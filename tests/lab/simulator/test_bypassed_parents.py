"""A plan that has stopped waiting for a member may outlast the leader that made it."""

from swarmfill.group.allreduce.attempts import Attempts
from tests.lab.simulator.staging import contributors, group, take_steps, view


def test_a_bypassed_parent_does_not_wait_for_the_children_that_go_round_it(monkeypatch):
    """The next leader waits for that parent's gradient, which it sends only once it has sealed."""
    world = group("aaaa", striped=True, gives_early=True, period_s=0.4)
    take_steps(world, 5)
    topology, follow = world.workers["w0"].node.context.topology, Attempts.follow
    parent = next(name for name in view(world).ranked if topology.children(name))

    def follow_a_former_leader(attempts, *arguments):
        follow(attempts, *arguments)
        attempts._context.bypassed |= topology.mask(parent)

    monkeypatch.setattr(Attempts, "follow", follow_a_former_leader)
    take_steps(world, 3)
    assert parent in contributors(world, view(world).step - 1)
