"""How fast a donor may send in all. Pure: TCP's counters and the time go in, a rate comes out.

TCP fills whatever queue it is given, and a hundred streams keep a NIC's queue overflowing, so that
a step's packets are dropped again and again. Nothing is configured: once every joiner's path shows
loss together with delay, the queue is the donor's own, and it stays just under what got through.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Hashable, Mapping
from typing import NamedTuple

LOSS = 0.02
QUEUE_S = 0.002
SHARE = 0.88
"""Of the rate that got through. The rest is for step traffic, and to drain the queue."""
GROWTH_PER_S = 0.1
STEADY_S = 1.5
"""With no overflow for this long, the limit doubles every half second, and soon ends."""
LONE_S = 0.4
"""With few joiners the queue may be one link's, which can speed up, so a limit ends this soon."""
CROWD = 3
"""So many paths do not overflow together by chance."""
_MIN_SPAN_S = 0.045


class Path(NamedTuple):
    """The streams to one joiner. The counts are totals."""

    delivered_bytes: int
    resent_bytes: int
    rtt_s: float
    """The least seen."""
    queue_s: float
    """How far above that the streams at work are now."""


class Pacer:
    def __init__(self) -> None:
        self.rate = math.inf
        """In bytes a second."""
        self._before: Mapping[Hashable, Path] = {}
        self._seen_at = self._cut_at = -math.inf
        self._got_through: deque[float] = deque(maxlen=6)
        self._overflowed = False

    def observe(self, now: float, paths: Mapping[Hashable, Path]) -> None:
        span_s = now - self._seen_at
        newcomers = paths.keys() - self._before.keys()
        if not paths or (newcomers and len(self._before) < CROWD):  # Theirs may be faster paths.
            self.rate, self._overflowed = math.inf, False
            self._got_through.clear()
        elif span_s < max(_MIN_SPAN_S, 2 * min(path.rtt_s for path in paths.values())):
            return
        else:
            unused = Path(0, 0, 0.0, 0.0)
            self._adjust(now, span_s, [(paths[k], self._before.get(k, unused)) for k in paths])
        self._before, self._seen_at = paths, now

    def _adjust(self, now: float, span_s: float, pairs: list[tuple[Path, Path]]) -> None:
        busy = [(path, old) for path, old in pairs if path.delivered_bytes > old.delivered_bytes]
        delivered = sum(path.delivered_bytes - old.delivered_bytes for path, old in busy)
        resent = sum(path.resent_bytes - old.resent_bytes for path, old in busy)
        self._got_through.append(delivered / span_s)
        queued = sum(path.queue_s > QUEUE_S for path, _ in busy) > 0.7 * len(busy)
        overflowing = queued and resent > LOSS * delivered
        lapsed = len(pairs) < CROWD and not queued and now - self._cut_at > LONE_S
        # Slow start always ends in one overflow, and a cut takes a span to show.
        if overflowing and (self._overflowed or self.rate < math.inf or len(busy) >= CROWD):
            if now - self._cut_at > max(2.5 * span_s, 0.25):
                self.rate, self._cut_at = SHARE * max(self._got_through), now
        elif lapsed or (self.rate > 2 * max(self._got_through) and now - self._cut_at > STEADY_S):
            self.rate = math.inf
        elif now - self._cut_at > STEADY_S:
            self.rate *= 4**span_s
        else:
            self.rate *= 1 + GROWTH_PER_S * span_s
        self._overflowed = overflowing
