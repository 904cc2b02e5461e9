"""Which contributions make a step.

In a round, the longest-serving come first. A capital is a proven member, a dot an unheard proven
member, and a dash a proven member that has left.
"""

import random

import msgspec
import pytest

from swarmfill.group import bits
from swarmfill.group.allreduce import sums
from swarmfill.group.events import AuditResult, Contribute, Found
from swarmfill.group.leader import selecting
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.messages import Remark
from swarmfill.roots import Claim, Lineage, Table
from tests.group.rulings import STEP, ruled, with_length


def letters(round, mask):
    return "".join(round[rank] for rank in bits.ranks(mask))


def with_root(letter):
    return Contribute(0, 1.0, bytes(8), root=letter.encode())


def matched(letter):
    return msgspec.structs.replace(with_length(letter), proven=True)


def audit_result(root, sole=None, against=(), outvoted=()):
    """Workers are given by rank."""
    against, outvoted = (tuple(f"w{rank}" for rank in each) for each in (against, outvoted))
    alone = sole is not None
    return AuditResult(
        STEP, root, f"w{sole}" if alone else "", against, outvoted, None if alone else 0
    )


@pytest.mark.parametrize(
    ("round", "used", "expected"),
    [
        ("..AA", "AA", None),
        ("..AAA", "AAA", None),
        (".AAA", "AAA", audit_result(b"a")),
        ("AA..", "AA", audit_result(b"a")),
        ("AAB.", "AA", audit_result(b"a", outvoted=[2])),
        ("AABC", "AA", audit_result(b"a", outvoted=[2, 3])),
        ("AAB", "AA", audit_result(b"a", outvoted=[2])),
        ("BAA", "AA", audit_result(b"a", outvoted=[0])),
        ("AAB-", "AA", audit_result(b"a", outvoted=[2])),
        ("AB-", "", audit_result(None)),
        ("Abbbb", "A", audit_result(b"a", sole=0, against=[1, 2, 3, 4])),
        ("Abbcc", "A", audit_result(b"a", sole=0, against=[1, 2, 3, 4])),
        ("A--", "A", audit_result(b"a", sole=0)),
        ("Aabbbb", "Aa", audit_result(b"a", against=[2, 3, 4, 5])),
        ("ABa", "Aa", audit_result(b"a", outvoted=[1])),
        ("A.", "A", None),
        ("AABB", "AA", audit_result(b"a", against=[2, 3])),
        ("ABBBBA", "AA", audit_result(b"a", against=[1, 2, 3, 4])),
        ("CABBBA", "AA", audit_result(b"a", against=[2, 3, 4], outvoted=[0])),
    ],
)
def test_an_audit_result_is_given_only_once_the_unheard_could_not_change_it(round, used, expected):
    selection = ruled(round, with_root, length=8)
    found = selection.audit_result and msgspec.structs.replace(selection.audit_result, by=())
    assert (letters(round, selection.used), found) == (used, expected)
    outvoted = "".join(each for each in round if each not in f"{used}.-") if expected else ""
    assert letters(round, selection.outvoted) == outvoted


@pytest.mark.parametrize(("round", "root"), [("Abb", b"b"), ("Ab", None), ("Aab", b"a")])
def test_a_newcomer_whose_apply_has_matched_has_its_say_before_it_has_a_seat(round, root):
    def proven(letter):
        return msgspec.structs.replace(with_root(letter), proven=True)

    found = ruled(round, proven, length=8).audit_result
    assert (found.root, found.sole, found.against) == (root, "", ())


@pytest.mark.parametrize(
    ("round", "standbys", "root", "sole"),
    [("AB", "b", b"b", ""), ("A", "bb", b"b", ""), ("A", "b", b"a", "w0"), ("ABB", "a", b"a", "")],
)
def test_standbys_count_but_one_alone_does_not_stop_the_run(round, standbys, root, sole):
    others = [Claim(f"s{n}", x.encode(), True, Lineage()) for n, x in enumerate(standbys)]
    found = ruled(round, with_root, others=others, length=8).audit_result
    assert (found.root, found.sole) == (root, sole)


@pytest.mark.parametrize(
    ("since", "donor", "root"), [(6, "w0", b"b"), (5, "w0", b"a"), (6, "w2", b"a")]
)
def test_a_copy_that_may_have_inherited_a_flip_does_not_second_its_donor(since, donor, root):
    remarks = {rank: Remark(0.0, Lineage(matched=5)) for rank in (2, 3)}
    remarks[1] = Remark(0.0, Lineage(since, 8, donor))
    assert ruled("AABB", with_root, remarks=remarks, length=8).audit_result.root == root


@pytest.mark.parametrize(
    ("peaks", "peak", "suspect"),
    [
        ((), 0.0, False),
        ((), 1e-9, True),
        ((0.0,), 1e-9, True),
        ((1.0, 2.0, 900.0), 16.0, False),
        ((1.0, 2.0, 900.0), 17.0, True),
    ],
)
def test_one_spike_does_not_lift_the_bar_for_gradients(peaks, peak, suspect):
    view = genesis(Member("w0", 1, "w0", "a"), Found(0, "mean", 1, 0))
    view = msgspec.structs.replace(view, peaks=peaks)
    assert selecting.out_of_line(view, {0: Remark(0.0), 1: Remark(peak)}) == suspect


def test_a_gradient_that_is_out_of_line_waits_for_a_second_opinion():
    options = {"length": 8, "peaks": (1.0,)}
    assert ruled("A.", with_root, remarks={0: Remark(2.0)}, **options).used
    assert isinstance(
        ruled("A.", with_root, remarks={0: Remark(9.0)}, **options), selecting.Undecided
    )


@pytest.mark.parametrize(("round", "length"), [("Bbb", 12), ("Bba", 8), ("B", 12), ("Bbc", 8)])
def test_an_acting_proven_member_changes_the_length_only_with_every_member(round, length):
    assert ruled(round, with_length, length=8, acting=True).length == length


def test_stable_standbys_and_members_with_no_gradient_do_not_keep_the_old_length():
    assert ruled("bb", with_length, standbys=("s0",), length=8, acting=True).length == 12
    assert ruled("Dbb", with_length, length=8, acting=True).length == 12


def test_one_vote_changes_the_length_only_beside_a_founder_that_has_never_had_a_gradient():
    assert ruled("DB", with_length, length=8, idle_founder="w0").length == 12
    assert ruled("DB", with_length, length=8).length == 8
    assert ruled("Db", with_length, length=8, acting=True).length == 8


def test_a_new_length_is_not_refused_for_a_member_that_has_yet_to_give_a_gradient():
    selection = ruled("bb.", matched, length=8, acting=True)
    assert (selection.length, selection.used, selection.rejected) == (8, 0, 0)


@pytest.mark.parametrize(("round", "used"), [("Dbb", "bb"), ("Dabb", "bb"), ("DAbb", "A")])
def test_the_others_set_the_first_length_if_no_proven_member_has_a_gradient(round, used):
    assert letters(round, ruled(round, with_length).used) == used


def test_gradients_of_those_who_have_left_do_not_stand_in_for_members():
    assert ruled("bb..", matched, left=("w0", "w1"), length=8, acting=True).length == 8


@pytest.mark.parametrize(
    "round", ["AB..", ".bbb", "BA.a", "A..", "A.bbb", "A.BBB", ".ABBB", ".Aab"]
)
def test_an_audited_step_waits_while_the_proven_members_heard_cannot_tell(round):
    assert isinstance(ruled(round, with_root, length=8), selecting.Undecided)


@pytest.mark.parametrize(
    ("round", "length", "used", "rejected"),
    [
        ("AAbbb", 8, "AA", "bbb"),
        ("AB", 8, "A", "B"),
        ("AABBB", 8, "AA", "BBB"),
        ("ABB", 12, "BB", "A"),
        ("BBB.a", 12, "BBB", "a"),
        ("BC", 8, "", "BC"),
        (".p", 8, "p", ""),
        ("Bpp", 8, "pp", "B"),
        ("AN", 8, "A", ""),
        ("NDb", 8, "", "b"),
        ("DDB", 8, "", ""),
        ("DDAB", 8, "A", "B"),
        ("DDBB", 12, "BB", ""),
        ("Dbb", 8, "", "bb"),
    ],
)
def test_the_length_belongs_to_the_run(round, length, used, rejected):
    selection = ruled(round, with_length, length=8)
    found = selection.length, letters(round, selection.used), letters(round, selection.rejected)
    assert found == (length, used, rejected)
    assert letters(round, selection.nonfinite) == "".join(each for each in round if each in "ND")


@pytest.mark.parametrize(("round", "seated"), [("Aa", "Aa"), ("Ab", "A"), (".Aa", "")])
def test_an_audit_that_is_final_seats_those_whose_apply_it_has_checked(round, seated):
    def applied(letter):
        return msgspec.structs.replace(with_root(letter), applied=True)

    assert letters(round, ruled(round, applied, length=8).seated) == seated
    assert not ruled(round, with_root, length=8).seated


def test_a_founder_cannot_change_the_length_against_a_member_whose_audit_it_shares():
    selection = ruled("Ba", with_length, length=8)
    assert (selection.length, letters("Ba", selection.rejected)) == (8, "B")


@pytest.mark.parametrize("round", [".a", ".b", ".B", "..BBbbb"])
def test_a_new_length_waits_for_proven_members_who_could_oppose_it(round):
    assert isinstance(ruled(round, with_length, length=8), selecting.Undecided)


@pytest.mark.parametrize("seed", range(200))
def test_newcomers_change_nothing_that_sound_proven_members_decide(seed):
    chance = random.Random(seed)
    proven_members = "".join(chance.choices("AAA.", k=chance.randint(1, 6))) + "AA"
    round = proven_members + "".join(chance.choices("bc", k=chance.randint(1, 12)))
    for contribution in (with_root, with_length):
        selection = ruled(round, contribution, length=8)
        if contribution is with_root and round[0] == ".":
            # The newcomers may have the longest-serving proven member's state, until that is
            # dropped.
            assert not selection.contested and {*letters(round, selection.awaited)} == {"."}
            selection = ruled(round.replace(".", "-"), contribution, length=8)
        assert (
            letters(round, selection.used) == proven_members.replace(".", "")
            and selection.length == 8
        )
        assert not letters(round, selection.outvoted | selection.rejected).strip("bc")


def test_a_gather_past_the_limit_refuses_its_longest(monkeypatch):
    monkeypatch.setattr(sums, "MAX_PAYLOAD_BYTES", 30)
    selection = ruled("ACB", with_length, "gather")
    assert (letters("ACB", selection.used), letters("ACB", selection.rejected)) == ("AB", "C")


def test_means_that_do_not_fit_together_drop_the_rarest_and_blame_nobody(monkeypatch):
    monkeypatch.setattr(sums, "MAX_PAYLOAD_BYTES", 12)
    selection = ruled("BAA", with_root, length=8)
    assert (letters("BAA", selection.used), letters("BAA", selection.outvoted)) == ("AA", "B")
    assert not selection.rejected


@pytest.mark.parametrize(("donor", "root"), [("w0", b"a"), ("w7", None)])
def test_a_copy_seconds_its_donor_against_one_that_has_matched_that_donor_since(donor, root):
    remarks = {1: Remark(0.0, Lineage(5, 4, "w0", compared=False))}
    remarks[2] = Remark(0.0, Lineage(5, 7, donor, compared=False))
    assert ruled("AAB", with_root, remarks=remarks, length=8).audit_result.root == root


@pytest.mark.parametrize(("matched", "root"), [(7, b"a"), (4, None)])
def test_a_copy_seconds_a_donor_that_has_matched_the_rival_since(matched, root):
    remarks = {0: Remark(0.0, Lineage(matched=matched)), 2: Remark(0.0, Lineage(matched=7))}
    remarks[1] = Remark(0.0, Lineage(5, 4, "w0", compared=False))
    assert ruled("AAB", with_root, remarks=remarks, length=8).audit_result.root == root


@pytest.mark.parametrize("first_root", [b"", b"a"])
@pytest.mark.parametrize("round", ["AA", "AAAAA"])
def test_an_evicted_members_later_flip_does_not_spoil_the_root_of_its_gradient(round, first_root):
    others = [Claim("w1", b"b", True, Lineage(changed=True, seal=b"a"))]
    view = {"length": 8, "roots": Table(STEP, first_root)}
    audit_result = ruled(round, with_root, others=others, left=["w1"], **view).audit_result
    assert (audit_result.root, audit_result.outvoted, audit_result.against) == (b"a", ("w1",), ())


def test_a_flip_that_is_heard_twice_from_one_worker_does_not_second_itself():
    lineage = Lineage(changed=True, seal=b"a")
    remarks, others = {1: Remark(0.0, lineage)}, [Claim("w1", b"b", True, lineage)]
    view = {"length": 8}
    audit_result = ruled(
        "AB", with_root, remarks=remarks, others=others, left=["w1"], **view
    ).audit_result
    assert (audit_result.root, audit_result.outvoted) == (b"a", ("w1",))
