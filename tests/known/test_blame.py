"""Where the group cannot tell bad data from broken workers, and so takes its time."""

import pytest

from swarmfill import Sampler
from tests.data.updates import update


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Their workers look broken.")
def test_bad_batches_at_the_end_of_the_data_are_given_up_after_a_few_failures():
    sampler, bad = Sampler(1203, 8), set(range(0, 1203, 93))
    for _ in range(400):  # The sound batches take 76 steps.
        failed = [rank for rank in range(2) if bad & {*sampler.batch(rank, 2)}]
        used = [rank for rank in range(2) if rank not in failed]
        sampler.advance(update(2, used, failed), applied=bool(used))
    assert sampler.done
