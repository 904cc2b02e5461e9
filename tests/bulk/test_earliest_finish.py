"""The earliest-finish rule against brute force, and against the rule applied shard by shard."""

import itertools
import math
import random

import pytest

from swarmfill.bulk.earliest_finish import ArrivalLine, deal, level_s


def draw(seed, most_donors):
    dice = random.Random(seed)
    return dice, [
        ArrivalLine(dice.choice([0, dice.uniform(-0.01, 0.3)]), 10 ** dice.uniform(-5, -1))
        for _ in range(dice.randint(1, most_donors))
    ]


def makespan(lines, counts):
    return max(line.delay_s + line.cost_s * n for line, n in zip(lines, counts, strict=True) if n)


def test_no_assignment_finishes_sooner():
    for seed in range(300):
        dice, lines = draw(seed, 4)
        shards = dice.randint(1, 8)
        shares, finish_s = deal(shards, dict(enumerate(lines)))
        counts = [shares[at] for at in range(len(lines))]
        every = itertools.product(range(shards + 1), repeat=len(lines))
        best_s = min(makespan(lines, each) for each in every if sum(each) == shards)
        assert sum(counts) == shards
        assert makespan(lines, counts) == pytest.approx(best_s) == finish_s


def test_the_level_is_within_a_shard_of_the_rules_own_counts():
    for seed in range(30):
        dice, lines = draw(seed, 10)
        counts, shards = [0] * len(lines), dice.randint(1, 2000)
        for _ in range(shards):
            finishes = [d + c * (n + 1) for (d, c, _), n in zip(lines, counts, strict=True)]
            counts[finishes.index(min(finishes))] += 1
        shares, finish_s = deal(shards, dict(enumerate(lines)))
        assert [shares[at] for at in range(len(lines))] == counts
        end_s = level_s(shards, lines)
        poured = [max(0, (end_s - each.delay_s) / each.cost_s) for each in lines]
        assert sum(poured) == pytest.approx(shards) and end_s <= finish_s + 1e-9
        assert all(count > share - 1 for count, share in zip(counts, poured, strict=True))


def test_nobody_gets_more_than_it_has_room_for():
    lines = {
        "fast": ArrivalLine(0, 1, room=3),
        "slow": ArrivalLine(0, 10, room=2),
        "full": ArrivalLine(0, 0.1, room=0),
    }
    assert deal(4, lines) == ({"fast": 3, "slow": 1}, 10)
    assert deal(6, lines) == ({}, math.inf)
