"""Which of the embeddings' rows for padding a worker has left alone, with a bit for each."""

from __future__ import annotations

from collections.abc import Collection, Iterable

_BITS = 32
"""Further rows share them, since a note has a fixed size."""


def bits_of(are_still: Iterable[bool]) -> int:
    moved = {at % _BITS for at, is_still in enumerate(are_still) if not is_still}
    return (1 << _BITS) - 1 - sum(1 << bit for bit in moved)


def still_in_all(rows: Iterable[slice], bits: Collection[int]) -> list[slice]:
    return [row for at, row in enumerate(rows) if all(each >> at % _BITS & 1 for each in bits)]
