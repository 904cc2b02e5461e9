"""Open bugs that the simulator shows. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.nats import labs
from tests.lab.simulator.staging import gaps_s, group, take_steps
from tests.lab.simulator.stripes import slow_down


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("It keeps its vote, and only a worker that is no member stands aside.")
def test_one_of_three_that_cannot_receive_the_updates_does_not_pull_again_and_again():
    world = group("aaa", update_bytes=2 << 20, log_steps=20)
    take_steps(world, 12)
    slow_down(world, "w1", 0.02)
    world.timeline.run(90)
    assert world.workers["w1"].life.pulls <= 2


@known("Its first sum has owners that it cannot dial.")
def test_the_first_joiner_from_outside_a_nat_costs_sums_in_stripes_under_a_second():
    world = labs("AAAAA", striped=True)
    steps = len(world.checker.step_times)
    world.join(Host("new", "b", nat="D"))
    world.timeline.run(12)
    assert max(gaps_s(world, steps)) < world.job.step_s + 1
