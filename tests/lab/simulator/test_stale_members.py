"""A member that is cut off does not pass for a current one."""

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.staging import (
    flip,
    group,
    listen,
    run_briskly_until,
    take_steps,
    unsealed,
    view,
)


def evicted_and_still_called():
    """Two members hear the proposer, which calls each in turn, but nobody hears them."""
    world = group("aaa", **unsealed(4.0))
    world.join(Host("w3"))
    take_steps(world, 2)
    assert {*view(world).voters} == {"w0", "w1", "w2"}
    world.cut(["w2", "w3", "joiner"], ["w0", "w1"], one_way=True)
    run_briskly_until(world, lambda: world.workers["w2"].sidecar.stalled)
    return world


def test_a_member_that_nobody_hears_says_so_for_as_long_as_that_lasts():
    world = evicted_and_still_called()
    said = listen(world)
    world.timeline.run(30)
    assert "w2" not in said("Stalled(reason='',")
    world.settle()


def test_its_flipped_bit_does_not_reach_a_joiner_that_is_cut_off_with_it():
    world = evicted_and_still_called()
    world.timeline.run(4)  # It has hashed its state for its last gradient.
    flip(world, "w2")
    world.cut(["joiner"], ["w3"])
    joiner = world.join(Host("joiner"), ("w0", "w1", "w2"))
    world.timeline.run(30)
    assert not joiner.life.pulls and not world.checker.truth.excuses
    world.settle()
