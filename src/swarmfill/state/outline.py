"""A tree's encoding with gaps for its plain values, so that a new counter needs no new walk."""

from __future__ import annotations

import itertools
import secrets
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
import numpy as np

from swarmfill import _native
from swarmfill.errors import ProtocolError, UnsupportedValue
from swarmfill.state import arrays, codec, sharing
from swarmfill.state.arrays import Array
from swarmfill.state.sharing import CONTAINERS, MAPPINGS, Path

_ARRAYS = frozenset((np.ndarray, np.memmap))
_IMMUTABLE = frozenset((type(None), bool, int, float, str, bytes))
_MARK = secrets.token_bytes(16)
_GAP = msgspec.Raw(_MARK)
_GRAMMAR = *map(frozenset, (_ARRAYS, MAPPINGS, CONTAINERS)), _GAP, codec.MAX_DEPTH, codec.EXTENSION


class _Gap(msgspec.Struct, gc=False):
    """A largest subtree that has no array, and what it was when it was last encoded."""

    container: Any
    key: Any
    path: str
    keys: Path
    value: Any = _GAP
    encoded: bytes = b""


class Outline:
    """The containers that lead to arrays, and the arrays, each under its first name."""

    def __init__(self, root: Any) -> None:
        self.arrays: dict[str, Array] = {}
        self.array_ids: dict[Path, int] = {}
        self.names: dict[int, str] = {}
        """By an array's id."""
        self._container_ids: dict[Path, int] = {}
        self._gaps: list[_Gap] = []
        self._containers: list[Any] = []
        self._kept: list[bool] = []  # For each item of those: it is no gap.
        if type(root) not in CONTAINERS:
            codec.encode(root)  # Raises, since it is of a subclass.
        self._between = msgspec.msgpack.encode(self._walk(root)).split(_MARK)
        self._mappings = [each for each in self._containers if type(each) in MAPPINGS]
        self._lengths = list(map(len, self._containers))
        self._keys, self._items = list(self._live_keys()), list(self._live_items())
        self._arrays = list(self.arrays.values())
        self._dtypes = arrays.dtypes_of(self._arrays)  # So that none's `id` is used again.
        self._forms = _native.forms(np.ndarray, self._arrays)
        """With the addresses, since two calls of `resize` can move an array and keep its shape."""
        self.values = b""
        """As `codec.encode` gives them."""
        self._fill_gaps()

    def refresh(self) -> bool:
        """Brings `values` up to date. False if more than plain values has changed."""
        if not self._current():
            return False
        try:
            self._fill_gaps()
        except UnsupportedValue:  # An array may have taken a value's place.
            return False
        return True

    def _current(self) -> bool:
        """Whether the same arrays are in the same places, and have the same forms."""
        return (
            list(map(len, self._containers)) == self._lengths
            and _native.are_same(self._live_keys(), self._keys)
            and _native.are_same(self._live_items(), self._items)
            and _native.forms(np.ndarray, self._arrays) == self._forms
        )

    def container_ids(self) -> dict[Path, int]:
        """Of the mutable ones, as they were when `values` was last brought up to date."""
        found = self._container_ids.copy()
        for gap in self._gaps:
            if type(gap.value) not in _IMMUTABLE:
                found.update(sharing.mutable_ids(gap.value, gap.keys))
        return found

    def has_arrays_of(self, other: Outline) -> bool:
        return (
            list(self.arrays) == list(other.arrays)
            and _native.are_same(iter(self._arrays), other._arrays)
            and self._forms == other._forms
        )

    def _fill_gaps(self) -> None:
        for gap in self._gaps:
            value = gap.container[gap.key]
            if value is not gap.value or type(value) not in _IMMUTABLE:
                encoded = codec.encode(value, arrays.reduce_scalar, gap.path, len(gap.keys))
                if encoded != gap.encoded:
                    self.values = b""
                gap.value, gap.encoded = value, encoded
        if not self.values:
            pieces = [b""] * (2 * len(self._between) - 1)
            pieces[::2], pieces[1::2] = self._between, [gap.encoded for gap in self._gaps]
            self.values = b"".join(pieces)

    def compare(self, values: bytes, rebuild: codec.Rebuild) -> list[tuple[Any, Any, Any]] | None:
        """The containers, keys and new values with which the tree would give these `values`.

        None if they differ in more than the gaps, or if it cannot tell where a gap ends.
        """
        first, *others = self._between
        if not values.startswith(first):
            return None
        changes, start = [], len(first)
        for gap, after in zip(self._gaps, others, strict=True):
            # No encoding begins with another, so the end is right if what precedes it decodes.
            end = values.find(after, start + 1) if gap is not self._gaps[-1] else -1
            end = len(values) - len(after) if end < 0 else end
            if end <= start or not values.startswith(after, end):
                return None
            if values[start:end] != gap.encoded:
                if type(gap.container) is tuple:
                    return None
                try:
                    changes.append(
                        (gap.container, gap.key, codec.decode(values[start:end], rebuild))
                    )
                except ProtocolError:
                    return None
            start = end + len(after)
        return changes if start == len(values) else None

    def _walk(self, root: Any) -> Any:
        """Returns the tagged form of the tree, with `_GAP` for each subtree that has no array."""
        gaps: list[tuple[Any, Any, str, Path]] = []
        ids = self.array_ids, self.names, self._container_ids
        found = self.arrays, *ids, gaps, self._containers, self._kept
        tagged = _native.walk_tree(root, self, _GRAMMAR, found)
        self._gaps = list(itertools.starmap(_Gap, gaps))
        return tagged

    # What the native walk calls, for whatever is not plainly in order.

    _require_depth = staticmethod(codec.require_depth)

    def _require_sendable(self, array: Array, path: str) -> None:
        if not codec.is_utf8(path):
            raise UnsupportedValue(path, "an array's path must be text that UTF-8 can encode")
        if array.dtype.hasobject:
            raise UnsupportedValue(path, "an array of Python objects has no bytes to send")
        if path in self.arrays:
            raise UnsupportedValue(path, "two arrays have this path; rename a key")

    def _tag_key(self, key: object, path: str, depth: int) -> object:
        if type(key) is str and codec.is_utf8(key):
            return "str", key
        return msgspec.Raw(codec.encode(key, arrays.reduce_scalar, path, depth))

    def _live_keys(self) -> Iterator[Any]:
        return itertools.chain.from_iterable(self._mappings)

    def _live_items(self) -> Iterator[Any]:
        items = itertools.chain.from_iterable(map(_items_of, self._containers))
        return itertools.compress(items, self._kept)


def _items_of(container: Any) -> Iterable[Any]:
    items: Iterable[Any] = container.values() if type(container) in MAPPINGS else container
    return items
