"""Whose `apply` has been compared on which part, in a state whose updates name their parts. Pure.

A match proves only the code that has run. See journal/proof-by-parts.md.
"""

from __future__ import annotations

from collections.abc import Collection

from swarmfill.group.events import Stepped
from swarmfill.roots.seals import COMMON

_OUTVOTING = 2
"""So many other results outvote a worker's own."""


class Trials:
    def __init__(self, name: str) -> None:
        self._name = name
        self._passed: set[int] | None = set()
        """The part groups that this worker has written and then found right. None if a run has
        started from its state, which makes its program the run's."""
        self._open: set[int] = set()
        """Those that it has written for the first time since its state last matched."""
        self._written_at: dict[int, int] = {}
        self._ranked_since: dict[str, int] = {}
        """The first step that each other trainer has answered, as far as this worker has seen."""

    @property
    def open(self) -> tuple[int, ...]:
        return tuple(sorted(self._open))

    def founded(self) -> None:
        self._passed = None
        self.loaded()

    def loaded(self) -> None:
        self._open = set()
        self.forget_others()

    def forget_others(self) -> None:
        """Any of them may have been restarted in the steps that this worker has not seen."""
        self._written_at, self._ranked_since = {}, {}

    def applied(self, stepped: Stepped, written: Collection[int]) -> None:
        if self._passed is not None:
            self._open |= {*written} - self._passed - {COMMON}
        self._written_at |= dict.fromkeys(written, stepped.step)
        if written:
            self._ranked_since = (
                dict.fromkeys(self._others(stepped), stepped.step) | self._ranked_since
            )
        for name in stepped.departed:
            self._ranked_since.pop(name, None)

    def matched(self) -> None:
        if self._passed is not None:
            self._passed |= self._open
        self._open = set()

    def goes_unchecked(self, stepped: Stepped, part_group: int) -> bool:
        """Whether too few others could outvote a bit that flips as this update writes that group.

        Against a worker that has passed it, only those count that have written it before too.
        """
        others = self._others(stepped)
        if self._passed is None or part_group in self._passed:
            last, since = self._written_at.get(part_group, -1), self._ranked_since
            others = [name for name in others if since.get(name, stepped.step) <= last]
        return len(others) < _OUTVOTING

    def _others(self, stepped: Stepped) -> list[str]:
        """Those that had the right state before this update, and stay to apply it."""
        gone = {self._name, *stepped.departed}
        return [name for name in (*stepped.contributors, *stepped.nonfinite) if name not in gone]
