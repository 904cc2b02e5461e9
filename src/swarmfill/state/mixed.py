"""The ranges of addresses that a failed load has written, whichever arrays lie there now."""

from __future__ import annotations

import array
import mmap
import sys
import weakref
from collections import defaultdict
from collections.abc import Iterator, Sequence
from types import SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from swarmfill.state.arrays import Array, bounds_of
from swarmfill.state.identity import token_of


class _Owner:
    """Tells when memory has been freed, since other arrays may then get its addresses.

    An owner that cannot tell, such as a DLPack capsule, is kept until its memory is loaded again.
    """

    def __init__(self, owner: Any) -> None:
        storage = getattr(owner, "untyped_storage", None)  # A tensor's outlives the tensor.
        self._ref, self._kept = None, owner
        if storage or isinstance(owner, np.ndarray | mmap.mmap | array.array):
            self._ref, self._kept = weakref.ref(storage() if storage else token_of(owner)), None

    def is_gone(self) -> bool:
        if isinstance(self._kept, bytearray):  # It takes no weak reference.
            lone = SimpleNamespace(kept=bytearray())
            return sys.getrefcount(self._kept) <= sys.getrefcount(lone.kept)
        return self._ref is not None and self._ref() is None


class _Range(NamedTuple):
    low: int
    high: int
    form: Array
    """It has the marked array's addresses, but does not hold that memory. It is never read."""
    owner: _Owner


_ranges: dict[object, _Range] = {}
"""It changes one key at a time, since several threads may each be loading a state."""
_owners = weakref.WeakValueDictionary[int, _Owner]()
"""Those of bytearrays, which must each be held only once."""


def mark(arrays: Sequence[Array]) -> None:
    clear(arrays)
    for each in arrays:
        owner = _Owner(base := _base_of(each))
        owner = _owners.setdefault(id(base), owner) if isinstance(base, bytearray) else owner
        _ranges[object()] = _Range(*bounds_of(each), _form_of(each), owner)


def clear(arrays: Sequence[Array]) -> None:
    cuts, ranges = defaultdict[int, list[tuple[int, int]]](list), _ranges.copy()
    keys, marked = [*ranges], [*ranges.values()]
    for at, bounds in _overlaps(marked, arrays):
        cuts[at].append(bounds)
    for at, filled in cuts.items():
        start, end = marked[at][:2]
        for low, high in [*sorted(filled), (end, end)]:
            if start < low:
                _ranges[object()] = marked[at]._replace(low=start, high=low)
            start = max(start, high)
        _ranges.pop(keys[at], None)


def is_marked(arrays: Sequence[Array]) -> bool:
    return any(_overlaps([*_ranges.copy().values()], arrays))


def forget_freed() -> bool:
    """It comes before any other call. Returns whether any memory is still marked."""
    for key, each in _ranges.copy().items():
        if each.owner.is_gone():
            _ranges.pop(key, None)
    return bool(_ranges)


def _overlaps(
    marked: Sequence[_Range], arrays: Sequence[Array]
) -> Iterator[tuple[int, tuple[int, int]]]:
    """The place of each range, with the bounds of each array that shares a byte with it."""
    spans = [(each.low, each.high, False, at) for at, each in enumerate(marked)]
    spans += [(*bounds_of(each), True, at) for at, each in enumerate(arrays)]
    begun: list[tuple[int, int, bool, int]] = []
    for span in sorted(spans):
        begun = [each for each in begun if each[1] > span[0]]
        for other in (each for each in begun if each[2] != span[2]):
            (*_, at), (low, high, _, place) = (other, span) if span[2] else (span, other)
            if np.shares_memory(marked[at].form, arrays[place]):
                yield at, (low, high)
        begun.append(span)


def _base_of(view: Any) -> object:
    while True:
        base = view.obj if isinstance(view, memoryview) else getattr(view, "base", None)
        if base is None:
            return view
        view = base


def _form_of(view: Array) -> Array:
    form = {"shape": view.shape, "strides": view.strides, "typestr": f"|V{view.itemsize}"}
    interface = form | {"data": (view.ctypes.data, True), "version": 3}
    return np.asarray(SimpleNamespace(__array_interface__=interface))
