"""How fast to send to one near receiver. Pure: TCP's counters and the time go in, a rate comes out.

A near link's queue holds a few milliseconds, and BBR's streams together keep more than that in
flight. Left alone they send up to half of their bytes twice, and the link's small messages are lost
among them. No credit from the receiver could come in time, so the sender watches for itself.
"""

from __future__ import annotations

import math
import statistics
from collections import deque

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.flow import FAR_S
from swarmfill.bulk.pacer import Path

_SPAN_S, _SPAN_BYTES, _KEPT_SPANS = 0.008, 16 * BLOCK_BYTES, 6
_SLOW_S = 0.1
"""A link that needs so long for a span is idle, or too slow to be steered by so few packets."""
_LOSS = 0.03
"""Beside a queue, this much is taken for an overflow."""
_DRAIN, _PROBE, _LEAST_SHARE = 0.93, 1.06, 0.8
_DEEP_RTTS = 2.5
_WARY_S = 0.5
"""So long after an overflow, a queue alone slows nothing: it may be somebody else's."""


class Throttle:
    def __init__(self) -> None:
        self.rate = math.inf
        """In bytes a second."""
        self.is_deep = False
        """It has filled a queue that is made for longer paths, such as a NIC's."""
        self._before, self._seen_at = Path(0, 0, 0, 0), -math.inf
        self._rates: deque[float] = deque(maxlen=_KEPT_SPANS)
        self._overflowed_at, self._depth_s = -math.inf, 0.0

    @property
    def is_near(self) -> bool:
        return self._before.rtt_s < FAR_S

    def is_due(self, now: float) -> bool:
        """Reading a path waits for each of its sockets, and a far one has a hundred."""
        return now - self._seen_at >= (_SPAN_S if self.is_near else _WARY_S)

    def observe(self, now: float, path: Path) -> None:
        span_s, come = now - self._seen_at, path.delivered_bytes - self._before.delivered_bytes
        if span_s < (_SPAN_S if come >= _SPAN_BYTES else _SLOW_S):
            return
        before, self._before, self._seen_at = self._before, path, now
        resent = path.resent_bytes - before.resent_bytes
        if span_s >= _SLOW_S:
            self.rate = math.inf
            return
        self._rates.append(come / span_s)
        if path.rtt_s < FAR_S and resent > _LOSS * come and path.queue_s > path.rtt_s / 4:
            recent = now - self._overflowed_at < _WARY_S
            self._overflowed_at, self._depth_s = now, max(path.queue_s, self._depth_s * recent)
        self.is_deep |= min(path.queue_s, before.queue_s) > _DEEP_RTTS * path.rtt_s > 0
        best, latest = max(self._rates), statistics.fmean([*self._rates][-2:])
        if now - self._overflowed_at > _WARY_S:
            self.rate = math.inf
        elif now == self._overflowed_at or path.queue_s > self._depth_s / 2:
            self.rate = _DRAIN * max(min(latest, self.rate), _LEAST_SHARE * best)
        elif path.queue_s > self._depth_s / 4:
            self.rate = best
        else:
            self.rate = _PROBE * max(best, min(self.rate, 1.5 * best))
