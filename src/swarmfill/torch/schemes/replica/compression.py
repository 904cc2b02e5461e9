"""How a gradient crosses the links: whole, or at a few bits a value with error feedback."""

from __future__ import annotations

import math
import statistics
import struct
from collections import deque
from collections.abc import Sequence

import numpy as np
import torch

from swarmfill.group.events import Reduction
from swarmfill.outer import stillness
from swarmfill.outer.passes import BLOCK_VALUES
from swarmfill.torch.schemes.quantizer import Quantizer, pieces, scales
from swarmfill.torch.schemes.vector import Vector
from swarmfill.updates.results import Update

_SAFE_SCALE, _RECENT_STEPS = 1e36, 64
_FLAG_SCALE = 2.0**-20
"""This is small, so that no flag is mistaken for a gradient's largest value."""
_HEADER_SCALE = 2.0**-30
"""Likewise for a dense gradient's loss, flags and counts. A power of two rounds nothing."""
_LOSS = struct.Struct("<xddI")
"""The weighted loss, its weight, and which padding rows had no gradient.

These end a note, after any entries of the sampler's.
"""


class Dense:
    """No compression: every value is sent as float32."""

    reduction: Reduction = "mean"

    def update_bytes(self, vector: Vector) -> int:
        return vector.nbytes

    def encode(self, vector: Vector) -> np.ndarray:
        vector.header *= _HEADER_SCALE
        return vector.whole()

    def note(self, vector: Vector, weight: float) -> bytes:
        """What `decode` needs beside the sum."""
        return b""

    def finite(self, vector: Vector) -> bool:
        """Whether what `encode` has just given stands for finite values."""
        return vector.finite()

    def decode(self, update: Update, vector: Vector, only: Sequence[int] | None = None) -> bool:
        """Whether the whole mean is finite. Parameters outside `only` may be left out."""
        return vector.take_mean(update, only)

    def counts_in(self, update: Update, vector: Vector) -> np.ndarray:
        """The loss is a ratio and a flag is zero or not, so only these need their scale back."""
        return np.asarray(vector.sums_in(update) / _HEADER_SCALE)

    def settle(self, applied: bool | None, clipping: float = 1.0) -> None:
        """Records whether the last encoded gradient was applied, and at what scale.

        None means that is unknown.
        """

    def __repr__(self) -> str:
        return "Dense()"


class Quantized(Dense):
    """Compresses a gradient to `bits` for each value, with a bfloat16 scale for each 64 values.

    The rounding error is added to the next gradient. That remainder is local: a joiner starts with
    none, and so does a worker that cannot know whether it has been sent.

    At 4 bits an update is 7.5 times smaller. It is not the default, since it costs some loss and
    two copies of the gradient. Use it when the links set the step: journal/torch-updates.md.
    """

    def __init__(self, bits: int = 4) -> None:
        self._quantizer = Quantizer(bits)
        self.bits, self.reduction = self._quantizer.bits, self._quantizer.reduction
        self._vector: Vector | None = None
        self._remainder = self._next = torch.empty(0)
        self._finite, self._still = True, 0
        self._clippings = deque([1.0], _RECENT_STEPS)

    def update_bytes(self, vector: Vector) -> int:
        return _row_count(vector) * self._quantizer.row_bytes

    def encode(self, vector: Vector) -> np.ndarray:
        blocks = vector.values.view(-1, BLOCK_VALUES)
        if vector is not self._vector:
            self._vector = vector
            self._remainder, self._next = torch.zeros_like(blocks), torch.zeros_like(blocks)
        whole = np.zeros((_row_count(vector), self._quantizer.row_bytes), np.uint8)
        flags, encoded = torch.from_numpy(whole).tensor_split([len(vector.all_flags)])
        scales(flags)[:, 0] = torch.from_numpy(vector.all_flags) * _FLAG_SCALE
        for rows in pieces(blocks.device, [range(len(blocks))]):
            wanted = torch.add(blocks[rows], self._remainder[rows], out=self._next[rows]).view(-1)
            encoded[rows] = piece = self._quantizer.encode(wanted)
            wanted.sub_(self._quantizer.decode(piece))
        self._still = stillness.bits_of(not vector.values[row].any() for row in vector.padding_rows)
        for each in stillness.still_in_all(vector.padding_rows, [self._still]):
            self._next.view(-1)[each] = 0
        self._finite = bool(scales(encoded).isfinite().all())
        return whole

    def note(self, vector: Vector, weight: float) -> bytes:
        known = not math.isnan(vector.loss)
        return _LOSS.pack(*(vector.loss * weight, weight) if known else (0, 0), self._still)

    def finite(self, vector: Vector) -> bool:
        return self._finite

    def decode(self, update: Update, vector: Vector, only: Sequence[int] | None = None) -> bool:
        whole = self._quantizer.rows_of(update.payload, _row_count(vector))
        flags, encoded = whole.tensor_split([len(vector.all_flags)])
        vector.all_flags[:] = (scales(flags)[:, 0] > 0).numpy()
        notes = [update.notes[rank] for rank in update.ranks if rank in update.notes]
        losses = [_LOSS.unpack(note[-_LOSS.size :]) for note in notes]
        total, weight = (math.fsum(each[at] for each in losses) for at in range(2))
        vector.set_loss(total / weight if weight else None)
        blocks = vector.values.view(-1, BLOCK_VALUES)
        for rows in pieces(
            blocks.device, [range(len(blocks))] if only is None else vector.blocks_of(only)
        ):
            mean = self._quantizer.decode(encoded[rows].to(blocks.device), 1 / update.weight)
            blocks[rows] = mean.view(-1, BLOCK_VALUES)
        vector.padding.zero_()
        if losses:
            for each in stillness.still_in_all(vector.padding_rows, {bits for *_, bits in losses}):
                vector.values[each] = 0
        return scales(whole).abs().max().item() / update.weight < _SAFE_SCALE

    def settle(self, applied: bool | None, clipping: float = 1.0) -> None:
        """A spike's remainder is clipped as the spike was, less what the next step will do."""
        if applied is None:
            self._remainder.zero_()
        elif applied:
            self._remainder, self._next = self._next, self._remainder
            if clipping < (usual := statistics.median_high(self._clippings)):
                self._remainder.mul_(clipping / usual)
            self._clippings.append(clipping)

    def __repr__(self) -> str:
        return f"Quantized({self.bits})"


def _row_count(vector: Vector) -> int:
    """Each flag has a row of its own, since a zero beside other values would not stay one."""
    return len(vector.all_flags) + len(vector.values) // BLOCK_VALUES
