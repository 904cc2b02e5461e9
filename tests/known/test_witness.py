"""Known faults of audits, witnesses and sums. Each test asks for what would be right."""

import dataclasses

import pytest

from swarmfill.lab.simulator.model import Host, Job
from tests.simulator.staging import (
    contributors,
    flip,
    gaps_s,
    group,
    joined,
    next_step,
    run_briskly_until,
    take_steps,
    tight_group,
    view,
)
from tests.simulator.test_one_word import between_audits, keeps_its_first_state
from tests.simulator.test_striped_sums import GAP_S, slow_down, striped


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("A large state is checked a spot at a time.")
def test_no_gradient_from_a_large_states_flipped_bit_counts():
    world = between_audits("aab")
    next_step(world)
    flip(world, "w1")
    step = view(world).step
    take_steps(world, 2)
    assert "w1" not in contributors(world, step + 1)


@known("A newcomer whose `apply` has never matched cannot stop the run.")
def test_the_only_jurors_flip_does_not_beat_a_newcomers_right_state():
    world = group("a", step_s=1.5)
    joined(world, "a", proven=False)
    step = view(world).step
    run_briskly_until(world, lambda: world.workers["w0"].step > step)  # It is inside `apply`.
    flip(world, "w0")
    world.timeline.run(5)
    assert keeps_its_first_state(world)


@known("The longest-serving juror could make a second program with the flipped one.")
def test_a_flip_beside_a_hung_senior_juror_costs_one_short_gap():
    world = group("aaaa")
    take_steps(world, 6)
    next_step(world)
    since = len(world.checker.step_times) - 1
    world.pause("w0", 20.0, trainer_only=True)
    flip(world, "w1")
    take_steps(world, 2)
    assert max(gaps_s(world, since)) < GAP_S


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


@known("A member that is known to be slow is waited for.")
def test_one_slow_uplink_does_not_set_the_pace():
    world = striped()
    world.job = dataclasses.replace(world.job, step_s=1.0)
    slow_down(world, "w1", 0.4)
    take_steps(world, 6)
    assert gaps_s(world, -2)[0] < 1.0 / 0.7


@known("The donors stay at a step, since nothing else can hold it.")
def test_a_join_that_fits_no_pools_holds_nobody_up():
    world = tight_group(2, Job().state_bytes // 4, transfer_s=1.0)
    since = len(world.checker.step_times)
    world.fault("j0", "is too large")
    world.join(Host("j0"))
    world.timeline.run(5)
    assert max(gaps_s(world, since)) < 0.5
