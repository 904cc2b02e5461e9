"""Leases: every sample is used once, whoever dies, hangs, fails or stops short."""

import collections
import random

import pytest

from swarmfill import Sampler
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Borrower, Lender, Report
from tests.data.updates import step_of


class Worker:
    """`unsettled` has the samples that it has trained on, by their place in its lease."""

    def __init__(self, shared):
        self.sampler = Sampler(shared.length)
        self.sampler.state, self.sampler.order = shared.state, shared.order
        self.borrower, self.unsettled = Borrower(self.sampler), {}
        self.borrower.take(Lease())

    def train(self, steps, fails):
        for _ in range(steps):
            if batch := self.sampler.batch(0, 1, self.borrower.reached):
                if fails(batch):
                    self.borrower.put_back(faulty=True)
                else:
                    self.unsettled[self.borrower.reached] = batch
            self.borrower.step()


def play(sampler, seed, fails=lambda batch: False, kills=lambda batch: False, churn=0.01):
    """Gives how often each sample was used. Reports come a step late, as they do on real links."""
    dice, lender, used = random.Random(seed), Lender(sampler), collections.Counter()
    workers, reports = {name: Worker(sampler) for name in "abcd"}, {}
    for step in range(1, 5000):
        departed = [name for name in workers if dice.random() < churn]
        for name, worker in workers.items():
            reports[name] = worker.borrower.report()
            worker.train(dice.randrange(4), fails)
            departed += [name] * any(map(kills, worker.unsettled.values()))
        heard = {n: reports[n] for n in workers if n not in departed and dice.random() < 0.9}
        hung = [name for name in heard if dice.random() < churn]
        for name, report in heard.items():
            unsettled = workers[name].unsettled
            if report.lease == lender.lease(name).number:
                used.update(
                    i for at in [*unsettled] if at < report.reached for i in unsettled.pop(at)
                )
        update = step_of(step, list(workers), tuple(dict.fromkeys(departed)))
        lender.settle(update, heard, ending=hung, hung=hung)
        lender.lend(update, heard.keys() - hung, 4, 6)
        workers |= {name: Worker(sampler) for name in departed}
        for name, worker in workers.items():
            if not worker.borrower.holds(lease := lender.lease(name)):
                assert worker.borrower.has_begun or not worker.unsettled
                worker.unsettled = {}
            worker.borrower.take(lease)
        if sampler.done:
            return used
        assert min(used[i] for i in range(sampler.length)) >= sampler.epoch or sampler.skipped
    raise AssertionError("the sampler never finished")


@pytest.mark.parametrize("seed", range(10))
def test_each_sample_is_used_once_an_epoch_through_deaths_hangs_and_failures(seed):
    sampler, dice = Sampler(503, 4, epochs=2), random.Random(seed)
    used = play(sampler, seed, fails=lambda batch: dice.random() < 0.02)
    assert used == dict.fromkeys(range(503), 2) and not sampler.skipped


def test_a_sample_that_always_fails_costs_at_most_one_other():
    sampler = Sampler(503, 4)
    used = play(sampler, 0, fails=lambda batch: 7 in batch, churn=0)
    assert 7 not in used and set(used.values()) == {1}
    assert (503 - len(used), sampler.skipped, sampler.owed) == (2, 0, 2)


def test_a_sample_that_kills_its_workers_is_given_up():
    sampler = Sampler(5003, 4, shuffle=False)
    used = play(sampler, 0, kills=lambda batch: 2007 in batch, churn=0)
    assert 2007 not in used and set(used.values()) == {1}
    assert 5003 - len(used) == sampler.skipped == 1


def test_long_leases_take_little_room_and_the_last_batches_are_shared():
    sampler = Sampler(1200)
    lender, update = Lender(sampler), step_of(1, "abcd")
    lender.lend(update, "ab", 500, 500)
    lender.lend(update, "abcd", 500, 500)
    assert [len(lender.lease(name).batches) for name in "abcd"] == [500, 500, 100, 100]
    assert len(repr(sampler.state["leases"])) < 300


def test_a_restore_hands_out_again_what_was_leased():
    sampler = Sampler(20, 2, shuffle=False)
    lender = Lender(sampler)
    lender.lend(step_of(1, "ab"), "ab", 3, 3)
    lender.settle(step_of(2, "ab"), {"a": Report(1, 2), "b": Report(1, 1)})
    again = Sampler(20, 2, shuffle=False)
    again.load_state_dict(again.resumed(sampler.state_dict()))
    assert [i for batch in again.forecast(0, 1) for i in batch] == [4, 5, *range(8, 20)]


def test_a_report_stops_short_of_what_its_note_has_no_room_for():
    sampler = Sampler(2000)
    lender, borrower = Lender(sampler), Borrower(sampler)
    lender.lend(step_of(1, "a"), "a", 1000, 1000)
    borrower.take(lender.lease("a"))
    while borrower.put_back(faulty=False) or borrower.step():
        pass
    report = borrower.report()
    assert borrower.full and len(report.notes) < 2000
    assert report.notes.count(b"\xba") == report.reached < 1000
    assert lender.lease("b") == Lease()
