"""The judge's account over many epochs, some of which end during a trial."""

import random
from types import SimpleNamespace

import pytest

from checks.model import BATCH, POISON, SAMPLES
from checks.samples import account
from swarmfill import Sampler, Update

NAMES = "abcdefghijk"


def played(seed, poison=POISON):
    """What the judge reads of a run's history."""
    sampler, draw = Sampler(SAMPLES, BATCH, epochs=None, seed=seed), random.Random(seed)
    updates, offers, size = {}, {}, len(NAMES)
    for step in range(1, 400):
        used, failed = {}, {}
        for rank, name in enumerate(NAMES):
            batch = sampler.batch(rank, size)
            offers[name, step] = None, {"batch": batch}
            (failed if poison in batch or draw.random() < 0.02 else used)[name] = rank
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


def hiding(count, newcomer=False):
    """One worker departs, and so many of the first epoch's samples are never used but owed."""
    history = played(0, poison=None)
    for name in list(history.updates[5]["names"])[:count]:
        history.offer(name, 5)[1]["batch"].pop()
    history.updates[6]["departed"] = ["k" if newcomer else "gone"]
    for update in history.updates.values():
        update["owed"] = count
    return [text for _, text in account(history)]


def test_a_departure_excuses_only_a_small_debt_and_only_until_a_newcomer_has_trained():
    assert not hiding(1)
    for [text] in hiding(9), hiding(1, newcomer=True):
        assert "could have been used" in text
