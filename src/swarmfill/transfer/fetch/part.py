"""A pull of one part group into spare memory, from any worker that holds it. Pure.

The holder may be a member, a standby, a joiner or a worker that is damaged elsewhere. Nobody
vouches for the copy: the caller knows the root that it must have.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import NamedTuple

from swarmfill.transfer.fetch.join import Calls, Join, Target, Task, outside
from swarmfill.transfer.fetch.ledger import Ledger
from swarmfill.transfer.fetch.roster import Line, Member, Terms

_BRIEF_S = 1.5
"""A longer pull reports its progress, and the caller then lets the group go on without it."""


class Fetched(NamedTuple):
    root: bytes
    step: int
    """A step at which the holders had these bytes. It may be ahead of the caller's."""
    sources: frozenset[str]


class PartPull(Join):
    def __init__(
        self, terms: Terms, dial: Callable[[str], Line], target: Target, calls: Calls, now: float
    ) -> None:
        super().__init__(terms._replace(any_holder=True), dial, target, calls, now)
        self._shards = range(0)
        self._held_at = now
        """When some worker last offered the part group."""

    def fetch(self, part_group: int, version: int) -> Task[Fetched]:
        """Fetches a part group in this version or a later one, skipping unchanged blocks.

        Raises `JoinRefused`.
        """
        target, began = self._target, self.now
        shape = yield from outside(lambda: target.open(None, False))
        self._shards = shape.shards[part_group]
        own = yield from outside(lambda: target.own_hashes(self._shards))
        ledger = Ledger(shape, version)
        ledger.presume()
        ledger.discard(part_group)
        self._stage(ledger).theirs = own
        yield from self._attach()
        self.changed = False
        while not ledger.landed:
            yield from self._wait()
            if self.now - began > _BRIEF_S:
                yield from self._report(done=False)
        yield from self._report(done=True)
        roots = yield from outside(lambda: target.roots(None, [part_group]))
        return Fetched(roots[part_group], ledger.held[part_group], ledger.sources[part_group])

    def _may_supply(self, member: Member) -> bool:
        position = member.position
        has_it = position is not None and (position.lacking or frozenset()).isdisjoint(self._shards)
        return has_it and member.name not in self.roster.shunned and super()._may_supply(member)

    def _review(self) -> None:
        """Gives up if no worker holds a copy: at once if all have answered, or else later."""
        roster, now = self.roster, self.now
        if not self._planner or self._ledger.landed:
            return
        if holders := [each for each in roster.open if self._may_supply(each)]:
            self._held_at = roster.served_at = now
            self._make_room(self._planner, holders)
            super()._review()
            return
        answered = all(each.has_answered for each in roster.members.values())
        if (answered and roster.is_exhausted(now)) or now - self._held_at > self.patience_s:
            raise self._refusal("no worker that can be dialled holds a sound copy")
