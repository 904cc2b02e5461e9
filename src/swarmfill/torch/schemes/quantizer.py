"""Values at 2 or 4 bits each, in the form that the group sums on the way.

A block of 64 values becomes one row of bytes: a bfloat16 scale, and then the codes. Encoding may
give other bits on another machine. Decoding gives the same bits everywhere.
"""

from __future__ import annotations

from collections.abc import Sequence

import numpy as np
import torch

from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.outer.passes import BLOCK_VALUES, SCALE_BYTES, row_bytes
from swarmfill.updates import quantized

_CPU_PIECE_BLOCKS, _GPU_PIECE_BLOCKS = 1 << 13, 1 << 18
_TIE_FACTOR = 0x61C88647


class Quantizer:
    """The levels are one scale apart, symmetric about zero, and reach a block's largest value.

    A value that is zero stays zero. At 4 bits there are fifteen levels. At 2 bits there are four,
    or three in a block that holds a zero, which a negative scale marks.
    """

    def __init__(self, bits: int) -> None:
        if bits not in (2, 4):
            raise ConfigError(f"A value is quantized to 2 or 4 bits, not {bits}")
        self.bits = int(bits)
        self.reduction = quantized.FOR_BITS[self.bits]
        self._top, self._mask = quantized.top_code(self.bits), (1 << self.bits) - 1
        self._marks_rows = quantized.row_form(self.bits) != self._top
        self._shifts = range(0, 8, self.bits)
        self.row_bytes = row_bytes(self.bits)

    def encode(self, values: torch.Tensor, flipped: bool = False) -> torch.Tensor:
        """Rows of bytes for flat float32 values. A scale is as finite as its whole block."""
        if short := -len(values) % BLOCK_VALUES:
            values = torch.nn.functional.pad(values, (0, short))
        blocks = values.view(-1, BLOCK_VALUES)
        rows = blocks.new_empty((len(blocks), self.row_bytes), dtype=torch.uint8)
        largest = blocks.abs().amax(1, keepdim=True)
        top, scale = torch.full_like(largest, self._top), largest * (2 / self._top)
        if self._marks_rows:
            keeps_zero = (blocks == 0).any(1, keepdim=True) & (largest > 0) & largest.isfinite()
            top, scale = top - keeps_zero.float(), torch.where(keeps_zero, -largest, scale)
        scale = scales(rows).copy_(scale).float()
        inverted = (_ties_go_down(blocks) ^ flipped) & scale.isfinite()
        divisor = torch.where(inverted, -scale, scale)
        levels = torch.div(blocks, divisor).nan_to_num_().add_((top + 1) / 2)
        codes = torch.minimum(levels.clamp_(min=0), top, out=levels).to(torch.uint8)
        packed, *others = codes.chunk(len(self._shifts), 1)
        for lane, shift in zip(others, self._shifts[1:], strict=True):
            packed = packed.add(lane, alpha=1 << shift)
        tops = 0xFF // self._mask * top.to(torch.uint8)
        rows[:, SCALE_BYTES:] = torch.where(inverted, tops - packed, packed)
        return rows

    def decode(self, rows: torch.Tensor, share: float = 1.0) -> torch.Tensor:
        """Flat float32 values times `share`, in whole blocks."""
        packed = rows[:, SCALE_BYTES:].contiguous()
        codes = torch.cat([(packed >> shift) & self._mask for shift in self._shifts], 1)
        scale = scales(rows).float()
        middle = (self._top - scale.signbit().float()) / 2 if self._marks_rows else self._top / 2
        return codes.float().sub_(middle).mul_(scale.mul_(share)).view(-1)

    def rows_of(self, payload: bytes | memoryview, count: int) -> torch.Tensor:
        """Returns an update as `count` rows, or raises `ProtocolError` if it has another size."""
        if len(payload) != count * self.row_bytes:
            sizes = f"{len(payload)} bytes, and this model's has {count * self.row_bytes}"
            raise ProtocolError(f"the group's update has {sizes}")
        rows = np.frombuffer(payload, np.uint8).reshape(count, self.row_bytes)
        return torch.from_numpy(rows.copy())  # PyTorch wants it writable.


def _ties_go_down(blocks: torch.Tensor) -> torch.Tensor:
    """A column that says which way each block rounds a value midway between two levels.

    A fixed direction would make weights drift whose moves are often such values. The
    direction is one bit of a hash of the block, as in native/core/sync.h.
    """
    odd = torch.arange(1, 2 * BLOCK_VALUES, 2, dtype=torch.int32, device=blocks.device)
    terms = blocks.view(torch.int32) * odd.mul_(_TIE_FACTOR)
    return terms.sum(1, keepdim=True, dtype=torch.int32) < 0


def scales(rows: torch.Tensor) -> torch.Tensor:
    """Returns the rows' scales, as a column that shares their memory."""
    return rows[:, :SCALE_BYTES].view(torch.bfloat16)


def pieces(device: torch.device, runs: Sequence[range]) -> list[slice]:
    """Few enough blocks at a time to stay in a CPU's cache, or to bound a GPU's temporaries."""
    count = _CPU_PIECE_BLOCKS if device.type == "cpu" else _GPU_PIECE_BLOCKS
    return [slice(start, min(start + count, run.stop)) for run in runs for start in run[::count]]
