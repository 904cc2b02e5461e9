"""The sidecar's half of a rolling donor: it queues joiners' orders for the pool, and ships them."""

from __future__ import annotations

import itertools
import mmap
import select
import socket
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec

from swarmfill import _native
from swarmfill.errors import ProtocolError
from swarmfill.net.link import Link
from swarmfill.transfer import wire
from swarmfill.transfer.rolling import pool, turns
from swarmfill.transfer.rolling.bundles import MAX_BUNDLES
from swarmfill.transfer.serve.session import MAX_UNSENT_BYTES
from swarmfill.transfer.snapshot import ipc
from swarmfill.transfer.ticks import Coalesced

_AT_KEEPER = 64
"""Orders at once. The rest wait here, where they can still be put in a fair order."""
_MAX_HELD = 256
_NOTHING = wire.Item(0, 0, 0, 0, 0, False)
_TICK_S = 0.006


@dataclass(eq=False)
class Client:
    link: Link
    request: wire.Open
    outlet: _native.Outlet | None
    welcome: Callable[[int, int, int], wire.Opened]
    """Given the usual and the largest piece, and the number of joiners."""
    refusal: Callable[[str], wire.Refused]
    opened: wire.Opened | None = None
    """As it was last told."""
    layout: bytes | None = None
    """That of its orders, once one has been accepted."""
    held: list[wire.Order | wire.Watch] | None = None
    """What it has asked since it named an unknown layout, until the keeper has looked again."""
    jobs: dict[int, _Job] = field(default_factory=dict)
    watched: frozenset[int] = frozenset()
    described: bool = False
    unsent_limit_bytes: int = MAX_UNSENT_BYTES


@dataclass(eq=False)
class _Job:
    client: Client
    item: wire.Item
    since: float
    serial: int | None = None
    """Set while the keeper has it."""
    room: pool.Room | None = None
    home: pool.Pool | None = None
    """The pool that its room is in, which a new layout may since have replaced."""
    recalled: bool = False

    @property
    def size(self) -> int:
        return self.item.stop - self.item.start

    @property
    def exact(self) -> bool:
        return self.item.exact


class PartServer:
    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self.parted = False
        self.may_pack = True
        self.clients: dict[Link, Client] = {}
        self.closed_bytes = 0
        self._leaving: list[Client] = []
        self._made: ipc.PoolMade | None = None
        self._pool, self._memory = pool.Pool(0, 0), memoryview(b"")
        self._position: tuple[int, bool] | None = None
        self._roots = ipc.Rooted(-1, b"", {})
        self._watch: frozenset[int] = frozenset()
        self._at_keeper: dict[int, _Job | Client] = {}
        self._outbox: deque[ipc.ToReader] = deque()
        self._writable = select.poll()
        self._writable.register(channel, select.POLLOUT)
        self._serials = itertools.count()
        self._settling = Coalesced(self._settle)

    # The joiners.

    def open(self, client: Client) -> None:
        _require_reading(client)
        self.clients[client.link] = client
        if self.parted:
            # The first to come must hear of a crowd before they open their far streams.
            news = len(self.clients) in (2, 4, 8)
            for each in list(self.clients.values()) if news else [client]:
                self._introduce(each)
        else:
            self.refuse(client, "the group declares no parts", unrollable=True)

    def refuse(self, client: Client, reason: str, **flags: bool) -> None:
        client.link.send(msgspec.structs.replace(client.refusal(reason), **flags))
        self.close(client.link)

    def close(self, link: Link) -> None:
        if client := self.clients.pop(link, None):
            if client.outlet:
                client.outlet.stop()
                self._leaving.append(client)
            for ticket in list(client.jobs):
                self._recall(client, ticket)
            for serial, asker in self._at_keeper.items():
                if asker is client:
                    self._outbox.append(ipc.Drop(serial))
            self._settling.request()

    def request(self, link: Link, request: wire.Order | wire.Watch | wire.Outline) -> None:
        if not (client := self.clients.get(link)) or request.attempt != client.request.attempt:
            return  # It crossed our refusal.
        _require_reading(client)
        if isinstance(request, wire.Outline):
            self._ask_outline(client)
        elif client.held is None and (client.layout or self._knows(request.layout)):
            self._obey(client, request)
        else:
            self._hold(client, request)
        self._settling.request()

    def _knows(self, layout: bytes) -> bool:
        return self._made is not None and layout == self._made.layout

    def _obey(self, client: Client, request: wire.Order | wire.Watch) -> None:
        if not self._knows(request.layout):
            self.refuse(client, "its layout is another", other_layout=True)
            return
        client.layout = request.layout
        if isinstance(request, wire.Watch):
            news, client.watched = {*request.bundles} - client.watched, frozenset(request.bundles)
            self._tell_roots(client, self._roots, news)
        elif client.outlet:
            self._order(client, client.outlet, request)

    def _hold(self, client: Client, request: wire.Order | wire.Watch) -> None:
        """The state may have grown since it was last read. An order of nothing has it read."""
        if client.held is None:
            client.held, serial = [], next(self._serials)
            self._at_keeper[serial] = client
            self._outbox.append(ipc.Copy(serial, client.request.join, b"", _NOTHING))
        if len(client.held) >= _MAX_HELD:
            raise ProtocolError("it asks faster than it is answered")
        client.held.append(request)

    def _obey_held(self, client: Client) -> None:
        requests, client.held = client.held or [], None
        try:
            for request in requests:
                if self.clients.get(client.link) is client:
                    self._obey(client, request)
        except ProtocolError as error:
            self.refuse(client, str(error))

    def _introduce(self, client: Client) -> None:
        """Tells it the step, and what is new of the pool and the jury."""
        if not (self._made and self._position):
            return
        if self._made.obstacle:
            self.refuse(client, self._made.obstacle, unrollable=True)
            return
        usual, most = map(pool.piece_bytes, (self._pool.usual_bytes, self._pool.most_bytes))
        client.link.send(wire.Reached(client.request.attempt, *self._position))
        joiners = max(1, sum(bool(each.outlet) for each in self.clients.values()))
        if (opened := client.welcome(usual, most, joiners)) != client.opened:
            client.opened = opened
            client.link.send(opened)
        if client.request.outline:
            self._ask_outline(client)

    def _ask_outline(self, client: Client) -> None:
        if not client.described:
            client.described, serial = True, next(self._serials)
            self._at_keeper[serial] = client
            self._outbox.append(ipc.Outline(serial, client.request.join, client.request.min_step))
            self._settling.request()

    def _order(self, client: Client, outlet: _native.Outlet, order: wire.Order) -> None:
        for ticket in order.recall:
            self._recall(client, ticket)
        for item in order.items:
            job = _Job(client, item, time.monotonic())
            if item.ticket in client.jobs or len(client.jobs) > MAX_BUNDLES or job.size <= 0:
                raise ProtocolError("it orders what cannot be sent")
            if job.size > pool.piece_bytes(self._pool.most_bytes):  # It has yet to hear of that.
                client.link.send(wire.Taken(client.request.attempt, item.ticket, None, False))
            else:
                client.jobs[item.ticket] = job
        outlet.allow(order.allowed_bytes)
        outlet.order((), (), order.width, order.pack and self.may_pack)

    def _recall(self, client: Client, ticket: int) -> None:
        if (job := client.jobs.get(ticket)) and not job.recalled:
            job.recalled = True
            if job.serial is not None:
                self._outbox.append(ipc.Drop(job.serial))
            elif job.room and client.outlet:
                client.outlet.recall(ticket)
            else:
                self._finish(job)

    # The keeper.

    def moved(self, step: int | None, steady: bool) -> None:
        """None: the state is withdrawn. Not `steady`: others may have applied the next step."""
        self._position = None if step is None else (step, steady)
        if step is None:
            self._roots = ipc.Rooted(-1, b"", {})
        for client in list(self.clients.values()):
            if step is None:
                self.refuse(client, "it has withdrawn its state")
            else:
                self._introduce(client)

    def hear(self, message: ipc.FromReader, memory: mmap.mmap | None) -> None:
        match message:
            case ipc.Parted():
                self.parted = True
            case ipc.PoolMade() if memory:
                self._replace_pool(message, memory)
            case ipc.Unreadable(reason):
                for client in list(self.clients.values()):
                    self.refuse(client, f"it cannot read its state: {reason}")
            case ipc.Rooted():
                known = self._roots.roots if self._roots.step == message.step else {}
                self._roots = ipc.Rooted(message.step, message.layout, known | message.roots)
                for client in self.clients.values():
                    self._tell_roots(client, message, client.watched)
            case ipc.Copied() | ipc.Uncopied() | ipc.Outlined():
                asker = self._at_keeper.pop(message.serial, None)
                if isinstance(asker, _Job):
                    self._copied(asker, message if isinstance(message, ipc.Copied) else None)
                elif asker and memory and isinstance(message, ipc.Outlined):
                    told = message.step, message.layout, message.description_bytes
                    asker.unsent_limit_bytes += len(memory)
                    asker.link.send(wire.Outlined(asker.request.attempt, *told), memory[:])
                elif asker:
                    self._obey_held(asker)
        self._settling.request()

    def _replace_pool(self, made: ipc.PoolMade, memory: mmap.mmap) -> None:
        self._made, self._memory = made, memoryview(memory)
        old, self._pool = self._pool, pool.Pool(made.usual_bytes, made.most_bytes)
        self._pool.limit_bytes = old.limit_bytes
        if made.ready:
            ipc.prefault_later(self._memory[: made.usual_bytes])
        for client in list(self.clients.values()):
            if client.layout:
                self.refuse(client, "its layout has changed", other_layout=True)
            else:
                self._introduce(client)

    def _copied(self, job: _Job, copied: ipc.Copied | None) -> None:
        client, ticket, job.serial = job.client, job.item.ticket, None
        if not job.recalled:
            step, same = (copied.step, copied.same) if copied else (None, False)
            client.link.send(wire.Taken(client.request.attempt, ticket, step, same))
        if copied and not (copied.same or job.recalled) and job.room and client.outlet:
            client.outlet.ship(
                ticket, job.size, pool.view(self._memory, job.room.index), self._memory
            )
        else:
            self._finish(job)

    def _tell_roots(
        self, client: Client, rooted: ipc.Rooted, of: frozenset[int] | set[int]
    ) -> None:
        if roots := {bundle: root for bundle, root in rooted.roots.items() if bundle in of}:
            client.link.send(wire.Roots(client.request.attempt, rooted.step, rooted.layout, roots))

    # The pool.

    def confine(self, limit_bytes: int | None) -> bool:
        """Leaves the rest of the budget to a slot, or with None takes it back. True once nothing
        lies beyond the limit."""
        if limit_bytes != self._pool.limit_bytes:
            self._pool.limit_bytes = limit_bytes
            self._settling.request()
        return limit_bytes is None or self._pool.top_bytes <= limit_bytes

    def _finish(self, job: _Job) -> None:
        del job.client.jobs[job.item.ticket]
        if job.room and job.home:
            job.home.free(job.room)

    def _settle(self) -> float | None:
        for client in (*self.clients.values(), *self._leaving):
            for ticket, sent in client.outlet.progress() if client.outlet else ():
                if (job := client.jobs[ticket]).room and job.home:
                    job.home.shrink(job.room, sent)
            for ticket in client.outlet.shipped() if client.outlet else ():
                self._finish(client.jobs[ticket])
        for client in list(self._leaving):
            # Dropping an outlet waits for its threads, so it is held until they have ended.
            if client.outlet and not client.jobs and not client.outlet.counters()[0]:
                self.closed_bytes += client.outlet.counters()[1]
                self._leaving.remove(client)
        self._grant()
        watchers = [client for client in self.clients.values() if client.watched]
        watch = frozenset().union(*(each.watched for each in watchers))
        if self._flush() and watch != self._watch:
            self._watch, join = watch, watchers[0].request.join if watchers else b""
            self._outbox.append(ipc.Watch(join, tuple(sorted(watch))))
        busy = self._leaving or any(client.jobs for client in self.clients.values())
        return _TICK_S if not self._flush() or busy else None

    def _flush(self) -> bool:
        """Whether all is sent. The channel never blocks, and would lose what it had no room for."""
        while self._outbox and self._writable.poll(0):
            ipc.send(self._channel, self._outbox.popleft())
        return not self._outbox

    def _grant(self) -> None:
        layout = self._made.layout if self._made else b""
        jobs = (job for client in self.clients.values() for job in client.jobs.values())
        grants = turns.grants(time.monotonic(), self._pool, jobs)
        for job, room in itertools.islice(grants, max(0, _AT_KEEPER - len(self._at_keeper))):
            job.room, job.home, job.serial = room, self._pool, next(self._serials)
            self._at_keeper[job.serial] = job
            terms = job.client.request.join, layout, job.item, room.index, tuple(room.runs)
            self._outbox.append(ipc.Copy(job.serial, *terms))


def _require_reading(client: Client) -> None:
    if client.link.unsent_bytes > client.unsent_limit_bytes:
        raise ProtocolError("it asks faster than it reads")
