"""Which contributions make a step.

In a round, a capital is a juror, a dot an unheard juror, and a dash a juror that has left.
"""

import random

import msgspec
import pytest

from swarmfill.group import bits
from swarmfill.group.context import Context
from swarmfill.group.events import Contribute, Flaw, Found, Verdict
from swarmfill.group.log.records import Member, genesis
from swarmfill.group.reduce import jury, sums
from swarmfill.group.reduce.sums import Sum

LENGTHS = {"a": 8, "b": 12, "c": 16}


def ruled(round, contribution, reduction="mean", **view):
    first = genesis(Member("w0", 1, "w0", "a"), Found(0, reduction, 1, 0))
    total = Sum(reduction)
    for rank, letter in enumerate(round):
        if letter not in ".-":
            part, payload = Sum.of(reduction, rank, contribution(letter.lower())).encode(0)
            total.add(Sum.decode(reduction, len(round), part, payload), keep=True)
    total.shed()
    names = {f"w{rank}": letter for rank, letter in enumerate(round)}
    staying = {name: 0 for name, letter in names.items() if letter != "-"}
    context = Context(first.members["w0"])
    context.begin(
        msgspec.structs.replace(
            first,
            members={name: Member(name, 1, name, "a") for name in staying},
            slots=tuple(names),
            ranked=staying,
            trees={"a": tuple(names)},
            unproven=tuple(name for name, letter in names.items() if letter.islower()),
            **view,
        ),
        0,
    )
    return jury.rule(context.view, context.jury, total)


def letters(round, mask):
    return "".join(round[rank] for rank in bits.ranks(mask))


def with_root(letter):
    return Contribute(0, 1.0, bytes(8), root=letter.encode())


def with_length(letter):
    if letter == "n":
        return Contribute(0, 1.0, b"", Flaw.NONFINITE, 8)
    if letter == "p":
        return Contribute(0, 1.0, bytes(8), proven=True)
    if letter == "d":
        return Contribute(0, 1.0, b"", Flaw.DECLARED)
    return Contribute(0, 1.0, bytes(LENGTHS[letter]))


@pytest.mark.parametrize(
    ("round", "used", "verdict"),
    [
        ("AA..", "AA", None),
        ("AAB.", "AA", None),
        ("AAA.", "AAA", Verdict(0, b"a")),
        ("AABC", "AA", Verdict(0, b"a")),
        ("AABB", "", Verdict(0, None)),
        ("AAB", "AA", Verdict(0, b"a")),
        ("AAB-", "AA", Verdict(0, b"a")),
        ("AB-", "", Verdict(0, None)),
        ("Abbbb", "A", Verdict(0, b"a", "w0", ("w1", "w2", "w3", "w4"))),
        ("A--", "A", Verdict(0, b"a", "w0")),
        ("Aabbbb", "Aa", Verdict(0, b"a")),
        ("ABa", "Aa", Verdict(0, b"a")),
        ("A.bbb", "A", None),
    ],
)
def test_a_verdict_is_given_only_once_the_unheard_could_not_change_it(round, used, verdict):
    ruling = ruled(round, with_root, audited=True, length=8)
    assert (letters(round, ruling.used), ruling.verdict) == (used, verdict)
    outvoted = "".join(each for each in round if each not in f"{used}.-") if verdict else ""
    assert letters(round, ruling.outvoted) == outvoted


@pytest.mark.parametrize(("round", "verdict"), [("Abb", b"b"), ("Ab", None), ("Aab", b"a")])
def test_a_newcomer_whose_apply_has_matched_has_its_say_before_it_has_a_seat(round, verdict):
    def proven(letter):
        return msgspec.structs.replace(with_root(letter), proven=True)

    assert ruled(round, proven, audited=True, length=8).verdict == Verdict(0, verdict)


@pytest.mark.parametrize("round", ["AB..", ".bbb", "AB.a", "A.."])
def test_an_audited_step_waits_while_the_jurors_heard_cannot_tell(round):
    assert isinstance(ruled(round, with_root, audited=True, length=8), jury.Undecided)


@pytest.mark.parametrize(
    ("round", "length", "used", "rejected"),
    [
        ("AAbbb", 8, "AA", "bbb"),
        ("AB", 8, "A", "B"),
        ("AABBB", 8, "AA", "BBB"),
        ("ABB", 12, "BB", "A"),
        ("BBB.a", 12, "BBB", "a"),
        ("BC", 8, "", "BC"),
        (".a", 8, "a", ""),
        ("Bpp", 8, "pp", "B"),
        ("AN", 8, "A", ""),
        ("NDb", 8, "", "b"),
        ("DDB", 8, "", ""),
    ],
)
def test_the_length_belongs_to_the_run(round, length, used, rejected):
    ruling = ruled(round, with_length, length=8)
    found = ruling.length, letters(round, ruling.used), letters(round, ruling.rejected)
    assert found == (length, used, rejected)
    assert letters(round, ruling.nonfinite) == "".join(each for each in round if each in "ND")


@pytest.mark.parametrize(("round", "seated"), [("Aa", "Aa"), ("Ab", "A"), ("A.a", "")])
def test_an_audit_that_is_final_seats_those_whose_apply_it_has_checked(round, seated):
    def applied(letter):
        return msgspec.structs.replace(with_root(letter), applied=True)

    assert letters(round, ruled(round, applied, audited=True, length=8).seated) == seated
    assert not ruled(round, with_root, audited=True, length=8).seated


def test_a_founder_cannot_change_the_length_against_a_member_whose_audit_it_shares():
    ruling = ruled("Ba", with_length, audited=True, length=8)
    assert (ruling.length, letters("Ba", ruling.rejected)) == (8, "B")


@pytest.mark.parametrize("round", [".b", ".B", "..BBbbb"])
def test_a_new_length_waits_for_jurors_who_could_oppose_it(round):
    assert isinstance(ruled(round, with_length, length=8), jury.Undecided)


@pytest.mark.parametrize("seed", range(200))
def test_newcomers_change_nothing_that_a_sound_jury_decides(seed):
    chance = random.Random(seed)
    jurors = "".join(chance.choices("AAA.", k=chance.randint(1, 6))) + "AA"
    round = jurors + "".join(chance.choices("bc", k=chance.randint(1, 12)))
    for contribution, audited in ((with_root, True), (with_length, False)):
        ruling = ruled(round, contribution, audited=audited, length=8)
        assert letters(round, ruling.used) == jurors.replace(".", "") and ruling.length == 8
        assert not letters(round, ruling.outvoted | ruling.rejected).strip("bc")


def test_a_gather_past_the_limit_refuses_its_longest(monkeypatch):
    monkeypatch.setattr(sums, "MAX_PAYLOAD_BYTES", 30)
    ruling = ruled("ACB", with_length, "gather")
    assert (letters("ACB", ruling.used), letters("ACB", ruling.rejected)) == ("AB", "C")


def test_means_that_do_not_fit_together_drop_the_rarest_and_blame_nobody(monkeypatch):
    monkeypatch.setattr(sums, "MAX_PAYLOAD_BYTES", 12)
    ruling = ruled("BAA", with_root, audited=True, length=8)
    assert (letters("BAA", ruling.used), letters("BAA", ruling.outvoted)) == ("AA", "B")
    assert not ruling.rejected
