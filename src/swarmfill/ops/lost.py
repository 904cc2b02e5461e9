"""The workers that one has lost sight of. Any of them may be alive, and hold a copy."""

from __future__ import annotations

from collections.abc import Iterable, Mapping

from swarmfill.group.failure_detector import is_one_process
from swarmfill.group.node.status import GroupStatus
from swarmfill.ops.wire import Place

MOST = 256
"""Nearly a week of a run that loses 40 machines a day."""


class Lost:
    def __init__(self) -> None:
        self._present: list[Place] = []
        self._lost: list[Place] = []
        self._incarnations: dict[Place, int] = {}

    def note(self, group: GroupStatus, heard_of: Iterable[str]) -> None:
        """Of the learners that others feed, it has `heard_of` only the addresses."""
        present = [(each.name, each.address) for each in group.learners]
        present += [(each.name, each.address) for each in group.members]
        present += [(at, at) for at in {*heard_of} - {at for _, at in present}]
        taken = {at for _, at in present}
        lost = [(name, at) for name, at in self._lost + self._present if at not in taken]
        self._present, self._lost = present, lost[-MOST:]

    def note_processes(self, incarnations: Mapping[Place, int]) -> None:
        """A successor may have the same address on another host, as containers do.

        So its predecessor stays lost, under a label that nobody confirms for.
        """
        for (name, at), incarnation in incarnations.items():
            is_new = not is_one_process(
                incarnation, self._incarnations.get((name, at), incarnation)
            )
            if is_new and (earlier := (name, f"{at}#earlier")) not in self._lost:
                self._lost.append(earlier)
        kept = self._incarnations.keys() & {*self._present, *self._lost}
        self._incarnations = {**{each: self._incarnations[each] for each in kept}, **incarnations}

    def places(self) -> tuple[Place, ...]:
        """Their names and last addresses."""
        return (*self._lost,)
