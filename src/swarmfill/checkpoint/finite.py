"""Finds NaN and infinity in a state's plain values, and in a tensor's bytes of any type."""

from __future__ import annotations

import contextlib
import enum
import functools
import math
import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from swarmfill.errors import ProtocolError
from swarmfill.state import codec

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


def worst(dtype: str, data: memoryview, masks: bool = False) -> Worst:
    """Types that are not floating point are finite. With `masks`, so is minus infinity."""
    found = Worst.FINITE
    for start in range(0, len(data), _CHUNK_BYTES):
        found = max(found, _scan(dtype, data[start : start + _CHUNK_BYTES], masks))
        if found is Worst.NAN:
            break
    return found


@functools.lru_cache(256)
def float_bytes(dtype: str) -> int:
    """The size of one number, or 0 if the type is not floating point."""
    if dtype in _IEEE:
        return np.dtype(_IEEE[dtype][0]).itemsize
    return np.dtype(dtype).itemsize if _NUMPY_FLOAT.fullmatch(dtype) else int(dtype in _NO_INFINITY)


def worst_values(values: bytes) -> dict[str, Worst]:
    """For each number among the plain values, by its path. A `State` may encode them otherwise."""
    try:
        return dict(_numbers(codec.decode(values, _number_or_itself), ""))
    except ProtocolError:
        return {}


def seeded_state(seeded: bytes) -> tuple[bytes, dict[str, tuple[str, bytes]]]:
    """Its plain values, and each tensor's type and bytes, from a tree or the PyTorch adapter."""
    with contextlib.suppress(ProtocolError, TypeError, ValueError):
        match codec.decode(seeded):
            case {"seeded": (bytes(values), tensors, *_)} | (bytes(values), tensors):
                return values, {name: (str(kind), bytes(data)) for name, kind, _, data in tensors}
    return b"", {}


def _number_or_itself(plain: Any) -> Any:
    """numpy's numbers, as a tree and as the PyTorch adapter encode them."""
    match plain:
        case (str(dtype), bytes(data)):
            return worst(dtype, memoryview(data))
        case ["numpy", str(dtype), _, bytes(data)]:
            with contextlib.suppress(TypeError):
                kind = np.dtype(dtype)
                return worst(kind.name if kind.isnative else dtype, memoryview(data))
    return tuple(plain) if isinstance(plain, list) else plain  # It may be a key.


def _numbers(value: Any, path: str) -> Iterator[tuple[str, Worst]]:
    if isinstance(value, Worst):
        yield path, value
    elif isinstance(value, float):
        yield path, Worst(math.isinf(value) + 2 * math.isnan(value))
    elif isinstance(value, Mapping | list | tuple):
        for key, item in value.items() if isinstance(value, Mapping) else enumerate(value):
            yield from _numbers(item, codec.child_path(path, key))
    elif isinstance(value, set | frozenset):
        found = (each for item in value for _, each in _numbers(item, path))
        yield path, max(found, default=Worst.FINITE)


def _scan(dtype: str, data: memoryview, masks: bool) -> Worst:
    if dtype in _IEEE:
        word, magnitude, infinity = _IEEE[dtype]
        words = _values(data, word)
        words = words[words != magnitude + 1 + infinity] if masks else words
        largest = int((words & magnitude).max(initial=0))
        return Worst((largest >= infinity) + (largest > infinity))
    if dtype in _NO_INFINITY:
        mask, nan = _NO_INFINITY[dtype]
        return Worst.NAN if (_values(data, np.uint8) & mask == nan).any() else Worst.FINITE
    if not _NUMPY_FLOAT.fullmatch(dtype) or np.isfinite(values := _values(data, dtype)).all():
        return Worst.FINITE
    if np.isnan(values).any():
        return Worst.NAN
    return Worst(not masks or bool(np.isinf(values[values != -np.inf]).any()))


def _values(data: memoryview, dtype: Any) -> NDArray[Any]:
    return np.frombuffer(data, dtype, len(data) // np.dtype(dtype).itemsize)
