"""What owed batches cost."""

import pytest

from swarmfill import Sampler
from tests.data.fleets import Fleet


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/owed-batches-pile-up.md"
)
def test_the_batches_that_each_step_reads_do_not_grow_with_the_epochs():
    fleet = Fleet(Sampler(80, 4, epochs=None), "abcdef", held=1, replaces=False)
    while fleet.sampler.epoch < 30:
        fleet.play(lambda _, batch: 7 in batch and "dies")
    assert len(fleet.sampler.state["quarantine"]) < 15


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/full-batches-leave-much-owed.md"
)
def test_many_bad_samples_in_full_batches_leave_few_sound_ones_owed():
    fleet, bad = Fleet(Sampler(1600, 32), "abcd", held=2), {*range(0, 1600, 50)}
    _, _, owed = fleet.finish(lambda _, batch: "nan" if bad & {*batch} else None)
    assert owed <= 2 * len(bad) + 32
