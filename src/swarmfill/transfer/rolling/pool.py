"""The shared memory through which a donor's bundles pass, and who has which stretch of it."""

from __future__ import annotations

import bisect

from swarmfill.transfer.blocks import BLOCK_BYTES, INDEX_BYTES, block_count

_USUAL_SHARE = 12
"""Of the state. It holds what the links carry during an `apply`, with room for a large part."""
_GRANTED_SHARE = 8
"""A crowd is bound by room, so it gets more wherever a budget says that there is more."""
_LEAST_BYTES = 32 << 20


def stretch_bytes(size_bytes: int) -> int:
    """What a piece takes: its index, and then its blocks."""
    count = block_count(size_bytes)
    return (block_count(count * INDEX_BYTES) + count) * BLOCK_BYTES


def piece_bytes(room_bytes: int) -> int:
    """The largest piece that fits."""
    count = room_bytes // BLOCK_BYTES
    return count * BLOCK_BYTES // (BLOCK_BYTES + INDEX_BYTES) * BLOCK_BYTES


def views(memory: memoryview, offset: int, size_bytes: int) -> tuple[memoryview, memoryview]:
    """A piece's index and slot."""
    stop = offset + stretch_bytes(size_bytes)
    slot = stop - block_count(size_bytes) * BLOCK_BYTES
    return memory[offset:slot], memory[slot:stop]


def sizes(state_bytes: int, largest_bytes: int, budget_bytes: int | None) -> tuple[int, int]:
    """How much is usually used, and the most: a lone donor must be able to give any bundle."""
    usual = max(state_bytes // _USUAL_SHARE, _LEAST_BYTES)
    usual = max(usual, min(budget_bytes or 0, state_bytes // _GRANTED_SHARE))
    most = max(usual, stretch_bytes(largest_bytes))
    budget = most if budget_bytes is None else max(budget_bytes, stretch_bytes(1))
    return min(usual, budget), min(most, budget)


class Pool:
    """First fit, so that the same few pages serve again and again."""

    def __init__(self, usual_bytes: int, most_bytes: int) -> None:
        self.usual_bytes, self.most_bytes = usual_bytes, most_bytes
        self.limit_bytes: int | None = None
        self._taken: list[tuple[int, int]] = []

    @property
    def top_bytes(self) -> int:
        return self._taken[-1][1] if self._taken else 0

    def take(self, size_bytes: int, from_top: bool = False) -> int | None:
        """The offset of room for a piece, if there is any. Small pieces that are taken `from_top`
        do not break up the room for large ones."""
        need = stretch_bytes(size_bytes)
        end = self.usual_bytes if need <= self.usual_bytes else self.most_bytes
        end = min(end, end if self.limit_bytes is None else self.limit_bytes)
        starts = [0, *(stop for _, stop in self._taken)]
        stops = [*(min(start, end) for start, _ in self._taken), end]
        holes = [(a, b) for a, b in zip(starts, stops, strict=True) if b - a >= need]
        if not holes:
            return None
        offset = holes[-1][1] // BLOCK_BYTES * BLOCK_BYTES - need if from_top else holes[0][0]
        bisect.insort(self._taken, (offset, offset + need))
        return offset

    def free(self, offset: int) -> None:
        del self._taken[bisect.bisect_left(self._taken, (offset, 0))]
