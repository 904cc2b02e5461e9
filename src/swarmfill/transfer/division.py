"""Cuts a state into part groups, each of one step, and those into equal shards.

A part group is one part, or several small ones that fill a shard. A state that is taken whole, as
an opaque one or a checkpoint is, has one part group.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import msgspec
import xxhash

from swarmfill.bulk import blocks
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.state import collector
from swarmfill.state.layout import Capture, Tensor, memo_of
from swarmfill.state.parts import Parts
from swarmfill.state.store import Range, Store

COMMON = 0
"""The part group of the tensors that no part claims. It comes with the description, and not in
shards. Its root also covers the layout and the plain values."""
WHOLE = 1
"""The one part group of a state that is taken whole."""
MAX_COMMON_BYTES = 16 << 20
_SHARD_COST_BYTES = 2048
"""A shard's fixed overhead, in bytes.

Small shards cost more Python, and large ones leave a longer tail. The sum is least at the square
root of this times the state's size.
"""
_MOST_SHARDS = 8192


def shard_bytes(state_bytes: int) -> int:
    size = max(math.isqrt(state_bytes * _SHARD_COST_BYTES), state_bytes // _MOST_SHARDS, 1)
    return blocks.block_count(size) * BLOCK_BYTES


class Shape:
    """The sizes of a state's part groups and shards, which is all that a pull's decisions need."""

    def __init__(self, layout: bytes, part_group_bytes: Iterable[int]) -> None:
        self.layout, self.part_group_bytes = layout, tuple(part_group_bytes)
        self.nbytes = sum(self.part_group_bytes)
        self.shard_bytes = each = shard_bytes(self.nbytes)
        self.shards = [range(0)]
        """The shard numbers of each part group."""
        self._fitting: dict[int, frozenset[int]] = {}
        self.sizes: list[int] = []
        self.owners: list[int] = []
        """Each shard's size, and its part group."""
        for part_group, size in enumerate(self.part_group_bytes[1:], 1):
            first = len(self.sizes)
            self.sizes += (min(each, size - start) for start in range(0, size, each))
            self.owners += [part_group] * (len(self.sizes) - first)
            self.shards.append(range(first, len(self.sizes)))

    def fitting(self, slots: int) -> frozenset[int]:
        """The part groups that have shards, and no more than a pool of this size holds."""
        if slots not in self._fitting:
            sizes = enumerate(map(len, self.shards))
            self._fitting[slots] = frozenset(n for n, size in sizes if 0 < size <= slots)
        return self._fitting[slots]

    def runs(self, part_groups: Iterable[int]) -> tuple[tuple[int, int], ...]:
        """Returns the shards of these part groups, as `(start, stop)` pairs."""
        return runs_of(shard for part_group in part_groups for shard in self.shards[part_group])


class PartGroup(NamedTuple):
    parts: tuple[str, ...]
    tensors: tuple[int, ...]
    """The tensors' indices in the description."""
    nbytes: int


class Division:
    """A state's part groups. The same tensors and parts give the same ones on every worker."""

    @collector.paused()
    def __init__(self, tensors: tuple[Tensor, ...], parts: Parts | None) -> None:
        self.tensors = tensors
        if parts:
            self.part_groups = _grouped(tensors, parts)
        else:
            everything = tuple(range(len(tensors)))
            self.part_groups = [
                PartGroup((), (), 0),
                PartGroup((), everything, sum(t.nbytes for t in tensors)),
            ]
        layout = xxhash.xxh3_128_digest(msgspec.msgpack.encode((tensors, self.part_groups)))
        self.shape = Shape(layout, (each.nbytes for each in self.part_groups))

    @property
    def obstacle(self) -> str:
        """Why the state cannot be pulled in parts. Empty if it can."""
        if (size := self.part_groups[COMMON].nbytes) > MAX_COMMON_BYTES:
            return f"{size:,} bytes of arrays are in no part, and the most is {MAX_COMMON_BYTES:,}"
        return ""

    def touched(self, parts: Iterable[str] | None) -> frozenset[int] | None:
        """The part groups that an update of these parts writes, including the common one."""
        return None if parts is None else frozenset((COMMON, *map(self._homes.__getitem__, parts)))

    @functools.cached_property
    def _homes(self) -> dict[str, int]:
        return {
            name: at for at, part_group in enumerate(self.part_groups) for name in part_group.parts
        }

    def whole(self, part_group: int) -> Range:
        return Range(self.part_groups[part_group].tensors, 0, self.part_groups[part_group].nbytes)

    def shard(self, number: int) -> Range:
        shape = self.shape
        part_group = shape.owners[number]
        start = (number - shape.shards[part_group].start) * shape.shard_bytes
        return Range(self.part_groups[part_group].tensors, start, shape.sizes[number])


divided = functools.lru_cache(2)(Division)
"""A cached `Division`, since one join divides the same tensors up to three times."""


class Hashing:
    """The roots of some part groups, from the arrays as they are now."""

    def __init__(self, division: Division, store: Store, values: bytes, of: Iterable[int]) -> None:
        self._salt = xxhash.xxh3_128_digest(division.shape.layout + values)
        self._of = list(of)
        ranges = list(map(division.whole, self._of))
        self._threads = blocks.thread_count(sum(each.size for each in ranges))
        self.scan = store.scan(ranges)

    def run(self) -> dict[int, bytes]:
        """Returns each part group's root, or nothing if `scan` was cancelled."""
        return {
            part_group: self.root(part_group, hashes)
            for part_group, hashes in self.hashes().items()
        }

    def hashes(self) -> dict[int, bytes]:
        """Returns each part group's block hashes. Call either this or `run`."""
        return dict(zip(self._of, self.scan.run(self._threads) or (), strict=False))

    def root(self, part_group: int, hashes: bytes) -> bytes:
        return xxhash.xxh3_128_digest(self._salt * (part_group == COMMON) + hashes)


def whole_root(roots: Mapping[int, bytes]) -> bytes:
    return xxhash.xxh3_128_digest(roots[COMMON] + roots[WHOLE])


def root_of(capture: Capture) -> bytes:
    """The root of one step taken whole, so that it is the same whatever parts a worker declares."""
    return whole_root(whole_hashing(capture).run())


def whole_hashing(capture: Capture) -> Hashing:
    from swarmfill.transfer.store import store_of  # It imports numpy, which a sidecar does without.

    description, memo = capture.describe(), memo_of(capture)
    if "whole" not in memo:  # To join many small buffers takes longer than to hash them.
        memo["whole"] = divided(description.tensors, None), store_of(capture)
    division, store = memo["whole"]
    return Hashing(division, store, description.values, (COMMON, WHOLE))


def _grouped(tensors: tuple[Tensor, ...], parts: Parts) -> list[PartGroup]:
    owners = [parts.of(tensor.name) for tensor in tensors]
    sizes: dict[str | None, int] = dict.fromkeys((*parts.names, None), 0)
    for owner, tensor in zip(owners, tensors, strict=True):
        sizes[owner] += tensor.nbytes
    # A part with no bytes has nothing to wait for.
    groups = [[name for name in parts.names if not sizes[name]]]
    for apart in (True, False):
        names = (name for name in parts.names if sizes[name] and (name in parts.apart) == apart)
        groups += _packed(names, sizes, 0 if apart else shard_bytes(sum(sizes.values())))
    places: list[list[int]] = [[] for _ in groups]
    homes = {name: own for group, own in zip(groups, places, strict=True) for name in group}
    for place, owner in enumerate(owners):
        (places[COMMON] if owner is None else homes[owner]).append(place)
    return [
        PartGroup(tuple(group), tuple(own), sum([tensors[at].nbytes for at in own]))
        for group, own in zip(groups, places, strict=True)
    ]


def _packed(
    names: Iterable[str], sizes: Mapping[str | None, int], most: int
) -> Iterator[list[str]]:
    small, small_bytes = list[str](), 0
    for name in names:
        if sizes[name] > most // 2:
            yield [name]
            continue
        if small_bytes + sizes[name] > most:
            yield small
            small, small_bytes = [], 0
        small.append(name)
        small_bytes += sizes[name]
    if small:
        yield small


def runs_of(shards: Iterable[int]) -> tuple[tuple[int, int], ...]:
    """Compresses shard numbers into `(start, stop)` pairs."""
    groups = itertools.groupby(enumerate(sorted(shards)), lambda pair: pair[1] - pair[0])
    return tuple((run[0][1], run[-1][1] + 1) for _, group in groups if (run := list(group)))


def shards_of(runs: Iterable[tuple[int, int]]) -> frozenset[int]:
    return frozenset(itertools.chain.from_iterable(itertools.starmap(range, runs)))
