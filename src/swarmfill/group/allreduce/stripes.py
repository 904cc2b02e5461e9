"""The ways that a large update takes. Each stripe is summed up a tree of its own, and comes back.

Members form cells within their regions. A stripe has one owner in each cell, to which the cell
sends. One of those sums it for its region, and one of those for the group. Every stripe has other
owners, so each member sends and receives about two updates' worth, however large the group is.
"""

from __future__ import annotations

import bisect
import functools
import itertools
import statistics
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmfill.group import bits
from swarmfill.group.log.records import View
from swarmfill.group.messages import StripePlan

_CELL_OWNERS = 16
"""It bounds the peers that a member has streams to."""
_STRIPES_PER_OWNER = 16
"""Within a cell. So many even out the shares, and each one more costs the event loop a turn."""
_LEAST_STRIPE_BYTES, _STRIPE_BYTES = 64 << 10, 2 << 20
"""A stripe is passed on once it is whole, so a larger one would wait longer at each hop."""
_MOST_STRIPES = 2048
_EVEN_SHARE, _LEAST_SHARE = 16, 4
"""A smaller share is not worth the far edges that an owner needs."""
_ALIKE = 0.7, 2.0
"""Of a region's usual rate. A member with more to move shows a higher one, and would get more."""
_SCATTER = 0.7548776662466927, 0.5698402909980532
"""Their multiples cover the unit square evenly from the start, so every link is busy at once."""


class Duty(NamedTuple):
    """One member's part in one stripe."""

    start: int
    stop: int
    parent: str | None
    feeders: tuple[str, ...]
    """Whose values it adds to its own."""
    followers: tuple[str, ...]
    """Who gets the total from it."""


class _Cell(NamedTuple):
    region: str
    owners: tuple[str, ...]
    bounds: tuple[int, ...]
    """The running total of their shares."""
    others: tuple[str, ...]


def names_in(view: View, packed: bytes) -> tuple[str, ...]:
    return tuple(view.slots[rank] for rank in bits.ranks(bits.unpack(packed, len(view.slots))))


def shares(view: View, candidates: Collection[str], rates: Mapping[str, float]) -> bytes:
    """By rank, so that the members of a region need equally long at their `rates`.

    Each moves one update's worth for itself, and as owners they move one more on average. So one
    with half the usual rate owns nothing, and one that has not been measured is taken for such.
    """
    found: dict[str, float] = {}
    best = max(rates.values(), default=1.0)
    for names in view.trees.values():
        present = [name for name in names if name in candidates]
        usual = statistics.median([rates[name] for name in present if name in rates] or [best])
        known = ((rates.get(name, usual / 2), name) for name in present)
        low, high = (usual * each for each in _ALIKE)
        ranked = sorted((usual if low < rate < high else rate, name) for rate, name in known)
        total, seconds = sum(rate for rate, _ in ranked), 0.0
        for idle, (rate, _) in enumerate(ranked):
            if rate * (seconds := (2 * len(ranked) - idle) / total) > 1:
                break
            total -= rate
        # Only their ratios count within the region. A slow region is the root of fewer stripes.
        found |= {name: (rate * seconds - 1) * max(0.5, usual / best) for rate, name in ranked}
    dealt = (min(255, round(_EVEN_SHARE * found.get(name, 0))) for name in view.slots)
    return bytes(share if share >= _LEAST_SHARE else 0 for share in dealt)


def duties(view: View, plan: StripePlan, me: str) -> tuple[Duty, ...]:
    """For one of the plan's receivers or guests."""
    cells = _cells(view, plan)
    ways = max(len(cells), *(len(cell.owners) for cell in cells))
    size = min(plan.length // (_STRIPES_PER_OWNER * ways), _STRIPE_BYTES)
    size = max(size, min(_LEAST_STRIPE_BYTES, plan.length // 4), 2 * plan.length // _MOST_STRIPES)
    size = view.unit_bytes << max(0, (size // view.unit_bytes).bit_length() - 1)
    return _duties(cells, frozenset(names_in(view, plan.contributors)), plan.length, size, me)


def owners(view: View, plan: StripePlan) -> dict[str, int]:
    """With their shares."""
    given = zip(view.slots, plan.shares, strict=False)
    return {name: share for name, share in given if share} or {plan.leader: 1}


def _cells(view: View, plan: StripePlan) -> tuple[_Cell, ...]:
    everyone = tuple(dict.fromkeys((*names_in(view, plan.receivers), *plan.guests)))
    shares = owners(view, plan)
    regions = {name: region for region, names in view.trees.items() for name in names} | plan.guests
    cells, strays = list[_Cell](), {*everyone} - {*shares}
    for region in dict.fromkeys(regions.get(name, "") for name in shares):
        own = tuple(name for name in shares if regions.get(name, "") == region)
        rest = tuple(name for name in everyone if name in strays and regions.get(name) == region)
        count = -(-len(own) // _CELL_OWNERS)
        for each in range(count):
            bounds = tuple(itertools.accumulate(shares[name] for name in own[each::count]))
            cells.append(_Cell(region, own[each::count], bounds, rest[each::count]))
        strays -= {*rest}
    homeless = tuple(name for name in everyone if name in strays)
    return tuple(
        cell._replace(others=cell.others + homeless[place :: len(cells)])
        for place, cell in enumerate(cells)
    )


@functools.lru_cache(maxsize=16)
def _duties(
    cells: tuple[_Cell, ...], contributors: frozenset[str], length: int, size: int, me: str
) -> tuple[Duty, ...]:
    home = next(cell for cell in cells if me in cell.owners or me in cell.others)
    fellows = tuple(name for name in (*home.owners, *home.others) if name != me)
    bounds = tuple(itertools.accumulate(cell.bounds[-1] for cell in cells))
    regions = {cell.region: [c for c in cells if c.region == cell.region] for cell in cells}
    found = []
    for number, start in enumerate(range(0, length, size)):
        place, turn = ((0.5 + number * each) % 1 for each in _SCATTER)
        parent: str | None = _owner(home, place)
        followers: tuple[str, ...] = ()
        if parent == me:
            root, share = cells[bisect.bisect(bounds, turn * bounds[-1])], turn * bounds[-1] % 1
            heads = {region: own[int(share * len(own))] for region, own in regions.items()}
            heads[root.region] = root
            above = root if heads[home.region] is home else heads[home.region]
            parent = None if home is root else _owner(above, place)
            below = [*heads.values()] if home is root else []
            below += regions[home.region] if heads[home.region] is home else ()
            followers = (*(_owner(cell, place) for cell in below if cell is not home), *fellows)
        feeders = tuple(name for name in followers if name in contributors)
        found.append(Duty(start, min(start + size, length), parent, feeders, followers))
    return tuple(found)


def _owner(cell: _Cell, place: float) -> str:
    """Cells agree on the place, so that an owner meets only one or two of each other cell."""
    return cell.owners[bisect.bisect(cell.bounds, place * cell.bounds[-1])]


class Ship(NamedTuple):
    stripe: int
    to: str
    own: bool = False
    """It comes from this member's gradient, and not from its copy of the update."""


class Circuit:
    """What one member sends and adds next. A stripe of its update holds a sum, then the total."""

    def __init__(self, duties: Sequence[Duty], contributes: bool, in_place: bool = False) -> None:
        """With `in_place`, what a feeder sends is added as it lands."""
        self._duties, self._in_place = duties, in_place
        self._awaited = [{*duty.feeders} for duty in duties]
        self._whole = [False] * len(duties)
        self.whole_stripes = 0
        """So many of the first hold their totals."""
        self._ships: list[Ship] = []
        self._sums: list[int] = []
        for stripe, duty in enumerate(duties):
            if duty.feeders:
                continue
            if duty.parent is None:
                self._sums.append(stripe)
            elif contributes:
                self._ships.append(Ship(stripe, duty.parent, own=True))

    @property
    def complete(self) -> bool:
        return self.whole_stripes == len(self._duties)

    def landed(self, stripe: int, sender: str) -> None:
        if sender == self._duties[stripe].parent:
            self._spread(stripe)
        elif sender in (awaited := self._awaited[stripe]):
            awaited.remove(sender)
            if not awaited:
                (self.summed if self._in_place else self._sums.append)(stripe)

    def summed(self, stripe: int) -> None:
        if parent := self._duties[stripe].parent:
            self._ships.append(Ship(stripe, parent))
        else:
            self._spread(stripe)

    def ships(self) -> Iterator[Ship]:
        ships, self._ships = self._ships, []
        return iter(ships)

    def sums(self, most: int) -> list[int]:
        """Stripes whose feeders have all been heard. The caller owes a `summed` for each."""
        taken, self._sums = self._sums[:most], self._sums[most:]
        return taken

    def _spread(self, stripe: int) -> None:
        self._whole[stripe] = True
        self._ships += (Ship(stripe, name) for name in self._duties[stripe].followers)
        while not self.complete and self._whole[self.whole_stripes]:
            self.whole_stripes += 1
