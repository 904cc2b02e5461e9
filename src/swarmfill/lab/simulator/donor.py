"""Drives the production lease table, over a modelled keeper and snapshot slots."""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, cast

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.group import status
from swarmfill.group.events import Freezing
from swarmfill.lab.simulator.model import Blocks, root_of
from swarmfill.net import frames
from swarmfill.transfer import wire
from swarmfill.transfer.serve import leases

if TYPE_CHECKING:
    from swarmfill.lab.simulator.sidecar import Sidecar
    from swarmfill.lab.simulator.world import World

_TICK_S = 0.1
_NAMED_MEMBERS = 16

Answer = wire.Pinned | wire.Root | wire.Refused


@dataclass(eq=False)
class Session:
    """A joiner's control link, at the donor's end. None is the link's end."""

    answer: Callable[[Answer | None], None]
    terms: wire.Terms
    copy: bool
    name: str
    snapshot: leases.Snapshot | None = None


class Donor:
    def __init__(self, world: World, sidecar: Sidecar) -> None:
        self._world, self._sidecar = world, sidecar
        self.table = leases.LeaseTable()
        self.table.slots = 2
        self.frozen_until = 0.0
        """`apply` has to wait until then."""
        self._published: Blocks | None = None
        self._waiting: list[leases.Snapshot] = []
        self._slots: dict[int, Blocks] = {}
        self._roots: dict[int, bytes] = {}
        self._sessions: list[Session] = []
        self._ticking = False

    # The trainer.

    def publish(self, step: int, state: Blocks) -> None:
        self._published = state
        self.table.publish(step)
        self._sidecar.part_donor.publish(step, state)
        waiting, self._waiting = self._waiting, []
        for snapshot in waiting:
            self._take(snapshot)
        self._settle()

    def alter(self, state: Blocks) -> None:
        """What is on offer is the trainer's own memory, so a bit that flips there flips here."""
        self._published = self._published and state
        self._sidecar.part_donor.alter(state)

    def enter(self, phase: leases.Phase) -> None:
        self._sidecar.part_donor.expect(changing=phase is leases.Phase.CHANGING)
        if self._published:
            self.table.phase = phase
            self._published = None if phase is leases.Phase.CHANGING else self._published

    def withdraw(self) -> None:
        self._published = None
        self._sidecar.part_donor.withdraw()
        self.table.withdraw("it has withdrawn its state")
        self._settle()

    @property
    def held(self) -> tuple[int, bytes] | None:
        """What an operator's examination finds."""
        step = self.table.published
        return (
            None
            if step is None
            else (step, root_of(self._world.workers[self._sidecar.host.name].state))
        )

    def close(self) -> None:
        for session in self._sessions:
            session.answer(None)

    # The joiners.

    def pin(self, session: Session, step: int | None) -> None:
        if session.snapshot and session.snapshot.step == step:
            return
        if session not in self._sessions:
            self._sessions.append(session)
        session.snapshot, node = None, self._sidecar.node
        if not node.member or self.table.published is None:
            self._refuse(session, "it is not a member with a verified state")
        elif session.terms.run not in (None, node.context.run):
            self._refuse(session, "it belongs to another run")
        else:
            self.table.pin(session, session.terms, step, session.copy, self._world.timeline.now)
        self._settle()

    def release(self, session: Session) -> None:
        self.table.release(session)
        session.snapshot = None
        self._sessions = [each for each in self._sessions if each is not session]

    def block(self, session: Session, number: int) -> int | None:
        """Whatever is in the slot now."""
        slot = session.snapshot.slot if session.snapshot else None
        return None if slot is None else self._slots[slot][number]

    def hinted(self, note: bytes) -> None:
        with contextlib.suppress(ProtocolError):
            self.table.hint(frames.decode(wire.HINTS, note), self._world.timeline.now)
        self._settle()

    def _settle(self) -> None:
        while actions := self.table.settle(self._world.timeline.now):
            for action in actions:
                match action:
                    case leases.Freeze(snapshot):
                        self._take(snapshot)
                    case leases.Forget(snapshot):
                        self._roots.pop(snapshot.serial, None)
                    case leases.Announce(holder, step):
                        self._announce(cast(Session, holder), step)
                    case leases.Grant(holder, snapshot):
                        self._grant(cast(Session, holder), snapshot)
                    case leases.Deny(holder, reason, newest_step):
                        self._refuse(cast(Session, holder), reason, newest_step)
        if not self._ticking and not self.table.idle:
            self._ticking = True
            self._sidecar.lane.later(_TICK_S, self._tick)

    def _tick(self) -> None:
        self._ticking = False
        if not self._sidecar.node.member:
            for session in [each for each in self._sessions if not each.snapshot]:
                self._refuse(session, "it is no longer a member")
        self._settle()

    def _take(self, snapshot: leases.Snapshot) -> None:
        published, now = self.table.published, self._world.timeline.now
        if snapshot.serial not in self.table.snapshots:
            return
        if published is not None and snapshot.step > published:
            self._waiting.append(snapshot)
        elif self._published is None or snapshot.step != published:
            self.table.missed(snapshot.serial)
        else:
            took_s = self._world.job.freeze_s
            if snapshot.slot is None:
                took_s = min(took_s, 0.01)
            else:
                self._slots[snapshot.slot] = self._published
            self.frozen_until = max(self.frozen_until, now) + took_s
            self._sidecar.submit(Freezing(True))
            self.table.started(snapshot.serial, now)
            root = root_of(self._published)
            self._sidecar.lane.later(self.frozen_until - now, self._hashed, snapshot, root)

    def _hashed(self, snapshot: leases.Snapshot, root: bytes) -> None:
        if self._world.timeline.now >= self.frozen_until - 1e-6:
            self._sidecar.submit(Freezing(False))
        if snapshot.serial in self.table.snapshots:
            self._roots[snapshot.serial] = root
            for session in self._sessions:
                if session.snapshot is snapshot:
                    session.answer(wire.Root(0, snapshot.step, root, b""))

    def _announce(self, session: Session, step: int) -> None:
        terms = session.terms
        witnesses = self._others(session)[: terms.panel]
        for addresses, copy in ((terms.neighbors, session.copy), (witnesses, False)):
            others = tuple(each for each in addresses if each != self._sidecar.host.name)
            hint = wire.Hint(terms.join, step, copy)
            self._sidecar.announce(others, msgspec.msgpack.encode(hint))

    def _grant(self, session: Session, snapshot: leases.Snapshot) -> None:
        session.snapshot, node = snapshot, self._sidecar.node
        held = ((0, 1),) if session.copy and snapshot.slot is not None else ()
        state_bytes = int(self._world.job.freeze_s * 10e9)
        credit = status.credit(node, session.name)
        others = self._others(session)
        session.answer(
            wire.Pinned(
                0, credit[0], snapshot.step, state_bytes, held, wire.Credit(*credit[1:]), others
            )
        )
        if root := self._roots.get(snapshot.serial):
            session.answer(wire.Root(0, snapshot.step, root, b""))

    def _refuse(self, session: Session, reason: str, newest_step: int | None = None) -> None:
        juror = status.credit(self._sidecar.node, session.name)[1]
        reloading = juror and self.table.published is None
        session.answer(wire.Refused(0, reason, newest_step, self._others(session), reloading))
        self.release(session)

    def _others(self, session: Session) -> tuple[str, ...]:
        members = self._sidecar.node.addresses()
        return tuple(m for m in members if m not in session.terms.neighbors)[:_NAMED_MEMBERS]
