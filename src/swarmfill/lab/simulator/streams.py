"""The modelled streams between two members, which carry one stripe at a time."""

from __future__ import annotations

import bisect
from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from typing import NamedTuple

from swarmfill.lab.simulator.environment import Environment
from swarmfill.lab.simulator.timeline import Lane

_RETRY_S = 0.2


class Shipment(NamedTuple):
    label: object
    """What it is recalled by."""
    size_bytes: int
    land: Callable[[], None]
    """It is called in the receiver's process."""
    sink: int = 0
    """Those with lower numbers go first."""


class Streams:
    """One member's, by receiver. The receivers thus share its link evenly."""

    def __init__(self, world: Environment, lane: Lane, name: str) -> None:
        self._world, self._lane, self._name = world, lane, name
        self._queues = defaultdict[str, deque[Shipment]](deque)
        self._sending: dict[str, object] = {}
        """The label of what is on the link, or None while nothing can pass."""
        self._carried: dict[str, tuple[int, int, float, float]] = {}
        """The bytes before the last shipment, its size, when it began and how long it takes."""

    @property
    def unsent(self) -> set[object]:
        queued = (each.label for queue in self._queues.values() for each in queue)
        return {*queued, *self._sending.values()}

    def is_moving(self, to: str) -> bool:
        return self._sending.get(to) is not None and not self._lane.stops

    def is_waiting(self, to: str) -> bool:
        return to in self._sending

    def arrived_bytes(self, to: str) -> int:
        before_bytes, size_bytes, began, sent_s = self._carried.get(to, (0, 0, 0.0, 0.0))
        passed_s = self._world.timeline.now - began
        return before_bytes + int(size_bytes * min(passed_s / sent_s, 1) if sent_s else size_bytes)

    def ship(self, to: str, shipment: Shipment) -> None:
        bisect.insort(self._queues[to], shipment, key=lambda each: each.sink)
        if to not in self._sending:
            self._send(to)

    def recall(self, is_kept: Callable[[object], bool], receivers: Iterable[str] = ()) -> None:
        for to in receivers or self._queues:
            self._queues[to] = deque(each for each in self._queues[to] if is_kept(each.label))

    def tell(self, to: str, hear: Callable[[], None]) -> None:
        """A message between drivers, which is lost on a link that is cut."""
        network = self._world.network
        if (peer := network.listening.get(to)) and network.passes(self._name, to):
            peer.lane.later(network.rtt_s(self._name, to) / 2, hear)

    def _send(self, to: str) -> None:
        """What a cut holds up is sent when it ends. A stream that is reset loses its stripe."""
        queue, network = self._queues[to], self._world.network
        self._sending.pop(to, None)
        carried_bytes = sum(self._carried.pop(to, (0, 0))[:2])
        self._carried[to], pair = (carried_bytes, 0, 0.0, 0.0), (self._name, to)
        while queue and (peer := network.listening.get(to)):
            if not network.flows(self._name, to):
                self._sending[to] = None
                self._lane.later(_RETRY_S, self._send, to)
                return
            label, size_bytes, land, _ = queue.popleft()
            if (delay_s := network.stream_s(self._name, to, size_bytes)) is not None:
                network.bookings.later(pair, peer.lane, delay_s, land)
                self._sending[to] = label
                sent_s = max(delay_s - network.rtt_s(self._name, to) / 2, 0.0)
                self._carried[to] = carried_bytes, size_bytes, self._world.timeline.now, sent_s
                network.bookings.later(pair, self._lane, sent_s, self._send, to)
                return
        queue.clear()
