"""The short cuts for the usual note change nothing but its size and the time that it takes."""

import logging
import math
import random

import msgspec
import pytest

from swarmfill.data import ledger
from swarmfill.data.leases import Account
from swarmfill.data.ledger import Ledger
from swarmfill.data.lending import Report
from swarmfill.outer import judging, notes
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.screening import Claim, Offered
from swarmfill.state import codec
from tests.outer.mixed_stories import MixedStory
from tests.outer.stories import Story


def states(kind, seed):
    """After each step. An account keeps its used spans until it is opened, so all are opened."""
    found = []

    class Watched(kind):
        def decide(self, *terms):
            outcome, sampler = super().decide(*terms), self.state.sampler
            own = sampler and sampler.state | {"leases": dict(Ledger(sampler.state))}
            found.append(repr((own, self.state.memory)))
            return outcome

    Watched(seed).play()
    return found


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("kind", [Story, MixedStory])
def test_a_story_has_the_same_states_without_the_short_cuts(kind, seed, monkeypatch, caplog):
    caplog.set_level(logging.ERROR, "swarmfill")
    expected = states(kind, seed)
    monkeypatch.setattr(Ledger, "advance", lambda *_: None)
    monkeypatch.setattr(judging, "_steady", lambda *_: {})
    assert states(kind, seed) == expected


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("kind", [Story, MixedStory])
def test_a_worker_that_has_just_read_the_leases_writes_the_same(kind, seed, monkeypatch, caplog):
    def texts():
        found, close = [], Ledger.close

        def noted(accounts):
            found.append((result := close(accounts))[0])
            return result

        with monkeypatch.context() as patch:
            patch.setattr(Ledger, "close", noted)
            kind(seed).play()
        return repr(found)

    caplog.set_level(logging.ERROR, "swarmfill")
    expected = texts()
    monkeypatch.setattr(Ledger, "is_of", lambda *_: False)
    assert texts() == expected


@pytest.mark.parametrize("seed", range(20))
def test_a_short_note_reads_as_it_was_but_for_the_last_digits_of_what_was_measured(seed):
    dice = random.Random(seed)
    floats = 0.0, 1.0, 0.1, 0.5, -3.0, 2.0**32, 1e-50, 1e39, 3e38, math.inf, math.nan, dice.random()

    def drawn(value):
        if hasattr(value, "_fields"):
            return value._make(each if dice.random() < 0.4 else drawn(each) for each in value)
        kinds = {float: floats, int: (0, 1, 1 << 40), bool: (False, True)}
        return dice.choice(kinds.get(type(value), [value]))

    def pairs(ours, theirs, field=""):
        if not isinstance(ours, tuple):
            return [(field, ours, theirs)]
        fields = getattr(ours, "_fields", [""] * len(ours))
        return [x for each in zip(ours, theirs, fields, strict=True) for x in pairs(*each)]

    for _ in range(50):
        entries = (drawn(Entry(claim=Claim(dice.choice([None, Offered()])))) for _ in range(2))
        header = drawn(Header(tuple(entries), void=dice.choice([None, 0])))
        read = msgspec.msgpack.decode(notes.encoded(header, None, None), type=Header)
        for field, ours, theirs in pairs(header, read):
            is_measured = field in ("size", "step_s", "left_s") and math.isclose(
                ours, theirs, rel_tol=1e-6
            )
            assert repr(ours) == repr(theirs) or is_measured


def test_the_usual_note_has_under_100_bytes():
    claim = Claim(Offered(1.1, 100), True, Offered(1.3, 100), life=90_000, rate=3e-4, gradient=64)
    entry, report = Entry(26e6, 70_000, claim=claim, tokens=26e6), Report(90_000, 70_001)
    header = Header((entry,), 1, 2.5, 0.41, 0.2, report=report, lead=70, trained_to=200_000)
    assert len(notes.encoded(header, None, None)) < 100 < len(msgspec.msgpack.encode(header))


@pytest.mark.parametrize(
    "value", [["a", "b"], {"a": "b"}, ["a", "é"], ["a", "\udc80"], ["a", 1]], ids=ascii
)
def test_texts_are_encoded_as_they_always_were(value, monkeypatch):
    encoded = codec.encode(value)
    monkeypatch.setattr(codec, "_are_ascii", lambda _: False)
    assert codec.encode(value) == encoded and codec.decode(encoded) == value


@pytest.mark.parametrize("lag", [0, 32_767, 32_768, 1 << 30])
def test_the_ledger_keeps_a_part_that_is_any_way_behind(lag):
    accounts = Ledger(ledger.none())
    accounts.add("a", Account(1, lag, lag, [], [0, lag]))
    accounts.add("b", Account(2, 5, 5))
    read = Ledger(accounts.close()[0])
    assert (read["a"].carried, read["b"].carried) == ([0, lag], [])
