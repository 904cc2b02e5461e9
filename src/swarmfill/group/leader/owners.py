"""What the leader remembers of the owners: who must not be one, and whose edges are still cold."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Collection, Iterable

from swarmfill.group import bits
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.holdouts import Edge
from swarmfill.group.context import Context
from swarmfill.group.messages import StripePlan

_UNFIT_S, _UNFIT_SUMS, _MOST_DOUBLINGS = 30.0, 16, 3
"""A member owns no stripe for both, since sums may be further apart than that time. If trainers
wait for the sums, the time doubles each time, since the member then gets its stripes back."""

_MOST_UNFIT, _MOST_UNFIT_OVERLAPPED = 1 / 5, 1 / 2
"""Of a region. Each leaves more to the other owners, which would then be late in turn. If the sums
are hidden, that costs only lag, and an owner that comes back too soon voids all open slots."""

_RELUCTANCE, _RELUCTANT_S = 1.5, 30.0
"""Each plan that unseats somebody makes the leader so much slower to do it again, for so long."""

_COLD_SUMS, _WARM_S = 2, 30.0
"""After a change of owners, or a pause of so long, the far edges of so many sums start slowly."""


class Owners:
    def __init__(self, context: Context) -> None:
        self._context, self._sums = context, 0
        self.unfit: dict[str, tuple[float, int]] = {}
        """The time and the sum until which each member owns no stripe."""
        self._bans = Counter[str]()
        self._unseated_at: deque[float] = deque(maxlen=5)
        self._layout: stripes.StripeLayout | None = None
        self._cold_sums, self._summed_at = _COLD_SUMS, context.clock.now
        if context.last_plan:
            plan, slots = context.last_plan
            self._ban(slots[rank] for rank in bits.ranks(bits.unpack(plan.unfit, len(slots))))

    @property
    def are_cold(self) -> bool:
        return self._cold_sums > 0 or self._context.clock.now - self._summed_at > _WARM_S

    @property
    def reluctance(self) -> float:
        """So however noisy the machines, remedies cannot feed on each other."""
        since = self._context.clock.now - _RELUCTANT_S
        return _RELUCTANCE ** sum(at > since for at in self._unseated_at)

    def unseat(self, names: Collection[str]) -> None:
        self._unseated_at += [self._context.clock.now] * bool(names)
        self._ban(names)

    def keep_one(self, regions: Iterable[str]) -> None:
        """No sum gets through without an owner in each of these, however unfit."""
        view = self._context.view
        for region in regions:
            names = [name for name in view.trees.get(region, ()) if name in view.ranked]
            if all(name in self.unfit or name in view.resting for name in names):
                for name in names:
                    self.unfit.pop(name, None)

    def _ban(self, names: Iterable[str]) -> None:
        for name in names:
            doublings = 0 if self._context.is_overlapped else self._bans[name]
            for_s = _UNFIT_S * 2 ** min(doublings, _MOST_DOUBLINGS)
            self.unfit[name] = self._context.clock.now + for_s, self._sums + _UNFIT_SUMS
            self._bans[name] += 1

    def planned(self, plan: StripePlan) -> None:
        before, self._layout = self._layout, stripes.layout(self._context.view, plan)
        if plan.fresh or any(plan.renewed) or not before or _seats(before) != _seats(self._layout):
            self._cold_sums = _COLD_SUMS

    def is_near(self, edge: Edge) -> bool:
        """Such an edge is never cold, since everybody sends to every owner of its cell."""
        homes, members = self._layout.homes if self._layout else {}, self._context.view.members
        regions = {members[end].region for end in edge if end in members}
        return homes.get(edge[0]) is homes.get(edge[1]) and len(regions) == 1

    def end_sum(self) -> None:
        """If too many are unfit, those whose time is nearest its end get their stripes back."""
        self._sums, self._cold_sums = self._sums + 1, max(self._cold_sums - 1, 0)
        self._summed_at = now = self._context.clock.now
        ended = [name for name, (at, n) in self.unfit.items() if at <= now and n <= self._sums]
        most = _MOST_UNFIT_OVERLAPPED if self._context.is_overlapped else _MOST_UNFIT
        for names in self._context.view.trees.values() if self.unfit else ():
            unfit = sorted(filter(self.unfit.__contains__, names), key=self.unfit.__getitem__)
            ended += unfit[: -max(int(most * len(names)), stripes.FEW // 2)]
        for name in ended:
            self.unfit.pop(name, None)
        for name in self._bans.keys() - self._context.view.members.keys():
            del self._bans[name]


def _seats(layout: stripes.StripeLayout) -> list[object]:
    return [(cell.seats, cell.shares, cell in layout.roots) for cell in layout.cells]
