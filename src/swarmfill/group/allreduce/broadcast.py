"""Passes proposals along the trees."""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group.context import Context, Proposal
from swarmfill.group.log.records import Payload, Record, View
from swarmfill.group.messages import Offer
from swarmfill.group.tree import Topology


def is_striped(view: View, record: Record) -> bool:
    update = record.update
    return update is not None and bool(update.weight) and view.is_striped(update.length)


def relay(context: Context, offer: Offer, payload: Payload, direct: Iterable[str]) -> None:
    """To the children, to members that have lost their parents, and to `direct`.

    So everybody holds a proposal by the time that it is chosen. An update that was summed in
    stripes goes only to those who say that they lack it.
    """
    view, now = context.view, context.clock.now
    adopted = (
        peer.name
        for peer in context.peers.table.values()
        if peer.state.adopt and context.is_member(peer)
    )
    striped = is_striped(view, offer.record)
    # The far members come first: their copies take longest.
    for name in dict.fromkeys((*direct, *context.children(), *adopted)):
        if name in (context.me.name, offer.ballot[1]):
            continue
        if view.slow_links.get(name) and name not in view.voters:
            continue  # It fetches the decided update, as a learner does.
        peer = context.peer(name)
        # Whoever is further behind asks for records at its own pace, so nothing queues up here.
        if peer.state.index >= 0 and peer.state.step < view.step - 1:
            continue
        level = peer.state.index == view.index
        if peer.state.index > view.index or (level and peer.gossip.holds >= offer.ballot):
            continue
        # A newcomer is fetching it as a learner, from many members at once.
        asks = level and peer.state.lacks and not peer.state.feed
        whole = bool(payload) and (asks or not striped)
        tag = (offer.record.index, offer.ballot, whole)
        if context.trusts(name) and peer.due(Offer, tag, now, lacking=level):
            context.send(peer, offer, payload if whole else b"")


def newcomers(context: Context, proposal: Proposal) -> list[str]:
    """Those that it ranks below this worker. Their first step then starts with everybody's."""
    if not proposal.record.ranked:
        return []
    after, me = proposal.view, context.me.name
    coming = Topology((), after.trees, after.fan_out, after.attached)
    names = (name for name in proposal.record.ranked if name in context.view.members)
    return [name for name in names if (coming.parent(name) or proposal.ballot[1]) == me]
