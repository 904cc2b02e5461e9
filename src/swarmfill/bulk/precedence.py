"""When a donor's blocks wait for the bytes of its own steps. Pure.

TCP shares a full link by streams, and a crowd has far more of them than the steps have. So on a
link that has shown itself full, no block is sent while the steps' streams have a backlog. It needs
no estimate of the link's rate. See journal/steps-go-first.md.
"""

from __future__ import annotations

_QUEUE_S, _LOOKS, _MEMORY_S = 0.02, 2, 5.0
"""A link counts as full if the group's pings have lately waited so long, so many times in a row."""
_STANDING_S = 0.6
"""So does one on which a backlog has stood this long, since pings may be lost or misled."""
_STRAGGLING = 0.125
"""Less than this share of the largest recent backlog is a slow receiver's, and is ignored."""
_PEAK_HALF_LIFE_S = 2.0
MOST_SHARE, _MOST_SAVED_S = 0.75, 3.0
"""Blocks wait for at most this share of the time, or back-to-back sums would stop every join."""
_TURN_S = 0.25
"""Once that is used up, they flow until they have earned so much."""


class Precedence:
    def __init__(self) -> None:
        self.most_backlog: int | None = None
        """Blocks wait while the steps have more blocks queued than this. None if they never do."""
        self._seen_at = self._full_until = self._cleared_at = 0.0
        self._queued, self._peak = 0, 0.0
        self._saved_s, self._is_spent = _MOST_SAVED_S, False

    def observe(self, now: float, backlog: int, pings_queue_s: float) -> None:
        """Call it many times a second while blocks are being sent."""
        span_s, self._seen_at = now - self._seen_at, now
        self._queued = (self._queued + 1) * (pings_queue_s > _QUEUE_S)
        has_waited = self.most_backlog is not None and backlog > self.most_backlog
        self._peak = max(backlog, self._peak * 0.5 ** (span_s / _PEAK_HALF_LIFE_S))
        if backlog <= _STRAGGLING * self._peak or span_s > _STANDING_S:
            self._cleared_at = now
        if self._queued >= _LOOKS or now - self._cleared_at > _STANDING_S:
            self._full_until = now + _MEMORY_S
        earned_s = span_s * (MOST_SHARE - has_waited)
        self._saved_s = min(max(self._saved_s + earned_s, 0.0), _MOST_SAVED_S)
        self._is_spent = self._saved_s < _TURN_S if self._is_spent else not self._saved_s
        waits = now < self._full_until and not self._is_spent
        self.most_backlog = int(_STRAGGLING * self._peak) if waits else None
