"""Makes sure that the next voters are alive, before the present ones hand the run to them."""

from __future__ import annotations

from collections.abc import Collection

from swarmfill.group.context import Context
from swarmfill.group.log.records import Member
from swarmfill.group.membership.failure_detector import SILENCE_S


class RollCall:
    """A member that died a moment ago is not yet suspected, so only a fresh answer counts.

    Its bytes are none, since a host goes on sending what a frozen worker had written.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.number = 0
        self._called_at: dict[Member, float] = {}
        self.called: tuple[str, ...] = ()
        self._going: set[str] = set()

    def end(self) -> None:
        self.called, self._called_at = (), {}

    def passed(self, voters: Collection[Member], going: set[str]) -> bool:
        """Whether most of them have answered since the last of the `going` was known to go."""
        now = self._context.clock.now
        if not (self.called and going <= self._going):
            self.number, self._called_at = int(now * 1e6), {}  # No earlier call had that number.
        self._called_at = dict.fromkeys(voters, now) | self._called_at
        self._going, self.called = going, tuple(each.name for each in self._called_at)
        return 2 * sum(map(self._answered, voters)) > len(voters)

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
        answer = context.peer(member.name).stance.present
        return answer == self.number and context.confirms(member.name)
