"""Open bugs that the simulator shows. Each test asserts what should happen."""

import dataclasses

import pytest

from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.story import play
from tests.simulator.staging import (
    flip,
    group,
    next_step,
    run_briskly_until,
    take_steps,
    view,
)
from tests.simulator.test_nat import unheard_standby
from tests.simulator.test_one_word import LAB


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


@known("A second flip that undoes the first looks like a first flip.")
def test_a_founder_that_flips_twice_keeps_a_right_copy():
    play(770004623)


@known("The simulated operator takes the state that most hold, and the judge blames the product.")
def test_an_operator_who_is_asked_to_choose_takes_the_right_state():
    play(5100120)


@known("The donors do not hold all of the step for it, so the joiner pulls twice.")
def test_a_join_among_several_is_quick_although_steps_are_slow():
    play(770001725)


@known("A standby is not asked to hash again, so it is judged by its root from before the flip.")
def test_a_last_standby_that_flips_is_not_taken_to_differ_from_its_own_copy():
    world = group("a", step_s=1.5)
    take_steps(world, 3)
    next_step(world)
    world.join(Host("spare", stable=True), standby=True)
    run_briskly_until(world, lambda: "spare" in view(world).members)
    world.timeline.run(0.1)
    flip(world, "spare")
    world.leave("w0")
    world.timeline.run(2)
    world.join(Host("w1"), ("spare",))
    take_steps(world, 5)


@known("A step goes on without a verdict when all who have answered agree.")
def test_juniors_of_another_program_give_no_gradient_while_two_seniors_hang():
    world = group([Host("w0"), Host("w1"), *(Host(f"j{n}", differs_at=12) for n in range(3))])
    run_briskly_until(world, lambda: all(each.step == 12 for each in world.live()))
    for name in ("w0", "w1"):
        world.pause(name, 6.0, trainer_only=True)
    world.timeline.run(10)


@known("Each juror is asked once, and the only live one could not be reached just then.")
def test_a_second_juror_that_comes_within_reach_during_the_wait_is_asked():
    play(910006798)


@known("The only juror is not known to have matched since it was copied.")
def test_copies_second_the_only_juror_against_a_member_that_has_matched_it_since():
    play(910017171)


@known("`recover` asks the operator to choose, and cannot say that the smaller camp is right.")
def test_a_run_whose_juniors_differ_is_recovered_from_its_senior():
    play(772001896)


@known("It rolls twice before it pulls at one step, and spots must then cover its state.")
def test_a_joiner_whose_apply_is_not_separable_has_a_rank_in_time():
    play(772001772)


@known("It waits a minute for an audit that cannot hear it.")
def test_a_standby_that_cannot_reach_the_proposer_is_repaired_within_30_s():
    world, spare = unheard_standby()
    flip(world, "spare")
    world.timeline.run(30)
    assert not spare.corrupt


@known("The one juror in reach is none until its next step.")
@pytest.mark.parametrize("step_s", [12.0, 25.0])
def test_an_outsider_that_is_outvoted_with_its_juror_joins_although_steps_are_slow(step_s):
    world = group(LAB)
    world.timeline.run(8)
    for each in world.live():
        each._host = dataclasses.replace(each._host, compute_s=step_s)
    next_step(world)
    next_step(world)
    world.timeline.run(0.5)
    flip(world, "w0")
    joiner = world.join(Host("out"), ("w0",))
    world.timeline.run(6 * step_s + 20)
    assert joiner.training and not joiner.corrupt


@known("Members try only the voters, so nobody renews the mark of a hidden one that has no vote.")
def test_a_member_stays_hidden_while_later_joiners_cannot_dial_it():
    play(930017357)


@known("A restarted worker's copy of the wrong survivor is named as its second witness.")
def test_a_restarted_voters_copy_does_not_confirm_a_checkpoint():
    play(940005456)
