"""Finds NaN and infinity in a tensor's bytes, also for the types that numpy lacks."""

from __future__ import annotations

import enum
import re
from typing import Any

import numpy as np
from numpy.typing import NDArray

_CHUNK_BYTES = 1 << 20
_NUMPY_FLOAT = re.compile(r"float(32|64|128)|complex(64|128|256)|>f(2|4|8|16)|>c(8|16|32)")
_IEEE = {
    "float16": (np.uint16, 0x7FFF, 0x7C00),
    "complex32": (np.uint16, 0x7FFF, 0x7C00),
    "bfloat16": (np.uint16, 0x7FFF, 0x7F80),
    "float8_e5m2": (np.uint8, 0x7F, 0x7C),
}
"""The word, the bits other than the sign, and infinity. Any larger magnitude is NaN."""
_NO_INFINITY = {
    "float8_e4m3fn": (0x7F, 0x7F),
    "float8_e4m3fnuz": (0xFF, 0x80),
    "float8_e5m2fnuz": (0xFF, 0x80),
    "float8_e8m0fnu": (0xFF, 0xFF),
}
"""A mask, and what it leaves of NaN."""


class Worst(enum.IntEnum):
    FINITE = 0
    INFINITE = 1
    NAN = 2


def worst(dtype: str, data: memoryview) -> Worst:
    """Types that are not floating point are finite."""
    found = Worst.FINITE
    for start in range(0, len(data), _CHUNK_BYTES):
        found = max(found, _scan(dtype, data[start : start + _CHUNK_BYTES]))
        if found is Worst.NAN:
            break
    return found


def _scan(dtype: str, data: memoryview) -> Worst:
    if dtype in _IEEE:
        word, magnitude, infinity = _IEEE[dtype]
        largest = int((_values(data, word) & magnitude).max(initial=0))
        return Worst((largest >= infinity) + (largest > infinity))
    if dtype in _NO_INFINITY:
        mask, nan = _NO_INFINITY[dtype]
        return Worst.NAN if (_values(data, np.uint8) & mask == nan).any() else Worst.FINITE
    if not _NUMPY_FLOAT.fullmatch(dtype) or np.isfinite(values := _values(data, dtype)).all():
        return Worst.FINITE
    return Worst.NAN if np.isnan(values).any() else Worst.INFINITE


def _values(data: memoryview, dtype: Any) -> NDArray[Any]:
    return np.frombuffer(data, dtype, len(data) // np.dtype(dtype).itemsize)
