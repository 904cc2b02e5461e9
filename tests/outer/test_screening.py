"""The screening on the offers' sizes, with no group and no PyTorch."""

import random

import numpy as np
import pytest

from swarmfill.outer.judging import judge
from swarmfill.outer.medians import Medians
from swarmfill.outer.screening import Claim, History, Memory, Offered, Standing, ceiling
from tests.outer.screened import PARTS, Group


def test_a_wild_worker_costs_one_more_sum_and_then_sends_only_its_size():
    group = Group("abc")
    assert all(group.sync(a=1.0, b=2.0, c=100.0) == {"a", "b"} for _ in range(20))
    assert (group.named, group.sums) == ({"c"}, 21)


def test_a_held_worker_does_not_come_back_by_offering_few_steps():
    group = Group("abc").settle()
    group.sync(a=1.0, b=1.0, c=100.0)
    assert group.sync(a=(1.0, 100), b=(1.0, 100), c=(1.0, 1)) == {"a", "b"}
    assert group.sync(a=(1.0, 100), b=(1.0, 100), c=(0.2, 4)) == {"a", "b", "c"}


def test_a_wild_worker_is_not_its_own_median_while_the_others_pause():
    group = Group("abc").settle("ab")
    assert not any(group.sync(c=100.0) for _ in range(20))


def test_nor_while_fresh_ones_have_yet_to_offer_after_a_restore():
    restored = Group("abc")
    restored.memory = Group("abc").settle().memory.among(())
    assert not restored.sync(c=100.0)


@pytest.mark.parametrize("newcomers", ["", "d", "de"])
@pytest.mark.parametrize("was_sound", [False, True])
def test_nor_once_the_others_have_gone_even_with_its_own_held_batches(newcomers, was_sound):
    group = Group("abc").settle() if was_sound else Group("abc")
    group.sync(a=1.0, b=1.0, c=100.0)
    group.histories = {"c": group.histories["c"]} | {name: History() for name in newcomers}
    assert not group.memory.checkers(group.histories, fresh=True).last
    assert not group.sync(c=100.0)
    assert not any(group.sync({"c": 100.0}, c=100.0) for _ in range(20))
    assert group.sync(c=1.0) == {"c"}


def test_two_wild_workers_of_five_gain_no_majority_when_sound_ones_leave():
    group = Group("abcde").settle("abcde")
    group.sync(a=1.0, b=1.0, c=1.0, d=100.0, e=100.0)
    group.histories = {name: group.histories[name] for name in "cde"}
    assert all(group.sync(c=1.0, d=100.0, e=100.0) == {"c"} for _ in range(20))


def test_those_that_have_left_have_no_say_on_a_worker_that_is_not_held():
    group = Group("abcdefg").settle("abcdefg")
    group.sync(**dict.fromkeys("abcdef", 1.0), g=1e4)
    group.histories = {name: group.histories[name] for name in "abg"}
    assert all(group.sync(a=100.0, b=100.0, g=1e6) == {"a", "b"} for _ in range(20))


def test_nor_by_growing_a_step_at_a_time():
    group = Group("abc").settle("ab")
    assert not [group.sync(c=(7.0 * steps, steps)) for steps in range(1, 11)][-1]


def test_nor_while_the_others_are_absent():
    memory, offer = Group("abc").settle().memory, Offered(100.0, 10)
    assert judge(memory, 0, {"c": Claim(offer, True, offer)}, absent=["a", "b"]).held


def test_the_first_sync_waits_for_a_majority_and_later_ones_do_not():
    offer = Offered(100.0, 10)
    claims = {"a": Claim(offer, True, offer), "b": Claim(coming=True)}
    assert judge(Memory.of(PARTS), 0, claims).put_off
    assert not judge(Memory.of(PARTS), 0, {**claims, "b": Claim()}).put_off
    assert not judge(Memory.of(PARTS)._replace(medians=Medians([offer] * PARTS)), 0, claims).put_off


def test_wild_workers_gain_no_majority_by_reaching_the_first_sync_early():
    sound, wild = (Claim(each, True, each) for each in (Offered(1.0, 1), Offered(100.0, 1)))
    early = {"a": wild, "b": wild, "c": sound}
    screening = judge(Memory.of(PARTS), 0, early | dict.fromkeys("de", Claim(coming=True)))
    assert screening.put_off and not screening.held
    assert judge(screening.memory, 0, early | dict.fromkeys("de", sound)).held.keys() == {*"ab"}
    alike = dict.fromkeys("abc", sound) | dict.fromkeys("de", Claim(coming=True))
    assert not judge(Memory.of(PARTS), 0, alike).put_off


def test_two_wild_workers_do_not_vouch_for_each_other_before_anybody_is_trusted():
    group = Group("abcde")
    group.sync(a=1.0, b=1.0, c=1.0, d=100.0)
    assert group.memory.checkers("abcde", fresh=False)[:2] == ((), {*"abc"})
    assert group.sync({"e": 100.0}, a=1.0, b=1.0, c=1.0, e=100.0) == {*"abc"}
    assert group.sync({"a": 100.0}, a=100.0, b=1.0, c=1.0) == {*"abc"}


def test_a_warm_up_goes_on_while_most_trainers_pause():
    group = Group("abc").settle()
    assert all(group.sync(a=1.5**count) == {"a"} for count in range(40))


def test_a_majority_that_is_slow_idle_or_new_holds_nobody_back():
    group = Group("abc").settle("a")
    for _ in range(PARTS):
        group.sync(a=1.0, b=1e-6, c=1e-6)
    slow, still = Group("abc"), Group("abc")
    for _ in range(3 * PARTS):
        slow.sync(a=(100.0, 100), b=(1.0, 1), c=(1.0, 1))
        still.sync(a=1.0, b=0.0, c=0.0)
    assert not group.named | slow.named | still.named


def test_a_minority_with_too_low_a_rate_holds_nobody_back_after_a_pause():
    group = Group("abcde")
    for sync in range(12 * PARTS):
        paused = "ab" if 3 * PARTS < sync < 9 * PARTS else ""
        offers = {name: 0.01 if name in "de" else 1.0 for name in "abcde" if name not in paused}
        assert group.sync(**offers) == offers.keys()


def test_in_a_pair_the_higher_rate_is_named_and_counts_again_once_it_has_a_majority():
    group = Group("ab")
    assert all(group.sync(a=0.01, b=1.0) == {"a"} for _ in range(2 * PARTS))
    group.histories["c"] = History()
    assert [group.sync(a=0.01, b=1.0, c=1.0) for _ in range(2)][-1] == {"a", "b", "c"}
    assert group.named == {"b"}


def test_workers_that_each_move_a_part_of_their_own_count_from_the_second_round():
    group = Group("abcd")
    for sync in range(5 * PARTS):
        offers = {name: 1.0 if at == sync % PARTS else 1e-4 for at, name in enumerate("abcd")}
        assert group.sync(**offers) == {*"abcd"} or sync < PARTS


def test_the_same_large_offer_from_another_worker_counts_and_so_does_its_rounding_error():
    group = Group("abc").settle()
    assert group.sync(a=1.0, b=1.0, c=1000.0) == {"a", "b"}
    assert "a" in group.sync({"a": 1000.0}, a=1000.0, b=1.0)
    for _ in range(PARTS - 1):
        group.sync(a=1.0, b=1.0)
    assert "a" in group.sync(a=100.0, b=1.0) and group.named == {"c"}


def test_a_held_batch_excuses_no_offer_that_is_far_larger_still():
    group = Group("abc").settle()
    assert group.sync({"a": 100.0}, a=1e12, b=1.0, c=1.0) == {"b", "c"}


def test_a_worker_that_is_started_again_under_its_name_is_not_trusted():
    memory = Group("abc").settle().memory.heard({"a": Claim(), "b": Claim(life=50)})
    assert list(map(memory.trusts, "abc")) == [True, False, True]


def test_nor_is_it_still_held():
    group = Group("abc").settle()
    group.sync(a=1.0, b=1.0, c=100.0)
    assert group.memory.holds("c") and not group.memory.holds("c", life=50)


@pytest.mark.parametrize(("factor", "trusted"), [(1, True), (100, False)])
def test_a_joiner_that_moves_a_quiet_part_far_more_is_trusted_unless_it_is_wild(factor, trusted):
    """As a fresh Adam does, where the others' remembers the large gradients of the run's start."""
    group, seen = Group("abc"), []
    for sync in range(5 * PARTS):
        usual, own = (1e-6, 1e-3) if sync % PARTS else (1.0, 1.0)
        group.sync(a=usual, b=usual, **{"c": factor * own} if sync > PARTS else {})
        seen.append(group.memory.trusts("c"))
    assert seen[-1] == any(seen) == trusted


def test_without_a_sampler_an_offer_is_sent_again_clipped_and_later_ones_are_clipped_at_once():
    sound, wild = Offered(1.0, 10), Offered(100.0, 10)
    claims = {
        n: Claim(each, True, each) for n, each in zip("abc", (sound, sound, wild), strict=True)
    }
    first = judge(Group("abc").settle().memory, 0, claims, dealt=False)
    assert first.put_off and not first.held and first.memory.limit("c") == 1
    claims["c"] = claims["c"]._replace(clipped_to=1.0)
    again = judge(first.memory, 0, claims, dealt=False)
    assert not (again.put_off or again.void or again.named) and again.memory.limit("c") == 1
    assert judge(again.memory, 1, {"c": claims["c"]}, ["a", "b"], dealt=False).void
    assert again.memory.discount("c") == 1
    for part in range(1, PARTS):
        again = judge(again.memory, part, claims, dealt=False)
    assert again.memory.discount("c") == 1 / 8


@pytest.mark.parametrize("seed", range(20))
def test_the_ceiling_brings_an_offer_to_its_limit(seed):
    draw = np.random.default_rng(seed)
    sizes = 10 ** draw.uniform(-20, 30, draw.integers(1, 50)).astype(np.float32)
    limit = 10 ** draw.uniform(-20, 30)
    wanted = min(limit, np.linalg.norm(sizes.astype(float)))
    got = np.linalg.norm(np.minimum(sizes.astype(float), ceiling(sizes, limit)))
    assert got == pytest.approx(wanted, rel=1e-6, abs=0)


def test_only_the_trusted_check_batches_even_if_they_are_paused():
    standings = {"a": Standing(PARTS), "b": Standing(1), "c": Standing(held=True)}
    memory = Memory.of(PARTS)._replace(standings=standings)
    for fresh in (False, True):
        barred = set() if fresh else {"c"}
        assert memory.checkers("abcd", fresh) == ({"a"}, {"a"}, {"c"}, barred)
        assert memory.checkers("bcd", fresh) == ((), {"b"}, {"c"}, barred)
        assert memory.checkers("cd", fresh) == ((), set() if fresh else {"d"}, {"c"}, barred)
        assert memory.checkers("c", fresh) == ((), set() if fresh else {"c"}, {"c"}, set())


@pytest.mark.parametrize("rate", [12, 100, 700])
@pytest.mark.parametrize("start", ["join", "handover", "handover to other parts"])
def test_no_first_offer_of_a_wild_worker_counts_however_few_its_steps(rate, start):
    group = Group("abc")
    for _ in range(2 * PARTS):
        group.sync(a=(100.0, 100), b=(100.0, 100))
    if start != "join":
        memory, group = group.memory.among(()), Group("abc")
        group.memory = memory.with_new_parts([(0, 1), (2, 3)]) if "parts" in start else memory
    for steps in range(1, 101):
        others = dict.fromkeys("ab", (100.0, 100)) if start == "join" else {}
        assert group.sync(c=(float(rate * steps), steps), **others) == others.keys()
    assert group.named == {"c"}


def test_a_sound_joiner_whose_first_step_is_as_large_as_a_round_waits_and_loses_nothing():
    group, others = Group("abc"), dict.fromkeys("ab", (1.0, 100))
    for _ in range(2 * PARTS):
        group.sync(**others)
    counted = [steps for steps in range(1, 101) if "c" in group.sync(c=(1.0, steps), **others)]
    assert counted == [*range(14, 101)]
    assert not group.named and group.sums == group.syncs + 1


@pytest.mark.parametrize("dealt", [False, True])
@pytest.mark.parametrize(("size", "counts"), [(100.0, False), (10.0, True)])
def test_a_short_offer_that_no_step_can_follow_is_judged_at_once(dealt, size, counts):
    group = Group("ab")
    for _ in range(2 * PARTS):
        group.sync(a=(100.0, 100), b=(100.0, 100))
    claim = Claim(Offered(size, 1), True, Offered(size, 1), last=True)
    screening = judge(group.memory, 0, {"c": claim}, "ab", dealt)
    assert screening.put_off == screening.memory.holds("c") == (not counts)


def test_a_held_worker_that_founds_the_restored_run_is_not_its_own_median():
    group = Group("abc").settle()
    group.sync(a=1.0, b=1.0, c=100.0)
    claim = Claim(Offered(100.0, 10), True, Offered(100.0, 10), life=50)
    assert judge(group.memory, 0, {"c": claim}).held


def test_a_spike_and_a_wild_worker_make_no_majority():
    group = Group("abc")
    for sync in range(6 * PARTS):
        spikes = sync == 3 * PARTS
        counted = group.sync(a=1.0, b=200.0 if spikes else 1.0, c=200.0)
        assert counted == ({"a"} if spikes else {"a", "b"})


def test_nor_without_a_sampler_where_the_spike_is_offered_for_a_whole_round():
    memory, histories, sync = Memory.of(PARTS), {name: History() for name in "abc"}, 0
    while sync < 6 * PARTS:
        sizes, claims = {"a": 1.0, "b": 200.0 if sync // PARTS == 3 else 1.0, "c": 200.0}, {}
        for name, each in histories.items():
            claim = each.claim(part := sync % PARTS, Offered(sizes[name], 10))
            claims[name] = claim._replace(sent=True, clipped_to=memory.limit(name, 0, part))
        memory = (screening := judge(memory, part, claims, dealt=False)).memory
        for name, each in histories.items():
            each.forget_spike(screening, name, part)
            assert screening.put_off or (claims[name].clipped_to or sizes[name]) == 1
        sync += not screening.put_off


@pytest.mark.parametrize("sound", ["a", "ab", "abde"])
def test_a_schedule_may_jump_beside_a_wild_worker(sound):
    group = Group(sound + "c")
    for sync in range(6 * PARTS):
        sizes = {name: 50.0 if sync > 2 * PARTS + at else 1.0 for at, name in enumerate(sound)}
        counted = group.sync(**sizes, c=1000 * sizes["a"])
        assert "c" not in counted
    assert counted == {*sound}


def test_a_round_of_nothing_but_rounding_errors_gets_nobody_held():
    group = Group("abc").settle()
    for _ in range(PARTS + 2):
        group.sync(a=0.005, b=0.005, c=0.005)
    assert group.sync(a=1.0, b=0.005, c=0.005) == {*"abc"}


def test_the_first_to_offer_a_part_that_moves_far_more_waits_for_the_others():
    group, quiet, loud = Group("ab"), Offered(1.0, 10), Offered(20.0, 10)
    group.sync(a=1.0, b=1.0)
    first = {"a": Claim(loud, True, loud), "b": Claim(largest=quiet, coming=True)}
    assert judge(group.memory, 1, first) == (group.memory, True, {}, (), {}, (), (), False, ())
    assert not judge(group.memory, 1, dict.fromkeys("ab", first["a"])).put_off


def test_a_spike_that_was_held_back_excuses_no_other_workers():
    group = Group("abc").settle()
    group.sync(a=1.0, b=1.0, c=400.0)
    assert group.sync(a=1.0, b=400.0, c=1.0) == {"a", "c"}


@pytest.mark.parametrize("seed", range(20))
def test_whoever_offers_no_sound_worker_is_held_and_no_wild_round_counts(seed):
    draw = random.Random(seed)
    names = [f"w{at}" for at in range(draw.randint(3, 12))]
    wild = set(draw.sample(names, draw.randint(1, (len(names) - 1) // 2)))
    group = Group(names).settle(names)
    for _ in range(100):
        offers = {}
        for name in draw.sample(names, draw.randint(1, len(names))):
            steps = 10 if name in wild else draw.randint(1, 10)
            size = draw.uniform(0.5, 1.5) * (steps / 10) ** draw.uniform(0.5, 1)
            offers[name] = size * (200 if name in wild else 1), steps
        assert group.sync(**offers) == offers.keys() - wild
