"""Checks that the next voters are alive, before the present voters are replaced by them."""

from __future__ import annotations

import math
from collections.abc import Collection

from swarmfill.group.context import Context
from swarmfill.group.failure_detector import SILENCE_S
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Knock

_KNOCK_AGAIN_S = 1.5


class RollCall:
    """A member that died a moment ago is not yet suspected, so only a fresh answer counts.

    Its bytes are none, since a host goes on sending what a frozen worker had written. An answer
    may be queued behind a payload, so a handshake on a new connection counts as well.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.number = 0
        self._called_at: dict[Member, float] = {}
        self._knocked_at: dict[Member, float] = {}
        self._reached: set[Member] = set()
        self.called: tuple[str, ...] = ()
        self._going: set[str] = set()

    def end(self) -> None:
        self.called, self._called_at = (), {}

    def passed(self, voters: Collection[Member], going: set[str]) -> bool:
        """Whether most of them have answered since the last of the `going` was known to go."""
        now = self._context.clock.now
        if not (self.called and going <= self._going):
            self.number, self._called_at = int(now * 1e6), {}  # No earlier call had that number.
            self._knocked_at, self._reached = {}, set()
        self._called_at = dict.fromkeys(voters, now) | self._called_at
        self._going, self.called = going, tuple(each.name for each in self._called_at)
        if 2 * sum(map(self._answered, voters)) > len(voters):
            return True
        self._knock(self.overdue())
        return False

    def reached(self, member: Member, call: int) -> None:
        if call == self.number:
            self._reached.add(member)

    def _knock(self, names: set[str]) -> None:
        context, now = self._context, self._context.clock.now
        for member in self._called_at:
            due_at = self._knocked_at.get(member, -math.inf) + _KNOCK_AGAIN_S
            if member.name in names and now > due_at:
                self._knocked_at[member] = now
                context.outputs.append(Knock(member, self.number))

    def overdue(self) -> set[str]:
        """Those that are still heard and have not answered, as if behind a large payload."""
        context, now = self._context, self._context.clock.now
        return {
            member.name
            for member, at in self._called_at.items()
            if not self._answered(member)
            and context.confirms(member.name)
            and now - at > SILENCE_S + 2 * context.peer(member.name).rtt_s
        }

    def _answered(self, member: Member) -> bool:
        """One that is only now admitted has just asked for that."""
        context = self._context
        if member == context.me or not context.view.has(member.name, member.incarnation):
            return True
        answer = context.peer(member.name).state.present
        return (answer == self.number or member in self._reached) and context.confirms(member.name)
