"""Sends the messages for a change of voters around a large payload that fills the link.

Links keep order, so a vote would wait for as long as a gradient takes to cross a slow uplink. Dead
voters could not be replaced for that long, and one more death could stop the run.

So a copy of the message, called an aside, goes outside that order. The original is still sent in
order, so an aside may be lost, late or repeated. A member that cannot be dialled gets its asides as
the answers to its own.
"""

from __future__ import annotations

import math

import msgspec

from swarmfill.group.context import Context
from swarmfill.group.failure_detector import SILENCE_S, Peer
from swarmfill.group.messages import Aside, Ballots, Decided, Envelope, Offer, PeerState, Send, Vote
from swarmfill.group.paxos.acceptor import LogReplica

_AGAIN_S, _ASK_S = 1.5, 0.5


def send(context: Context, replica: LogReplica) -> None:
    """Call it after the replica and the heartbeats, since it reads what they have sent in this
    poll."""
    now = context.clock.now
    for output in context.outputs:
        if isinstance(output, Send) and isinstance(body := output.envelope.body, Ballots):
            whole = not (output.payload or _is_on_a_step(context, replica, body))
            context.peers.at(output.address).ballots = body if whole else None
    for peer in context.peers.table.values():
        asks = context.undialable and context.peers.is_sending(peer)
        if (peer.gossip.taking or asks) and _is_held_up(context, peer):
            needed = peer.ballots and peer.ballots.index > peer.state.index
            said, record = peer.told or PeerState(), _next_record(context, replica, peer)
            ballots = peer.ballots if needed else None
            news = said.failed, ballots, record, said.probe, said.present, said.call, said.doubts
            told, told_at = peer.sent.get(Aside, (((), None, None, (), 0, 0, False), -math.inf))
            again_s = _ASK_S if asks else _AGAIN_S if any(news) else math.inf
            if news != told or now - told_at > again_s:
                peer.sent[Aside] = news, now
                # The news of a leaver's next incarnation is behind that payload too.
                incarnation = context.me.incarnation - (not context.member)
                envelope = Envelope(context.run, incarnation, Aside(now, *news))
                context.outputs.append(Send(peer.address, envelope, b""))


def receive(replica: LogReplica, peer: Peer, aside: Aside) -> None:
    """Takes in an aside. It is not echoed, or the payload that it overtook would seem lost."""
    if aside.at > peer.heartbeat_at:
        peer.state = msgspec.structs.replace(
            peer.state,
            failed=aside.failed,
            probe=aside.probe,
            present=aside.present,
            call=aside.call,
            doubts=aside.doubts,
        )
    if isinstance(aside.record, Offer):
        replica.take_offer(aside.record, b"")
    elif aside.record:
        replica.take_decided(aside.record, b"")
    if aside.ballots:
        replica.agreement.receive(peer, aside.ballots, b"")


def _next_record(context: Context, replica: LogReplica, peer: Peer) -> Offer | Decided | None:
    if entry := context.log.after(peer.state.index):
        return None if entry.record.update else Decided(entry.record)
    proposal = replica.proposal
    if proposal and peer.state.index == context.view.index and not proposal.record.update:
        return Offer(proposal.ballot, proposal.record)
    return None


def _is_on_a_step(context: Context, replica: LogReplica, ballots: Ballots) -> bool:
    """Such a vote is mostly behind that step's own update, and of no use before it."""
    voted = context.log.after(ballots.index - 1) or replica.proposal
    return isinstance(ballots, Vote) and bool(voted and voted.record.update)


def _is_held_up(context: Context, peer: Peer) -> bool:
    """It is heard, and has echoed none of this worker's latest heartbeats."""
    overdue = context.clock.now - peer.echo > SILENCE_S + 2 * peer.rtt_s
    return overdue and context.is_member(peer) and context.peers.hears(peer)
