"""The planner on modelled links. Times are the model's, so they do not depend on the machine."""

import random

import pytest

from swarmfill.transfer.division import shard_bytes
from tests.transfer.links import Donor, Run, lognormal
from tests.transfer.planning import STATE_BYTES, draw, hosts


def play(donors, seed, part_groups=None):
    run = Run(part_groups or lognormal(STATE_BYTES, seed=seed), donors, seed).finish()
    assert run.ledger.landed
    assert all(path.most_held <= path.slots for path in run.paths.values())
    return run


@hosts
@pytest.mark.parametrize("seed", range(6))
def test_healthy_links_are_all_filled_with_little_waste(seed, tuned):
    run = play(draw(seed, tuned), seed)
    assert run.now < 1.1 * run.bound_s and run.waste < 0.02
    assert all(path.received for path in run.paths.values())


@hosts
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("trouble", ["dies_at", "slows_at", "hangs_at"])
def test_the_best_donor_dies_slows_or_hangs(seed, trouble, tuned):
    donors = draw(seed, tuned)
    setattr(max(donors, key=lambda each: each.gbps), trouble, random.Random(seed).uniform(0, 2.4))
    run = play(donors, seed)
    assert run.now < 1.15 * run.bound_s + 0.4 and run.waste < 0.05


@hosts
@pytest.mark.parametrize("seed", range(4))
def test_parts_larger_than_any_pool_come_in_stripes(seed, tuned):
    donors = draw(seed, tuned, count=8, pool_bytes=12_000_000)
    run = play(donors, seed, [STATE_BYTES // 4] * 4)
    # The first part is dealt before any rate is known, and may be begun again.
    assert run.now < 1.3 * run.bound_s and run.waste < 0.2


@hosts
def test_stripes_are_shared_out_by_rate(tuned):
    donors = [Donor(gbps, 20, 50_000_000, tuned) for gbps in (0.24, 0.24, 0.24, 0.024)]
    run = play(donors, 0, [*lognormal(STATE_BYTES // 5), STATE_BYTES])
    assert run.now < 1.25 * run.bound_s and run.waste < 0.05


@pytest.mark.parametrize("seed", range(4))
def test_no_part_waits_for_a_step_that_does_not_come(seed):
    run = play(draw(seed, True, count=4, waits_at=0.5), seed, [STATE_BYTES // 16] * 16)
    assert run.now < 1.3 * run.bound_s + 0.4


def test_a_part_larger_than_all_the_pools_is_reported():
    run = Run([STATE_BYTES], draw(0, True, count=4, pool_bytes=10_000_000)).finish(1.0)
    assert not run.ledger.landed
    assert run.planner.uncovered * shard_bytes(STATE_BYTES) >= STATE_BYTES


@hosts
def test_what_a_lone_donor_sent_into_a_broken_stream_is_ordered_again(tuned):
    run = play([Donor(1, 20, tuned=tuned, swallows={3, 700, 701})], 0)
    assert run.now < run.bound_s + 2 and run.waste < 0.02


@hosts
def test_a_peer_is_asked_only_for_what_it_has(tuned):
    part_groups = [shard_bytes(STATE_BYTES)] * (STATE_BYTES // shard_bytes(STATE_BYTES))
    lacking = frozenset(range(len(part_groups) // 2))
    donors = [Donor(0.1, 10, tuned=tuned), Donor(0.1, 10, tuned=tuned, lacking=lacking)]
    run = play(donors, 0, part_groups)
    assert run.paths["w1"].ever_held.isdisjoint(lacking)
    assert run.paths["w1"].received > STATE_BYTES / 5


def test_a_tuned_host_fills_far_links_within_a_few_round_trips():
    links = (10, 40), (10, 60), (5, 60), (5, 80), (2.5, 80), (1, 80)
    tuned, stock = (
        play([Donor(*link, tuned=each) for link in links], 0, lognormal(300_000_000))
        for each in (True, False)
    )
    assert tuned.now < tuned.bound_s + 2 * 0.08 < stock.now


def test_a_tuned_host_overruns_a_slow_link_only_briefly():
    run = play([Donor(0.05, 80), Donor(0.05, 60), Donor(1, 5)], 0)
    assert run.now < 1.1 * run.bound_s + 0.2 and run.waste < 0.05
