"""The cells of a sum in stripes: how members are assigned to them, and how a plan encodes them.

A cell is a few owners in one region, with the other members that send to them. Each owner fills a
slot, called a seat, whose share says how many of the stripes it sums. New connections start slowly,
so members stay in their cells. An owner that goes leaves its seat vacant, and the rest of its cell
take its stripes. See journal/stripes-at-scale.md.
"""

from __future__ import annotations

import bisect
import functools
import itertools
import struct
import zlib
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from swarmfill.errors import ProtocolError
from swarmfill.group.messages import CellPlan

MAX_SEATS = 16
"""The most owners in a cell. It bounds the number of peers that a member has streams to."""
COLUMNS = 64
"""The most seats in a cell. An owner may have several."""
_GONE = 0xFFFF
"""In place of the rank of a member that has none any more."""


class Cell(NamedTuple):
    region: str
    seats: tuple[str, ...]
    """An empty name stands for a vacant seat."""
    shares: bytes
    others: tuple[str, ...]

    @property
    def members(self) -> tuple[str, ...]:
        return *dict.fromkeys(filter(None, self.seats)), *self.others

    @property
    def owners(self) -> dict[str, int]:
        """With the sum of each one's shares."""
        found: dict[str, int] = {}
        for name, share in zip(self.seats, self.shares, strict=True):
            found[name] = found.get(name, 0) + share
        found.pop("", None)
        return found

    def owner(self, place: float) -> str:
        """The owner of the stripe at this place, which runs from 0 to 1.

        Cells agree on the place, so an owner meets only one or two owners of each other cell.
        A vacant seat's range is divided among the other seats, in proportion to their shares.
        """
        shares = self.shares
        while True:
            bounds = _running_totals(shares)
            seat = bisect.bisect(bounds, point := min(place, 1 - 1e-9) * bounds[-1])
            if self.seats[seat]:
                return self.seats[seat]
            place = (point - bounds[seat] + shares[seat]) / shares[seat]
            shares = shares[:seat] + b"\0" + shares[seat + 1 :]


@functools.lru_cache(maxsize=1024)
def _running_totals(shares: bytes) -> tuple[int, ...]:
    return tuple(itertools.accumulate(shares))


def deal(
    shares: Mapping[str, int],
    everyone: Sequence[str],
    regions: Mapping[str, str],
    before: Sequence[Cell] = (),
) -> tuple[Cell, ...]:
    """Cells of equal sizes within each region. As few members as that allows leave their cells.

    Members with no region, or with no owner in theirs, are spread over all cells.
    """
    cells: list[Cell] = []
    earlier: list[tuple[str, ...]] = []
    for region in sorted({regions.get(name, "") for name in shares}):
        owners = [name for name in shares if regions.get(name, "") == region]
        others = [name for name in everyone if name not in shares and regions.get(name) == region]
        count = -(-len(owners) // MAX_SEATS)
        local = [cell.members for cell in before if cell.region == region]
        local = [*local, *[()] * count][:count]
        earlier += local
        for seats, rest in zip(_divide(owners, local), _divide(others, local), strict=True):
            cells.append(Cell(region, seats, bytes(shares[name] for name in seats), rest))
    placed = {name for cell in cells for name in cell.members}
    homeless = _divide([name for name in everyone if name not in placed], earlier)
    return tuple(
        cell._replace(others=cell.others + more) for cell, more in zip(cells, homeless, strict=True)
    )


def _divide(names: Sequence[str], before: Sequence[Sequence[str]]) -> list[tuple[str, ...]]:
    """As many groups as `before`, whose sizes differ by at most one."""
    wanted, (size, larger) = {*names}, divmod(len(names), len(before))
    groups = [[name for name in group if name in wanted] for group in before]
    fullest_first = sorted(groups, key=len, reverse=True)
    for place, group in enumerate(fullest_first):
        del group[size + 1 if place < larger else size :]
    staying = {name for group in groups for name in group}
    for name in names:
        if name not in staying:
            min(groups, key=len).append(name)
    return [*map(tuple, groups)]


def add(cells: Sequence[Cell], regions: Mapping[str, str]) -> tuple[Cell, ...]:
    """With these newcomers, who own nothing. A cell is chosen by the name, so a guest stays in its
    cell when it gets a rank."""
    grown = [*cells]
    for name, region in regions.items():
        near = [n for n, cell in enumerate(cells) if cell.region == region] or range(len(cells))
        place = near[zlib.crc32(name.encode()) % len(near)]
        grown[place] = grown[place]._replace(others=(*grown[place].others, name))
    return tuple(grown)


def follow(
    cells: Sequence[Cell], slots: Sequence[str], trees: Mapping[str, Sequence[str]]
) -> tuple[Cell, ...]:
    """Those who have lost their ranks leave their cells, and those who have got one enter."""
    ranked, regions = {*slots}, {name: region for region in trees for name in trees[region]}
    staying = [
        cell._replace(
            seats=tuple(name if name in ranked else "" for name in cell.seats),
            others=tuple(name for name in cell.others if name in ranked),
        )
        for cell in cells
    ]
    placed = {name for cell in staying for name in cell.members}
    new = {name: regions.get(name, "") for name in slots if name not in placed}
    return add(staying, new) if staying else ()


def move_on(
    cells: Sequence[Cell], name: str, trees: Mapping[str, Sequence[str]]
) -> tuple[Cell, ...]:
    """A member that sends to another region's owners goes to those of the next region."""
    home = next((cell for cell in cells if name in cell.others), None)
    if home is None or name in trees.get(home.region, ()):
        return tuple(cells)
    regions = [*dict.fromkeys(cell.region for cell in cells)]
    left = home._replace(others=tuple(each for each in home.others if each != name))
    following = regions[(regions.index(home.region) + 1) % len(regions)]
    return add([left if cell is home else cell for cell in cells], {name: following})


def attended(cell: Cell, owners: Collection[str], receivers: Collection[str]) -> Cell:
    """The cell in one sum. Whoever has a seat but owns nothing this time only receives."""
    seats = tuple(name if name in owners else "" for name in cell.seats)
    others = tuple(name for name in cell.members if name in receivers and name not in owners)
    return cell._replace(seats=seats, others=others)


def encode(cells: Iterable[Cell], slots: Sequence[str]) -> tuple[CellPlan, ...]:
    rank = {name: rank for rank, name in enumerate(slots)}

    def ranks(names: Sequence[str]) -> bytes:
        return struct.pack(f"<{len(names)}H", *(rank.get(name, _GONE) for name in names))

    return tuple(CellPlan(c.region, ranks(c.seats), c.shares, ranks(c.others)) for c in cells)


def decode(plans: Iterable[CellPlan], slots: Sequence[str]) -> tuple[Cell, ...]:
    """Raises `ProtocolError` if a cell is malformed."""

    def names(packed: bytes) -> tuple[str, ...]:
        try:
            ranks = struct.unpack(f"<{len(packed) // 2}H", packed)
            return tuple("" if rank == _GONE else slots[rank] for rank in ranks)
        except (struct.error, IndexError):
            raise ProtocolError("a plan's cell names a rank that nobody has") from None

    cells = tuple(Cell(c.region, names(c.seats), c.shares, names(c.others)) for c in plans)
    if not all(len(c.seats) == len(c.shares) <= COLUMNS and all(c.shares) for c in cells):
        raise ProtocolError("a plan's cell has impossible shares")
    if any(len(cell.owners) > MAX_SEATS for cell in cells):
        raise ProtocolError("a plan's cell has too many owners")
    return cells
