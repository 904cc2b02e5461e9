"""Spreads several kinds of places evenly over a line, with no table and in both directions."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence


class Weave:
    """Each stretch of the line has the kinds in proportion to `counts`, within a few places.

    The kinds are halved again and again, and each half has its rounded share of every prefix.
    """

    def __init__(self, counts: Sequence[int]) -> None:
        self._before = list(itertools.accumulate(counts, initial=0))

    def split(self, start: int, stop: int) -> Iterator[tuple[int, int, int]]:
        """Each kind in that stretch of the line, with the range of its own places that is there."""
        before, open_halves = self._before, [(0, len(self._before) - 1, start, stop)]
        while open_halves:
            low, high, start, stop = open_halves.pop()
            if start < stop and high - low == 1:
                yield low, start, stop
            elif start < stop:
                middle = (low + high) // 2
                left, both = before[middle] - before[low], before[high] - before[low]
                first, last = (start * left + both // 2) // both, (stop * left + both // 2) // both
                open_halves.append((middle, high, start - first, stop - last))
                open_halves.append((low, middle, first, last))

    def counts(self, stop: int) -> list[int]:
        """How many places each kind has before that one."""
        found = [0] * (len(self._before) - 1)
        for kind, _, count in self.split(0, stop):
            found[kind] = count
        return found

    def place(self, kind: int, own: int) -> int:
        """Where that kind has its `own` place."""
        before, low, high, turns = self._before, 0, len(self._before) - 1, []
        while high - low > 1:
            middle = (low + high) // 2
            turns.append((kind < middle, before[middle] - before[low], before[high] - before[low]))
            low, high = (low, middle) if kind < middle else (middle, high)
        for is_left, left, both in reversed(turns):
            if is_left:
                own = ((own + 1) * both - both // 2 - 1) // left
            else:
                own = (own * both + both // 2) // (both - left)
        return own
