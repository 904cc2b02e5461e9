"""What an offer's size cannot tell. See journal/bugs/screening-sees-only-sizes.md."""

import pytest

from swarmfill.outer.judging import judge
from swarmfill.outer.screening import Claim, Memory, Offered

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only sizes are known.")


def test_a_wild_worker_is_held_back_although_no_other_has_finished_a_step():
    claims = {"a": Claim(), "b": Claim(), "c": Claim(wild := Offered(100, 10), True, wild)}
    assert judge(Memory.of(1), 0, claims).put_off
