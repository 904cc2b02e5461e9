"""The ledger and the last check, against random donors and witnesses."""

import random

import pytest

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.transfer.division import COMMON, Shape
from swarmfill.transfer.fetch.check import Check, Outlook, Remedy
from swarmfill.transfer.fetch.join import Restart
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.rolling import Suspect, Unrollable
from swarmfill.transfer.fetch.setbacks import Setbacks


class Sink:
    """Takes each shard once, of the version that it expects, as the native one does."""

    def __init__(self):
        self.versions, self.steps, self.news = {}, {}, {}

    def expect(self, start, stop, version):
        for shard in range(start, stop):
            self.versions[shard] = version
            self.steps.pop(shard, None), self.news.pop(shard, None)

    def store(self, shard, version, step):
        if self.versions[shard] == version:
            self.versions[shard], self.steps[shard], self.news[shard] = 0, step, step

    def landed(self):
        news, self.news = self.news, {}
        return [(shard, step, [(1, BLOCK_BYTES)]) for shard, step in news.items()]


def ledger_of(part_groups, step, describer="a"):
    """Every part group but the common one has two shards."""
    ledger = Ledger(Shape(b"", [10, *[2 * BLOCK_BYTES] * (part_groups - 1)]), step)
    ledger.start_at(step, describer)
    ledger.attach(Sink())
    return ledger


def land(ledger, part_group, *donors):
    draft = ledger.open(part_group)
    ledger.sources[part_group] = frozenset(donors)
    for shard in ledger.shape.shards[part_group]:
        ledger._sink.store(shard, draft.version, ledger.step)
    ledger.collect()
    assert part_group in ledger.held


def landed(*sources):
    """Each source is the letters of one part group's donors."""
    ledger = ledger_of(len(sources), 5, sources[0])
    for part_group, donors in enumerate(sources[1:], 1):
        land(ledger, part_group, *donors)
    return ledger


def test_witnesses_rest_once_all_have_answered_for_a_step_that_can_be_checked():
    check = Check(ledger := landed("a", "a", "b", "c"))
    check.assign(list("abc"), [], False)

    def answer(step, names):
        for name in names:
            check.heard(name, step, dict.fromkeys(check.watched[name], b"root"))
        return check.has_enough()

    assert not (answer(4, "abc") or answer(5, "ab") or answer(6, "bc")) and answer(6, "a")
    ledger.advance()
    assert check.has_enough()
    ledger.advance()
    assert not check.has_enough() and answer(7, "abc")
    ledger.discard(1)
    assert not check.has_enough()


def verdict(check, ours, theirs, proven_members, alone=False):
    """None if there are too few witnesses. Only the roots that were asked for are told."""
    for _ in range(len(ours) + 2):
        check.assign(proven_members, [name for name in theirs if name not in proven_members], alone)
        for name, of in check.watched.items():
            check.heard(name, 5, {part_group: theirs[name][part_group] for part_group in of})
        if check.outlook() is not Outlook.READY:
            return None
        if faults := check.judge(dict(enumerate(ours))):
            return faults
    raise AssertionError("it asks for witnesses without end")


@pytest.mark.parametrize("seed", range(60))
def test_every_part_group_gets_each_later_update_once_whatever_the_donors_do(seed):
    dice, donors = random.Random(seed), dict.fromkeys("abc", 3)
    ledger = ledger_of(dice.randint(2, 9), 3)
    shards, sink, ordered, flying = ledger.shape.shards, ledger._sink, [], []

    def steps_of(part_group):
        return {sink.steps.get(shard) for shard in shards[part_group]}

    for _ in range(20_000):
        if ledger.landed and ledger.closing:
            break
        name, deed = dice.choice("abc"), dice.choices(range(7), (2, 3, 6, 6, 4, 0.3, 0.1))[0]
        if deed == 0:
            donors[name] += donors[name] < ledger.step + 3
            if dice.random() < 0.7:
                ledger.reached[name] = donors[name]
        elif deed == 1 and ledger.free:
            names, part_group = (
                dice.sample("abc", dice.choice((1, 1, 2))),
                dice.choice([*ledger.free]),
            )
            exact = max(donors.values()) if names[1:] else None
            draft = ledger.open(part_group, exact, "" if names[1:] else names[0])
            ordered += [(draft, shard, names[shard % len(names)]) for shard in shards[part_group]]
        elif deed == 2 and ordered:  # It may be of any step, ordered or not.
            draft, shard, name = ordered.pop(dice.randrange(len(ordered)))
            flying.append((shard, draft.version, step := donors[name] - (dice.random() < 0.1)))
            told = dice.random() < 0.5  # The bytes may come before the word of their step.
            if (
                told
                and ledger.drafts.get(draft.part_group) is draft
                and not ledger.date(draft, step)
            ):
                ledger.discard(draft.part_group)
        elif deed == 3 and flying:
            sink.store(*flying.pop(dice.randrange(len(flying))))
            for draft in ledger.collect()[1]:
                ledger.discard(draft.part_group)
        elif deed == 4 and ledger.step < max(donors.values()):
            due = [b for b in range(1, len(shards)) if steps_of(b) == {ledger.step}]
            if (scope := ledger.advance()) is not None:
                assert sorted(scope) == [COMMON, *due]
                sink.steps |= {
                    shard: ledger.step for part_group in due for shard in shards[part_group]
                }
        elif deed == 5 and (part_group := dice.choice([*ledger.sources])) != COMMON:
            ledger.discard(part_group)
        elif deed == 6:
            ledger.lose(name)
        for part_group in ledger.held.keys() - {COMMON}:
            assert steps_of(part_group) == {max(ledger.held[part_group], ledger.step)}
    assert (
        ledger.landed
        and ledger.closing
        and sink.steps == dict.fromkeys(range(len(ledger.left)), ledger.step)
    )


def test_the_joiner_waits_at_its_step_while_a_part_group_of_that_step_may_land():
    ledger = ledger_of(3, 5)
    ledger.open(1, step=6)
    ledger.open(2, opener="a")
    assert ledger.advance() is None
    ledger.reached["a"] = 7
    assert [ledger.advance(), ledger.advance()] == [[COMMON], None]


@pytest.mark.parametrize("seed", range(300))
def test_one_corrupt_member_gets_no_wrong_part_group_through_and_is_the_one_blamed(seed):
    dice = random.Random(seed)
    names, count = "abcdef"[: dice.randint(2, 6)], dice.randint(2, 8)
    proven_members, bad = dice.sample(names, dice.randint(2, len(names))), dice.choice(names)
    sources = [dice.sample(names, dice.choice((1, 1, 2)) if b else 1) for b in range(count)]
    sources = ["".join(each) for each in sources]
    theirs = {name: [b"right"] * count for name in names}
    theirs[bad] = [dice.choice((b"right", b"wrong")) for _ in range(count)]
    ours = [theirs[bad][b] if bad in sources[b] else b"right" for b in range(count)]
    wrong = {part_group for part_group in range(count) if ours[part_group] == b"wrong"}
    faults = verdict(
        Check(landed(*sources)), ours, theirs, proven_members, alone=dice.random() < 0.3
    )
    assert faults.wrong >= wrong and not faults.own
    if len(proven_members) > 2:
        assert (faults.wrong, faults.corrupt) == (wrong, {bad} if wrong else set())


def test_a_donor_that_gave_a_wrong_part_vouches_alone_for_nothing():
    """An update over its part may have spoiled the common state just as it spoiled its own."""
    ledger, theirs = landed("a", "b"), {"a": [b"right"] * 2, "b": [b"wrong"] * 2}
    check = Check(ledger)
    assert verdict(check, [b"wrong", b"wrong"], theirs, [*"ab"]).corrupt == {"b"}
    ledger.discard(1)
    land(ledger, 1, "a")
    assert COMMON in verdict(check, [b"wrong", b"right"], theirs, [*"ab"]).wrong


@pytest.mark.parametrize("donors", ["abc", "bac"], ids=["corrupt first", "healthy first"])
def test_a_donor_that_only_the_corrupt_disagreed_with_is_not_reported(donors):
    """The third proven member comes only after both of the others have been blamed."""
    theirs = {"a": [b"right", b"wrong"], "b": [b"right"] * 2, "c": [b"right"] * 2}
    check = Check(ledger := landed("c", "c"))
    for donor in donors:
        ledger.discard(1)
        land(ledger, 1, donor)
        there = theirs if donor == "c" else {name: theirs[name] for name in "ab"}
        faults = verdict(check, theirs[donor], there, [*there])
    assert (faults.wrong, check.corrupt, check.outvoted) == (set(), {"a", "b"}, {"a"})


@pytest.mark.parametrize("wrong", "ab")
def test_a_donor_that_was_blamed_while_the_third_proven_member_was_late_is_cleared_by_it(wrong):
    theirs = {name: [b"right", b"wrong" if name == wrong else b"right"] for name in "abc"}
    check, pair = Check(ledger := landed("c", "b")), {name: theirs[name] for name in "ab"}
    assert verdict(check, theirs["b"], pair, [*"ab"]).corrupt == {"b"} and not check.cleared
    ledger.discard(1)
    land(ledger, 1, "a")
    verdict(check, theirs["a"], theirs, [*"cab"])
    assert check.cleared == {"b"} - {wrong}


@pytest.mark.parametrize("own", [False, True], ids=["another joiner's", "the joiner's own"])
def test_bytes_that_cannot_be_traced_to_a_member_need_two_proven_members(own):
    """The one proven member may be where they came from."""
    ledger = ledger_of(2, 5, "b")
    if own:
        ledger.presume()
    else:
        land(ledger, 1, "j")
        ledger.relayed.add(1)
    ours, right = [b"common", b"wrong"], [b"common", b"right"]
    faults = verdict(Check(ledger), ours, {"a": ours, "b": right, "c": right}, [*"abc"])
    assert (faults.wrong, faults.own, faults.remedy) == ({1}, set(), Remedy.REFETCH)


def test_a_witness_that_is_wrong_about_one_part_group_vouches_alone_for_no_other():
    """It runs the same wrong program as the donor of the last part group."""
    right, other = [b"right"] * 3, [b"other"] * 3
    ledger, ours = landed("c", "c", "a"), [*right[:2], b"other"]
    check, theirs = Check(ledger), {"a": other, "b": other, "c": right, "d": right, "e": right}
    check.watched = {"b": {1, 2}, "d": {COMMON}}
    assert verdict(check, ours, theirs, [*"bde"]).wrong == {2}


def test_a_donor_vouches_for_itself_only_if_it_is_the_only_proven_member():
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
    ours = [b"wrong" if part_group in wrong else b"right" for part_group in range(3)]
    faults = verdict(Check(ledger), ours, theirs, [*"abc"])
    assert (faults.wrong, faults.remedy) == (wrong, remedy)


def test_a_part_group_that_is_wrong_time_after_time_ends_the_rolling():
    check, theirs = Check(landed("a", "ab")), {name: [b"right"] * 2 for name in "abc"}
    remedies = [verdict(check, [b"right", b"wrong"], theirs, [*"abc"]).remedy for _ in range(3)]
    assert remedies == [Remedy.REFETCH, Remedy.REFETCH, Remedy.PULL_WHOLE]


def test_only_an_update_of_every_part_proves_apply():
    ledger = ledger_of(3, 5)
    land(ledger, 1, "a")
    ledger.advance()
    land(ledger, 2, "a")
    assert ledger.landed and ledger.closing and not ledger.rolled


def test_a_part_that_was_fetched_again_proves_nothing_of_apply():
    ledger = landed("a", "a")
    ledger.advance()
    assert ledger.rolled
    ledger.discard(1)
    land(ledger, 1, "b")
    assert ledger.landed and ledger.closing and not ledger.rolled


def test_only_a_lasting_setback_outlasts_the_next_pull():
    setbacks = Setbacks()
    setbacks.failed(Restart("outvoted", frozenset("a")))
    assert [setbacks.begin(), setbacks.begin()] == [{"a"}, set()]
    for _ in range(2):
        setbacks.failed(Restart("it grew"))
    assert (setbacks.begin(), setbacks.fallback) == (None, "it grew")
    assert (setbacks.begin(), setbacks.fallback) == (set(), "")
    setbacks.failed(Unrollable("not separable"))
    assert [setbacks.begin(), setbacks.begin(), setbacks.fallback] == [None, None, "not separable"]


def test_a_common_state_that_goes_wrong_twice_ends_the_rolling():
    setbacks = Setbacks()
    for _ in range(2):
        setbacks.passed()
        setbacks.failed(Suspect("other bytes"))
        assert (setbacks.begin(), setbacks.fallback) == (set(), "")
    setbacks.failed(Suspect("other bytes"))
    assert [setbacks.begin(), setbacks.begin(), setbacks.fallback] == [None, None, "other bytes"]


def test_a_small_state_needs_no_new_question_whoever_sends_its_tail():
    check = Check(ledger := ledger_of(4, 5))
    land(ledger, 1, "a")
    assert check.is_due(0.05) and not check.is_due(1)
    check.assign(list("abcd"), [], False, far="cd")
    for name, part_groups in check.asked.items():
        check.heard(name, 5, dict.fromkeys(part_groups, b"root"))
    land(ledger, 2, "a", "b")
    land(ledger, 3, "d")
    check.assign(list("abcd"), [], False, far="cd")
    assert check.outlook() is Outlook.READY
    assert 2 in check.watched["a"] & check.watched["b"] and 1 in check.watched["b"]
    assert not check.asked["c"] | check.asked["d"]


def test_a_large_check_starts_before_the_last_orders_only_if_they_are_of_this_step():
    ledger = Ledger(Shape(b"", [10, *[4 << 30] * 6]), 5)
    check = Check(ledger)
    assert check.is_due(0.2, in_time=True)
    assert not (check.is_due(0.2, in_time=False) or check.is_due(1, in_time=True))
    ledger.reached = {"a": 5, "b": 5}
    assert ledger.closing
    ledger.reached["b"] = 6
    assert not ledger.closing
