"""Links between simulated hosts. They keep order and lose nothing, until the weather turns."""

from __future__ import annotations

import math
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

from swarmfill.group.io.dialing import KNOCK_S
from swarmfill.group.messages import Aside, Probe, Send, Warm
from swarmfill.lab.simulator.bookings import Bookings
from swarmfill.lab.simulator.model import GRADIENT, Host, Job
from swarmfill.lab.simulator.timeline import Lane, Timeline
from swarmfill.net.link import HANDSHAKE_S

_DIAL_S, _LAST_SYN_S = 1.5, 1.0
_MESSAGE_BYTES = 200
_PROGRESS_S = 0.1
_FLOWING_S = 0.03


@dataclass(frozen=True)
class Weather:
    """The chance of each mishap for one message. A late one is overtaken by later ones."""

    loss: float = 0.0
    duplication: float = 0.0
    lateness: float = 0.0
    late_s: float = 0.0
    reset: float = 0.0


class Endpoint(Protocol):
    host: Host
    lane: Lane
    links: dict[str, Link]

    def on_message(self, sender: str, send: Send) -> None: ...
    def on_bytes(self, sender: str, bulk: bool) -> None: ...
    def greeting(self) -> tuple[bytes, int]: ...
    def on_greeted(self, sender: str, run: bytes, incarnation: int) -> None: ...
    def on_disconnected(self, address: str, refused: bool) -> None: ...


@dataclass
class Link:
    """One direction of a connection. With no `peer`, a dial that is going to fail."""

    peer: Endpoint | None
    free_at: float
    delay_s: float = 0.0
    arrival_at: float = 0.0
    ended_at: float = math.inf
    """When its sender's process ended. What had yet to leave that host is lost."""
    was_accepted: bool = False
    aside: Send | None = None
    """The last that was to overtake it, which answers the peer's next."""


class Network:
    def __init__(self, timeline: Timeline, chance: random.Random, job: Job) -> None:
        self._timeline, self._chance = timeline, chance
        self._bytes_per_byte = job.update_bytes / GRADIENT.size
        self.hosts: dict[str, Host] = {}
        self.listening: dict[str, Endpoint] = {}
        self.near_s, self.far_s = 0.002, 0.08
        self.weather: Weather | None = None
        self.cuts: set[tuple[str, str]] = set()
        self.unplugged: set[str] = set()
        self.blocked: set[tuple[str, str]] = set()
        """No stripe gets from the first to the second, though messages do."""
        self.send_shares: dict[str, float] = {}
        """By host: the share of the usual rate at which it sends shards, if it is slow."""
        self.uplinks: dict[str, float] = {}
        """By region: the rate of a link that all shards from outside share, in joiners' links."""
        self._crossing_at: dict[tuple[str, str], float] = {}
        self.messages: Counter[str] = Counter()
        self.bytes: Counter[str] = Counter()
        """Sent and received, for each host."""
        self._sending_until: dict[str, float] = {}
        self._receiving_until: dict[str, float] = {}
        self.bookings = Bookings(timeline, self.rate)

    def rate(self, a: str, b: str) -> float:
        """The bytes a second that can pass from one to the other."""
        return min(self.hosts[a].gbps, self.hosts[b].gbps) / 8e-9

    def rebook(self) -> None:
        """What is left of each transfer goes at its links' present rates, if those are higher."""
        sooner, factors = self.bookings.sooner, self.bookings.hasten()
        for end, busy in enumerate((self._sending_until, self._receiving_until)):
            for name in busy.keys() & {pair[end] for pair in factors}:
                busy[name] = sooner(
                    busy[name], min(f for p, f in factors.items() if p[end] == name)
                )
        for (a, b), factor in factors.items():
            if a in self.listening and (link := self.listening[a].links.get(b)):
                link.free_at = sooner(link.free_at, factor)
                link.arrival_at = sooner(link.arrival_at, factor)

    def rtt_s(self, a: str, b: str) -> float:
        near = b in self.hosts and self.hosts[a].region == self.hosts[b].region
        return self.near_s if near else self.far_s

    def uplink_share(self, donor: str, joiner: str) -> float:
        """What a stream of shards gets of the joiner's uplink, beside the others that flow now."""
        region, now = self.hosts[joiner].region, self._timeline.now
        if region not in self.uplinks or self.hosts[donor].region == region:
            return math.inf
        recent = {pair: at for pair, at in self._crossing_at.items() if now - at < _FLOWING_S}
        self._crossing_at = recent | {(donor, joiner): now}
        rivals = sum(self.hosts[each].region == region for _, each in self._crossing_at)
        return self.uplinks[region] / rivals

    def passes(self, a: str, b: str) -> bool:
        return (a, b) not in self.cuts and a not in self.unplugged and b not in self.unplugged

    def joined(self, a: str, b: str) -> bool:
        return self.passes(a, b) and self.passes(b, a)

    def flows(self, a: str, b: str) -> bool:
        either = self.admits(a, b) or self.admits(b, a)
        return either and self.joined(a, b) and (a, b) not in self.blocked

    def admits(self, caller: str, address: str) -> bool:
        """No NAT is in the way of a new connection."""
        host, own = self.hosts.get(address), self.hosts.get(caller)
        return not host or not host.nat or host.forwarded or bool(own and own.nat == host.nat)

    def calls_back(self, caller: str, address: str) -> bool:
        """Whoever is there has dialled the caller's sidecar, and so can be asked to do it again."""
        link = self.listening[caller].links.get(address) if caller in self.listening else None
        is_open = link and link.was_accepted and link.peer is self.listening.get(address)
        return bool(is_open) and self.admits(address, caller)

    def refuses(self, caller: str, address: str) -> bool:
        admitted = self.admits(caller, address)
        absent = address not in self.listening if admitted else self.hosts[address].rejects
        return absent and self.joined(caller, address)

    def knock(
        self,
        source: Endpoint,
        address: str,
        done: Callable[[bool | None], None],
        last: bool = False,
    ) -> None:
        """Of its SYNs, the first and the last are played."""
        caller, later = source.host.name, source.lane.later
        peer, rtt_s = self.listening.get(address), self.rtt_s(caller, address)
        if peer and self.joined(caller, address) and self.admits(caller, address):
            paused = bool(peer.lane.stops)
            later(HANDSHAKE_S if paused else 2 * rtt_s, done, None if paused else True)
        elif self.refuses(caller, address):
            later(rtt_s, done, False)
        elif last:
            later(KNOCK_S - _LAST_SYN_S, done, False)
        else:
            later(_LAST_SYN_S, self.knock, source, address, done, True)

    def stream_s(self, a: str, b: str, size: int) -> float | None:
        """How long a stripe takes, or None if it is lost. A stream knows no other mishap."""
        if not self.flows(a, b) or (self.weather and self._chance.random() < self.weather.reset):
            return None
        now, bulk = self._timeline.now, int(size * self._bytes_per_byte)
        ends = (a, self._sending_until), (b, self._receiving_until)
        for name, busy in ends:
            self.bytes[name] += bulk
            busy[name] = max(busy.get(name, 0.0), now) + bulk * 8e-9 / self.hosts[name].gbps
        return max(busy[name] for name, busy in ends) - now + self.rtt_s(a, b) / 2

    def send(self, source: Endpoint, send: Send) -> None:
        name, address, now = source.host.name, send.address, self._timeline.now
        if isinstance(send.envelope.body, Aside):
            if address in source.links:
                source.links[address].aside = send
            source.lane.later(2 * self.rtt_s(name, address), self._run_errand, source, send)
            return
        link = source.links.get(address) or self._dial(source, address)
        peer = link.peer
        if peer is None or not self.passes(name, address):
            return
        if peer.lane.dead or name not in peer.links:
            self._reset(source, address, 2 * link.delay_s, self.passes(address, name))
            return
        bulk = len(send.payload)
        if bulk and not isinstance(send.envelope.body, Probe | Warm):
            bulk = int(bulk * self._bytes_per_byte)
        size = _MESSAGE_BYTES + bulk
        for host in (name, address):
            self.messages[host] += 1
            self.bytes[host] += size
        if link.free_at < now:
            link.free_at = now
        if bulk:
            self._carry(source, peer, link, size * 8e-9)
        # The small increment keeps order, whatever the rounding.
        link.arrival_at = max(link.arrival_at + 1e-9, link.free_at + link.delay_s)
        delay_s, arrival = link.arrival_at - now, (link, link.free_at, peer, name, send)
        if weather := self.weather:
            draw = self._chance.random
            if draw() < weather.reset:
                self.disconnect(source, address)
                return
            if draw() < weather.duplication:
                peer.lane.later(delay_s + draw() * weather.late_s, self._arrive, *arrival)
            if draw() < weather.loss:
                return
            if draw() < weather.lateness:
                delay_s += draw() * weather.late_s
        self.bookings.later((name, address), peer.lane, delay_s, self._arrive, *arrival)

    def disconnect(self, source: Endpoint, address: str) -> None:
        link, name = source.links.get(address), source.host.name
        if link and link.peer:
            self._reset(source, address, 0.0, True)
            after_s = max(link.delay_s, link.arrival_at - self._timeline.now) + 1e-6
            if (back := link.peer.links.get(name)) and back.peer is source:
                self._reset(link.peer, name, after_s, self.passes(name, address))

    def close(self, source: Endpoint) -> None:
        """Its process has ended."""
        del self.listening[source.host.name]
        for address, link in list(source.links.items()):
            link.ended_at = self._timeline.now
            link.arrival_at = min(link.arrival_at, link.ended_at + link.delay_s)
            self.disconnect(source, address)

    def _run_errand(self, source: Endpoint, send: Send) -> None:
        """After the handshake of a connection of its own."""
        name, address = source.host.name, send.address
        peer = self.listening.get(address)
        if peer and self.joined(name, address) and self.admits(name, address):
            peer.lane.later(self.rtt_s(name, address) / 2, self._answer_errand, source, peer, send)

    def _answer_errand(self, source: Endpoint, peer: Endpoint, send: Send) -> None:
        name, address = source.host.name, peer.host.name
        peer.on_message(name, send)
        if (link := peer.links.get(name)) and link.aside and link.peer is source:
            source.lane.later(link.delay_s, source.on_message, address, link.aside)
            link.aside = None

    @staticmethod
    def _arrive(link: Link, left_at: float, peer: Endpoint, sender: str, send: Send) -> None:
        if left_at <= link.ended_at:
            peer.on_message(sender, send)

    def _carry(
        self, source: Endpoint, peer: Endpoint, link: Link, gigabits: float, until: float = 0.0
    ) -> None:
        """An update takes its turn on the link, and on the network card at each end. It is not
        through before `until`."""
        began, now, link.free_at = link.free_at, self._timeline.now, max(link.free_at, until)
        for host, busy in ((source.host, self._sending_until), (peer.host, self._receiving_until)):
            busy[host.name] = max(busy.get(host.name, 0.0), now) + gigabits / host.gbps
            link.free_at = max(link.free_at, began + gigabits / host.gbps, busy[host.name])
        pair = source.host.name, peer.host.name
        for tick in range(1, 1 + int((link.free_at - began) / _PROGRESS_S)):
            at = began + link.delay_s + tick * _PROGRESS_S
            self.bookings.later(pair, peer.lane, at - now, self._trickle, source, peer)

    def _trickle(self, source: Endpoint, peer: Endpoint) -> None:
        if not source.lane.dead and self.passes(source.host.name, peer.host.name):
            peer.on_bytes(source.host.name, True)

    def _dial(self, source: Endpoint, address: str) -> Link:
        name, now = source.host.name, self._timeline.now
        rtt_s, peer = self.rtt_s(name, address), self.listening.get(address)
        if peer and self.joined(name, address) and self.admits(name, address):
            peer.links[name] = Link(source, now + 2.5 * rtt_s, rtt_s / 2, was_accepted=True)
            link = source.links[address] = Link(peer, now + 2 * rtt_s, rtt_s / 2)
            source.lane.later(2 * rtt_s, self._greet, source, peer, link)
            peer.lane.later(2.5 * rtt_s, self._greet, peer, source, peer.links[name])
            return link
        link = source.links[address] = Link(None, now)
        refused = self.refuses(name, address)
        source.lane.later(rtt_s if refused else _DIAL_S, self._drop, source, address, link, refused)
        return link

    def _greet(self, source: Endpoint, peer: Endpoint, link: Link) -> None:
        name, address = source.host.name, peer.host.name
        if source.links.get(address) is link and self.passes(name, address):
            peer.lane.later(link.delay_s, peer.on_greeted, name, *source.greeting())

    def _reset(self, end: Endpoint, address: str, after_s: float, noticed: bool) -> None:
        if noticed:
            end.lane.later(after_s, self._drop, end, address, end.links[address], False)

    @staticmethod
    def _drop(end: Endpoint, address: str, link: Link, refused: bool) -> None:
        if end.links.get(address) is link:
            del end.links[address]
            end.on_disconnected(address, refused)
