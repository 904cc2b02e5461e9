"""The rule that says which root is right."""

import math
import random

import pytest

from swarmfill.roots import Claim, Lineage, weigh

STEP = 9


def computed(name, root, seniority=math.inf, proven=True, **lineage):
    return Claim(name, root, proven, Lineage(**lineage), {}, seniority, True, True)


def changed(name, seal, root, seniority=math.inf, guarded=True):
    return computed(name, root, seniority, changed=True, seal=seal, guarded=guarded)


def test_one_other_holder_repairs_a_state_that_has_changed():
    finding = weigh(STEP, [changed("a", b"x", b"y", 0), computed("b", b"x", 1)])
    assert (finding.root, finding.repaired, finding.authors) == (b"x", ("a",), ("b", "a"))
    assert finding.firm and not finding.contested


@pytest.mark.parametrize("guarded", [True, False])
@pytest.mark.parametrize("names", ["a", "ab", "abc"])
def test_a_changed_state_never_wins_however_many_have_it(names, guarded):
    finding = weigh(STEP, [changed(name, b"x", b"y", at, guarded) for at, name in enumerate(names)])
    assert finding.root is None and finding.undeclared is not guarded


def test_trainers_that_have_changed_alike_stop_and_are_not_repaired():
    claims = [changed("a", b"x", b"y", 0, False), changed("b", b"x", b"y", 1, False)]
    finding = weigh(STEP, [*claims, changed("c", b"x", b"z", 2, False), computed("d", b"x", 3)])
    assert (finding.root, finding.stopped, finding.repaired) == (b"x", ("a", "b"), ("c",))


def test_an_idle_copy_gives_way_to_a_declared_edit_and_a_trainer_does_not():
    editor, idle = computed("a", b"y", 0, unedited=b"x"), Claim("idle", b"x", True, member=True)
    finding = weigh(STEP, [editor, idle])
    assert (finding.root, finding.repaired, finding.stopped) == (b"y", ("idle",), ())
    finding = weigh(STEP, [editor, idle, computed("b", b"x", 1)])
    assert (finding.root, finding.repaired) == (b"x", ("a",))


def test_so_do_trainers_whose_programs_have_missed_their_turn():
    idle = [computed(name, b"x", at, unseen=True) for at, name in enumerate("ab")]
    finding = weigh(STEP, [*idle, computed("c", b"y", 2, unedited=b"x")])
    assert (finding.root, finding.repaired, finding.stopped) == (b"y", ("a", "b"), ())


def test_an_editor_that_was_dropped_ties_with_nobody():
    editor = Claim("a", b"y", True, Lineage(unedited=b"x"))
    finding = weigh(STEP, [editor, computed("b", b"x", proven=False, matched=STEP)])
    assert (finding.root, finding.stopped) == (b"x", ())


def test_a_state_that_was_computed_from_damage_has_no_vote():
    senior = changed("a", b"", b"y", 0)
    assert weigh(STEP, [senior, computed("b", b"x", proven=False)]).repaired == ("a",)


def test_a_root_that_a_seal_contradicts_does_not_win_for_want_of_a_holder():
    claims = [changed("a", b"x", b"y", 0), computed("b", b"z", proven=False)]
    assert weigh(STEP, claims).root is None


def test_the_logged_root_stands_against_any_number():
    claims = [computed("a", b"y", 0), computed("b", b"y", 1), computed("c", b"x")]
    finding = weigh(STEP, claims, logged=b"x")
    assert (finding.root, finding.repaired) == (b"x", ("a", "b"))


def test_copies_second_the_only_proven_member_against_a_member_that_has_matched_it_since():
    copy = {"since": 7, "matched": STEP, "donor": "a", "compared": False}
    claims = [
        computed("a", b"x", 0, matched=6),
        computed("b", b"y", since=6, matched=8, donor="a"),
        computed("c", b"x", **copy),
    ]
    assert weigh(STEP, claims).repaired == ("b",)


def drawn(chance, count):
    def claim(number):
        name, root = f"w{number}", chance.choice((b"x", b"x", b"y", b"z"))
        if chance.random() < 0.2:
            seal = chance.choice((b"x", b"y", b""))
            return changed(name, seal, name.encode(), number, chance.random() < 0.5)
        return computed(name, root, number, chance.random() < 0.8)

    return [claim(number) for number in range(count)]


@pytest.mark.parametrize("seed", range(20))
def test_no_sound_state_is_overwritten_on_one_independent_vote_and_the_order_does_not_matter(seed):
    chance = random.Random(seed)
    for _ in range(200):
        claims = drawn(chance, chance.randint(1, 6))
        finding = weigh(STEP, claims)
        assert weigh(STEP, chance.sample(claims, len(claims))).root == finding.root
        assert {each.root for each in finding.holders} == {finding.root} - {None}
        assert not {*finding.repaired} & {*finding.stopped}
        if any(not each.lineage.changed for each in claims if each.name in finding.repaired):
            assert len(finding.authors) > 1


@pytest.mark.parametrize("seed", range(20))
def test_a_copy_of_this_step_changes_no_finding(seed):
    chance = random.Random(seed)
    for _ in range(200):
        claims = drawn(chance, chance.randint(1, 5))
        donor = chance.choice(claims)
        copy = Claim("copy", donor.root, False, Lineage.of_copy(STEP, donor.name))
        assert weigh(STEP, [*claims, copy]).root == weigh(STEP, claims).root


def test_a_copy_of_a_copy_is_no_second_vote_against_a_worker_that_parted_before_both():
    first = computed("first", b"x", 0, since=6, matched=8, donor="gone")
    second = computed("second", b"x", 1, since=8, matched=8, donor="first")
    finding = weigh(STEP, [first, second, Claim("standby", b"y", True, Lineage(matched=4))])
    assert (len(finding.authors), finding.repaired, finding.stopped) == (1, (), ("standby",))
