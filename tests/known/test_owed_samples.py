"""A sampler is done although it owes samples."""

import pytest

from tests.data.updates import after_two_preemptions


@pytest.mark.xfail(
    reason="journal/bugs/run-ends-with-owed-samples.md", raises=AssertionError, strict=True
)
def test_the_survivor_of_two_preemptions_trains_on_every_sample():
    sampler = after_two_preemptions()
    assert (sampler.done, sampler.skipped, sampler.owed) == (True, 0, 0)
