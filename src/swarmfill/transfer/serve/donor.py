"""The sidecar's half of a donor: it has the links and the streams, and drives the server."""

from __future__ import annotations

import asyncio
import itertools
import math
import select
import socket
import time
from collections import deque
from collections.abc import Callable, Hashable
from dataclasses import dataclass

import msgspec

from swarmfill import _native, shortage
from swarmfill.bulk.pacer import Pacer, Path
from swarmfill.bulk.precedence import Precedence
from swarmfill.bulk.streams import MAX_STREAMS, granted_streams
from swarmfill.errors import ProtocolError
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.transfer import wire
from swarmfill.transfer.serve import ipc, shared
from swarmfill.transfer.serve.inquiries import Examined
from swarmfill.transfer.serve.membership import Directory, Membership, Sounded
from swarmfill.transfer.serve.server import ShardServer
from swarmfill.transfer.serve.session import Session
from swarmfill.transfer.serve.warmup import Warmup
from swarmfill.transfer.ticks import Coalesced

MAX_CONNECTIONS = 256
MAX_UNSENT_BYTES = 1 << 20
"""A joiner that asks for more while this much is still queued for it is not reading."""
_OVERTAXED_RATE = 400e6
"""A donor that is this slow limits its joiners' first pace. A fast burst is bound by cores."""
_LEAST_RATE = 5e6
_BATCH, _READER_BATCH = 16, 4
_SETTLE_S, _TICK_S = 0.01, 0.05
_STEADY_TICKS, _RATE_TICKS = 6, 30


class DonorStatistics(msgspec.Struct, frozen=True):
    joins: tuple[str, ...]
    """The names of the joiners being served."""
    sent_bytes: int
    snapshots: tuple[int, ...]
    """The steps of which some shards are held."""
    streams: int
    part_bytes: int = 0
    """The size of the largest part group. 0 if the state is pulled whole."""
    holds_state: bool = False
    """It has a whole and verified state, and is not in the middle of a pull or a repair."""
    stocked_bytes: int = 0
    """Roughly how much of the state it keeps packed."""


@dataclass(eq=False)
class _Connection:
    link: Link
    tuned: bool
    session: Session | None = None
    outlet: _native.Outlet | None = None
    warmup: Warmup | None = None
    allowance_bytes: int = MAX_UNSENT_BYTES

    def send(self, answer: wire.Answer, payload: bytes = b"") -> None:
        self.allowance_bytes = max(self.allowance_bytes, MAX_UNSENT_BYTES + 2 * len(payload))
        self.link.send(answer, payload)


class Donor:
    def __init__(
        self,
        channel: socket.socket,
        listener: Listener,
        group: Directory | None = None,
        free_bytes: Callable[[], int] = int,
    ) -> None:
        self._free_bytes = free_bytes
        self._channel, self._listener, self._group = channel, listener, group
        self._membership = Membership(group)
        self._outbox: deque[ipc.ToReader] = deque()
        self._server = ShardServer(self._membership, self._outbox.append)
        self._connections: set[_Connection] = set()
        self._closing: list[_native.Outlet] = []
        self._pages: shared.Pages | None = None
        self._unmapped: ipc.PoolMade | None = None
        self._closed_bytes = self._sent_by_tick = 0
        self._rates: deque[float] = deque(maxlen=_RATE_TICKS)
        self._pacer, self._precedence = Pacer(), Precedence()
        self._ticked_at = 0.0
        self._settling = Coalesced(self._settle)
        self._closed = asyncio.Event()
        self._writable = select.poll()
        self._writable.register(channel, select.POLLOUT)
        channel.setblocking(False)
        listener.handle(Service.TRANSFER, self._serve, lambda: min(self._grant(None), MAX_STREAMS))
        listener.handle_raw(Service.BULK, lambda sock: _native.accept_stream(sock.detach()))

    async def run(self) -> None:
        """Serves until the state reader closes the channel."""
        self._listen_to_reader()
        try:
            await self._closed.wait()
        finally:
            self._closed.set()
            asyncio.get_running_loop().remove_reader(self._channel)
            self._server.withdraw("it is leaving")
            if self._pages:
                self._pages.close()

    def statistics(self) -> DonorStatistics:
        counters = [outlet.counters() for outlet in self._outlets()]
        return DonorStatistics(
            joins=tuple(
                sorted(session.name for session in self._server.sessions if session.outlet)
            ),
            sent_bytes=self._sent_bytes(),
            snapshots=self._server.snapshots,
            streams=sum(streams for streams, _ in counters),
            part_bytes=pool.made.part_bytes if (pool := self._server.orders.pool) else 0,
            holds_state=self._membership.verified,
            stocked_bytes=self._server.stocked_bytes,
        )

    async def examine(self) -> tuple[int, bytes] | None:
        """The published step and its root as it is now, whatever was hashed before."""
        answer: asyncio.Future[tuple[int, bytes] | None] = asyncio.Future()
        self.examine_then(lambda found: None if answer.done() else answer.set_result(found))
        return await answer

    def examine_then(self, answer: Examined, min_step: int = 0) -> None:
        self._server.examine(answer, min_step)
        self._settling.request()

    def _hear_reader(self) -> None:
        """Reads only a few messages, since a busy state reader sends them without a pause."""
        try:
            for _ in range(_READER_BATCH):
                message, memory = shared.receive(self._channel)
                if isinstance(message, ipc.PoolMade) and memory:
                    self._map(shared.Pages(memory), message)
                elif isinstance(message, ipc.Resized) and self._unmapped:
                    self._map_usual(message)
                self._server.hear(message, memoryview(memory) if memory else None, time.monotonic())
        except BlockingIOError:
            pass
        except ConnectionError:
            self._closed.set()
            return
        except OSError as error:
            if not shortage.is_shortage(error):
                raise
            asyncio.get_running_loop().remove_reader(self._channel)
            asyncio.get_running_loop().call_later(shortage.RETRY_S, self._listen_to_reader)
        self._settling.request()

    def _listen_to_reader(self) -> None:
        if not self._closed.is_set():
            asyncio.get_running_loop().add_reader(self._channel, self._hear_reader)

    def _map(self, pages: shared.Pages, made: ipc.PoolMade) -> None:
        if self._pages:
            self._pages.close()
        self._pages, self._unmapped = pages, made

    def _map_usual(self, resized: ipc.Resized) -> None:
        """Pages that the state reader has mapped cost this process far less than new ones."""
        made = self._unmapped
        if self._pages and made and resized.pool == made.pool and resized.slots >= made.usual:
            self._unmapped = None
            self._pages.resize(made.usual * made.slot_bytes)

    # The joiners.

    async def _serve(self, link: Link) -> None:
        if len(self._connections) >= MAX_CONNECTIONS:
            return await self._pass_on(link)
        # Read this now: a timeout in the handshake shrinks this link's window, but no stream's.
        self._connections.add(connection := _Connection(link, link.is_paced))
        self._settling.request()  # For the tick, which ends silent connections.
        try:
            for count in itertools.count(1):
                request, _ = await link.receive(wire.REQUESTS)
                self._on_request(connection, request)
                if count % _BATCH == 0:  # A flood from one joiner must not hold up the sidecar.
                    await asyncio.sleep(0.001)
        finally:
            self._connections.remove(connection)
            self._end_session(connection)
            if connection.outlet:
                connection.outlet.stop()
                self._closing.append(connection.outlet)
            self._settling.request()

    async def _pass_on(self, link: Link) -> None:
        async with asyncio.timeout(wire.PING_S):
            request, _ = await link.receive(wire.REQUESTS)
        if isinstance(request, wire.Open):
            link.send(self._membership.pass_on(request.session))

    def _on_request(self, connection: _Connection, request: wire.Request) -> None:
        link, now = connection.link, time.monotonic()
        if isinstance(request, wire.Ping):
            if not link.unsent_bytes:
                link.send(request)
            return
        if link.unsent_bytes > connection.allowance_bytes:
            raise ProtocolError("it asks faster than it reads")
        if isinstance(request, wire.Open) and request.salvage:
            self._server.measured(self._free_bytes())
        if isinstance(request, wire.Open | wire.Close):
            self._end_session(connection)
        if isinstance(request, wire.Open):
            if connection.warmup:
                connection.warmup.close()
            connection.warmup = None
            outlet = self._seat(connection, request.key, joining=True) if request.key else None
            connection.session = Session(
                link.peer.name, request, connection.send, outlet, connection.tuned, link.is_local
            )
            self._server.arriving = self._listener.handshakes(Service.TRANSFER)
            self._server.open(connection.session, now)
        elif isinstance(request, wire.Warm):
            if not (connection.outlet or connection.session):
                outlet = self._seat(connection, request.key, joining=False)
                connection.warmup = Warmup(outlet, request.donors, connection.tuned, link.send, now)
        elif connection.session and not isinstance(request, wire.Close):
            self._server.ask(connection.session, request, now)
        self._settling.request()

    def _end_session(self, connection: _Connection) -> None:
        if connection.session:
            self._server.close(connection.session)
        connection.session = None

    def _sent_bytes(self) -> int:
        return self._closed_bytes + sum(each.counters()[1] for each in self._outlets())

    def _outlets(self) -> list[_native.Outlet]:
        return [*(each.outlet for each in self._connections if each.outlet), *self._closing]

    def _seat(self, connection: _Connection, key: bytes, joining: bool) -> _native.Outlet:
        """Gives a connection its outlet and its share of the streams."""
        outlet = connection.outlet = connection.outlet or _native.Outlet(key)
        outlet.accept(self._grant(connection, joining))
        return outlet

    def _grant(self, connection: _Connection | None, joining: bool = True) -> int:
        """Connections that are only warming up take no streams from one that is `joining`."""
        rivals = (
            each for each in self._connections - {connection} if not (joining and each.warmup)
        )
        others = [each.outlet.counters()[0] for each in rivals if each.outlet]
        arriving, pool = self._listener.handshakes(Service.TRANSFER), self._server.orders.pool
        return granted_streams(others, arriving, pool.made.state_bytes if pool else 0)

    # The loop.

    def _settle(self) -> float | None:
        now = time.monotonic()
        if now - self._ticked_at >= _TICK_S:
            self._tick(now)
        throttles = self._throttle(now)
        busy, warms = self._server.settle(now), self._warm(now)
        # The channel never blocks, and would lose what it had no room for.
        while self._outbox and self._writable.poll(0):
            shared.send(self._channel, self._outbox.popleft())
        if self._outbox or throttles or warms or self._server.orders.awaits_room:
            return _SETTLE_S
        if self._server.has_news:
            return self._server.news_at - now
        if busy or self._closing:  # An order brings a turn, and with it frees the slots.
            return _TICK_S
        return wire.PING_S if self._connections else None

    def _throttle(self, now: float) -> bool:
        """Throttles a lone joiner, and says whether that needs frequent looks.

        Several share the NIC's queue, which the pacer looks after.
        """
        served = [(s.session, s.outlet) for s in self._connections if s.session and s.outlet]
        for session, outlet in served:
            if len(served) > 1:
                session.observe(now, None)
            elif session.throttle.is_due(now):
                session.observe(now, Path(*outlet.path()))
        return len(served) == 1 and self._server.orders.busy and served[0][0].throttle.is_near

    def _warm(self, now: float) -> bool:
        """Whether a warm-up is under way. None goes on while a joiner is being served."""
        pool, serving = self._server.orders.pool, any(each.outlet for each in self._server.sessions)
        size_bytes = pool.made.state_bytes if pool and not serving else None
        for each in self._connections:
            if each.warmup and pool:
                each.warmup.tell_size(pool.made.own_bytes)
        return True in [
            each.warmup.tick(now, size_bytes) for each in self._connections if each.warmup
        ]

    def _tick(self, now: float) -> None:
        if any(each.request.salvage and each.reserved for each in self._server.sessions):
            self._server.measured(self._free_bytes())
        # Dropping an outlet waits for its threads, so it is held until they have ended.
        for outlet in [each for each in self._closing if not each.counters()[0]]:
            self._closing.remove(outlet)
            self._closed_bytes += outlet.counters()[1]
        for connection in self._connections:
            if now - connection.link.last_heard > 2 * wire.SILENCE_S:
                connection.link.abort()
        sent_bytes, server = self._sent_bytes(), self._server
        rate = (sent_bytes - self._sent_by_tick) / (now - self._ticked_at)
        self._sent_by_tick, self._ticked_at = sent_bytes, now
        served = [
            each.outlet
            for each in self._connections
            if each.outlet and each.session and each.session.account and each.session.account.holds
        ]
        self._rates = deque([*self._rates, rate] if served else (), _RATE_TICKS)
        slow = _is_slow(list(self._rates))
        # A second joiner's jump would overflow a link that the first has filled.
        crowded = slow and len(self._connections) > 1
        server.most_rate = max(1.5 * max(self._rates), _LEAST_RATE) if crowded else math.inf
        server.arriving = self._listener.handshakes(Service.TRANSFER)
        if self._group:  # Otherwise there is no step traffic to make room for.
            paths: dict[Hashable, Path] = {each: Path(*each.path()) for each in served}
            own_queue_s, pings_queue_s = self._queues_s(len(paths))
            self._pacer.observe(now, paths, _native.ceded_total(), own_queue_s)
            self._precedence.observe(now, _native.steps_backlog(), pings_queue_s)
            _native.set_pace(self._pacer.rate)
            _native.give_way(self._precedence.most_backlog if paths else None)

    def _queues_s(self, joiners: int) -> tuple[float, float]:
        """The most of the joiners' queue that is this donor's to drain, and what its steps meet."""
        if not joiners or not isinstance(self._group, Sounded):
            return math.inf, 0.0
        queue_s = self._group.queue_s()
        known_s = queue_s if queue_s < math.inf else 0.0
        if self._membership.run() is None:  # Its own pull holds the answers up.
            return known_s, 0.0
        # A lone joiner's link has its updates too.
        return queue_s if joiners > 1 or self._group.slicing() else math.inf, known_s


def _is_slow(rates: list[float]) -> bool:
    """Whether the rate is steadily low, as on a full link. Handshakes lower it only briefly."""
    latest = rates[-_STEADY_TICKS:]
    steady = len(latest) == _STEADY_TICKS and 3 * min(latest) > max(latest)
    return (steady or len(rates) == _RATE_TICKS) and max(rates) < _OVERTAXED_RATE
