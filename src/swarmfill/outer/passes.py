"""The native passes of a sync, on arrays in host memory.

A part is an array of two rows: its synced weights, and their momentum. An array of `uint16` holds
bfloat16 values. The passes give the bits of `torch.streaming.rule` on every processor.
"""

from __future__ import annotations

import array
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from swarmfill import _native
from swarmfill.bulk import blocks
from swarmfill.updates.quantized import row_form

BLOCK_VALUES = 64
"""So many values share a scale, and make one row of an offer."""
SCALE_BYTES = 2
VARIANTS = _native.variants()

Values = NDArray[Any]
Rows = NDArray[np.uint8]


class Step(NamedTuple):
    """One outer step of one part."""

    total: bytes | memoryview
    """The rows of the offers' weighted sum."""
    bits: int
    weight: float
    rate: float
    momentum: float
    turn: int
    """How many syncs of this part came before."""
    still: Sequence[slice] = ()
    """In order, the ranges in which every offer was meant to be zero."""


class Own(NamedTuple):
    """This worker's share in a step."""

    rows: Rows
    still: Sequence[slice]
    """In order, the ranges in which this offer was meant to be zero."""
    shift: NDArray[np.float32]
    """The step fills it with what to add to the live weights."""
    epsilons: NDArray[np.float32] = np.empty(0, np.float32)
    """See `rule.keep_unmoved`. A model of 32 bits needs none."""


class Passes(NamedTuple):
    """By default they use the widest instructions, and as many threads as the memory can feed."""

    variant: str = VARIANTS[0]
    threads: int | None = None

    def offer(
        self, part: Values, live: Values, rows: Rows, bits: int, flipped: bool = False
    ) -> tuple[bytes, float]:
        """Quantizes how far `live` has moved, into `rows`.

        Gives the hashes of the blocks that hold the weights, and the norm of the rows' scales. That
        is infinite if the offer could spoil the group's weights.
        """
        head = *self._for(part), part.data, part.itemsize
        return _native.sync_offer(*head, live.data, rows.data, row_form(bits), flipped)

    def step(self, part: Values, step: Step, own: Own | None = None) -> tuple[bytes, bytes]:
        """Gives the hashes of the part's blocks as they were read, and as they were written."""
        head = *self._for(part), part.data, part.itemsize, step.total, row_form(step.bits)
        settings = 1 / step.weight, step.momentum, step.rate, step.turn, _edges(step.still)
        if own is None:
            return _native.sync_step(*head, *settings)
        shifting = own.rows.data, _edges(own.still), own.shift.data, own.epsilons.data
        return _native.sync_step(*head, *settings, *shifting)

    def add(self, live: NDArray[np.uint16], shift: NDArray[np.float32], turn: int) -> None:
        _native.sync_add(*self._for(shift), live.data, shift.data, turn)

    def copy(self, target: Values, part: Values) -> None:
        """NumPy's one thread would take four times as long as the part's step."""
        _native.copy_values(target.data, part.data, self._for(part)[1])

    def _for(self, values: Values) -> tuple[str, int]:
        return self.variant, self.threads or blocks.thread_count(values.nbytes)


def blocks_in(count: int) -> int:
    return -(-count // BLOCK_VALUES)


def row_bytes(bits: int) -> int:
    return SCALE_BYTES + BLOCK_VALUES * bits // 8


def _edges(ranges: Sequence[slice]) -> array.array[int]:
    return array.array("q", [edge for each in ranges for edge in (each.start, each.stop)])
