"""Workers of several labs that take a sampler's leases, with no model."""

import collections

from swarmfill.data.lending import Lender, Report
from tests.data.updates import step_of


class Labs:
    """`speeds` has each worker's batches in a step. A round is 100 steps, as by default."""

    def __init__(self, sampler, speeds):
        self.sampler, self.lender, self.speeds = sampler, Lender(sampler), dict(speeds)
        self.step, self._ahead = 0, collections.Counter()

    def run(self, steps, departed=()):
        """Gives the samples that were trained on, by source and by the lab that did so."""
        counts = collections.defaultdict(collections.Counter)
        for _ in range(steps):
            self.speeds = {name: each for name, each in self.speeds.items() if name not in departed}
            reports = {name: self._trained(name, counts) for name in self.speeds}
            self.step += 1
            update, departed = step_of(self.step, self.speeds, tuple(departed)), ()
            with self.lender.changing():
                self.lender.settle(update, reports)
                self.lender.lend(update, self.speeds, 70, 105)
        return counts

    def _trained(self, name, counts):
        lease, order = self.lender.lease(name), self.sampler.order
        count, self._ahead[name] = divmod(self._ahead[name] + self.speeds[name], 1)
        batches = list(filter(None, map(lease.batch, range(lease.first, lease.first + int(count)))))
        for batch in batches:
            for slot, first, stop in order.phase(batch.start).split(batch.start, batch.stop):
                if slot not in order.phase(batch.start).void:
                    counts[order.catalog.names[slot]][name.partition("/")[0]] += stop - first
        return Report(lease.number, lease.first + len(batches))


def shares(counts):
    total = sum(each.total() for each in counts.values())
    return {name: each.total() / total for name, each in counts.items()}


class RecordingLabs(Labs):
    """`seen` has each sample that was trained on."""

    def __init__(self, sampler, speeds):
        super().__init__(sampler, speeds)
        self.seen = []

    def _trained(self, name, counts):
        lease, report = self.lender.lease(name), super()._trained(name, counts)
        for serial in range(lease.first, report.reached):
            self.seen += self.sampler.order.samples(lease.batch(serial))
        return report
