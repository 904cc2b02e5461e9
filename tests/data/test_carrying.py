"""Under streaming each sample reaches each part once an epoch, whatever happens to the leases."""

import collections
import copy
import json
import random
from pathlib import Path

import pytest

from swarmfill import Sampler, Update
from swarmfill.data import shuffle, spans
from swarmfill.data.lending import Lender
from swarmfill.data.spans import Span
from swarmfill.group.events import IN_ORDER
from swarmfill.outer.schedule import Schedule
from swarmfill.state import codec
from tests.data.updates import restored
from tests.outer.lockstep import Lockstep

STORED = json.loads((Path(__file__).parents[1] / "stored/core/samplers-3bb0b7c.json").read_text())


def test_a_span_that_is_longer_than_a_byte_can_count_keeps_its_parts():
    group = Lockstep(Sampler(3000), "ab", parts=2, stride=280, overlap=19)
    for step in range(40):
        group.sync({"b": None} if step == 2 else {})
    assert group.sampler.done and not group.lacking(1)


def test_a_sample_that_is_banned_while_a_part_lacks_it_is_counted_once():
    group = Lockstep(Sampler(16, 4, shuffle=False), "a")
    for _ in range(3):
        group.sync()
    group.sampler.state["fatal"] = [5]
    for _ in range(2):
        group.start_again(Sampler(16, 4, shuffle=False), "a")
        group.sync(), group.sync(), group.sync()
    while not group.sampler.done:
        group.sync()
    assert (group.lacking(1), group.sampler.skipped) == ({(0, 5)}, 1)


def test_a_batch_that_a_new_size_has_left_with_no_sample_holds_up_no_end():
    sampler = Sampler(4, 4, shuffle=False)
    for _ in range(3):
        sampler.advance(
            Update(0, ("a",), 1, b"", (), (0,), 1, notes={0: sampler.put_back(samples=[3])})
        )
    group = Lockstep(restored(sampler.state, Sampler(4, 1, shuffle=False)), "a")
    for _ in range(20):
        group.sync()
    assert (group.sampler.done, group.lacking(1)) == (True, {(0, 3)})


def test_a_replacement_offers_to_every_part_although_it_is_dealt_what_others_have_half_sent():
    group = Lockstep(Sampler(10**6, 4), "abcd", parts=50, overlap=4)
    for step in range(70):
        group.sync({"c": None, "d": IN_ORDER} if step == 69 else {})
    group.join("e")
    group.sync()
    assert any(span.carried for span in Lender(group.sampler).lease("e").spans)
    assert all("e" in group.sync() for _ in range(50))


def test_a_sync_visits_spans_and_not_batches_also_after_deaths_at_an_epochs_end(monkeypatch):
    group = Lockstep(Sampler(64_000, 32, epochs=None), "abcdefgh", parts=4, stride=25, overlap=24)
    visits, cut, deal = [], Span.cut, group.state.dealer.deal

    def counting(*arguments):
        with monkeypatch.context() as patch:
            patch.setattr(shuffle, "shuffled", None)
            patch.setattr(Span, "cut", lambda *given: visits.append(None) or cut(*given))
            deal(*arguments)

    group.state.dealer.deal = counting
    for step in range(30):
        visits.clear()
        group.sync({"g": None, "h": None} if step == 8 else {})
        assert len(visits) < 150 and len(codec.encode(group.sampler.state_dict())) < 8000


@pytest.mark.parametrize("seed", range(30))
def test_a_sample_is_found_in_the_batch_that_holds_it(seed):
    dice = random.Random(seed)
    sampler = Sampler(length := dice.randint(40, 5000), shuffle=seed % 5 > 0, seed=seed)
    span = Span(dice.randrange(3) * length + dice.randrange(length - 39), 4, 10)
    samples = frozenset(dice.sample(range(length), length // 3))
    held = ([i for i in sampler.order.samples(each) if i in samples] for each in span.batches())
    assert sampler.order.find(span, samples) == {at: each for at, each in enumerate(held) if each}
    assert spans.from_text(spans.to_text(span)) == span


@pytest.mark.parametrize("name", STORED)
def test_a_state_of_3bb0b7c_gives_each_part_exactly_what_it_lacked(name):
    """`counts` has, for each part, how often each sample had reached it when that was stored."""
    saved, counts = STORED[name]["state"], STORED[name]["counts"]
    epochs = saved["epochs"]
    sampler = restored(saved, Sampler(160, 4, epochs=epochs, seed=saved["seed"]))
    group = Lockstep(sampler, "xy")
    while not sampler.done:
        group.sync()
    reached = collections.Counter((part, index) for part, _, index in group.counted())
    missed = {
        index: {epochs - row[index] - reached[part, index] for part, row in enumerate(counts)}
        for index in range(160)
    }
    bad = {index: max(each) for index, each in missed.items() if each != {0}}
    assert bad.keys() == {*saved["fatal"]} and sum(bad.values()) == sampler.skipped
    assert not sampler.owed and min(map(min, missed.values())) == 0


def test_samples_that_3bb0b7c_had_spared_are_still_kept_from_a_lone_worker():
    saved = STORED["spared samples"]["state"]
    group = Lockstep(restored(saved, Sampler(160, 4, epochs=3, seed=saved["seed"])), "x")
    while not group.sampler.done:
        group.sync()
    assert {*saved["spared"]}.isdisjoint(index for _, _, index in group.counted())
    assert (group.sampler.skipped, group.sampler.owed) == (0, 12)


def test_a_suspect_that_028297a_saved_is_still_one():
    saved = copy.deepcopy(STORED["leases, suspects and masks"]["state"])
    suspects = [each for each in saved["returned"] if isinstance(each, dict) and each["lost"]]
    for each in suspects:
        del each["among"], each["raised"]
    sampler = restored(saved, Sampler(160, 4, epochs=3, seed=saved["seed"]))
    found = {each.start for each in sampler.returned() if each.record.lost}
    assert suspects and found >= {each["start"] for each in suspects}
    group = Lockstep(sampler, "xy")
    for step in range(200):
        group.sync({"y": IN_ORDER} if step == 50 else {})
    assert sampler.done


@pytest.mark.parametrize("seed", range(20))
def test_each_batch_counts_for_its_tokens_once_under_any_changes_of_the_parts(seed):
    dice = random.Random(seed)
    group = Lockstep(Sampler(120), "ab", parts=dice.randint(2, 7), sizes={"x": 11, "y": 6})
    for _ in range(4):
        for _ in range(dice.randint(2, 9)):
            group.sync()
        parts = dice.randint(1, 7)
        group.start_again(Sampler(120), "ab", Schedule(parts, parts, parts > 1))
    for _ in range(150):
        group.sync()
    assert group.sampler.done and group.state.tokens == pytest.approx(120)
