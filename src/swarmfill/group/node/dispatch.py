"""Hands each message to the part of a node that deals with it, once the node has a view."""

from __future__ import annotations

from msgspec.structs import replace

from swarmfill.group import messages
from swarmfill.group.catchup.learner import Follower
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import Payload
from swarmfill.group.members import seconds
from swarmfill.group.messages import Knocked, MembershipRequest, Motion
from swarmfill.group.node.lifecycle import REQUEST_HOPS, Requester
from swarmfill.group.paxos import bridges
from swarmfill.group.paxos.acceptor import LogReplica

_RELAYS = 2


def dispatch(
    context: Context,
    replica: LogReplica,
    follower: Follower,
    requester: Requester,
    peer: Peer,
    body: messages.Body,
    payload: Payload,
) -> None:
    if isinstance(body, messages.Part):
        replica.take_part(peer, body, payload)
    elif isinstance(body, messages.Offer):
        follower.pushed(len(payload))
        replica.take_offer(body, payload)
    elif isinstance(body, messages.Decided):
        follower.pushed(len(payload))
        replica.take_decided(body, payload)
    elif isinstance(body, messages.Listed):
        replica.learn(body.record.previous)
        follower.take_listed(body)
    elif isinstance(body, messages.Fetch):
        follower.fetcher.serve(peer, body)
    elif isinstance(body, messages.Slice):
        follower.fetcher.take_slice(peer, body, payload)
    elif isinstance(body, messages.Probe):
        context.send(peer, messages.Probed(body.index, body.attempt))
    elif isinstance(body, messages.Warm):
        replica.warmer.receive(peer, body, payload)
    elif isinstance(body, messages.Probed):
        replica.survey.answered(peer, body)
    elif isinstance(body, MembershipRequest):
        if body.hops < REQUEST_HOPS or body.member.name == peer.name:
            requester.pass_on(replica, body)
    elif isinstance(body, messages.Inquire | messages.Attest):
        seconds.receive(context, peer, body)
    elif isinstance(body, Knocked | Motion):
        report(context, replica, follower, body)
    elif isinstance(body, messages.Ballots):
        replica.agreement.receive(peer, body, payload)
    elif isinstance(body, messages.Bridged):
        bridges.receive(context, replica, peer, body, payload)


def report(
    context: Context, replica: LogReplica, follower: Follower, body: Knocked | Motion
) -> None:
    """It may be the leader that cannot be reached, so any member passes it on."""
    if office := replica.office:
        if isinstance(body, Motion):
            office.move(body.entry)
        else:
            office.reports.take(body, office.inquiry.suspects)
    elif body.hops:
        upstream = replica.upstream()
        heard = (peer for peer in follower.ahead_of(-1) if context.is_member(peer))
        for peer in [context.peer(upstream)] if upstream else [*heard][:_RELAYS]:
            context.send(peer, replace(body, hops=body.hops - 1))
