"""Each batch reaches each part once, whoever misses a sync or loses a lease."""

import collections
import random

import pytest

from swarmfill import Sampler, Update
from swarmfill.worker.bans import Bans
from swarmfill.worker.blame import new_case
from swarmfill.worker.carrying import Ledger
from swarmfill.worker.lending import Lender, Report

PARTS, LENGTH = 5, 240


@pytest.mark.parametrize("seed", range(20))
def test_each_sample_reaches_each_part_once(seed):
    dice, ledger = random.Random(seed), Ledger(state := Sampler(LENGTH).state)
    waiting = [new_case(start, start + 4) for start in range(0, LENGTH, 4)]
    reached, counts = dict.fromkeys("abc", 0), collections.Counter()
    unsent = {name: [[] for _ in range(PARTS)] for name in reached}
    for sync in range(10_000):
        for name, parts in unsent.items():
            for case in [waiting.pop(0) for _ in range(min(dice.randrange(3), len(waiting)))]:
                for part in (at for at in range(PARTS) if not ledger.carried(case) >> at & 1):
                    parts[part] += range(case["start"], case["stop"])
                ledger.record(name, {reached[name]: case}, PARTS)
                reached[name] += 1
            if parts[part := sync % PARTS] and dice.random() < 0.8:
                counts.update((part, sample) for sample in parts[part])
                parts[part] = []
                ledger.carry(name, part, reached[name])
            if dice.random() < 0.1:
                for case in ledger.recall(name):  # It may come back in halves.
                    cuts = sorted(
                        {case["start"], case["stop"], (case["start"] + case["stop"]) // 2}
                    )
                    waiting += map(new_case, cuts, cuts[1:]) if dice.random() < 0.2 else [case]
                unsent[name], reached[name] = [[] for _ in range(PARTS)], 0
        if not waiting and not list(ledger.starts()):
            break
    assert counts == {(part, sample): 1 for part in range(PARTS) for sample in range(LENGTH)}
    assert not state["partial"]


def test_a_long_lease_takes_little_room():
    ledger = Ledger(state := Sampler(LENGTH).state)
    for serial in range(LENGTH):
        ledger.record("a", {serial: new_case(serial, serial + 1)}, PARTS)
        ledger.carry("a", serial % PARTS, serial + 1)
    assert len(state["owed"]["a"]["stretches"]) == 1 and ledger.owed_by("a") == PARTS - 1


@pytest.mark.parametrize("early", [True, False], ids=["before the report", "after it"])
def test_a_sample_that_is_banned_while_a_part_lacks_it_is_counted_once(early):
    sampler = Sampler(8, 4, shuffle=False)
    lender, update = Lender(sampler), Update(1, ("a",), 1, b"", ranks=(0,), size=1)
    lender.lend(update, ["a"], 2, 2)
    Bans(sampler.state).spare([5] if early else [])
    report = Report(lender.lease("a").number, 2)
    Ledger(sampler.state).record("a", lender.trained(lender.lease("a"), report), PARTS)
    lender.settle(update, {"a": report})
    Bans(sampler.state).spare([5])
    sampler.load_state_dict(sampler.resumed(sampler.state_dict()))
    dealt = []
    for _ in range(2):
        dealt += sampler.batch(0, 1)
        sampler.advance(update)
    assert (dealt, sampler.done, sampler.skipped) == ([0, 1, 2, 3, 4, 6, 7], True, 1)
