"""The judge's account over many epochs, some of which end during a trial."""

import random
from types import SimpleNamespace

import pytest

from checks.model import BATCH, POISON, SAMPLES
from checks.samples import account
from swarmfill import Sampler, Update

NAMES = "abcdefghijk"


def played(seed):
    """What the judge reads of a run's history."""
    sampler, draw = Sampler(SAMPLES, BATCH, epochs=None, seed=seed), random.Random(seed)
    updates, offers, size = {}, {}, len(NAMES)
    for step in range(1, 400):
        used, failed = {}, {}
        for rank, name in enumerate(NAMES):
            batch = sampler.batch(rank, size)
            offers[name, step] = None, {"batch": batch}
            (failed if POISON in batch or draw.random() < 0.02 else used)[name] = rank
        given = {"ranks": (*used.values(),), "nonfinite_ranks": (*failed.values(),)}
        sampler.advance(Update(step, (*used,), 1.0, b"", size=size, nonfinite=(*failed,), **given))
        updates[step] = {"names": used, "nonfinite": failed, "size": size, "departed": []}
        updates[step] |= {"epoch": sampler.epoch, "skipped": sampler.skipped, "owed": sampler.owed}
    return SimpleNamespace(updates=updates, offer=lambda *key: offers[key])


@pytest.mark.parametrize("seed", range(3))
def test_samples_may_lag_only_if_they_are_counted_as_owed(seed):
    history = played(seed)
    assert list(account(history)) == []
    for update in history.updates.values():
        update["owed"] = 0
    [(_, text)] = account(history)
    assert "owes 0" in text
