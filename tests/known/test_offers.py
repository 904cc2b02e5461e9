"""What an offer's size cannot tell. See journal/bugs/screening-sees-only-sizes.md."""

import pytest

from swarmfill.outer.screening import Claim, Memory, Offered, judge

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only sizes are known.")


def screened(sizes, dealt):
    offers = {name: Offered(size, 10) for name, size in zip("abc", sizes, strict=True)}
    claims = {name: Claim(offer, True, offer) for name, offer in offers.items()}
    return judge(Memory.of(1), 0, claims, dealt=dealt)


@pytest.mark.parametrize("sizes", [(1, 1, 7), (1, 100, 100)], ids=["moderate", "the majority's"])
def test_a_wrong_rate_or_a_flipped_live_weight_is_held_back(sizes):
    assert "c" in screened(sizes, dealt=True).held


def test_without_a_sampler_a_rare_samples_offer_counts_in_full():
    assert not screened((1, 1, 100), dealt=False).clipped


def test_a_wild_worker_is_held_back_although_no_other_has_finished_a_step():
    claims = {"a": Claim(), "b": Claim(), "c": Claim(wild := Offered(100, 10), True, wild)}
    assert judge(Memory.of(1), 0, claims).put_off
