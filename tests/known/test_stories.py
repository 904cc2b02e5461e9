"""Open bugs that the simulator shows. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.story import play
from swarmfill.lab.simulator.violation import Violation
from tests.lab.simulator.staging import group, run_briskly_until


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


@pytest.mark.xfail(
    reason="A step goes on when all who have answered agree.", strict=True, raises=Violation
)
def test_juniors_of_another_program_give_no_gradient_while_two_seniors_hang():
    world = group([Host("w0"), Host("w1"), *(Host(f"j{n}", differs_at=12) for n in range(3))])
    run_briskly_until(world, lambda: all(each.step == 12 for each in world.live()))
    for name in ("w0", "w1"):
        world.pause(name, 6.0, trainer_only=True)
    world.timeline.run(10)


@known("The simulated operator passes over a senior juror that only a copy seconds.")
def test_an_operator_who_is_asked_to_choose_takes_the_right_state():
    play(5100120)


@known("An audit waits only 2.4 s and three hashes for a right copy that is far behind.")
def test_two_juniors_of_another_program_do_not_outvote_the_senior_beside_a_lagging_copy():
    play(1100041175)


@known("A step goes on when all who have answered, and have a say, agree.")
def test_juniors_give_no_gradient_against_a_repaired_proposer_that_is_cut_off_from_the_seniors():
    play(1100049327)


@known("Not traced: see journal/bugs/four-untraced-seeds.md.")
@pytest.mark.parametrize("seed", [1100060305, 1100062862, 1100064032, 1100064843])
def test_a_wrong_state_neither_spreads_nor_stalls_the_run(seed):
    play(seed)
