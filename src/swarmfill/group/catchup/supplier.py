"""One member that a learner fetches slices from: what it owes, and when that should come."""

from __future__ import annotations

import math
from collections import deque
from typing import NamedTuple

from swarmfill.bulk.earliest_finish import ArrivalLine
from swarmfill.group.failure_detector import Peer
from swarmfill.group.messages import Slice

_WINDOW_S = 0.25
"""Orders cover this much beyond two round trips. A link is shared by the bytes in flight, so with
less the state's streams would take it all. With more, heartbeats would wait long behind the
slices."""
_MOST_ORDERS = 128
_MEMORY_S = 0.3
_GROWTH = 4
"""A window is at most this many times what has come, since a first burst looks like any rate."""


class SliceOrder(NamedTuple):
    record: int
    start: int
    stop: int
    at: float

    @property
    def size(self) -> int:
        return self.stop - self.start


class SliceSupplier:
    def __init__(self, peer: Peer) -> None:
        self.peer = peer
        self.orders: deque[SliceOrder] = deque()
        self._owed_bytes = self._total_bytes = 0
        self._answered_at = 0.0
        self._recent_bytes = self._recent_s = 0.0
        """What has come lately, and how long it was due for. Idleness is not slowness."""

    @property
    def is_tried(self) -> bool:
        return self._total_bytes > 0

    @property
    def has_room(self) -> bool:
        within = self._cost_s(self._owed_bytes) < _WINDOW_S + 2 * self.peer.rtt_s
        within = within and self._owed_bytes < _GROWTH * self._total_bytes
        return len(self.orders) < 2 or (within and len(self.orders) < _MOST_ORDERS)

    def line(self, size: int, now: float) -> ArrivalLine:
        """When further slices of this size would come, if they were asked for now."""
        queue_s = 0.0
        if self.orders:
            queue_s = self._first_s(now) + self._cost_s(self._owed_bytes - self.orders[0].size)
        return ArrivalLine(max(self.peer.rtt_s, queue_s), self._cost_s(size))

    def forecast(self, now: float) -> list[tuple[SliceOrder, float]]:
        """How long until each order comes."""
        found: list[tuple[SliceOrder, float]] = []
        for order in self.orders:
            wait_s = found[-1][1] + self._cost_s(order.size) if found else self._first_s(now)
            found.append((order, wait_s))
        return found

    def ask(self, order: SliceOrder) -> None:
        self.orders.append(order)
        self._owed_bytes += order.size

    def speed_up(self, rate: float) -> None:
        """Its link has so much more to give from now on."""
        self._recent_bytes += rate * self._recent_s

    def answered(self, answer: Slice, size: int, now: float) -> SliceOrder | None:
        key = (answer.index, answer.start, answer.stop)
        order = next((each for each in self.orders if each[:3] == key), None)
        if order is None:
            return None
        if size:
            took_s = max(now - self._due_at(order), 1e-5)
            kept = math.exp(-took_s / (_MEMORY_S + self.peer.rtt_s))
            self._recent_bytes = kept * self._recent_bytes + size
            self._recent_s = kept * self._recent_s + took_s
            self._total_bytes += size
        self.orders.remove(order)
        self._owed_bytes -= order.size
        self._answered_at = now
        return order

    def lost(self) -> list[SliceOrder]:
        """A member answers at once, so these would have come before the heartbeat that it sent
        since."""
        found = []
        while self.orders and self.peer.echo >= self.orders[0].at:
            found.append(self.orders.popleft())
            self._owed_bytes -= found[-1].size
        return found

    def _cost_s(self, size: int) -> float:
        """Nothing for one that is untried, so that each gets its chance."""
        return size * self._recent_s / self._recent_bytes if self.is_tried else 0.0

    def _due_at(self, order: SliceOrder) -> float:
        """When its first byte should come."""
        return max(self._answered_at, order.at + self.peer.least_rtt_s)

    def _first_s(self, now: float) -> float:
        """An order that is overdue is expected to take as long again."""
        return abs(self._due_at(self.orders[0]) + self._cost_s(self.orders[0].size) - now)
