"""A joiner's link to one donor, and its streams. Like TCP, they keep order and wait out a cut."""

from __future__ import annotations

import math
from collections import deque
from dataclasses import dataclass
from typing import Protocol, cast

from swarmfill.bulk.streams import Counters
from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.target import Sink
from swarmfill.lab.simulator.timeline import Lane
from swarmfill.lab.simulator.violation import Violation
from swarmfill.transfer import wire

_CONNECT_S = 10.0
_RESEND_S = 0.2
_STREAMS = 4
"""Whatever the joiner asks for, since that depends on the cores of the machine that it runs on."""


class Server(Protocol):
    """The donor at the far end of a line."""

    @property
    def crowd(self) -> int: ...
    def hear(self, line: Line, request: wire.Request) -> None: ...
    def settle_soon(self) -> None: ...


class Listener(Protocol):
    """The sidecar that it runs in."""

    lane: Lane
    donor: Server


class Owner(Protocol):
    """The puller at the near end."""

    def on_news(self, is_routine: bool = False) -> None: ...
    def on_bell(self) -> None: ...
    def on_shipment(self) -> None: ...


@dataclass(eq=False)
class _Shipment:
    serial: int
    label: tuple[int, int, int, int]
    data: memoryview
    bits: bytes
    same: bool
    due_at: float
    sent_bytes: int = 0


class Line:
    """It is the joiner's `Line`, and the donor's `Outlet`."""

    instead: tuple[str, ...] = ()
    key = b"key"
    jumps = False
    is_local = True
    """It is looked at only if the two addresses have one host."""
    warm_rate = 0.0
    heard_bytes = 0

    def __init__(
        self, world: Environment, joiner: str, lane: Lane, address: str, owner: Owner
    ) -> None:
        self._world, self.joiner, self._lane, self._owner = world, joiner, lane, owner
        self.address, self.name, self.rtt_s = address, "", math.inf
        self.error: Exception | None = None
        self.counters = Counters()
        self._delay_s = world.network.rtt_s(joiner, address) / 2
        self._sidecar: Listener | None = None
        self._requests: deque[tuple[float, wire.Request]] = deque()
        self._answers: deque[tuple[float, wire.Answer, bytes]] = deque()
        self._sink: tuple[Sink, int] | None = None
        self.shipments: deque[_Shipment] = deque()
        self._shipped: list[int] = []
        self._window_bytes = self._mark = 0
        self._last: dict[type, wire.Answer] = {}
        self._donor_silent_s = self._joiner_silent_s = 0.0
        self._hung_up = False
        """By the donor."""
        lane.later(5 * self._delay_s, self._connect, world.timeline.now + _CONNECT_S)

    # The joiner's end.

    def send(self, request: wire.Request) -> None:
        if self._sidecar and not self.error:
            self._requests.append((self._world.timeline.now + self._delay_s, request))
            self._sidecar.lane.later(self._delay_s, self._deliver, self._sidecar)

    def receive(self) -> list[tuple[wire.Answer, bytes]]:
        answers, now, due = self._answers, self._world.timeline.now, []
        if self._sidecar and not self.error and self._joined:
            while answers and answers[0][0] <= now:
                due.append(answers.popleft()[1:])
            if not answers and (self._hung_up or self._sidecar.lane.dead):
                self.error = ConnectionResetError("it closed the link")
        return due

    def widen(self, count: int) -> bool:
        if not self.counters.threads:
            self.counters = Counters(_STREAMS, _STREAMS)
        return True

    def expect(self, sink: Sink, source: int) -> None:
        self._sink = sink, source

    def ring_at(self, whole_bytes: int) -> None:
        self._mark = whole_bytes
        self._ring_if_due()

    def close(self) -> None:
        self.error = self.error or ConnectionAbortedError("the link was closed")
        if self._sidecar and self._joined:
            self._sidecar.lane.later(self._delay_s, self._hang_up, self._sidecar)

    # The donor's end.

    def answer(self, answer: wire.Answer, payload: bytes = b"") -> None:
        if isinstance(answer, wire.Roots):
            self._world.checker.truth.pedigrees.vouched(self.address, self.joiner)
        self._answers.append((self._world.timeline.now + self._delay_s, answer, payload))
        is_routine = wire.is_routine(answer, self._last.get(type(answer)))
        self._last[type(answer)] = answer
        self._lane.later(self._delay_s, self._owner.on_news, is_routine)

    def ship(
        self,
        serial: int,
        label: tuple[int, int, int, int],
        data: memoryview,
        hashes: bytes,
        theirs: bytes,
    ) -> None:
        due_at = self._world.timeline.now + self._delay_s
        self.shipments.append(_Shipment(serial, label, data, hashes, hashes == theirs, due_at))
        if self._sink:
            self._sink[0].notice(label)
        self._owner.on_shipment()

    def steer(self, window_bytes: int, width: int, rate: float) -> None:
        self._window_bytes = window_bytes

    def recall(self, serial: int) -> None:
        for each in [s for s in self.shipments if s.serial == serial and not s.sent_bytes]:
            self.shipments.remove(each)
            self._shipped.append(serial)

    def shipped(self) -> list[int]:
        shipped, self._shipped = self._shipped, []
        return shipped

    # The streams.

    @property
    def flowing(self) -> bool:
        """Blocks for a sink that the joiner has yet to name wait in the streams."""
        if not (self.shipments and self._sidecar and self._sink) or self.error:
            return False
        first, lane = self.shipments[0], self._sidecar.lane
        return (
            first.due_at <= self._world.timeline.now
            and first.label[0] <= self._sink[0].number
            and (first.sent_bytes > 0 or self._window_bytes > 0)
            and not (lane.dead or lane.stops)
            and self._joined
        )

    def carry(self, room_bytes: float, senders: int) -> None:
        """Moves its share of so many bytes, which is the less the more joiners the donor has."""
        sidecar = cast("Listener", self._sidecar)
        uplink = self._world.network.uplink_share(self.address, self.joiner)
        room_bytes *= self._world.network.send_shares.get(self.address, 1)
        room = int(min(room_bytes / max(senders, sidecar.donor.crowd), room_bytes * min(uplink, 1)))
        while room and self.flowing:
            first = self.shipments[0]
            size = 0 if first.same else min(room, len(first.data) - first.sent_bytes)
            room, first.sent_bytes = room - size, first.sent_bytes + size
            self._count(read_bytes=size or 1)
            if first.same or first.sent_bytes == len(first.data):
                self._arrive(self.shipments.popleft())
                sidecar.donor.settle_soon()

    def _arrive(self, shipment: _Shipment) -> None:
        (number, shard, version, step), size = shipment.label, len(shipment.data)
        sink, source = cast("tuple[Sink, int]", self._sink)
        bits, receipt = shipment.data[: len(shipment.bits)], shipment.data[len(shipment.bits) :]
        parts = self._world.checker.parts
        if bits != shipment.bits or not parts.covers(receipt, step, self.address):
            raise Violation(f"{self.name} sends other bytes than its copy of step {step}")
        self._shipped.append(shipment.serial)
        self._count(wire_bytes=shipment.sent_bytes or 1)
        weather = self._world.network.weather
        if weather and self._world.chance.random() < 5 * weather.reset:
            self._count(breaks=1)
            self._owner.on_bell()
        elif number != sink.number or not sink.store(
            shard, version, step, None if shipment.same else shipment.bits, source
        ):
            self._count(wasted_bytes=size)
        else:
            self._count(**{"kept_bytes" if shipment.same else "stored_bytes": size})
        self._ring_if_due()

    def _ring_if_due(self) -> None:
        if 0 < self._mark <= self.counters.whole_bytes:
            self._mark = 0
            self._owner.on_bell()

    def _count(self, **more: int) -> None:
        counters = self.counters
        self.counters = counters._replace(**{k: getattr(counters, k) + n for k, n in more.items()})

    # The link.

    @property
    def _joined(self) -> bool:
        return self._world.network.joined(self.joiner, self.address)

    def _connect(self, give_up_at: float, again: bool = False) -> None:
        timeline = self._world.timeline
        sidecar = cast("Listener | None", self._world.network.listening.get(self.address))
        network, ends = self._world.network, (self.joiner, self.address)
        refused = network.refuses(*ends)
        called_back = (again or refused) and network.calls_back(*ends)
        admitted = network.admits(*ends) or called_back
        if self.error:
            return
        if refused and not called_back:
            self.error = ConnectionRefusedError("no connection")
        elif self._joined and admitted and sidecar and not sidecar.lane.stops:
            self._sidecar, self.name, self.rtt_s = sidecar, self.address, 2 * self._delay_s
            timeline.later(wire.PING_S, self._ping, sidecar)
        elif timeline.now < give_up_at:
            self._lane.later(1.0, self._connect, give_up_at, True)
        else:
            self.error = TimeoutError("no answer")
        self._owner.on_news()

    def _deliver(self, sidecar: Listener) -> None:
        requests, now = self._requests, self._world.timeline.now
        if self._hung_up or not requests:
            return
        if not self._joined:
            sidecar.lane.later(_RESEND_S, self._deliver, sidecar)
            return
        while requests and requests[0][0] <= now:
            sidecar.donor.hear(self, requests.popleft()[1])

    def _ping(self, sidecar: Listener) -> None:
        """Each end counts the other's silence only while it runs itself."""
        joiner_up = not (self._lane.dead or self._lane.stops or self.error)
        donor_up = not (sidecar.lane.dead or sidecar.lane.stops or self._hung_up)
        if joiner_up and donor_up and self._joined:
            self._donor_silent_s = self._joiner_silent_s = 0.0
        else:
            self._donor_silent_s += wire.PING_S * joiner_up
            self._joiner_silent_s += wire.PING_S * donor_up
        if self._donor_silent_s >= wire.SILENCE_S and not self.error:
            self.error = TimeoutError("silent")
            self._owner.on_bell()
        if self._joiner_silent_s >= 2 * wire.SILENCE_S:
            self._hang_up(sidecar)
        if not ((self.error or self._lane.dead) and (self._hung_up or sidecar.lane.dead)):
            self._world.timeline.later(wire.PING_S, self._ping, sidecar)

    def _hang_up(self, sidecar: Listener) -> None:
        if not self._hung_up:
            self._hung_up = True
            self._shipped += (each.serial for each in self.shipments)
            self.shipments.clear()
            sidecar.donor.hear(self, wire.Close())
