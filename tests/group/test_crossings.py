"""What a member measures of an edge, and the filler that tries an avoided route."""

import itertools
import random

import pytest

from swarmfill.group.allreduce.crossings import WINDOW_S, Gauge, Trial
from swarmfill.group.leader.routes import fewest_ends
from swarmfill.group.messages import LateEdge

TICK_S, RATE = 0.1, 1e6


def gauged(rate, needed_rate=RATE, seconds=2):
    gauge, ticks = Gauge(), range(round(seconds / TICK_S))
    return [gauge.look(n * TICK_S, True, int(n * TICK_S * rate), needed_rate) for n in ticks][-1]


def test_a_backlog_is_late_only_if_it_moves_more_slowly_than_the_sums_need():
    assert gauged(1.2 * RATE) is None and gauged(0, seconds=0.4) is None
    assert 0.75 < gauged(0.8 * RATE).share < 0.9 and gauged(0).share == 0
    assert gauged(0.8 * RATE).for_s > WINDOW_S and gauged(9 * RATE, needed_rate=0)


def test_a_pause_of_the_sender_is_not_held_against_the_edge():
    gauge = Gauge()
    assert not any(gauge.look(at, True, 0, RATE) for at in (0, 0.1, 30))


def tried(rate_at, rtt_s, seconds):
    """Yields the time, the verdict and the queue, on a route whose rate follows the time."""
    trial, arrived, sent, acknowledged = Trial(0.0, 8192), 0.0, 0, []
    for now in (n * TICK_S for n in range(round(seconds / TICK_S))):
        if trial.is_resting(now):
            arrived, sent, acknowledged = 0.0, 0, []
        else:
            acknowledged.append(arrived := min(arrived + rate_at(now) * TICK_S, sent))
            known = acknowledged[: len(acknowledged) - int(rtt_s / TICK_S)] or [0]
            sent += trial.look(now, int(known[-1]), RATE, rtt_s)
        yield now, trial.verdict, sent - arrived


@pytest.mark.parametrize("share", [0.05, 0.3, 0.8])
def test_a_slow_route_never_passes_and_its_queue_leaves_room_for_heartbeats(share):
    looks = [*tried(lambda _: share * RATE, 0.08, 30)]
    assert all(verdict for _, verdict, _ in looks)
    assert all(0.8 < verdict.share / share < 1.2 for now, verdict, _ in looks if now > 4)
    assert max(queue_bytes for *_, queue_bytes in looks) < 0.8 * share * RATE


@pytest.mark.parametrize("rtt_s", [0.02, 0.08, 0.3])
def test_a_route_passes_soon_after_it_has_healed_whenever_that_is(rtt_s):
    for at in range(5, 20):
        looks = [*tried(lambda now, at=at: 9 * RATE * (now > at), rtt_s, at + 20)]
        assert all(verdict.share == 0 for now, verdict, _ in looks if now < at)
        assert not any(verdict for now, verdict, _ in looks if now > at + 10)


@pytest.mark.parametrize("seed", range(20))
def test_no_fewer_members_account_for_a_routes_edges(seed):
    edges = random.Random(seed).sample([*itertools.product("abcd", "wxyz")], 2 + seed % 8)
    sets = (names for count in range(5) for names in itertools.combinations("abcdwxyz", count))
    least = next(names for names in sets if all({*names} & {*edge} for edge in edges))
    assert fewest_ends(LateEdge(*edge, 0.0, 0.0) for edge in edges) == len(least)
