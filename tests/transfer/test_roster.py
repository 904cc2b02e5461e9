"""Whom a joiner talks to, whose word counts, and the votes on a root."""

import contextlib
import itertools
import math
from collections import Counter

import pytest

from swarmfill.bulk.streams import Counters
from swarmfill.errors import CredentialsError, JoinRefused, NoRunFound
from swarmfill.transfer import wire
from swarmfill.transfer.division import COMMON, WHOLE, Shape, whole_root
from swarmfill.transfer.fetch import check, vote
from swarmfill.transfer.fetch.cover import Cover
from swarmfill.transfer.fetch.join import FIRST_ANSWER_S, PATIENCE_S, Calls, NotYet, RunReplaced
from swarmfill.transfer.fetch.rolling import Rolling
from swarmfill.transfer.fetch.roster import NEIGHBOR_WAIT_S, Roster, Terms
from swarmfill.transfer.fetch.witness import Witnessing

LATER_S = 2 * NEIGHBOR_WAIT_S


class Line:
    """What comes before a slash in its address is the member's name."""

    rtt_s, error, instead, key, jumps, counters = 0.01, None, (), b"key", False, Counters()

    def __init__(self, address):
        self.address, self.name = address, address.split("/")[0]
        self.sent, self.inbox = [], []
        self.send = self.sent.append

    def receive(self):
        inbox, self.inbox = self.inbox, []
        return [(answer, b"") for answer in inbox]

    def close(self):
        pass


class Unanswered(Line):
    def __init__(self, address):
        super().__init__(address)
        self.name, self.rtt_s = "", math.inf


class Streaming(Line):
    warm_rate = 0.0

    def widen(self, count):
        return True


def terms(neighbors, **options):
    return Terms("me", tuple(neighbors), b"join", **options)


def start(neighbors, **options):
    roster = Roster(terms(neighbors, **options), Line, 0)
    poll(roster)
    return roster


def poll(roster, now=0):
    return list(roster.poll(now))


def say(roster, address, kind, *fields, **more):
    member = roster.members[address]
    member.line.inbox.append(kind(member.session, *fields, **more))


def answer(roster, address, size=3, step=5, members=(), run=b"run", lacking=None, **credit):
    credit = wire.Credit(**{"proven_members": size} | credit)
    say(roster, address, wire.Reached, step, 0.0, 0.0, 1, lacking=lacking)
    say(roster, address, wire.Opened, run, credit, members, b"layout", 100, 1, 1)
    poll(roster)


def group(names, salvage=False, **options):
    roster = start(names, salvage=salvage)
    for name in names:
        answer(roster, name, **{"size": len(names)} | options)
    return roster


def roots(word):
    return {COMMON: b"common", WHOLE: word.encode()}


class Ballot(vote.Vote):
    def __init__(self, roster, everybody=True):
        super().__init__(roster, Shape(b"layout", (0, 100)), 5, everybody, 0)
        self.poll(0)

    def cast(self, address, word, step=5, sealed=b""):
        member = self._roster.members[address]
        self.hear(member, wire.Roots(member.session, step, b"layout", roots(word), b"", sealed), 0)
        return self.poll(0)


def dialled(roster):
    return {address: member.donor for address, member in roster.members.items()}


def test_a_member_of_another_run_neither_serves_nor_votes():
    roster = start("ab", run=b"run")
    answer(roster, "a")
    answer(roster, "b", run=b"other")
    assert [each.name for each in roster.donors] == roster.proven_members == ["a"]
    assert "another run" in roster.explain("no")


def test_a_certificate_of_another_run_is_named_even_while_its_address_is_dialled_again():
    roster = start(["stranger", "dead"], salvage=True)
    roster.members["stranger"].line.error = CredentialsError("it is of another run")
    roster.members["dead"].line.rtt_s = math.inf
    poll(roster)
    roster._dial = Unanswered
    poll(roster, LATER_S)
    assert isinstance(roster.members["stranger"].line, Unanswered)
    with pytest.raises(CredentialsError, match="another run"):
        roster.explain("no member can serve")


def test_a_new_proven_member_is_asked_before_the_dead_that_an_earlier_pull_heard_of():
    roster = Roster(terms("a"), Line, 0)
    roster.wanted_donors, roster.known = -1, dict.fromkeys("bcdefghijklm")
    poll(roster)
    answer(roster, "a", size=1, members=("new",), proven_member=False)
    poll(roster, LATER_S)
    assert "new" in roster.members


def test_a_member_that_was_too_far_for_a_peer_is_still_a_witness():
    """Donors name the joiners that they have served as peers, and those may be seniors by now."""

    def dial(address):
        line = Line(address)
        line.rtt_s, line.close = 0.08 if address in far else 0.001, list
        return line

    far, near = ("senior", "second"), [f"joiner{n}" for n in range(9)]
    roster = Roster(terms(["joiner0"]), dial, 0)
    roster.most_peers = roster._worthwhile = 20
    roster.peers = dict.fromkeys([*far, *near])
    for _ in range(2):
        poll(roster)
    assert {roster.members[each].failure for each in far} == {"it is a far peer"}
    answer(roster, "joiner0", members=far, proven_member=False)
    for now in range(3, 6):
        poll(roster, now * LATER_S)
    assert not any(roster.members[each].failure for each in far)


def test_silent_witnesses_are_waited_for_though_other_joiners_could_serve():
    roster = start(["joiner", "silent"], address="own")
    answer(roster, "joiner", proven_member=False)
    assert roster.donors and roster.may_yet_be_served(LATER_S)


def test_an_answer_to_an_earlier_session_counts_for_nothing():
    roster = start("a")
    member = roster.members["a"]
    member.line.inbox.append(wire.Refused(member.session - 1, "too late"))
    assert not poll(roster) and not member.failure


@pytest.mark.parametrize("is_member", [True, False])
def test_a_founder_that_is_met_just_before_it_publishes_has_the_whole_patience(is_member):
    roster = start("a")
    say(roster, "a", wire.Refused, "it has no verified state", (), is_member)
    poll(roster, now := PATIENCE_S - 0.01)
    assert (roster.has_met_member, roster.served_at) == (is_member, now * is_member)


def test_one_member_under_two_addresses_is_heard_once():
    roster = start(["a", "a/alias"])
    for address in roster.members:
        answer(roster, address, size=2)
    assert [each.line.address for each in roster.open] == ["a"]


def test_a_worker_is_not_its_own_donor_or_witness():
    roster = start(["me"])
    answer(roster, "me")
    assert not roster.open and "own name" in roster.explain("no")


def test_another_joiner_is_no_donor_of_everything_and_no_witness():
    roster = start("ab")
    answer(roster, "a")
    answer(roster, "b", lacking=((0, 1),))
    assert [each.name for each in roster.donors] == roster.proven_members == ["a"]


def test_the_corrupt_serve_no_more_and_witness_only_if_the_others_are_too_few():
    roster = group("abc")
    roster.shunned.add("a")
    assert [each.name for each in roster.suppliers] == roster.proven_members == ["b", "c"]
    roster.slow.add("b")
    assert roster.proven_members == ["a", "b", "c"]


def test_other_members_become_donors_only_when_no_neighbor_can_serve():
    roster = start("ab")
    say(roster, "a", wire.Refused, "still joining", ("m",))
    poll(roster)
    assert not dialled(roster).get("m")
    roster.members["b"].line.error = ConnectionResetError()
    if "m" in roster.members:
        answer(roster, "m")
    poll(roster)
    assert dialled(roster)["m"]


def test_a_member_that_is_cut_off_cannot_vouch_alone():
    roster = start("a")
    answer(roster, "a", members=("m", "n"))
    assert dialled(roster) == {"a": True, "m": False, "n": False}
    assert "1 of the 2 members" in vote.shortage(roster, LATER_S)
    ballot = Ballot(roster)
    ballot.cast("a", "x")
    assert "1 of the 2 members" in ballot.poll(check.LAST_VOTE_S + 1) and not ballot.root


@pytest.mark.parametrize("reloading", [False, True])
def test_a_proven_member_vouches_alone_only_if_the_others_say_that_they_hold_nothing(reloading):
    roster = start("ab")
    say(roster, "b", wire.Refused, "it has no state", reloading=reloading)
    answer(roster, "a", size=2)
    ballot = Ballot(roster)
    ballot.cast("a", "x")
    assert bool(ballot.root) == reloading


def test_roots_of_another_step_do_not_count():
    ballot = Ballot(group("abc"))
    for name, step in zip("abc", (5, 4, 6), strict=True):
        ballot.cast(name, "x", step)
    assert ballot.poll(check.LAST_VOTE_S + 1) and not ballot.root


def test_every_order_of_every_vote_gives_the_root_with_most_independent_votes_or_refuses():
    for count in (1, 2, 3, 4, 5):
        for words in itertools.product("xyz", repeat=count):
            ballot = Ballot(group("abcde"[:count]))
            for cast, (name, word) in enumerate(zip("abcde", words, strict=False), 1):
                trouble = ballot.cast(name, word)
                if ballot.root:
                    assert cast >= min(3, count)
                    (best, most), *others = Counter(words[:cast]).most_common()
                    assert ballot.roots[WHOLE].decode() == best
                    assert all(independent_votes < most for _, independent_votes in others)
                    break
            else:
                (_, most), (_, next_most) = Counter(words).most_common(2)
                assert "disagree" in trouble and most == next_most


@pytest.mark.parametrize("sealed", [b"", b"seals"])
def test_one_ballot_with_the_logged_root_decides_and_has_the_logs_witnesses(sealed):
    ballot = Ballot(group("abc", logged=(5, sealed or whole_root(roots("x")), ("m", "n"))))
    ballot.cast("a", "y")
    ballot.cast("b", "x", sealed=sealed)
    assert (ballot.roots, ballot.witnesses, ballot.dissenters) == (roots("x"), ["m", "n"], {"a"})


def test_the_logged_root_of_another_step_decides_nothing():
    ballot = Ballot(group("abc", logged=(4, whole_root(roots("x")), ("m", "n"))))
    assert not ballot.cast("a", "x") and not ballot.root


def test_no_number_of_sealed_states_outvotes_the_log():
    ballot = Ballot(group("abc", logged=(5, b"seals", ("m", "n"))))
    troubles = [ballot.cast(name, "x", sealed=b"others") for name in "abc"]
    assert "since its root was logged" in troubles[-1] and not ballot.root


def test_two_of_three_are_a_majority_once_the_third_is_overdue():
    ballot = Ballot(group("abc"))
    ballot.cast("a", "x")
    ballot.cast("b", "x")
    assert not ballot.root
    ballot.poll(check.VOTE_WAIT_S + 0.01)
    assert ballot.root == whole_root(roots("x"))


def test_three_are_asked_to_hash_and_one_more_only_once_the_vote_is_overdue():
    roster = group("abcdef")
    ballot = Ballot(roster, everybody=False)

    def asked(now):
        ballot.poll(now)
        sent = {name: each.line.sent for name, each in roster.members.items()}
        return [name for name in sent if any(isinstance(m, wire.Watch) for m in sent[name])]

    first, *others = asked(0)
    ballot.cast(first, "x")
    assert len(asked(check.VOTE_WAIT_S)) == 3
    (fourth,) = {*asked(check.VOTE_WAIT_S + 0.01)} - {first, *others}
    assert len(asked(check.LAST_VOTE_S)) == 4 and not ballot.root
    for name in (*others, fourth):
        ballot.cast(name, "x")
    assert {*ballot.witnesses} == {first, *others, fourth}


def test_newcomers_serve_but_have_no_vote():
    roster = start("abcd")
    for name in "abcd":
        answer(roster, name, size=1, proven_member=name == "d")
    ballot = Ballot(roster)
    for name in "abc":
        ballot.cast(name, "wrong")
    assert not ballot.root and len(roster.donors) == 4
    ballot.cast("d", "right")
    assert ballot.roots == roots("right") and ballot.dissenters == {*"abc"}


def test_one_copy_is_salvaged_only_from_a_stopped_group():
    for salvage, stopped, proven_member in itertools.product((False, True), repeat=3):
        ballot = Ballot(group("a", salvage, size=3, stopped=stopped, proven_member=proven_member))
        ballot.cast("a", "x")
        assert bool(ballot.root) == (salvage and stopped)


def test_a_checkpoint_takes_the_word_of_the_one_proven_member_that_can_be_dialled():
    roster = start("a", salvage=True)
    answer(roster, "a", seniors=(("a", "a"), ("b", "b"), ("c", "c")))
    poll(roster)
    for name in "bc":
        roster.members[name].line.rtt_s = math.inf
    for now, proven_count in (1, 3), (6, 1):
        poll(roster, now)
        assert roster.proven_count == proven_count


def test_a_salvage_goes_to_the_survivor_with_the_newest_step():
    roster = start("ab", salvage=True)
    answer(roster, "a", step=5, stopped=True)
    answer(roster, "b", step=6, stopped=True)
    choice = Cover(roster).choose(0, 0)
    assert (choice.step, [*choice.holds]) == (6, ["b"])


def witnessed(words, count, step=5):
    """The first member is no proven member."""
    join = Witnessing(terms("abc", min_step=5), Line, None, Calls(), 0)
    join.tick(0)
    for name in "abc":
        answer(join.roster, name, size=2, proven_member=name != "a")
    task = join.roots(count)
    for now in range(int(FIRST_ANSWER_S) + 3):
        try:
            next(task)
        except StopIteration as end:
            return end.value
        for name, word in zip("abc", words, strict=True):
            if any(isinstance(each, wire.Watch) for each in join.roster.members[name].line.sent):
                say(join.roster, name, wire.Roots, step, b"layout", roots(word))
        join.tick(now)
    raise AssertionError("it waits without end")


def test_only_proven_members_witness_a_replay_and_no_more_than_are_wanted():
    assert witnessed("xyz", 1) == (5, [whole_root(roots("y"))])
    assert witnessed("xyz", 3) == (5, [whole_root(roots(word)) for word in "yz"])


@pytest.mark.parametrize(("rtt_s", "waits"), [(0.01, True), (math.inf, False)])
def test_a_witness_is_waited_for_only_once_its_host_has_answered(rtt_s, waits):
    join = Witnessing(terms("a"), Line, None, Calls(), 0)
    join.tick(0)
    join.roster.members["a"].line.rtt_s = rtt_s
    next(task := join.roots(1))
    join.tick(LATER_S)
    with (
        contextlib.nullcontext() if waits else pytest.raises(JoinRefused, match="no proven member")
    ):
        next(task)


def test_a_root_from_before_the_replay_is_no_witness():
    with pytest.raises(JoinRefused, match="no proven member vouched"):
        witnessed("xxx", 1, step=4)


def test_a_proven_member_that_is_contacted_again_has_one_vote():
    roster = group("abc")
    ballot = Ballot(roster)
    ballot.cast("a", "wrong")
    roster.members["a"].line.error = ConnectionResetError()
    poll(roster), poll(roster, 0.1)
    answer(roster, "a")
    ballot.poll(0)
    ballot.cast("a", "wrong")
    ballot.cast("b", "right")
    assert not ballot.root
    ballot.cast("c", "right")
    assert ballot.roots == roots("right") and ballot.witnesses == ["b", "c"]


def proven_member_standby_and_copy(words):
    roster = start("ast", salvage=True)
    answer(roster, "a", size=1, seniors=(("a", "a"),))
    answer(roster, "s", size=1, proven_member=False)
    answer(roster, "t", size=1, proven_member=False, compared=False, donor="a")
    ballot = Ballot(roster)
    for name, word in zip("ast", words, strict=True):
        ballot.cast(name, word)
    return ballot.witnesses, ballot.dissenters


def test_a_copy_is_no_witness_for_its_donor_but_is_one_against_it():
    assert proven_member_standby_and_copy("xyx") == (["a"], {"s"})
    assert proven_member_standby_and_copy("xxx") == (["a", "s"], set())
    assert proven_member_standby_and_copy("xyy") == (["s", "t"], {"a"})


@pytest.mark.parametrize("source", ["a", "gone"])
def test_a_copy_of_a_mere_copy_is_no_second_witness(source):
    """If b's donor has restarted as a and copied it back, each names the other."""
    roster = start("ab", salvage=True)
    for name, donor in (("a", "b"), ("b", source)):
        answer(roster, name, size=1, proven_member=False, stopped=True, compared=False, donor=donor)
    ballot = Ballot(roster)
    for name in "ab":
        ballot.cast(name, "x")
    assert ballot.root and len(ballot.witnesses) == 1


def test_a_neighbor_of_a_stopped_run_does_not_win_by_answering_first():
    roster = start(["left", "live"])
    answer(roster, "left", run=b"former", stopped=True, ended=True)
    assert not roster.open
    answer(roster, "live", stopped=True)
    poll(roster)
    assert [each.name for each in roster.open] == ["live"]


def test_a_stopped_run_is_taken_if_no_other_answers_and_given_up_once_one_does():
    roster = start(["left", "live"])
    answer(roster, "left", run=b"former", stopped=True, ended=True)
    poll(roster, LATER_S)
    assert [each.name for each in roster.open] == ["left"] and not roster.replaced
    roster.run = b"former"
    answer(roster, "live")
    assert roster.replaced


@pytest.mark.parametrize("salvage", [False, True])
def test_proven_members_whose_certificates_have_ended_are_not_waited_for(salvage):
    def dial(address):
        line = Line(address)
        if address != "a":
            line.name, line.error = "", CredentialsError("its certificate has ended")
        return line

    poll(roster := Roster(terms("a", salvage=salvage), dial, 0))
    answer(roster, "a", members=("b", "c"), seniors=(("a", "a"),))
    for tenth in range(60):
        poll(roster, tenth / 10)
    assert not vote.shortage(roster, 6)


@pytest.mark.parametrize("order", ["abc", "bca"])
def test_of_two_runs_that_train_only_that_with_more_proven_members_is_heard(order):
    roster = start("abc")
    for name in order:
        former = {"run": b"former", "size": 1, "step": 300} if name == "a" else {}
        answer(roster, name, **former)
    assert roster.run == b"run" and sorted(each.name for each in roster.open) == ["b", "c"]


@pytest.mark.parametrize(("size", "step", "wins"), [(3, 1, True), (2, 9, True), (1, 9, False)])
def test_a_run_that_answers_during_the_pull_is_weighed_once_by_the_same_rule(
    monkeypatch, size, step, wins
):
    monkeypatch.setattr(wire, "GROUP_PROTOCOL", 0)  # As `answer` has it.
    roster = start("abc", trains=True)
    answer(roster, "a", size=2, step=5)
    roster.run = b"run"
    answer(roster, "b", size, step, run=b"late")
    answer(roster, "a", size=1, step=5)
    answer(roster, "c", size, step, run=b"late")
    assert roster.rival == ((b"late", "b") if wins else None)


@pytest.mark.parametrize(("joiners", "waits"), [(1, False), (20, True)])
def test_a_member_that_serves_a_crowd_may_be_late_without_its_joiners_being_refused(joiners, waits):
    roster = start("a", address="me:1")
    say(roster, "a", wire.Reached, 5, 0.0, 0.0, 1)
    say(roster, "a", wire.Opened, b"run", wire.Credit(True, 1), (), b"layout", 100, 1, 1, joiners)
    poll(roster)
    assert roster.may_yet_be_served(60) == waits


@pytest.mark.parametrize("founder_answers", [True, False])
def test_a_run_that_is_named_as_the_patience_ends_gets_the_whole_of_it(founder_answers):
    join = Rolling(terms(["founder", "fellow"]), Streaming, None, Calls(), 0)
    roster = join.roster

    def go_on(now):
        join.tick(now)
        next(join.fetch())

    go_on(0)
    roster.members["founder"].line.error = ConnectionRefusedError("it has yet to listen")
    say(roster, "fellow", wire.Refused, "it is not a member", ("founder",))
    go_on(named_at := PATIENCE_S - 0.01)
    go_on(PATIENCE_S + 0.01)
    if founder_answers:
        go_on(PATIENCE_S + 2)
        answer(roster, "founder")
        assert [each.name for each in roster.open] == ["founder"]
    else:
        with pytest.raises(JoinRefused, match="no member can serve"):
            go_on(named_at + PATIENCE_S + 0.01)


def test_the_only_proven_member_is_asked_again_before_newcomers_that_cannot_vouch():
    roster, newcomers = start(["founder"]), tuple(f"new{number}" for number in range(16))
    say(roster, "founder", wire.Refused, "it is busy", newcomers, busy=True)
    for now in range(4):
        poll(roster, now)
        for address in [at for at, m in roster.members.items() if at != "founder" and not m.opened]:
            credit = wire.Credit(False, 1, seniors=(("founder", "founder"),))
            say(roster, address, wire.Reached, 0, 0.0, 0.0, 1)
            say(roster, address, wire.Opened, b"run", credit, newcomers, b"layout", 100, 1, 1)
    assert not roster.members["founder"].failure


def refusal_of(neighbors, answers, **options):
    """What a joiner is refused with, if nobody gives it a root and each answers so at any time."""
    own = terms(neighbors, trains=True, address="me", **options)
    asking = Witnessing(own, Line, None, Calls(), 0)
    task, answered = asking.roots(2), set()
    with pytest.raises(JoinRefused) as refused:
        for now in range(100):
            asking.tick(now)
            for address, member in list(asking.roster.members.items()):
                if member not in answered and not member.failure:
                    answered.add(member)
                    answers[address](asking.roster, address)
            next(task)
    return type(refused.value)


def names_the_dead(roster, address):
    say(roster, address, wire.Refused, "it is not a member with a verified state", ("dead",))


def is_dead(roster, address):
    roster.members[address].line.error = ConnectionRefusedError()


def test_a_neighbor_that_names_only_dead_members_is_no_run():
    assert refusal_of(["spare"], {"spare": names_the_dead, "dead": is_dead}) is NoRunFound


@pytest.mark.parametrize(("stopped", "kind"), [(True, NotYet), (False, JoinRefused)])
def test_a_joiner_waits_beside_the_survivor_of_a_run_that_has_stopped(stopped, kind):
    def survives(roster, address):
        credit = wire.Credit(proven_members=3, stopped=stopped, ended=stopped)
        say(roster, address, wire.Reached, 5, 0.0, 0.0, 1)
        opened = b"run", credit, ("dead",), b"layout", 100, 1, 1
        say(roster, address, wire.Opened, *opened, protocol=wire.GROUP_PROTOCOL)

    assert refusal_of(["a", "dead"], {"a": survives, "dead": is_dead}) is kind


def test_a_joiner_whose_run_has_died_turns_to_the_one_that_its_neighbor_is_in():
    def is_in_another(roster, address):
        say(roster, address, wire.Refused, "it belongs to another run")

    answers = {"a": is_in_another, "dead": is_dead}
    assert refusal_of(["a", "dead"], answers, run=b"run") is RunReplaced
