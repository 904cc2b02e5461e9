"""The ledger and the last check, against random donors and witnesses."""

import random

import pytest

from swarmfill.transfer.rolling.bundles import COMMON
from swarmfill.transfer.rolling.check import Check, Outlook, Remedy
from swarmfill.transfer.rolling.ledger import Ledger
from swarmfill.transfer.rolling.setbacks import Setbacks


def land(ledger, bundle, *donors):
    for job in ledger.order(bundle, dict.fromkeys(donors, 5), ledger.step if donors[1:] else None):
        job.step, job.left_bytes = ledger.step, 0
    assert ledger.settle(bundle)


def landed(*sources):
    """Each source is the letters of one bundle's donors."""
    ledger = Ledger([10] * len(sources), 5, sources[0])
    for bundle, donors in enumerate(sources[1:], 1):
        land(ledger, bundle, *donors)
    return ledger


def verdict(check, ours, theirs, jurors, alone=False):
    """None if there are too few witnesses. Only the roots that were asked for are told."""
    for _ in range(len(ours) + 2):
        check.assign(jurors, [name for name in theirs if name not in jurors], alone)
        for name, of in check.watched.items():
            check.heard(name, 5, {bundle: theirs[name][bundle] for bundle in of})
        if check.outlook() is not Outlook.READY:
            return None
        if faults := check.judge(dict(enumerate(ours))):
            return faults
    raise AssertionError("it asks for witnesses without end")


@pytest.mark.parametrize("seed", range(60))
def test_every_bundle_gets_each_later_update_once_whatever_the_donors_do(seed):
    dice, donors = random.Random(seed), dict.fromkeys("abc", 3)
    ledger = Ledger([6] * dice.randint(2, 9), 3, "a")
    truth, copied = {COMMON: 3}, {}
    for _ in range(20_000):
        if ledger.level:
            break
        name, deed = dice.choice("abc"), dice.choices(range(7), (2, 3, 6, 6, 4, 0.3, 0.1))[0]
        job = dice.choice([*ledger.jobs.values(), None])
        if deed == 0:
            donors[name] += donors[name] < ledger.step + 3
            if dice.random() < 0.7:
                ledger.reached[name] = donors[name]
        elif deed == 1 and ledger.free:
            names = dice.sample("abc", dice.choice((1, 1, 2)))
            exact = max(donors.values()) if names[1:] else None
            ledger.order(dice.choice([*ledger.free]), dict.fromkeys(names, 6 // len(names)), exact)
        elif deed == 2 and job and job.step is None:  # It may be of any step, ordered or not.
            if ledger.take(job, step := donors[job.donor] - (dice.random() < 0.1), False):
                copied[job] = step
            else:
                ledger.recall(job.item.bundle)
        elif deed == 3 and job:  # The bytes may come before the word of their step.
            job.left_bytes = 0
            if jobs := ledger.settle(job.item.bundle):
                (truth[job.item.bundle],) = {copied[each] for each in jobs}
        elif deed == 4 and ledger.step < max(donors.values()):
            due = {bundle for bundle, step in truth.items() if step == ledger.step}
            if (scope := ledger.advance()) is not None:
                assert sorted(scope) == sorted(due)
                truth |= dict.fromkeys(scope, ledger.step)
        elif deed == 5 and (bundle := dice.choice([*ledger.sources])) != COMMON:
            ledger.recall(bundle)
            truth.pop(bundle, None)
        elif deed == 6:
            ledger.lose(name)
            assert all(each.done for each in ledger.jobs.values() if each.donor == name)
        assert min(truth.values()) == ledger.step and truth.keys() == ledger.held.keys()
    assert truth == dict.fromkeys(range(len(ledger.sizes)), ledger.step)


@pytest.mark.parametrize("seed", range(300))
def test_one_corrupt_member_gets_no_wrong_bundle_through_and_is_the_one_blamed(seed):
    dice = random.Random(seed)
    names, count = "abcdef"[: dice.randint(2, 6)], dice.randint(2, 8)
    jurors, bad = dice.sample(names, dice.randint(2, len(names))), dice.choice(names)
    sources = [dice.sample(names, dice.choice((1, 1, 2)) if b else 1) for b in range(count)]
    sources = ["".join(each) for each in sources]
    theirs = {name: [b"right"] * count for name in names}
    theirs[bad] = [dice.choice((b"right", b"wrong")) for _ in range(count)]
    ours = [theirs[bad][b] if bad in sources[b] else b"right" for b in range(count)]
    wrong = {bundle for bundle in range(count) if ours[bundle] == b"wrong"}
    faults = verdict(Check(landed(*sources)), ours, theirs, jurors, alone=dice.random() < 0.3)
    assert faults.wrong >= wrong and not faults.own
    if len(jurors) > 2:
        assert (faults.wrong, faults.corrupt) == (wrong, {bad} if wrong else set())


def test_a_donor_that_gave_a_wrong_part_vouches_alone_for_nothing():
    """An update over its part may have spoiled the common state just as it spoiled its own."""
    ledger, theirs = landed("a", "b"), {"a": [b"right"] * 2, "b": [b"wrong"] * 2}
    check = Check(ledger)
    assert verdict(check, [b"wrong", b"wrong"], theirs, [*"ab"]).corrupt == {"b"}
    ledger.recall(1)
    land(ledger, 1, "a")
    assert COMMON in verdict(check, [b"wrong", b"right"], theirs, [*"ab"]).wrong


@pytest.mark.parametrize("same", [False, True])
def test_one_byte_stands_for_a_bundle_only_if_the_rest_is_the_same(same):
    ledger = Ledger([1, 10], 5, "a")
    (job,) = ledger.order(1, {"a": 1})
    assert ledger.take(job, 5, same) == same


def test_a_donor_vouches_for_itself_only_if_it_is_the_whole_jury():
    ours = [b"common", b"part"]
    assert verdict(Check(landed("a", "a")), ours, {"a": ours}, ["a"]) is None
    assert verdict(Check(landed("a", "a")), ours, {"a": ours, "b": ours}, ["a"]) is None
    assert not verdict(Check(landed("a", "a")), ours, {"a": ours}, ["a"], alone=True).wrong


def test_roots_of_another_step_count_for_nothing():
    ledger = landed("a", "a")
    check = Check(ledger)
    check.assign(["a", "b"], [], False)
    for step in (4, 6):
        check.heard("b", step, {0: b"", 1: b""})
    assert check.outlook() is Outlook.WAITING and check.awaited() == ["b"]
    ledger.reached["b"] = 6
    assert check.outlook() is Outlook.PASSED_BY


@pytest.mark.parametrize(
    ("wrong", "lost", "remedy"),
    [
        ({1}, False, Remedy.REFETCH),
        ({1, 2}, False, Remedy.PULL_WHOLE),
        ({COMMON}, False, Remedy.PULL_WHOLE),
        ({1, 2}, True, Remedy.REFETCH),
        ({COMMON}, True, Remedy.RESTART),
    ],
)
def test_apply_is_not_blamed_for_what_a_donor_gave_before_it_was_repaired(wrong, lost, remedy):
    ledger, theirs = landed("a", "a", "a"), {name: [b"right"] * 3 for name in "abc"}
    if lost:
        ledger.lose("a")
    ours = [b"wrong" if bundle in wrong else b"right" for bundle in range(3)]
    faults = verdict(Check(ledger), ours, theirs, [*"abc"])
    assert (faults.wrong, faults.remedy) == (wrong, remedy)


def test_a_bundle_that_is_wrong_time_after_time_ends_the_rolling():
    check, theirs = Check(landed("a", "ab")), {name: [b"right"] * 2 for name in "abc"}
    remedies = [verdict(check, [b"right", b"wrong"], theirs, [*"abc"]).remedy for _ in range(3)]
    assert remedies == [Remedy.REFETCH, Remedy.REFETCH, Remedy.PULL_WHOLE]


def test_a_part_that_was_fetched_again_proves_nothing_of_apply():
    ledger = landed("a", "a")
    ledger.advance()
    assert ledger.rolled
    ledger.recall(1)
    land(ledger, 1, "b")
    assert ledger.level and not ledger.rolled


def test_only_a_lasting_setback_outlasts_the_next_pull():
    setbacks = Setbacks()
    setbacks.failed("outvoted", frozenset("a"), lasting=False)
    assert [setbacks.begin(), setbacks.begin()] == [{"a"}, set()]
    for _ in range(2):
        setbacks.failed("it grew", frozenset(), lasting=False)
    assert (setbacks.begin(), setbacks.fallback) == (None, "it grew")
    assert (setbacks.begin(), setbacks.fallback) == (set(), "")
    setbacks.failed("not separable", frozenset(), lasting=True)
    assert [setbacks.begin(), setbacks.begin(), setbacks.fallback] == [None, None, "not separable"]
