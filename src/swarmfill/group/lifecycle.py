"""What a worker asks of the leader for itself: to be admitted, ranked or let go."""

from __future__ import annotations

import msgspec

from swarmfill.group.catchup.learner import Follower
from swarmfill.group.consensus.acceptor import Replica
from swarmfill.group.context import Context
from swarmfill.group.events import Left
from swarmfill.group.io.dialing import NEAR_SOURCES
from swarmfill.group.membership.stragglers import TrainerWatch
from swarmfill.group.messages import Petition, Wish
from swarmfill.group.stalls import Stalls

_PETITION_AGAIN_S = 0.4
PETITION_HOPS = 6
_LEAVE_S = 5.0
"""A leaver whose group cannot decide goes anyway, as if it had died."""
_ADMISSION_S = 0.6
"""A leaver waits this long for an admission that it had asked for, to undo it."""


class Petitioner:
    def __init__(self, context: Context, trainer: TrainerWatch, stalls: Stalls) -> None:
        self._context, self._trainer, self._stalls = context, trainer, stalls
        self.admitting = False
        self.removed_at: int | None = None
        """The index of the record that removed it, while it still follows that history."""
        self.farewell: int | None = None
        self._leaving_since: float | None = None
        self._left = False
        self._petitioned: tuple[object, float] = (None, 0.0)

    @property
    def leaving(self) -> bool:
        return self._leaving_since is not None

    def leave(self) -> None:
        self._leaving_since = self._leaving_since or self._context.clock.now

    def see_off(self) -> None:
        if self.leaving and not self._left and self._may_go():
            self._left = True
            self._context.outputs.append(Left())

    def _wish(self) -> Wish | None:
        context = self._context
        if not context.member:
            return Wish.ADMIT if self.admitting and not self._leaving_since else None
        if self._leaving_since:
            return Wish.LEAVE
        if self._trainer.hung or self._blocks_verdict():
            return Wish.RESIGN
        return Wish.RANK if self._trainer.alive and not context.ranked else None

    def _blocks_verdict(self) -> bool:
        """A juror in mid-repair has no root to give, and its repair may wait for that verdict."""
        context, waited_for = self._context, self._stalls.current.cause == "jury"
        return waited_for and self._trainer.repairing and context.me.name in context.view.jurors

    def poll(self, replica: Replica, follower: Follower) -> None:
        context, wish, source = self._context, self._wish(), follower.source
        now = context.clock.now
        key = (wish, replica.leader, replica.upstream(), source)
        if wish is None or (key == self._petitioned[0] and now < self._petitioned[1]):
            return
        self._petitioned = (key, now + _PETITION_AGAIN_S)
        holder = context.view.members.get(context.me.name)
        petition = Petition(
            context.me,
            wish,
            holder.incarnation if holder else None,
            context.view.index,
            PETITION_HOPS,
            self._trainer.proven,
            self.farewell,
        )
        self.pass_on(replica, petition)
        # Its link to the leader may still be cold, or be longer than the way through a neighbor.
        near = follower.sources[:NEAR_SOURCES] if wish is Wish.ADMIT else []
        for address in dict.fromkeys(filter(None, (source, *near))):
            context.send(context.peers.at(address), petition)

    def _may_go(self) -> bool:
        """A leaver stays until most of the next voters hold every update that it voted for."""
        context = self._context
        waited_s = context.clock.now - (self._leaving_since or 0.0)
        if waited_s > _LEAVE_S:
            return True
        if self.admitting and waited_s < _ADMISSION_S:
            return False
        if context.member or self.removed_at is None:
            return not context.member
        view, removed_at = context.view, self.removed_at
        holders = sum(
            context.peer(name).stance.index >= removed_at or context.peers.gone(view.members[name])
            for name in view.voters
        )
        return holders >= view.majority or not view.voters

    def pass_on(self, replica: Replica, petition: Petition) -> None:
        """Up the tree, whose links are warm."""
        upstream = replica.upstream()
        if not replica.take_petition(petition) and upstream and petition.hops:
            onward = msgspec.structs.replace(petition, hops=petition.hops - 1)
            self._context.send(self._context.peer(upstream), onward)
