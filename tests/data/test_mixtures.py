"""Sources with weights, epochs and labs, and what a restore may do to them."""

import collections
import itertools
import math
import random

import pytest

from swarmfill import ConfigError, Sampler, Source
from swarmfill.group.events import IN_ORDER
from swarmfill.state import codec
from tests.data.labs import Labs, RecordingLabs, shares
from tests.data.updates import pulled, restored, update
from tests.outer.lockstep import Lockstep


def trained(sampler, steps=math.inf, size=1):
    """Each batch as a list of source, epoch and index."""
    found = []
    while len(found) < steps * size and not sampler.done:
        for batch in (sampler.batch(rank, size) for rank in range(size)):
            found.append([(name, batch.epochs[name], index) for name, index in batch.located])
        sampler.advance(update(size, range(size)))
    return found


def flat(batches):
    return list(itertools.chain(*batches))


def by_source(batches):
    return collections.Counter(name for name, *_ in flat(batches))


def every(name, length, epochs=1):
    return list(itertools.product([name], range(epochs), range(length)))


@pytest.mark.parametrize("seed", range(30))
def test_each_source_has_its_own_epochs_whoever_is_left_out(seed):
    dice, seen = random.Random(seed), []
    terms = {name: (dice.randint(1, 80), dice.randint(1, 3)) for name in "abcd"}
    sources = {n: Source(a, epochs=b, weight=dice.random()) for n, (a, b) in terms.items()}
    sampler = Sampler(sources, dice.randint(1, 9), block=dice.choice([1, 6]))
    while not sampler.done:
        size = dice.randint(1, 5)
        used = [rank for rank in range(size) if dice.random() < 0.7]
        for batch in (sampler.batch(rank, size) for rank in used):
            seen += [(name, batch.epochs[name], index) for name, index in batch.located]
        sampler.advance(update(size, used))
    assert sorted(seen) == flat(every(name, *each) for name, each in terms.items())
    assert sampler.extent[1] == len(seen) and sampler.epoch == min(b for _, b in terms.values())


def test_one_source_has_a_plain_samplers_order():
    plain, named = Sampler(90, 7, epochs=2, seed=3), Sampler({"x": Source(90)}, 7, epochs=2, seed=3)
    assert list(plain.forecast(1, 2)) == list(named.forecast(1, 2))


def test_every_batch_is_mixed_and_full_although_a_small_source_repeats():
    sources = {"web": Source(10**9, weight=7), "wiki": Source(4001, weight=3, epochs=math.inf)}
    batches = trained(Sampler(sources, 40), 400, size=4)
    assert all(len(each) == 40 and 11 <= by_source([each])["wiki"] <= 13 for each in batches)
    assert len(set(flat(batches))) == 64_000 and batches[-1][-1][:2] == ("wiki", 4)


def test_a_source_with_under_one_sample_in_anothers_epoch_gets_its_share():
    sources = {"tiny": Source(8, weight=1), "rare": Source(10**6, weight=0.01)}
    counts = by_source(trained(Sampler(sources, 8, epochs=None), 3000))
    assert counts["rare"] / counts["tiny"] == pytest.approx(0.01, rel=0.2)


def test_sources_with_no_weights_end_together():
    batches = trained(Sampler({"a": Source(900), "b": Source(301), "c": Source(50, epochs=2)}, 26))
    assert all(len(by_source([each])) == 3 for each in batches if len(each) > 20)


def test_weights_and_the_batch_size_change_at_their_counts_and_the_run_ends_at_its_own():
    sources = {
        "web": Source(10**6, weight={0: 1, 1000: 0.25}),
        "anneal": Source(10**6, weight={0: 0, 1000: 0.75}),
    }
    sampler = Sampler(sources, {0: 4, 200: 8, 600: 20}, samples=1410)
    foreseen, batches = [each.located for each in sampler.forecast(0, 1)], trained(sampler)
    assert foreseen == [[(name, index) for name, _, index in each] for each in batches]
    assert list(map(len, batches)) == [4] * 50 + [8] * 50 + [20] * 40 + [10]
    assert by_source(batches[:120]) == {"web": 1000}
    assert by_source(batches[120:140]) == {"web": 100, "anneal": 300}
    assert sampler.extent == (20, 1410)


def test_the_next_weights_come_early_if_the_data_runs_out_before_them():
    sources = {"web": Source(90, weight=1), "anneal": Source(30, weight={0: 0, 100: 1})}
    assert [name for name, *_ in flat(trained(Sampler(sources, 10)))] == ["web"] * 90 + [
        "anneal"
    ] * 30


def test_a_joiner_takes_on_the_runs_weights_and_must_have_its_sources(caplog):
    def joined(run, **sources):
        (joiner := Sampler(sources, 4)).state.update(run.state_dict())
        return joiner

    run = Sampler({"a": Source(50, weight=3), "b": Source(50, weight=1, fingerprint="v1")}, 4)
    a, b = Source(50, weight=1), Source(50, weight=9, fingerprint="v1")
    assert joined(run, b=b, a=a).batch(0, 1) == run.batch(0, 1) and "run's weights" in caplog.text
    for other in (
        {"b": Source(50, weight=1, fingerprint="v2")},
        {"c": b},
        {"b": Source(49, weight=1)},
    ):
        with pytest.raises(ConfigError, match=r"The source 'b' has .* 50 samples with the fin"):
            joined(run, a=a, **other).batch(0, 1)


def test_a_ramp_reaches_a_joiner():
    sampler = pulled(Sampler(100, {0: 2, 4: 8}))
    assert list(map(len, trained(sampler, 4))) == [2, 2, 8, 8]


# Labs.

WEIGHTS = {"web": 0.6, "code": 0.25, "clinical": 0.1, "law": 0.05}
OWNERS = {"clinical": ["oslo"], "law": ["oslo", "lima"]}


def five_labs(seed=0):
    dice, labs = random.Random(seed), ("oslo", "lima", "pune", "kobe", "graz")
    sources = {n: Source(10**9, weight=w, labs=OWNERS.get(n)) for n, w in WEIGHTS.items()}
    speeds = {f"{lab}/{n}": dice.uniform(0.5, 1) for lab in labs for n in range(2)}
    return Labs(Sampler(sources, 16), speeds)


@pytest.mark.parametrize("seed", range(2))
def test_the_shares_of_any_ten_rounds_are_within_a_point_also_after_a_lab_was_away(seed):
    group = five_labs(seed)
    speeds = dict(group.speeds)
    counts = group.run(1000)
    assert shares(counts) == pytest.approx(WEIGHTS, abs=0.01)
    assert {*counts["clinical"]} == {"oslo"} and {*counts["law"]} == {"oslo", "lima"}
    counts = group.run(1000, departed=["oslo/0", "oslo/1"])
    assert "clinical" not in counts and shares(counts)["law"] == pytest.approx(0.05 / 0.9, abs=0.01)
    away = group.sampler.progress()["clinical"]
    assert (away.workers, away.weight) == (0, pytest.approx(0.1)) and away.share < 0.04
    assert away.behind == pytest.approx(0.1 * sum(each.total() for each in counts.values()), 0.15)
    group.speeds = speeds
    assert shares(group.run(1000)) == pytest.approx(WEIGHTS, abs=0.01)


def test_batches_that_come_back_count_once_towards_the_shares():
    group, counts = five_labs(), collections.defaultdict(collections.Counter)
    for life in range(20):
        gone = next(name for name in group.speeds if name.startswith("kobe"))
        group.speeds[f"kobe/new{life}"] = 1
        for name, each in group.run(50, departed=[gone]).items():
            counts[name] += each
    assert shares(counts) == pytest.approx(WEIGHTS, abs=0.01)


def test_a_lab_that_is_too_small_for_its_weight_trains_on_nothing_else():
    sources = {"web": Source(10**9, weight=1), "own": Source(10**9, weight=1, labs=["oslo"])}
    group = Labs(Sampler(sources, 4), dict.fromkeys(["oslo/a", "lima/a", "lima/b", "oslo2/a"], 1))
    counts = group.run(300)
    assert counts["own"] == {"oslo": 4 * 299} and counts["web"]["oslo"] == 0
    assert group.sampler.progress()["own"].share == pytest.approx(0.25, abs=0.03)


def test_the_run_waits_for_a_labs_last_samples_unless_they_are_dropped():
    web, own = Source(400, weight=1), Source(400, weight=1, labs=["oslo"])
    group = Labs(Sampler({"web": web, "own": own}, 4), {"oslo/a": 1, "lima/a": 1})
    used = group.run(20)["own"].total()
    group.run(200, departed=["oslo/a"])
    assert not group.sampler.done
    assert [name for name, each in group.sampler.progress().items() if each.is_open] == ["own"]
    dealt = group.sampler.progress()["own"].samples
    sampler = restored(group.sampler.state_dict(), Sampler({"web": web}, 4))
    assert sampler.done and sampler.skipped == dealt - used > 0


def test_a_labs_last_batch_that_none_of_its_workers_can_vouch_for_is_owed_and_not_skipped():
    sampler = Sampler({"web": Source(40), "own": Source(2, labs=["oslo"])}, 2, shuffle=False)
    group = Lockstep(sampler, ["lima/a", "lima/b"])
    group.step_size = lambda player, _: 1000 if player.name.startswith("oslo") else 1
    for step in range(600):
        if step > 30 and not step % 12:
            group.join(f"oslo/{step}")
        group.sync({f"oslo/{step - 11}": IN_ORDER} if f"oslo/{step - 11}" in group.players else {})
        if sampler.done:
            break
    assert sampler.done and (sampler.skipped, sampler.owed) == (0, 2)
    assert len(group.counted()) == 4 * 40


def beside_a_wild_lab(sources, oslo=("oslo/a", "oslo/b"), **terms):
    """Gives the group once its run has ended."""
    group = Lockstep(Sampler(sources, 2, **terms), ["lima/a", "lima/b", "lima/c", *oslo])
    group.step_size = lambda player, _: 1000 if player.name in oslo else 1
    for _ in range(600):
        group.sync()
        if all(each.books.finished for each in group.players.values()):
            return group
    raise AssertionError("the run never ends")


@pytest.mark.parametrize("oslo", [["oslo/a"], ["oslo/a", "oslo/b"]])
def test_a_run_ends_without_a_wild_labs_source_and_a_restore_trains_on_all_of_it(oslo):
    sources = {"web": Source(200), "own": Source(90, labs=["oslo"])}
    group = beside_a_wild_lab(sources, oslo)
    assert (group.sampler.skipped, group.sampler.owed, len(group.counted())) == (0, 90, 4 * 200)
    group.start_again(Sampler(sources, 2), ["lima/a", "lima/b", "oslo/sound"])
    assert not group.sampler.done
    for _ in range(150):
        group.sync()
    assert group.sampler.done and not (group.sampler.skipped or group.sampler.owed)
    assert len(group.counted()) == 4 * 290


def test_the_others_go_on_to_the_next_weights_without_a_wild_lab():
    late, own = Source(60, weight={0: 0, 250: 1}), Source(300, weight=1, labs=["oslo"])
    sources = {"web": Source(40, weight=1), "own": own, "late": late}
    group = beside_a_wild_lab(sources)
    assert (group.sampler.skipped, group.sampler.owed, len(group.counted())) == (0, 300, 4 * 100)


def test_an_epoch_waits_for_the_unused_samples_that_have_gone_to_another_lab():
    def mixture(lab):
        own = {"a": "lima", "b": "oslo", "c": lab}
        return Sampler({name: Source(40, labs=[each]) for name, each in own.items()}, 4, epochs=9)

    group = Labs(mixture("oslo"), {"oslo/a": 0, "lima/a": 20})
    group.run(10)
    group = Labs(restored(group.sampler.state_dict(), mixture("lima")), {"oslo/a": 10})
    for _ in range(20):
        assert not group.run(1)["c"] and group.sampler.epoch == 0
    for _ in range(40):
        group.speeds["lima/a"], before = 5, group.sampler.epoch
        group.run(1)
        assert group.sampler.epoch >= before
    assert group.sampler.epoch == 9


def test_a_labs_only_worker_gets_through_a_stretch_of_outsized_samples():
    sources = {"web": Source(2000, weight=1), "own": Source(200, weight=1, labs=["oslo"])}
    group = Lockstep(Sampler(sources, 2, shuffle=False), ["lima/a", "lima/b", "oslo/a"])

    def step_size(player, _):
        located = player.outer.sampler.batch(0, 1).located
        return 1000 if any(name == "own" and index < 40 for name, index in located) else 1

    group.step_size = step_size
    for _ in range(900):
        group.sync()
    assert group.sampler.done and len(group.counted()) == 4 * 2200


def test_a_source_whose_readers_are_all_held_back_has_no_reader_until_a_sound_one_comes():
    sampler = Sampler({"web": Source(40), "own": Source(30, labs=["oslo"])}, 2)
    group = Lockstep(sampler, ["lima/a", "lima/b", "lima/c", "oslo/a"])
    group.step_size = lambda player, _: 1000 if player.name == "oslo/a" else 1
    for _ in range(200):
        group.sync()
    assert [(n, each.workers) for n, each in sampler.progress().items() if each.is_open] == [
        ("own", 0)
    ]
    group.join("oslo/b")
    for _ in range(200):
        group.sync()
    assert sampler.done and not sampler.skipped and sampler.progress()["own"].workers == 1


def test_batches_that_go_by_rank_refuse_a_labs_source():
    with pytest.raises(ConfigError, match="StreamingDiLoCo or DiLoCo"):
        Sampler({"own": Source(9, labs=["oslo"])}).batch(0, 1)


def test_the_state_does_not_grow_with_the_run_although_a_worker_keeps_its_first_lease():
    sources = {f"s{n}": Source(500 + 70 * n, weight=1) for n in range(10)}
    group, sizes = Labs(Sampler(sources, 8, epochs=None), {"a": 9, "b": 9, "stuck": 0}), []
    for _ in range(6):
        group.run(100)
        sizes.append(len(codec.encode(group.sampler.state_dict())))
    assert group.sampler.progress()["s0"].epochs > 15 and max(sizes[3:]) < 1.3 * max(sizes[:3])


# Restores.


@pytest.mark.parametrize("labs", [None, ["lima", "oslo"]])
@pytest.mark.parametrize("steps", [3, 10, 17])
def test_the_dealt_samples_of_a_source_that_loses_a_lab_go_to_the_labs_that_keep_it(labs, steps):
    def sampler(own_labs):
        stays = Source(60, labs=labs)
        return Sampler({"web": Source(90), "stays": stays, "own": Source(100, labs=own_labs)}, 2)

    group = RecordingLabs(sampler(labs), {"oslo/a": 1, "lima/a": 1})
    group.run(steps)
    used, seen = group.lender.used(), group.seen
    group = RecordingLabs(restored(group.sampler.state_dict(), sampler(["lima"])), group.speeds)
    assert group.lender.used() <= used
    assert set(group.run(200)["own"]) == {"lima"}
    assert group.sampler.done and not group.sampler.skipped
    assert len({*seen, *group.seen}) == len(seen + group.seen) == group.lender.used() == 250


@pytest.mark.parametrize("steps", [0, 60, 125])
@pytest.mark.parametrize("block", [1, 20])
def test_appended_samples_are_mixed_into_the_rest_of_the_epoch(steps, block):
    before = trained(first := Sampler(1000, 8, block=block), steps)
    after = trained(restored(first.state_dict(), Sampler(1400, 8, block=block, appended=True)))
    assert sorted(flat(before + after)) == every("data", 1400)
    new = sum(index >= 1000 for *_, index in flat(after[: len(after) // 2]))
    assert new == pytest.approx(200, abs=8 if steps else 90)


def test_a_grown_source_has_all_its_samples_in_the_next_epoch():
    before = trained(first := Sampler({"a": Source(50)}, 5, epochs=3), 13)
    after = trained(restored(first.state_dict(), Sampler({"a": Source(70)}, 5, epochs=3, seed=1)))
    assert sorted(flat(before + after)) == every("a", 50) + every("a", 70, 3)[70:]


def test_a_plain_run_goes_on_as_a_mixture_under_the_name_data():
    before = trained(first := Sampler(300, 6), 20)
    with pytest.raises(ConfigError, match=r"'data' is missing here, and 'more' is new. That is"):
        restored(first.state_dict(), Sampler({"web": Source(300), "more": Source(90)}, 6))
    sampler = restored(first.state_dict(), Sampler({"data": Source(300), "more": Source(90)}, 6))
    assert sorted(flat(before + trained(sampler))) == every("data", 300) + every("more", 90)


def test_a_dropped_source_goes_on_where_it_was_if_it_comes_back():
    a, b, c = Source(100), Source(100), Source(10)
    seen = trained(sampler := Sampler({"a": a, "b": b}, 4), 10)
    sampler.advance(update(2, []))  # These two batches are dealt again.
    sampler = restored(sampler.state_dict(), Sampler({"a": a, "b": None, "c": c}, 4))
    without = trained(sampler, 10)
    assert {*by_source(without)} == {"a", "c"} and sampler.skipped == 4
    sampler = restored(sampler.state_dict(), Sampler({"a": a, "b": b, "c": c}, 4))
    seen += without + trained(sampler)
    assert by_source(seen) == {"a": 100, "b": 96, "c": 10} and len(set(flat(seen))) == 206


def test_a_source_may_not_shrink():
    trained(first := Sampler({"a": Source(50)}), 1)
    with pytest.raises(ConfigError, match="may only grow"):
        restored(first.state_dict(), Sampler({"a": Source(49)}))


@pytest.mark.parametrize("count", [1, 100, 10**6])
def test_a_restore_skips_what_followed_the_checkpoint_and_counts_it(count):
    sources = {"a": Source(300, epochs=2), "b": Source(200)}
    trained(first := Sampler(sources, 10), 7)
    (sampler := Sampler(sources, 10)).load_state_dict(sampler.resumed(first.state_dict(), count))
    followed, left = flat(trained(first)), flat(trained(sampler))
    assert left == followed[sampler.skipped :]
    assert min(count, len(followed)) <= sampler.skipped < count + 10


def test_a_skip_covers_the_leases_and_takes_its_count_from_each_labs_stream():
    group = five_labs()
    group.run(50)
    before, sampler = group.sampler.progress(), Sampler.of(group.sampler.state)
    used, count = group.lender.used(), 250_000
    sampler.load_state_dict(sampler.resumed(sampler.state_dict(), 200_000))
    moved = {
        n: (each.samples - before[n].samples) / count for n, each in sampler.progress().items()
    }
    wanted = {"web": 0.6 / 0.85, "code": 0.25 / 0.85, "clinical": 1, "law": 1}
    assert moved == pytest.approx(wanted, abs=0.01) and not sampler.returned()
    assert sampler.skipped == Labs(sampler, {}).lender.used() - used > 3 * count


@pytest.mark.parametrize(
    ("terms", "said"),
    [
        ({"length": 0}, "'a', length must"),
        ({"length": 10**15}, "length must"),
        *(({"weight": bad}, "weight must") for bad in (-1, math.nan, math.inf, "1", len, {5: 1})),
        ({"weight": {0: 1, 1.5: 1}}, "a key of weight"),
        ({"weight": 0}, "above 0"),
        *(({"labs": bad}, "labs must") for bad in ("oslo", [], ["Oslo"], [1], 5)),
        ({"epochs": 0}, "epochs must"),
        ({"block": 0}, "block must"),
        ({"fingerprint": b"x"}, "fingerprint must"),
    ],
)
def test_a_bad_source_is_named(terms, said):
    with pytest.raises(ConfigError, match=said):
        Sampler({"a": Source(**{"length": 5} | terms)})


@pytest.mark.parametrize(
    ("sources", "said"),
    [
        ({}, "needs a source"),
        ({"a": None}, "needs a source"),
        (
            dict.fromkeys(map(str, range(21)), Source(5, weight=dict.fromkeys(range(999), 1))),
            "in all",
        ),
        ({"a": 5}, "must be a swarmfill.Source"),
        ({"[red]\n": Source(5)}, "cannot name"),
        ({"a": Source(5), "b": Source(5, weight=1)}, "every source a weight"),
    ],
)
def test_a_bad_mixture_is_named(sources, said):
    with pytest.raises(ConfigError, match=said):
        Sampler(sources)
