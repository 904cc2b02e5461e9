"""The sidecar's half of a donor: it has the links, and passes what is said to the two servers."""

from __future__ import annotations

import asyncio
import functools
import itertools
import logging
import math
import mmap
import socket
import time
from collections import deque
from collections.abc import Hashable

import msgspec

from swarmfill import _native
from swarmfill.errors import ProtocolError
from swarmfill.net import frames
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.transfer import blocks, machine, wire
from swarmfill.transfer.rolling.server import Client, PartServer
from swarmfill.transfer.serve.cadence import Phase
from swarmfill.transfer.serve.membership import Directory, Membership, Sounded
from swarmfill.transfer.serve.pacing import Pacer, Path
from swarmfill.transfer.serve.session import Session
from swarmfill.transfer.serve.snapshots import SnapshotServer
from swarmfill.transfer.snapshot import ipc

log = logging.getLogger(__name__)

MAX_SESSIONS = 256
MAX_STREAMS = 256
"""Shared among the joiners, though each gets `MIN_STREAMS`."""
MIN_STREAMS = 4
_BATCH = 16
_TICK_S = 0.05
_RATE_TICKS = 8
_OVERLOAD = 3


class DonorStatistics(msgspec.Struct, frozen=True):
    joins: tuple[str, ...]
    """The names of the joiners being served."""
    sent_bytes: int
    snapshots: tuple[int, ...]
    """The steps that are held in slots."""
    streams: int


class Donor:
    def __init__(
        self,
        channel: socket.socket,
        listener: Listener,
        credentials: Credentials,
        group: Directory | None = None,
    ) -> None:
        self._channel, self._listener = channel, listener
        self._group = group
        self._sessions: set[Session] = set()
        self._membership, self._parts = Membership(group), PartServer(channel)
        self._steps = SnapshotServer(channel, self._sessions, self._membership, self._parts)
        self._table = self._steps.table
        self._sent_bytes = 0
        self._sent_by_tick = 0
        self._rates: deque[float] = deque(maxlen=_RATE_TICKS)
        self._pacer = Pacer()
        self._examinations: dict[int, asyncio.Future[bytes | None]] = {}
        self._examined = itertools.count(-1, -1)  # The table's serials count upwards.
        self._timer: asyncio.TimerHandle | None = None
        self._closed = asyncio.Event()
        channel.setblocking(False)
        listener.handle(Service.TRANSFER, self._serve)
        listener.handle_raw(Service.BULK, lambda sock: _native.accept_stream(sock.detach()))

    async def run(self) -> None:
        """Serves until the keeper closes the channel."""
        loop = asyncio.get_running_loop()
        loop.add_reader(self._channel, self._hear_keeper)
        try:
            await self._closed.wait()
        finally:
            loop.remove_reader(self._channel)
            self._steps.close()
            self._parts.moved(None, False)

    def hinted(self, note: bytes) -> None:
        try:
            self._table.hint(frames.decode(wire.HINTS, note), time.monotonic())
        except ProtocolError as error:
            log.debug("Ignored a hint: %s", error)
        self._settle()

    def statistics(self) -> DonorStatistics:
        outlets = self._outlets()
        counters = [outlet.counters() for outlet in outlets.values()]
        closed_bytes = self._sent_bytes + self._parts.closed_bytes
        closed_bytes += sum(each.closed_bytes for each in self._sessions)
        return DonorStatistics(
            joins=tuple(sorted(link.peer.name for link in outlets)),
            sent_bytes=closed_bytes + sum(sent_bytes for _, sent_bytes in counters),
            snapshots=tuple(s.step for s in self._table.snapshots.values() if s.slot is not None),
            streams=sum(streams for streams, _ in counters),
        )

    async def examine(self) -> tuple[int, bytes] | None:
        """The published step and its root as it is now, whatever was hashed before."""
        step, serial = self._table.published, next(self._examined)
        if step is None:
            return None
        answer = self._examinations[serial] = asyncio.get_running_loop().create_future()
        ipc.send(self._channel, ipc.Take(serial, step, None, b"examination"))
        try:
            root = await answer
        finally:
            del self._examinations[serial]
        return (step, root) if root else None

    # The keeper.

    def _hear_keeper(self) -> None:
        try:
            while True:
                self._on_keeper(*ipc.receive(self._channel))
        except BlockingIOError:
            self._settle()
        except ConnectionError:
            self._closed.set()

    def _on_keeper(self, message: ipc.Message, memory: mmap.mmap | None) -> None:
        table = self._table
        match message:
            case ipc.Hashed(serial) | ipc.Missed(serial) if serial in self._examinations:
                root = message.root if isinstance(message, ipc.Hashed) else None
                self._examinations[serial].set_result(root)
            case ipc.Published(step):
                table.publish(step)
                self._membership.verified = True
                self._parts.moved(step, steady=True)
            case ipc.Expecting() | ipc.Changing():
                expecting = isinstance(message, ipc.Expecting)
                table.phase = Phase.EXPECTING if expecting else Phase.CHANGING
                self._parts.moved(table.published, steady=False)
            case ipc.Withdrawn():
                self._steps.withdraw("it has withdrawn its state")
                self._parts.moved(None, steady=False)
            case _:
                self._steps.hear(message, memory)
                if isinstance(message, ipc.FromReader):
                    self._parts.hear(message, memory)

    # The joiners.

    async def _serve(self, link: Link) -> None:
        if len(self._sessions) >= MAX_SESSIONS:
            return
        session = Session(link)
        self._sessions.add(session)
        self._settle()  # For the tick, which ends silent sessions.
        try:
            for count in itertools.count(1):
                request, _ = await link.receive(wire.REQUESTS)
                self._table.renew(session, time.monotonic())
                self._on_request(session, request)
                if count % _BATCH == 0:  # A flood from one joiner must not hold up the sidecar.
                    await asyncio.sleep(0.001)
        finally:
            self._sessions.remove(session)
            self._release(session)
            self._sent_bytes += session.sent_bytes
            self._settle()

    def _on_request(self, session: Session, request: wire.Request) -> None:
        match request:
            case wire.Ping():
                if not session.link.unsent_bytes:
                    session.link.send(request)
            case wire.Pin():
                if session.take(request):
                    self._pin(session, request)
                    self._settle()
            case wire.Open():
                self._release(session)
                self._open(session.link, request)
            case wire.Order() | wire.Watch() | wire.Outline():
                self._parts.request(session.link, request)
            case wire.Release():
                self._release(session)
                self._settle()
            case _:
                session.answer(request)

    def _pin(self, session: Session, pin: wire.Pin) -> None:
        self._steps.pin(session, pin)
        if session.pin and pin.key and not session.outlet:
            session.outlet = self._new_outlet(pin.key)

    def _open(self, link: Link, request: wire.Open) -> None:
        membership, asker = self._membership, link.peer.name
        run, refusal = (
            membership.run(),
            functools.partial(membership.refusal, request.attempt, asker),
        )

        def welcome(usual_bytes: int, most_bytes: int, joiners: int) -> wire.Opened:
            terms = membership.credit(asker), membership.others(), usual_bytes, most_bytes
            joiners += self._listener.handshakes(Service.TRANSFER)
            return wire.Opened(request.attempt, run or b"", *terms, joiners)

        if objection := membership.objection(run, request.run):
            link.send(refusal(objection))
        else:
            outlet = self._new_outlet(request.key) if request.key else None
            self._parts.open(Client(link, request, outlet, welcome, refusal))

    def _outlets(self) -> dict[Link, _native.Outlet]:
        holders: list[Session | Client] = [*self._sessions, *self._parts.clients.values()]
        return {each.link: each.outlet for each in holders if each.outlet}

    def _new_outlet(self, key: bytes) -> _native.Outlet:
        others = [outlet.counters()[0] for outlet in self._outlets().values()]
        seats = min(MAX_STREAMS // (len(others) + 1), MAX_STREAMS - sum(others))
        return _native.Outlet(key, max(seats, MIN_STREAMS))

    def _release(self, session: Session) -> None:
        self._steps.release(session)
        self._parts.close(session.link)

    def _settle(self) -> None:
        self._steps.settle()
        if not self._timer and (self._sessions or not self._steps.idle):
            self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick)

    def _own_queue_s(self, joiners: int) -> float:
        """The most of the queue on the joiners' paths that is this donor's to drain."""
        if not isinstance(self._group, Sounded):
            return math.inf
        queue_s = self._group.queue_s()
        if self._membership.run() is None:  # Its own pull holds the answers up.
            return queue_s if queue_s < math.inf else 0.0
        # A lone joiner's link has its updates too.
        return queue_s if joiners > 1 or self._group.slicing() else math.inf

    def _tick(self) -> None:
        self._timer = None
        sent_bytes = self.statistics().sent_bytes
        rate = (sent_bytes - self._sent_by_tick) / _TICK_S
        may_pack = self._parts.may_pack = blocks.packing_pays(rate) and machine.demand() < _OVERLOAD
        if not self._sessions:
            self._rates.clear()
        elif rate or self._rates:
            self._rates.append(rate)
        self._sent_by_tick = sent_bytes
        for session in self._sessions:
            session.may_pack = may_pack
            if time.monotonic() - session.link.last_heard > 2 * wire.SILENCE_S:
                session.link.abort()
        if self._membership.run() is None:
            for client in list(self._parts.clients.values()):
                self._parts.refuse(client, "it is no longer a member")
        best = max(self._rates) if len(self._rates) == _RATE_TICKS else math.inf
        self._steps.tick(best, self._pacer)
        if self._group:  # Otherwise there is no step traffic to make room for.
            outlets = [each.outlet for each in self._sessions if each.outlet and each.record]
            outlets += [c.outlet for c in self._parts.clients.values() if c.outlet and c.jobs]
            paths: dict[Hashable, Path] = {each: Path(*each.path()) for each in outlets}
            own_s = self._own_queue_s(len(paths))
            self._pacer.observe(time.monotonic(), paths, _native.ceded_total(), own_s)
            _native.set_pace(self._pacer.rate)
        self._settle()
