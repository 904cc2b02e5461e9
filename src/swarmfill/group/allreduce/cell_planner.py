"""The leader's record of which member is in which cell, and of when to form new cells."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Collection, Mapping

from swarmfill.group.allreduce import cells, stripes
from swarmfill.group.allreduce.steady_deal import SteadyDeal
from swarmfill.group.log.records import View
from swarmfill.group.messages import CellPlan

_MOST_VACANT = 0.25
"""The largest fraction of a cell's shares that may be vacant. The others then do a third more."""

_DEAL_S, _RELUCTANCE, _RELUCTANT_S = 0.5, 2.0, 20.0
"""If trainers do not wait, an owner is relieved once its link has been busy for so much longer than
it should, since rates wander. Each deal of the last seconds makes that so many times as long."""

_LONGEST_S = 4.0
"""What one report of a rate can stand for."""

_Planned = tuple[bytes, tuple[CellPlan, ...]]


class CellPlanner:
    def __init__(
        self,
        last: tuple[tuple[CellPlan, ...], tuple[str, ...]] = ((), ()),
        rates: Mapping[str, float] = {},
    ) -> None:
        """`last` has the cells and the slots of the last plan that this worker followed. A new
        leader keeps those cells until it measures other `rates` than that plan had."""
        self._cells = cells.decode(*last)
        self._considered = {name for cell in self._cells for name in cell.members}
        """Those who could have had a seat when the cells were dealt, or deserved none since."""
        self._rates = dict(rates)
        self._may_relieve = True
        self.needed_rate = 0.0
        """The bytes a second in which training makes updates, if it does not wait for the sums."""
        self.broken: Collection[tuple[str, str]] = ()
        """The routes between regions that a member with no owner at home must not be put on."""
        self._strains_s: dict[str, float] = {}
        self._dealt_at, self._planned_at = deque[float](maxlen=4), -math.inf
        self._last: tuple[object, _Planned] | None = None
        """What the last plan was made from, and that plan."""

    def plan(
        self,
        view: View,
        candidates: Collection[str],
        rates: Mapping[str, float],
        now: float = math.inf,
        may_relieve: bool = True,
    ) -> _Planned:
        """The shares and the cells of a `StripePlan` in which only `candidates` own stripes."""
        self._may_relieve = may_relieve
        basis = view.slots, view.trees, {*candidates}, dict(rates), {*self.broken}
        if not self._last or self._last[0] != basis or self._strains_s:
            self._last = basis, self._plan_anew(view, candidates, rates, now)
        self._planned_at = now
        return self._last[1]

    def move_on(self, names: Collection[str], view: View) -> None:
        """Those of them that send to another region's owners try a further region's next time."""
        for name in names:
            self._cells, self._last = cells.move_on(self._cells, name, view.trees), None

    def _plan_anew(
        self, view: View, candidates: Collection[str], rates: Mapping[str, float], now: float
    ) -> _Planned:
        regions = {name: region for region, names in view.trees.items() for name in names}
        able = regions.keys() & candidates
        if not able:
            return b"", ()
        if self.needed_rate:
            before = self._cells = cells.follow(self._cells, view.slots, view.trees)
            self._revise(SteadyDeal(view, able, rates, self.needed_rate), now)
            self._cells = _with_strangers(self._cells, before, regions)
        elif self._is_outdated(view, able, rates):
            dealt = stripes.shares(view, able, rates)
            shares = {name: share for name, share in zip(view.slots, dealt, strict=True) if share}
            if not shares:
                return b"", ()
            self._cells = cells.deal(shares, view.slots, regions, self._cells)
            self._considered, self._rates = set(), dict(rates)
        self._considered = (self._considered | able).intersection(view.slots)
        self._cells = cells.follow(self._cells, view.slots, view.trees)
        for _ in self._cells if self.broken else ():
            for name in self._stranded(view):
                self._cells = cells.move_on(self._cells, name, view.trees)
        seated = self._seated()
        by_rank = bytes(seated.get(name, 0) if name in able else 0 for name in view.slots)
        return by_rank, cells.encode(self._cells, view.slots)

    def _revise(self, deal: SteadyDeal, now: float) -> None:
        passed_s = min(_LONGEST_S, now - self._planned_at)
        self._strains_s = {
            name: strain_s
            for name, strain in deal.strains(self._cells).items()
            if (strain_s := self._strains_s.get(name, 0.0) + strain * passed_s) > 0
        }
        recent = sum(now - at < _RELUCTANT_S for at in self._dealt_at)
        is_due = max(self._strains_s.values(), default=0.0) >= _DEAL_S * _RELUCTANCE**recent
        before, self._cells = self._cells, deal.revise(self._cells, is_due and self._may_relieve)
        if [cell.seats for cell in before] != [cell.seats for cell in self._cells]:
            self._strains_s = {}
            self._dealt_at.append(now)

    def _stranded(self, view: View) -> list[str]:
        """Those that send to owners across a broken route, and need not."""
        parted = {*self.broken, *((b, a) for a, b in self.broken)}
        owning = {cell.region for cell in self._cells}
        return [
            name
            for cell in self._cells
            for name in cell.others
            if name in view.members and (view.members[name].region, cell.region) in parted
            if any((view.members[name].region, region) not in parted for region in owning)
        ]

    def _seated(self) -> dict[str, int]:
        return {name: share for cell in self._cells for name, share in cell.owners.items()}

    def _is_outdated(self, view: View, able: set[str], rates: Mapping[str, float]) -> bool:
        if not self._cells or any(_vacant(cell, able) > _MOST_VACANT for cell in self._cells):
            return True
        if any(rates.get(name) != self._rates.get(name) for name in able):
            return True
        seated = self._seated().keys()
        if any(seated.isdisjoint(n) and len(able & {*n}) > 1 for n in view.trees.values()):
            return True  # A region is back.
        if newcomers := able - self._considered:
            dealt = zip(view.slots, stripes.shares(view, able, rates), strict=True)
            return any(share and name in newcomers for name, share in dealt)
        return False


def _with_strangers(
    dealt: tuple[cells.Cell, ...], before: tuple[cells.Cell, ...], regions: Mapping[str, str]
) -> tuple[cells.Cell, ...]:
    """A member with no owner at home stays with the region to which it may have been moved."""
    placed, owning = {n for cell in dealt for n in cell.members}, {cell.region for cell in dealt}
    left = ((name, cell.region) for cell in before for name in cell.others if name not in placed)
    strangers = {name: region for name, region in left if regions.get(name) not in owning}
    return cells.add(dealt, strangers) if dealt else ()


def _vacant(cell: cells.Cell, able: Collection[str]) -> float:
    seats = zip(cell.seats, cell.shares, strict=True)
    return sum(share for name, share in seats if name not in able) / sum(cell.shares)
