"""What a worker knows of its own stops, such as those of a machine that its host starves.

Nobody else can tell these from a fault of a link, so each worker judges itself and says the result.
See journal/waiting-out-stops.md.
"""

from __future__ import annotations

import enum
import math

_AGAIN_S = 2.0
"""Of running. One stop says nothing of the next, and two within this time do."""

_LATELY_S, _STARVED, _FED = 15.0, 1 / 3, 1 / 6
"""A worker is starved from when its stops take the first share of the last seconds, until they take
the second. A burst that is over before then costs the group less than going without it would."""

_TURN_S = 45.0
"""After so long it starts afresh, so its work counts now and then. It may alone hold some data."""

_MOST_COUNTED_S = 1.0
"""Of one stop. A long one is a single event, such as a move to another host."""


class Running(enum.IntEnum):
    STEADILY = 0
    FITFULLY = 1
    STARVED = 2


class Stops:
    """Its times are those of a clock that leaves the stops out."""

    def __init__(self) -> None:
        self._last_at = -math.inf, -math.inf
        self._share, self._stopped_s = 0.0, 0.0
        self._starved_at: float | None = None
        """On a clock that includes the stops."""

    def stopped(self, for_s: float, now: float) -> None:
        kept = math.exp(-min(for_s, _MOST_COUNTED_S) / _LATELY_S)
        share = 1 - (1 - self._share_at(now)) * kept
        self._stopped_s += for_s
        if self._starved_at is None and share > _STARVED:
            self._starved_at = now + self._stopped_s
        # No more is remembered, so it is back about ten seconds after its last stop.
        self._share, self._last_at = min(share, _STARVED), (self._last_at[1], now)

    def running(self, now: float) -> Running:
        if self._starved_at is not None:
            if now + self._stopped_s - self._starved_at > _TURN_S:
                self._share = 0.0
            if self._share_at(now) > _FED:
                return Running.STARVED
            self._starved_at = None
        return Running.FITFULLY if now - self._last_at[0] < _AGAIN_S else Running.STEADILY

    def _share_at(self, now: float) -> float:
        return self._share * math.exp((self._last_at[1] - now) / _LATELY_S)
