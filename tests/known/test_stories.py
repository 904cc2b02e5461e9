"""Open bugs that the simulator shows. Each test asserts what should happen."""

import pytest

from swarmfill.lab.simulator.story import play


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=False)


@known("The donors do not hold all of the step for it, so the joiner pulls twice.")
def test_a_join_among_several_is_quick_although_steps_are_slow():
    play(770001725)
