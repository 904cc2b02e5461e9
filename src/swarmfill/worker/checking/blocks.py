"""The hashes of a state's blocks, which show what has changed without a second copy."""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from xxhash import xxh3_128_digest

from swarmfill._native import BLOCK_BYTES
from swarmfill.bulk.blocks import block_count, thread_count
from swarmfill.roots.seals import differing_blocks
from swarmfill.state.layout import Capture, State, Tensor, keeping_seeded
from swarmfill.state.parts import finish
from swarmfill.state.store import Range, Store
from swarmfill.transfer.division import (
    COMMON,
    WHOLE,
    Division,
    Hashing,
    divided,
    whole_hashing,
    whole_root,
)
from swarmfill.transfer.store import store_of


class Blocks(NamedTuple):
    root: bytes
    hashes: dict[int, bytes]
    """Those of each part group's blocks, end to end."""
    common: bytes
    """The root of the layout and the plain values."""
    tensors: tuple[Tensor, ...]

    @property
    def tensors_root(self) -> bytes:
        return xxh3_128_digest(self.hashes[WHOLE])

    def with_values_of(self, now: Blocks) -> Blocks:
        """These tensors with the plain values of `now`. A new layout is no change of values."""
        if self.tensors != now.tensors:
            return self
        root = whole_root({COMMON: now.common, WHOLE: self.tensors_root})
        return self._replace(root=root, common=now.common)

    def without(self, names: Collection[str]) -> Blocks:
        """With hashes that no bytes have in the place of these tensors'."""
        hashes, start = np.frombuffer(self.hashes[WHOLE], "V16").copy(), 0
        for tensor in self.tensors:
            first, start = start // BLOCK_BYTES, start + tensor.nbytes
            if tensor.name in names:
                hashes[first : block_count(start)] = bytes(hashes.itemsize)
        return self._replace(hashes={**self.hashes, WHOLE: hashes.tobytes()}).with_values_of(self)

    def changed_in(self, now: Blocks) -> tuple[str, ...]:
        if self.tensors != now.tensors:
            odd = {*self.tensors} ^ {*now.tensors} or {*now.tensors}
            return tuple(sorted({each.name for each in odd}))
        return tensors_in(self.tensors, differing_blocks(self.hashes[WHOLE], now.hashes[WHOLE]))


def tensors_in(tensors: Sequence[Tensor], blocks: Sequence[int]) -> tuple[str, ...]:
    """The names of those that have bytes in these sorted blocks, if they lie end to end."""
    names, start = [], 0
    for tensor in tensors:
        first, start = bisect.bisect_left(blocks, start // BLOCK_BYTES), start + tensor.nbytes
        if tensor.nbytes and first < len(blocks) and blocks[first] * BLOCK_BYTES < start:
            names.append(tensor.name)
    return tuple(names)


def blocks_of(capture: Capture) -> Blocks:
    hashing = whole_hashing(capture)
    hashes = hashing.hashes()
    roots = {n: hashing.root(n, each) for n, each in hashes.items()}
    return Blocks(whole_root(roots), hashes, roots[COMMON], capture.describe().tensors)


def digests_of(capture: Capture, names: Collection[str]) -> dict[str, bytes]:
    """Of each of these tensors alone, since a block may hold bytes of several."""
    tensors = enumerate(capture.describe().tensors)
    ranges = {t.name: Range([at], 0, t.nbytes) for at, t in tensors if t.name in names and t.nbytes}
    threads = thread_count(sum(each.size for each in ranges.values()))
    hashes = store_of(capture).scan([*ranges.values()]).run(threads) or ()
    return dict(zip(ranges, map(xxh3_128_digest, hashes), strict=True))


def undo_flip(state: State, sealed: Blocks) -> None:
    """Puts the bit back, if the state differs from the `sealed` one in just one."""
    capture = state.capture()
    description, source = capture.describe(), store_of(capture)
    division = divided(description.tensors, None)
    changed = [*itertools.islice(_changed(division, source, sealed), 2)]
    if len(changed) != 1 or not _mend(mended := _read(source, changed[0][0]), changed[0][1]):
        return
    load = state.load(description := keeping_seeded(state)(description))
    target = store_of(load)
    for block, _ in _changed(division, target, sealed):  # A load may bring new, blank arrays.
        data = mended if block == changed[0][0] else _read(source, block)
        target.write([block], [memoryview(data)])
    finish(load, description)


def _changed(division: Division, store: Store, sealed: Blocks) -> Iterator[tuple[Range, bytes]]:
    """Each block that differs, with its sealed hash. None does if their number has changed."""
    hashes = Hashing(division, store, b"", sealed.hashes).hashes()
    if any(len(hashes[part_group]) != len(each) for part_group, each in sealed.hashes.items()):
        return
    for part_group, each in sealed.hashes.items():
        before, whole = np.frombuffer(each, "V16"), division.whole(part_group)
        for block in np.flatnonzero(before != np.frombuffer(hashes[part_group], "V16")).tolist():
            start = block * BLOCK_BYTES
            size = min(BLOCK_BYTES, whole.size - start)
            yield Range(whole.places, start, size), before[block].tobytes()


def _read(store: Store, block: Range) -> bytearray:
    store.scan([block], [memoryview(data := bytearray(block.size))]).run(1)
    return data


def _mend(data: bytearray, wanted: bytes) -> bool:
    """Tries each bit in turn, which takes up to a second or two."""
    for at, byte in enumerate(data):
        for bit in range(8):
            data[at] = byte ^ 1 << bit
            if xxh3_128_digest(data) == wanted:
                return True
        data[at] = byte
    return False
