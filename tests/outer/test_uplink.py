"""Which offers a thin uplink carries. A step takes a second here, and so does a sync."""

import itertools

import numpy as np
import pytest

from swarmfill.group.events import Deferred, Deposit
from swarmfill.outer.consignor import LEAST_BYTES, Consignor
from swarmfill.outer.dealer import MOST_ROUNDS_OWED
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.uplink import Uplink


def play(parts, took_s, steps):
    """Gives the syncs that count, for an uplink that needs `took_s` of the time for each offer."""
    uplink, sent_at, leaving, counted = Uplink(Schedule(parts, parts, 3)), {}, {}, []
    for now in range(steps):
        for sync in [sync for sync, (at, _) in leaving.items() if at <= now]:
            at, seconds = leaving.pop(sync)
            uplink.shipped(sync, seconds, 1.0, at)
        due, allowed = now - 1, [n for n in range(now, now + parts - 1) if not uplink.carries(n)]
        if due in leaving:
            uplink.missed(due, [], 1.0, now)
            uplink.withdrawn(due)
            del leaving[due]
        elif due >= 0 and uplink.may_commit(due):
            counted.append(due)
            sent_at[due % parts] = due
        chosen = [now]
        if uplink.is_thin:
            chosen = uplink.choose(allowed, lambda n, now=now: now - sent_at.get(n, 0), now, 1, now)
        for sync in chosen:
            free_at = max([now, *(at for at, _ in leaving.values())])
            leaving[sync] = free_at + took_s(now), took_s(now)
            uplink.deposited(sync, now)
    return counted


@pytest.mark.parametrize("parts", [24, 100])
@pytest.mark.parametrize("took_s", [1.5, 2, 3, 4])
def test_it_is_kept_busy_and_every_part_comes_round_before_its_batches_are_dealt_again(
    parts, took_s
):
    steps = 30 * parts
    counted = play(parts, lambda _: took_s, steps)
    assert len(counted) > 0.7 * steps / took_s
    for part in range(parts):
        own = [0, *(sync for sync in counted if sync % parts == part), steps]
        assert max(b - a for a, b in itertools.pairwise(own)) <= MOST_ROUNDS_OWED * parts


def test_one_that_is_mended_carries_every_offer_again():
    counted = play(24, lambda now: 3 if now < 50 else 0.3, 100)
    assert {*range(70, 99)} <= {*counted} and not {*range(10, 50)} <= {*counted}


def test_a_miss_that_the_uplink_did_not_cause_changes_nothing():
    uplink = Uplink(Schedule(8, 8, 3))
    uplink.deposited(0, 0.0)
    uplink.shipped(0, 0.7, 1.0, 0.7)
    uplink.missed(0, [0], 1.0, 5.0)
    assert uplink.carries(1) and uplink.may_commit(1)


@pytest.mark.parametrize(("excused", "is_thin"), [(1, True), (2, False)])
def test_only_the_step_that_began_without_it_excuses_an_offer_that_has_not_left(excused, is_thin):
    """The news of the next step can come before the worker has applied the one that it missed."""
    made = Deposit(0), 1.0
    consignor = Consignor(Schedule(8, 8, 3), LEAST_BYTES, lambda *_: made, lambda _: None)
    consignor.period_s = 1.0
    consignor.put(0, (np.ones(1), 1.0), 0.0)
    consignor.departed.append(Deferred(2, excused))
    consignor.settle(1, [0], 5.0)
    assert consignor.uplink.is_thin == is_thin
