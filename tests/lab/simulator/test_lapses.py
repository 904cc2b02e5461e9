"""What was true of a worker a while ago is neither forgotten too soon nor believed for too long."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    flip,
    group,
    listen,
    next_step,
    run_briskly_until,
    view,
)


def test_a_member_stays_undialable_while_later_joiners_cannot_dial_it():
    """It shares the only voter's NAT, and the one member that had failed to dial it dies."""
    lab = [Host("door", nat="A", forwarded=True), Host("inside", nat="A")]
    world = group([*lab, Host("first", "b", nat="B")])
    world.timeline.run(10)
    world.kill("first")
    world.timeline.run(15)
    world.join(Host("later", "b", nat="C"))
    for _ in range(200):
        world.timeline.run(0.25)
        assert "inside" in view(world).undialable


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


@pytest.mark.parametrize("has_loaded", [False, True])
def test_a_state_that_is_put_back_keeps_its_seals(has_loaded):
    """New ones would vouch for a bit that flipped before the failed pull."""
    world = group("aaa", log_steps=1, part_bytes=(1 << 18,) * 4, claim="exact")
    last = world.workers["w2"]
    world.pause("w2", 4.0)
    world.pause("w2", 6.0, trainer_only=True)
    run_briskly_until(world, lambda: last.sidecar.node.view is None)
    last.flip_bit(1)
    if has_loaded:  # Only then has the state been copied, and its seals cleared.
        run_briskly_until(world, lambda: last.keeping.keeper.is_mixed)
    for name in ("w0", "w1"):
        world.kill(name)
    said = listen(world)
    run_briskly_until(world, lambda: said("puts back"))
    assert not last.sidecar.donor.examine()


def test_the_judge_lets_a_copy_stop_if_only_one_worker_has_computed_the_other_state():
    """The copy has the founder's flipped bit. The heir and its own copy could as well have one."""
    world = group("a")
    world.pause("w0", 5.0, trainer_only=True)
    heir = world.join(Host("heir"))
    run_briskly_until(world, lambda: heir.life.member)
    flip(world, "w0")
    copy = world.join(Host("copy"), ("w0",))
    run_briskly_until(world, lambda: copy.sidecar.donor.held)
    world.pause("copy", 12.0)
    said = listen(world)
    world.settle()
    assert said("nobody can say which is right") == ["copy"]


@pytest.mark.parametrize("count", [8, 11])
def test_a_member_stays_undialable_in_a_region_of_several_nats(count):
    inside = [Host(f"a{number}", nat="A") for number in range(count)]
    world = group([Host("door", nat="A", forwarded=True), *inside, Host("first", nat="B")])
    world.timeline.run(10)
    world.join(Host("later", nat="C"))
    world.timeline.run(5)
    world.kill("first")
    for _ in range(200):
        world.timeline.run(0.25)
        assert {each.name for each in inside} <= {*view(world).undialable}
