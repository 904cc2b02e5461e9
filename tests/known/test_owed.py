"""What a program with only full batches is left to owe."""

import pytest

from swarmfill import Sampler
from tests.data.fleets import Fleet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/full-batches-leave-much-owed.md"
)
def test_many_bad_samples_in_full_batches_leave_few_sound_ones_owed():
    fleet, bad = Fleet(Sampler(1600, 32), "abcd", held=2), {*range(0, 1600, 50)}
    _, _, owed = fleet.finish(lambda _, batch: "nan" if bad & {*batch} else None)
    assert owed <= 2 * len(bad) + 32
