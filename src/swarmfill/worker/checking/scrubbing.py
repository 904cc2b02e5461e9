"""Compares this worker's root of each step's scrub range with the group's."""

from __future__ import annotations

from collections.abc import Generator
from typing import Any

from swarmfill.group.events import FULL_PASS, NOTHING, Stepped
from swarmfill.worker import effects
from swarmfill.worker.checking.verification import VerificationStatus


class Scrubbing:
    """Tracks one pass over the state.

    It begins anew whenever the state is not the last step's successor.
    """

    def __init__(self, verification: VerificationStatus) -> None:
        self._verification = verification
        self.scrub_range, self.peak_limit = NOTHING, 0.0
        self._root = b""
        self._since = self._covered = 0
        """The step from which every scrub range has matched, and their widths together."""
        self._is_proof = False
        """Whether `apply` had really run by that step, so that a match proves it right."""

    def stepped(self, stepped: Stepped) -> None:
        self.scrub_range, self.peak_limit, self._root = stepped.scrub_range, stepped.peak_limit, b""

    def root(self) -> Generator[effects.Effect, Any, bytes]:
        if self.scrub_range.width and not self._root:
            self._root = yield effects.Hash(scrub_range=self.scrub_range)
        return self._root

    def skip(self) -> None:
        self._covered = 0

    def compare(
        self, step: int, root: bytes, applied: bool, trained: bool
    ) -> Generator[effects.Effect, Any, None]:
        """Compares this step's scrub range with the group's `root`.

        A full pass of matching ranges counts as an audit of the step at which it began.
        """
        if self.scrub_range.width and (yield from self.root()) != root:
            self._verification.disputes = True
        if self._verification.disputes or not (self.scrub_range.width and applied):
            self.skip()
            return
        if not self._covered:
            self._since, self._is_proof = step, trained
        self._covered += self.scrub_range.width
        if self._covered >= FULL_PASS:
            self._covered = 0
            self._verification.scrubbed(self._since, self._is_proof)
