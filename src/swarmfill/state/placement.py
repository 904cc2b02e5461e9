"""How arrays lie in memory: their strides, their alignment, and which of them overlap.

The byte stream and the digest know only values. But the bits of a sum or a product can depend on
strides and alignment, and a write to one array changes those that overlap it. So a donor says how
its arrays lie, beside its seeded state, and a joiner's are made to lie alike.
"""

from __future__ import annotations

import functools
import itertools
import operator
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
import numpy as np
import xxhash

from swarmfill.errors import LayoutMismatch, ProtocolError
from swarmfill.state.layout import Count, Tensor

Strides = tuple[int, ...]


class Place(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where one array lies. Most have no place: they are alone, aligned and in the usual order."""

    home: str
    """The same for all arrays that overlap: the name of the lowest."""
    offset_bytes: Count
    """Of its lowest byte, from an aligned address at or just below its home's."""
    extent_bytes: Count
    strides: Strides | None
    """None for the usual ones."""
    skew_bytes: Count
    """How far it is from the alignment that its arithmetic would like."""


Places = Mapping[str, Place]


class Placement(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    origin: bytes
    """The `fingerprint` of the state that the run began with. A worker that began with the same
    runs the same program, so whatever differs now is the work of `apply`, and it can follow."""
    places: dict[str, Place]
    sharing: bytes = b""
    """A tree's `Sharing`, encoded. Older checkpoints have none."""
    locked: tuple[str, ...] = ()
    """The arrays that were read-only as the run began, and that `apply` has never replaced."""

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self, order="deterministic")

    @staticmethod
    def decode(data: bytes) -> Placement:
        try:
            return msgspec.msgpack.decode(data, type=Placement)
        except (msgspec.DecodeError, TypeError) as error:
            raise ProtocolError(f"malformed placement: {error}") from None


def fingerprint(tensors: Iterable[Tensor], places: Places) -> bytes:
    ordered = sorted(tensors, key=operator.attrgetter("name"))
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode((ordered, sorted(places.items()))))


def arrangement(places: Places) -> bytes:
    """A hash of what a load reproduces: strides, skews and overlaps, but no block's address."""
    rows = []
    for members in _homes(places).values():
        first, low = min(members), min(places[name].offset_bytes for name in members)
        for name in members:
            place = places[name]
            if len(members) > 1 or place.strides or place.skew_bytes:
                rows.append(
                    (name, first, place.offset_bytes - low, place.strides, place.skew_bytes)
                )
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode(sorted(rows)))


def renamed(places: Places, rename: Callable[[str], str]) -> dict[str, Place]:
    replace = msgspec.structs.replace
    return {rename(name): replace(each, home=rename(each.home)) for name, each in places.items()}


@functools.lru_cache(4096)
def c_strides(shape: tuple[int, ...], itemsize: int = 1) -> Strides:
    return tuple(itertools.accumulate(shape[::-1], operator.mul, initial=itemsize))[-2::-1]


def survey(
    names: Sequence[str],
    lows: Sequence[int],
    extents: Sequence[int],
    unusual: Mapping[int, Strides | None],
    skew: Callable[[int], int],
    alignment_bytes: int,
) -> dict[str, Place]:
    """The places of the arrays that overlap another, or whose positions are in `unusual`.

    `lows` are their lowest addresses. A new block of memory begins at `alignment_bytes`.
    """
    homes = {at: at for at in unusual}
    for members in _overlapping(np.array(lows, np.int64), np.array(extents, np.int64)):
        homes |= dict.fromkeys(members, min(members, key=lambda at: (lows[at], names[at])))
    places = {}
    for at, home in homes.items():
        offset = lows[at] - lows[home] + lows[home] % alignment_bytes
        places[names[at]] = Place(names[home], offset, extents[at], unusual.get(at), skew(at))
    return places


@dataclass
class PlacementPlan:
    """How to get from our places to the group's, keeping as many of our arrays as can be."""

    moved: set[str] = field(default_factory=set)
    """Arrays that we hold, and that must give way to new ones."""
    within: dict[str, tuple[str, int]] = field(default_factory=dict)
    """New arrays that are views of one that we keep: its name, and bytes from its lowest."""
    blocks: dict[str, int] = field(default_factory=dict)
    """The size of each home that has to be allocated. The other new arrays lie in those."""


def plan(
    ours: Places, theirs: Places, held: Collection[str], fixed: Collection[str] = ()
) -> PlacementPlan:
    """`held` have the group's shape and type here, and the earlier are the sooner kept.

    The `fixed` among them cannot be replaced, so they may lie otherwise if they overlap nothing.
    """
    result = PlacementPlan()
    if not ours and not theirs:
        return result
    own_homes, homes = _homes(ours), _homes(theirs)
    anchors: dict[str, tuple[str, int]] = {}  # For a home of theirs: ours, and the shift to it.
    claimed: set[str] = set()
    for name in sorted((n for n in held if n in ours or n in theirs), key=lambda n: n not in fixed):
        own, other = (side.get(name) or Place(name, 0, 0, None, 0) for side in (ours, theirs))
        alone = len(homes.get(other.home, ())) <= 1
        shift = own.offset_bytes - other.offset_bytes
        fits = (own.strides == other.strides or alone) if name in fixed else _alike(own, other)
        if fits and other.home not in anchors and own.home not in claimed:
            anchors[other.home] = own.home, shift
            claimed.add(own.home)
        if not fits or anchors.get(other.home) != (own.home, shift):
            result.moved.add(name)
    for home, members in homes.items():
        kept = {name: theirs[name] for name in members if name in held and name not in result.moved}
        views = {name: _covering(theirs[name], kept) for name in members if name not in kept}
        if all(views.values()):
            result.within |= {name: view for name, view in views.items() if view}
        else:
            result.moved |= kept.keys()
            result.blocks[home] = max(_end(theirs[name]) for name in members)
    for name in sorted(name for name in result.moved if name in fixed):
        raise LayoutMismatch(name, _words(name, ours, own_homes), _words(name, theirs, homes))
    return result


def _overlapping(lows: np.ndarray, extents: np.ndarray) -> list[list[int]]:
    """The groups of two or more positions whose ranges of addresses run into one another."""
    order = np.flatnonzero(extents)
    order = order[np.argsort(lows[order])]
    reach = np.maximum.accumulate(lows[order] + extents[order])
    edges = np.flatnonzero(np.r_[True, lows[order][1:] >= reach[:-1], True])
    return [order[edges[at] : edges[at + 1]].tolist() for at in np.flatnonzero(np.diff(edges) > 1)]


def _homes(places: Places) -> dict[str, list[str]]:
    homes: dict[str, list[str]] = {}
    for name, place in places.items():
        homes.setdefault(place.home, []).append(name)
    return homes


def _alike(own: Place, other: Place) -> bool:
    return (own.strides, own.skew_bytes) == (other.strides, other.skew_bytes)


def _end(place: Place) -> int:
    return place.offset_bytes + place.extent_bytes


def _covering(place: Place, kept: Places) -> tuple[str, int] | None:
    for name, outer in kept.items():
        if outer.offset_bytes <= place.offset_bytes and _end(place) <= _end(outer):
            return name, place.offset_bytes - outer.offset_bytes
    return None


def _words(name: str, places: Places, homes: Mapping[str, list[str]]) -> str:
    place = places.get(name)
    others = [each for each in homes[place.home] if each != name] if place else []
    if not place or not others:
        return "in memory of its own"
    strides = f" with strides {list(place.strides)}" if place.strides else ""
    return f"at byte {place.offset_bytes}{strides} of memory that it shares with {min(others)!r}"
