"""Takes far links through TCP's slow start before a step has to use them.

Cold, an update of 256 KB needs five round trips. Warm, it needs one, and the link stays warm.
"""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group.context import Context
from swarmfill.group.messages import Offer, Warm
from swarmfill.group.reduce import tree

_MOST_BYTES = 512 << 10
_LEAST_BYTES = 16 << 10
"""So much fits a new connection's first window."""
_FAR_S = 0.01
_TIMES = 2


def warm(context: Context, update_bytes: int) -> None:
    """Call just after a record, when the trainers are computing and the links are idle."""
    view = context.view
    if update_bytes <= _LEAST_BYTES or context.me.name in view.slow:
        return
    for name in _future_edges(context):
        if name == context.me.name or name in view.slow:
            continue
        peer = context.peer(name)
        # A link that has yet to be made may be far.
        if peer.warmed < _TIMES and not 0 < peer.rtt_s < _FAR_S and context.trusts(name):
            peer.warmed += 1
            context.send(peer, Warm(echo=True), bytes(min(update_bytes, _MOST_BYTES)))
            return


def warm_downstream(context: Context, names: Iterable[str], update_bytes: int) -> None:
    """A new edge carries contributions up first, which leaves time to open the way down."""
    view = context.view
    for name in names if update_bytes > _LEAST_BYTES else ():
        if name == context.me.name or (peer := context.peer(name)).warmed or Offer in peer.sent:
            continue
        far = peer.rtt_s >= _FAR_S or (
            not peer.rtt_s and view.members[name].region != context.me.region
        )
        if far and name not in view.slow and context.trusts(name):
            peer.warmed += 1
            context.send(peer, Warm(echo=False), bytes(min(update_bytes, _MOST_BYTES)))


def _future_edges(context: Context) -> list[str]:
    view, me = context.view, context.me
    if context.voter:  # It may become a head, under this proposer or the next.
        successor = next((name for name in view.voters if name != view.proposer), view.proposer)
        parent = context.topology.parent(me.name)
        return [successor, view.proposer] if parent else [successor]
    if context.ranked:
        return []
    regions = {name: view.members[name].region for name in (*view.ranked, me.name)}
    coming = tree.Topology((), tree.refill(view.trees, regions), view.fan_out)
    return [coming.parent(me.name) or view.proposer]
