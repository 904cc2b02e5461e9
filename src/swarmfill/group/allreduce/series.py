"""The sums that a member has open: one for each slot, which may be ahead of the log.

Plans form a series while each is for the slots after those of the last, and leaves the open slots
the roles that they began with. A slot's sum belongs to the series and not to a step. So it goes on
while earlier steps are decided and applied, and a step only gathers the totals of its slots.
See journal/sums-ahead-of-the-log.md and journal/fixed-roles.md.

Nothing is safe or unsafe here. The leader checks a step's total against its commits, however long
ago its slots were summed.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterator
from typing import Generic, Protocol, TypeVar

from swarmfill.group.allreduce.stripes import Awaited, Circuit
from swarmfill.group.exchange import Duty, Exchange

_Duties = tuple[Duty, ...]


class Job(Protocol):
    @property
    def circuit(self) -> Circuit: ...


J = TypeVar("J", bound=Job)


class Series(Generic[J]):
    def __init__(self, exchange: Exchange) -> None:
        self.exchange = exchange
        """The latest. Its step may have been decided."""
        self.jobs: dict[int, J] = {}
        """By slot, in order."""

    def goes_on_in(self, exchange: Exchange) -> bool:
        last, plan = self.exchange, exchange.plan
        is_same = (last.run, last.me, last.plan.series) == (exchange.run, exchange.me, plan.series)
        is_alike = all(_are_alike(*pair) for pair in self._duties(exchange).values())
        return is_same and is_alike and plan.first_slot >= last.plan.first_slot

    def follow(self, exchange: Exchange, begin: Callable[[int], J]) -> list[J]:
        """Opens the sums that its plan allows. Returns those that are over."""
        before = self.jobs
        for slot, (old, new) in self._duties(exchange).items():
            if old != new:
                before[slot].circuit.follow(new)
        self.exchange = exchange
        self.jobs = {n: before.pop(n, None) or begin(n) for n in exchange.plan.open_slots}
        return [*before.values()]

    def _duties(self, exchange: Exchange) -> dict[int, tuple[_Duties, _Duties]]:
        """For each sum that would go on: as they are, and as that exchange has them."""
        slots = (slot for slot in self.jobs if slot in exchange.plan.open_slots)
        return {slot: (self.exchange.duties_in(slot), exchange.duties_in(slot)) for slot in slots}

    @property
    def is_lasting(self) -> bool:
        """Some of its sums go on after their step. Otherwise the next can as well open anew."""
        return self.exchange.plan.ahead > 0

    @property
    def due(self) -> list[J]:
        """Those of the step."""
        return [self.jobs[slot] for slot in self.exchange.plan.slots]

    @property
    def awaited(self) -> Awaited:
        """For the step."""
        each = [job.circuit.awaited for job in self.due]
        terms = dict.fromkeys(name for awaited in each for name in awaited.terms)
        totals = dict.fromkeys(name for awaited in each for name in awaited.totals)
        return Awaited((*terms,), (*totals,))

    def travelling(self) -> Iterator[J]:
        """Those to add for, the most urgent first.

        A new series has cold edges and may soon end, so the sums of its first step go alone.
        """
        is_first = not self.exchange.plan.began and not all(j.circuit.complete for j in self.due)
        jobs = self.due if is_first else self.jobs.values()
        return itertools.dropwhile(lambda job: job.circuit.complete, jobs)


def _are_alike(old: _Duties, new: _Duties) -> bool:
    return old is new or _trees(old) == _trees(new)


def _trees(duties: _Duties) -> object:
    """Without the members that only deposit and receive."""
    return [(*d[:3], {*d.feeders} - {*d.depositors}) for d in duties]
