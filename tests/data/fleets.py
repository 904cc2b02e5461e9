"""Workers that take leases and meet bad samples, and a count of what they have trained on."""

import collections
import itertools

from swarmfill import Sampler, Update
from swarmfill.data.lending import Lender, Report
from tests.data.updates import restored


class Fleet:
    """Workers that get through `pace` batches in a step. A supervisor may replace the dead."""

    def __init__(self, sampler, names, held=20, replaces=True, pace=1):
        self.pace = pace
        self.sampler, self.lender, self.names = sampler, Lender(sampler), list(names)
        self.held, self.replaces, self.step, self.deaths = held, replaces, 0, 0
        self.seen, self.sizes, self._numbers = collections.Counter(), set(), itertools.count()

    def play(self, fate):
        """A fate is None, "nan", "dies", or a list of unreadable samples."""
        self.step, reports, going = self.step + 1, {}, []
        for name in self.names:
            if report := self._trained(name, fate):
                reports[name] = report
            else:
                going.append(name)
        ranks = {"ranks": tuple(range(len(reports))), "size": len(self.names)}
        update = Update(self.step, (*reports,), 1, b"", departed=(*going,), **ranks)
        new = [f"{name.rpartition('/')[0]}/{next(self._numbers)}" for name in going]
        self.names, self.deaths = [*reports, *new * self.replaces], self.deaths + len(going)
        with self.lender.changing():
            self.lender.settle(update, reports)
            self.lender.lend(update, reports, self.held, self.held * 3 // 2)

    def _trained(self, name, fate):
        """Its report, or None if it has died."""
        self.sampler.lease = lease = self.lender.lease(name)
        used, notes, reached = [], b"", lease.first
        while reached < lease.first + self.pace and (batch := self.sampler.batch(0, 1, reached)):
            self.sizes.add(len(batch))
            if (own := fate(name, batch)) == "dies":
                return None
            if own:
                samples = own if isinstance(own, list) else ()
                notes += Sampler.put_back(reached, faulty=True, samples=samples)
            else:
                used += [(source, batch.epochs[source], at) for source, at in batch.located]
            reached += 1
        self.seen.update(used)
        return Report(lease.number, reached, notes)

    def finish(self, fate=lambda name, batch: None):
        """Gives how many samples were used, skipped and owed."""
        while not self.sampler.done:
            self.play(fate)
            assert self.step < 8000, "it never ends"
        assert max(self.seen.values()) == 1
        return len(self.seen), self.sampler.skipped, self.sampler.owed

    def restored(self, sampler, names):
        later = Fleet(restored(self.sampler.state_dict(), sampler), names, self.held, self.replaces)
        later.seen = self.seen
        return later
