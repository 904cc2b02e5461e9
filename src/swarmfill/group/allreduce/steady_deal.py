"""The deal for sums that trainers do not wait for. It changes seldom, and as little as it can.

A stripe that changes its owner is deposited again, and opens cold edges. So a cell's stripes lie
in columns, and a column moves only if its owner has gone, or to relieve one that is pressed.
Nobody gets a column because it is new, or is back. See journal/steady-deals.md.
"""

from __future__ import annotations

import bisect
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from swarmfill.group.allreduce import cells, stripes
from swarmfill.group.allreduce.cells import COLUMNS, MAX_SEATS, Cell
from swarmfill.group.log.records import View

_WORTHWHILE, _CLEAR_GAIN = 0.85, 0.25
"""A deal must cut a pressed owner's time to the first share, or any other's to the second."""

_PRESSED = 0.7
"""Of its link's time. An owner that needs more repays a backlog too slowly."""

_CROWDED = 1.75
"""With so many members for each, a cell's owners count as pressed, whatever their links show."""

_MOST_USUAL, _UNTRIED = 1.9, 0.9
"""No link counts as more than so many of its region's usual ones, so a rate that is wrong or out of
date makes no hot spot. One that has not been measured counts as the second."""

_ASSUMED = 4
"""Times the needed rate, while no link has been measured."""


class SteadyDeal:
    def __init__(
        self, view: View, able: Collection[str], rates: Mapping[str, float], needed_rate: float
    ) -> None:
        """Only the `able` may own. Training makes updates at the `needed_rate`."""
        self._trees, self._able = view.trees, able
        self._costs: dict[str, float] = {}
        """The share of the time that each link needs for one update's worth."""
        general = statistics.median(rates.values() or [_ASSUMED * needed_rate])
        for names in view.trees.values():
            usual = statistics.median([rates[name] for name in names if name in rates] or [general])
            # If most links are too slow to own, the few that are faster must do it all.
            most = _MOST_USUAL * usual if usual > 2 * needed_rate else math.inf
            known = ((name, rates.get(name, _UNTRIED * usual)) for name in names)
            self._costs |= {name: needed_rate / min(rate, most) for name, rate in known}
        self._usual_load = 2 * needed_rate / general

    def strains(self, present: Sequence[Cell]) -> dict[str, float]:
        """By how much of its link's time each owner is pressed, or falls short of that."""
        summed = ((name, each) for name, each in _summed(present) if name in self._costs)
        return {name: self._costs[name] * (1 + each) - _PRESSED for name, each in summed}

    def revise(self, before: Sequence[Cell], is_due: bool) -> tuple[Cell, ...]:
        """The pressed are relieved if that `is_due`, or if some edges will be cold anyway.

        Members that are in none of the cells are the caller's to add.
        """
        kept = [self._refilled(cell) for cell in before if self._candidates(cell)]
        pressed_load = _PRESSED if is_due or kept != [*before] else math.inf
        by_region = {region: [c for c in kept if c.region == region] for region in self._trees}
        wanting = [
            region
            for region, own in by_region.items()
            if not own and any(name in self._able for name in self._trees[region])
        ]
        strained = [
            region
            for region, own in by_region.items()
            if self._load(own) > min(pressed_load, self._usual_load / _CLEAR_GAIN) or _crowded(own)
        ]
        if kept and not (wanting or strained):
            return tuple(kept)
        best = {region: self._best(region, own) for region, own in by_region.items()}
        if any(0 < self._load(own) < 1 / 2 for own in best.values()):  # It can take in the weak.
            small = (region for region, names in self._trees.items() if len(names) <= stripes.FEW)
            limits = {region: 1 if by_region[region] else _WORTHWHILE for region in small}
            best |= {region: [] for region in limits if self._load(best[region]) > limits[region]}

        def pays(region: str) -> bool:
            old, new = self._load(by_region[region]), self._load(best[region])
            is_pressed = old > pressed_load or _crowded(by_region[region])
            return new <= (_WORTHWHILE if is_pressed else _CLEAR_GAIN) * old

        if kept and not (any(map(best.get, wanting)) or any(map(pays, strained))):
            return tuple(kept)
        return _without_doubles(
            [cell for region in sorted(best) for cell in best[region]], self._trees
        )

    def _best(self, region: str, own: Sequence[Cell]) -> list[Cell]:
        """A member that changes its cell deposits everything again, so that must be worth it."""
        evened, regrouped = [*map(self._evened, own)], self._regrouped(region, own)
        stays = own and self._load(regrouped) > _WORTHWHILE * self._load(evened)
        return evened if stays else regrouped

    def _regrouped(self, region: str, own: Sequence[Cell]) -> list[Cell]:
        names = self._trees[region]
        costs = {name: self._costs[name] for name in names if name in self._able}
        if not costs:
            return []
        most = 2 * statistics.median(costs.values())
        strong = {name: 1 for name, cost in costs.items() if cost < most}
        grouped = cells.deal(strong, names, dict.fromkeys(names, region), own)
        tables = (*map(_table, own), *[[""] * COLUMNS] * len(grouped))
        return [
            self._dealt(cell, table, self._candidates(cell), is_evened=True)
            for cell, table in zip(grouped, tables, strict=False)
        ]

    def _candidates(self, cell: Cell) -> list[str]:
        local = self._trees.get(cell.region, ())
        return [name for name in cell.members if name in self._able and name in local]

    def _refilled(self, cell: Cell) -> Cell:
        """The columns of those that have gone go to the other owners."""
        if all(name in self._able for name in cell.seats):
            return cell
        takers = [name for name in cell.owners if name in self._able] or self._candidates(cell)
        return self._dealt(cell, _table(cell), takers, is_evened=False)

    def _evened(self, cell: Cell) -> Cell:
        return self._dealt(cell, _table(cell), self._candidates(cell), is_evened=True)

    def _dealt(self, cell: Cell, table: list[str], takers: Sequence[str], is_evened: bool) -> Cell:
        """Each free column goes to the least loaded. To even the loads, so do the busiest's."""
        counts, size = Counter(filter({*takers}.__contains__, table)), len(cell.members)

        def load(name: str, more: int = 0) -> float:
            return self._costs[name] * (1 + size * (counts[name] + more) / COLUMNS)

        def taker() -> str:
            return min(counts if len(counts) >= MAX_SEATS else takers, key=lambda n: load(n, 1))

        for _ in range(COLUMNS - counts.total()):
            counts[taker()] += 1
        while is_evened:
            giver, name = max(counts, key=load), taker()
            if load(name, 1) > _WORTHWHILE * load(giver):
                break
            counts += Counter({giver: -1, name: 1})
        return _seated(cell, _moved(table, {name: counts[name] for name in takers}))

    def _load(self, own: Sequence[Cell]) -> float:
        """Of the busiest owner."""
        return max((self._costs[n] * (1 + each) for n, each in _summed(own)), default=0.0)


def _summed(own: Sequence[Cell]) -> list[tuple[str, float]]:
    """How many updates' worth each owner takes in."""
    return [
        (name, share * size)
        for cell in own
        for size in [len(cell.members) / sum(cell.shares)]
        for name, share in cell.owners.items()
    ]


def _crowded(own: Sequence[Cell]) -> bool:
    return any(len(cell.members) > _CROWDED * len(cell.owners) for cell in own)


def _table(cell: Cell) -> list[str]:
    """The owner of each column."""
    bounds = [*itertools.accumulate(cell.shares)]
    points = ((column + 0.5) * bounds[-1] / COLUMNS for column in range(COLUMNS))
    return [cell.seats[bisect.bisect(bounds, point)] for point in points]


def _moved(table: Sequence[str], counts: Mapping[str, int]) -> list[str]:
    """The table with these counts in which the most columns stay. A taker's lie side by side."""
    left, kept = Counter(counts), list[str]()
    for name in table:
        kept.append(name if left[name] else "")
        left[name] -= bool(left[name])
    takers = left.elements()
    return [name or next(takers) for name in kept]


def _seated(cell: Cell, table: Sequence[str]) -> Cell:
    runs = [(name, len([*run])) for name, run in itertools.groupby(table)]
    seats, shares = tuple(name for name, _ in runs), bytes(count for _, count in runs)
    return Cell(cell.region, seats, shares, tuple(n for n in cell.members if n not in seats))


def _without_doubles(dealt: Sequence[Cell], trees: Mapping[str, Sequence[str]]) -> tuple[Cell, ...]:
    """Those whose region now has owners no longer send to another's."""
    homes = {name: cell.region for cell in dealt for name in trees[cell.region]}
    return tuple(
        cell._replace(
            others=tuple(n for n in cell.others if homes.get(n, cell.region) == cell.region)
        )
        for cell in dealt
    )
