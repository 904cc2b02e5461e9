"""When a holder sees to its checkpoint. It is given the time."""

from __future__ import annotations

import math
from typing import NamedTuple

_FIRST_RETRY_S = 5.0
"""The pause after a failed checkpoint. It doubles each time, up to the usual one."""


class Rest(NamedTuple):
    """Why a run's state may stay as it is for good. Each new reason is worth a checkpoint."""

    is_done: bool = False
    """Its data has ended."""
    alone_at: int | None = None
    """The group's step, if no trainer is left."""


class SaveTimes:
    def __init__(self, every_s: float) -> None:
        self._every_s, self._retry_s = every_s, _FIRST_RETRY_S
        self._due_at, self._rest = -math.inf, Rest()

    def is_due(self, now: float, rest: Rest) -> bool:
        """It stays so until `saved` or `failed`."""
        if rest not in (self._rest, Rest()):
            self._due_at = -math.inf
        self._rest = rest
        return now >= self._due_at

    def saved(self, now: float) -> None:
        self._due_at, self._retry_s = now + self._every_s, _FIRST_RETRY_S

    def failed(self, now: float) -> None:
        pause_s = min(self._every_s, self._retry_s)
        self._due_at, self._retry_s = now + pause_s, 2 * pause_s
