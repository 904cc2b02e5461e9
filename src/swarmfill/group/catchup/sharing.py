"""Learners that are near each other fetch each slice of an update from the members only once.

Every slice ranks them in one order. A learner asks the first that is ahead of itself, which answers
as soon as it has the slice, and the first of all asks the members. So no requests form a circle,
even while the learners know different peers. See journal/swarm.md.

Such fixed roles make everybody wait for the slowest link. So in a large crowd only a few do that,
and the rest fetch from whichever of their neighbors have the update. See journal/one-wave.md.
"""

from __future__ import annotations

import math
from collections.abc import Collection, Iterable

from swarmfill.bulk.rendezvous import affinity, priority
from swarmfill.group.context import Context

_FIRST_REST_S, _LONGEST_REST_S = 2.0, 600.0
_STAR_PEERS = 16
"""With so few peers, all of them share the slices."""
_CORE = 3
"""Otherwise the first so many do. If they fail each other, the members send so many copies."""
_ELDERS, _NEIGHBORS = 2, 7
"""Of a learner's neighbors, so many come before it, so that each has a way to the first."""
_ORPHANED_S, _STARVED_S = 2.0, 15.0
"""A learner that gets nothing turns to the members after so long, without such a way and with it.
If many did so for a mere delay, the members' links would make it longer."""


class Sharers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.addresses: frozenset[str] = frozenset()
        self._far: frozenset[str] = frozenset()
        self._star: frozenset[str] = frozenset()
        self.neighbors: list[str] = []
        """Whom it asks in place of the members, in order. Empty if it shares slices instead."""
        self._ahead: dict[int, list[str]] = {}
        """By slice: the peers that come before this learner."""
        self._rests: dict[str, tuple[float, float]] = {}
        """Of each peer that has been late: until when it is not asked, and for how long that is."""
        self.met: set[str] = set()
        """The peers that have ever answered."""
        self._is_wary = False
        """One has been late that never did. Behind NAT none can, and a wait for each adds up."""

    def replace(self, addresses: Iterable[str], far: Iterable[str] = ()) -> None:
        new = frozenset(addresses) - {self._context.me.address}, frozenset(far)
        if new != (self.addresses, self._far):
            (self.addresses, self._far), self._ahead = new, {}
            self._take_place()

    @property
    def is_crowd(self) -> bool:
        return len(self.addresses) > _STAR_PEERS

    @property
    def strangers(self) -> frozenset[str]:
        """The peers that are asked for nothing until they have answered a ping."""
        return self._star - self.met if self._is_wary else frozenset()

    def _take_place(self) -> None:
        own, self._star, self.neighbors = self._context.me.address, self.addresses, []
        if not self.is_crowd:
            return
        order = sorted((own, *self.addresses), key=lambda each: priority(each, 0))
        if (place := order.index(own)) < _CORE:
            self._star = frozenset(order[:_CORE]) - {own}
            return
        liked = sorted(self.addresses, key=lambda each: (each in self._far, -affinity(own, each)))
        elders = sorted(order[:place], key=lambda each: -affinity(own, each))
        self._star, self.neighbors = frozenset(), [*dict.fromkeys((*elders[:_ELDERS], *liked))]

    def patience_s(self, lacking: Collection[str]) -> float:
        """For how long its neighbors may bring it nothing. The `lacking` came after its step."""
        peers = self._context.peers
        elders = filter(None, map(peers.table.get, {*self.neighbors[:_ELDERS]} - {*lacking}))
        has_way = any(peers.reachable(each) and each.state.index >= 0 for each in elders)
        return _STARVED_S if has_way else _ORPHANED_S

    def suppliers(self) -> list[str]:
        """One that is silent is still watched, for its return."""
        peers, found, spare = self._context.peers, [], _NEIGHBORS
        for address in self.neighbors[: 2 * _NEIGHBORS]:
            found.append(address)
            spare -= address not in peers.table or peers.reachable(peers.table[address])
            if not spare:
                break
        return found

    def first(self, number: int, passed: Collection[str]) -> str | None:
        """Whom to ask for that slice of an update. None stands for the members."""
        if number not in self._ahead:
            ranks = {each: priority(each, number) for each in self._star}
            own = priority(self._context.me.address, number)
            ahead = (each for each, rank in ranks.items() if rank > own)
            self._ahead[number] = sorted(ahead, key=lambda each: -ranks[each])
        usable = (a for a in self._ahead[number] if a not in passed and self.is_usable(a))
        return next(usable, None)

    def is_usable(self, address: str) -> bool:
        peer = self._context.peers.table.get(address)
        if (peer and (peer.refused or peer.foreign)) or (
            self.is_crowd and address not in self._star
        ):
            return False
        if self._is_wary and address not in self.met:
            return False
        return self._context.clock.now >= self._rests.get(address, (-math.inf, 0.0))[0]

    def was_late(self, address: str) -> None:
        """Each rest is twice as long as the last."""
        self._is_wary |= address not in self.met
        until, rest_s = self._rests.get(address, (-math.inf, _FIRST_REST_S / 2))
        if (now := self._context.clock.now) >= until:
            rest_s = min(2 * rest_s, _LONGEST_REST_S)
            self._rests[address] = now + rest_s, rest_s

    def was_wrong(self, address: str) -> None:
        self._rests[address] = self._context.clock.now + _LONGEST_REST_S, _LONGEST_REST_S
