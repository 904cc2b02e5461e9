"""What all the sums of one series share at one member: its edges, and the streams on them."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Generic, NamedTuple, TypeVar

from swarmfill.group.exchange import Duty, Exchange
from swarmfill.group.io.step_streams import Edge, Inbound, Outbound

T = TypeVar("T", Inbound, Outbound)


class Wire(NamedTuple, Generic[T]):
    streams: T
    offset: int
    """A slot's sink has the slot's number and this."""


class Layout:
    """What passes on each edge under one deal."""

    def __init__(self, duties: Sequence[Duty], in_place: bool, ships_own: bool) -> None:
        self.duties = duties
        self.shared = defaultdict[str, list[int]](list)
        """By peer, the stripes that may pass either way. The shards of their sinks are these."""
        self.shards: dict[tuple[int, str], int] = {}
        self.due_from = defaultdict[str, set[int]](set)
        self.places: dict[tuple[int, str], int] = {}
        """Where each feeder's rows wait, since a sum is rounded only once it has them all."""
        self.staging_bytes = 0
        self.stripes_to = Counter[str]()
        for stripe, duty in enumerate(duties):
            self.stripes_to.update(duty.followers)
            for name in filter(None, (duty.parent, *duty.followers)):
                self.shards[stripe, name] = len(self.shared[name])
                self.shared[name].append(stripe)
            if duty.parent:
                self.due_from[duty.parent].add(stripe)
                self.stripes_to[duty.parent] += bool(duty.feeders or ships_own)
            for name in (each for each in duty.feeders if each not in duty.depositors):
                self.due_from[name].add(stripe)
                if not in_place:
                    self.places[stripe, name] = self.staging_bytes
                    self.staging_bytes += duty.stop - duty.start

    def bytes_from(self, sender: str) -> int:
        due = (self.duties[stripe] for stripe in self.due_from.get(sender, ()))
        return sum(each.stop - each.start for each in due)


class Wiring:
    def __init__(self, exchange: Exchange) -> None:
        draws = bool(exchange.plan.offer_bytes)
        self.in_place = exchange.reduction == "mean" and not draws
        self.ships_own = exchange.contribution is not None and not draws
        self.outbound: dict[str, Wire[Outbound]] = {}
        self.inbound: dict[str, Wire[Inbound]] = {}
        self._exchange, self.peers = exchange, exchange.peers
        """A later exchange of the same plan lacks those that have gone meanwhile."""
        self._layouts: list[Layout] = []
        """One for each of the exchange's deals, in order."""
        self.follow(exchange)

    def follow(self, exchange: Exchange) -> None:
        """For a plan of the series. Receivers may have come and gone, and a deal been added."""
        staying = {n for n, member in exchange.peers.items() if self.peers.get(n) == member}
        self.outbound = {n: each for n, each in self.outbound.items() if n in staying}
        for name in self.inbound.keys() - staying:  # If it comes back, it has another offset.
            self.inbound.pop(name).streams.rest()
        self._exchange, self.peers = exchange, exchange.peers
        self._layouts = [
            next((each for each in self._layouts if each.duties == duties), None)
            or Layout(duties, self.in_place, self.ships_own)
            for duties in (*(each for _, each in exchange.earlier), exchange.duties)
        ]

    def layout(self, slot: int) -> Layout:
        return self._layouts[sum(stop <= slot for stop, _ in self._exchange.earlier)]

    @property
    def receivers(self) -> list[str]:
        """Those that get the most stripes come first."""
        counts = Counter[str]()
        for layout in self._layouts:
            counts |= layout.stripes_to
        return [name for name, _ in counts.most_common() if name in self.peers]

    def edge(self, receiver: str, update_bytes: int) -> Edge:
        """As the deal has it that uses it most."""
        exchange = self._exchange
        share = max(each.stripes_to[receiver] for each in self._layouts) / len(exchange.duties)
        is_far = self.peers[receiver].region != exchange.me.region
        return Edge(share, update_bytes, exchange.duties[0].stop, is_far)

    def share_from(self, sender: str) -> float:
        """Of an update."""
        most_bytes = max(each.bytes_from(sender) for each in self._layouts)
        return most_bytes / self._exchange.duties[-1].stop
