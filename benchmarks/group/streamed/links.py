"""The simulator's links, with the faults of a wide network and streams that share them fairly."""

from collections import defaultdict, deque

from swarmfill.group.allreduce.attempts import Headway
from swarmfill.lab.simulator import exchanger
from swarmfill.lab.simulator.network import Network

_PACKET_BYTES, _RETRANSMISSION_S = 1400, 0.28


class WideNetwork(Network):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.scale = self._bytes_per_byte
        self.up_gbps: dict[str, float] = {}
        self.far_loss = self.far_bytes = 0.0

    def is_far(self, a: str, b: str) -> bool:
        return b in self.hosts and self.hosts[a].region != self.hosts[b].region

    def rates(self, name: str) -> tuple[float, float]:
        """In bytes a second, up and down. Headers take a twenty-second of a link."""
        gbps = self.hosts[name].gbps
        return self.up_gbps.get(name, gbps) * 119.5e6, gbps * 119.5e6

    def carry(self, a: str, b: str, size_bytes: float) -> float:
        """The seconds until so many bytes have passed both network cards."""
        now, up, down = self._timeline.now, self._sending_until, self._receiving_until
        up[a] = max(up.get(a, 0.0), now) + size_bytes / self.rates(a)[0]
        down[b] = max(down.get(b, 0.0), now) + size_bytes / self.rates(b)[1]
        self.far_bytes += size_bytes * self.is_far(a, b)
        return max(up[a], down[b]) - now

    def delay_s(self, a: str, b: str, size_bytes: float) -> float:
        """Each repair of lost packets takes a round trip, and may be lost in turn."""
        delay_s, packets = self.rtt_s(a, b) / 2, size_bytes / _PACKET_BYTES
        while self.is_far(a, b) and self._chance.random() > (1 - self.far_loss) ** packets:
            delay_s, packets = delay_s + self.rtt_s(a, b), max(packets * self.far_loss, 1)
        return delay_s

    def send(self, source, send) -> None:
        name, link = source.host.name, source.links.get(send.address)
        if send.payload and (name, send.address) in self.blocked:
            return
        if link and self.is_far(name, send.address) and self._chance.random() < self.far_loss:
            link.free_at = max(link.free_at, self._timeline.now + _RETRANSMISSION_S)
        super().send(source, send)

    def _carry(self, source, peer, link, gigabits: float) -> None:
        name, size_bytes = source.host.name, gigabits / 8e-9
        if name in self.up_gbps:
            gigabits *= source.host.gbps / self.up_gbps[name]
        self.far_bytes += size_bytes * self.is_far(name, peer.host.name)
        super()._carry(source, peer, link, gigabits)


class Exchanger(exchanger.Exchanger):
    """Each stream carries one stripe at a time, and drops those of a sum that was given up.

    It knows its link's rates at once, where the product has to measure them.
    """

    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self._queues = defaultdict(deque)

    def pursue(self, exchange, early=None) -> None:
        last = self._job
        super().pursue(exchange, early)
        for job in (last, *getattr(last, "beside", ())):
            if job and job not in (self._job, self._early_job):
                job.is_void = not job.summed or bool(
                    exchange and exchange.step == job.exchange.step
                )
        if self._job:
            self._job.beside = [self._early_job]

    def tick(self) -> None:
        if job := self._job:
            network, now = self._world.network, self._world.timeline.now
            clogged = tuple(name for name, at in job.stuck.items() if now - at > 0.5)
            up, down = network.rates(self._sidecar.host.name)
            size_bytes = job.exchange.plan.length * network.scale
            rate, link_s = int(up / network.scale), (size_bytes / up, size_bytes / down)
            headway = Headway(len(job.values), clogged, job.summed, rate, 0.0, link_s, checksum=0)
            self._sidecar.on_headway(job.exchange, headway)

    def _ship(self, job, name: str, stripe: int, values: list[float]) -> None:
        if name in job.exchange.peers:
            self._queues[name].append((job, stripe, values))
            if len(self._queues[name]) == 1:
                self._send_next(name)

    def _send_next(self, name: str, has_sent: bool = False) -> None:
        queue, network, me = self._queues[name], self._world.network, self._sidecar.host.name
        if has_sent:
            queue.popleft()
        while queue:
            (job, stripe, values), peer = queue[0], network.listening.get(name)
            if getattr(job, "is_void", False):
                queue.popleft()
            elif not (peer and network.flows(me, name)):
                job.stuck.setdefault(name, self._world.timeline.now)
                queue.popleft()
            else:
                size_bytes = 4 * len(values) * network.scale
                sent_s = network.carry(me, name, size_bytes)
                if sent_s * len(queue) > 2.0:
                    job.stuck.setdefault(name, self._world.timeline.now)
                arrived_s = sent_s + network.delay_s(me, name, size_bytes)
                peer.lane.later(arrived_s, peer.exchanger.receive, me, job.tag, stripe, values)
                self._sidecar.lane.later(sent_s, self._send_next, name, True)
                return
