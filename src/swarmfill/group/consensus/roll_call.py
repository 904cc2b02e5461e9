"""Makes sure that the next voters are alive, before the present ones hand the run to them."""

from __future__ import annotations

from collections.abc import Collection

from swarmfill.group.context import Context
from swarmfill.group.log.records import Member
from swarmfill.group.membership.failure_detector import SILENCE_S


class RollCall:
    """A member that died a moment ago is not yet suspected, so only a fresh answer counts."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self.number, self._began = 0, 0.0
        self.called: tuple[str, ...] = ()
        self._going: set[str] = set()

    def end(self) -> None:
        self.called = ()

    def passed(self, voters: Collection[Member], going: set[str]) -> bool:
        """Whether most of them have answered since the last of the `going` was known to go."""
        if not (self.called and going <= self._going):
            self._began = self._context.clock.now
            self.number = int(self._began * 1e6)  # No earlier call of its own had it.
        self._going, self.called = going, tuple(each.name for each in voters)
        return 2 * sum(map(self._answered, voters)) > len(voters)

    def _answered(self, member: Member) -> bool:
        """One that is only now admitted has just asked for that."""
        context = self._context
        if member == context.me or not context.view.has(member.name, member.incarnation):
            return True
        peer = context.peer(member.name)
        # The call or its answer may be queued behind a large payload. The dead are silent by now.
        outlasted = peer.heard_at > self._began + SILENCE_S + 2 * peer.rtt_s
        return (peer.stance.present == self.number or outlasted) and context.confirms(member.name)
