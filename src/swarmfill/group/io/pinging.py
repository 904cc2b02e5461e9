"""Measures the queue that this worker's bytes meet on their way to a member.

A joiner's streams cannot show it: their round trips also hold the joiner's own queues, both ways.
"""

from __future__ import annotations

import math
from collections import deque

from swarmfill.group.messages import Message, Seconds

_SPELL_S = 2.0
"""After so long a pause it starts afresh, since the two clocks drift apart."""
_FRESH_S = 0.1
_MOST_UNANSWERED = 8


class Ping(Message, frozen=True):
    """Answered at once, and in order."""


class Pong(Message, frozen=True):
    at: Seconds
    """When the ping arrived, by the clock of the worker that answers."""


class Pinger:
    """Pure. A delay counts from the least that it has seen, so the clocks need not agree."""

    def __init__(self) -> None:
        self._unanswered: deque[float] = deque()
        self._asked_at = -math.inf
        self._least_out_s = self._least_trip_s = math.inf
        self._queue_s, self._answered_at = math.inf, -math.inf

    def ask(self, now: float, busy: bool = False) -> bool:
        """Whether to send a ping. On a `busy` link it would only time the payload before it."""
        if now - self._asked_at > _SPELL_S:
            self._least_out_s = self._least_trip_s = math.inf
        self._asked_at = now
        if room := not busy and len(self._unanswered) < _MOST_UNANSWERED:
            self._unanswered.append(now)
        return room

    def answered(self, pong: Pong, now: float) -> None:
        if self._unanswered:
            sent_at = self._unanswered.popleft()
            out_s, trip_s = pong.at - sent_at, now - sent_at
            self._least_out_s = min(self._least_out_s, out_s)
            self._least_trip_s = min(self._least_trip_s, trip_s)
            # The round trip bounds what the drift of the clocks can add.
            self._queue_s = min(out_s - self._least_out_s, trip_s - self._least_trip_s)
            self._answered_at = now

    def queue_s(self, now: float) -> float:
        """Infinite unless an answer is fresh: a queue that overflows drops the pings too."""
        fresh = now - self._answered_at < _FRESH_S + 2 * min(self._least_trip_s, _FRESH_S)
        return self._queue_s if fresh else math.inf
