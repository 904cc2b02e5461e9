"""Serves pulls at one step: it carries out the lease table's decisions, with the keeper."""

from __future__ import annotations

import mmap
import socket
import time
from collections.abc import Collection
from typing import cast

import msgspec

from swarmfill.transfer import wire
from swarmfill.transfer.rolling.server import PartServer
from swarmfill.transfer.serve import leases, relay
from swarmfill.transfer.serve.holdings import Snapshot
from swarmfill.transfer.serve.membership import Membership
from swarmfill.transfer.serve.pacing import Pacer
from swarmfill.transfer.serve.provisions import Provisions
from swarmfill.transfer.serve.session import Record, Session
from swarmfill.transfer.snapshot import ipc


class SnapshotServer:
    """Call `settle` after each event. It shares the memory budget with the rolling `parts`."""

    def __init__(
        self,
        channel: socket.socket,
        sessions: Collection[Session],
        membership: Membership,
        parts: PartServer,
    ) -> None:
        self._channel, self._sessions, self._membership = channel, sessions, membership
        self.table = leases.LeaseTable()
        self._provisions = Provisions(
            self.table,
            parts.confine,
            lambda: {each.request.join for each in parts.clients.values() if each.outlet},
        )
        self._pool: mmap.mmap | None = None
        self._records: dict[int, Record] = {}
        self._slots: dict[int | None, mmap.mmap] = {}
        self._relay: tuple[bytes, Record] | None = None

    @property
    def idle(self) -> bool:
        return self.table.idle and self._provisions.idle and not self._relay

    def close(self) -> None:
        self.withdraw("it is leaving")
        self.settle()
        self._slots.clear()

    def withdraw(self, reason: str) -> None:
        self._membership.verified = False
        self.table.withdraw(reason)
        self._end_relay()

    def hear(self, message: ipc.Message, memory: mmap.mmap | None) -> None:
        match message:
            case ipc.PoolMade():
                self._pool, self._provisions.pool = memory, message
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
                self.table.missed(serial, failure)
            case ipc.Started(serial) if memory and (snapshot := self.table.snapshots.get(serial)):
                data = b"" if snapshot.slot is None else self._slots.get(snapshot.slot, b"")
                self._records[serial] = Record(
                    snapshot.step, message.state_bytes, memory, data, message.held
                )
                self.table.started(serial, time.monotonic())
            case ipc.Hashed(serial) if record := self._records.get(serial):
                record.hashed = message
                for session in self._sessions:
                    if session.record is record:
                        session.send_root()

    def pin(self, session: Session, pin: wire.Pin) -> None:
        run = self._membership.run(pin.terms.salvage)
        if pin.relay:
            self.table.release(session)  # It is answered by the tick, once we relay that step.
        elif objection := self._membership.objection(run, pin.terms.run):
            self._refuse(session, objection)
        else:
            ring = self._membership.ring(pin.terms, self.table.striped)
            outside = wire.Stripe(pin.place, max(1, len(ring)))
            session.run, stripe = (
                run or b"",
                ring[pin.place][1] if pin.place < len(ring) else outside,
            )
            self.table.pin(session, pin.terms, pin.step, bool(pin.key), time.monotonic(), stripe)

    def release(self, session: Session) -> None:
        self.table.release(session)
        session.release()

    def tick(self, rate: float, pacer: Pacer) -> None:
        """`rate` is the best at which this donor has lately sent."""
        for session in self._sessions:
            # A step that is already pinned is still the run's.
            pin = None if session.record else session.pin
            if pin and not pin.relay and self._membership.run(pin.terms.salvage) is None:
                self._refuse(session, "it is no longer a member")
        if self._relay and not relay.offer(self._sessions, *self._relay):
            self._relay = None if self._membership.verified else self._relay
        self.table.relayed = pacer.crowded and rate < relay.RELAY_BELOW_RATE
        relay.introduce(self._sessions, rate, pacer.saturated)
        relay.favor_seniors(self._sessions)

    def settle(self) -> None:
        for order in self._provisions.settle(time.monotonic()):
            if isinstance(order, ipc.Provide):  # Reading a page would bring it back.
                if self._pool and order.pool_limit_bytes is not None:
                    ipc.stop_prefault(self._pool)
                if slot := self._slots.get(order.slot):
                    ipc.stop_prefault(slot)
            ipc.send(self._channel, order)
        for action in self.table.settle(time.monotonic()):
            match action:
                case leases.Freeze(snapshot, join):
                    ipc.send(self._channel, self._take(snapshot, join))
                case leases.Forget(snapshot):
                    if not self._records.pop(snapshot.serial, None):
                        ipc.send(self._channel, ipc.Cancel(snapshot.serial))
                case leases.Offer(holder, ready):
                    self._offer(cast(Session, holder), ready)
                case leases.Announce(holder, step) if pin := cast(Session, holder).pin:
                    self._membership.announce(pin, step, self.table.striped)
                case leases.Grant(holder, snapshot):
                    self._grant(cast(Session, holder), snapshot)
                case leases.Deny(holder, reason, newest_step):
                    self._refuse(cast(Session, holder), reason, newest_step)

    def _take(self, snapshot: Snapshot, join: bytes) -> ipc.Take:
        stripe = snapshot.stripe if self.table.striped else None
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
                step=self.table.published or 0,
                state_bytes=plan.state_bytes,
                usual_bytes=plan.usual_bytes,
                most_bytes=plan.most_bytes,
                credit=self._membership.credit(session.link.peer.name),
                members=self._membership.others(pin.terms.neighbors),
            )
            session.link.send(offered)

    def _grant(self, session: Session, snapshot: Snapshot) -> None:
        if pin := session.pin:
            record = self._records[snapshot.serial]
            credit = self._membership.credit(session.link.peer.name)
            pinned = wire.Pinned(
                attempt=pin.attempt,
                run=session.run,
                step=snapshot.step,
                state_bytes=record.state_bytes,
                held=record.held if pin.key and snapshot.slot is not None else (),
                credit=msgspec.structs.replace(credit, juror=credit.juror and snapshot.rooted),
                members=self._membership.others(pin.terms.neighbors),
                ring=snapshot.ring,
            )
            session.grant(record, pinned)
            if not record.hashed:
                ipc.send(self._channel, ipc.Needed())

    def _refuse(self, session: Session, reason: str, newest_step: int | None = None) -> None:
        if pin := session.pin:
            said = session.link.peer.name, reason, pin.terms.neighbors, newest_step
            session.link.send(self._membership.refusal(pin.attempt, *said))
        self.release(session)

    def _end_relay(self) -> None:
        for session in self._sessions:
            if self._relay and session.record is self._relay[1]:
                self._refuse(session, "it has given up that step")
        self._relay = None
