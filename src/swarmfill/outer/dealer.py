"""The sampler's part in each step of the group, under streaming DiLoCo. It runs in `apply`."""

from __future__ import annotations

from collections.abc import Mapping
from time import monotonic
from typing import Any, NamedTuple

from swarmfill.data.hands import trusting
from swarmfill.data.leases import Lease
from swarmfill.data.ledger import Ledger
from swarmfill.data.lending import Carried, Lender
from swarmfill.data.sampler import Sampler
from swarmfill.outer.header import Header
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.schedule import Schedule
from swarmfill.updates.results import Update

MOST_ROUNDS_OWED = 8
"""A worker that has missed one part's syncs for so many of its rounds starts again."""
_LAG_S, _MOST_LAGGING = 5.0, 4
"""How long an absence must last to count as lag, and how many workers are named.

A dead worker is removed sooner, so that its batches can still be blamed for the death.
"""


class Hand(NamedTuple):
    """One worker's lease of batches, and the workers that it sees lagging."""

    lease: Lease
    lagging: tuple[str, ...]
    """Some holders that have long been absent, by this worker's clock."""


class Dealer:
    def __init__(self, sampler: Sampler, lender: Lender, schedule: Schedule) -> None:
        self._sampler, self._lender, self._schedule = sampler, lender, schedule
        self._absent_at: dict[str, float] = {}
        """Not replicated. It reaches the state only through a header."""

    @property
    def is_done(self) -> bool:
        return self._sampler.done

    @property
    def state(self) -> dict[str, Any]:
        return self._sampler.state

    def hand(self, name: str) -> Hand:
        lagging = [each for each, at in self._absent_at.items() if monotonic() - at > _LAG_S]
        if (lease := self._lender.lease(name)) != Lease():
            lease = lease._replace(used=self._lender.used())
        return Hand(lease, tuple(lagging[:_MOST_LAGGING]))

    def deal(self, update: Update, outcome: Outcome) -> bool:
        """Settles and renews the leases. Returns whether all training is done and synced."""
        lender, schedule, headers = self._lender, self._schedule, outcome.headers
        working = {name: header for name, header in headers.items() if not header.hung}
        hung = headers.keys() - working.keys()
        offered = {
            schedule.part(sync.number): {name: each.offered for name, each in sync.counted.items()}
            for sync in outcome.syncs
        }
        with lender.changing() as (pool, accounts):
            void = {
                n
                for n, h in headers.items()
                if h.void is not None and n in accounts and h.void == accounts[n].number
            }
            lender.settle(
                update,
                {name: header.report for name, header in headers.items()},
                ending=void | self._overdue(update, headers, hung, accounts),
                hung=hung,
                ruined={name for name in void if headers[name].spoiled},
                held=outcome.held,
                doubted=(doubted := outcome.memory.held),
                sync=Carried(schedule.parts, offered),
            )
            # Each asks for its own `overlap`, but they are served alike.
            least = max((header.lead for header in working.values()), default=0)
            has_held = doubted or any(span.record.held for span in pool.quarantine)
            screen = outcome.memory.checkers if has_held else trusting
            # A joiner gets its lease with its rank, one step before its first header.
            names = dict.fromkeys((*working, *(update.arrived if least else ())))
            lender.lend(update, names, least, least + least // 2, screen)
        return self.is_done and {header.pending for header in working.values()} == {False}

    def _overdue(
        self,
        update: Update,
        headers: Mapping[str, Header],
        hung: set[str],
        accounts: Ledger,
    ) -> set[str]:
        """The holders whose leases end although they are still members."""
        absent = [name for name in update.absent if name in accounts]
        self._absent_at = {name: self._absent_at.get(name, monotonic()) for name in absent}
        lagging = {n for each in headers.values() for n in each.lagging if n in self._absent_at}
        most = MOST_ROUNDS_OWED * self._schedule.inner_steps
        overdue = accounts.far_behind(most)
        # A trainer that only pauses or lags keeps its batches, unless one with none may read them.
        counts = accounts.counts_ahead() if hung or lagging else {}
        if idle := [n for n in headers if counts.get(n) == 0 and n not in hung]:
            slow = (name for name in hung | lagging if name in accounts)
            overdue |= {name for name in slow if self._lender.could_take(idle, accounts[name])}
        return overdue
