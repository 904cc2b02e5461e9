"""Learners that are near each other fetch each slice of an update from the members only once.

Every slice ranks them in one order. A learner asks the first that is ahead of itself, which answers
as soon as it has the slice, and the first of all asks the members. So no requests form a circle,
even while the learners know different peers. See journal/swarm.md.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Iterable

from swarmfill.bulk.rendezvous import priority
from swarmfill.group.context import Context

_FIRST_REST_S, _LONGEST_REST_S = 2.0, 600.0
_STAR_PEERS = 16
"""With more peers a learner asks its own region first, so that a slice enters each region once.
With fewer, that further hop costs more than it saves. See journal/lone-founder.md."""


class Sharers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.addresses: frozenset[str] = frozenset()
        self._far: frozenset[str] = frozenset()
        self._ahead: dict[int, list[str]] = {}
        """By slice: the peers that come before this learner."""
        self._rests: dict[str, tuple[float, float]] = {}
        """Of each peer that has been late: until when it is not asked, and for how long that is."""

    def replace(self, addresses: Iterable[str], far: Iterable[str] = ()) -> None:
        new = frozenset(addresses) - {self._context.me.address}, frozenset(far)
        if new != (self.addresses, self._far):
            (self.addresses, self._far), self._ahead = new, {}

    def first(self, number: int, passed: Collection[str]) -> str | None:
        """Whom to ask for that slice of an update. None stands for the members."""
        if number not in self._ahead:
            ranks = {each: priority(each, number) for each in self.addresses}
            own = priority(self._context.me.address, number)
            ahead = (each for each, rank in ranks.items() if rank > own)
            far = self._far if len(self.addresses) > _STAR_PEERS else ()
            self._ahead[number] = sorted(ahead, key=lambda each: (each in far, -ranks[each]))
        usable = (a for a in self._ahead[number] if a not in passed and self.is_usable(a))
        return next(usable, None)

    def is_usable(self, address: str) -> bool:
        peer = self._context.peers.table.get(address)
        if peer and (peer.refused or peer.foreign):
            return False
        return self._context.clock.now >= self._rests.get(address, (-math.inf, 0.0))[0]

    def was_late(self, address: str) -> None:
        """Each rest is twice as long as the last."""
        until, rest_s = self._rests.get(address, (-math.inf, _FIRST_REST_S / 2))
        if (now := self._context.clock.now) >= until:
            rest_s = min(2 * rest_s, _LONGEST_REST_S)
            self._rests[address] = now + rest_s, rest_s

    def was_wrong(self, address: str) -> None:
        self._rests[address] = self._context.clock.now + _LONGEST_REST_S, _LONGEST_REST_S
