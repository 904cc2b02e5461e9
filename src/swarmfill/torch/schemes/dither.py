"""Rounds float32 values to a type of 16 bits, up or down so that the mean is right."""

from __future__ import annotations

import torch

_PERIOD = 1 << 16
_LOW = _PERIOD - 1
"""The bits that float32 has and bfloat16 lacks. The strides spread evenly over their range."""
_TURN_STRIDE, _PLACE_STRIDE = 40503, 27145
MORE_BITS = {torch.bfloat16: 0, torch.float16: 3}


def dithered(values: torch.Tensor, turn: int, dtype: torch.dtype = torch.bfloat16) -> torch.Tensor:
    """It works in place. Rounding to the nearest would lose every step below half a level.

    Each call makes its own period of the dither. The callers use different streams of a GPU, so
    one could read a shared table before the other had written it.
    """
    first, more = turn * _TURN_STRIDE & _LOW, MORE_BITS[dtype]
    end = first + min(len(values), _PERIOD) * _PLACE_STRIDE
    dither = torch.arange(first, end, _PLACE_STRIDE, dtype=torch.int32, device=values.device)
    dither.bitwise_and_(_LOW)
    if more:
        dither >>= more
    bits, whole = values.view(torch.int32), len(values) // _PERIOD * _PERIOD
    if whole:
        bits[:whole].view(-1, _PERIOD).add_(dither)
    bits[whole:].add_(dither[: len(values) - whole])
    bits.bitwise_and_(~(_LOW >> more))
    return values
