"""Known faults of agreement and membership. Each test asks for what would be right."""

import pytest

from swarmfill.lab.simulator.story import play
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator import stripes
from tests.lab.simulator.nats import one_open
from tests.lab.simulator.staging import (
    gap_s_if_the_leader_dies_in_a_hang,
    gaps_s,
    group,
    next_step,
    take_steps,
    view,
)


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("The sum that meets the slowdown takes several periods.")
def test_links_that_slow_down_together_and_still_suffice_cost_one_sum_at_most():
    world = group("abcd" * 6, striped=True, update_bytes=280 << 20, step_s=3.2, period_s=3.2)
    take_steps(world, 12)
    next_step(world)
    for number, gbps in {2: 3.2, 5: 3.2, 7: 3.2, 12: 3.2, 9: 1.0, 14: 1.0}.items():
        stripes.slow_down(world, f"w{number}", gbps)
    take_steps(world, 2)
    assert max(gaps_s(world, -3)) < 2 * 3.2


@known("Each fault is noticed only after its own silence.")
def test_a_death_at_the_end_of_the_wait_for_a_hung_trainer_shares_its_gap():
    assert gap_s_if_the_leader_dies_in_a_hang(after_s=2.3) < 3


@known("It can reach no trainer that is awake.")
def test_a_paused_worker_of_another_lab_comes_back_while_the_only_open_member_hangs():
    world = one_open("xxy", log_steps=4)
    world.pause("w0", 90, trainer_only=True)
    world.timeline.run(8)
    world.pause("h2", 8)
    world.timeline.run(40)
    assert "h2" in view(world).ranked


@pytest.mark.xfail(reason="journal/bugs/two-faults-in-a-row-add-up.md", raises=Violation)
def test_a_leave_just_after_a_silent_death_shares_its_gap():
    play(64001988)


@pytest.mark.xfail(reason="journal/bugs/misbuilt-heir-gets-the-only-vote.md", raises=Violation)
def test_a_misbuilt_newcomer_that_inherits_the_only_vote_does_not_win():
    play(64011387)
