"""The joiner's choice of a step, and the vote on its root."""

import itertools
from collections import Counter

from swarmfill.transfer.fetch import quorum as rules
from swarmfill.transfer.fetch.quorum import Ask, Dial, Pinning
from swarmfill.transfer.wire import Credit, Pinned, Refused, Root, Terms


def start(neighbors, salvage=False, **options):
    terms = Terms(b"j", neighbors=tuple(neighbors), salvage=salvage)
    pinning = Pinning(terms, 0, own_name="me", **options)
    pinning.poll(0)
    for address in neighbors:
        pinning.connected(address, address)
    pinning.poll(0)
    return pinning


def vote(pinning, address, root, size=3, step=5, members=(), run=b"run", **credit):
    credit = Credit(**{"jurors": size} | credit)
    pinning.answered(address, Pinned(0, run, step, 100, ((0, 1),), credit, members), 0)
    pinning.answered(address, Root(0, step, root.encode(), b""), 0)
    return pinning.poll(0)


def test_the_first_answer_sets_the_step_and_others_of_another_do_not_count():
    pinning = start("abc")
    assert vote(pinning, "a", "x") == [Ask("b", 5), Ask("c", 5)]
    vote(pinning, "b", "x", step=6)
    vote(pinning, "c", "x", run=b"other")
    assert len(pinning.votes) == 1 and not pinning.candidates["b"].pinned


def test_every_order_of_every_vote_gives_the_majority_or_refuses():
    for count in (1, 2, 3, 4, 5):
        for roots in itertools.product("xyz", repeat=count):
            pinning = start("abcde"[:count])
            for cast, (address, root) in enumerate(zip("abcde", roots, strict=False), 1):
                vote(pinning, address, root, size=count)
                if pinning.verdict:
                    assert cast >= min(3, count)
                    assert 2 * roots[:cast].count(pinning.verdict.root.decode()) > cast
                    break
            else:
                assert "disagree" in pinning.failure
                assert 2 * max(Counter(roots).values()) <= count


def test_two_of_three_are_a_majority_once_the_third_is_overdue():
    pinning = start("abc")
    vote(pinning, "a", "x")
    vote(pinning, "b", "x")
    assert not pinning.verdict
    pinning.poll(rules.VOTE_WAIT_S + 0.01)
    assert pinning.verdict.root == b"x"


def test_newcomers_serve_but_have_no_vote():
    pinning = start("abcd")
    for address in "abc":
        vote(pinning, address, "wrong", size=1, juror=False)
    assert not pinning.verdict
    vote(pinning, "d", "right", size=1)
    assert pinning.verdict.root == b"right" and pinning.dissents("a")


def test_a_juror_vouches_alone_only_if_the_others_say_that_they_hold_nothing():
    for reloading in (False, True):
        pinning = start("ab")
        pinning.answered("b", Refused(0, "it has no state", reloading=reloading), 0)
        vote(pinning, "a", "x", size=2)
        assert bool(pinning.verdict) == reloading


def test_one_copy_is_salvaged_only_from_a_stopped_group():
    for salvage, stopped, juror in itertools.product((False, True), repeat=3):
        pinning = start("a", salvage)
        vote(pinning, "a", "x", stopped=stopped, juror=juror)
        assert bool(pinning.verdict) == (salvage and stopped)


def test_a_salvage_goes_to_the_survivor_with_the_newest_step():
    pinning = start("ab", salvage=True)
    pinning.answered("b", Refused(0, "it has moved past step 5", newest_step=6), 0)
    vote(pinning, "a", "x", stopped=True)
    assert (pinning.verdict, pinning.newest_step) == (None, 6) and "newer" in pinning.failure


def test_a_member_that_is_cut_off_cannot_vouch_alone():
    pinning = start("a")
    assert vote(pinning, "a", "x", members=("m", "n")) == [Dial("m", False), Dial("n", False)]
    pinning.poll(rules.LAST_VOTE_S + 1)
    assert not pinning.verdict and "1 of the 2 members" in pinning.failure


def test_one_member_under_two_addresses_votes_once():
    pinning = Pinning(Terms(b"j", neighbors=("a", "alias")), 0, own_name="me")
    pinning.poll(0)
    for address in ("a", "alias"):
        pinning.connected(address, "a")
        vote(pinning, address, "x", size=2)
    assert len(pinning.votes) == 1 and not pinning.verdict


def test_other_members_become_donors_only_when_no_neighbor_can_serve():
    pinning = start("ab")
    pinning.answered("a", Refused(0, "still joining", members=("m",)), 0)
    assert pinning.poll(5) == []
    pinning.lost("b", "reset")
    assert pinning.poll(5) == [Dial("m", True)]
