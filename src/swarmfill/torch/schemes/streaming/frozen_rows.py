"""Checks the frozen weights at each commit, where they lie.

See journal/bugs/frozen-flip-reaches-offers.md.
"""

from __future__ import annotations

from collections.abc import Collection

import torch

from swarmfill.errors import NotReproducible
from swarmfill.roots import Seals
from swarmfill.torch.ranks.team import Team
from swarmfill.torch.schemes.local.checksum import Checksum
from swarmfill.torch.state.weights import Weights


class FrozenRows:
    """Each rank sums the bits of its own rows, which reads them once at its device's speed.

    The seals say what a change means. They take far longer, and cannot see another rank's device.
    """

    def __init__(self, weights: Weights, moving: Collection[str], team: Team | None) -> None:
        named = (team.wholes.own_view(weights) if team else weights).replicated.items()
        self._params = {
            name: each
            for name, each in named
            if isinstance(each, torch.nn.Parameter) and name not in moving
        }
        self._sums: list[int] = []
        self._is_known, self._is_spread = False, team is not None
        self._look = team.node.task(self._changed) if team else lambda new: [self._changed(new)]

    def loaded(self) -> None:
        """Other ranks get their rows only when the call ends, so theirs wait for the next."""
        self._is_known = not self._is_spread
        if self._is_known:
            self._changed(True)

    def begin(self) -> None:
        """A worker begins. A standby keeps the sums of its load."""
        if self._is_spread or not self._is_known:
            self.loaded()

    def check(self, seals: Seals) -> None:
        """Any change is then known to the `seals`, before a step has been taken from it."""
        found = self._look(not self._is_known) if self._params else []
        changed, self._is_known = [name for names in found for name in names], True
        if not (changed and seals.verify(seals.exposed)):
            return
        if self._is_spread:
            raise NotReproducible(
                f"One rank's rows of the frozen {changed[0]!r} have changed. Unless the program "
                "wrote there, a bit has flipped in that rank's memory. No step was taken from "
                "them, and the group's copy is sound. Start this worker again."
            )
        self.loaded()  # A declared block has changed them, or the program between two workers.

    def _changed(self, is_new: bool) -> list[str]:
        sums = Checksum(self._params.values()).numbers()
        self._sums = sums if is_new else self._sums
        pairs = zip(self._params, sums, self._sums, strict=True)
        return [name for name, now, before in pairs if now != before]
