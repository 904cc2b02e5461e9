"""Known faults of agreement and membership. Each test asks for what would be right."""

import pytest

from tests.lab.simulator import stripes
from tests.lab.simulator.staging import (
    gaps_s,
    group,
    next_step,
    take_steps,
)


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("A minority that has finished waits 30 s before it sets the pace.")
def test_two_hung_trainers_of_three_cost_one_short_gap():
    world = group("aaa")
    take_steps(world, 8)
    for name in ("w1", "w2"):
        world.pause(name, 20, trainer_only=True)
    take_steps(world, 2)
    assert max(gaps_s(world)) < 10


@known("The sum that meets the slowdown takes several periods.")
def test_links_that_slow_down_together_and_still_suffice_cost_one_sum_at_most():
    world = group("abcd" * 6, striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
    take_steps(world, 12)
    next_step(world)
    for number, gbps in {2: 3.2, 5: 3.2, 7: 3.2, 12: 3.2, 9: 1.0, 14: 1.0}.items():
        stripes.slow_down(world, f"w{number}", gbps)
    take_steps(world, 2)
    assert max(gaps_s(world, -3)) < 2 * 3.2
