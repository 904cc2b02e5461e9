"""A worker's part in the checks that roll: its root of each step's spot, against the group's."""

from __future__ import annotations

from collections.abc import Generator
from typing import Any

from swarmfill.group.events import NOTHING, TURN, Stepped
from swarmfill.worker import effects
from swarmfill.worker.checking.credence import Credence


class Spots:
    """It begins anew whenever the state does not come from the step before."""

    def __init__(self, credence: Credence) -> None:
        self._credence = credence
        self.spot, self.peak_limit = NOTHING, 0.0
        self._root = b""
        self._since = self._covered = 0
        """The step from which every spot has matched, and their widths together."""
        self._is_proof = False
        """At that step, the state had been through an update that was not skipped."""

    def stepped(self, stepped: Stepped) -> None:
        self.spot, self.peak_limit, self._root = stepped.spot, stepped.peak_limit, b""

    def root(self) -> Generator[effects.Effect, Any, bytes]:
        if self.spot.width and not self._root:
            self._root = yield effects.Hash(spot=self.spot)
        return self._root

    def skip(self) -> None:
        self._covered = 0

    def compare(
        self, step: int, root: bytes, applied: bool, trained: bool
    ) -> Generator[effects.Effect, Any, None]:
        """Spots that cover the state are as good as an audit of the first one's step."""
        if self.spot.width and (yield from self.root()) != root:
            self._credence.disputes = True
        if self._credence.disputes or not (self.spot.width and applied):
            self.skip()
            return
        if not self._covered:
            self._since, self._is_proof = step, trained
        self._covered += self.spot.width
        if self._covered >= TURN:
            self._covered = 0
            self._credence.patrolled(self._since, self._is_proof)
