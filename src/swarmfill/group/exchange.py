"""One member's part in a sum in stripes, as the node hands it to its driver."""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.group.events import Contribute, Deposit, Reduction
from swarmfill.group.log.records import Member
from swarmfill.group.messages import StripePlan

HEAVIEST = 2.0**24
"""The cap on lifted weights. They are scaled to about 1, so they can drift far before it."""
KEPT_STEPS, _KEPT_BYTES = 16, 512 << 20
ROOMY = 3
"""Times the needed rate. A slower link is tight. See journal/slow-links-at-scale.md."""
SERIES_S = 20.0
"""After so long a pause a new series begins, and after twice that the sums of the old are freed."""
Term = tuple[memoryview, float]
"""Values with their weight."""


def is_kept(steps: int, size_bytes: int) -> bool:
    """Whether owners keep the totals of so many decided steps queued for a late receiver."""
    return steps <= 1 or (steps <= KEPT_STEPS and size_bytes <= _KEPT_BYTES)


def lifted(weight: float, lift: int) -> float:
    """A weight that reaches the cap has the round begun again."""
    return min(math.ldexp(weight, lift), HEAVIEST) if lift else weight


class Duty(NamedTuple):
    """One member's part in one stripe."""

    start: int
    stop: int
    parent: str | None
    feeders: tuple[str, ...]
    """Whose values it adds to its own."""
    followers: tuple[str, ...]
    """Who gets the total from it."""
    depositors: tuple[str, ...] = ()
    """The feeders whose values come as deposits, since they add nothing to them."""


class Exchange(NamedTuple):
    """What the driver is to carry out, for as long as the node names it."""

    run: bytes
    plan: StripePlan
    reduction: Reduction
    duties: tuple[Duty, ...]
    """In the sum of each slot that has none of the `earlier`."""
    contribution: Contribute | None
    members: dict[str, Member]
    peers: dict[str, Member]
    """Those that it sends to or hears from."""
    me: Member
    owners: frozenset[str]
    step: int
    """The step on which the gradients were computed."""
    renewed: frozenset[str] = frozenset()
    """The peers to which it opens new streams."""
    lift: int = 0
    """The view's. The deposits' weights have yet to be lifted."""
    is_awaiting: bool = False
    """Its trainer has yet to commit."""
    tight: frozenset[str] = frozenset()
    """Those that own nothing, and whose links have little room."""
    earlier: tuple[tuple[int, tuple[Duty, ...]], ...] = ()
    """Its duties under each of the plan's earlier deals, with the slot at which that stops."""

    def duties_in(self, slot: int) -> tuple[Duty, ...]:
        return next((duties for stop, duties in self.earlier if slot < stop), self.duties)

    def for_slot(self, slot: int) -> Exchange:
        return self._replace(duties=self.duties_in(slot), earlier=()) if self.earlier else self

    def is_same_sum(self, other: Exchange) -> bool:
        return (self.run, self.me, self.plan) == (other.run, other.me, other.plan)

    def committed(self, slot: int) -> Term | None:
        """What this member has given for one of the plan's slots."""
        if not ((own := self.contribution) and own.slots):
            return (memoryview(own.payload), own.weight) if own else None
        offer = own.offers[slot - own.slots.first]
        return self.term_of(offer) if offer else None

    def term_of(self, offer: Deposit) -> Term:
        return memoryview(offer.payload), lifted(offer.weight, self.lift)


class Routes(NamedTuple):
    """Where the stripes of a member's offers go."""

    offer_bytes: int
    stripe_bytes: int
    owners: Mapping[Member, tuple[int, ...]]
    """With the stripes that each takes, those with the most first."""
    is_owner: bool
    earlier: tuple[tuple[int, Mapping[Member, tuple[int, ...]]], ...] = ()
    """The `owners` under each earlier deal, with the slot at which that stops."""

    @property
    def takers(self) -> dict[Member, int]:
        """The owners under any deal, with the most stripes that each takes."""
        found = dict[Member, int]()
        for owners in (*(each for _, each in self.earlier), self.owners):
            found |= {to: max(len(own), found.get(to, 0)) for to, own in owners.items()}
        return found

    def taken(self, by: Member, slot: int) -> tuple[int, ...]:
        return next((each for stop, each in self.earlier if slot < stop), self.owners).get(by, ())


class Dispatch(NamedTuple):
    """What the owners are to hold of one member's deposits. The driver looks after each poll."""

    run: bytes
    me: Member
    routes: Routes
    deposits: tuple[Deposit, ...]
    """In the order in which they are needed."""
    round: int = -1
    drawn: tuple[int, ...] = ()
    """These two are as `Manifest` has them. They are left out while the owners can tell."""
    settled: int = 0

    def is_same(self, other: Dispatch | None) -> bool:
        """Without comparing any payload."""
        if not other or self._replace(deposits=()) != other._replace(deposits=()):
            return False
        return [each.ticket for each in self.deposits] == [each.ticket for each in other.deposits]
