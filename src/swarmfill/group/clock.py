"""A clock that leaves out the time for which this worker was paused."""

from __future__ import annotations

from swarmfill.group.stops import Stops

_LONGEST_TICK_S = 0.25
_SLEEP_S = 1.0
_MAX_ALLOWANCE_S = 4.0
_ONE_LAG_S = 0.4
"""One pause, however long, says little about the neighbors. Lagging again and again does."""
_FORGET_S_PER_S = 0.3


class Clock:
    """Stands still while the process does, so that a pause or a jump makes nobody look silent."""

    def __init__(self) -> None:
        self.now = 1.0
        self.allowance_s = 0.0
        """Added to timeouts after this machine has lagged, since its neighbors may lag too."""
        self.woke_at: float | None = None
        """When it last came out of a pause in which the others may have gone on without it."""
        self.paused_s = 0.0
        """All the time that it has left out."""
        self.stops = Stops()
        self._outside: float | None = None

    def advance(self, outside: float) -> None:
        """Every call gives a later `now`."""
        passed = 0.0 if self._outside is None else outside - self._outside
        self._outside = outside
        if passed > _SLEEP_S:
            self.woke_at = self.now + _LONGEST_TICK_S
        if passed > _LONGEST_TICK_S:
            lag_s = min(2 * (passed - _LONGEST_TICK_S), _ONE_LAG_S)
            self.allowance_s = min(self.allowance_s + lag_s, _MAX_ALLOWANCE_S)
            self.stops.stopped(passed, self.now)
            self.paused_s += passed - _LONGEST_TICK_S
            passed = _LONGEST_TICK_S
        elif self.allowance_s and passed > 0:
            self.allowance_s = max(0.0, self.allowance_s - passed * _FORGET_S_PER_S)
        self.now += passed if passed > 1e-6 else 1e-6
