"""What a donor knows of its group, and tells joiners: whether it may serve, and who else can."""

from __future__ import annotations

from collections.abc import Collection, Sequence
from typing import Protocol, runtime_checkable

import msgspec

from swarmfill.transfer import wire

_NAMED_MEMBERS = 16


class Directory(Protocol):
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


@runtime_checkable
class Sounded(Protocol):
    """A `Directory` that can tell whether its own traffic is held up."""

    def queue_s(self) -> float:
        """What it now waits in this worker's queues. Infinite while that is not known."""

    def slicing(self) -> bool:
        """Whether a joiner's updates keep enough in flight to need no room made for them."""


class Membership:
    """Without a `group` it serves whoever has a certificate of the run, and vouches for no one."""

    def __init__(self, group: Directory | None) -> None:
        self._group = group
        self.verified = False
        """The trainer has published a state, and not withdrawn it."""

    def run(self, salvage: bool = False) -> bytes | None:
        """None if this worker may not serve."""
        if salvage and isinstance(self._group, Jury):
            return self._group.credit("")[0] or None
        return self._group.run_id() if self._group else b""

    def objection(self, run: bytes | None, wanted: bytes | None) -> str:
        if run is None or (self._group and not self.verified):
            return "it is not a member with a verified state"
        return "" if wanted in (None, run) else "it belongs to another run"

    def credit(self, asker: str) -> wire.Credit:
        if isinstance(self._group, Jury):
            return wire.Credit(*self._group.credit(asker)[1:])
        return wire.Credit(True, len(self._group.addresses()) + 1 if self._group else 0)

    def others(self, listed: Collection[str] = ()) -> tuple[str, ...]:
        members, known = self._group.addresses() if self._group else (), set(listed)
        return tuple(each for each in members if each not in known)[:_NAMED_MEMBERS]

    def refusal(
        self,
        attempt: int,
        asker: str,
        reason: str,
        listed: Collection[str] = (),
        newest_step: int | None = None,
    ) -> wire.Refused:
        jury = isinstance(self._group, Jury)
        reloading = jury and not self.verified and self.credit(asker).juror
        return wire.Refused(attempt, reason, newest_step, self.others(listed), reloading)

    def ring(self, terms: wire.Terms, striped: bool) -> list[tuple[str, wire.Stripe]]:
        """The joiner's donors, and the stripe that each holds if it cannot hold the whole."""
        named = striped and terms.ring
        ring = named or terms.neighbors + self.others(terms.neighbors)[: terms.more_donors]
        starts = terms.starts if named else ()
        return [
            (address, wire.Stripe(place, len(ring), *starts[place : place + 1]))
            for place, address in enumerate(ring)
        ]

    def announce(self, pin: wire.Pin, step: int, striped: bool) -> None:
        """Has the joiner's other donors hold the step, and enough others to vote on it."""
        if not self._group:
            return
        terms, members = pin.terms, set(self._group.addresses())
        ring = dict(self.ring(terms, striped))
        hints = {
            wire.Hint(terms.join, step, bool(pin.key), stripe): [address]
            for address, stripe in ring.items()
            if address in members
        }
        others = [each for each in self.others(terms.neighbors) if each not in ring]
        witnesses = others[: max(0, terms.panel - len(ring.keys() - terms.neighbors))]
        if witnesses and not (striped and len(ring) >= terms.panel):  # Jurors lead a ring.
            hints[wire.Hint(terms.join, step, False)] = witnesses
        for hint, addresses in hints.items():
            self._group.announce(addresses, msgspec.msgpack.encode(hint))
