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
