"""Open faults of mixtures. Each test asserts what should happen."""

import pytest

from swarmfill import Sampler, Source
from tests.outer.lockstep import Lockstep


@pytest.mark.xfail(
    reason="journal/bugs/held-lab-stalls-a-run-unnamed.md", raises=AssertionError, strict=True
)
def test_a_source_whose_readers_are_all_held_back_is_reported_as_unread():
    sampler = Sampler({"web": Source(40), "own": Source(30, labs=["oslo"])}, 2)
    group = Lockstep(sampler, ["lima/a", "lima/b", "lima/c", "oslo/a"])
    group.step_size = lambda player, _: 1000 if player.name.startswith("oslo") else 1
    for _ in range(200):
        group.sync()
    assert sampler.done or sampler.progress()["own"].workers == 0
