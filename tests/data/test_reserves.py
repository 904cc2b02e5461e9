"""With blocks, each worker goes on where it was reading, and every promise still holds."""

import collections
import random
import statistics

import pytest

from swarmfill import Sampler, Source
from swarmfill.group.events import IN_ORDER
from tests.data.labs import Labs, RecordingLabs
from tests.data.updates import step_of
from tests.outer.lockstep import Lockstep

BLOCK = 200
SPEEDS = {f"{'ab'[n % 2]}/{n}": 20 + 3 * n for n in range(8)}


def mixture(web=10**6, weight=3, **terms):
    sources = {"web": Source(web, weight=weight), "code": Source(web // 3, weight=1)}
    sources["own"] = Source(web // 3, weight=1, labs=["a"])
    return Sampler(sources, 2, block=BLOCK, **terms)


def restored(group, sampler, skip=0):
    sampler.load_state_dict(sampler.resumed(group.sampler.state_dict(), skip))
    return RecordingLabs(sampler, {f"{name}+": each for name, each in group.speeds.items()})


def coming(group, name):
    samples = group.sampler.order.samples
    return [index for batch in group.lender.lease(name).batches for index in samples(batch)]


def with_reserves(sampler, kind=RecordingLabs):
    (group := kind(sampler, SPEEDS)).run(100)
    assert sum(sampler.state["reserved"]) > 10 * BLOCK
    return group


def test_a_worker_opens_less_than_twice_what_it_uses():
    group, read = with_reserves(Sampler(10**6, 2, block=BLOCK), Labs), set()
    for _ in range(300):
        group.run(1)
        read.update(coming(group, "a/0"))
    assert len({index // BLOCK for index in read}) * BLOCK < 2 * len(read)


def test_a_joiners_first_lease_lies_in_few_blocks_although_others_have_just_left():
    group = Lockstep(Sampler(10**5, 2, block=60), "abcdefgh")
    for _ in range(80):
        group.sync()
    counts = []
    for turn in range(8):
        going = dict.fromkeys([*group.players][:3], IN_ORDER)
        group.join(*(names := [f"{turn}{each}" for each in "xyz"]))
        group.sync(going=going)
        for name in names:
            batches = group.state.dealer.hand(name).lease.spans
            blocks = {
                index // 60 for each in batches for index in group.sampler.order.samples(each)
            }
            counts.append(len(blocks))
        for _ in range(15):
            group.sync()
    assert max(counts) <= 8 and statistics.median(counts) == 4


def test_a_joiner_goes_on_where_a_departed_worker_was_reading():
    group = with_reserves(Sampler(10**6, 2, block=BLOCK))
    group.speeds["a/new"] = 20
    group.run(1, departed=["a/0"])
    assert len({index // BLOCK for index in coming(group, "a/new")}) <= 8
    group.run(60)
    assert "a/0" not in group.sampler.state["reserves"]


def test_few_workers_read_a_dead_ones_blocks():
    (group := Labs(Sampler(10**6, 2, block=BLOCK), dict.fromkeys(map(str, range(40)), 9))).run(30)
    suspects, readers = {*coming(group, "0")}, set()
    group.run(1, departed=["0"])
    for _ in range(30):
        group.run(1)
        readers.update(name for name in group.speeds if suspects.intersection(coming(group, name)))
    assert 2 <= len(readers) <= 8


def test_a_deadly_sample_costs_few_workers_and_only_its_own_batch():
    group, deaths = with_reserves(Sampler(60_000, 2, block=BLOCK)), 0
    deadly = coming(group, "a/0")[-1]
    while not group.sampler.done:
        dead = [x for x, speed in group.speeds.items() if deadly in coming(group, x)[: 2 * speed]]
        group.speeds |= {f"{name}+": group.speeds[name] for name in dead}
        group.run(1, dead)
        deaths += len(dead)
    assert deaths <= 7 and len({*group.seen}) == 60_000 - 2
    assert (group.sampler.skipped, group.sampler.owed) == (0, 2)


@pytest.mark.parametrize("samples", [None, 60_001])
def test_all_workers_have_batches_until_the_end_and_each_sample_comes_once(samples):
    group, idle = with_reserves(mixture(45_000, samples=samples)), 0
    while not group.sampler.done:
        group.run(1)
        idle += not all(coming(group, name) for name in SPEEDS if name.startswith("a/"))
    assert idle <= 6
    assert len(group.seen) == len({*group.seen}) == (samples or 75_000) == group.lender.used()


def test_no_epoch_begins_while_a_reserve_holds_the_one_before():
    group = with_reserves(Sampler(60_000, 2, block=BLOCK, epochs=2))
    while not group.sampler.epoch:
        group.run(1)
    assert len(group.seen) < 60_000 + 3 * 105 * 2 * len(SPEEDS)


def test_a_change_of_weights_comes_on_time():
    group = with_reserves(mixture(weight={0: 3, 70_000: 0}))
    while group.lender.used() < 70_000:
        group.run(1)
    group.run(6)
    assert group.run(40).keys() == {"code", "own"}
    web = group.sampler.progress()["web"].samples
    assert web == pytest.approx(0.6 * 70_000, rel=0.01)


def test_the_reserves_of_a_lab_that_is_away_at_a_change_are_dealt_once_it_is_back():
    group = with_reserves(mixture(60_000, weight={0: 3, 55_000: 1}))
    group.run(60, departed=[name for name in SPEEDS if name.startswith("a/")])
    group.speeds |= {"a/back": 100}
    while not group.sampler.done:
        group.run(1)
    assert len(group.seen) == len({*group.seen}) == 100_000


@pytest.mark.parametrize("seed", range(6))
def test_a_skip_passes_over_the_next_samples_whoever_came_and_however_fast(seed):
    dice, make = (
        random.Random(seed),
        mixture if seed % 2 else lambda: Sampler(10**6, 2, block=BLOCK),
    )
    (group := RecordingLabs(make(), SPEEDS)).run(dice.choice([1, 30, 100]))
    skip, before = dice.choice([500, 20_000]), len(group.seen)
    later = restored(group, make(), skip)
    group.speeds |= {
        f"{'ab'[n % 2]}/new{n}": dice.randint(1, 70) for n in range(dice.choice([0, 24]))
    }
    while len(group.seen) < before + skip:
        group.run(1)
    later.run(40)
    assert not {*later.seen} & {*group.seen[: before + skip]}
    assert later.lender.used() == before + later.sampler.skipped + len(later.seen)


@pytest.mark.parametrize("web", [45_000, 48_000])
def test_a_restore_deals_what_was_set_aside_once(web):
    group = with_reserves(mixture(45_000))
    later = restored(group, mixture(web))
    assert bool(sum(later.sampler.state["reserved"])) == (web == 45_000)
    while not later.sampler.done:
        later.run(1)
    counts = collections.Counter(group.seen + later.seen)
    assert len(counts) == counts.total() == web + 2 * (web // 3)


def test_batches_that_go_by_rank_begin_with_what_was_set_aside():
    group = with_reserves(sampler := Sampler(60_000, 2, block=BLOCK, inner_steps=500))
    while not sampler.done:
        group.seen += (index for at in range(500) for index in sampler.batch(0, 1, at))
        sampler.advance(step_of(1, ["a/0"]))
    assert sorted(group.seen) == list(range(60_000))
