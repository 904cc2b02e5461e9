"""Which whole state a worker could give to an operator, and the one set aside for a repair."""

from __future__ import annotations

from collections.abc import Generator
from typing import Any, NamedTuple

from swarmfill.worker import effects

_Flow = Generator[effects.Effect, Any, None]


class Copy(NamedTuple):
    run: bytes
    step: int
    compared: bool = True
    """False while a copy from before a recovery replays the new run, and has yet to match it."""
    disputes: bool = False
    """It differs from a root in the log, or has changed though no program could do that."""
    is_untried: bool = False
    """As `Survivor` has it."""
    edits: int = 0
    """How many declared edits it has been through at this step."""


class Custody:
    def __init__(self) -> None:
        self.offered: Copy | None = None
        """The whole, verified state that was last published, until it is outvoted or written."""
        self.kept: Copy | None = None
        """The state from before this repair. One that was outvoted is set aside too, but is not
        named here: it is put back only if the worker stops."""
        self.awaits_proof = False
        """The old state is kept after its repair, until this worker's `apply` has matched again."""
        self._keeping = False

    def keep(self, trusted: bool) -> _Flow:
        """Sets the state aside before a pull, in case every donor dies during it."""
        if self.offered:
            yield from self.discard()
        if not self._keeping and (trusted or self.offered):
            self._keeping, self.kept = True, self.offered
            yield effects.Keep(self.offered.run if self.offered else None)

    def keep_until_proven(self) -> None:
        self.kept, self.awaits_proof = None, True

    def discard(self) -> _Flow:
        self.awaits_proof = False
        if self._keeping:
            self._keeping, self.kept = False, None
            yield effects.Discard()

    def revert(self) -> Generator[effects.Effect, Any, Copy | None]:
        """Takes the state from before the repair back, with its seal, if there is one."""
        if not (kept := self.kept) or not (yield effects.Revert()):
            return None
        self._keeping, self.kept, self.offered = False, None, kept
        return kept
