"""Passes proposals along the trees."""

from __future__ import annotations

from collections.abc import Collection, Iterable

from swarmfill.group.context import Context, Proposal
from swarmfill.group.log.records import Payload, Record, View
from swarmfill.group.messages import Ballot, Offer
from swarmfill.group.tree import Topology


def is_striped(view: View, record: Record) -> bool:
    update = record.update
    return update is not None and bool(update.weight) and view.is_striped(update.length)


def spreads_first(context: Context, proposal: Proposal) -> bool:
    """Whether the voters leave it unaccepted until the members of its step hold the update.

    Otherwise fast voters could confirm the step, leave, and be killed before it has crossed the
    links of those who stay. A sum in stripes is proposed once they hold it, unless it has stalled.
    """
    is_bulky = len(proposal.payload) >= context.bulky_bytes
    is_scarce = bool(proposal.record.update and proposal.record.update.is_scarce)
    return is_bulky and (is_scarce or not is_striped(context.view, proposal.record))


def unreached(context: Context, proposal: Proposal, direct: Collection[str] = ()) -> list[str]:
    """Those that it relays to, at or below whom a member of the step still lacks the update.

    The heads of other trees count only if they are `direct`.
    """
    view, update = context.view, proposal.record.update
    present = ~update.absent(len(view.slots)) if update else 0
    if update and update.is_scarce:  # Those that its sum went without are too many to do without.
        present = context.active
    return [
        name
        for name in _receivers(context, proposal.ballot, direct)
        if name in view.ranked and present & context.topology.subtree_mask(name)
        if name in direct or name not in context.topology.heads
        if context.relies_on(name) and not context.lagging(name)
        for state in [context.peer(name).state]
        if (state.index, state.spread) < (view.index, proposal.ballot)
    ]


def scarce_holders(context: Context, proposal: Proposal | None) -> int:
    """The ranks that are known here to hold its update, if that `is_scarce`."""
    if not (proposal and proposal.record.update and proposal.record.update.is_scarce):
        return 0
    found = context.topology.mask(context.me.name) if context.ranked else 0
    for peer in context.peers.table.values():
        if (peer.state.index, peer.gossip.holds) == (context.view.index, proposal.ballot):
            found |= int.from_bytes(peer.gossip.holders, "little")
    return found & context.active


def _receivers(context: Context, ballot: Ballot, direct: Iterable[str]) -> list[str]:
    """The far members come first: their copies take longest."""
    adopted = (
        peer.name
        for peer in context.peers.table.values()
        if peer.state.adopt and context.is_member(peer)
    )
    names = dict.fromkeys((*direct, *context.children(), *adopted))
    return [name for name in names if name not in (context.me.name, ballot[1])]


def relay(context: Context, offer: Offer, payload: Payload, direct: Iterable[str]) -> None:
    """To the children, to members that have lost their parents, and to `direct`.

    So everybody holds a proposal by the time that it is chosen. An update that was summed in
    stripes goes only to those who say that they lack it.
    """
    view, now = context.view, context.clock.now
    striped = is_striped(view, offer.record)
    for name in _receivers(context, offer.ballot, direct):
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
    coming = Topology((), after.trees, after.fan_out, after.parents)
    names = (name for name in proposal.record.ranked if name in context.view.members)
    return [name for name in names if (coming.parent(name) or proposal.ballot[1]) == me]
