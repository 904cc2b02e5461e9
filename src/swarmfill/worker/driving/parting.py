"""Works out how the program ends its worker, and tells the keeper and the group."""

from __future__ import annotations

import sys

from swarmfill.errors import HandedOver, WorkerClosed
from swarmfill.group import events
from swarmfill.net import forks
from swarmfill.worker import exits, handled
from swarmfill.worker.keeping.rules import Ending, Keeper
from swarmfill.worker.sidecar.launcher import Launcher


def _is_orderly(error: BaseException | None) -> bool:
    """Whether no `Exception` is behind this exit, as when a signal's handler calls `sys.exit`."""
    while (error := handled.own(error)) and not isinstance(error, Exception):
        error = error.__context__
    return error is None


class Parting:
    """The group hears only the first word on it."""

    def __init__(self, keeper: Keeper, sidecar: Launcher, owner: forks.Owner) -> None:
        self._keeper, self._sidecar, self._owner = keeper, sidecar, owner
        self._has_spoken = False

    def note_ending(self) -> None:
        """Looks at the exception on this thread, or at the one that has ended the program."""
        self._keeper.ended(ending := self._ending())
        self._announce(ending in (Ending.WELL, Ending.KEYBOARD))

    def note_exit(self) -> None:
        self._has_spoken |= exits.is_undecided()  # It has no good end to tell of.
        self.note_ending()

    def bid_farewell(self, batch_seed: int | None) -> None:
        """Tells the group that no batch is to blame for this worker's going, or which one is.

        It says nothing if an exception is on its way, and cannot be traced to a batch.
        """
        parting = events.IN_ORDER if _is_orderly(sys.exception()) else batch_seed
        if parting is not None and self._owner.is_here:
            self._has_spoken = True
            self._sidecar.bid_farewell(parting)

    def interrupt(self) -> None:
        self._announce(well=True)
        self._sidecar.interrupt()

    def _ending(self) -> Ending:
        error = exits.uncaught() or handled.own(sys.exception())
        if _is_orderly(error) and not (isinstance(error, SystemExit) and error.code):
            return Ending.KEYBOARD if isinstance(error, KeyboardInterrupt) else Ending.WELL
        is_interrupted = self._sidecar.was_interrupted and isinstance(error, WorkerClosed)
        is_dismissed = is_interrupted or isinstance(error, HandedOver)
        return Ending.DISMISSED if is_dismissed else Ending.CRASHED

    def _announce(self, well: bool) -> None:
        if not self._has_spoken and self._owner.is_here:
            self._has_spoken = True
            self._sidecar.announce_end(well)
