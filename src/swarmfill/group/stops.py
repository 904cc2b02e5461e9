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
        self._share, self._is_starved = 0.0, False

    def stopped(self, for_s: float, now: float) -> None:
        kept = math.exp(-min(for_s, _MOST_COUNTED_S) / _LATELY_S)
        share = 1 - (1 - self._share_at(now)) * kept
        # No more is remembered, so it is back about ten seconds after its last stop.
        self._share, self._is_starved = min(share, _STARVED), self._is_starved or share > _STARVED
        self._last_at = self._last_at[1], now

    def running(self, now: float) -> Running:
        self._is_starved = self._is_starved and self._share_at(now) > _FED
        if self._is_starved:
            return Running.STARVED
        return Running.FITFULLY if now - self._last_at[0] < _AGAIN_S else Running.STEADILY

    def _share_at(self, now: float) -> float:
        return self._share * math.exp((self._last_at[1] - now) / _LATELY_S)
