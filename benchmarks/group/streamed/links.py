"""The simulator's links, with the faults of a wide network."""

import dataclasses

from swarmfill.lab.simulator import exchanger
from swarmfill.lab.simulator.network import Network

_PACKET_BYTES, _RETRANSMISSION_S = 1400, 0.28


class WideNetwork(Network):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.scale = self._bytes_per_byte
        self.up_gbps: dict[str, float] = {}
        self.far_loss = self.far_bytes = 0.0
        self.is_metered = True
        """Members know their links' rates at once, where real ones have to measure them."""

    def is_far(self, a: str, b: str) -> bool:
        return b in self.hosts and self.hosts[a].region != self.hosts[b].region

    def rates(self, name: str) -> tuple[float, float]:
        """In bytes a second, up and down. Headers take a twenty-second of a link."""
        gbps = self.hosts[name].gbps
        return self.up_gbps.get(name, gbps) * 119.5e6, gbps * 119.5e6

    def stream_s(self, a: str, b: str, size: int) -> float | None:
        if not self.flows(a, b):
            return None
        now, up, down = self._timeline.now, self._sending_until, self._receiving_until
        size_bytes = size * self.scale
        up[a] = max(up.get(a, 0.0), now) + size_bytes / self.rates(a)[0]
        down[b] = max(down.get(b, 0.0), now) + size_bytes / self.rates(b)[1]
        self.far_bytes += size_bytes * self.is_far(a, b)
        return max(up[a], down[b]) - now + self.rtt_s(a, b) / 2 + self._repairs_s(a, b, size_bytes)

    def _repairs_s(self, a: str, b: str, size_bytes: float) -> float:
        """Each repair of lost packets takes a round trip, and may be lost in turn."""
        repairs_s, packets = 0.0, size_bytes / _PACKET_BYTES
        while self.is_far(a, b) and self._chance.random() > (1 - self.far_loss) ** packets:
            repairs_s, packets = repairs_s + self.rtt_s(a, b), max(packets * self.far_loss, 1)
        return repairs_s

    def send(self, source, send) -> None:
        name, link = source.host.name, source.links.get(send.address)
        if send.payload and (name, send.address) in self.blocked:
            return
        if link and self.is_far(name, send.address) and self._chance.random() < self.far_loss:
            link.free_at = max(link.free_at, self._timeline.now + _RETRANSMISSION_S)
        super().send(source, send)

    def _carry(self, source, peer, link, gigabits: float) -> None:
        name, host, size_bytes = source.host.name, source.host, gigabits / 8e-9
        self.far_bytes += size_bytes * self.is_far(name, peer.host.name)
        source.host = dataclasses.replace(host, gbps=self.up_gbps.get(name, host.gbps))
        super()._carry(source, peer, link, gigabits)
        source.host = host


class Exchanger(exchanger.Exchanger):
    def _measure(self, length: int) -> tuple[int, tuple[float, float]]:
        network = self._world.network
        up, down = (rate / network.scale for rate in network.rates(self._sidecar.host.name))
        return int(up), (length / up, length / down) if network.is_metered else (0.0, 0.0)
