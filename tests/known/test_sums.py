"""Known faults of sums in stripes. Each test asks for what would be right."""

import pytest

from tests.lab.simulator.blame import beside_a_hidden_joiner


def known(reason):
    return pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)


@known("It still lacks the last total, whose owner was the joiner.")
def test_a_member_that_a_failing_joiner_has_held_up_does_not_rest():
    assert all(beside_a_hidden_joiner(after_s) <= {"w9"} for after_s in (1.3, 0.9, 1.7))
