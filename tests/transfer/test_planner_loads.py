"""The planner with a large state, with a step held in stripes, and among peers."""

import itertools
import math
import random

import pytest

from swarmfill.transfer.division import shard_bytes
from tests.transfer import links
from tests.transfer.links import GBPS, TICK_S, Donor, Run
from tests.transfer.planning import STATE_BYTES, draw, hosts

LARGE_BYTES, POOL_BYTES = 3 << 30, 256 << 20


def play(run, change=lambda: None):
    """Returns when links that were always full would have carried the state."""
    come, bound_s = 0.0, math.inf
    while not run.ledger.landed:
        assert run.now < 60 and not run.planner.lost
        change()
        run.tick()
        for path in run.paths.values():
            donor = path.donor
            if 3 * path.rtt_s < run.now < min(donor.dies_at, donor.hangs_at):
                come += donor.gbps * GBPS * TICK_S / (20 if run.now > donor.slows_at else 1)
        bound_s = min(bound_s, run.now if come >= run.shape.nbytes else math.inf)
    return min(bound_s, run.now)


def large(seed, tuned, least_donors=1):
    dice = random.Random(seed)
    rates = [dice.uniform(0.04, 1) for _ in range(dice.randint(least_donors, 8))]
    weights = [dice.choice((1, 4, 4, 10)) for _ in range(dice.choice((100, 300)))]
    donors = [Donor(9.6 * r / sum(rates), dice.uniform(2, 80), POOL_BYTES, tuned) for r in rates]
    return dice, [LARGE_BYTES * each // sum(weights) for each in weights], donors


@hosts
@pytest.mark.parametrize("seed", range(8))
def test_a_large_state_keeps_healthy_links_full(seed, tuned):
    _, sizes, donors = large(seed, tuned)
    bound_s = play(run := Run(sizes, donors, seed))
    assert run.now < 1.1 * bound_s + 0.2 and run.waste < 0.03


def test_a_long_apply_does_not_leave_the_links_idle_near_the_end(monkeypatch):
    monkeypatch.setattr(links, "APPLY_S", 0.18)
    donors = [Donor(5, rtt_ms, POOL_BYTES) for rtt_ms in (6, 27, 70)]
    runs = [Run(links.lognormal(LARGE_BYTES), donors, seed).finish() for seed in range(3)]
    assert sum(run.now - run.bound_s for run in runs) / len(runs) < 0.2
    assert max(run.waste for run in runs) < 0.01


@hosts
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("trouble", ["dies_at", "slows_at", "hangs_at"])
def test_the_best_donor_of_a_large_state_dies_slows_or_hangs(seed, trouble, tuned):
    dice, sizes, donors = large(seed, tuned, least_donors=3)
    setattr(max(donors, key=lambda each: each.gbps), trouble, dice.uniform(0, 2.4))
    bound_s = play(run := Run(sizes, donors, seed))
    assert run.now < 1.3 * bound_s + 0.6 and run.waste < 0.1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("step_s", [0.03, 0.4, 0.65, 5.0, 1000.0])
def test_parts_larger_than_any_pool_come_at_any_length_of_step(seed, step_s, monkeypatch):
    monkeypatch.setattr(links, "STEP_S", step_s)
    monkeypatch.setattr(links, "APPLY_S", min(links.APPLY_S, step_s / 10))
    _, sizes, donors = large(seed, seed % 2 == 1, least_donors=4)
    bound_s = play(run := Run([2 * POOL_BYTES] * 2 + sizes[::2], donors, seed))
    assert run.now < 3 * bound_s


def bound(donors, state_bytes, share, monkeypatch):
    """A pull of one step, of which each donor holds a stripe. The stripes form a ring."""
    monkeypatch.setattr(links, "STEP_S", 1000.0)
    run = Run([state_bytes], donors)
    count = len(run.shape.sizes)
    holds = {
        name: [(at * count // len(donors) + n) % count for n in range(int(count * share))]
        for at, name in enumerate(run.paths)
    }
    while run.now < 3 * max(each.rtt_s for each in run.paths.values()):
        run.now += TICK_S
    run.planner.bind(run.ledger.open(1, 0), holds, kept=True)
    return run, holds


@hosts
@pytest.mark.parametrize("share", [0.25, 0.5])
@pytest.mark.parametrize("seed", range(100, 106))
def test_stripes_that_overlap_are_shared_out_by_rate(seed, share, tuned, monkeypatch):
    donors = draw(seed, tuned, 3.2, count=10, pool_bytes=1 << 30)
    run, holds = bound(donors, 12_000 << 16, share, monkeypatch)
    began_s, names, least_s = run.now, [*holds], 0.0
    for first, count in itertools.product(range(10), repeat=2):
        some = {names[(first + n) % 10] for n in range(count + 1)}
        elsewhere = {shard for name in holds.keys() - some for shard in holds[name]}
        only_bytes = sum(size for n, size in enumerate(run.shape.sizes) if n not in elsewhere)
        least_s = max(least_s, only_bytes / sum(run.paths[n].donor.gbps * GBPS for n in some))
    play(run)
    assert run.now - began_s < 1.15 * least_s and run.waste < 0.02


@hosts
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("factor", [1e-6, 0.05, 10])
def test_the_best_holder_of_a_step_freezes_slows_or_speeds_up(seed, factor, tuned, monkeypatch):
    donors = draw(seed, tuned)
    run, _ = bound(donors, STATE_BYTES, 1, monkeypatch)
    best, at_s = max(donors, key=lambda each: each.gbps), [random.Random(seed).uniform(0, 2.4)]

    def change():
        if at_s and run.now > at_s[0]:
            at_s.clear()
            best.gbps *= factor

    began_s = run.now
    bound_s = play(run, change) - began_s
    assert run.now - began_s < 1.15 * bound_s + 0.4 and run.waste < 0.05


def swarm(peer_gbps, tuned):
    members = [Donor(0.04, 10, tuned=tuned) for _ in range(3)]
    peers = [Donor(peer_gbps, 10, tuned=tuned, lacking=frozenset()) for _ in range(4)]
    each = shard_bytes(STATE_BYTES)
    return Run([each] * (STATE_BYTES // each), members + peers), peers


@hosts
def test_members_take_over_from_peers_that_freeze(tuned):
    run, peers = swarm(0.04, tuned)

    def change():
        for peer in peers if run.now > 1 else ():
            peer.gbps = 1e-9

    bound_s = play(run, change)
    assert run.now < 1.2 * bound_s + 1


@hosts
@pytest.mark.parametrize("gbps", [0.0008, 0.016, 0.04])
def test_slow_peers_do_not_hold_a_join_up(gbps, tuned):
    run, _ = swarm(gbps, tuned)
    bound_s = play(run)
    assert run.now < 1.1 * bound_s + 0.3 and run.waste < 0.05
