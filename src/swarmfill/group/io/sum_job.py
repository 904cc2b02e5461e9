"""One member's share of one sum in stripes: its memory and its arithmetic."""

from __future__ import annotations

import asyncio
import socket
from collections import Counter, defaultdict
from collections.abc import Mapping

import xxhash

from swarmfill import _native
from swarmfill.group.allreduce import checksums
from swarmfill.group.allreduce.depot import Intake, Stock
from swarmfill.group.allreduce.stripes import Arrivals, Circuit
from swarmfill.group.allreduce.sums import peak_of
from swarmfill.group.context import Summed
from swarmfill.group.events import TOP_CODES
from swarmfill.group.exchange import Exchange
from swarmfill.group.io.step_streams import Edge, Inbound, Outbound, landed_in, open_sink
from swarmfill.group.log.records import digest
from swarmfill.net.frames import allocate


class SumJob:
    """One exchange, with its memory."""

    def __init__(self, exchange: Exchange, update: memoryview, staging: memoryview) -> None:
        self.exchange, self.update = exchange, update
        self.peers = exchange.peers
        self.task: asyncio.Task[None] | None = None
        self.stirred = asyncio.Event()
        draws = bool(exchange.plan.offer_bytes)
        self.in_place = exchange.reduction == "mean" and not draws
        self._ships_own = exchange.contribution is not None and not draws
        self.circuit = Circuit(exchange.duties, self._ships_own, self.in_place)
        self._intake = Intake(exchange)
        self.outbound: dict[str, Outbound] = {}
        self.sink_numbers: dict[str, int] = {}
        """By receiver."""
        self.inbound: dict[str, Inbound] = {}
        self.sinks: dict[str, _native.Sink] = {}
        """By sender."""
        self._terms_of: dict[tuple[int, str], tuple[memoryview, float] | None] = {}
        self._places: dict[tuple[int, str], int] = {}
        """Where each feeder's rows wait, since a sum is rounded only once it has them all."""
        self._due_from: defaultdict[str | None, list[int]] = defaultdict(list)
        self._stripes_to = Counter[str | None]()
        size = 0
        for stripe, duty in enumerate(exchange.duties):
            self._due_from[duty.parent].append(stripe)
            self._stripes_to.update(duty.followers)
            self._stripes_to[duty.parent] += bool(duty.feeders or self._ships_own)
            for name in (each for each in duty.feeders if each not in duty.depositors):
                self._due_from[name].append(stripe)
                if not self.in_place:
                    self._places[stripe, name], size = size, size + duty.stop - duty.start
        self.staging = staging if size <= len(staging) <= 2 * size else allocate(size * 5 // 4 + 1)
        self._second = allocate(exchange.duties[0].stop + 1)
        # Once only: making one waits for every page fault in it, and streams will cause many.
        terms = update if self.in_place else self.staging
        self._totals, self._terms = (_native.Memory([each], True) for each in (update, terms))
        if self.in_place:
            own, piece_bytes = exchange.contribution, exchange.duties[0].stop
            values, weight = (own.payload, own.weight) if own else (b"", 1.0)
            self._terms.add_to(values, weight, min(piece_bytes, _native.BLOCK_BYTES))
        self.worked_bytes = 0
        self.hasher, self.peak = xxhash.xxh3_128(), 0.0
        self.summed: Summed | None = None
        self._is_leader = exchange.plan.leader == exchange.me.name
        self._given: int | None = None
        self._added = self._taken = self._hashed_bytes = 0
        self._unmarked = {
            stripe for stripe, duty in enumerate(exchange.duties) if duty.feeders or not duty.parent
        }
        """The stripes whose additions have yet to be marked."""
        self.told_at, self.arrivals = 0.0, Arrivals()

    @property
    def receivers(self) -> list[str]:
        """Those that get the most stripes come first."""
        counts = self._stripes_to.most_common()
        return [name for name, count in counts if count and name and name in self.peers]

    def edge(self, receiver: str) -> Edge:
        duties, me = self.exchange.duties, self.exchange.me
        share, is_far = (
            self._stripes_to[receiver] / len(duties),
            self.peers[receiver].region != me.region,
        )
        return Edge(share, len(self.update), duties[0].stop, is_far)

    def expect(self, sender: str, inbound: Inbound, number: int, bell: socket.socket) -> int:
        """Tells the sender's streams where its stripes go. Returns how many bytes will come."""
        spans = [(self._totals, 0, 0)] * len(self.exchange.duties)
        for stripe in self._due_from[sender]:
            start, stop, parent = self.exchange.duties[stripe][:3]
            memory = self._totals if sender == parent else self._terms
            spans[stripe] = memory, self._places.get((stripe, sender), start), stop - start
        self.inbound[sender], self.sinks[sender] = inbound, open_sink(number, spans, bell)
        inbound.expect(number, self.sinks[sender])
        self.stirred.set()
        return sum(spans[stripe][2] for stripe in self._due_from[sender])

    def collect(self, stocks: Mapping[str, Stock[memoryview]]) -> int:
        """Takes in all that has landed. Returns how many bytes have come on its own streams."""
        size_bytes = 0
        for sender, sink in self.sinks.items():
            for stripe, weight in landed_in(sink):
                start, stop, parent = self.exchange.duties[stripe][:3]
                if (place := self._places.get((stripe, sender))) is not None:
                    self._terms_of[stripe, sender] = self.staging[place:][: stop - start], weight
                self.circuit.landed(stripe, sender)
                if self.in_place and sender != parent and self.circuit.is_fed(stripe):
                    self._unmarked.discard(stripe)
                size_bytes += stop - start
        for stripe, sender, term in self._intake.take(self.exchange, stocks):
            self._terms_of[stripe, sender] = term
            self.circuit.landed(stripe, sender)
            self.worked_bytes += 1
        return size_bytes

    def ship(self) -> int:
        """Returns how many bytes it has sent."""
        size_bytes = 0
        for stripe, name, is_own in self.circuit.ships():
            if name in self.outbound:
                start, stop = self.exchange.duties[stripe][:2]
                own = self.exchange.own_term(stripe) if is_own else None
                values, weight = own or (self.update[start:stop], 1.0)
                self.outbound[name].ship(stripe, values, weight, self.sink_numbers[name])
                size_bytes += stop - start
        if size_bytes:  # The blocks that this worker serves make way for them.
            _native.cede_pace(size_bytes)
        return size_bytes

    @property
    def checksum(self) -> int | None:
        if self._given is None or self._unmarked or (self._is_leader and not self.summed):
            return None
        return checksums.total([self._given, self._added, self._terms.marks(), -self._taken])

    def enter(self, exchange: Exchange) -> None:
        """A gradient that has changed since its `commit` gets no marks to cancel its use."""
        own, marks = exchange.contribution, 0
        for stripe, duty in enumerate(exchange.duties if own else ()):
            if term := exchange.own_term(stripe):
                marks += _native.mark(term[0], duty.start, term[1])
        given = filter(None, (own, *own.offers)) if own else ()
        has_changed = any(each.digest and digest(each.payload) != each.digest for each in given)
        self._given = 0 if has_changed else marks

    def add(self, stripes: list[int]) -> None:
        for stripe in stripes:
            start, stop = self.exchange.duties[stripe][:2]
            self._add_up(stripe, self.update[start:stop])

    def check(self, stripes: list[int]) -> None:
        """Marks a second sum, so a fault in either leaves the checksums unbalanced."""
        for stripe in stripes:
            start, stop = self.exchange.duties[stripe][:2]
            terms = self._add_up(stripe, again := self._second[: stop - start])
            self._added += _native.mark(again, start, 1.0)
            self._added -= sum(_native.mark(term, start, weight) for term, weight in terms)
            self._unmarked.discard(stripe)

    def _add_up(self, stripe: int, out: memoryview) -> list[tuple[memoryview, float]]:
        """Returns the terms, with their weights."""
        exchange = self.exchange
        fed = (self._terms_of[stripe, name] for name in exchange.duties[stripe].feeders)
        if terms := [*filter(None, (exchange.own_term(stripe), *fed))]:
            _native.add_up(out, terms, TOP_CODES[exchange.reduction], exchange.step)
        else:
            out[:] = bytes(len(out))
        return terms

    def hash(self, total: memoryview) -> None:
        """Everybody must hold the leader's very bytes, so it alone looks for a flipped bit."""
        self.hasher.update(total)
        start, self._hashed_bytes = self._hashed_bytes, self._hashed_bytes + len(total)
        if self._is_leader:
            self.peak = max(self.peak, peak_of(total, self.exchange.reduction))
            ended = (d for d in self.exchange.duties if start < d.stop <= self._hashed_bytes)
            self._taken += sum(
                _native.mark(self.update[d.start : d.stop], d.start, 1.0) for d in ended
            )
