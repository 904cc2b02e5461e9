"""Cuts a state into bundles: one part, or several small ones that travel and are hashed as one."""

from __future__ import annotations

import itertools
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import xxhash

from swarmfill import _native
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

    def __init__(self, tensors: tuple[Tensor, ...], parts: Parts) -> None:
        self.tensors = tensors
        owned: dict[str | None, list[int]] = {None: []} | {name: [] for name in parts.names}
        for place, tensor in enumerate(tensors):
            owned[parts.of(tensor.name)].append(place)
        each = [
            Bundle(
                () if name is None else (name,), tuple(own), sum(tensors[at].nbytes for at in own)
            )
            for name, own in owned.items()
        ]
        self.nbytes = sum(bundle.nbytes for bundle in each)
        least = max(min(_BUNDLE_BYTES, self.nbytes // 64), 2 * self.nbytes // (MAX_BUNDLES - 2), 1)
        # A part with no bytes has nothing to wait for.
        common = _merged([each[0], *(bundle for bundle in each[1:] if not bundle.nbytes)])
        self.bundles = [common, *_grouped((b for b in each[1:] if b.nbytes), least)]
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


def _grouped(parts: Iterable[Bundle], least_bytes: int) -> Iterator[Bundle]:
    small, small_bytes = list[Bundle](), 0
    for part in parts:
        if part.nbytes >= least_bytes:
            yield part
            continue
        small.append(part)
        if (small_bytes := small_bytes + part.nbytes) >= least_bytes:
            yield _merged(small)
            small, small_bytes = [], 0
    if small:
        yield _merged(small)


def _merged(bundles: Sequence[Bundle]) -> Bundle:
    return Bundle(
        tuple(name for each in bundles for name in each.parts),
        tuple(place for each in bundles for place in each.tensors),
        sum(each.nbytes for each in bundles),
    )
