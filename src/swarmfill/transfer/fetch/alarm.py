"""When a pull must next be looked at, if nothing comes meanwhile. Pure."""

from __future__ import annotations

import math


class Alarm:
    """Every turn clears it, and whatever still waits for a time sets it again.

    Waits of a second or more need not, since no turn is over `LONGEST_REST_S` after the last.
    """

    def __init__(self) -> None:
        self.at = -math.inf

    def clear(self) -> None:
        self.at = math.inf

    def set(self, at: float = -math.inf) -> None:
        """By default it rings at once."""
        self.at = min(self.at, at)

    def is_past(self, at: float, now: float) -> bool:
        """Whether that time has passed. If it has not, it rings then."""
        if now <= at:
            self.set(at)
        return now > at
