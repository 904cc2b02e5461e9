"""One member's share of one sum in stripes: its memory, its arithmetic, and its link's rates."""

from __future__ import annotations

import asyncio
import math
import socket
import time
from array import array
from collections import defaultdict, deque

import xxhash

from swarmfill import _native
from swarmfill.group.allreduce import checksums
from swarmfill.group.allreduce.stripes import STILL_S, Awaited, Circuit, Ship
from swarmfill.group.allreduce.sums import peak_of
from swarmfill.group.context import Summed
from swarmfill.group.events import TOP_CODES, Contribute
from swarmfill.group.exchange import Exchange
from swarmfill.group.io.link_meter import LinkMeter
from swarmfill.group.io.step_streams import Inbound, Outbound, stream_count
from swarmfill.group.log.records import Member, digest
from swarmfill.net.frames import allocate

_FAR_S = 0.08
_BURST, _HOP_S = 6, 0.03
"""Far streams may send at so many times the needed rate, or one stripe in this time."""
_FULL_LINK_PACE = 1.5
"""Times the needed rate. It leaves room to catch up, and 2.5 overflows the queue again."""
_WINDOW_S = 0.6
"""It covers a stripe's way up and back, between any regions."""


class SumJob:
    """One exchange, with its memory."""

    def __init__(self, exchange: Exchange, update: memoryview, staging: memoryview) -> None:
        self.exchange, self.update = exchange, update
        self.route, self.peers = exchange.plan.route, exchange.peers
        """These stay when its step's plan replaces an early `exchange`."""
        self.task: asyncio.Task[None] | None = None
        self.stirred = asyncio.Event()
        self.in_place = exchange.reduction == "mean"
        self.circuit = Circuit(exchange.duties, exchange.contribution is not None, self.in_place)
        self.outbound: dict[str, Outbound] = {}
        self.sink_numbers: dict[str, int] = {}
        """By receiver."""
        self.inbound: dict[str, Inbound] = {}
        self.sinks: dict[str, _native.Sink] = {}
        """By sender."""
        self._own_ships: deque[Ship] = deque()
        self._withheld: defaultdict[str, list[Ship]] = defaultdict(list)
        self.weights: dict[tuple[int, str], float] = {}
        self.places: dict[tuple[int, str], int] = {}
        """Where each feeder's rows wait, since a sum is rounded only once it has them all."""
        size = 0
        for stripe, duty in enumerate(() if self.in_place else exchange.duties):
            for name in duty.feeders:
                self.places[stripe, name], size = size, size + duty.stop - duty.start
        self.staging = staging if size <= len(staging) <= 2 * size else allocate(size * 5 // 4 + 1)
        self._second = allocate(exchange.duties[0].stop + 1)
        # Once only: making one waits for every page fault in it, and streams will cause many.
        terms = update if self.in_place else self.staging
        self._totals, self._terms = (_native.Memory([each], True) for each in (update, terms))
        if self.in_place:
            own, piece_bytes = exchange.contribution, exchange.duties[0].stop
            values, weight = (own.payload, own.weight) if own else (b"", 1.0)
            self._terms.add_to(values, weight, min(piece_bytes, _native.BLOCK_BYTES))
        self._due_from: defaultdict[str | None, list[int]] = defaultdict(list)
        for stripe, duty in enumerate(exchange.duties):
            for sender in (duty.parent, *duty.feeders):
                self._due_from[sender].append(stripe)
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
        self.told_at = 0.0
        self._arrivals: dict[str, tuple[int, float]] = {}
        """By sender, the bytes that have come, and since when."""
        self.meter = LinkMeter()
        self._awaited_bytes = sum(d.stop - d.start for d in exchange.duties if d.parent)

    def carries_out(self, exchange: Exchange) -> bool:
        own = self.exchange
        return (own.run, own.me, self.route) == (exchange.run, exchange.me, exchange.plan.route)

    @property
    def receivers(self) -> list[str]:
        """Those that share the most stripes with this member come first."""
        gives = self.exchange.contribution is not None
        upward = {duty.parent for duty in self.exchange.duties if gives or duty.feeders}
        names = upward.union(*(duty.followers for duty in self.exchange.duties))
        known = (name for name in names if name in self.exchange.peers and name)
        return sorted(known, key=lambda name: -len(self._due_from[name]))

    def own_streams(self, receiver: Member, needed_rate: float) -> int:
        """How many it dials to send on. One that owns nothing does so, since it may be undialable,
        which nobody yet knows of a newcomer."""
        exchange = self.exchange
        if exchange.me.name in exchange.owners:
            return 0
        size_bytes = len(self._due_from[receiver.name]) * exchange.duties[0].stop
        rtt_s = _FAR_S * (receiver.region != exchange.me.region)
        return stream_count(size_bytes, exchange.plan.length, rtt_s, needed_rate)

    def most_rate(self, receiver: Member, needed_rate: float, is_link_full: bool) -> float:
        """For the streams to it together, or 0 for no limit.

        Far streams that are never full stay in BBR's startup, and would send each sum as one burst.
        A full link is paced only while its member owns nothing, since an owner's share is dealt by
        the rate that its link shows.
        """
        share = len(self._due_from[receiver.name]) / len(self.exchange.duties)
        if is_link_full and self.exchange.me.name not in self.exchange.owners:
            return _FULL_LINK_PACE * needed_rate * share
        if not needed_rate or receiver.region == self.exchange.me.region:
            return 0.0
        return share and max(_BURST * needed_rate * share, self.exchange.duties[0].stop / _HOP_S)

    def expect(self, sender: str, inbound: Inbound, number: int, bell: socket.socket) -> int:
        """Tells the sender's streams where its stripes go. Returns how many bytes will come."""
        spans = [(self._totals, 0, 0)] * len(self.exchange.duties)
        for stripe in self._due_from[sender]:
            start, stop, parent, _, _ = self.exchange.duties[stripe]
            memory = self._totals if sender == parent else self._terms
            spans[stripe] = memory, self.places.get((stripe, sender), start), stop - start
        sink = _native.Sink(number, spans, array("I", bytes(4 * len(spans))))
        sink.ring(bell.fileno())
        sink.expect(0, len(spans), 1)
        self.inbound[sender], self.sinks[sender] = inbound, sink
        self.meter.watch(sender, inbound)
        inbound.expect(number, sink)
        self.stirred.set()
        return sum(spans[stripe][2] for stripe in self._due_from[sender])

    def awaited(self) -> Awaited:
        awaited, now, still = self.circuit.awaited, time.monotonic(), list[str]()
        for name in dict.fromkeys((*awaited.terms, *awaited.totals)):
            size_bytes = self.inbound[name].received_bytes if name in self.inbound else 0
            if self._arrivals.get(name, (-1,))[0] != size_bytes:
                self._arrivals[name] = size_bytes, now
            elif now - self._arrivals[name][1] > STILL_S:
                still.append(name)
        return awaited._replace(still=tuple(still))

    def measure(self, last: bool = False) -> None:
        self.meter.sample(self.outbound, self.inbound, last)

    def landed(self, stripe: int, sender: str, weight: float) -> int:
        """Returns how many bytes."""
        start, stop, parent, _, _ = self.exchange.duties[stripe]
        self.weights[stripe, sender] = weight
        self.circuit.landed(stripe, sender)
        if self.in_place and sender != parent and self.circuit.is_fed(stripe):
            self._unmarked.discard(stripe)
        self._awaited_bytes -= stop - start if sender == parent else 0
        return stop - start

    @property
    def lead_bytes(self) -> float:
        """How much of the next step's gradient may be sent by now.

        TCP shares a full link unevenly, so the next sum could starve one of this sum's streams.
        """
        return (
            _WINDOW_S * self.meter.rate - self._awaited_bytes if self._awaited_bytes else math.inf
        )

    def ship(self, is_early: bool, own_bytes: float = math.inf) -> int:
        """Of its gradient, it sends only the first `own_bytes`. Returns how many bytes it has sent.

        An early sum's stripes go only to peers that have started it too. Any other would stop
        reading at the first of them, and so never get the rest of the present sum.
        """
        own, duties, size_bytes = self.exchange.contribution, self.exchange.duties, 0
        for ship in self.circuit.ships():
            if ship.to in self.outbound:
                (self._own_ships if ship.own else self._withheld[ship.to]).append(ship)
        while self._own_ships and duties[self._own_ships[0].stripe].start < own_bytes:
            self._withheld[self._own_ships[0].to].append(self._own_ships.popleft())
        for name in [each for each in self._withheld if each in self.inbound or not is_early]:
            outbound, sink = self.outbound[name], self.sink_numbers[name]
            for stripe, _, is_own in self._withheld.pop(name):
                start, stop = duties[stripe][:2]
                data, weight = (own.payload, own.weight) if own and is_own else (self.update, 1.0)
                outbound.ship(stripe, memoryview(data)[start:stop], weight, sink)
                size_bytes += stop - start
        if size_bytes:  # The blocks that this worker serves make way for them.
            _native.cede_pace(size_bytes)
        return size_bytes

    @property
    def checksum(self) -> int | None:
        if self._given is None or self._unmarked or (self._is_leader and not self.summed):
            return None
        return checksums.total([self._given, self._added, self._terms.marks(), -self._taken])

    def enter(self, own: Contribute | None) -> None:
        """A gradient that has changed since its `commit` gets no marks to cancel its use."""
        marks = self._mark(memoryview(own.payload), 0, len(self.update), own.weight) if own else 0
        self._given = 0 if own and own.digest and digest(own.payload) != own.digest else marks

    def _mark(self, whole: memoryview, start: int, stop: int, weight: float = 1.0) -> int:
        """Of the stripes that end in this range."""
        return sum(
            _native.mark(whole[duty.start : duty.stop], duty.start, weight)
            for duty in self.exchange.duties
            if start < duty.stop <= stop
        )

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
        own, top = self.exchange.contribution, TOP_CODES[self.exchange.reduction]
        start, stop, _, feeders, _ = self.exchange.duties[stripe]
        terms = [(memoryview(own.payload)[start:stop], own.weight)] if own else []
        for name in feeders:
            place = self.places[stripe, name]
            terms.append((self.staging[place:][: stop - start], self.weights[stripe, name]))
        _native.add_up(out, terms, top, self.exchange.step)
        return terms

    def hash(self, total: memoryview) -> None:
        """Everybody must hold the leader's very bytes, so it alone looks for a flipped bit."""
        self.hasher.update(total)
        start, self._hashed_bytes = self._hashed_bytes, self._hashed_bytes + len(total)
        if self._is_leader:
            self.peak = max(self.peak, peak_of(total, self.exchange.reduction))
            self._taken += self._mark(self.update, start, self._hashed_bytes)
