"""The workers that one has lost sight of. Any of them may be alive, and hold a copy."""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group.node.status import GroupStatus

MOST = 256
"""Nearly a week of a run that loses 40 machines a day."""


class Lost:
    def __init__(self) -> None:
        self._present: dict[str, str] = {}
        self._lost: dict[str, str] = {}

    def note(self, group: GroupStatus, heard_of: Iterable[str]) -> None:
        """Of the learners that others feed, it has `heard_of` only the addresses."""
        present = {each.name: each.address for each in group.learners}
        present |= {each.name: each.address for each in group.members}
        present |= {address: address for address in {*heard_of} - {*present.values()}}
        taken = {*present.values()}
        known = (self._lost | self._present).items()
        lost = [(name, at) for name, at in known if name not in present and at not in taken]
        self._present, self._lost = present, dict(lost[-MOST:])

    def places(self) -> tuple[tuple[str, str], ...]:
        """Their names and last addresses."""
        return (*self._lost.items(),)
