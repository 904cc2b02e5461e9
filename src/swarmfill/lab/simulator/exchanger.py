"""Carries out a node's exchanges with the production circuit and depot, on modelled streams."""

from __future__ import annotations

import array
import functools
import itertools
import zlib
from collections import deque
from collections.abc import Callable, Collection
from typing import Protocol, cast

from swarmfill.group.allreduce import checksums
from swarmfill.group.allreduce.attempts import Headway
from swarmfill.group.allreduce.crossings import Gauge, Late
from swarmfill.group.allreduce.deposits import Consignment, Departures
from swarmfill.group.allreduce.depot import Intake, Stock
from swarmfill.group.allreduce.series import Series
from swarmfill.group.allreduce.stripes import Arrivals, Circuit
from swarmfill.group.context import Summed
from swarmfill.group.events import Deferred, Shipped
from swarmfill.group.exchange import KEPT_STEPS, Dispatch, Exchange, Term, is_kept
from swarmfill.group.log.records import Member, digest
from swarmfill.group.messages import Attempt, Manifest, StripePlan
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.streams import Shipment, Streams
from swarmfill.lab.simulator.timeline import Lane

_TELL_S = 0.5
_Tag = tuple[bytes, tuple[int, Attempt], int]
"""A run, a series and a slot."""


class Driver(Protocol):
    """The sidecar that an exchanger runs in."""

    host: Host
    lane: Lane
    exchanger: Exchanger
    on_shipped: Callable[[Shipped | Deferred], None]

    def on_headway(self, exchange: Exchange, headway: Headway) -> None: ...

    def on_plan(self, run: bytes, plan: StripePlan) -> None: ...


class _Job:
    """The sum of one slot. Only deposits are marked, since no bit flips here."""

    def __init__(self, exchange: Exchange, slot: int, sink: int) -> None:
        self.exchange, self.slot, self.sink = exchange, slot, sink
        self.tag = exchange.run, exchange.plan.series, slot
        ships_own = exchange.contribution is not None and not exchange.plan.offer_bytes
        self.circuit, self.intake = Circuit(exchange.duties, ships_own), Intake(exchange, slot)
        self.values: dict[tuple[int, str | None], list[float]] = {}
        self.used_marks = 0
        self.unadded = {n for n, d in enumerate(exchange.duties) if d.feeders or not d.parent}


class _Step:
    """It gathers the totals of one plan's slots."""

    def __init__(self, exchange: Exchange, jobs: list[_Job]) -> None:
        self.exchange, self.jobs = exchange, jobs
        self.summed: Summed | None = None
        self.arrivals = Arrivals()
        self.told: tuple[bool, int | None] = False, None
        self._checksum: int | None = None

    @property
    def checksum(self) -> int | None:
        exchange = self.exchange
        if not exchange.plan.offer_bytes:
            return 0
        if self._checksum is None and not (
            exchange.is_awaiting or any(job.unadded for job in self.jobs)
        ):
            given = (
                _mark((job.slot, n), (own[0][duty.start : duty.stop], own[1]))
                for job in self.jobs
                if (own := exchange.committed(job.slot))
                for n, duty in enumerate(exchange.duties)
            )
            self._checksum = checksums.total([*given, *(-job.used_marks for job in self.jobs)])
        return self._checksum


def _mark(place: tuple[int, int], term: Term | None) -> int:
    return zlib.crc32(repr((place, bytes(term[0]), term[1])).encode()) if term else 0


def _weighted(term: Term | None) -> list[float]:
    return [term[1] * value for value in array.array("f", bytes(term[0]))] if term else []


class Exchanger:
    def __init__(self, world: Environment, sidecar: Driver) -> None:
        self._world, self._sidecar, self._name = world, sidecar, sidecar.host.name
        self._series: Series[_Job] | None = None
        self._step: _Step | None = None
        self._decided: deque[_Step] = deque()
        self._waiting: dict[_Tag, tuple[int, dict[tuple[str, int], list[float]]]] = {}
        """The stripes that have yet to be taken, by sender, and the round in which they came."""
        self._sinks, self._moved_at = itertools.count(), dict[str, float]()
        self.sums, self.deposits = (Streams(world, sidecar.lane, self._name) for _ in range(2))
        self._dispatch: Dispatch | None = None
        self._consignments: dict[Member, Consignment] = {}
        self._keys, self._departures, self._told_at = itertools.count(), Departures(), 0.0
        self._stocks: dict[str, Stock[memoryview]] = {}
        self._closed: set[tuple[str, bytes]] = set()
        self._gauges: dict[str, Gauge] = {}
        self._last: Exchange | None = None

    def pursue(self, exchange: Exchange | None, dispatch: Dispatch | None = None) -> None:
        step, before, self._dispatch = self._step, self._dispatch, dispatch
        if step and self._series and exchange and exchange.is_same_sum(step.exchange):
            if step.exchange is not exchange:
                step.exchange = self._series.exchange = exchange
                self._sidecar.lane.later(0.0, self._advance)
        elif step or exchange:
            self._follow(exchange)
        if not (dispatch and before and (dispatch.run, dispatch.me) == (before.run, before.me)):
            self._renew({to.name for to in self._consignments})
        if dispatch and not dispatch.is_same(before):
            self._consign(dispatch)
            self._sidecar.lane.later(0.0, self._advance)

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

    def late_edges(self) -> Late:
        """Call it at every tick."""
        now, sums, last = self._world.timeline.now, self.sums, self._last
        waiting = [name for name in last.peers if sums.is_waiting(name)] if last else []
        self._gauges = {name: self._gauges.get(name) or Gauge() for name in waiting}
        late = {}
        for name, gauge in self._gauges.items():
            assert last
            count = sum(name == duty.parent or name in duty.followers for duty in last.duties)
            needed_rate = last.plan.needed_rate * count / len(last.duties)
            if lateness := gauge.look(now, True, sums.arrived_bytes(name), needed_rate):
                late[name] = lateness
        return late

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
        for to in dispatch.routes.takers:
            if to not in self._consignments:
                key = f"{dispatch.me.incarnation} {next(self._keys)}".encode()
                self._consignments[to] = Consignment(key)
        payloads = {each.ticket: memoryview(each.payload) for each in dispatch.deposits}
        for to, consignment in self._consignments.items():
            crates, is_urgent = consignment.update(dispatch, to)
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
        last, decided, series, self._step = self._step, self._decided, self._series, None
        is_same_round = last and exchange and exchange.plan.round == last.exchange.plan.round
        if last and last.summed and not is_same_round:
            decided.appendleft(last)
        while not is_kept(len(decided), sum(each.exchange.plan.length for each in decided)):
            decided.pop()
        if exchange:
            series = series if series and series.goes_on_in(exchange) else Series(exchange)
            series.follow(
                exchange, lambda slot: _Job(exchange.for_slot(slot), slot, next(self._sinks))
            )
            self._step = _Step(exchange, series.due)
        self._series = series = series if series and (exchange or series.is_lasting) else None
        kept = {job for each in decided for job in each.jobs}
        self.sums.recall(kept.union(series.jobs.values() if series else ()).__contains__)
        if not exchange:
            return
        oldest = exchange.plan.round - 2 * KEPT_STEPS
        self._waiting = {tag: each for tag, each in self._waiting.items() if each[0] >= oldest}
        renewed = exchange.members if exchange.plan.fresh else exchange.renewed
        self._gauges = {name: each for name, each in self._gauges.items() if name not in renewed}
        self._last = exchange
        if renewed and self._dispatch:
            self.sums.recall(lambda _: False, renewed)
            self._renew(renewed)
            self._consign(self._dispatch)
        duties = itertools.chain(exchange.duties, *(each for _, each in exchange.earlier))
        for name in dict.fromkeys(name for duty in duties for name in duty.followers):
            if peer := self._peer(name):
                self.sums.tell(name, functools.partial(peer.on_plan, exchange.run, exchange.plan))
        self._sidecar.lane.later(0.0, self._advance)

    def _report(self) -> None:
        if not ((step := self._step) and self._series):
            return
        awaited, now = self._series.awaited, self._world.timeline.now
        for name in (*awaited.terms, *awaited.totals):
            theirs = peer.exchanger if (peer := self._peer(name)) else None
            if theirs and any(
                each.is_moving(self._name) for each in (theirs.sums, theirs.deposits)
            ):
                self._moved_at[name] = now
        rate, link_s = self._measure(step.exchange.plan.length)
        awaited = step.arrivals.look(awaited, self._moved_at, now)
        moved = sum(len(job.values) for job in step.jobs)
        headway = Headway(moved, awaited, step.summed, rate, 0.0, link_s, step.checksum)
        self._sidecar.on_headway(step.exchange, headway)

    def _receive(
        self, sender: str, tag: _Tag, stripe: int, values: list[float], round: int
    ) -> None:
        self._waiting.setdefault(tag, (round, {}))[1][sender, stripe] = values
        self._advance()

    def _advance(self) -> None:
        if not (series := self._series):
            return
        for job in series.jobs.values():
            self._collect(job)
        done = 0
        while (travelling := [*series.travelling()]) and travelling[-1].sink >= done:
            for job in travelling:
                self._add(job, series.exchange)
            done = travelling[-1].sink + 1
        for job in series.jobs.values():
            self._ship(job, series.exchange)
        if not (step := self._step):
            return
        if not step.summed and all(job.circuit.complete for job in step.jobs):
            stripes = range(len(step.exchange.duties))
            total = (each for job in step.jobs for n in stripes for each in job.values[n, None])
            payload = array.array("f", total).tobytes()
            step.summed = Summed(payload, digest(payload))
        if step.told != (told := (step.summed is not None, step.checksum)):
            step.told = told
            self._report()

    def _collect(self, job: _Job) -> None:
        for (sender, stripe), values in self._waiting.pop(job.tag, (0, {}))[1].items():
            from_above = sender == job.exchange.duties[stripe].parent
            job.values[stripe, None if from_above else sender] = values
            job.circuit.landed(stripe, sender)
            self._moved_at[sender] = self._world.timeline.now

    def _add(self, job: _Job, exchange: Exchange) -> None:
        values, intake = job.values, job.intake
        intake.take_own(exchange, self._dispatch)
        for stripe, sender, term in intake.take(exchange, self._stocks):
            values[stripe, sender] = _weighted(term)
            self._moved_at[sender] = self._world.timeline.now
            job.used_marks += _mark((job.slot, stripe), term)
            job.circuit.landed(stripe, sender)
        for stripe in job.circuit.sums(len(exchange.duties)) if intake.has_own else ():
            duty, own = job.exchange.duties[stripe], intake.own_term(stripe)
            terms = [values[stripe, name] for name in duty.feeders]
            terms += [_weighted(own), [0.0] * ((duty.stop - duty.start) // 4)]
            values[stripe, None] = [sum(each) for each in zip(*filter(None, terms), strict=True)]
            job.circuit.summed(stripe)
            job.unadded.remove(stripe)
            job.used_marks += _mark((job.slot, stripe), own)

    def _ship(self, job: _Job, exchange: Exchange) -> None:
        for stripe, name, own in job.circuit.ships():
            shipped = _weighted(job.intake.own_term(stripe)) if own else job.values[stripe, None]
            if name in exchange.peers and (peer := self._peer(name)):
                given = self._name, job.tag, stripe, shipped, exchange.plan.round
                land = functools.partial(peer.exchanger._receive, *given)
                self.sums.ship(name, Shipment(job, 4 * len(shipped), land, job.sink))
