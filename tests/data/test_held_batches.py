"""Batches from which an offer was too large go to a checker, and are never given up for it."""

from swarmfill import Sampler
from swarmfill.data import quarantine
from swarmfill.data.hands import Checkers
from swarmfill.data.lending import Lender, Report
from swarmfill.outer.screening import Memory, Standing
from tests.data.updates import step_of


def held_from_a(length, step=1, lender=None):
    """Worker `a` has been through four batches, and its offer was held back."""
    lender = lender or Lender(Sampler(length, shuffle=False))
    lender.lend(step_of(step, "abc"), "a", 4, 4, lambda *_: Checkers("a", "a"))
    report = Report(lender.lease("a").number, 4)
    lender.settle(step_of(step + 1, "abc"), {"a": report}, ending="a", held={"a": 9.0})
    return lender


def marked(lender, name):
    return [case.start for case in lender.lease(name).batches if quarantine.held_size(case) == 9]


def test_they_wait_for_a_checker_and_hold_up_no_other_batch():
    lender = held_from_a(100)
    lender.lend(step_of(3, "abc"), "ab", 4, 4, lambda *_: Checkers("c", "abc"))
    assert [len(lender.lease(name).batches) for name in "ab"] == [4, 4]
    assert not marked(lender, "a") + marked(lender, "b")
    lender.lend(step_of(4, "abc"), "abc", 4, 4, lambda *_: Checkers("c", "abc"))
    assert marked(lender, "c") == [0, 1, 2, 3]


def test_at_the_end_of_the_data_they_go_to_another_worker_of_the_next_best():
    lender = held_from_a(4)
    lender.lend(step_of(3, "abc"), "abc", 4, 4, lambda *_: Checkers((), "ab"))
    assert marked(lender, "b") == [0, 1, 2, 3]


def test_a_worker_that_is_still_held_never_gets_its_own():
    lender = held_from_a(4)
    lender.lend(step_of(3, "a"), "a", 4, 4, lambda *_: Checkers((), "a", held="a"))
    assert not lender.lease("a").batches
    lender.lend(step_of(4, "a"), "a", 4, 4, lambda *_: Checkers((), "a"))
    assert marked(lender, "a") == [0, 1, 2, 3]


def test_no_failure_on_held_workers_counts_against_a_batch():
    lender = Lender(sampler := Sampler(8, shuffle=False))
    for step in range(1, 200, 2):
        lender.lend(step_of(step, "abc"), "ab", 2, 2, lambda *_: Checkers(held="ab"))
        reports = {name: Report(step, 1, Sampler.put_back(0, faulty=True)) for name in "ab"}
        lender.settle(step_of(step + 1, "abc"), reports, ending="ab", doubted="ab")
    lender.lend(step_of(201, "abc"), "c", 8, 8)
    assert not sampler.skipped and not any(each.noted for each in lender.lease("c").batches)
    assert len(lender.lease("c").batches) == 8


def test_the_last_batch_goes_to_a_worker_that_is_not_held():
    memory = Memory.of(1)._replace(standings={"a": Standing(held=True)})
    lender = Lender(Sampler(1))
    lender.lend(step_of(1, "abc"), "abc", 4, 4, lambda *_: memory.checkers("abc", fresh=False))
    assert [len(lender.lease(name).batches) for name in "abc"] == [0, 1, 0]


def test_they_are_never_given_up_however_often_they_are_held():
    lender = Lender(sampler := Sampler(4))
    for step in range(1, 200, 2):
        held_from_a(4, step, lender)
    assert not sampler.skipped and not sampler.done
