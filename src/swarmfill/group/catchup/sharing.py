"""Learners that are near each other fetch each slice of an update from the members only once.

Every slice ranks them in one order. A learner asks one that is ahead of itself, which answers as
soon as it has the slice, and the first of all asks the members. So no requests form a circle, even
while the learners know different peers. See journal/swarm.md and journal/one-wave.md.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Iterable

from swarmfill.bulk.rendezvous import priority
from swarmfill.group.context import Context

_FIRST_REST_S, _LONGEST_REST_S = 2.0, 600.0
_SLOW_S = 20.0
"""For so long a peer whose piece was late comes after the others."""
_STAR_PEERS = 16
"""Up to so many all ask the first, since a further hop would cost them more than it saves."""


def sources(own: str, peers: Collection[str], far: Collection[str], number: int) -> list[str]:
    """The peers that are ahead of this learner for that slice, in the order in which it asks them.

    It chooses its parent by a hash of the two, so few links change when a learner comes or goes.
    """
    ranks, own_rank = {each: priority(each, number) for each in peers}, priority(own, number)
    ahead = sorted((each for each in peers if ranks[each] > own_rank), key=lambda n: -ranks[n])
    if len(peers) <= _STAR_PEERS:
        return ahead
    return sorted(ahead, key=lambda each: (each in far, -priority(own + each, number)))


class Sharers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.addresses: frozenset[str] = frozenset()
        self._far: frozenset[str] = frozenset()
        self._ahead: dict[int, list[str]] = {}
        """By slice: the peers that come before this learner."""
        self._slow_at: dict[str, float] = {}
        """When a piece from each peer was last late."""
        self._rests: dict[str, tuple[float, float]] = {}
        """Of each peer that has been late: until when it is not asked, and for how long that is."""

    @property
    def is_tree(self) -> bool:
        """Whether a slice takes several hops, so that most late peers only wait for another."""
        return len(self.addresses) > _STAR_PEERS

    def replace(self, addresses: Iterable[str], far: Iterable[str] = ()) -> None:
        new = frozenset(addresses) - {self._context.me.address}, frozenset(far)
        if new != (self.addresses, self._far):
            (self.addresses, self._far), self._ahead = new, {}

    def first(self, number: int, passed: Collection[str]) -> str | None:
        """Whom to ask for that slice of an update. None stands for the members."""
        if number not in self._ahead:
            self._ahead[number] = sources(self._context.me.address, self.addresses, self._far, number)
        usable = (a for a in self._ahead[number] if a not in passed and self.is_usable(a))
        calm_at = self._context.clock.now - _SLOW_S
        return min(usable, key=lambda a: max(self._slow_at.get(a, calm_at), calm_at), default=None)

    def is_usable(self, address: str) -> bool:
        peer = self._context.peers.table.get(address)
        if peer and (peer.refused or peer.foreign):
            return False
        return self._context.clock.now >= self._rests.get(address, (-math.inf, 0.0))[0]

    def was_slow(self, address: str) -> None:
        """Any other peer is asked before it, but the members are not."""
        self._slow_at[address] = self._context.clock.now

    def was_late(self, address: str) -> None:
        """Each rest is twice as long as the last."""
        until, rest_s = self._rests.get(address, (-math.inf, _FIRST_REST_S / 2))
        if (now := self._context.clock.now) >= until:
            rest_s = min(2 * rest_s, _LONGEST_REST_S)
            self._rests[address] = now + rest_s, rest_s

    def was_wrong(self, address: str) -> None:
        self._rests[address] = self._context.clock.now + _LONGEST_REST_S, _LONGEST_REST_S
