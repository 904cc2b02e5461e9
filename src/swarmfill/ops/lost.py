"""The workers that one has lost sight of. Any of them may be alive, and hold a copy."""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group.node.status import GroupStatus
from swarmfill.ops.wire import Place

MOST = 256
"""Nearly a week of a run that loses 40 machines a day."""


class Lost:
    def __init__(self) -> None:
        self._present: list[Place] = []
        self._lost: list[Place] = []

    def note(self, group: GroupStatus, heard_of: Iterable[str]) -> None:
        """Of the learners that others feed, it has `heard_of` only the addresses."""
        present = [(each.name, each.address) for each in group.learners]
        present += [(each.name, each.address) for each in group.members]
        present += [(at, at) for at in {*heard_of} - {at for _, at in present}]
        taken = {at for _, at in present}
        lost = [(name, at) for name, at in self._lost + self._present if at not in taken]
        self._present, self._lost = present, lost[-MOST:]

    def places(self) -> tuple[Place, ...]:
        """Their names and last addresses."""
        return (*self._lost,)
