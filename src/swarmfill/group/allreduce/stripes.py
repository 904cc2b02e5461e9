"""The routes of a large update. Each stripe is summed up a tree of its own, and sent back down.

Members form cells within their regions. A stripe has one owner in each cell, to which the cell
sends. One of those sums it for its region, and one of those for the group. Every stripe has other
owners, so each member sends and receives about two updates' worth, however large the group is.
"""

from __future__ import annotations

import bisect
import functools
import itertools
import statistics
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

from swarmfill.errors import ProtocolError
from swarmfill.group import bits
from swarmfill.group.allreduce import cells
from swarmfill.group.allreduce.cells import Cell
from swarmfill.group.allreduce.holdouts import Lack
from swarmfill.group.exchange import Duty, Routes
from swarmfill.group.log.records import Member, View
from swarmfill.group.messages import MAX_DEALS, MAX_STRIPES, CellPlan, Hop, StripePlan

FEW = 4
"""So many members of a region may leave their sums to others, even in another region."""
STILL_S = 0.5
_STRIPES_PER_OWNER = 16
"""The stripes for each owner in a cell. More even out the shares, but each costs the loop a
turn.
"""
_LEAST_STRIPE_BYTES, _STRIPE_BYTES = 64 << 10, 2 << 20
"""A stripe is passed on once it is whole, so a larger one would wait longer at each hop."""
_EVEN_SHARE, _LEAST_SHARE = 16, 4
"""A smaller share is not worth the far edges that an owner needs."""
_ALIKE = 0.7, 2.0
"""Rates between these multiples of a region's usual one count as equal.

Otherwise a member with more to move would show a higher rate, and be given more still.
"""
_SCATTER = 0.7548776662466927, 0.5698402909980532, 0.41421356237309515
"""Their multiples cover the unit cube evenly from the start, so every link is busy at once."""


class Awaited(NamedTuple):
    """The members from which some stripe has yet to come."""

    terms: tuple[str, ...] = ()
    totals: tuple[str, ...] = ()
    still: tuple[str, ...] = ()
    """Those of them from which no byte has come for `STILL_S`."""


class Arrivals:
    """Finds the senders that stand still."""

    def __init__(self) -> None:
        self._last: dict[str, tuple[float, float]] = {}

    def look(self, awaited: Awaited, counts: Mapping[str, float], now: float) -> Awaited:
        """Each sender's count changes while anything comes from it."""
        names = dict.fromkeys((*awaited.terms, *awaited.totals))
        for name in names:
            if self._last.get(name, (-1,))[0] != (count := counts.get(name, 0)):
                self._last[name] = count, now
        return awaited._replace(still=tuple(n for n in names if now - self._last[n][1] > STILL_S))


class StripeLayout(NamedTuple):
    """Who takes part in one plan, by name."""

    cells: tuple[Cell, ...]
    owners: Mapping[str, int]
    """With their shares."""
    contributors: frozenset[str]
    homes: Mapping[str, Cell]
    """Everybody's cell."""
    roots: tuple[Cell, ...]
    """The cells whose owners add stripes up for the whole group."""
    via: tuple[tuple[str, str], ...] = ()
    """Regions whose stripes pass through another on the way to the roots, each with that one."""

    @property
    def loses_nothing(self) -> bool:
        """An owner that gives nothing sends nothing up, so nobody's values may pass through it."""
        idle = {self.homes[name].region for name in self.owners.keys() - self.contributors}
        if idle and any(self.homes[name].region in idle for name in self.contributors):
            return False
        return idle.isdisjoint(cell.region for cell in self.roots)

    def lack(self, me: str, awaited: Awaited) -> Lack:
        home = self.homes[me]

        def distance(name: str) -> int:
            cell = self.homes[name]
            if cell.region == home.region:
                return cell is not home
            return (
                2 if {(cell.region, home.region), (home.region, cell.region)} & {*self.via} else 3
            )

        hops = {name: Hop.FROM_OWNER - distance(name) for name in awaited.totals}
        hops |= {name: Hop.TO_OWNER + distance(name) for name in awaited.terms}
        first = Hop(min(hops.values(), default=Hop.FROM_OWNER))
        senders = tuple(name for name, hop in hops.items() if hop == first)
        return Lack(first, senders, tuple(name for name in senders if name in awaited.still))


_Trees = tuple[tuple[str, tuple[str, ...]], ...]


class _Roles(NamedTuple):
    """The fields of a plan that fix its layout. They are the same in most steps."""

    leader: str
    receivers: bytes
    contributors: bytes
    shares: bytes
    cells: tuple[CellPlan, ...]
    remote: tuple[str, ...]
    via: tuple[tuple[str, str], ...]


def names_in(view: View, packed: bytes) -> tuple[str, ...]:
    return _names_in(view.slots, packed)


@functools.lru_cache(maxsize=4)
def _names_in(slots: tuple[str, ...], packed: bytes) -> tuple[str, ...]:
    return tuple(slots[rank] for rank in bits.ranks(bits.unpack(packed, len(slots))))


def shares(view: View, candidates: Collection[str], rates: Mapping[str, float]) -> bytes:
    """By rank, so that the members of a region need equally long at their `rates`.

    Each moves one update's worth for itself, and as owners they move one more on average. So one
    with half the usual rate owns nothing, and one that has not been measured is taken for such,
    unless it came in a crowd that the rest of its region could not carry.
    """
    found: dict[str, float] = {}
    best = max(rates.values(), default=1.0)
    for names in view.trees.values():
        present = [name for name in names if name in candidates]
        usual = statistics.median([rates[name] for name in present if name in rates] or [best])
        unknown = sum(name not in rates for name in present)
        assumed = usual if unknown > max(len(present) / 2, FEW) else usual / 2
        known = ((rates.get(name, assumed), name) for name in present)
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


def stripe_bytes(view: View, plan: StripePlan) -> int:
    found, length = layout(view, plan), plan.offer_bytes or plan.length
    ways = max(len(found.cells), *(len(cell.seats) for cell in found.cells))
    if plan.offer_bytes:  # With another cut, every deposit would have to travel again.
        ways = min(
            1 << (max(len(c.members) for c in found.cells) - 1).bit_length(), cells.MAX_SEATS
        )
    size = min(length // (_STRIPES_PER_OWNER * ways), _STRIPE_BYTES)
    size = max(size, min(_LEAST_STRIPE_BYTES, length // 4), 2 * length // MAX_STRIPES)
    return view.unit_bytes << max(0, (size // view.unit_bytes).bit_length() - 1)


def duties(view: View, plan: StripePlan, me: str) -> tuple[Duty, ...]:
    """For one of the plan's receivers or guests, in the sum of one slot."""
    found, size = layout(view, plan), stripe_bytes(view, plan)
    length = plan.offer_bytes or plan.length
    roles = found.cells, found.roots, found.via, found.contributors
    return _duties(*roles, length, size, me, is_deposited=bool(plan.offer_bytes))


def earlier_duties(
    view: View, plan: StripePlan, me: str
) -> tuple[tuple[int, tuple[Duty, ...]], ...]:
    """As `Exchange` has them."""
    return tuple((deal.stop, duties(view, plan.dealt(deal), me)) for deal in plan.earlier)


def routes(view: View, plan: StripePlan, me: str) -> Routes:
    own = duties(view, plan, me)
    earlier = tuple((stop, _takers(view, each)) for stop, each in earlier_duties(view, plan, me))
    is_owner = me in owners(view, plan)
    return Routes(plan.offer_bytes, own[0].stop, _takers(view, own), is_owner, earlier)


def _takers(view: View, own: Sequence[Duty]) -> dict[Member, tuple[int, ...]]:
    """A member deposits the stripes to which it adds nothing."""
    taken = dict[str, list[int]]()
    for stripe, duty in enumerate(own):
        if duty.parent in view.members and not duty.feeders:
            taken.setdefault(duty.parent, []).append(stripe)
    most_first = sorted(taken, key=lambda name: -len(taken[name]))
    return {view.members[name]: tuple(taken[name]) for name in most_first}


def owners(view: View, plan: StripePlan) -> Mapping[str, int]:
    """Returns the owners under any of the plan's deals, each with its latest share."""
    found = layout(view, plan).owners
    for deal in reversed(plan.earlier):
        found = {**layout(view, plan.dealt(deal)).owners, **found}
    return found


def layout(view: View, plan: StripePlan) -> StripeLayout:
    """Raises `ProtocolError` unless the plan has everybody in one cell that has an owner."""
    ways = plan.remote, (*plan.via.items(),)
    roles = _Roles(plan.leader, plan.receivers, plan.contributors, plan.shares, plan.cells, *ways)
    return _layout(roles, view.slots, (*view.trees.items(),), (*plan.guests.items(),))


@functools.lru_cache(maxsize=4 * MAX_DEALS)
def _layout(
    plan: _Roles,
    slots: tuple[str, ...],
    trees: _Trees,
    guests: tuple[tuple[str, str], ...],
) -> StripeLayout:
    receivers, given = _names_in(slots, plan.receivers), zip(slots, plan.shares, strict=False)
    everyone = dict.fromkeys((*receivers, *dict(guests)))
    owning = {name: share for name, share in given if share}
    if plan.cells and owning:
        present = {*receivers}
        listed = [cells.attended(each, owning, present) for each in cells.decode(plan.cells, slots)]
        found = cells.add(listed, {name: region for name, region in guests if name not in present})
    else:
        owning = owning or {plan.leader: 1}
        regions = {name: region for region, names in trees for name in names} | dict(guests)
        found = cells.deal(owning, [*everyone], regions)
    found = _without_strangers(found, plan.remote, trees, dict(plan.via))
    members = [name for cell in found for name in cell.members]
    if sorted(members) != sorted(everyone) or not all(any(cell.seats) for cell in found):
        raise ProtocolError("a plan's cells do not match its members")
    contributors = frozenset(_names_in(slots, plan.contributors))
    homes = {name: cell for cell in found for name in cell.members}
    roots = tuple(cell for cell in found if cell.region not in plan.remote) or found
    present, relayed = {cell.region for cell in found}, {region for region, _ in plan.via}
    unrooted = present - {cell.region for cell in roots}
    via = tuple((a, b) for a, b in plan.via if a in unrooted and b in present - relayed)
    return StripeLayout(found, owning, contributors, homes, roots, via)


def _without_strangers(
    every_cell: tuple[Cell, ...], remote: Collection[str], trees: _Trees, via: Mapping[str, str]
) -> tuple[Cell, ...]:
    """Members with no owner in their own region send to the regions that everybody reaches, or to
    the one that relays for theirs."""
    if not remote or all(cell.region in remote for cell in every_cell):
        return every_cell
    regions = {name: region for region, names in trees for name in names}
    relaying = {cell.region for cell in every_cell}.intersection(via.values())
    kept, strangers, relayed = list[Cell](), dict[str, str](), dict[str, str]()
    for cell in every_cell:
        foreign = [name for name in cell.others if regions.get(name) != cell.region]
        relayed |= {
            n: via[regions.get(n, "")] for n in foreign if via.get(regions.get(n, "")) in relaying
        }
        strangers |= {name: "" for name in foreign if cell.region in remote and name not in relayed}
        own = tuple(name for name in cell.others if name not in strangers and name not in relayed)
        kept.append(cell._replace(others=own))
    hubs = [cell for cell in kept if cell.region not in remote]
    rest = (cell for cell in kept if cell.region in remote)
    return cells.add((*cells.add(hubs, strangers), *rest), relayed)


class _CellTree(NamedTuple):
    """How one stripe climbs through the cells."""

    regions: Mapping[str, Sequence[Cell]]
    heads: Mapping[str, Cell]
    root: Cell
    via: Mapping[str, str]

    def above(self, cell: Cell) -> Cell:
        if (head := self.heads[cell.region]) is not cell:
            return head
        return self.heads[self.via[cell.region]] if cell.region in self.via else self.root

    def below(self, cell: Cell) -> list[Cell]:
        if self.heads[cell.region] is not cell:
            return []
        far = (h for h in self.heads.values() if h is not self.root and self.above(h) is cell)
        return [*far, *(each for each in self.regions[cell.region] if each is not cell)]


@functools.lru_cache(maxsize=16)
def _duties(
    every_cell: tuple[Cell, ...],
    roots: tuple[Cell, ...],
    via: tuple[tuple[str, str], ...],
    contributors: frozenset[str],
    length: int,
    size: int,
    me: str,
    is_deposited: bool,
) -> tuple[Duty, ...]:
    home = next(cell for cell in every_cell if me in cell.seats or me in cell.others)
    cell_peers = tuple(name for name in home.members if name != me)
    bounds = tuple(itertools.accumulate(sum(cell.shares) for cell in roots))
    regions: dict[str, list[Cell]] = {}
    for cell in every_cell:
        regions.setdefault(cell.region, []).append(cell)
    givers = {cell: contributors.intersection(cell.members) for cell in every_cell}
    found = []
    for number, start in enumerate(range(0, length, size)):
        place, root_turn, head_turn = ((0.5 + number * each) % 1 for each in _SCATTER)
        parent: str | None = home.owner(place)
        followers: tuple[str, ...] = ()
        adders: set[str] = set()
        if parent == me:
            root = roots[bisect.bisect(bounds, root_turn * bounds[-1])]
            heads = {region: own[int(head_turn * len(own))] for region, own in regions.items()}
            heads[root.region] = root
            tree = _CellTree(regions, heads, root, dict(via))
            parent, below = (
                None if home is root else tree.above(home).owner(place),
                tree.below(home),
            )
            followers = (*(cell.owner(place) for cell in below), *cell_peers)
            for cell in below if is_deposited else ():
                lower = (c.owner(place) for c in tree.below(cell))
                if not (givers[cell] <= {cell.owner(place)} and contributors.isdisjoint(lower)):
                    adders.add(cell.owner(place))
        feeders = tuple(name for name in followers if name in contributors)
        depositors = tuple(name for name in feeders if is_deposited and name not in adders)
        found.append(Duty(start, min(start + size, length), parent, feeders, followers, depositors))
    return tuple(found)


class Ship(NamedTuple):
    stripe: int
    to: str
    own: bool = False
    """It comes from this member's gradient, and not from its copy of the update."""


class Circuit:
    """What one member sends and adds next. A stripe of its update holds a sum, then the total."""

    def __init__(self, duties: Sequence[Duty], contributes: bool, in_place: bool = False) -> None:
        """It `contributes` if its values have yet to travel. With `in_place`, what a feeder sends
        is added as it lands."""
        self._duties, self._in_place = duties, in_place
        self._awaited = [{*duty.feeders} for duty in duties]
        self._whole = [False] * len(duties)
        self._terms = Counter(name for duty in duties for name in duty.feeders)
        self._totals = Counter(duty.parent for duty in duties if duty.parent)
        self.whole_stripes = 0
        """So many of the first hold their totals."""
        self._ships: list[Ship] = []
        self._sums: list[int] = []
        self._summed: set[int] = set()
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

    @property
    def awaited(self) -> Awaited:
        return Awaited(tuple(+self._terms), tuple(+self._totals))

    def landed(self, stripe: int, sender: str) -> None:
        if self._whole[stripe]:
            return
        if sender == self._duties[stripe].parent:
            self._totals[sender] -= 1
            self._spread(stripe)
        elif sender in (awaited := self._awaited[stripe]):
            awaited.remove(sender)
            self._terms[sender] -= 1
            if not awaited:
                (self.summed if self._in_place else self._sums.append)(stripe)

    def is_fed(self, stripe: int) -> bool:
        return not self._awaited[stripe]

    def summed(self, stripe: int) -> None:
        self._summed.add(stripe)
        if parent := self._duties[stripe].parent:
            self._ships.append(Ship(stripe, parent))
        else:
            self._spread(stripe)

    def follow(self, duties: Sequence[Duty]) -> None:
        """Takes their followers. Its feeders stay as they were."""
        for stripe, (old, new) in enumerate(zip(self._duties, duties, strict=True)):
            if self._whole[stripe]:
                self._ships += (Ship(stripe, n) for n in new.followers if n not in old.followers)
        self._duties = duties

    def send_again(self, name: str) -> None:
        """All that this member has made for that one, and that one may not have got."""
        self._ships = [each for each in self._ships if each.to != name]
        for stripe, duty in enumerate(self._duties):
            is_due = name == duty.parent and stripe in self._summed and not self._whole[stripe]
            if is_due or (self._whole[stripe] and name in duty.followers):
                self._ships.append(Ship(stripe, name))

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
