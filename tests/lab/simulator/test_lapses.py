"""What was true of a worker a while ago is neither forgotten too soon nor believed for too long."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    flip,
    group,
    next_step,
    run_briskly_until,
    view,
)


def test_a_member_stays_hidden_while_later_joiners_cannot_dial_it():
    """It shares the only voter's NAT, and the one member that had failed to dial it dies."""
    lab = [Host("door", nat="A", forwarded=True), Host("inside", nat="A")]
    world = group([*lab, Host("first", "b", nat="B")])
    world.timeline.run(10)
    world.kill("first")
    world.timeline.run(15)
    world.join(Host("later", "b", nat="C"))
    for _ in range(200):
        world.timeline.run(0.25)
        assert "inside" in view(world).hidden


def test_a_joiner_does_not_share_again_a_copy_whose_updates_are_gone():
    world = group("a", step_s=0.2, transfer_s=3.0, log_steps=1)
    world.fault("the log", "is short")
    world.join(Host("first"))
    world.timeline.run(1)
    second = world.join(Host("second"))
    world.settle()
    assert second.training and second.life.pulls <= 2


def test_the_judge_does_not_take_falling_behind_after_a_repair_for_being_outvoted():
    world = group("aaa", log_steps=1)
    worker = world.workers["w2"]
    next_step(world)
    world.timeline.run(0.1)
    flip(world, "w2")
    run_briskly_until(world, lambda: worker.life.pulls == 2 and worker.sidecar.donor.held)
    assert not worker.proven
    outvoted = []
    world.checker.outvoted = outvoted.append
    world.cut(["w2"], ["w0", "w1"])
    world.timeline.run(1.9)
    world.settle()
    assert worker.life.pulls == 3 and not outvoted
