"""Workers that come and go faster than they get through a lease."""

import itertools
import random

import pytest

from swarmfill import Sampler, Update
from swarmfill.data import spans
from swarmfill.data.lending import Lender, Report
from tests.outer.lockstep import Lockstep

LEASE = 6


class Churn:
    """A worker that dies is replaced at once. In `rounds`, each step ends every lease."""

    def __init__(self, size, rounds, batches=10**5):
        self.sampler = Sampler(4 * batches, 4, shuffle=False, inner_steps=LEASE if rounds else 1)
        self.lender, self.rounds, self.step = Lender(self.sampler), rounds, 0
        self.names = map(str, itertools.count())
        self.born = {next(self.names): -at for at in range(size)}

    def age(self, name):
        """In leases."""
        return (self.step - self.born[name]) / (1 if self.rounds else LEASE)

    def play(self, dies=lambda name: False, fatal=None):
        """Says how many the `fatal` sample has killed."""
        self.step, pace = self.step + 1, LEASE if self.rounds else 1
        leases = {name: self.lender.lease(name) for name in self.born}
        coming = {name: lease.batches[:pace] for name, lease in leases.items() if fatal}
        hit = [n for n in coming if any(fatal in self.sampler.order.samples(b) for b in coming[n])]
        going = hit or [name for name in leases if dies(name)][: len(leases) - 1]
        reports = {
            name: Report(lease.number, lease.first + min(pace, spans.total(lease.spans)))
            for name, lease in leases.items()
            if name not in going
        }
        new = tuple(next(self.names) for _ in going)
        ranks = {"ranks": tuple(range(len(reports))), "size": len(leases)}
        update = Update(self.step, (*reports,), 1, b"", departed=(*going,), arrived=new, **ranks)
        self.born = {name: self.born[name] for name in reports} | dict.fromkeys(new, self.step + 1)
        self.lender.settle(update, reports, ending=self.lender.holders if self.rounds else ())
        self.lender.lend(update, self.born, LEASE, LEASE if self.rounds else LEASE * 3 // 2)
        return len(hit)


@pytest.mark.parametrize("size", [2, 4])
@pytest.mark.parametrize(("rounds", "leases"), [(False, 0.5), (True, 0.8)])
def test_they_cost_no_sample(size, rounds, leases):
    group, dice = Churn(size, rounds, 3000 if rounds else 300), random.Random(size)
    while not group.sampler.done:
        group.play(
            lambda name: group.step < 300 and group.age(name) >= leases * dice.uniform(0.5, 1.5)
        )
        assert group.step < 3000
    assert (group.sampler.skipped, group.sampler.owed) == (0, 0)


def test_nor_does_a_time_limit_that_always_ends_the_oldest():
    group = Churn(6, True)
    for _ in range(300):
        group.play(lambda name: name == next(iter(group.born)))
    assert not group.sampler.skipped


@pytest.mark.parametrize("rounds", [False, True])
def test_a_sample_that_kills_is_still_given_up_after_such_a_spell(rounds):
    group, kills = Churn(4, rounds), 0
    for _ in range(40):
        group.play(lambda name: group.age(name) >= 1)
    fatal = group.sampler.state["next"] + 4 * LEASE
    while fatal not in group.sampler.state["fatal"]:
        kills += group.play(fatal=fatal)
        assert kills <= 24 and group.step < 3000
    assert group.sampler.skipped <= 4


def test_every_sample_reaches_every_weight_under_streaming():
    names = map(str, itertools.count())
    group = Lockstep(Sampler(1200, 4), [next(names) for _ in range(3)], overlap=2)
    for step in range(2000):
        going = [*group.players][:1] if step < 300 and step % 3 == 2 else []
        group.sync(dict.fromkeys(going))
        group.join(*(next(names) for _ in going))
        if group.sampler.done:
            break
    assert group.sampler.done and not group.sampler.skipped and not group.lacking(1)
