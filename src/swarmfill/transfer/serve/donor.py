"""The sidecar's half of a donor: it answers joiners, and serves the keeper's snapshots."""

from __future__ import annotations

import asyncio
import itertools
import logging
import math
import mmap
import socket
import time
from collections import deque
from collections.abc import Collection, Hashable, Sequence
from typing import Protocol, cast, runtime_checkable

import msgspec

from swarmfill import _native
from swarmfill.errors import ProtocolError
from swarmfill.net import frames
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.transfer import blocks, wire
from swarmfill.transfer.rolling.server import Client, PartServer
from swarmfill.transfer.serve import leases
from swarmfill.transfer.serve.pacing import Pacer, Path
from swarmfill.transfer.serve.provisions import Provisions
from swarmfill.transfer.serve.session import Record, Session
from swarmfill.transfer.snapshot import ipc

log = logging.getLogger(__name__)

MAX_SESSIONS = 256
MAX_STREAMS = 256
"""Shared among the joiners, though each gets `MIN_STREAMS`."""
MIN_STREAMS = 4
_NAMED_MEMBERS = 16
_BATCH = 16
_TICK_S = 0.05
_RATE_TICKS = 8
RELAY_BELOW_RATE = 400e6
RELAY_BEYOND_S = 20.0
"""Joiners relay if their donor is this slow, or would take this long. A short, fast burst is
bound by cores, of which relaying takes more."""


class Directory(Protocol):
    """What a donor needs to know of its group."""

    def run_id(self) -> bytes | None:
        """None unless this worker is a member, as far as it knows."""

    def addresses(self) -> Sequence[str]:
        """The other members' advertised addresses, those of its own region first."""

    def announce(self, addresses: Sequence[str], note: bytes) -> None:
        """Best effort. The note arrives at their `Donor.hinted`."""


@runtime_checkable
class Jury(Protocol):
    """A `Directory` in which not every member's word counts."""

    def credit(self, asker: str) -> tuple[bytes, bool, int, bool]:
        """The run that this worker follows, member or not, and then a `wire.Credit`."""


class DonorStatistics(msgspec.Struct, frozen=True):
    joins: tuple[str, ...]
    """The names of the joiners being served."""
    sent_bytes: int
    snapshots: tuple[int, ...]
    """The steps that are held in slots."""
    streams: int


class Donor:
    """Without a `group` it serves whoever has a certificate of the run, and vouches for no one."""

    def __init__(
        self,
        channel: socket.socket,
        listener: Listener,
        credentials: Credentials,
        group: Directory | None = None,
    ) -> None:
        self._channel = channel
        self._group = group
        self._table = leases.LeaseTable()
        self._parts = PartServer(channel)
        self._provisions = Provisions(self._table, self._parts.confine, self._rollers)
        self._pool: mmap.mmap | None = None
        self._sessions: set[Session] = set()
        self._records: dict[int, Record] = {}
        self._slots: dict[int | None, mmap.mmap] = {}
        self._relay: tuple[bytes, Record] | None = None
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
            self._table.withdraw("it is leaving")
            self._parts.moved(None, False)
            self._end_relay()
            self._settle()
            self._slots.clear()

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
            case ipc.PoolMade():
                self._pool = memory
                self._provisions.pool = message
                self._parts.hear(message, memory)
            case _ if isinstance(message, ipc.FromReader):
                self._parts.hear(message, memory)
            case ipc.Published(step):
                table.publish(step)
                self._parts.moved(step, steady=True)
            case ipc.Expecting():
                table.phase = leases.Phase.EXPECTING
                self._parts.moved(table.published, steady=False)
            case ipc.Changing():
                table.phase = leases.Phase.CHANGING
                self._parts.moved(table.published, steady=False)
            case ipc.Withdrawn():
                table.withdraw("it has withdrawn its state")
                self._parts.moved(None, steady=False)
                self._end_relay()
            case ipc.Slots():
                self._provisions.sized(message)
            case ipc.SlotMade(slot) if memory:
                self._slots[slot] = memory
            case ipc.Provided(slot, failure):
                self._provisions.provided(slot, failure)
                plan, size_bytes = self._provisions.plan, self._provisions.sizes[slot]
                if size_bytes and plan and not plan.on_demand:
                    ipc.prefault_later(memoryview(self._slots[slot])[:size_bytes])
            case ipc.Relaying(run, step, state_bytes) if memory:
                self._end_relay()
                self._relay = run, Record(step, state_bytes, memory, self._slots.pop(None))
            case ipc.Missed(serial, failure):
                table.missed(serial, failure)
            case ipc.Started(serial) if memory and (snapshot := table.snapshots.get(serial)):
                data = b"" if snapshot.slot is None else self._slots.get(snapshot.slot, b"")
                self._records[serial] = Record(
                    snapshot.step, message.state_bytes, memory, data, message.held
                )
                table.started(serial, time.monotonic())
            case ipc.Hashed(serial) if record := self._records.get(serial):
                record.hashed = message
                for session in self._sessions:
                    if session.record is record:
                        session.send_root()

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
        run = self._run(pin)
        if pin.relay:
            self._table.release(session)  # It is answered by the tick, once we relay that step.
        elif objection := self._objection(run, pin.terms.run):
            return self._refuse(session, objection)
        else:
            session.run, stripe = run or b"", self._stripe(pin, pin.place)
            self._table.pin(session, pin.terms, pin.step, bool(pin.key), time.monotonic(), stripe)
        if pin.key and not session.outlet:
            session.outlet = self._new_outlet(pin.key)
        return None

    def _open(self, link: Link, request: wire.Open) -> None:
        run, asker = self._group.run_id() if self._group else b"", link.peer.name

        def welcome(usual_bytes: int, most_bytes: int) -> wire.Opened:
            terms = run or b"", self._credit(asker), self._members(()), usual_bytes, most_bytes
            return wire.Opened(request.attempt, *terms)

        def refusal(reason: str) -> wire.Refused:
            return wire.Refused(
                request.attempt, reason, None, self._members(()), self._reloading(asker)
            )

        if objection := self._objection(run, request.run):
            link.send(refusal(objection))
        else:
            outlet = self._new_outlet(request.key) if request.key else None
            self._parts.open(Client(link, request, outlet, welcome, refusal))

    def _objection(self, run: bytes | None, wanted: bytes | None) -> str:
        if run is None or (self._group and self._table.published is None):
            return "it is not a member with a verified state"
        return "" if wanted in (None, run) else "it belongs to another run"

    def _outlets(self) -> dict[Link, _native.Outlet]:
        holders: list[Session | Client] = [*self._sessions, *self._parts.clients.values()]
        return {each.link: each.outlet for each in holders if each.outlet}

    def _rollers(self) -> set[Hashable]:
        return {each.request.join for each in self._parts.clients.values() if each.outlet}

    def _new_outlet(self, key: bytes) -> _native.Outlet:
        others = [outlet.counters()[0] for outlet in self._outlets().values()]
        seats = min(MAX_STREAMS // (len(others) + 1), MAX_STREAMS - sum(others))
        return _native.Outlet(key, max(seats, MIN_STREAMS))

    def _reloading(self, asker: str) -> bool:
        jury = isinstance(self._group, Jury)
        return self._table.published is None and jury and self._credit(asker).juror

    def _run(self, pin: wire.Pin) -> bytes | None:
        """None if this worker may not serve the pin."""
        if pin.terms.salvage and isinstance(self._group, Jury):
            return self._group.credit("")[0] or None
        return self._group.run_id() if self._group else b""

    def _credit(self, asker: str) -> wire.Credit:
        if isinstance(self._group, Jury):
            return wire.Credit(*self._group.credit(asker)[1:])
        size = len(self._group.addresses()) + 1 if self._group else 0
        return wire.Credit(True, size)

    def _release(self, session: Session) -> None:
        self._table.release(session)
        self._parts.close(session.link)
        session.release()

    def _refuse(self, session: Session, reason: str, newest_step: int | None = None) -> None:
        if pin := session.pin:
            reloading = not pin.relay and self._reloading(session.link.peer.name)
            session.link.send(
                wire.Refused(pin.attempt, reason, newest_step, self._others(pin), reloading)
            )
        self._release(session)

    def _others(self, pin: wire.Pin) -> tuple[str, ...]:
        return self._members(set(pin.terms.neighbors))

    def _members(self, listed: Collection[str]) -> tuple[str, ...]:
        members = self._group.addresses() if self._group else ()
        return tuple(each for each in members if each not in listed)[:_NAMED_MEMBERS]

    def _ring(self, pin: wire.Pin) -> tuple[str, ...]:
        if self._table.striped and pin.terms.ring:
            return pin.terms.ring
        return pin.terms.neighbors + self._others(pin)[: pin.terms.more_donors]

    def _stripe(self, pin: wire.Pin, place: int) -> wire.Stripe:
        starts = pin.terms.starts[place : place + 1] if self._table.striped else ()
        return wire.Stripe(place, max(1, len(self._ring(pin))), *starts)

    # Relaying, while this worker is itself a joiner.

    def _offer_relay(self, run: bytes, record: Record) -> None:
        asking = [
            (session, pin)
            for session in self._sessions
            if (pin := session.pin)
            and pin.relay
            and (pin.terms.run, pin.step) == (run, record.step)
        ]
        if not asking and self._table.published is not None:
            self._relay = None
        held = tuple(_native.placed_runs(record.memory, record.blocks, wire.MAX_RUNS))
        for session, pin in asking:
            session.record = record
            session.tell(
                wire.Pinned(pin.attempt, run, record.step, record.state_bytes, held, wire.Credit())
            )

    def _end_relay(self) -> None:
        for session in self._sessions:
            if self._relay and session.record is self._relay[1]:
                self._refuse(session, "it has given up that step")
        self._relay = None

    def _introduce_fellows(self) -> None:
        pins = [(each, each.pin) for each in self._sessions if each.pin and not each.pin.relay]
        owed_bytes = sum(each.record.state_bytes for each, _ in pins if each.record)
        rate = max(self._rates) if len(self._rates) == _RATE_TICKS else math.inf
        if rate > max(RELAY_BELOW_RATE, owed_bytes / RELAY_BEYOND_S):
            return
        relays = [(each.record, at) for each, pin in pins if (at := pin.terms.relay_address)]
        for session, pin in pins:
            if session.record and (own := pin.terms.relay_address):
                fellows = sorted(
                    at for record, at in relays if record is session.record and at != own
                )
                if fellows:
                    session.tell(wire.Fellows(pin.attempt, tuple(fellows[: wire.MAX_NEIGHBORS])))

    # The table's decisions.

    def _settle(self) -> None:
        self._provide()
        for action in self._table.settle(time.monotonic()):
            match action:
                case leases.Freeze(snapshot, join):
                    ipc.send(self._channel, self._take(snapshot, join))
                case leases.Offer(holder, ready):
                    self._offer(cast(Session, holder), ready)
                case leases.Forget(snapshot):
                    if not self._records.pop(snapshot.serial, None):
                        ipc.send(self._channel, ipc.Cancel(snapshot.serial))
                case leases.Announce(holder, step):
                    self._announce(cast(Session, holder), step)
                case leases.Grant(holder, snapshot):
                    self._grant(cast(Session, holder), snapshot)
                case leases.Deny(holder, reason, newest_step):
                    self._refuse(cast(Session, holder), reason, newest_step)
        idle = self._table.idle and self._provisions.idle
        if not self._timer and (self._sessions or self._relay or not idle):
            self._timer = asyncio.get_running_loop().call_later(_TICK_S, self._tick)

    def _provide(self) -> None:
        for order in self._provisions.settle(time.monotonic()):
            if isinstance(order, ipc.Provide):  # Reading a page would bring it back.
                if self._pool and order.pool_limit_bytes is not None:
                    ipc.stop_prefault(self._pool)
                if slot := self._slots.get(order.slot):
                    ipc.stop_prefault(slot)
            ipc.send(self._channel, order)

    def _take(self, snapshot: leases.Snapshot, join: bytes) -> ipc.Take:
        stripe = snapshot.stripe if self._table.striped else None
        size_bytes = 0 if snapshot.slot is None else self._provisions.sizes[snapshot.slot]
        return ipc.Take(
            snapshot.serial, snapshot.step, snapshot.slot, join, stripe, size_bytes, snapshot.rooted
        )

    def _offer(self, session: Session, ready: bool) -> None:
        if (pin := session.pin) and (plan := self._provisions.plan):
            offered = wire.Offered(
                attempt=pin.attempt,
                ready=ready,
                places=pin.terms.places,
                step=self._table.published or 0,
                state_bytes=plan.state_bytes,
                usual_bytes=plan.usual_bytes,
                most_bytes=plan.most_bytes,
                credit=self._credit(session.link.peer.name),
                members=self._others(pin),
            )
            session.link.send(offered)

    def _tick(self) -> None:
        self._timer = None
        sent_bytes = self.statistics().sent_bytes
        rate = (sent_bytes - self._sent_by_tick) / _TICK_S
        may_pack = self._parts.may_pack = blocks.packing_pays(rate)
        if not self._sessions:
            self._rates.clear()
        elif rate or self._rates:
            self._rates.append(rate)
        self._sent_by_tick = sent_bytes
        for session in self._sessions:
            session.may_pack = may_pack
            if time.monotonic() - session.link.last_heard > 2 * wire.SILENCE_S:
                session.link.abort()
            # A step that is already pinned is still the run's.
            pin = session.pin
            if pin and not pin.relay and not session.record and self._run(pin) is None:
                self._refuse(session, "it is no longer a member")
        if self._group and self._group.run_id() is None:
            for client in list(self._parts.clients.values()):
                self._parts.refuse(client, "it is no longer a member")
        if self._relay:
            self._offer_relay(*self._relay)
        self._introduce_fellows()
        if self._group:  # Otherwise there is no step traffic to make room for.
            outlets = [each.outlet for each in self._sessions if each.outlet and each.record]
            outlets += [c.outlet for c in self._parts.clients.values() if c.outlet and c.jobs]
            self._pacer.observe(time.monotonic(), {each: Path(*each.path()) for each in outlets})
            _native.set_pace(self._pacer.rate)
        self._settle()

    def _announce(self, session: Session, step: int) -> None:
        if not self._group or not (pin := session.pin):
            return
        terms, ring, members = pin.terms, self._ring(pin), set(self._group.addresses())
        hints: dict[wire.Hint, list[str]] = {}
        for place, address in enumerate(ring):
            if address in members:
                stripe = self._stripe(pin, place)
                hints[wire.Hint(terms.join, step, bool(pin.key), stripe)] = [address]
        others = [each for each in self._others(pin) if each not in ring]
        voting = self._table.striped and len(ring) >= terms.panel  # Jurors lead a ring.
        if not voting and (
            witnesses := others[: max(0, terms.panel - len({*ring} - {*terms.neighbors}))]
        ):
            hints[wire.Hint(terms.join, step, False)] = list(witnesses)
        for hint, addresses in hints.items():
            self._group.announce(addresses, msgspec.msgpack.encode(hint))

    def _grant(self, session: Session, snapshot: leases.Snapshot) -> None:
        if pin := session.pin:
            record, credit = self._records[snapshot.serial], self._credit(session.link.peer.name)
            pinned = wire.Pinned(
                attempt=pin.attempt,
                run=session.run,
                step=snapshot.step,
                state_bytes=record.state_bytes,
                held=record.held if pin.key and snapshot.slot is not None else (),
                credit=msgspec.structs.replace(credit, juror=credit.juror and snapshot.rooted),
                members=self._others(pin),
                ring=snapshot.ring,
            )
            session.grant(record, pinned)
            if not record.hashed:
                ipc.send(self._channel, ipc.Needed())
