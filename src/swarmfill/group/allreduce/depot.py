"""An owner's side of the deposits: the stripes that it keeps, and those that a sum takes.

A hopeful plan takes whatever a member has deposited in each of its open slots.
So it does not wait for a member that is still receiving the last total. If that member then commits
something else, the marks do not cancel, and the next plan takes only what has been committed.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Generic, TypeVar

from swarmfill.errors import ProtocolError
from swarmfill.group.events import MAX_DEPOSITS
from swarmfill.group.exchange import Dispatch, Exchange, Term, lifted
from swarmfill.group.messages import Crate, Manifest

T = TypeVar("T")
"""A stripe's values."""


def check(manifest: Manifest, unit_bytes: int, most_bytes: int) -> None:
    """Raises `ProtocolError`, since memory is set aside for what it lists."""
    crates, listed = manifest.crates, set[tuple[int, int]]()
    for crate in crates:
        is_cut = not (crate.offer_bytes % unit_bytes or crate.stripe_bytes % unit_bytes)
        is_inside = max(crate.stripes) * crate.stripe_bytes < crate.offer_bytes <= most_bytes
        if not (is_cut and is_inside and crate.stripe_bytes == crates[0].stripe_bytes):
            raise ProtocolError("a manifest lists stripes that no offer has")
        listed.update((crate.ticket, stripe) for stripe in crate.stripes)
    is_once = len(listed) == sum(len(crate.stripes) for crate in crates)
    if not is_once or len({crate.ticket for crate in crates}) > MAX_DEPOSITS:
        raise ProtocolError("a manifest lists a stripe twice, or too many deposits")


class Stock(Generic[T]):
    """What has come on the streams of one sender's key."""

    def __init__(self, run: bytes, key: bytes) -> None:
        self.run, self.manifest = run, Manifest(key, 0, (), {})
        self._crates: dict[int, tuple[Crate, dict[int, T]]] = {}
        """By sink, with the stripes that have landed."""
        self._last_sink = 0

    def relist(self, manifest: Manifest) -> tuple[list[Crate], list[int]]:
        """Returns the crates that are now to be expected, and the sinks that are to be closed."""
        if manifest.serial <= self.manifest.serial:
            return [], []
        self.manifest, listed = manifest, {crate.sink: crate for crate in manifest.crates}
        closed = [sink for sink in self._crates if sink not in listed]
        opened = [listed[sink] for sink in sorted(listed) if sink > self._last_sink]
        for sink in closed:
            del self._crates[sink]
        self._crates |= {crate.sink: (crate, {}) for crate in opened}
        self._last_sink = max((self._last_sink, *listed))
        return opened, closed

    def land(self, sink: int, stripe: int, values: T) -> None:
        if sink in self._crates:
            self._crates[sink][1][stripe] = values

    def ticket(self, exchange: Exchange, slot: int) -> int | None:
        """Of the sender's offer in that slot. 0 for none, and None until known."""
        manifest, plan = self.manifest, exchange.plan
        if self.run != exchange.run:
            return None
        if manifest.round == plan.round and 0 <= slot - plan.first_slot < len(manifest.drawn):
            return manifest.drawn[slot - plan.first_slot]
        return manifest.sure.get(slot) if plan.is_hopeful else None

    def crates(self, ticket: int) -> Iterator[tuple[Crate, Mapping[int, T]]]:
        return (each for each in self._crates.values() if each[0].ticket == ticket)


class Intake:
    """What the sum of one slot has yet to take from the deposits, this member's own among them."""

    def __init__(self, exchange: Exchange, slot: int) -> None:
        self._slot, self._duties = slot, exchange.duties
        self._own: Term | None = None
        self.has_own = False
        """It knows what this member gives, if anything. Nothing can be added before."""
        self._lacking = defaultdict[str, set[int]](set)
        for stripe, duty in enumerate(exchange.duties):
            for name in duty.depositors:
                self._lacking[name].add(stripe)
        self.take_own(exchange, None)

    def own_term(self, stripe: int) -> Term | None:
        start, stop = self._duties[stripe][:2]
        return (self._own[0][start:stop], self._own[1]) if self._own else None

    def take_own(self, exchange: Exchange, dispatch: Dispatch | None) -> None:
        plan, slot = exchange.plan, self._slot
        if self.has_own:
            return
        if not exchange.is_awaiting and (slot in plan.slots or not exchange.contribution):
            self._own, self.has_own = exchange.committed(slot), True
        elif plan.is_hopeful and dispatch:
            for each in dispatch.deposits:
                if each.slot == slot and each.is_sure and len(each.payload) == plan.offer_bytes:
                    self._own, self.has_own = exchange.term_of(each), True

    def take(
        self, exchange: Exchange, stocks: Mapping[str, Stock[T]]
    ) -> Iterator[tuple[int, str, tuple[T, float] | None]]:
        """Each of the sum's stripes that has come, with its sender, and its values and weight."""
        cut = exchange.plan.offer_bytes, self._duties[0].stop
        for name, lacking in [*self._lacking.items()]:
            stock = stocks.get(name)
            if not stock or (ticket := stock.ticket(exchange, self._slot)) is None:
                continue
            if not ticket:
                yield from ((stripe, name, None) for stripe in sorted(lacking))
                lacking.clear()
            for crate, landed in stock.crates(ticket):
                if (crate.offer_bytes, crate.stripe_bytes) == cut:
                    weight = lifted(crate.weight, exchange.lift)
                    for stripe in sorted(lacking.intersection(landed)):
                        lacking.remove(stripe)
                        yield stripe, name, (landed[stripe], weight)
            if not lacking:
                del self._lacking[name]
