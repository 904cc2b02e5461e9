"""A streaming group's sampler, played without any model."""

import collections
import copy
import itertools

from swarmfill import Update
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Borrower, Lender
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.outcome import Outcome, Sync
from swarmfill.outer.schedule import Schedule


class Trainer:
    def __init__(self, shared, parts):
        self.sampler = copy.copy(shared)
        self.borrower, self.unsent = Borrower(self.sampler), [[] for _ in range(parts)]
        self.borrower.take(Lease())

    def take(self, lease):
        if not self.borrower.holds(lease):
            self.unsent = [[] for _ in self.unsent]
        self.borrower.take(lease)

    @property
    def batch(self):
        return self.sampler.batch(0, 1)

    def train(self, fails):
        if (batch := self.batch) and fails(batch):
            self.borrower.put_back(faulty=True)
        elif batch:
            mask = self.borrower.in_hand.mask
            for part, unsent in enumerate(self.unsent):
                unsent += [] if mask >> part & 1 else [(batch.epoch, index) for index in batch]
        self.borrower.step()


class Stream:
    """Plays headers to a dealer, and counts what each part has got without asking the sampler."""

    def __init__(self, sampler, names, parts=4, stride=1, lead=6):
        self.parts, self.stride, self.lead = parts, stride, lead
        self.counts, self.syncs = collections.Counter(), 0
        self.start(sampler, names)

    def start(self, sampler, names):
        self.sampler, self.trainers = sampler, {}
        self.dealer = Dealer(sampler, Lender(sampler), Schedule(self.parts * 4, self.parts, 1))
        self.join(*names)

    def join(self, *names):
        self.trainers |= {name: Trainer(self.sampler, self.parts) for name in names}

    def sync(self, going=None, late=(), void=(), fails=lambda batch: False):
        """`going` has each farewell, or None for a death. Gives those that offered something."""
        going, part, size = going or {}, self.syncs % self.parts, len(self.trainers)
        self.trainers = {name: each for name, each in self.trainers.items() if name not in going}
        headers = {}
        for name, trainer in self.trainers.items():
            for _ in range(self.stride):
                trainer.train(fails)
            report, offer = trainer.borrower.report(), []
            if name not in late and name not in void:
                offer, trainer.unsent[part] = trainer.unsent[part], []
                self.counts.update((part, *each) for each in offer)
            terms = {"report": report, "lead": self.lead}
            entry = Entry(1.0, report.reached) if offer else Entry()
            given_up = report.lease if name in void else None
            headers[name] = Header((entry,), due=1, void=given_up, **terms)
        said = {name: each for name, each in going.items() if each is not None}
        terms = {"size": size, "departed": (*going,), "farewells": said}
        counted = {name: h.entries[0] for name, h in headers.items() if h.entries[0].weight}
        outcome = Outcome(headers, [Sync(self.syncs, counted)])
        self.dealer.deal(Update(self.syncs, (*headers,), 1, b"", **terms), outcome)
        self.syncs += 1
        for name, trainer in self.trainers.items():
            trainer.take(self.dealer.hand(name).lease)
        return set(counted)

    def lacking(self, epochs):
        wanted = {*itertools.product(range(self.parts), range(epochs), range(self.sampler.length))}
        assert set(self.counts.values()) <= {1}
        return {(epoch, index) for _, epoch, index in wanted - self.counts.keys()}
