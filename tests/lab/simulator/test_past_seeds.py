"""Seeds that once broke a promise, and now pass."""

from swarmfill.lab.simulator.story import play


def test_a_join_among_several_is_quick_although_steps_are_slow():
    play(770001725)


def test_a_joiner_whose_apply_is_not_separable_has_a_rank_in_time():
    play(772001772)
