"""Buffers of which some are copies, made only for a reader who asks for them."""

from __future__ import annotations

from collections.abc import Callable, Collection, Sequence
from typing import overload


def with_copies(
    own: list[memoryview], copied: Collection[int], copy: Callable[[int], memoryview]
) -> Sequence[memoryview]:
    """`own`, but for the places in `copied`. A donor reads only a few parts in each step."""
    return _Lazy(own, copied, copy) if copied else own.copy()


class _Lazy(Sequence[memoryview]):
    def __init__(
        self, own: list[memoryview], copied: Collection[int], copy: Callable[[int], memoryview]
    ) -> None:
        self._own, self._copy = own, copy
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
