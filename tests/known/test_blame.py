"""Where the group cannot tell bad data from broken workers, and so takes its time."""

import pytest

from swarmfill import Sampler
from tests.data.updates import update


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/last-bad-batches-take-long.md"
)
def test_bad_batches_that_no_success_follows_are_given_up_after_a_few_failures():
    sampler = Sampler(80, 8, shuffle=False)
    for _ in range(50):
        failed = [rank for rank in range(2) if max(sampler.batch(rank, 2), default=0) >= 48]
        used = [rank for rank in range(2) if rank not in failed]
        sampler.advance(update(2, used, failed), applied=bool(used))
    assert sampler.done
