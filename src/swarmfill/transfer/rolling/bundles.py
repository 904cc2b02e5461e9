"""Cuts a state into bundles: one part, or several small ones that travel and are hashed as one."""

from __future__ import annotations

import functools
import itertools
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec
import xxhash

from swarmfill import _native
from swarmfill.state import collector
from swarmfill.state.layout import Tensor
from swarmfill.state.parts import Parts
from swarmfill.transfer import blocks
from swarmfill.transfer.blocks import BLOCK_BYTES, HASH_BYTES, INDEX_BYTES

COMMON = 0
"""The bundle of the tensors that no part claims. Its root also covers the plain values."""
MAX_COMMON_BYTES = 16 << 20
MAX_BUNDLES = 4098
LEAST_ROLLED_BYTES = 128 << 20
"""A smaller state is bound by round trips, and two copies of it cost little."""
_BUNDLE_BYTES = 1 << 20
_PADDING = memoryview(bytes(BLOCK_BYTES))


def worth_rolling(state_bytes: int, budget_bytes: int | None) -> bool:
    return state_bytes >= LEAST_ROLLED_BYTES or state_bytes > (budget_bytes or state_bytes)


class Bundle(NamedTuple):
    parts: tuple[str, ...]
    tensors: tuple[int, ...]
    """Their places in the description."""
    nbytes: int


class Division:
    """The same layout and parts give the same bundles, and the same `digest`, everywhere."""

    @collector.paused()
    def __init__(self, tensors: tuple[Tensor, ...], parts: Parts) -> None:
        self.tensors = tensors
        owners = [parts.of(tensor.name) for tensor in tensors]
        sizes: dict[str | None, int] = dict.fromkeys((*parts.names, None), 0)
        for owner, tensor in zip(owners, tensors, strict=True):
            sizes[owner] += tensor.nbytes
        self.nbytes = sum(sizes.values())
        least = max(min(_BUNDLE_BYTES, self.nbytes // 64), 2 * self.nbytes // (MAX_BUNDLES - 2), 1)
        # A part with no bytes has nothing to wait for.
        groups = [[name for name in parts.names if not sizes[name]]]
        groups += _grouped(filter(sizes.get, parts.names), sizes, least)
        places: list[list[int]] = [[] for _ in groups]
        homes = {name: own for group, own in zip(groups, places, strict=True) for name in group}
        for place, owner in enumerate(owners):
            (places[COMMON] if owner is None else homes[owner]).append(place)
        self.bundles = [
            Bundle(tuple(group), tuple(own), sum([tensors[at].nbytes for at in own]))
            for group, own in zip(groups, places, strict=True)
        ]
        self.digest = xxhash.xxh3_128_digest(msgspec.msgpack.encode((tensors, self.bundles)))

    @property
    def obstacle(self) -> str:
        """Why it cannot be rolled, if it cannot."""
        if (size := self.bundles[COMMON].nbytes) > MAX_COMMON_BYTES:
            return f"{size:,} bytes of arrays are in no part, and the most is {MAX_COMMON_BYTES:,}"
        return ""

    def window(
        self, buffers: Sequence[memoryview], bundle: int, start: int, stop: int
    ) -> list[memoryview]:
        """The buffers of a range of one bundle's bytes."""
        own = [buffers[at] for at in self.bundles[bundle].tensors]
        if (start, stop) == (0, self.bundles[bundle].nbytes):
            return own
        edges = itertools.pairwise(itertools.accumulate((each.nbytes for each in own), initial=0))
        return [
            buffer.cast("B")[max(start - first, 0) : stop - first]
            for buffer, (first, last) in zip(own, edges, strict=True)
            if first < stop and start < last and first < last
        ]


divided = functools.lru_cache(1)(Division)
"""A joiner divides its own layout while it waits, the group's, and then as a donor its own."""


class Hashing:
    """The roots of some bundles, from the arrays as they are now."""

    def __init__(
        self, division: Division, buffers: Sequence[memoryview], values: bytes, of: Iterable[int]
    ) -> None:
        self._salt = xxhash.xxh3_128_digest(division.digest + values)
        self._spans: dict[int, tuple[int, int]] = {}
        padded, count = list[memoryview](), 0
        for bundle in of:
            size = division.bundles[bundle].nbytes
            padded += [*division.window(buffers, bundle, 0, size), _PADDING[: -size % BLOCK_BYTES]]
            self._spans[bundle] = (count, count := count + blocks.block_count(size))
        self._index = bytearray(count * INDEX_BYTES)
        self._threads = blocks.thread_count(count * BLOCK_BYTES)
        self.freeze = _native.Freeze(_native.Memory(padded), self._index, bytearray(), ())

    def run(self) -> dict[int, bytes] | None:
        """None if its `freeze` was cancelled."""
        if not self.freeze.run(self._threads):
            return None
        hashes = memoryview(self._index)
        return {
            bundle: blocks.root(
                self._salt * (bundle == COMMON), hashes[start * HASH_BYTES : stop * HASH_BYTES]
            )
            for bundle, (start, stop) in self._spans.items()
        }


def _grouped(
    names: Iterable[str], sizes: Mapping[str | None, int], least_bytes: int
) -> Iterator[list[str]]:
    small, small_bytes = list[str](), 0
    for name in names:
        if sizes[name] >= least_bytes:
            yield [name]
            continue
        small.append(name)
        if (small_bytes := small_bytes + sizes[name]) >= least_bytes:
            yield small
            small, small_bytes = [], 0
    if small:
        yield small
