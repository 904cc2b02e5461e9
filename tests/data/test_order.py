"""Where the samples lie: weaves, blocks, sources that have grown, and earlier releases' orders."""

import collections
import json
import random
from pathlib import Path

import pytest

from swarmfill import Sampler, Source
from swarmfill.data.shuffle import Edition
from swarmfill.data.weave import Weave
from tests.data.updates import restored, update
from tests.outer.lockstep import Lockstep

STORED = Path(__file__).parents[1] / "stored" / "core" / "samplers-87b1b0e9.json"


@pytest.mark.parametrize("seed", range(30))
def test_a_weave_is_even_and_finds_each_place_again(seed):
    dice = random.Random(seed)
    counts = [dice.choice([0, 1, dice.randrange(60)]) for _ in range(dice.randint(1, 20))] + [1]
    weave, total, seen = Weave(counts), sum(counts), [0] * len(counts)
    for place in range(total):
        ((kind, own, _),) = weave.split(place, place + 1)
        assert own == seen[kind] and weave.place(kind, own) == place
        seen[kind] += 1
        assert weave.counts(place + 1) == seen
        assert all(abs(a - b * (place + 1) / total) < 3 for a, b in zip(seen, counts, strict=True))
    assert seen == counts


@pytest.mark.parametrize("seed", range(60))
def test_growing_keeps_what_was_dealt_and_has_each_sample_once(seed):
    dice, place = random.Random(seed), 0
    edition = Edition(0, 0, dice.randint(1, 90), seed, dice.choice([1, 2, 7, 100]))
    for _ in range(4):
        order = [edition.indices(3, at, at + 1)[0] for at in range(edition.length)]
        assert sorted(order) == list(range(edition.length))
        assert [edition.place(3, index) for index in order] == list(range(edition.length))
        start, stop = sorted(dice.choices(range(edition.length + 1), k=2))
        assert sorted(edition.indices(3, start, stop)) == sorted(order[start:stop])
        place = dice.randint(place, edition.length)
        growths = (*edition.growths, (place, edition.length))
        edition = Edition(0, 0, edition.length + dice.randint(1, 50), seed, edition.block, growths)
        assert [edition.indices(3, at, at + 1)[0] for at in range(place)] == order[:place]


@pytest.mark.parametrize("seed", range(30))
def test_a_mixtures_samples_are_found_in_the_batches_that_have_them(seed):
    dice = random.Random(seed)
    sources = {name: Source(dice.randint(20, 300), weight=dice.random()) for name in "abcde"}
    sampler = Sampler(sources, 4, epochs=None, block=dice.choice([1, 9]))
    pool = sampler.open_pool()
    spans, order = pool.take(200), pool.order
    sought = frozenset(dice.sample([each for span in spans for each in order.samples(span)], 60))
    for span in spans:
        held = (sorted(sought.intersection(order.samples(each))) for each in span.batches())
        found = {at: sorted(each) for at, each in order.find(span, sought).items()}
        assert found == {at: each for at, each in enumerate(held) if each}


@pytest.mark.parametrize("joins_at", range(40, 60, 4))
@pytest.mark.parametrize("size", [2, 12])
def test_a_joiners_first_320_samples_lie_in_at_most_eight_of_200_shards(joins_at, size):
    sampler = Sampler(200 * 2000, 16, block=2000)
    group = Lockstep(sampler, [f"w{n}" for n in range(size)], parts=4, stride=5, overlap=6)
    for _ in range(joins_at // 4):
        group.sync()
    group.join("joiner")
    group.sync()
    batches = group.state.dealer.hand("joiner").lease.batches[:20]
    samples = [index for batch in batches for index in sampler.order.samples(batch)]
    assert len(samples) == 320 and 4 <= len({index // 2000 for index in samples}) <= 8


def test_blocks_come_in_another_order_in_each_epoch_and_are_mixed_within_a_batch():
    firsts, sampler = [], Sampler(200 * 50, 200, epochs=2, block=50)
    for batch in sampler.forecast(0, 1):
        counts = collections.Counter(index // 50 for index in batch[:100])
        assert len(counts) == 4 and min(counts.values()) > 10
        firsts.append(min(counts))
    assert sorted(firsts[:50]) != firsts[:50] != firsts[50:]
    # A checkpoint holds only a position, so the order may never change.
    assert sampler.batch(0, 1)[:4] == [5802, 5835, 1225, 441]


@pytest.mark.parametrize("case", json.loads(STORED.read_text()), ids=lambda _: "")
def test_a_state_of_87b1b0e9_goes_on_in_the_order_that_it_would_have_had(case):
    """Each has had restores under other seeds and sizes, and every second one has leases."""
    sampler = restored(case["state"], Sampler(**case["settings"]))
    for expected in case["rest"]:
        batch = sampler.batch(0, 1)
        assert [batch.epoch, batch.seed, *batch] == expected
        sampler.advance(update(1, [0]))
    assert sampler.done
