"""Carries the vote between voters that cannot reach each other, through a member that reaches both.

It is the last resort. Only a voter without a direct majority seeks the others, and a member is the
bridge of two that seek each other. Nothing but the vote goes that way, so the trees, the sums and
the choice of a leader see the links as they are. See journal/partial-partitions.md.
"""

from __future__ import annotations

from swarmfill.group.context import Context
from swarmfill.group.failure_detector import HEARTBEAT_S, Peer
from swarmfill.group.log.records import Payload
from swarmfill.group.messages import NO_BALLOT, Bridged, Gossip, Heartbeat, Offer, PeerState
from swarmfill.group.paxos.acceptor import LogReplica


def sought(context: Context) -> tuple[str, ...]:
    """As `PeerState.seeks` has them."""
    if not context.voter or context.has_majority(context.trusts):
        return ()
    return tuple(name for name in context.view.voters if not context.trusts(name))


def asked_for(context: Context) -> list[str]:
    """The members that its neighbors seek. It watches them, so that they can ask it too."""
    seekers = (peer for peer in context.peers.table.values() if peer.state.seeks)
    return [name for peer in seekers if _is_linked(context, peer) for name in peer.state.seeks]


def offered_to(context: Context, seeker: Peer) -> tuple[str, ...]:
    """As `PeerState.bridges` has them."""
    return tuple(name for name in seeker.state.seeks if _links(context, seeker, name))


def choose(context: Context) -> None:
    """Call it before the replica. A bridge is kept for as long as it works."""
    before, context.bridged = context.bridged, {}
    for name in sought(context):
        member = context.view.members[name]
        offers = (peer for peer in context.peers.table.values() if name in peer.state.bridges)
        if bridges := [peer for peer in offers if _is_linked(context, peer)]:
            far = before.get(name)
            if not far or far.bridge not in bridges or far.incarnation != member.incarnation:
                far = Peer(member.address, context.clock.now)
                far.identify(name, member.incarnation, context.clock.now)
                far.bridge = min(bridges, key=lambda peer: peer.least_rtt_s)
            context.bridged[name] = far


def send(context: Context, replica: LogReplica) -> None:
    """Call it after the replica, which has sent its ballots."""
    view, now, proposal = context.view, context.clock.now, replica.proposal
    for far in context.bridged.values():
        is_level = far.state.index == view.index
        if replica.office and proposal and is_level and far.gossip.holds < proposal.ballot:
            offer = Offer(proposal.ballot, proposal.record)
            if far.due(Offer, (offer.record.index, offer.ballot), now):
                context.send(far, offer, proposal.payload)
        state = PeerState(
            index=view.index, quorate=context.quorate(), doubts=replica.agreement.doubts_leader
        )
        if state != far.told or now - far.told_at >= HEARTBEAT_S:
            far.told, far.told_at = state, now
            gossip = Gossip(holds=proposal.ballot if proposal else NO_BALLOT)
            context.send(far, Heartbeat(now, far.heartbeat_at, state, gossip))


def receive(
    context: Context, replica: LogReplica, peer: Peer, message: Bridged, payload: Payload
) -> None:
    body = message.body
    if message.target != context.me.name:
        if message.origin == peer.name and _links(context, peer, message.target):
            context.send(context.peer(message.target), message, payload)
        return
    far = context.bridged.get(message.origin)
    if not (far and far.incarnation == message.incarnation and context.is_member(peer)):
        return
    if isinstance(body, Heartbeat):
        far.take(body, context.clock.now)
    elif isinstance(body, Offer):
        replica.take_offer(body, payload)
    else:
        replica.agreement.receive(far, body, payload)


def _links(context: Context, seeker: Peer, name: str) -> bool:
    """Whether this worker reaches both, and the other seeks the seeker too."""
    if name == context.me.name or name not in context.view.members:
        return False
    other = context.peer(name)
    is_mutual = seeker.name in other.state.seeks
    return is_mutual and _is_linked(context, seeker) and _is_linked(context, other)


def _is_linked(context: Context, peer: Peer) -> bool:
    return context.is_member(peer) and context.confirms(peer.name)
