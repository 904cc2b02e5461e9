"""What the leader remembers of the owners: who must not be one, and whose edges are still cold."""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group import bits
from swarmfill.group.allreduce import stripes
from swarmfill.group.allreduce.holdouts import Edge
from swarmfill.group.context import Context
from swarmfill.group.messages import StripePlan

_UNFIT_S, _UNFIT_SUMS = 120.0, 16
"""A member owns no stripe for both, since sums may be further apart than that time."""

_COLD_SUMS, _WARM_S = 2, 30.0
"""After a change of owners, or a pause of so long, the far edges of so many sums start slowly."""


class Owners:
    def __init__(self, context: Context) -> None:
        self._context, self._sums = context, 0
        self.unfit: dict[str, tuple[float, int]] = {}
        """The time and the sum until which each member owns no stripe."""
        self._late: set[str] = set()
        self._layout: stripes.StripeLayout | None = None
        self._cold_sums, self._summed_at = _COLD_SUMS, context.clock.now
        if context.last_plan:
            plan, slots = context.last_plan
            self.unseat(slots[rank] for rank in bits.ranks(bits.unpack(plan.unfit, len(slots))))

    @property
    def are_cold(self) -> bool:
        return self._cold_sums > 0 or self._context.clock.now - self._summed_at > _WARM_S

    def unseat(self, names: Iterable[str]) -> None:
        until = self._context.clock.now + _UNFIT_S, self._sums + _UNFIT_SUMS
        self.unfit |= dict.fromkeys(names, until)

    def planned(self, plan: StripePlan) -> None:
        before, self._layout = self._layout, stripes.layout(self._context.view, plan)
        if plan.fresh or any(plan.renewed) or not before or _seats(before) != _seats(self._layout):
            self._cold_sums = _COLD_SUMS

    def is_near(self, edge: Edge) -> bool:
        """Such an edge is never cold, since everybody sends to every owner of its cell."""
        homes, members = self._layout.homes if self._layout else {}, self._context.view.members
        regions = {members[end].region for end in edge if end in members}
        return homes.get(edge[0]) is homes.get(edge[1]) and len(regions) == 1

    def end_sum(self, late: set[str]) -> None:
        """An owner that is `late` twice in a row is unseated. If over half of a region is unfit,
        the earliest get their stripes back, or the rest would have too many."""
        late &= self._layout.owners.keys() if self._layout else set()
        self.unseat(sorted(late & self._late))
        self._late = late
        self._sums, self._cold_sums = self._sums + 1, max(self._cold_sums - 1, 0)
        self._summed_at = now = self._context.clock.now
        ended = [name for name, (at, n) in self.unfit.items() if at <= now and n <= self._sums]
        for names in self._context.view.trees.values() if self.unfit else ():
            unfit = sorted(filter(self.unfit.__contains__, names), key=self.unfit.__getitem__)
            ended += unfit[: -max(len(names) // 2, stripes.FEW)]
        for name in ended:
            self.unfit.pop(name, None)


def _seats(layout: stripes.StripeLayout) -> list[object]:
    return [(cell.seats, cell.shares, cell in layout.roots) for cell in layout.cells]
