"""Sends decided records to whoever asks, never more than a small window ahead of its heartbeats."""

from __future__ import annotations

from collections.abc import Sequence

from swarmfill.group.context import Context, Proposal
from swarmfill.group.events import LATEST
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.store import Entry
from swarmfill.group.messages import MAX_LISTED, Decided, Listed, Offer, Start, TooOld
from swarmfill.group.tree import FAN_OUT

_WINDOW_BYTES = 4 << 20
_WINDOW_RECORDS = 512
_WINDOW_S = 0.5
"""Heartbeats queue behind the records, and tell the learner how far behind it is."""
_LEAST_RECORDS = 2
_FIRST_BYTES = 64 << 10
"""A backlog goes out in slow start, since its first record has no age to hold the rest back by."""
_TURN_COPIES, _TURN_BYTES = 4, 256 << 10
_TURN_S = 0.05
"""A turn ends when the learner answers, or after this long, since it may only be far away."""
_LISTED = -1
"""In place of the size of an update that was not sent."""


def feed_all(context: Context, peers: Sequence[Peer], proposal: Proposal | None) -> None:
    """A crowd is fed in turns. All at once, its copies would overflow the NIC's queue, and take
    the step's own with them."""
    crowded = len(peers) > 1 and len(peers) + len(context.children()) > FAN_OUT
    queued = [
        size
        for peer in peers
        for index, size, at in peer.unacknowledged
        if size > 0 and index > peer.state.index and context.clock.now - at < _TURN_S
    ]
    for peer in peers:
        waits = crowded and not context.is_member(peer)
        _feed(context, peer, queued, waits)
        if proposal and context.member and not waits:
            _preview(context, peer, proposal)


def _feed(context: Context, peer: Peer, queued: list[int], waits: bool) -> None:
    """`queued` has the size of each update that is on its way to any learner."""
    log, state, now = context.log, peer.state, context.clock.now
    pending = peer.unacknowledged
    earned_bytes, known = 0, max(state.index, state.listed)
    while pending and pending[0][0] <= known:
        earned_bytes += 2 * max(0, pending.popleft()[1])
    if pending and peer.echo >= pending[0][2]:
        pending.clear()  # It was lost.
    if not pending and (
        state.step < log.base.step if state.index < 0 else state.index < log.base.index
    ):
        if peer.due(TooOld, state.index, now):
            votes = context.is_member(peer) and peer.name in log.view.voters
            context.send(peer, TooOld(state.index, state.step, log.view if votes else None))
        return
    if not pending and state.index < 0:
        view = log.view if state.step == LATEST else log.view_at(state.step)
        if view is None:
            return  # A pin may be of a step that has yet to be decided here.
        context.send(peer, Start(view))
        pending.append((view.index, 0, now))
    pending_bytes = sum(size for _, size, _ in pending)
    backlog_bytes = max(_FIRST_BYTES, pending_bytes + earned_bytes)
    # Once a record has gone without its update, a whole one could not be applied as it arrives.
    listing = state.listed > state.index or any(size == _LISTED for _, size, _ in pending)
    while entry := log.after(pending[-1][0] if pending else known):
        # It holds the update, and the heartbeat tells the rest.
        if entry.view.head == peer.previewed:
            peer.previewed = b""
            pending.append((entry.record.index, len(entry.payload), now))
            continue
        listing = listing or len(entry.payload) > state.whole_bytes
        if listing:
            if len(pending) >= MAX_LISTED or 0 <= state.index < entry.record.index - MAX_LISTED:
                return
            context.send(peer, Listed(entry.record, len(entry.payload)))
            pending.append((entry.record.index, _LISTED, now))
            continue
        pending_bytes += len(entry.payload)
        if len(pending) >= _LEAST_RECORDS and (
            pending_bytes > _WINDOW_BYTES
            or (pending_bytes > backlog_bytes and entry.record.index < log.view.index)
            or len(pending) >= _WINDOW_RECORDS
            or now - pending[0][2] > _WINDOW_S + peer.rtt_s
        ):
            return
        if entry.payload:
            if waits and len(queued) >= _TURN_COPIES and sum(queued) >= _TURN_BYTES:
                return
            queued.append(len(entry.payload))
        context.send(peer, Decided(entry.record), entry.payload)
        pending.append((entry.record.index, len(entry.payload), now))


def _preview(context: Context, peer: Peer, proposal: Proposal) -> None:
    """Sends a learner that is level the next update while it is voted on, as members get it."""
    state, pending = peer.state, peer.unacknowledged
    level = (pending[-1][0] if pending else state.index) == context.view.index
    unburdened = state.listed <= state.index and not any(size for _, size, _ in pending)
    wanted = 0 < len(proposal.payload) <= state.whole_bytes and peer.name not in context.view.ranked
    if level and unburdened and wanted and peer.previewed != proposal.view.head:
        peer.previewed = proposal.view.head
        context.send(peer, Offer(proposal.ballot, proposal.record), proposal.payload)


def welcome(context: Context, entry: Entry) -> None:
    """Whoever hears a joiner tells it that it is in, since its source may be the last to know."""
    for member in entry.record.admitted if not entry.payload else ():
        peer = context.peers.table.get(member.address)
        if peer and context.peers.confirms(member) and not peer.state.feed:
            context.send(peer, Decided(entry.record))
