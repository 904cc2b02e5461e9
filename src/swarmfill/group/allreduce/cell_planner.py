"""The leader's record of which member is in which cell, and of when to form new cells."""

from __future__ import annotations

import statistics
from collections import Counter
from collections.abc import Collection, Mapping

from swarmfill.group.allreduce import cells, stripes
from swarmfill.group.log.records import View
from swarmfill.group.messages import CellPlan

_MOST_VACANT = 0.25
"""The largest fraction of a cell's shares that may be vacant. The others then do a third more."""
_WORTHWHILE = 0.8
"""A new deal opens cold connections and voids an early sum. So if trainers do not wait for the
sums, it is made only if it brings some region's busiest owner's time down to this share."""

_PRESSING, _CLEAR_GAIN = 0.6, 0.25
"""Rates are measured roughly. They call for a new deal only if the updates would take the first
share of that owner's link, or its time would fall to the second."""

_MOST_USUAL = 1.9
"""If trainers do not wait, no link counts as more than so many of its region's usual ones. So half
of a region own equal shares, and a rate that is wrong or out of date makes no hot spot."""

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
        self.needed_rate = 0.0
        """The bytes a second in which training makes updates, if it does not wait for the sums."""
        self._last: tuple[object, _Planned] | None = None
        """What the last plan was made from, and that plan."""

    def plan(self, view: View, candidates: Collection[str], rates: Mapping[str, float]) -> _Planned:
        """The shares and the cells of a `StripePlan` in which only `candidates` own stripes."""
        rates = self._bounded(view, rates) if self.needed_rate else rates
        basis = view.slots, view.trees, {*candidates}, dict(rates)
        if not self._last or self._last[0] != basis:
            self._last = basis, self._plan_anew(view, candidates, rates)
        return self._last[1]

    def _bounded(self, view: View, rates: Mapping[str, float]) -> dict[str, float]:
        bounded = dict(rates)
        for names in view.trees.values():
            known = {name: rates[name] for name in names if name in rates}
            usual = statistics.median(known.values() or [0.0])
            if usual > 2 * self.needed_rate:  # Or the few that are faster must do it all.
                bounded |= {name: min(rate, _MOST_USUAL * usual) for name, rate in known.items()}
        return bounded

    def move_on(self, names: Collection[str], view: View) -> None:
        """Those of them that send to another region's owners try a further region's next time."""
        for name in names:
            self._cells, self._last = cells.move_on(self._cells, name, view.trees), None

    def _plan_anew(
        self, view: View, candidates: Collection[str], rates: Mapping[str, float]
    ) -> _Planned:
        regions = {name: region for region, names in view.trees.items() for name in names}
        able = regions.keys() & candidates
        is_broken = not self._cells or any(_vacant(c, able) > _MOST_VACANT for c in self._cells)
        if is_broken or self._is_outdated(view, able, rates):
            dealt = stripes.shares(view, able, rates)
            shares = {name: share for name, share in zip(view.slots, dealt, strict=True) if share}
            if not shares:
                return b"", ()
            shares = self._without_weak_regions(shares, regions, rates)
            seated = {name: share for name, share in self._seated().items() if name in regions}
            if is_broken or not self.needed_rate or self._is_better(shares, seated, regions, rates):
                self._cells = cells.deal(shares, view.slots, regions, self._cells)
            self._considered, self._rates = set(), dict(rates)
        self._considered = (self._considered | able).intersection(view.slots)
        self._follow_members(view, regions)
        seated = self._seated()
        by_rank = bytes(seated.get(name, 0) if name in able else 0 for name in view.slots)
        return by_rank, cells.encode(self._cells, view.slots)

    def _is_better(
        self,
        shares: Mapping[str, int],
        seated: Mapping[str, int],
        regions: Mapping[str, str],
        rates: Mapping[str, float],
    ) -> bool:
        """It relieves an owner that is pressed, or it would be better on equal links too."""
        for known in rates, {}:
            new_s, old_s = (_busiest_s(each, regions, known) for each in (shares, seated))
            if new_s.keys() != old_s.keys():
                return True
            for region, seconds in old_s.items():
                is_pressed = not known or self.needed_rate * seconds > _PRESSING
                if new_s[region] <= (_WORTHWHILE if is_pressed else _CLEAR_GAIN) * seconds:
                    return True
        return False

    def _without_weak_regions(
        self, shares: dict[str, int], regions: Mapping[str, str], rates: Mapping[str, float]
    ) -> dict[str, int]:
        """The few members of a region whose owners could not keep pace send to other regions."""
        seconds = _busiest_s(shares, regions, rates)
        loads = {region: self.needed_rate * each for region, each in seconds.items()}
        sizes = Counter(regions.values())
        weak = {each for each, load in loads.items() if load > 1 and sizes[each] <= stripes.FEW}
        if not any(load < 1 / 2 for load in loads.values()):
            return shares
        return {name: share for name, share in shares.items() if regions[name] not in weak}

    def _seated(self) -> dict[str, int]:
        return {n: share for c in self._cells for n, share in zip(c.seats, c.shares, strict=True)}

    def _is_outdated(self, view: View, able: set[str], rates: Mapping[str, float]) -> bool:
        if any(rates.get(name) != self._rates.get(name) for name in able):
            return True
        seated = self._seated().keys()
        if any(seated.isdisjoint(n) and len(able & {*n}) > 1 for n in view.trees.values()):
            return True  # A region is back, or it was too weak and may be no longer.
        if newcomers := able - self._considered:
            dealt = zip(view.slots, stripes.shares(view, able, rates), strict=True)
            return any(share and name in newcomers for name, share in dealt)
        return False

    def _follow_members(self, view: View, regions: Mapping[str, str]) -> None:
        """Those who have lost their ranks leave their cells, and those who have got one enter."""
        ranked = {*view.slots}
        staying = [
            cell._replace(
                seats=tuple(name if name in ranked else "" for name in cell.seats),
                others=tuple(name for name in cell.others if name in ranked),
            )
            for cell in self._cells
        ]
        placed = {name for cell in staying for name in cell.members}
        new = {name: regions.get(name, "") for name in view.slots if name not in placed}
        self._cells = cells.add(staying, new)


def _busiest_s(
    shares: Mapping[str, int], regions: Mapping[str, str], rates: Mapping[str, float]
) -> dict[str, float]:
    """How long each region's busiest owner needs for a byte of an update."""
    members, dealt = Counter(regions.values()), Counter[str]()
    for name, share in shares.items():
        dealt[regions[name]] += share
    usual_rate, found = statistics.median(rates.values() or [1.0]), dict.fromkeys(dealt, 0.0)
    for name, share in shares.items():
        region = regions[name]
        updates = 1 + share * members[region] / dealt[region]
        found[region] = max(found[region], updates / rates.get(name, usual_rate))
    return found


def _vacant(cell: cells.Cell, able: Collection[str]) -> float:
    seats = zip(cell.seats, cell.shares, strict=True)
    return sum(share for name, share in seats if name not in able) / sum(cell.shares)
