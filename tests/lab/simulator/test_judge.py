"""Stories that the judge once got wrong."""

import pytest

from swarmfill.lab.simulator.doubts import Doubt
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.staging import (
    GUARDED,
    at_rest,
    flip,
    flip_at,
    flip_in_apply,
    group,
    run_briskly_until,
    take_steps,
)


def test_a_wrong_copy_that_a_second_flip_makes_right_is_repaired_like_any_change():
    world = group("a", step_s=1.5)
    at_rest(world)
    flip(world, "w0")  # The run accepts it, and the founder no longer checks itself.
    at_rest(world)
    flip(world, "w0")
    joiner = world.join(Host("w1"))
    run_briskly_until(world, lambda: joiner.sidecar.donor.held)
    flip(world, "w1")
    assert joiner.state == world.checker.truth._wronged[1]
    take_steps(world, 3)
    assert joiner.life.pulls == 2
    world.settle()


def test_a_leaver_whose_root_lost_an_audit_was_not_stopped():
    world = group([Host("founder")], step_s=0.0)
    earlier = world.join(Host("earlier"))  # The judge took it for the holder of the losing root.
    world.settle()
    flip(world, earlier.name)
    world.settle()
    world.leave(earlier.name)
    take_steps(world, 3)
    for host in (Host("w0", compute_s=1.2), Host("w1"), Host("w2", compute_s=0.05)):
        world.join(host)
        world.settle()
    world.leave("founder")
    take_steps(world, 3)
    flip_in_apply(world, "w0")
    world.timeline.run(0.1)
    world.leave("w1")
    world.leave("w2")
    world.join(Host("w3"), ["w0"])
    world.settle()
    assert world.workers["w2"] in next(iter(world.checker.runs.values())).named


def test_an_excuse_does_not_cover_a_part_that_no_state_had():
    at_rest(world := group("aaa", **GUARDED))
    world.checker.truth.concede("something else", Doubt.GONE)
    flip_at(world, "w1", 3)
    assert not world.workers["w1"].seals.verify()
    with pytest.raises(Violation, match="repaired part 3 from a wrong copy"):
        world.checker.replaced(world.workers["w1"], 3)
