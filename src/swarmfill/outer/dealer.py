"""The sampler's part in each step of the group, under streaming DiLoCo. It runs in `apply`."""

from __future__ import annotations

from time import monotonic
from typing import NamedTuple

from swarmfill.outer.outcome import Outcome
from swarmfill.outer.schedule import Schedule
from swarmfill.worker import blame
from swarmfill.worker.carrying import Ledger
from swarmfill.worker.leases import Lease
from swarmfill.worker.lending import Lender, staying
from swarmfill.worker.results import Update
from swarmfill.worker.sampler import Sampler

_MOST_ROUNDS_OWED = 8
"""A worker that has missed one part's syncs for so many of its rounds starts again."""
_LAG_S, _MOST_LAGGING = 5.0, 4
"""A worker that has died is gone sooner, and its batches must wait for that to be blamed."""


class Hand(NamedTuple):
    """What one worker has been dealt."""

    lease: Lease
    carried: dict[int, int]
    """By their starts, the batches that some parts have carried already, with those as a mask."""
    lagging: tuple[str, ...]
    """Some holders that have long been absent, by this worker's clock."""


class Dealer:
    def __init__(self, sampler: Sampler, lender: Lender, schedule: Schedule) -> None:
        self._sampler, self._lender, self._schedule = sampler, lender, schedule
        self._ledger = Ledger(sampler.state)
        self._absent_at: dict[str, float] = {}
        """Not replicated. It reaches the state only through a header."""

    def hand(self, name: str) -> Hand:
        lease = self._lender.lease(name)
        masks = {case["start"]: self._ledger.carried(case) for case in lease.cases}
        lagging = [each for each, at in self._absent_at.items() if monotonic() - at > _LAG_S]
        carried = {start: mask for start, mask in masks.items() if mask}
        return Hand(lease, carried, tuple(lagging[:_MOST_LAGGING]))

    def deal(self, update: Update, outcome: Outcome) -> bool:
        """Whether every batch has been trained on, and every part has carried that."""
        lender, ledger, headers = self._lender, self._ledger, outcome.headers
        leases = {name: lender.lease(name) for name in lender.holders}
        self._enter(outcome, leases)
        working = {name: header for name, header in headers.items() if not header.hung}
        hung = headers.keys() - working.keys()
        absent = [name for name in leases if name in update.absent]
        self._absent_at = {name: self._absent_at.get(name, monotonic()) for name in absent}
        lagging = {name for each in headers.values() for name in each.lagging if name in absent}
        # A trainer that only pauses or lags keeps its batches, unless another has none.
        starved = any(not leases[name].cases for name in working.keys() & leases.keys())
        given_up = {n for n, h in headers.items() if n in leases and h.void == leases[n].number}
        most = _MOST_ROUNDS_OWED * self._schedule.inner_steps
        ending = {*given_up, *(hung | lagging if starved else ()), *lender.lapsed(update)}
        ending |= {name for name in leases if ledger.owed_by(name) > most}
        ending |= outcome.verdict.held.keys()
        unsent = {name: ledger.recall(name) for name in leases if name in ending}
        for name, size in outcome.verdict.held.items():
            blame.mark_held(unsent.get(name, ()), name, size)
        ruined = {name: unsent.pop(name) for name in sorted(given_up) if headers[name].spoiled}
        lender.settle(
            update,
            {name: header.report for name, header in headers.items()},
            ending=ending,
            hung=hung,
            unsent=[case for cases in unsent.values() for case in cases],
            ruined=ruined,
        )
        # Each asks for its own `overlap`, but they are served alike.
        least = max((header.lead for header in working.values()), default=0)
        checkers = outcome.verdict.memory.checkers(staying(update))
        lender.lend(update, working, least, least + least // 2, checkers)
        ledger.forget_before(self._sampler.first_open())
        return self._sampler.done and {header.pending for header in working.values()} == {False}

    def _enter(self, outcome: Outcome, leases: dict[str, Lease]) -> None:
        """A report comes with or before any offer that holds its batches."""
        schedule = self._schedule
        for name, header in outcome.headers.items():
            if name in leases and header.report.lease == leases[name].number:
                trained = self._lender.trained(leases[name], header.report)
                self._ledger.record(name, trained, schedule.parts)
                if header.weight and outcome.sync is not None:
                    self._ledger.carry(name, schedule.part(outcome.sync), header.offered)
