"""Carries out a node's exchanges with the production circuit and depot, on modelled streams."""

from __future__ import annotations

import array
import functools
import itertools
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from typing import Protocol, cast

from swarmfill.group.allreduce import checksums
from swarmfill.group.allreduce.attempts import Headway
from swarmfill.group.allreduce.deposits import Consignment, Departures
from swarmfill.group.allreduce.depot import Intake, Stock
from swarmfill.group.allreduce.stripes import Arrivals, Circuit
from swarmfill.group.context import Summed
from swarmfill.group.events import Shipped
from swarmfill.group.exchange import KEPT_STEPS, Dispatch, Exchange, is_kept
from swarmfill.group.log.records import Member, digest
from swarmfill.group.messages import Manifest, StripePlan
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.streams import Shipment, Streams
from swarmfill.lab.simulator.timeline import Lane

_TELL_S = 0.5
_Tag = tuple[bytes, StripePlan]
_Term = tuple[memoryview, float]


class Driver(Protocol):
    """The sidecar that an exchanger runs in."""

    host: Host
    lane: Lane
    exchanger: Exchanger
    on_shipped: Callable[[Shipped], None]

    def on_headway(self, exchange: Exchange, headway: Headway) -> None: ...

    def on_plan(self, run: bytes, plan: StripePlan) -> None: ...


class _Job:
    """Only deposits are marked, since no bit flips here."""

    def __init__(self, exchange: Exchange) -> None:
        self.exchange, self.tag = exchange, (exchange.run, exchange.plan)
        ships_own = exchange.contribution is not None and not exchange.plan.offer_bytes
        self.circuit, self.intake = Circuit(exchange.duties, ships_own), Intake(exchange)
        self.values: dict[tuple[int, str | None], list[float]] = {}
        self.summed: Summed | None = None
        self.arrivals, self.moved_at = Arrivals(), dict[str, float]()
        self.used_marks = 0
        self.unadded = {n for n, d in enumerate(exchange.duties) if d.feeders or not d.parent}

    @property
    def checksum(self) -> int | None:
        exchange = self.exchange
        if not exchange.plan.offer_bytes:
            return 0
        if exchange.is_awaiting or self.unadded:
            return None
        given = (_mark(n, exchange.own_term(n)) for n in range(len(exchange.duties)))
        return checksums.total([*given, -self.used_marks])


def _mark(stripe: int, term: _Term | None) -> int:
    return zlib.crc32(repr((stripe, bytes(term[0]), term[1])).encode()) if term else 0


def _weighted(term: _Term | None) -> list[float]:
    return [term[1] * value for value in array.array("f", bytes(term[0]))] if term else []


class Exchanger:
    def __init__(self, world: Environment, sidecar: Driver) -> None:
        self._world, self._sidecar, self._name = world, sidecar, sidecar.host.name
        self._job: _Job | None = None
        self._decided: deque[_Job] = deque()
        self._waiting = defaultdict[tuple[str, int], dict[int, tuple[_Tag, list[float]]]](dict)
        """By sender and round, the stripes that have yet to be taken."""
        self.sums, self.deposits = (Streams(world, sidecar.lane, self._name) for _ in range(2))
        self._dispatch: Dispatch | None = None
        self._consignments: dict[Member, Consignment] = {}
        self._keys, self._departures, self._told_at = itertools.count(), Departures(), 0.0
        self._stocks: dict[str, Stock[memoryview]] = {}
        self._closed: set[tuple[str, bytes]] = set()

    def pursue(self, exchange: Exchange | None, dispatch: Dispatch | None = None) -> None:
        job, before, self._dispatch = self._job, self._dispatch, dispatch
        if job and exchange and exchange.is_same_sum(job.exchange):
            if job.exchange is not exchange:
                job.exchange = exchange
                self._sidecar.lane.later(0.0, self._report)
        elif job or exchange:
            self._follow(exchange)
        if not (dispatch and before and (dispatch.run, dispatch.me) == (before.run, before.me)):
            self._renew({to.name for to in self._consignments})
        if dispatch and not dispatch.is_same(before):
            self._consign(dispatch)

    def tick(self) -> None:
        now = self._world.timeline.now
        self._report()
        unsent = {label[1] for label in self.deposits.unsent if isinstance(label, tuple)}
        for shipped in self._departures.look(self._dispatch, unsent, now):
            self._sidecar.on_shipped(shipped)
        if now - self._told_at > _TELL_S:
            self._told_at = now
            for to, consignment in self._consignments.items():
                self._announce(to.name, consignment.manifest)

    def _peer(self, name: str) -> Driver | None:
        return cast("Driver | None", self._world.network.listening.get(name))

    def _measure(self, length: int) -> tuple[int, tuple[float, float]]:
        """As `Headway` has them. A real member has to find its rates out."""
        rate = int(self._sidecar.host.gbps * 1e9 / 8)
        link_s = self._world.job.update_bytes / rate
        return max(int(length / link_s), 1), (link_s, link_s)

    # Deposits.

    def _renew(self, names: Collection[str]) -> None:
        self._consignments = {to: c for to, c in self._consignments.items() if to.name not in names}
        if names:
            self.deposits.recall(lambda _: False, names)

    def _consign(self, dispatch: Dispatch) -> None:
        for to in dispatch.routes.owners:
            if to not in self._consignments:
                key = f"{dispatch.me.incarnation} {next(self._keys)}".encode()
                self._consignments[to] = Consignment(key)
        payloads = {each.ticket: memoryview(each.payload) for each in dispatch.deposits}
        for to, consignment in self._consignments.items():
            crates, is_urgent = consignment.update(dispatch, dispatch.routes.owners.get(to, ()))
            manifest, peer = consignment.manifest, self._peer(to.name)
            kept = {(crate.sink, crate.ticket) for crate in manifest.crates}
            self.deposits.recall(kept.__contains__, [to.name])
            if is_urgent:
                self._announce(to.name, manifest)
            if not peer:
                continue
            for crate in crates:
                for stripe, (start, stop) in zip(crate.stripes, crate.spans, strict=True):
                    piece = crate.sink, stripe, payloads[crate.ticket][start:stop]
                    given = dispatch.run, self._name, manifest, piece
                    land = functools.partial(peer.exchanger._stock, *given)
                    label = crate.sink, crate.ticket
                    self.deposits.ship(to.name, Shipment(label, stop - start, land))
        self._departures.begin(dispatch, self._world.timeline.now)

    def _announce(self, to: str, manifest: Manifest) -> None:
        if self._dispatch and (peer := self._peer(to)) and (manifest.crates or manifest.drawn):
            given = self._dispatch.run, self._name, manifest
            self.deposits.tell(to, functools.partial(peer.exchanger._stock, *given))

    def _stock(
        self,
        run: bytes,
        sender: str,
        manifest: Manifest,
        piece: tuple[int, int, memoryview] | None = None,
    ) -> None:
        """A real stripe waits for its manifest. Here it brings one along."""
        stock = self._stocks.get(sender)
        if not stock or (stock.run, stock.manifest.key) != (run, manifest.key):
            if (sender, manifest.key) in self._closed:
                return
            self._closed.update([(sender, stock.manifest.key)] if stock else ())
            stock = self._stocks[sender] = Stock(run, manifest.key)
        stock.relist(manifest)
        if piece:
            stock.land(*piece)
        self._advance()

    # Sums.

    def _follow(self, exchange: Exchange | None) -> None:
        last, decided, self._job = self._job, self._decided, exchange and _Job(exchange)
        if last and last.summed and not (exchange and exchange.plan.round == last.tag[1].round):
            decided.appendleft(last)
        while not is_kept(len(decided), sum(each.tag[1].length for each in decided)):
            decided.pop()
        self.sums.recall({*decided}.__contains__)
        if not exchange:
            return
        oldest = exchange.plan.round - 2 * KEPT_STEPS
        for key in [key for key in self._waiting if key[1] < oldest]:
            del self._waiting[key]
        renewed = exchange.members if exchange.plan.fresh else exchange.renewed
        if renewed and self._dispatch:
            self.sums.recall(lambda _: False, renewed)
            self._renew(renewed)
            self._consign(self._dispatch)
        for name in {name for duty in exchange.duties for name in duty.followers}:
            if peer := self._peer(name):
                self.sums.tell(name, functools.partial(peer.on_plan, exchange.run, exchange.plan))
        self._sidecar.lane.later(0.0, self._advance)

    def _report(self) -> None:
        if not (job := self._job):
            return
        awaited, now = job.circuit.awaited, self._world.timeline.now
        for name in (*awaited.terms, *awaited.totals):
            theirs = peer.exchanger if (peer := self._peer(name)) else None
            if theirs and any(
                each.is_moving(self._name) for each in (theirs.sums, theirs.deposits)
            ):
                job.moved_at[name] = now
        rate, link_s = self._measure(job.exchange.plan.length)
        awaited = job.arrivals.look(awaited, job.moved_at, now)
        headway = Headway(len(job.values), awaited, job.summed, rate, 0.0, link_s, job.checksum)
        self._sidecar.on_headway(job.exchange, headway)

    def _receive(self, sender: str, tag: _Tag, stripe: int, values: list[float]) -> None:
        self._waiting[sender, tag[1].round][stripe] = tag, values
        self._advance()

    def _advance(self) -> None:
        if not (job := self._job) or job.summed:
            return
        exchange, circuit, values = job.exchange, job.circuit, job.values
        self._collect(job)
        for stripe in circuit.sums(len(exchange.duties)):
            duty = exchange.duties[stripe]
            terms = [values[stripe, name] for name in duty.feeders]
            terms += [_weighted(exchange.own_term(stripe)), [0.0] * ((duty.stop - duty.start) // 4)]
            values[stripe, None] = [sum(each) for each in zip(*filter(None, terms), strict=True)]
            circuit.summed(stripe)
            job.unadded.remove(stripe)
            job.used_marks += _mark(stripe, exchange.own_term(stripe))
        for stripe, name, own in circuit.ships():
            shipped = _weighted(exchange.own_term(stripe)) if own else values[stripe, None]
            if name in exchange.peers and (peer := self._peer(name)):
                given = self._name, job.tag, stripe, shipped
                land = functools.partial(peer.exchanger._receive, *given)
                self.sums.ship(name, Shipment(job, 4 * len(shipped), land))
        if circuit.complete:
            total = (each for n in range(len(exchange.duties)) for each in values[n, None])
            payload = array.array("f", total).tobytes()
            job.summed = Summed(payload, digest(payload))
            self._report()

    def _collect(self, job: _Job) -> None:
        exchange, now = job.exchange, self._world.timeline.now
        for sender in exchange.peers:
            waiting = self._waiting.get((sender, exchange.plan.round), {})
            for stripe in [stripe for stripe, held in waiting.items() if held[0] == job.tag]:
                from_above = sender == exchange.duties[stripe].parent
                job.values[stripe, None if from_above else sender] = waiting.pop(stripe)[1]
                job.circuit.landed(stripe, sender)
                job.moved_at[sender] = now
        for stripe, sender, term in job.intake.take(exchange, self._stocks):
            job.values[stripe, sender], job.moved_at[sender] = _weighted(term), now
            job.used_marks += _mark(stripe, term)
            job.circuit.landed(stripe, sender)
