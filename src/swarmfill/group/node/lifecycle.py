"""What a worker asks of the leader for itself: to be admitted, ranked or let go."""

from __future__ import annotations

import msgspec

from swarmfill.group.catchup.learner import Follower
from swarmfill.group.context import Context
from swarmfill.group.events import NEAR_SOURCES, Left, Lingering, Twinned
from swarmfill.group.failure_detector import Peer, is_one_process
from swarmfill.group.log.records import Member, View
from swarmfill.group.members.stragglers import TrainerWatch
from swarmfill.group.messages import MembershipRequest, RequestKind
from swarmfill.group.node.stalls import Stalls
from swarmfill.group.paxos.acceptor import LogReplica
from swarmfill.net.name_rules import INSTANCE_MARK

_REQUEST_AGAIN_S = 0.4
REQUEST_HOPS = 6
LEAVE_S = 5.0
"""A leaver from which nobody has taken anything for so long goes anyway, as if it had died."""
_LINGERING_S = 1.0
_ADMISSION_S = 0.6
"""A leaver waits this long for an admission that it had asked for, to undo it."""
_UNDECIDED_STEPS = 5


class Requester:
    def __init__(self, context: Context, trainer: TrainerWatch, stalls: Stalls) -> None:
        self._context, self._trainer, self._stalls = context, trainer, stalls
        self.admitting = False
        self.has_been_member = False
        self.is_promoted = False
        """Its trainer has asked to enter, and not only to vote."""
        self.removed_at: int | None = None
        """The index of the record that removed it, while it still follows that history."""
        self.farewell: int | None = None
        self._leaving_since: float | None = None
        self._left = False
        self._owed_index = self._owed_step = -1
        """The last record that its trainer may have heard of."""
        self._asked_step = -1
        """Since which step nothing but payloads has stood in the way of its leave."""
        self._taken_at = self._lingered_at = 0.0
        self._decided_step = 0
        """The last step at which no audit result can have been waiting for this member's repair."""
        self._requested: tuple[object, float] = (None, 0.0)

    @property
    def leaving(self) -> bool:
        return self._leaving_since is not None

    def leave(self, view: View | None) -> None:
        if not self.leaving:
            self._leaving_since = self._taken_at = now = self._context.clock.now
            self._owed_step, self._owed_index = (view.step, view.index) if view else (-1, -1)
            self._lingered_at, self._asked_step = now, self._owed_step

    def see_off(self) -> None:
        context, now = self._context, self._context.clock.now
        if not self.leaving or self._left:
            return
        self._taken_at = max([self._taken_at, *(peer.heard_at for peer in self._moving())])
        if now - self._taken_at > LEAVE_S or self._may_go():
            self._left = True
            context.outputs.append(Left())
        elif now - self._lingered_at > _LINGERING_S:
            held_step = self._heirs_step()
            if held_step is not None or now - (self._leaving_since or now) > LEAVE_S:
                self._lingered_at = now
                context.outputs.append(Lingering(held_step))

    def _heirs_step(self) -> int | None:
        """As `Lingering` has it. Another leaver is no member, and asks for no records."""
        context = self._context
        if self._owed_step < 0:
            return None
        peers = (p for p in context.peers.table.values() if p.state.index >= 0 and not p.refused)
        steps = [peer.state.step for peer in peers if peer.state.feed or context.is_member(peer)]
        return max(steps) if steps and max(steps) < self._owed_step else None

    def _request_kind(self) -> RequestKind | None:
        context = self._context
        if not context.member:
            return None if self._leaving_since else self._entry_kind()
        if self._leaving_since:
            return RequestKind.LEAVE
        if self._trainer.hung or self._trainer.is_overdrawn or self._blocks_audit_result():
            return RequestKind.RESIGN
        # With a rank, one that is pulling again would pass for a holder of the state.
        may_train = self._trainer.alive and not self._trainer.repairing
        may_train |= self.is_promoted and context.me.standby and not context.view.started
        return RequestKind.RANK if may_train and not context.ranked else None

    def _entry_kind(self) -> RequestKind | None:
        """A trainer that was dropped for being late cannot ask to come back until it wakes."""
        if self.admitting:
            return RequestKind.ADMIT
        report = self._context.root_report
        is_heir = self.has_been_member and report and not report.disputes
        return RequestKind.INHERIT if is_heir else None

    def _blocks_audit_result(self) -> bool:
        """A member in mid-repair has no root to give, and its repair may wait for that audit
        result."""
        context, waited_for = self._context, self._stalls.current.cause == "jury"
        has_say = context.ranked or context.me.name in context.view.proven_members
        view, report = context.view, context.root_report
        if not (self._trainer.repairing and has_say):
            self._decided_step = view.step
        # Steps may also go on with no result, for want of its root, and then nobody is proven.
        since = max(self._decided_step, view.roots.step, report.step if report else 0)
        blocks = (waited_for and not report) or view.step > since + _UNDECIDED_STEPS
        return blocks and self._trainer.repairing and has_say

    def poll(self, replica: LogReplica, follower: Follower) -> None:
        context, kind, source = self._context, self._request_kind(), follower.source
        now = context.clock.now
        if self.leaving and context.voter and self._awaits_heir(replica):
            self._taken_at, self._asked_step = now, context.view.step
        key = (kind, replica.leader, replica.upstream(), source)
        if kind is None or (key == self._requested[0] and now < self._requested[1]):
            return
        self._requested = (key, now + _REQUEST_AGAIN_S)
        holder = context.view.members.get(context.me.name)
        if holder and self._is_copy_of(holder):
            context.outputs.append(Twinned(is_copy=True))
            return
        request = MembershipRequest(
            context.me,
            kind,
            holder.incarnation if holder else None,
            context.view.index,
            REQUEST_HOPS,
            self.farewell,
        )
        self.pass_on(replica, request)
        # Its link to the leader may still be cold, or be longer than the way through a neighbor.
        near = follower.sources[:NEAR_SOURCES] if kind is RequestKind.ADMIT else []
        for address in dict.fromkeys(filter(None, (source, *near))):
            context.send(context.peers.at(address), request)

    def _is_copy_of(self, holder: Member) -> bool:
        """A worker's successor takes its place, but no instance's name is ever used again."""
        me = self._context.me
        return INSTANCE_MARK in me.name and not is_one_process(holder.incarnation, me.incarnation)

    def _awaits_heir(self, replica: LogReplica) -> bool:
        """The leader cannot yet tell who is alive to take this worker's vote."""
        context, leader = self._context, replica.leader
        if leader == context.me.name:
            return bool(replica.office and replica.office.roll.overdue())
        return context.confirms(leader) and context.peer(leader).gossip.calling

    def _may_go(self) -> bool:
        """A leaver stays until most of the next voters hold every update that it voted for, and
        so do those that follow it, whose copies may soon be the last. One with a rank can ask
        those voters instead, unless they have skipped what it lacks."""
        context = self._context
        waited_s = context.clock.now - (self._leaving_since or 0.0)
        if self.admitting and waited_s < _ADMISSION_S:
            return False
        if context.member or self.removed_at is None:
            return not context.member
        view, removed_at = context.view, self.removed_at
        holders = sum(
            context.peer(name).state.index >= removed_at or context.peers.gone(view.members[name])
            for name in view.voters
        )
        level = (p for p in map(context.peer, view.voters) if p.state.index >= removed_at)
        kept = min((peer.gossip.kept for peer in level), default=0)
        followers = (
            p for p in self._lacking() if p.name not in view.ranked or p.state.index < kept
        )
        waiting = any(peer.state.watching for peer in followers)
        return (holders >= view.majority or not view.voters) and not waiting

    def _moving(self) -> list[Peer]:
        """Those that are taking what it owes them. While it has a vote, any member with which a
        payload moves, since the word that would take that vote may be queued behind it."""
        context = self._context
        moving = [peer for peer in self._lacking() if peer.gossip.taking]
        if context.voter and context.view.step <= self._asked_step + 1:
            members = filter(context.is_member, context.peers.table.values())
            moving += [p for p in members if p.gossip.taking or context.peers.is_sending(p)]
        return moving

    def _lacking(self) -> list[Peer]:
        """Those that it hears, and that have yet to get a record which it owes them."""
        peers = self._context.peers
        owed_index = self._owed_index if self.removed_at is None else self.removed_at
        return [
            peer
            for peer in peers.table.values()
            if 0 <= peer.state.index < owed_index and peers.hears(peer) and not peer.refused
        ]

    def pass_on(self, replica: LogReplica, request: MembershipRequest) -> None:
        """Up the tree, whose links are warm."""
        upstream = replica.upstream()
        if not replica.take_request(request) and upstream and request.hops:
            onward = msgspec.structs.replace(request, hops=request.hops - 1)
            self._context.send(self._context.peer(upstream), onward)
