"""Rounds float32 values to a type of 16 bits, up or down so that the mean is right."""

from __future__ import annotations

import functools

import torch

_LOW = (1 << 16) - 1
"""The bits that float32 has and bfloat16 lacks. The strides spread evenly over their range."""
_TURN_STRIDE, _PLACE_STRIDE = 40503, 27145
MORE_BITS = {torch.bfloat16: 0, torch.float16: 3}


def dithered(values: torch.Tensor, turn: int, dtype: torch.dtype = torch.bfloat16) -> torch.Tensor:
    """It works in place. Rounding to the nearest would lose every step below half a level."""
    dither = _dither(len(values), values.device).add(turn * _TURN_STRIDE & _LOW).bitwise_and_(_LOW)
    if more := MORE_BITS[dtype]:
        dither >>= more
    values.view(torch.int32).add_(dither).bitwise_and_(~(_LOW >> more))
    return values


@functools.lru_cache(4)
def _dither(count: int, device: torch.device) -> torch.Tensor:
    return torch.arange(count, device=device).mul_(_PLACE_STRIDE).bitwise_and_(_LOW).int()
