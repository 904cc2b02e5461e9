"""How a gradient crosses the links: whole, or at a few bits a value with error feedback."""

from __future__ import annotations

import operator
from collections.abc import Sequence

import numpy as np
import torch

from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.group.events import Reduction
from swarmfill.torch.vector import BLOCK_VALUES, Vector
from swarmfill.worker.results import Update

_SAFE_SCALE = 1e36


class Dense:
    """Every value, as float32, averaged on the way."""

    reduction: Reduction = "mean"

    def encode(self, vector: Vector, weight: float) -> np.ndarray:
        return vector.whole()

    def finite(self, vector: Vector) -> bool:
        """Whether what `encode` has just given stands for finite values."""
        return vector.finite()

    def decode(self, update: Update, vector: Vector, only: Sequence[int] | None = None) -> bool:
        """Whether the whole mean is finite. Parameters outside `only` may be left out."""
        return vector.take_mean(update, only)

    def settle(self, applied: bool | None) -> None:
        """Told whether what `encode` gave became part of an optimizer step. None: not known."""

    def __repr__(self) -> str:
        return "Dense()"


class Quantized(Dense):
    """`bits` for each value, and a bfloat16 scale for each 64. Each worker receives every part.

    The rounding error is added to the next gradient. That remainder is local: a joiner starts with
    none, and so does a worker that cannot know whether it has been sent.
    """

    reduction: Reduction = "gather"

    def __init__(self, bits: int = 2) -> None:
        if bits not in (2, 4):
            raise ConfigError(f"Quantized takes 2 or 4 bits, not {bits}")
        self.bits = int(bits)
        self._levels = 1 << self.bits
        self._shifts = torch.arange(0, 8, self.bits, device="cpu")
        codes = (torch.arange(256, device="cpu")[:, None] >> self._shifts) & (self._levels - 1)
        self._values_of_byte = codes.float() - (self._levels - 1) / 2
        self._vector: Vector | None = None
        self._remainder = self._next = torch.empty(0)
        self._finite = True

    def encode(self, vector: Vector, weight: float) -> np.ndarray:
        blocks = vector.values.view(-1, BLOCK_VALUES)
        if vector is not self._vector:
            self._vector = vector
            self._remainder, self._next = torch.zeros_like(blocks), torch.zeros_like(blocks)
        part = np.empty(1, self._layout(vector))
        part["weight"], part["header"] = weight, vector.header
        scales, packed = _tensors(part[0])
        places = (1 << self._shifts).to(blocks)
        for rows in _pieces(blocks):
            wanted = torch.add(blocks[rows], self._remainder[rows], out=self._next[rows])
            sizes = wanted.abs()
            reach = sizes.amax(1, keepdim=True)
            scales[rows] = rounded = (reach * (2 / (self._levels - 1))).bfloat16()
            scale = rounded.float()
            codes = torch.div(wanted, scale, out=sizes).nan_to_num_().add_(self._levels / 2)
            codes.floor_().clamp_(0, self._levels - 1)
            packed[rows] = (codes.view(-1, len(places)) * places).sum(1).byte().view(len(codes), -1)
            wanted.sub_(codes.sub_((self._levels - 1) / 2).mul_(scale))
        self._finite = bool(scales.isfinite().all())  # A scale is as finite as its whole block.
        return part.view(np.uint8)

    def finite(self, vector: Vector) -> bool:
        return self._finite

    def decode(self, update: Update, vector: Vector, only: Sequence[int] | None = None) -> bool:
        """Adds the parts in order, one operation at a time, so that all get the same bits."""
        layout = self._layout(vector)
        if set(update.sizes) != {layout.itemsize}:
            raise ProtocolError(f"a compressed gradient is not {layout.itemsize} bytes long")
        parts = np.frombuffer(update.payload, layout).copy()  # PyTorch wants it writable.
        shares = parts["weight"] / np.float32(update.weight)
        vector.header[:] = 0
        for header, share in zip(parts["header"], shares, strict=True):
            vector.header += header * share
        blocks = vector.values.view(-1, BLOCK_VALUES)
        table = self._values_of_byte.to(blocks.device)
        some = None if only is None or self._may_overflow(parts, shares) else vector.blocks_of(only)
        for rows in _pieces(blocks, some):
            total = blocks[rows].zero_()
            for part, share in zip(parts, shares.tolist(), strict=True):
                scales, packed = (each[rows].to(blocks.device) for each in _tensors(part))
                values = table.index_select(0, packed.view(-1).int()).view_as(total)
                total.add_(values.mul_(scales.float().mul_(share)))
        vector.padding.zero_()
        return some is not None or vector.finite()

    def _may_overflow(self, parts: np.ndarray, shares: np.ndarray) -> bool:
        """Otherwise the scales alone show that every value is finite."""
        largest = (_tensors(part)[0].abs().max().item() for part in parts if part["scales"].size)
        return not sum(map(operator.mul, largest, np.abs(shares).tolist())) < _SAFE_SCALE

    def settle(self, applied: bool | None) -> None:
        if applied is None:
            self._remainder.zero_()
        elif applied:
            self._remainder, self._next = self._next, self._remainder

    def _layout(self, vector: Vector) -> np.dtype[np.void]:
        count = len(vector.values) // BLOCK_VALUES
        return np.dtype(
            [
                ("weight", np.float32),
                ("header", np.float32, vector.header.shape),
                ("codes", np.uint8, (count, BLOCK_VALUES * self.bits // 8)),
                ("scales", np.int16, (count, 1)),
            ]
        )

    def __repr__(self) -> str:
        return f"Quantized({self.bits})"


def _tensors(part: np.void) -> tuple[torch.Tensor, torch.Tensor]:
    return torch.from_numpy(part["scales"]).view(torch.bfloat16), torch.from_numpy(part["codes"])


def _pieces(blocks: torch.Tensor, runs: Sequence[range] | None = None) -> list[slice]:
    """Few enough blocks at a time to stay in a CPU's cache, or to bound a GPU's temporaries."""
    count = 1 << (13 if blocks.is_cpu else 19)
    runs = [range(len(blocks))] if runs is None else runs
    return [slice(start, min(start + count, run.stop)) for run in runs for start in run[::count]]
