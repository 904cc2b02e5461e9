"""Open bugs that the simulator shows. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.model import Host
from tests.lab.simulator.nats import labs
from tests.lab.simulator.staging import gaps_s


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("Its first sum has owners that it cannot dial.")
def test_the_first_joiner_from_outside_a_nat_costs_sums_in_stripes_under_a_second():
    for within_step_s in 0, 0.1, 0.2, 0.3:
        world = labs("AAAAA", striped=True)
        world.timeline.run(within_step_s)
        steps = len(world.checker.step_times)
        world.join(Host("new", "b", nat="D"))
        world.timeline.run(12)
        assert max(gaps_s(world, steps)) < world.job.step_s + 1
