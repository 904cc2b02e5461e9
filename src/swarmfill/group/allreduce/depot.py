"""An owner's side of the deposits: the stripes that it keeps, and those that a sum takes.

A hopeful plan takes whatever a member has deposited in the slots of the owner's own offers.
So it does not wait for a member that is still receiving the last total. If that member then commits
something else, the marks do not cancel, and the next plan takes only what has been committed.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import Generic, TypeVar

from swarmfill.errors import ProtocolError
from swarmfill.group.events import MAX_DEPOSITS
from swarmfill.group.exchange import Exchange, lifted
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

    def ticket(self, exchange: Exchange, place: int) -> int | None:
        """Of the offer at that place in the sender's gradient. 0 for none, and None until known."""
        manifest, plan, own = self.manifest, exchange.plan, exchange.contribution
        if self.run != exchange.run:
            return None
        if manifest.round == plan.round and place < len(manifest.drawn):
            return manifest.drawn[place]
        slots = own.slots if own and plan.is_hopeful else None
        return manifest.sure.get(slots.first + place) if slots else None

    def crates(self, ticket: int) -> Iterator[tuple[Crate, Mapping[int, T]]]:
        return (each for each in self._crates.values() if each[0].ticket == ticket)


class Intake:
    """The stripes that one sum has yet to take from the deposits."""

    def __init__(self, exchange: Exchange) -> None:
        self._per_offer = len(exchange.duties) * exchange.plan.offer_bytes // exchange.plan.length
        self._lacking = defaultdict[tuple[int, str], set[int]](set)
        for number, duty in enumerate(exchange.duties):
            for name in duty.depositors:
                place, stripe = divmod(number, self._per_offer)
                self._lacking[place, name].add(stripe)

    def take(
        self, exchange: Exchange, stocks: Mapping[str, Stock[T]]
    ) -> Iterator[tuple[int, str, tuple[T, float] | None]]:
        """Each of the sum's stripes that has come, with its sender, and its values and weight."""
        cut = exchange.plan.offer_bytes, exchange.duties[0].stop
        for (place, name), lacking in [*self._lacking.items()]:
            stock, first = stocks.get(name), place * self._per_offer
            if not stock or (ticket := stock.ticket(exchange, place)) is None:
                continue
            if not ticket:
                yield from ((first + stripe, name, None) for stripe in sorted(lacking))
                lacking.clear()
            for crate, landed in stock.crates(ticket):
                if (crate.offer_bytes, crate.stripe_bytes) == cut:
                    weight = lifted(crate.weight, exchange.lift)
                    for stripe in sorted(lacking.intersection(landed)):
                        lacking.remove(stripe)
                        yield first + stripe, name, (landed[stripe], weight)
            if not lacking:
                del self._lacking[place, name]
