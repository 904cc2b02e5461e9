"""A step that carries several syncs, against the same syncs one by one. No group and no PyTorch."""

import msgspec
import numpy as np
import pytest

import swarmfill
from swarmfill import _native
from swarmfill.data.lending import Report
from swarmfill.errors import ProtocolError
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.passes import Passes
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.screening import Claim, Offered
from swarmfill.outer.state import OuterState
from swarmfill.updates import quantized

LENGTHS = [130, 130, 129, 130, 129]


def offer(moves, weight):
    """The rows and the entry of a worker that has moved a part so far."""
    rows, part = np.zeros((3, 34), np.uint8), np.zeros((2, len(moves)), np.float32)
    _, size = Passes().offer(part, np.asarray(moves, np.float32), rows, 4)
    return rows, Entry(weight, claim=Claim(Offered(size, 5), True, Offered(size, 5)))


def step(offers, due=None, number=0):
    """`offers` has each worker's, in the order of the syncs, and None where it has none."""
    terms, notes = {}, {}
    for name, own in offers.items():
        entries = tuple(each[1] if each else Entry() for each in own)
        notes[name] = msgspec.msgpack.encode(Header(entries, len(own) if due is None else due))
        terms |= {name: weight} if (weight := max(each.weight for each in entries)) else {}
    total = np.zeros((len(own), 3 * 34), np.uint8)
    for out, given in zip(total, zip(*offers.values(), strict=True), strict=True):
        if sent := [(rows, entry.weight) for rows, entry in filter(None, given)]:
            _native.add_up(out, sent, quantized.top_code(4), number)
    others = tuple(name for name in offers if name not in terms)
    return swarmfill.Update(
        *(1, tuple(terms), sum(terms.values()), total.tobytes()),
        ranks=tuple(range(len(terms))),
        size=len(offers),
        nonfinite=others,
        nonfinite_ranks=tuple(range(len(terms), len(offers))),
        notes={rank: notes[name] for rank, name in enumerate((*terms, *others))},
    )


def both_ways(seed, precision, weights, number=0):
    draw = np.random.default_rng(seed)
    together, apart = (OuterState(LENGTHS, precision, 4) for _ in range(2))
    for count in draw.integers(1, len(LENGTHS) + 1, 12):
        parts = [(together.syncs + at) % len(LENGTHS) for at in range(count)]
        offers = {
            name: [
                offer(draw.normal(size=LENGTHS[part]), float(draw.choice(weights)))
                if draw.random() < 0.7
                else None
                for part in parts
            ]
            for name in "abc"
        }
        update = step(offers, number=number)
        assert together.touches(update) == [f"synced.{part}" for part in parts]
        syncs = together.apply(update).syncs
        for at, sync in zip(range(count), syncs, strict=True):
            alone = {name: own[at : at + 1] for name, own in offers.items()}
            (single,) = apart.apply(step(alone, number=number)).syncs
            assert sync == single and {*sync.counted} == {n for n in offers if offers[n][at]}
    assert together.state_dict() == apart.state_dict()
    return np.hstack(together.arrays), np.hstack(apart.arrays)


@pytest.mark.parametrize("seed", range(5))
def test_it_gives_the_same_bits_if_the_weights_divide_exactly(seed):
    """So the dither goes by each sync's own number, also where a step spans two rounds."""
    together, apart = both_ways(seed, "bfloat16", [0.5, 1, 64])
    assert together.any() and np.array_equal(together, apart)


@pytest.mark.parametrize("seed", range(5))
def test_with_any_weights_it_differs_by_far_less_than_the_sums_rounding(seed):
    """The two ways round their sums by other draws, so each is the mean over many steps."""
    weights = [0.3, 7, 11, 100]
    together, apart = np.mean([both_ways(seed, "float32", weights, n) for n in range(300)], 0)
    assert np.median(np.abs(together - apart)) < 0.01 * np.median(np.abs(apart))


def test_a_sync_that_no_trainer_has_reached_is_left_for_the_next_step():
    state = OuterState(LENGTHS, "float32", 4)
    update = step({"a": [offer(np.ones(length), 1.0) for length in LENGTHS[:3]]}, due=2)
    assert state.touches(update) == state.names[:2] and len(state.apply(update).syncs) == 2
    assert [each.any() for each in state.arrays] == [True, True, False, False, False]


def test_an_outsized_offer_puts_off_its_own_sync_and_those_after_it():
    state = OuterState(LENGTHS, "float32", 4)
    offers = {name: [offer(np.ones(length), 1.0) for length in LENGTHS[:3]] for name in "abc"}
    offers["c"][1] = offer(np.full(LENGTHS[1], 1e6), 1.0)
    outcome = state.apply(step(offers))
    assert state.syncs == 1 and outcome.put_off.named.keys() == {"c"}
    assert [each.any() for each in state.arrays[:3]] == [True, False, False]


def test_no_part_comes_twice_in_a_step():
    state = OuterState([130, 130], "float32", 4)
    assert len(state.apply(step({"a": [offer(np.ones(130), 1.0)] * 3})).syncs) == 2


def test_a_sum_of_another_models_parts_is_refused():
    with pytest.raises(ProtocolError, match="204 bytes"):
        OuterState([300, 300], "float32", 4).apply(step({"a": [offer(np.ones(130), 1.0)] * 2}))


def test_the_longest_step_fits_a_note_and_stays_within_its_limit_of_bytes():
    schedule, large = Schedule.of(1000, None, 999, 10**10), 10**9
    assert schedule.most_syncs(36_000_000) == 11 and schedule.most_syncs(10**9) == 1
    sizes = Offered(0.1, large)
    entry = Entry(0.1, large, True, Claim(sizes, True, sizes, 0.1, life=large))
    report = Report(large, large, bytes(MAX_NOTE_BYTES // 2), large)
    header = Header((entry,) * schedule.most_syncs(34), report=report, lagging=("n" * 64,) * 4)
    assert len(msgspec.msgpack.encode(header)) < MAX_NOTE_BYTES
