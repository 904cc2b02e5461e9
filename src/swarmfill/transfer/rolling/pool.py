"""The shared memory through which a donor's bundles pass, and who has which blocks of it."""

from __future__ import annotations

import bisect
import itertools
from collections.abc import Iterable
from dataclasses import dataclass

from swarmfill.transfer import blocks
from swarmfill.transfer.blocks import BLOCK_BYTES, INDEX_BYTES, Run, block_count

_USUAL_SHARE = 12
"""Of the state. It holds what the links carry during an `apply`, with room for a large part."""
_GRANTED_SHARE = 8
"""A crowd is bound by room, so it gets more wherever a budget says that there is more."""
_LEAST_BYTES = 64 << 20
_MAX_RUNS = 2048
"""Of one piece, so that they fit a message to the keeper."""


def _index_blocks(count: int) -> int:
    return block_count(count * INDEX_BYTES)


def stretch_bytes(size_bytes: int) -> int:
    """What a piece takes: its index, and its blocks."""
    count = block_count(size_bytes)
    return (_index_blocks(count) + count) * BLOCK_BYTES


def piece_bytes(room_bytes: int) -> int:
    """The largest piece that fits."""
    count = room_bytes // BLOCK_BYTES
    return count * BLOCK_BYTES // (BLOCK_BYTES + INDEX_BYTES) * BLOCK_BYTES


def view(memory: memoryview, run: Run) -> memoryview:
    return memory[run[0] * BLOCK_BYTES : run[1] * BLOCK_BYTES]


def sizes(state_bytes: int, largest_bytes: int, budget_bytes: int | None) -> tuple[int, int]:
    """How much is usually used, and the most: a lone donor must be able to give any bundle."""
    usual = max(state_bytes // _USUAL_SHARE, _LEAST_BYTES)
    usual = max(usual, min(budget_bytes or 0, state_bytes // _GRANTED_SHARE))
    most = max(usual, stretch_bytes(largest_bytes))
    budget = most if budget_bytes is None else max(budget_bytes, stretch_bytes(1))
    return min(usual, budget), min(most, budget)


@dataclass(eq=False)
class Room:
    index: Run
    runs: list[Run]
    """Where the piece's blocks are, in order, leaving out the first `sent`."""
    sent: int = 0

    @property
    def nbytes(self) -> int:
        return blocks.length(self.runs) * BLOCK_BYTES


class Pool:
    """A piece takes the lowest free blocks, so that the same few pages serve again and again.

    They need not be adjacent, and each is free again as soon as it has been sent.
    """

    def __init__(self, usual_bytes: int, most_bytes: int) -> None:
        self.usual_bytes, self.most_bytes = usual_bytes, most_bytes
        self.limit_bytes: int | None = None
        self._end = most_bytes // BLOCK_BYTES
        self._free: list[Run] = [(0, self._end)] if self._end else []

    @property
    def top_bytes(self) -> int:
        start, stop = self._free[-1] if self._free else (0, 0)
        return (start if stop == self._end else self._end) * BLOCK_BYTES

    def take(self, size_bytes: int) -> Room | None:
        need, count = stretch_bytes(size_bytes), block_count(size_bytes)
        end_bytes = self.usual_bytes if need <= self.usual_bytes else self.most_bytes
        end = min(end_bytes, end_bytes if self.limit_bytes is None else self.limit_bytes)
        end, length = end // BLOCK_BYTES, _index_blocks(count)
        free = [(start, min(stop, end)) for start, stop in self._free if start < end]
        at = next((at for at, (start, stop) in enumerate(free) if stop - start >= length), None)
        if at is None or blocks.length(free) < length + count:
            return None
        index = free[at][0], free[at][0] + length
        free[at] = index[1], free[at][1]
        runs, free = _split(free, count)
        if len(runs) > _MAX_RUNS:
            return None
        beyond = [(max(start, end), stop) for start, stop in self._free if stop > end]
        self._free = free
        self._give_back(beyond)
        return Room(index, runs)

    def shrink(self, room: Room, sent: int) -> None:
        """Its first `sent` blocks will not be read again."""
        done, room.runs = _split(room.runs, sent - room.sent)
        room.sent = sent
        self._give_back(done)

    def free(self, room: Room) -> None:
        self._give_back([room.index, *room.runs])

    def _give_back(self, runs: Iterable[Run]) -> None:
        free = self._free
        for start, stop in runs:
            first = last = bisect.bisect_left(free, (start, stop))
            if first and free[first - 1][1] == start:
                first, start = first - 1, free[first - 1][0]
            if last < len(free) and free[last][0] == stop:
                last, stop = last + 1, free[last][1]
            free[first:last] = [(start, stop)]


def _split(runs: list[Run], count: int) -> tuple[list[Run], list[Run]]:
    """Their first `count` blocks, and the rest."""
    before = itertools.accumulate((stop - start for start, stop in runs), initial=0)
    cuts = [(a, min(b, a + max(0, count - n)), b) for (a, b), n in zip(runs, before, strict=False)]
    return [(a, cut) for a, cut, _ in cuts if a < cut], [(cut, b) for _, cut, b in cuts if cut < b]
