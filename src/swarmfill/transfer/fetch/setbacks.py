"""Decides how to make the next pull, from the ways in which earlier rolling pulls failed. Pure."""

from __future__ import annotations

from swarmfill.transfer.fetch.join import Restart
from swarmfill.transfer.fetch.rolling import Suspect, Unrollable

_RESTARTS = 2
"""After more restarts in a row, as when the layout keeps changing, one pull is made whole."""


class Setbacks:
    def __init__(self, unparted: str = "") -> None:
        self.fallback = unparted
        """Why the state is pulled whole, if it is."""
        self._lasting = bool(unparted)
        self._restarts = self._suspicions = 0
        self._shunned: frozenset[str] = frozenset()

    @property
    def suspects_apply(self) -> bool:
        return self._suspicions > 0

    def begin(self) -> frozenset[str] | None:
        """The donors that the next pull avoids, or None if it must not roll.

        Only the next: a corrupt donor repairs itself, and may be the only one by then.
        """
        shunned, self._shunned = self._shunned, frozenset()
        if self._lasting or self._restarts > _RESTARTS:
            self._restarts = 0
            return None
        self.fallback = ""
        return shunned

    def failed(self, restart: Restart) -> None:
        self._restarts += 1
        self._suspicions += isinstance(restart, Suspect)
        self._shunned = restart.corrupt
        self._lasting = isinstance(restart, Unrollable) or self._suspicions > 1
        if self._lasting or self._restarts > _RESTARTS:
            self.fallback = str(restart)

    def passed(self) -> None:
        self._restarts = self._suspicions = 0
