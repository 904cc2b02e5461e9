"""A donor's side of joiners that serve each other: introducing them, and being one."""

from __future__ import annotations

from collections.abc import Collection

from swarmfill import _native
from swarmfill.transfer import wire
from swarmfill.transfer.serve.session import Record, Session

RELAY_BELOW_RATE = 400e6
RELAY_BEYOND_S = 20.0
"""Joiners relay if their donor is this slow, or would take this long. A short, fast burst is
bound by cores, of which relaying takes more."""
_DEFERRAL, _MOST_DEFERRAL_S = 0.15, 0.4
"""For each second that a joiner came after the first, its blocks let others' pass for so long."""


def introduce(sessions: Collection[Session], rate: float, saturated: bool) -> None:
    """Tells the joiners of each snapshot of one another, if they are served at too low a rate."""
    pins = [(each, each.pin) for each in sessions if each.pin and not each.pin.relay]
    owed_bytes = sum(each.record.state_bytes for each, _ in pins if each.record)
    if rate > max(RELAY_BELOW_RATE, owed_bytes / RELAY_BEYOND_S):
        return
    relays = [(each.record, at) for each, pin in pins if (at := pin.terms.relay_address)]
    for session, pin in pins:
        if session.record and (own := pin.terms.relay_address):
            fellows = sorted(at for record, at in relays if record is session.record and at != own)
            if fellows:
                named = tuple(fellows[: wire.MAX_NEIGHBORS])
                session.tell(wire.Fellows(pin.attempt, named, saturated))


def favor_seniors(sessions: Collection[Session]) -> None:
    """With equal shares, the first of a stream of joiners would wait for all the rest, who can
    be served by them. Once they are done they serve every block."""
    served = [each for each in sessions if each.record and each.outlet]
    first_at = min((each.opened_at for each in served), default=0.0)
    for each in served:
        if each.outlet:
            each.outlet.defer(min(_DEFERRAL * (each.opened_at - first_at), _MOST_DEFERRAL_S))


def offer(sessions: Collection[Session], run: bytes, record: Record) -> bool:
    """Tells fellows what has arrived of the step that this worker pulls. False if none asks."""
    held, asked = tuple(_native.placed_runs(record.memory, record.blocks, wire.MAX_RUNS)), False
    for session in sessions:
        if (pin := session.pin) and pin.relay and (pin.terms.run, pin.step) == (run, record.step):
            session.record, asked = record, True
            session.tell(
                wire.Pinned(pin.attempt, run, record.step, record.state_bytes, held, wire.Credit())
            )
    return asked
