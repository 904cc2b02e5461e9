"""The simulator's links, with TCP's costs and the faults of a wide network.

The costs were fitted to `benchmarks/adapter/torch_links.py`. An edge that has not been used for a
minute is cold: it needs a link, a stream and slow start. A card whose queue overflows wastes some
of its rate, and delays and drops the messages that cross it.
"""

import dataclasses
import math

from swarmfill.group.link_times import NOTABLE_S
from swarmfill.lab.simulator import exchanger
from swarmfill.lab.simulator.network import Network

_PACKET_BYTES, _RETRANSMISSION_S = 1400, 0.28
_OPENING_ROUND_TRIPS, _FIRST_WINDOW_BYTES, _KEPT_S = 6, 14_000, 60.0
_QUEUE_S, _OVERFLOWING_SHARE, _OVERFLOWING_LOSS = 0.065, 0.85, 0.03
_LEAST_SEEN = 0.4
"""The share of its rate that a link may show in a sum that does not fill it."""


class WideNetwork(Network):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.scale = self._bytes_per_byte
        self.up_gbps: dict[str, float] = {}
        self.route_gbps: dict[tuple[str, str], float] = {}
        """From one region to another. All their stripes and payloads share it."""
        self._routed_until: dict[tuple[str, str], float] = {}
        self.far_loss = self.far_bytes = 0.0
        self.is_metered = True
        """Members know their links' rates at once, where real ones have to measure them."""
        self._windows: dict[tuple[str, str], tuple[float, float]] = {}
        """For each edge, its window in bytes and when it was last used."""
        self._repairs: dict[tuple[str, str], tuple[float, float]] = {}
        """For each edge, how long repairs have held its burst of stripes up, and when that ends."""

    def is_far(self, a: str, b: str) -> bool:
        return b in self.hosts and self.hosts[a].region != self.hosts[b].region

    def rates(self, name: str) -> tuple[float, float]:
        """In bytes a second, up and down. Headers take a twenty-second of a link."""
        gbps = self.hosts[name].gbps
        return self.up_gbps.get(name, gbps) * 119.5e6, gbps * 119.5e6

    def rate(self, a: str, b: str) -> float:
        route_gbps = self.route_gbps.get((self.hosts[a].region, self.hosts[b].region), math.inf)
        return min(self.rates(a)[0], self.rates(b)[1], route_gbps * 119.5e6)

    def rebook(self) -> None:
        super().rebook()
        self._routed_until = {r: at for r, at in self._routed_until.items() if r in self.route_gbps}

    def _routed_s(self, a: str, b: str, size_bytes: float) -> float:
        """How long these bytes wait for a slow route, and take on it."""
        if (route := (self.hosts[a].region, self.hosts[b].region)) not in self.route_gbps:
            return 0.0
        now, own_s = self._timeline.now, size_bytes / (self.route_gbps[route] * 119.5e6)
        self._routed_until[route] = max(self._routed_until.get(route, 0.0), now) + own_s
        return self._routed_until[route] - now

    def stream_s(self, a: str, b: str, size: int) -> float | None:
        if not self.flows(a, b):
            return None
        now, up, down = self._timeline.now, self._sending_until, self._receiving_until
        size_bytes = size * self.scale
        for name, busy, rate in (a, up, self.rates(a)[0]), (b, down, self.rates(b)[1]):
            share = _OVERFLOWING_SHARE if busy.get(name, 0.0) > now + _QUEUE_S else 1.0
            busy[name] = max(busy.get(name, 0.0), now) + size_bytes / (share * rate)
        self.far_bytes += size_bytes * self.is_far(a, b)
        sent_s = max(up[a] - now, down[b] - now, self._starting_s(a, b, size_bytes))
        sent_s = max(sent_s, self._routed_s(a, b, size_bytes))
        return sent_s + self.rtt_s(a, b) / 2 + self._repairs_s(a, b, size_bytes)

    def _starting_s(self, a: str, b: str, size_bytes: float) -> float:
        """How long the edge waits for its window to open."""
        now, round_trips = self._timeline.now, 0
        window_bytes, used_at = self._windows.get((a, b), (0.0, -math.inf))
        if now - used_at > _KEPT_S:
            is_open = now - self._windows.get((b, a), (0.0, -math.inf))[1] <= _KEPT_S
            window_bytes, round_trips = _FIRST_WINDOW_BYTES, _OPENING_ROUND_TRIPS * (not is_open)
        while size_bytes > window_bytes:
            size_bytes, window_bytes = size_bytes - window_bytes, 2 * window_bytes
            round_trips += 1
        self._windows[a, b] = window_bytes, now
        return round_trips * self.rtt_s(a, b)

    def _overflows(self, a: str, b: str) -> bool:
        busy_until = max(self._sending_until.get(a, 0.0), self._receiving_until.get(b, 0.0))
        return busy_until > self._timeline.now + _QUEUE_S

    def _repairs_s(self, a: str, b: str, size_bytes: float) -> float:
        """Each repair of lost packets takes a round trip, and may be lost in turn.

        TCP sends on meanwhile, so a stripe that follows another is held up only if it needs longer.
        """
        repairs_s, packets = 0.0, size_bytes / _PACKET_BYTES
        while self.is_far(a, b) and self._chance.random() > (1 - self.far_loss) ** packets:
            repairs_s, packets = repairs_s + self.rtt_s(a, b), max(packets * self.far_loss, 1)
        now, (paid_s, until) = self._timeline.now, self._repairs.get((a, b), (0.0, 0.0))
        paid_s *= now <= until
        more_s = max(repairs_s - paid_s, 0.0)
        self._repairs[a, b] = paid_s + more_s, now + more_s + self.rtt_s(a, b)
        return more_s

    def send(self, source, send) -> None:
        name, link = source.host.name, source.links.get(send.address)
        if send.payload and (name, send.address) in self.blocked:
            return
        is_queued = self._overflows(name, send.address)
        loss = self.far_loss * self.is_far(name, send.address) + _OVERFLOWING_LOSS * is_queued
        if link and (is_queued or loss):
            held_s = _QUEUE_S * is_queued + _RETRANSMISSION_S * (self._chance.random() < loss)
            link.free_at = max(link.free_at, self._timeline.now + held_s)
        super().send(source, send)

    def _carry(self, source, peer, link, gigabits: float) -> None:
        name, host, size_bytes = source.host.name, source.host, gigabits / 8e-9
        self.far_bytes += size_bytes * self.is_far(name, peer.host.name)
        source.host = dataclasses.replace(host, gbps=self.up_gbps.get(name, host.gbps))
        routed_s = self._routed_s(name, peer.host.name, size_bytes)
        super()._carry(source, peer, link, gigabits, self._timeline.now + routed_s)
        source.host = host


class Exchanger(exchanger.Exchanger):
    def _measure(self, length: int) -> tuple[int, tuple[float, float]]:
        network = self._world.network
        up, down = (rate / network.scale for rate in network.rates(self._sidecar.host.name))
        seen = up if length / up > NOTABLE_S else up * self._world.chance.uniform(_LEAST_SEEN, 1)
        return int(seen), (length / up, length / down) if network.is_metered else (0.0, 0.0)
