"""The length that a run is expected to have, against the samples that it then gives."""

import math
import random

import pytest

from swarmfill import Sampler, Source
from swarmfill.data.length import expected
from tests.data.updates import restored, update


def used(sampler, steps=math.inf):
    count = taken = 0
    while taken < steps and not sampler.done:
        count, taken = count + len(sampler.batch(0, 1)), taken + 1
        sampler.advance(update(1, [0]))
    return count


def mixture(dice, weight):
    def source():
        return Source(dice.randint(20, 200), weight=weight(), epochs=dice.choice([None, 1, 2.5]))

    return {name: source() for name in "abcd"}


@pytest.mark.parametrize("seed", range(40))
def test_it_is_exact_through_restores_that_drop_and_add_sources_and_change_their_epochs(seed):
    dice, count, saved = random.Random(seed), 0, None
    sources = mixture(dice, dice.random)
    for steps in (dice.randint(1, 60), dice.randint(1, 60), math.inf):
        kept = dice.sample("abcd", dice.randint(1, 4))
        own = {name: each if name in kept else None for name, each in sources.items()}
        terms = {"epochs": dice.choice([1, 1.5, 3]), "samples": dice.choice([None, None, 2000])}
        sampler = Sampler(own, 7, **terms)
        sampler = restored(saved, sampler) if saved else sampler
        due, count, saved = expected(sampler.state), count + used(sampler, steps), sampler.state
        assert expected(sampler.state) == due
    assert count == due


@pytest.mark.parametrize("seed", range(40))
def test_it_is_close_before_sources_lose_their_weights_and_exact_at_the_end(seed):
    def stages():
        later = {dice.randint(1, 500): dice.choice([0, dice.random()]) for _ in range(2)}
        return {0: dice.random()} | later

    dice = random.Random(seed)
    sampler = Sampler(mixture(dice, stages), 2)
    due, count = expected(sampler.state), used(sampler)
    assert due == pytest.approx(count, abs=8) and expected(sampler.state) == count


def test_a_run_by_samples_may_end_early_although_a_source_is_endless():
    web, last = Source(50, weight={0: 1, 400: 0}), Source(30, weight={0: 0, 400: 1}, epochs=1)
    sampler = Sampler({"web": web, "last": last}, 4, epochs=None, samples=1000)
    assert expected(sampler.state) == 430 == used(sampler)


def test_only_its_samples_end_a_run_with_an_endless_source():
    assert [expected(Sampler(9, epochs=None, samples=x).state) for x in (None, 50)] == [None, 50]
