"""The workers that one has lost sight of. Any of them may be alive, and hold a copy."""

from __future__ import annotations

from swarmfill.group.node.status import GroupStatus

MOST = 256
"""Nearly a week of a run that loses 40 machines a day."""


class Lost:
    def __init__(self) -> None:
        self._present: dict[str, str] = {}
        self._lost: dict[str, str] = {}

    def note(self, group: GroupStatus) -> None:
        present = {each.name: each.address for each in group.learners}
        present |= {each.name: each.address for each in group.members}
        taken = {*present.values()}
        known = (self._lost | self._present).items()
        lost = [(name, at) for name, at in known if name not in present and at not in taken]
        self._present, self._lost = present, dict(lost[-MOST:])

    def places(self) -> tuple[tuple[str, str], ...]:
        """Their names and last addresses."""
        return (*self._lost.items(),)
