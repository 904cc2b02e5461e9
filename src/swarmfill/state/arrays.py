"""Numpy arrays as bytes that depend on their values alone, and new arrays in given places."""

from __future__ import annotations

import ast
import ctypes
import functools
import itertools
import math
import operator
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.lib.stride_tricks import as_strided
from numpy.typing import NDArray

from swarmfill import _native
from swarmfill.errors import ProtocolError
from swarmfill.state import placement
from swarmfill.state.layout import Tensor
from swarmfill.state.placement import Place, PlacementPlan, Places, Strides, c_strides

Array = NDArray[Any]
T = TypeVar("T")

_BYTE = np.dtype(np.uint8)
_CASTABLE = frozenset(map(np.dtype, "?bBhHiIlLfd"))
"""Python itself can view these as bytes, in half of the time."""
_DTYPE, _SHAPE, _NBYTES = map(operator.attrgetter, ("dtype", "shape", "nbytes"))
_cached_name = functools.cache(str)
_first_byte = ctypes.c_char.from_buffer

_RECORDS = "(numpy.record, "
_ALIGNMENT_BYTES = 16
"""Numpy's own allocations have no more than this in common."""
_X87_MANTISSA_BITS, _X87_BYTES = 63, 10
_MOST_THREADS, _THREAD_BYTES = 8, 2 << 20
_CACHED_BYTES = 64 << 10
"""Numpy copies so small an array quickly in any order. Of a larger one that is transposed, it uses
one value of each cache line that it reads."""


class Oddities(NamedTuple):
    """What is unusual among some arrays, so that the rest can be dealt with in bulk."""

    unusual: list[int]
    """The places of those that are empty or unaligned, or have other strides than C's."""
    locked: list[int]
    has_views: bool


def oddities(found: Iterable[Array]) -> Oddities:
    return Oddities(*_native.oddities(np.ndarray, list(found)))


def dtypes_of(found: Iterable[Array]) -> list[np.dtype[Any]]:
    return list(map(_DTYPE, found))


def dtype_name(dtype: np.dtype[Any]) -> str:
    """Types of records can be equal and yet have different names, so theirs are not cached."""
    return _cached_name(dtype) if dtype.names is None else str(dtype)


def specs_of(named: Mapping[str, Array]) -> tuple[Tensor, ...]:
    found = named.values()
    kinds = _by_dtype(dtype_name, found)
    return tuple(map(Tensor, named, kinds, map(_SHAPE, found), map(_NBYTES, found)))


def _by_dtype(function: Callable[[np.dtype[Any]], T], found: Iterable[Array]) -> Iterator[T]:
    """Its result for each array's type, from one call for each type."""
    ids = list(map(id, dtypes := dtypes_of(found)))
    results = {key: function(dtype) for key, dtype in dict(zip(ids, dtypes, strict=True)).items()}
    return map(results.__getitem__, ids)


def all_own_bytes(found: Sequence[Array], otherwise: memoryview) -> list[memoryview]:
    """What `own_bytes` gives for each."""
    is_plain = list(_by_dtype(_CASTABLE.__contains__, found))
    for at in oddities(found).unusual:
        is_plain[at] = False
    view_of: Any = memoryview  # Its overloads are too much for `map`'s.
    views = map(view_of, itertools.compress(found, is_plain))
    plain: Iterator[memoryview] = map(view_of.cast, views, itertools.repeat("B"))
    if all(is_plain):
        return list(plain)
    pairs = zip(found, is_plain, strict=True)
    return [next(plain) if fits else own_bytes(array, otherwise) for array, fits in pairs]


def own_bytes(array: Array, otherwise: memoryview) -> memoryview:
    """What `bytes_of` gives, if that is the array's own memory."""
    if not array.flags.c_contiguous:
        return otherwise
    if array.dtype in _CASTABLE and array.size and array.flags.aligned:
        return array.data.cast("B")
    return array.ravel().view(_BYTE).data if _value_mask(array.dtype) is None else otherwise


def bounds_of(array: Array) -> tuple[int, int]:
    """The address of its lowest byte, and the one after its highest."""
    below, extent = _reach(array.shape, array.strides, array.itemsize)
    return (low := array.ctypes.data - below), low + extent


def bytes_of(array: Array | np.generic) -> memoryview:
    """The values in C order. Padding holds whatever was there before, so it is given as zeros."""
    values = np.asarray(array)
    if values.nbytes > _CACHED_BYTES and is_strided(values):
        flat = np.empty(values.nbytes, np.uint8)
        _native.copy_strided(flat, values, _threads(values))
        return flat.data
    raw = values.ravel().view(np.uint8)
    mask = _value_mask(array.dtype)
    return (raw if mask is None else (raw.reshape(-1, len(mask)) & mask).ravel()).data


def fill(array: Array, content: bytes | memoryview) -> None:
    if array.nbytes > _CACHED_BYTES and is_strided(array):
        _native.copy_strided(array, content, _threads(array))
    else:
        array[...] = np.frombuffer(content, array.dtype).reshape(array.shape)


def _threads(array: Array) -> int:
    return min(len(os.sched_getaffinity(0)), _MOST_THREADS, 1 + array.nbytes // _THREAD_BYTES)


def is_strided(array: Array) -> bool:
    """Whether it differs from `bytes_of` only in the order of its items, which have no padding."""
    return not array.flags.c_contiguous and _value_mask(array.dtype) is None


def has_nan(dtype: str, content: bytes) -> bool:
    inexact = dtype.startswith(("float", "complex"))
    return inexact and bool(np.isnan(np.frombuffer(content, dtype)).any())


def reduce_scalar(value: Any, _path: str) -> Any:
    """A numpy scalar as its type's name and its bytes."""
    if isinstance(value, np.generic) and not value.dtype.hasobject:
        return dtype_name(value.dtype), bytes(bytes_of(value))[: value.dtype.itemsize]
    return NotImplemented


def rebuild_scalar(plain: Any) -> Any:
    name, content = plain
    dtype = _dtype_of(Tensor("a numpy scalar", name, (), len(content)))
    # An array drops the zeros at the end of its strings, and a scalar keeps them.
    if dtype.kind == "U":
        return np.str_(content.decode("utf-32-le", "surrogatepass"))
    if dtype.kind == "S":
        return np.bytes_(content)
    return np.frombuffer(content, dtype).copy()[0] if content else np.void(b"")


def places_of(arrays: Mapping[str, Array], own: Sequence[memoryview] = ()) -> dict[str, Place]:
    """`own` has what `own_bytes` gives for each, if that is at hand."""
    names, values = list(arrays), list(arrays.values())
    if not ((odd := oddities(values)).unusual or odd.has_views):
        return {}
    unusual: dict[int, Strides | None] = {}
    extents = list(map(_NBYTES, values))
    belows: dict[int, int] = {}
    for at in odd.unusual:
        array = values[at]
        usual = (array.itemsize,) if array.ndim == 1 else c_strides(array.shape, array.itemsize)
        if array.strides != usual and array.size:
            unusual[at] = array.strides
            belows[at], extents[at] = _reach(array.shape, array.strides, array.itemsize)
        elif not array.flags.aligned:
            unusual[at] = None
    if not (unusual or odd.has_views):
        return {}
    # numpy makes an object of its own to tell an address, which takes five times as long.
    lows = [
        ctypes.addressof(_first_byte(view)) if view and not view.readonly else array.ctypes.data
        for view, array in itertools.zip_longest(own, values)
    ]
    for at, below in belows.items():
        lows[at] -= below

    def skew(at: int) -> int:
        return lows[at] % int(values[at].dtype.alignment)

    return placement.survey(names, lows, extents, unusual, skew, _ALIGNMENT_BYTES)


def make(
    specs: Sequence[Tensor], places: Places, plan: PlacementPlan, kept: Mapping[str, Array]
) -> dict[str, Array]:
    """New arrays, of no particular values, where the plan has them."""
    blocks = {home: np.empty(size, np.uint8) for home, size in plan.blocks.items()}
    made: dict[str, Array] = {}
    for spec in specs:
        dtype, place = _dtype_of(spec), places.get(spec.name)
        if place is None:
            made[spec.name] = np.empty(spec.shape, dtype)
            continue
        if spec.name in plan.within:
            outer, offset = plan.within[spec.name]
            block = _memory_of(kept[outer])
        else:
            block, offset = blocks[place.home], place.offset_bytes
        try:
            below = _reach(spec.shape, place.strides, dtype.itemsize)[0] if place.strides else 0
            made[spec.name] = np.ndarray(spec.shape, dtype, block, offset + below, place.strides)
        except (TypeError, ValueError) as error:
            raise ProtocolError(f"{spec.name!r} does not fit its place: {error}") from None
    return made


def _reach(shape: Sequence[int], strides: Strides, itemsize: int) -> tuple[int, int]:
    """How far below its first value an array's memory begins, and that memory's size."""
    spans = [(size - 1) * stride for size, stride in zip(shape, strides, strict=True)]
    return -sum(span for span in spans if span < 0), sum(map(abs, spans)) + itemsize


def _memory_of(array: Array) -> Array:
    """Every byte from its lowest to its highest."""
    lowest = tuple(slice(-1, None) if stride < 0 else slice(1) for stride in array.strides)
    first = array[(*lowest, ...)].reshape(1).view(np.uint8)
    return as_strided(first, (_reach(array.shape, array.strides, array.itemsize)[1],), (1,))


def _dtype_of(spec: Tensor) -> np.dtype[Any]:
    try:
        if spec.dtype.startswith(_RECORDS):
            dtype = np.dtype((np.record, ast.literal_eval(spec.dtype[len(_RECORDS) : -1])))
        elif spec.dtype.startswith(("[", "{")):
            dtype = np.dtype(ast.literal_eval(spec.dtype))
        else:
            dtype = np.dtype(spec.dtype)
    except (TypeError, ValueError, SyntaxError):
        raise ProtocolError(f"{spec.name!r} is {spec}, which this numpy cannot make") from None
    if dtype.hasobject or math.prod(spec.shape) * dtype.itemsize != spec.nbytes:
        raise ProtocolError(f"{spec.name!r} is {spec}, which is not {spec.nbytes} plain bytes")
    return dtype


@functools.cache
def _value_mask(dtype: np.dtype[Any]) -> Array | None:
    """255 for each byte of an item that is part of its value. None if they all are."""
    mask = np.full(dtype.itemsize, 255, np.uint8)
    if dtype.fields:
        mask[:] = 0
        for field, offset, *_ in dtype.fields.values():
            inner = _value_mask(field)
            mask[offset : offset + field.itemsize] |= 255 if inner is None else inner
    elif dtype.subdtype and (inner := _value_mask(dtype.base)) is not None:
        mask = np.resize(inner, dtype.itemsize)
    elif dtype.char in "gG" and np.finfo(np.longdouble).nmant == _X87_MANTISSA_BITS:
        numbers = mask.reshape(-1, np.dtype(np.longdouble).itemsize)
        (numbers if dtype.isnative else numbers[:, ::-1])[:, _X87_BYTES:] = 0
    return None if mask.all() else mask
