"""Takes far links through TCP's slow start before a step has to use them.

Cold, an update of 256 KB needs five round trips. Warm, it needs one, and the link stays warm.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterable, Sequence

from swarmfill.group import tree
from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer
from swarmfill.group.log.records import Payload
from swarmfill.group.messages import Offer, Warm

_MOST_BYTES = 1 << 20
_LEAST_BYTES = 14 << 10
"""So much fits a new connection's first window."""
_GUESSED_BYTES = 256 << 10
"""An update's size, until one has been seen."""
_LARGE_STATE_BYTES = 128 << 20
"""Its pull takes more round trips than the sidecar's start and one cold update."""
_GROWTH = 3
_FAR_S = 0.01
_PROMPT_TRIPS, _PROMPT_S = 3, 0.05
_HEIRS = 3
"""How many likely next heads of each region warm their links, each to this many proposers."""


class Warmer:
    """Payloads grow with the window, one for each answer, so that no vote waits long behind one.

    A late answer shows that the rate is the limit and not the window, and then it stops.
    """

    def __init__(self, context: Context) -> None:
        self._context = context
        self.edges: list[str] = []
        """The members that this one may soon have to send a step's bytes to."""
        self.update_bytes: int | None = None
        self._planned_for: tuple[object, ...] = ()

    def poll(self) -> None:
        context, view = self._context, self._context.view
        roles = view.members, view.voters, view.proposer, view.trees, view.slow
        if roles != self._planned_for:
            self._planned_for, self.edges = roles, self._future_edges()
        enough = self._enough_bytes()
        for name in self.edges if enough > _LEAST_BYTES else ():
            peer = context.peer(name)
            ready = peer.warming_since is None and peer.rtt_s >= _FAR_S
            if ready and peer.warmed_bytes < enough and context.confirms(name):
                size = int(min(enough, max(_LEAST_BYTES, _GROWTH * peer.warmed_bytes)))
                peer.warmed_bytes, peer.warming_since = size, context.clock.now
                context.send(peer, Warm(echo=True), bytes(size))

    def receive(self, peer: Peer, warm: Warm, payload: Payload) -> None:
        context = self._context
        if warm.echo:
            context.send(peer, Warm(echo=False))
        elif peer.warming_since is not None and not payload:
            took_s, peer.warming_since = context.clock.now - peer.warming_since, None
            if took_s > _PROMPT_TRIPS * peer.least_rtt_s + _PROMPT_S:
                peer.warmed_bytes = math.inf

    def downstream(self, names: Iterable[str]) -> None:
        """A new edge carries contributions up first, which leaves time to open the way down."""
        context, view = self._context, self._context.view
        size = min(self.update_bytes or 0, _MOST_BYTES)
        for name in names if size > _LEAST_BYTES else ():
            if name == context.me.name or name in view.slow:
                continue
            peer = context.peer(name)
            far = peer.rtt_s >= _FAR_S or (
                not peer.rtt_s and view.members[name].region != context.me.region
            )
            cold = _GROWTH * peer.warmed_bytes < size and Offer not in peer.sent
            if far and cold and context.trusts(name):
                peer.warmed_bytes = size
                context.send(peer, Warm(echo=False), bytes(size))

    def learners(self, fed: Sequence[Peer]) -> None:
        """A far joiner's first update may come just as its pull ends, and must not start cold then.

        The admission of a small state would wait behind the filler, and a crowd has no room for it.
        """
        context, size = self._context, min(self.update_bytes or 0, _GUESSED_BYTES)
        if len(fed) == 1 and size > _LEAST_BYTES and context.view.state_bytes >= _LARGE_STATE_BYTES:
            (peer,) = fed
            if peer.rtt_s >= _FAR_S and not (peer.warmed_bytes or context.is_member(peer)):
                peer.warmed_bytes = size
                if not (peer.previewed or any(sent > 0 for _, sent, _ in peer.unacknowledged)):
                    context.send(peer, Warm(echo=False), bytes(size))

    def _enough_bytes(self) -> int:
        """Twice an update, since BBR paces by the most that it has seen carried."""
        known = self.update_bytes
        return _GUESSED_BYTES if known is None else min(2 * known, _MOST_BYTES)

    def _future_edges(self) -> list[str]:
        context, view, me = self._context, self._context.view, self._context.me
        if not context.member or me.name in view.slow:
            return []
        proposers = list(dict.fromkeys((view.proposer, *view.voters)))
        if context.voter:
            names = [name for name in proposers if name != me.name]
        else:
            names = proposers[:_HEIRS] if self._is_heir() else []
            if not context.ranked:
                # It may be ranked alone, or together with all the other newcomers.
                names[:0] = map(self._parent_among, ((me.name,), (*view.members,)))
        return [name for name in dict.fromkeys(names) if name not in view.slow]

    def _parent_among(self, newcomers: tuple[str, ...]) -> str:
        view = self._context.view
        regions = {name: view.members[name].region for name in (*view.ranked, *newcomers)}
        coming = tree.Topology((), tree.refill(view.trees, regions), view.fan_out)
        return coming.parent(self._context.me.name) or view.proposer

    def _is_heir(self) -> bool:
        """Whether this member is senior enough in its region to become its next voter and head."""
        me = self._context.me
        cell_peers = (m.name for m in self._context.view.members.values() if m.region == me.region)
        return me.name in itertools.islice(cell_peers, _HEIRS)
