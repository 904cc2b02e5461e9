"""Where the pieces on order land in the joiner's arrays, and who gave how much."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable, Sequence

from swarmfill import _native
from swarmfill.transfer.blocks import BLOCK_BYTES, HASH_BYTES, block_count
from swarmfill.transfer.rolling.bundles import COMMON, Division
from swarmfill.transfer.rolling.ledger import Job, Ledger


class Landing:
    def __init__(self, ledger: Ledger, division: Division, buffers: Sequence[memoryview]) -> None:
        self._ledger, self._division, self.buffers = ledger, division, buffers
        self.layout = division.digest
        self._sinks: dict[Job, tuple[_native.Sink, bytearray]] = {}
        self._kept: set[Job] = set()
        common = Counter(dict.fromkeys(ledger.sources[COMMON], ledger.sizes[COMMON]))
        self._given = {COMMON: common}
        self._total = common.copy()

    def open(self, job: Job) -> _native.Sink:
        item, count = job.item, block_count(job.size)
        window = self._division.window(self.buffers, item.bundle, item.start, item.stop)
        memory, arrived = _native.Memory(window, writable=True), bytearray(count)
        sink = _native.Sink(memory, item.ticket, arrived, bytearray(count * HASH_BYTES))
        self._sinks[job] = sink, arrived
        return sink

    def keep(self, job: Job) -> None:
        """The donor holds the very bytes that are there already."""
        job.left_bytes = 0
        self._kept.add(job)

    def end(self, jobs: Iterable[Job]) -> None:
        """Once this returns, no late block of theirs can touch the arrays."""
        for job in jobs:
            self._kept.discard(job)
            if opened := self._sinks.pop(job, None):
                opened[0].seal()

    def discard(self, bundle: int) -> None:
        self._total -= self._given.pop(bundle, Counter())

    def poll(self) -> bool:
        """Whether a bundle has landed."""
        for job, (_, arrived) in self._sinks.items():
            if job.left_bytes:
                missing = len(arrived) - arrived.count(1)
                job.left_bytes = min(job.size, missing * BLOCK_BYTES)
        landed = False
        for bundle in {job.item.bundle for job in self._sinks if not job.left_bytes}:
            if jobs := self._ledger.settle(bundle):
                given = Counter({job.donor: job.size for job in jobs if job not in self._kept})
                self._given[bundle], landed = given, True
                self._total += given
                self.end(jobs)
        return landed

    def bytes_by_source(self) -> dict[str, int]:
        total = self._total.copy()
        for job in self._sinks.keys() - self._kept:
            total[job.donor] += job.size - job.left_bytes
        return dict(+total)
