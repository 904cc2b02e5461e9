"""What all the sums of one series share at one member: its edges, and the streams on them."""

from __future__ import annotations

from collections import Counter, defaultdict
from typing import Generic, NamedTuple, TypeVar

from swarmfill.group.exchange import Exchange
from swarmfill.group.io.step_streams import Edge, Inbound, Outbound

T = TypeVar("T", Inbound, Outbound)


class Wire(NamedTuple, Generic[T]):
    streams: T
    offset: int
    """A slot's sink has the slot's number and this."""


class Wiring:
    def __init__(self, exchange: Exchange) -> None:
        self._exchange, draws = exchange, bool(exchange.plan.offer_bytes)
        self.in_place = exchange.reduction == "mean" and not draws
        self.ships_own = exchange.contribution is not None and not draws
        self.outbound: dict[str, Wire[Outbound]] = {}
        self.inbound: dict[str, Wire[Inbound]] = {}
        self.shared = defaultdict[str, list[int]](list)
        """By peer, the stripes that may pass either way. The shards of their sinks are these."""
        self.shards: dict[tuple[int, str], int] = {}
        self.due_from = defaultdict[str, set[int]](set)
        self.places: dict[tuple[int, str], int] = {}
        """Where each feeder's rows wait, since a sum is rounded only once it has them all."""
        self.staging_bytes = 0
        self._stripes_to = Counter[str]()
        for stripe, duty in enumerate(exchange.duties):
            self._stripes_to.update(duty.followers)
            for name in filter(None, (duty.parent, *duty.followers)):
                self.shards[stripe, name] = len(self.shared[name])
                self.shared[name].append(stripe)
            if duty.parent:
                self.due_from[duty.parent].add(stripe)
                self._stripes_to[duty.parent] += bool(duty.feeders or self.ships_own)
            for name in (each for each in duty.feeders if each not in duty.depositors):
                self.due_from[name].add(stripe)
                if not self.in_place:
                    self.places[stripe, name] = self.staging_bytes
                    self.staging_bytes += duty.stop - duty.start

    @property
    def receivers(self) -> list[str]:
        """Those that get the most stripes come first."""
        counts = self._stripes_to.most_common()
        return [name for name, count in counts if count and name in self._exchange.peers]

    def edge(self, receiver: str, update_bytes: int) -> Edge:
        exchange = self._exchange
        share = self._stripes_to[receiver] / len(exchange.duties)
        is_far = exchange.peers[receiver].region != exchange.me.region
        return Edge(share, update_bytes, exchange.duties[0].stop, is_far)

    def share_from(self, sender: str) -> float:
        """Of an update."""
        duties = self._exchange.duties
        due = (duties[stripe] for stripe in self.due_from.get(sender, ()))
        return sum(each.stop - each.start for each in due) / duties[-1].stop
