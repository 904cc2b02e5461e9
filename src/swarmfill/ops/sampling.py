"""A pull that only measures: it takes each shard at whatever step a donor has, and keeps none.

So it needs no vote and no room beyond the donors' usual pools, and no trainer waits for it.
"""

from __future__ import annotations

import mmap
from array import array
from collections.abc import Callable, Collection
from typing import cast

from swarmfill import _native
from swarmfill.transfer.division import Shape
from swarmfill.transfer.fetch.join import Calls, Join, Target, Task
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.roster import Line, Member, Terms
from swarmfill.transfer.serve.shared import NO_RESERVE

_LOST_S = 3.0
"""Time enough to dial a donor again whose connection has only broken."""


class _Scratch:
    """As much of a `Target` as it takes to receive. Only the pages that are written take memory."""

    def sink(self, number: int, left: array[int]) -> _native.Sink:
        each = max(left, default=0)
        flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | NO_RESERVE
        memory = _native.Memory([memoryview(mmap.mmap(-1, sum(left) + 1, flags))], True)
        return _native.Sink(number, [(memory, n * each, size) for n, size in enumerate(left)], left)


class Sampling(Join):
    """Only the members with these `names` send, so that the rate is that of their links."""

    def __init__(
        self, terms: Terms, dial: Callable[[str], Line], names: Collection[str], now: float
    ) -> None:
        super().__init__(terms, dial, cast(Target, _Scratch()), Calls(), now)
        self._names, self._heard_at = names, now

    def curve(self, most_s: float, most_bytes: int) -> Task[tuple[list[tuple[float, int]], int]]:
        """The bytes that had come by each time since the start, and the size of the state."""
        began = self.now
        while not (opened := [m.opened for m in self.roster.donors if m.opened]):
            yield from self._wait()
        whole = Shape(opened[0].layout, (0, opened[0].state_bytes))
        ledger = Ledger(Shape(whole.layout, (0, *whole.sizes)), 0)  # Each shard is a bundle.
        self._stage(ledger)
        yield from self._attach()
        curve = [(self.now - began, 0)]
        while not ledger.landed and curve[-1][1] < most_bytes:
            yield from self._wait()
            if (have := whole.nbytes - sum(ledger.left)) > curve[-1][1]:
                curve.append((self.now - began, have))
                if curve[-1][0] - curve[1][0] > most_s:
                    break
        return curve[1:] or curve, whole.nbytes

    def _review(self) -> None:
        """Others that answer are no reason to wait, since they may not send."""
        sessions = [self.roster.members.get(at) for at in self.roster.terms.neighbors]
        if not self._planner or any(each and each.promising for each in sessions):
            self._heard_at = self.now
        elif self.now - self._heard_at > _LOST_S:
            raise self._refusal("it was lost during the sample")
        super()._review()

    def _may_supply(self, member: Member) -> bool:
        return super()._may_supply(member) and member.name in self._names
