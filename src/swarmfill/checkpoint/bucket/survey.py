"""Notes which tensors hold NaN or infinity as their blocks pass, so that none is read back.

Blocks come in any order, and may come again with other bytes. A tensor may begin at any offset,
so a number may lie across two blocks.
"""

from __future__ import annotations

import itertools
from collections.abc import Sequence

import numpy as np

from swarmfill.bulk.blocks import BLOCK_BYTES, block_count
from swarmfill.checkpoint.finite import Worst, float_bytes, worst
from swarmfill.state.layout import Tensor
from swarmfill.state.store import Cutter, Range

_WIDEST_BYTES = 32
Finding = tuple[Worst, Worst]
"""The worst value with minus infinity, and without it."""


class BucketSurvey:
    def __init__(self, tensors: Sequence[Tensor]) -> None:
        sizes = [each.nbytes for each in tensors]
        self._tensors, self._places, self._cutter = tensors, range(len(tensors)), Cutter(sizes)
        self._starts = list(itertools.accumulate(sizes, initial=0))
        self._found: dict[int, list[tuple[int, Finding]]] = {}
        """For each block that has any, by the tensor's place."""
        self._seams = np.zeros((block_count(sum(sizes)) + 1, 2 * _WIDEST_BYTES), np.uint8)
        """The bytes on both sides of each block's start."""

    def note(self, start: int, data: memoryview) -> None:
        """Takes whole blocks of the state's byte stream."""
        for block, at in enumerate(range(0, len(data), BLOCK_BYTES), start // BLOCK_BYTES):
            self._found.pop(block, None)
            head = data[at : at + _WIDEST_BYTES]
            tail = data[at + BLOCK_BYTES - _WIDEST_BYTES : at + BLOCK_BYTES]
            self._seams[block, _WIDEST_BYTES : _WIDEST_BYTES + len(head)] = head
            self._seams[block + 1, : len(tail)] = tail

        def finding(place: int, low: int, high: int) -> Finding:
            dtype = self._tensors[place].dtype
            low += (self._starts[place] - low) % float_bytes(dtype)
            return _finding(dtype, data[low - start : high - start])

        for place, inner, size in self._cutter.pieces(Range(self._places, start, len(data))):
            low = self._starts[place] + inner
            if float_bytes(self._tensors[place].dtype) and any(finding(place, low, low + size)):
                for at in range(low - low % BLOCK_BYTES, low + size, BLOCK_BYTES):
                    if any(own := finding(place, max(at, low), min(at + BLOCK_BYTES, low + size))):
                        self._found.setdefault(at // BLOCK_BYTES, []).append((place, own))

    def not_finite(self) -> dict[str, Finding]:
        across = ((place, self._across_blocks(place)) for place in self._places)
        result: dict[str, Finding] = {}
        for place, (plain, masked) in itertools.chain(across, *self._found.values()):
            if plain:
                before = result.get(name := self._tensors[place].name, (plain, masked))
                result[name] = max(plain, before[0]), max(masked, before[1])
        return result

    def _across_blocks(self, place: int) -> Finding:
        dtype, (start, stop) = self._tensors[place].dtype, self._starts[place : place + 2]
        if not (width := float_bytes(dtype)) or not start % width:
            return Worst.FINITE, Worst.FINITE
        seams = self._seams[start // BLOCK_BYTES + 1 : block_count(stop)]
        first = _WIDEST_BYTES - -start % width
        return _finding(dtype, memoryview(seams[:, first : first + width].tobytes()))


def _finding(dtype: str, data: memoryview) -> Finding:
    found = worst(dtype, data)
    return found, worst(dtype, data, masks=True) if found is Worst.INFINITE else found
