"""Each part's usual offer, kept so that a sync does no work in Python for the other parts."""

from __future__ import annotations

import functools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from swarmfill.state.codec import Listed

FACTOR = 8
"""An offer may be so many times the median. The journal has what sound and wild ones reach."""


class Offered(NamedTuple):
    """One offer's size, and the inner steps with a gradient that it holds."""

    size: float = 0.0
    steps: int = 0


_NOTHING = Offered()


class Medians:
    """By part. It never changes."""

    def __init__(self, sizes: Iterable[Offered], floor: Offered = _NOTHING) -> None:
        self._sizes, self._floor = tuple(sizes), floor

    def __len__(self) -> int:
        return len(self._sizes)

    def __getitem__(self, part: int) -> Offered:
        return max(self._sizes[part], self._floor)

    def __iter__(self) -> Iterator[Offered]:
        return (max(each, self._floor) for each in self._sizes)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Medians) and [*self] == [*other]

    def __repr__(self) -> str:
        return f"Medians({[*self]})"

    @functools.cached_property
    def largest(self) -> Offered:
        return max(*self._sizes, self._floor)

    @functools.cached_property
    def listed(self) -> Listed:
        """As the state has them."""
        return Listed.of([list(each) for each in self])

    def at_least(self, floor: Offered) -> Medians:
        raised = Medians(self._sizes, max(floor, self._floor))
        raised.largest = max(self.largest, floor)
        return raised

    def with_part(self, part: int, size: Offered) -> Medians:
        sizes = [*self._sizes]
        sizes[part] = size
        changed = Medians(sizes, self._floor)
        changed.listed = self.listed.with_item(part, list(changed[part]))
        if size >= self.largest or self[part] < self.largest:
            changed.largest = max(self.largest, size)
        return changed
