"""A tree's encoding with gaps for its plain values, so that a new counter needs no new walk."""

from __future__ import annotations

import itertools
import secrets
from collections.abc import Iterable, Iterator, Sequence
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
        self._between = msgspec.msgpack.encode(self._walk(root, "", ())).split(_MARK)
        self._mappings = [each for each in self._containers if type(each) in MAPPINGS]
        self._lengths = list(map(len, self._containers))
        self._keys, self._items = list(self._live_keys()), list(self._live_items())
        self._arrays = list(self.arrays.values())
        self._dtypes = [array.dtype for array in self._arrays]  # So that none's `id` is used again.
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

    def _walk(self, container: Any, path: str, trail: Path) -> Any:
        """Its tagged form, or `_GAP` if it is not the root and has no array."""
        first_gap, is_mapping = len(self._gaps), type(container) in MAPPINGS
        keys: Sequence[Any] = list(container) if is_mapping else range(len(container))
        tagged, depth = [], len(trail)
        prefix, is_deep = codec.child_path(path, ""), depth + 2 > codec.MAX_DEPTH
        for key, item in zip(keys, _items_of(container), strict=True):
            inner = prefix + key if type(key) is str else codec.child_path(path, key)
            steps = trail + (key,)  # noqa: RUF005 (it takes half as long)
            found: Any = _GAP
            if type(item) in _ARRAYS:
                if is_deep:
                    codec.require_depth(inner, depth + 2)
                self.array_ids[steps] = identity = id(item)
                name = self._name(item, identity, inner)
                found = (codec.EXTENSION, ("str", name))
            elif type(item) in CONTAINERS:
                codec.require_depth(inner, depth + 1)
                found = self._walk(item, inner, steps)
            if found is _GAP:
                self._gaps.append(_Gap(container, key, inner, steps))
            tagged.append(found)
        kept = [each is not _GAP for each in tagged]
        if depth and not any(kept):
            del self._gaps[first_gap:]
            return _GAP
        self._containers.append(container)
        self._kept += kept
        if type(container) is not tuple:
            self._container_ids[trail] = id(container)
        if not is_mapping:
            return type(container).__name__, tagged
        tagged_keys = [
            ("str", key)
            if type(key) is str and codec.is_utf8(key)
            else msgspec.Raw(codec.encode(key, arrays.reduce_scalar, path, depth + 1))
            for key in keys
        ]
        return type(container).__name__, list(zip(tagged_keys, tagged, strict=True))

    def _name(self, array: Array, identity: int, path: str) -> str:
        if identity in self.names:
            return self.names[identity]
        if not codec.is_utf8(path):
            raise UnsupportedValue(path, "an array's path must be text that UTF-8 can encode")
        if array.dtype.hasobject:
            raise UnsupportedValue(path, "an array of Python objects has no bytes to send")
        if path in self.arrays:
            raise UnsupportedValue(path, "two arrays have this path; rename a key")
        self.names[identity], self.arrays[path] = path, array
        return path

    def _live_keys(self) -> Iterator[Any]:
        return itertools.chain.from_iterable(self._mappings)

    def _live_items(self) -> Iterator[Any]:
        items = itertools.chain.from_iterable(map(_items_of, self._containers))
        return itertools.compress(items, self._kept)


def _items_of(container: Any) -> Iterable[Any]:
    items: Iterable[Any] = container.values() if type(container) in MAPPINGS else container
    return items
