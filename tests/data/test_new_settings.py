"""Leased and half-carried batches, under other parts, another size or another scheme."""

import collections
import itertools
import random

import msgspec
import pytest

from swarmfill import Sampler
from swarmfill.data import batch_notes
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Borrower
from swarmfill.data.parts import Cut
from swarmfill.data.spans import Span
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.screening import Claim, Offered
from tests.data.updates import restored, update
from tests.outer.lockstep import Lockstep


def batches_left(sampler):
    while not sampler.done:
        yield sampler.batch(0, 1)
        sampler.advance(update(1, [0]))


@pytest.mark.parametrize("seed", range(40))
def test_a_batch_is_muted_in_just_the_values_that_it_has_reached_under_any_cuts(seed):
    dice, sampler = random.Random(seed), Sampler(60, shuffle=False)
    sizes = {name: dice.randint(7, 12) for name in "xyz"}
    counts = collections.Counter()
    for steps in *(dice.randint(2, 9) for _ in range(4)), 200:
        cut = Cut(dice.randint(1, 7), dict(dice.sample([*sizes.items()], 3)))
        values = [(name, at) for name, size in cut.sizes.items() for at in range(size)]
        sampler = restored(sampler.state_dict(), Sampler(60, shuffle=False))
        group = Lockstep(sampler, "ab", parts=cut.parts, sizes=cut.sizes)
        for _ in range(steps):
            group.sync()
        counts.update((index, values[at]) for at, _, index in group.counted())
    assert sampler.done and counts == dict.fromkeys(itertools.product(range(60), values), 1)


def test_a_sampler_that_goes_on_in_lockstep_hands_out_what_was_leased():
    group = Lockstep(Sampler(200, 2), "ab", parts=1)
    for _ in range(5):
        group.sync()
    (sampler := Sampler(200, 2)).load_state_dict(group.sampler.state_dict())
    foreseen, left = list(sampler.forecast(0, 1)), list(batches_left(sampler))
    used = [index for _, _, index in group.counted()]
    assert foreseen == left and sorted(itertools.chain(used, *left)) == list(range(200))


def test_a_state_that_names_no_parts_opens():
    (saved := Sampler(10).state_dict()).pop("parts")
    assert restored(saved, Sampler(10)).state == Sampler(10).state


@pytest.mark.parametrize("size", [3, 7, 21, 63, 128])
@pytest.mark.parametrize("count", [1, 4])
@pytest.mark.parametrize("steps", range(5, 9))
def test_a_new_size_applies_to_the_leased_batches_and_leaves_none_of_one(size, count, steps):
    group = Lockstep(Sampler(8064, 64), "ab", parts=count, overlap=8)
    for _ in range(steps):
        group.sync()
    left = list(batches_left(restored(group.sampler.state_dict(), Sampler(8064, size))))
    assert sorted(itertools.chain(*left)) == sorted(index for _, index in group.lacking(1))
    assert 1 < min(map(len, left)) <= max(map(len, left)) == size
    # Each of two leases, each half-carried batch and the epoch may end on up to two short ones.
    assert sum(len(batch) < size for batch in left) <= 2 * (2 * count + 1)


@pytest.mark.parametrize("size", [5, 7, 16])
@pytest.mark.parametrize("length", [640, 8000])
@pytest.mark.parametrize("cuts_anew", [False, True])
def test_a_new_size_applies_at_once_and_the_last_rounds_batches_come_singly(
    size, length, cuts_anew
):
    group = Lockstep(Sampler(length, 8, epochs=2), "a", parts=8)
    for _ in range(12):
        group.sync()
    sampler, sizes = Sampler(length, size, epochs=2), []
    group.start_again(sampler, "b", sizes={"x": 8, "y": 0} if cuts_anew else None)
    while not sampler.epoch:
        sizes += filter(None, [len(group.players["b"].batch)])
        group.sync()
    assert not group.lacking(1)
    assert sizes[:32].count(size) >= 30  # The lease's untouched batches may end on two short ones.
    if length == 8000:
        short = [at for at in range(32, length // size - 32) if sizes[at] != size]
        assert len(short) >= 7 and all(b - a > 30 for a, b in itertools.pairwise(short))


def test_the_longest_header_fits_a_note_and_the_rest_is_reported_later():
    borrower, large = Borrower(None), (1 << 32) - 1
    borrower.take(lease := Lease(large, 0, (Span(0, 255, 2),)))
    for count in 125, 255:
        borrower.put_back(True, range(count))
        borrower.step()
    assert borrower.report(batch_notes.LONGEST_BYTES).reached == 1
    borrower.take(lease._replace(first=1))
    report = borrower.report(batch_notes.LONGEST_BYTES)._replace(stuck_on=1 << 60)

    def longest(value):
        if hasattr(value, "_fields"):
            return value._make(map(longest, value))
        return large if type(value) is int else value

    entries = (longest(Entry(claim=Claim(Offered()))),) * Schedule(999, 999, 500).most_syncs(1)
    header = longest(Header(entries, void=0, lagging=("x" * 97,) * 4))._replace(report=report)
    assert report.reached == 2 and len(msgspec.msgpack.encode(header)) <= MAX_NOTE_BYTES
