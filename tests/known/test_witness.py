"""Known faults of audits, witnesses and sums. Each test asks for what would be right."""

import pytest

from swarmfill.lab.simulator.model import Host, Job
from tests.lab.simulator.staging import (
    gaps_s,
    next_step,
    take_steps,
    tight_group,
)
from tests.lab.simulator.stripes import GAP_S, striped


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("A sum that is interrupted begins again from the start.")
def test_an_owners_death_late_in_a_long_sum_costs_one_short_gap():
    world = striped(update_bytes=4000 << 20)
    usual_s = gaps_s(world, -2)[0]
    next_step(world)
    since = len(world.checker.step_times) - 1
    world.timeline.run(usual_s * 0.7)
    world.kill("w1", silent=True)
    take_steps(world, 1)
    assert max(gaps_s(world, since)) < max(GAP_S, usual_s + 1.5)


@known("The donors stay at a step, since nothing else can hold it.")
def test_a_join_that_fits_no_pools_holds_nobody_up():
    world = tight_group(2, Job().state_bytes // 4, transfer_s=1.0)
    since = len(world.checker.step_times)
    world.fault("j0", "is too large")
    world.join(Host("j0"))
    world.timeline.run(5)
    assert max(gaps_s(world, since)) < 0.5
