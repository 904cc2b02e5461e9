"""What a skip cannot know from its checkpoint."""

import pytest

from swarmfill import Sampler
from tests.data.labs import RecordingLabs


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/crowd-of-joiners-reaches-past-a-skip.md",
)
def test_a_skip_passes_over_the_first_batches_of_a_crowd_of_joiners():
    (group := RecordingLabs(Sampler(10**6, 2), {"a": 10})).run(10)
    sampler, before = Sampler(10**6, 2), len(group.seen)
    sampler.load_state_dict(sampler.resumed(group.sampler.state_dict(), 500))
    group.speeds |= dict.fromkeys(map(str, range(12)), 10)
    group.run(4)
    (later := RecordingLabs(sampler, {"a": 10})).run(200)
    assert {*later.seen}.isdisjoint(group.seen[: before + 500])
