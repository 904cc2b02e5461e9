"""A member's offers on their way to their owners, which they reach ahead of any plan.

Each stripe of an offer travels once. A new plan sends only those whose owner it has changed. The
sender alone decides what an owner keeps, and lists that in each `Manifest`, so the two cannot
disagree for long. See journal/offers-travel-once.md.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Collection

from swarmfill.group.events import Contribute, Shipped
from swarmfill.group.exchange import Dispatch, Routes
from swarmfill.group.log.records import Member
from swarmfill.group.messages import MAX_CRATES, Crate, Manifest, StripePlan


def drawn(entered: Contribute | None, plan: StripePlan | None) -> tuple[int, ...]:
    """As `Dispatch` has it."""
    offers = entered.offers if entered else ()
    is_plain = not plan or plan.is_hopeful
    if is_plain and all(each and each.is_sure for each in offers):
        return ()
    return tuple(each.ticket if each else 0 for each in offers)


class Consignment:
    """What one owner has been sent on the streams of one key."""

    def __init__(self, key: bytes) -> None:
        self.manifest = Manifest(key, 0, (), {})
        self._sinks = itertools.count(1)

    def update(self, dispatch: Dispatch, to: Member) -> tuple[list[Crate], bool]:
        """Returns the crates to send, and whether the owner must hear of the new manifest at once.

        It keeps stripes that it no longer owns, since a later plan may give them back.
        """
        before, routes, wanted = self.manifest, dispatch.routes, to in dispatch.routes.takers
        deposits = [each for each in dispatch.deposits if len(each.payload) == routes.offer_bytes]
        sent = {each.ticket: set[int]() for each in deposits if wanted}
        kept = [c for c in before.crates if c.ticket in sent and _is_cut_by(c, routes)]
        kept = kept if len(kept) + len(deposits) <= MAX_CRATES else []
        for crate in kept:
            sent[crate.ticket].update(crate.stripes)
        cut = routes.offer_bytes, routes.stripe_bytes
        new = [
            Crate(next(self._sinks), each.ticket, each.weight, *cut, tuple(sorted(lacking)))
            for each in deposits
            if (lacking := {*routes.taken(to, each.slot)}.difference(sent.get(each.ticket, ())))
        ]
        certain = (each for each in deposits if each.is_sure or each.slot < dispatch.settled)
        sure = {each.slot: each.ticket for each in certain if wanted}
        said = (dispatch.round, dispatch.drawn, dispatch.settled) if wanted else (-1, (), 0)
        self.manifest = Manifest(before.key, before.serial + 1, (*kept, *new), sure, *said)
        return new, bool(new or (said[1] and said[:2] != (before.round, before.drawn)))


class Departures:
    """Times the deposits' way out, which tells the trainer how many its uplink can carry."""

    def __init__(self) -> None:
        self._began_at: dict[int, float] = {}
        """By ticket, for those that have yet to leave."""
        self._last_ticket, self._left_at = 0, -math.inf

    @property
    def are_awaited(self) -> bool:
        return bool(self._began_at)

    def begin(self, dispatch: Dispatch, now: float) -> None:
        tickets = [each.ticket for each in dispatch.deposits]
        waiting = (n for n in tickets if n in self._began_at or n > self._last_ticket)
        self._began_at = {ticket: self._began_at.get(ticket, now) for ticket in waiting}
        self._last_ticket = max((self._last_ticket, *tickets))

    def look(self, dispatch: Dispatch | None, unsent: Collection[int], now: float) -> list[Shipped]:
        """`unsent` has the tickets of which some stripe is still to be sent."""
        found = []
        for each in dispatch.deposits if dispatch else ():
            if each.ticket in self._began_at and each.ticket not in unsent:
                began_at, self._left_at = max(self._began_at.pop(each.ticket), self._left_at), now
                found.append(Shipped(each.slot, each.ticket, now - began_at))
        return found


def _is_cut_by(crate: Crate, routes: Routes) -> bool:
    return (crate.offer_bytes, crate.stripe_bytes) == (routes.offer_bytes, routes.stripe_bytes)
