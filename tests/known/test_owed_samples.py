"""A sampler is done although it owes samples."""

import pytest

from swarmfill import Sampler, Update


@pytest.mark.xfail(
    reason="journal/bugs/run-ends-with-owed-samples.md", raises=AssertionError, strict=True
)
def test_the_survivor_of_two_preemptions_trains_on_every_sample():
    sampler, names, unlucky = Sampler(2000, 4, shuffle=False), ["a", "b", "c"], 1000
    for step in range(1, 2000):
        holders = [n for rank, n in enumerate(names) if unlucky in sampler.batch(rank, len(names))]
        gone = {name: names.index(name) for name in holders if len(names) > 1}
        ranks = tuple(rank for rank, name in enumerate(names) if name not in gone)
        size, names = len(names), [name for name in names if name not in gone]
        terms = {"ranks": ranks, "size": size, "absent": gone, "departed": tuple(gone)}
        sampler.advance(Update(step, tuple(names), 1, b"", **terms))
    assert (sampler.done, sampler.skipped, sampler.owed) == (True, 0, 0)
