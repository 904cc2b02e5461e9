"""Buffers of which some are copies, made only for a reader who asks for them."""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Any, overload


class Lazy(Sequence[memoryview]):
    """`own`, but for the places in `copied`. A donor reads only a few parts in each step."""

    def __init__(
        self,
        own: list[memoryview],
        copied: Collection[int],
        copy: Callable[[int], memoryview],
        strided: Mapping[int, Any],
    ) -> None:
        self._own, self._copy, self._strided = own, copy, strided
        self._copies: dict[int, memoryview | None] = dict.fromkeys(copied)

    def __len__(self) -> int:
        return len(self._own)

    @overload
    def __getitem__(self, index: int) -> memoryview: ...

    @overload
    def __getitem__(self, index: slice) -> list[memoryview]: ...

    def __getitem__(self, index: int | slice) -> memoryview | list[memoryview]:
        at = range(len(self._own))[index]
        if isinstance(at, range):
            return [self[each] for each in at]
        found = self._copies.get(at, self._own[at])
        if found is None:
            found = self._copies[at] = self._copy(at)
        return found

    def in_place(self, at: int) -> Any:
        """For a reader that follows strides, and so can do without most copies."""
        return self._strided[at] if at in self._strided else self[at]


def with_copies(
    own: list[memoryview],
    copied: Collection[int],
    copy: Callable[[int], memoryview],
    strided: Mapping[int, Any] | None = None,
) -> Sequence[memoryview]:
    """The `strided` arrays are those that differ from their copies only in their order."""
    return Lazy(own, copied, copy, strided or {}) if copied else own.copy()
