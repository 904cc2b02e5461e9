"""Carries a member's deposits to their owners, on streams of their own.

They would otherwise wait behind the totals between two owners, or hold those up.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field

from swarmfill import _native
from swarmfill.group.allreduce.deposits import Consignment, Departures
from swarmfill.group.events import Shipped
from swarmfill.group.exchange import Dispatch
from swarmfill.group.io.step_streams import KEPT_S, Edge, Outbound
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Manifest

TELL_S = 0.5
"""So often an owner is told again, since the link that carried the news may have been lost."""


@dataclass
class _Route:
    outbound: Outbound
    consignment: Consignment
    edge: Edge | None = None
    """None once the member at its end owns none of the stripes."""
    told_at: float = field(default_factory=time.monotonic)
    is_told: bool = True
    """It has been sent the last manifest, which may be empty."""


class Courier:
    def __init__(self, tell: Callable[[bytes, str, Manifest], None]) -> None:
        """`tell` sends a message of a run to an address."""
        self._tell = tell
        self._dispatch: Dispatch | None = None
        self._routes: dict[Member, _Route] = {}
        self._departures = Departures()
        self._needed_rate, self._is_tight = 0.0, False

    @property
    def outbound(self) -> dict[str, Outbound]:
        return {to.name: route.outbound for to, route in self._routes.items()}

    @property
    def busiest(self) -> list[Outbound]:
        owners = self._dispatch.routes.takers if self._dispatch else ()
        return [self._routes[to].outbound for to in owners if to in self._routes]

    @property
    def is_sending(self) -> bool:
        """Some deposit has yet to be reported as `shipped`."""
        return self._dispatch is not None and self._departures.are_awaited

    def pursue(self, dispatch: Dispatch | None) -> int:
        """Returns how many bytes it has begun to send."""
        before, self._dispatch = self._dispatch, dispatch
        if dispatch is before or (dispatch and dispatch.is_same(before)):
            return 0
        if not (dispatch and before and (dispatch.run, dispatch.me) == (before.run, before.me)):
            self._routes.clear()
        return self._send()

    def renew(self, names: Collection[str]) -> int:
        """Sends everything again on new streams to these, and on those that are in doubt."""
        routes, count = self._routes.items(), len(self._routes)
        self._routes = {
            to: r for to, r in routes if not (to.name in names or r.outbound.is_doubted)
        }
        return self._send() if len(self._routes) < count else 0

    def limit(self, is_link_tight: bool) -> None:
        self._is_tight = is_link_tight and not (self._dispatch and self._dispatch.routes.is_owner)
        for route in self._routes.values():
            if route.edge:
                route.outbound.limit(route.edge, self._needed_rate, self._is_tight)

    def shipped(self) -> list[Shipped]:
        """The deposits that have left since the last call."""
        unsent: set[int] = set()
        for route in self._routes.values():
            sinks, crates = route.outbound.unsent_sinks, route.consignment.manifest.crates
            unsent.update(crate.ticket for crate in crates if crate.sink in sinks)
            if crates and not sinks and route.outbound.is_flying:
                unsent.add(crates[-1].ticket)
        return self._departures.look(self._dispatch, unsent, time.monotonic())

    def tick(self) -> None:
        now = time.monotonic()
        for to, route in [*self._routes.items()]:
            route.outbound.look()
            manifest = route.consignment.manifest
            is_needed = manifest.crates or manifest.drawn or not route.is_told
            if is_needed and now - route.told_at > TELL_S:
                self._announce(to, route)
            elif now - route.told_at > KEPT_S:
                del self._routes[to]

    def close(self) -> None:
        self._dispatch = None
        self._routes.clear()

    def _send(self) -> int:
        if not (dispatch := self._dispatch):
            return 0
        routes, takers, size_bytes = dispatch.routes, dispatch.routes.takers, 0
        if period_s := max((each.period_s for each in dispatch.deposits), default=0.0):
            self._needed_rate = routes.offer_bytes / period_s
        for to in takers if dispatch.deposits or dispatch.drawn else ():
            if to not in self._routes:
                outbound = Outbound(to.address, accepts=False)
                self._routes[to] = _Route(outbound, Consignment(outbound.key))
        for to, route in self._routes.items():
            share = min(takers.get(to, 0) * routes.stripe_bytes / routes.offer_bytes, 1.0)
            is_far = to.region != dispatch.me.region
            route.edge = (
                Edge(share, routes.offer_bytes, routes.stripe_bytes, is_far) if share else None
            )
            size_bytes += self._consign(dispatch, to, route)
        self._departures.begin(dispatch, time.monotonic())
        if size_bytes:  # The blocks that this worker serves make way for them.
            _native.cede_pace(size_bytes)
        return size_bytes

    def _consign(self, dispatch: Dispatch, to: Member, route: _Route) -> int:
        """The sender dials, since it may be behind NAT, which nobody yet knows of a newcomer."""
        outbound, consignment, size_bytes = route.outbound, route.consignment, 0
        listed = consignment.manifest.crates
        crates, is_urgent = consignment.update(dispatch, to)
        route.is_told &= listed == consignment.manifest.crates
        if is_urgent:
            self._announce(to, route)
        if not outbound.unsent_sinks <= (kept := {c.sink for c in consignment.manifest.crates}):
            outbound.recall(but=kept)
        payloads = {each.ticket: memoryview(each.payload) for each in dispatch.deposits}
        if crates and route.edge:
            outbound.limit(route.edge, self._needed_rate, self._is_tight)
            outbound.begin(route.edge.stream_count(self._needed_rate))
            outbound.pad()
        for crate in crates:
            for shard, (start, stop) in enumerate(crate.spans):
                outbound.ship(shard, payloads[crate.ticket][start:stop], 1.0, crate.sink)
                size_bytes += stop - start
        return size_bytes

    def _announce(self, to: Member, route: _Route) -> None:
        if self._dispatch:
            route.told_at, route.is_told = time.monotonic(), True
            self._tell(self._dispatch.run, to.address, route.consignment.manifest)
