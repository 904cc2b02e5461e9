"""Which bundles a joiner holds, at which steps, and when it may apply the next update. Pure.

The joiner never replays a part. It applies each update once, to the bundles that have reached its
step. A bundle from a later step waits until the joiner gets there, and the joiner waits at a step
for as long as a bundle of that step may still land.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from swarmfill.transfer.rolling.bundles import COMMON
from swarmfill.transfer.wire import Item


@dataclass(eq=False)
class Job:
    """A bundle, or a piece of one, that is on order from one donor."""

    donor: str
    item: Item
    left_bytes: int
    step: int | None = None
    """Known once the donor has copied it."""

    @property
    def size(self) -> int:
        return self.item.stop - self.item.start

    @property
    def done(self) -> bool:
        return not self.left_bytes and self.step is not None


class Ledger:
    def __init__(self, sizes: Iterable[int], step: int, describer: str) -> None:
        """The common bundle has come from the `describer`, at `step`."""
        self.sizes, self.step = list(sizes), step
        self.held = {COMMON: step}
        """The step that each bundle came at. From then on it is at the joiner's."""
        self.sources = {COMMON: frozenset([describer])}
        """Of the bundles that are held or on order."""
        self.free = set(range(len(self.sizes))) - {COMMON}
        self.jobs: dict[int, Job] = {}
        """By ticket, oldest first."""
        self.reached: dict[str, int] = {}
        """A donor copies nothing at an earlier step than the last that it has announced."""
        self.orphans: set[int] = set()
        """Bundles whose donor was lost after giving them. It may since have been repaired."""
        self.own_roots: dict[int, bytes] = {}
        """Of bundles that the joiner may have already."""
        self._pieces: dict[int, list[Job]] = {}
        self._tickets = itertools.count()

    @property
    def landed(self) -> bool:
        return len(self.held) == len(self.sizes)

    @property
    def level(self) -> bool:
        """Every bundle is at the joiner's step."""
        return self.landed and max(self.held.values()) <= self.step

    @property
    def rolled(self) -> bool:
        """Every bundle has been through `apply`, which may be wrong for just one of them."""
        return self.landed and max(self.held.values()) < self.step

    def order(self, bundle: int, shares: Mapping[str, int], exact: int | None = None) -> list[Job]:
        """Pieces from several donors must all be of one `exact` step."""
        self.free.remove(bundle)
        root = self.own_roots.pop(bundle, b"")
        step = self.step if exact is None else max(exact, self.step)
        edges = itertools.pairwise(itertools.accumulate(shares.values(), initial=0))
        jobs = [
            Job(
                donor, Item(next(self._tickets), bundle, *edge, step, exact is not None, root), size
            )
            for (donor, size), edge in zip(shares.items(), edges, strict=True)
        ]
        self._pieces[bundle], self.sources[bundle] = jobs, frozenset(shares)
        self.jobs |= {job.item.ticket: job for job in jobs}
        return jobs

    def recall(self, bundle: int) -> list[Job]:
        """Gives up whatever is held or on order of it. Returns the jobs that that ends."""
        jobs = self._end(bundle)
        self.held.pop(bundle, None)
        del self.sources[bundle]
        self.orphans.discard(bundle)
        self.free.add(bundle)
        return jobs

    def lose(self, donor: str) -> list[Job]:
        """Its link has ended, or it has withdrawn its state. Returns the jobs that that ends."""
        owed = [job for job in self.jobs.values() if job.donor == donor and not job.done]
        ended = [each for job in owed for each in self.recall(job.item.bundle)]
        self.orphans |= {bundle for bundle, names in self.sources.items() if donor in names}
        self.reached.pop(donor, None)
        return ended

    def fits(self, job: Job, step: int) -> bool:
        """Whether a donor's copy is of a step that was ordered."""
        least = max(job.item.step, self.step, self.reached.get(job.donor, 0))
        return step == job.item.step if job.item.exact else step >= least

    def take(self, job: Job, step: int | None, same: bool) -> bool:
        """Notes a donor's copy. False if its bundle has to be recalled.

        Less than a whole bundle, of no exact step, is ordered only to ask whether it is the `same`.
        """
        asked = job.size < self.sizes[job.item.bundle] and not job.item.exact
        if step is None or (asked and not same) or not self.fits(job, step):
            return False
        job.step = step
        return True

    def settle(self, bundle: int) -> list[Job]:
        """Takes the bundle as held if all its pieces have come, and then returns them."""
        jobs = self._pieces.get(bundle, [])
        if not jobs or not all(job.done for job in jobs):
            return []
        self.held[bundle] = jobs[0].step or 0
        return self._end(bundle)

    def advance(self) -> list[int] | None:
        """The bundles to which the next update goes, or None if it has to wait."""
        if any(self._earliest(job) <= self.step for job in self.jobs.values()):
            return None
        scope = [bundle for bundle, step in self.held.items() if step <= self.step]
        self.step += 1
        return scope

    def _earliest(self, job: Job) -> int:
        if job.step is not None or job.item.exact:
            return job.item.step if job.step is None else job.step
        return max(job.item.step, self.reached.get(job.donor, 0))

    def _end(self, bundle: int) -> list[Job]:
        jobs = self._pieces.pop(bundle, [])
        for job in jobs:
            del self.jobs[job.item.ticket]
        return jobs
