"""A step without a gradient says nothing against a batch that nobody has tried."""

import math

import pytest

import swarmfill
from swarmfill import Sampler
from swarmfill.net.authority import throwaway_run


@pytest.fixture
def run(tmp_path):
    sampler, notes = Sampler(8, 4), []

    def apply(update):
        notes.append(dict(update.notes))
        sampler.advance(update)

    config = swarmfill.Config(credentials=throwaway_run(tmp_path, "a")["a"], listen="127.0.0.1:0")
    with swarmfill.found({"data": sampler.state}, apply, config) as worker:
        yield worker, sampler, notes


@pytest.mark.parametrize("note", [b"", b"own"])
def test_a_batch_that_nobody_has_asked_for_is_never_given_up(run, note):
    worker, sampler, notes = run
    for _ in range(400):
        worker.commit(None, note=note)
    assert not sampler.skipped and notes == [{0: note} if note else {}] * 400


def test_a_batch_that_is_put_back_without_blame_is_never_given_up(run):
    worker, sampler, _ = run
    for _ in range(400):
        assert sampler.batch(0, 1)
        worker.commit(None, note=sampler.put_back())
    assert not sampler.skipped


@pytest.mark.parametrize("gradient", [None, [math.nan]])
def test_a_batch_that_is_never_finite_is_still_blamed(run, gradient):
    worker, sampler, _ = run
    while not sampler.done and worker.step < 400:
        worker.commit(gradient if 0 in sampler.batch(0, 1) else [1.0])
    assert (sampler.done, sampler.skipped, sampler.owed) == (True, 0, 4)
