"""Carries out a node's exchanges with the production circuit, on modelled streams."""

from __future__ import annotations

import array
from collections import defaultdict, deque
from typing import Protocol, cast

from swarmfill.group.allreduce.attempts import Headway
from swarmfill.group.allreduce.stripes import STILL_S, Awaited, Circuit
from swarmfill.group.context import Summed
from swarmfill.group.exchange import Exchange
from swarmfill.group.log.records import digest
from swarmfill.group.messages import StripePlan
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.timeline import Lane

_KEPT_RECORDS = 16
_Tag = tuple[bytes, StripePlan]


class Driver(Protocol):
    """The sidecar that an exchanger runs in."""

    host: Host
    lane: Lane
    exchanger: Exchanger

    def on_headway(self, exchange: Exchange, headway: Headway) -> None: ...


class _Job:
    def __init__(self, exchange: Exchange) -> None:
        self.exchange, self.tag = exchange, _tag(exchange)
        self.circuit = Circuit(exchange.duties, exchange.contribution is not None)
        self.values: dict[tuple[int, str | None], list[float]] = {}
        self.summed: Summed | None = None
        self.moved_at: dict[str, float] = {}
        """By sender, when its bytes were last seen to be arriving."""
        self.is_void = False
        """It was given up, so what it has yet to send is taken back."""

    def own(self, stripe: int) -> list[float]:
        own, (start, stop) = self.exchange.contribution, self.exchange.duties[stripe][:2]
        return [own.weight * v for v in array.array("f", own.payload[start:stop])] if own else []


def _tag(exchange: Exchange) -> _Tag:
    return exchange.run, exchange.plan.route


class Exchanger:
    def __init__(self, world: Environment, sidecar: Driver) -> None:
        self._world, self._sidecar = world, sidecar
        self._job: _Job | None = None
        self._early_job: _Job | None = None
        self._waiting: dict[tuple[str, int, bool], tuple[_Tag, dict[int, list[float]]]] = {}
        """The stripes that have yet to be taken, of each sender's last plan after a record, and of
        the sum that it has started early beside that."""
        self._queues = defaultdict[str, deque[tuple[_Job, int, list[float]]]](deque)
        """By receiver. The first is on the link, which the receivers thus share evenly."""

    def pursue(self, exchange: Exchange | None, early: Exchange | None = None) -> None:
        before = self._job, self._early_job
        self._job, self._early_job = self._job_for(exchange), self._job_for(early)
        for job in before:
            if job and job not in (self._job, self._early_job):
                is_replaced = exchange is not None and exchange.step == job.exchange.step
                job.is_void = is_replaced or not job.summed

    def tick(self) -> None:
        if job := self._job:
            rate, link_s = self._measure(job.exchange.plan.length)
            headway = Headway(len(job.values), self._awaited(job), job.summed, rate, 0.0, link_s)
            self._sidecar.on_headway(job.exchange, headway._replace(checksum=0))

    def receive(self, sender: str, tag: _Tag, stripe: int, values: list[float]) -> None:
        key = sender, tag[1].attempt[0], tag[1].continues is None
        if self._waiting.get(key, (None,))[0] != tag:
            oldest = key[1] - _KEPT_RECORDS
            self._waiting = {each: held for each, held in self._waiting.items() if each[1] > oldest}
            self._waiting[key] = tag, {}
        self._waiting[key][1][stripe] = values
        self._advance_all()

    def _awaited(self, job: _Job) -> Awaited:
        awaited, now, still = job.circuit.awaited, self._world.timeline.now, list[str]()
        for name in dict.fromkeys((*awaited.terms, *awaited.totals)):
            peer = cast("Driver | None", self._world.network.listening.get(name))
            if peer and not peer.lane.stops and peer.exchanger._queues[self._sidecar.host.name]:
                job.moved_at[name] = now
            if now - job.moved_at.setdefault(name, now) > STILL_S:
                still.append(name)
        return awaited._replace(still=tuple(still))

    def _measure(self, length: int) -> tuple[int, tuple[float, float]]:
        """As `Headway` has them. A real member has to find its rates out."""
        rate = int(self._sidecar.host.gbps * 1e9 / 8)
        link_s = self._world.job.update_bytes / rate
        return rate, (link_s, link_s)

    def _job_for(self, exchange: Exchange | None) -> _Job | None:
        if not exchange:
            return None
        for job in filter(None, (self._job, self._early_job)):
            if job.exchange is exchange or job.tag == _tag(exchange):
                job.exchange = exchange
                return job
        self._sidecar.lane.later(0.0, self._advance_all)
        return _Job(exchange)

    def _advance_all(self) -> None:
        for job in self._job, self._early_job:
            if job and not job.summed:
                self._advance(job)

    def _advance(self, job: _Job) -> None:
        exchange, circuit, values = job.exchange, job.circuit, job.values
        for key in [key for key, held in self._waiting.items() if held[0] == job.tag]:
            for stripe, landed in self._waiting.pop(key)[1].items():
                from_above = (sender := key[0]) == exchange.duties[stripe].parent
                values[stripe, None if from_above else sender] = landed
                circuit.landed(stripe, sender)
                job.moved_at[sender] = self._world.timeline.now
        for stripe in circuit.sums(len(exchange.duties)):
            terms = [values[stripe, name] for name in exchange.duties[stripe].feeders]
            terms += [job.own(stripe)] if exchange.contribution else []
            values[stripe, None] = [sum(each) for each in zip(*terms, strict=True)]
            circuit.summed(stripe)
        for stripe, name, own in circuit.ships():
            self._ship(job, name, stripe, job.own(stripe) if own else values[stripe, None])
        if circuit.complete:
            total = (each for n in range(len(exchange.duties)) for each in values[n, None])
            payload = array.array("f", total).tobytes()
            job.summed = Summed(payload, digest(payload))
            self.tick()

    def _ship(self, job: _Job, name: str, stripe: int, values: list[float]) -> None:
        if name in job.exchange.peers:
            self._queues[name].append((job, stripe, values))
            if len(self._queues[name]) == 1:
                self._send_first(name)

    def _send_first(self, name: str) -> None:
        queue, network, me = self._queues[name], self._world.network, self._sidecar.host.name
        while queue:
            job, stripe, values = queue[0]
            peer = cast("Driver | None", network.listening.get(name))
            delay_s = None if job.is_void else network.stream_s(me, name, 4 * len(values))
            if peer and delay_s is not None:
                peer.lane.later(delay_s, peer.exchanger.receive, me, job.tag, stripe, values)
                sent_s = max(delay_s - network.rtt_s(me, name) / 2, 0.0)
                self._sidecar.lane.later(sent_s, self._send_next, name)
                return
            queue.popleft()

    def _send_next(self, name: str) -> None:
        self._queues[name].popleft()
        self._send_first(name)
