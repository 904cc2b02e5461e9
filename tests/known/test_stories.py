"""Open bugs that the simulator shows. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.story import play


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


@known("The donors do not hold all of the step for it, so the joiner pulls twice.")
def test_a_join_among_several_is_quick_although_steps_are_slow():
    play(770001725)


@known("It rolls twice before it pulls at one step, and spots must then cover its state.")
def test_a_joiner_whose_apply_is_not_separable_has_a_rank_in_time():
    play(772001772)


@known("Members try only the voters, so nobody renews the mark of a hidden one that has no vote.")
def test_a_member_stays_hidden_while_later_joiners_cannot_dial_it():
    play(930017357)


@known("Not traced: see journal/bugs/four-untraced-seeds.md.")
@pytest.mark.parametrize("seed", [1100060305, 1100062862, 1100064032, 1100064843])
def test_a_wrong_state_neither_spreads_nor_stalls_the_run(seed):
    play(seed)
