"""Carries out a node's exchanges with the production circuit, on modelled streams."""

from __future__ import annotations

import array
from typing import Protocol, cast

from swarmfill.group.allreduce.attempts import Exchange, Headway
from swarmfill.group.allreduce.stripes import Circuit
from swarmfill.group.context import Summed
from swarmfill.group.log.records import digest
from swarmfill.group.messages import StripePlan
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.model import Host
from swarmfill.lab.simulator.timeline import Lane

_CLOGGED_S, _CRAWLING_S = 0.5, 2.0
_KEPT_RECORDS = 16
_Tag = tuple[bytes, StripePlan]


class Driver(Protocol):
    """The sidecar that an exchanger runs in."""

    host: Host
    lane: Lane
    exchanger: Exchanger

    def on_headway(self, exchange: Exchange, headway: Headway) -> None: ...


class Exchanger:
    def __init__(self, world: Environment, sidecar: Driver) -> None:
        self._world, self._sidecar = world, sidecar
        self._exchange: Exchange | None = None
        self._early: dict[tuple[str, int], tuple[_Tag, dict[int, list[float]]]] = {}
        """By sender and round, the stripes of its last plan that have yet to be taken."""

    def pursue(self, exchange: Exchange | None) -> None:
        if exchange is self._exchange:
            return
        self._exchange = exchange
        if exchange:
            self._circuit = Circuit(exchange.duties, exchange.contribution is not None)
            self._values: dict[tuple[int, str | None], list[float]] = {}
            self._stuck: dict[str, float] = {}
            """Since when its streams to each have carried next to nothing."""
            self._summed: Summed | None = None
            self._sidecar.lane.later(0.0, self._advance)

    def tick(self) -> None:
        if self._exchange:
            now = self._world.timeline.now
            clogged = tuple(name for name, at in self._stuck.items() if now - at > _CLOGGED_S)
            rate = int(self._sidecar.host.gbps * 1e9 / 8)
            link_s = self._world.job.update_bytes / rate
            headway = Headway(len(self._values), clogged, self._summed, rate, 0.0, (link_s, link_s))
            self._sidecar.on_headway(self._exchange, headway)

    def receive(self, sender: str, tag: _Tag, stripe: int, values: list[float]) -> None:
        if self._early.get(key := (sender, tag[1].round), (None,))[0] != tag:
            self._early = {k: v for k, v in self._early.items() if k[1] > key[1] - _KEPT_RECORDS}
            self._early[key] = tag, {}
        self._early[key][1][stripe] = values
        self._advance()

    def _advance(self) -> None:
        if not (exchange := self._exchange) or self._summed:
            return
        circuit, values, tag = self._circuit, self._values, (exchange.run, exchange.plan)
        for sender, round in [key for key, early in self._early.items() if early[0] == tag]:
            for stripe, landed in self._early.pop((sender, round))[1].items():
                from_above = sender == exchange.duties[stripe].parent
                values[stripe, None if from_above else sender] = landed
                circuit.landed(stripe, sender)
        for stripe in circuit.sums(len(exchange.duties)):
            terms = [values[stripe, name] for name in exchange.duties[stripe].feeders]
            terms += [self._own(exchange, stripe)] if exchange.contribution else []
            values[stripe, None] = [sum(each) for each in zip(*terms, strict=True)]
            circuit.summed(stripe)
        for stripe, name, own in circuit.ships():
            self._ship(
                exchange, name, stripe, self._own(exchange, stripe) if own else values[stripe, None]
            )
        if circuit.complete:
            total = (each for n in range(len(exchange.duties)) for each in values[n, None])
            payload = array.array("f", total).tobytes()
            self._summed = Summed(payload, digest(payload))
            self.tick()

    @staticmethod
    def _own(exchange: Exchange, stripe: int) -> list[float]:
        own, (start, stop) = exchange.contribution, exchange.duties[stripe][:2]
        return [own.weight * v for v in array.array("f", own.payload[start:stop])] if own else []

    def _ship(self, exchange: Exchange, name: str, stripe: int, values: list[float]) -> None:
        if name not in exchange.peers:
            return
        network, me = self._world.network, self._sidecar.host.name
        peer = cast("Driver | None", network.listening.get(name))
        delay_s = network.stream_s(me, name, 4 * len(values))
        if not peer or not network.flows(me, name) or (delay_s or 0.0) > _CRAWLING_S:
            self._stuck.setdefault(name, self._world.timeline.now)
        if peer and delay_s is not None:
            tag = exchange.run, exchange.plan
            peer.lane.later(delay_s, peer.exchanger.receive, me, tag, stripe, values)
