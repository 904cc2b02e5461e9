"""How fast a donor may send in all. Pure: TCP's counters and the time go in, a rate comes out.

TCP fills whatever queue it is given, and a hundred streams keep a NIC's queue overflowing, so that
a step's packets are dropped again and again. Nothing is configured: once most joiners' paths show
loss together with a delay that the group's links have too, the queue is the donor's own. The delay
at that moment is its depth, and from then on the rate holds it partly full, which keeps the NIC
busy and leaves room for steps.
"""

from __future__ import annotations

import math
import statistics
from collections import deque
from collections.abc import Hashable, Mapping
from typing import NamedTuple

LOSS = 0.01
QUEUE_S = 0.002
FILL = 0.35
"""Of the queue's depth. It is drained from there on."""
_FAST_RATE, _FAST_QUEUE_S, _STANDING_S = 1e9, 0.0045, 0.006
"""A lone joiner that gets so much is limited as soon as a queue stands. Each hop of a step would
wait in it, and one round trip of overflow loses a hundred megabytes."""
SHARE = 0.96
LEAST_SHARE, _CROWDS_SHARE = 0.7, 0.4
"""Of the capacity, however much is being sent again. A crowd's many streams resend more."""
GROWTH_PER_S, _FAST_GROWTH_PER_S, _CALM_GROWTH_PER_S = 0.05, 1.0, 2.0
_LIFTING_SPANS = 100
"""A limit ends when the queue has been empty for so long."""
_FADING, _FAST_FADING = 0.95, 0.99
_IN_USE = 0.88
"""Of the limit. One that is used less says nothing of the capacity, and is hardly raised."""
_REGAINED = 0.1
"""In each span, up to the most that has lately got through."""
_STUCK = 0.8
_ESCAPE_S = 0.15
"""Once more gets through than the capacity that was seen, the limit doubles this often."""
_SATURATED_S = 5.0
_MIN_SPAN_S = 0.045
_KEPT_SPANS, _BUSY_SPANS = 8, 4


class Path(NamedTuple):
    """The streams to one joiner. The counts are totals."""

    delivered_bytes: int
    resent_bytes: int
    rtt_s: float
    """The least seen."""
    queue_s: float
    """How far above that the streams at work are now."""


class _Span(NamedTuple):
    rate: float
    resent_rate: float
    queue_s: float
    """What most paths have at least, and so what they may share."""
    rtt_s: float


class Pacer:
    def __init__(self) -> None:
        self.rate = math.inf
        """In bytes a second."""
        self._before: Mapping[Hashable, Path] = {}
        self._seen_at, self._ceded_bytes = -math.inf, 0
        self._spans: deque[_Span] = deque(maxlen=_KEPT_SPANS)
        self._full_s = self._capacity = self._peak = 0.0
        self._saturated_until = -math.inf
        self._lone = self._fast = False
        self._draining = self._calm = 0
        """For how many spans in a row the queue has been too long, or nearly empty."""

    def observe(
        self,
        now: float,
        paths: Mapping[Hashable, Path],
        ceded_bytes: int = 0,
        own_queue_s: float = math.inf,
    ) -> None:
        """`ceded_bytes` is the total of the step traffic, which the limit also covers. Any queue
        beyond the `own_queue_s` that this traffic meets is the joiners' own."""
        span_s = now - self._seen_at
        if len(paths) > 1 and self._lone:  # That limit may have been one joiner's link.
            self._before = {}
        if not paths or not self._before:
            self._lone = False
            self.rate, self._full_s, self._peak = math.inf, 0.0, 0.0
            self._spans.clear()
            self._draining = self._calm = 0
        elif span_s < _MIN_SPAN_S:
            return
        elif span := self._measure(span_s, paths):
            rate = span.rate + (ceded_bytes - self._ceded_bytes) / span_s
            self._fast = len(paths) == 1 and max(rate, self._peak) > _FAST_RATE
            queue_s = span.queue_s if self._fast else min(span.queue_s, own_queue_s)
            span = span._replace(rate=rate, queue_s=queue_s)
            self._spans.append(span)
            unlimited = self.rate == math.inf
            self._adjust(span, span_s, len(paths) > 1)
            self._lone |= unlimited and self.rate < math.inf and len(paths) == 1
            if self._draining and len(paths) > 1:
                self._saturated_until = now + _SATURATED_S
        self._before, self._seen_at, self._ceded_bytes = paths, now, ceded_bytes

    @property
    def saturated(self) -> bool:
        """Several joiners have lately filled the queue."""
        return self._seen_at < self._saturated_until

    @property
    def _standing(self) -> bool:
        return len(self._spans) > 1 and self._spans[-2].queue_s > self._spans[-1].queue_s / 2

    def _measure(self, span_s: float, paths: Mapping[Hashable, Path]) -> _Span | None:
        pairs = ((path, self._before.get(key, Path(0, 0, 0, 0))) for key, path in paths.items())
        busy = [(path, old) for path, old in pairs if path.delivered_bytes > old.delivered_bytes]
        if not busy:
            return None
        gains = [(path.delivered_bytes - old.delivered_bytes, path.rtt_s) for path, old in busy]
        delivered = sum(gain for gain, _ in gains)
        return _Span(
            delivered / span_s,
            max(0, sum(path.resent_bytes - old.resent_bytes for path, old in busy)) / span_s,
            sorted(path.queue_s for path, _ in busy)[int(0.3 * len(busy))],
            sum(gain * rtt_s for gain, rtt_s in gains) / delivered,
        )

    def _adjust(self, span: _Span, span_s: float, crowd: bool) -> None:
        spans = self._spans
        overflowing = span.queue_s > QUEUE_S and span.resent_rate > LOSS * span.rate
        # Slow start ends in a burst, which overflows a queue long before the rate is the capacity.
        settled = crowd or (len(spans) == _KEPT_SPANS and span.rate > self._peak / 2)
        if overflowing and (self.rate < math.inf or (self._standing and settled)):
            # A loss beside a shorter queue than before is more likely a joiner's own.
            depth_s = max(FILL * max(each.queue_s for each in spans), _FAST_QUEUE_S * self._fast)
            self._full_s = max(depth_s, _FADING * self._full_s)
        elif self.rate == math.inf:
            level = _IN_USE * span.rate < self._peak < span.rate / _IN_USE
            standing = level and len(spans) > 1 and spans[-2].queue_s > _STANDING_S
            self._peak = max(_FADING * self._peak, span.rate)
            if not (self._fast and span.queue_s > _STANDING_S and (standing or overflowing)):
                return
            self._full_s = _FAST_QUEUE_S
        elif self._draining >= _KEPT_SPANS and span.queue_s > _STUCK * spans[0].queue_s:
            # A queue that does not drain when we slow down is somebody else's.
            self._full_s = max(self._full_s, 1.2 * min(each.queue_s for each in spans))
        self._draining = self._draining + 1 if span.queue_s > self._full_s else 0
        self._calm = self._calm + 1 if span.queue_s < max(QUEUE_S, self._full_s / 3) else 0
        # One span may be a burst of acknowledgements, and many may have lacked blocks to send.
        best = sorted(each.rate for each in spans)[-2:][0]
        beyond = 1 + 2 * self._full_s / span_s
        if span.queue_s > self._full_s:
            fading = _FADING
            if self._fast and not overflowing:  # A late thread shows as a queue too.
                fading = _FAST_FADING if span.rate > _IN_USE * self._peak else 1.0
            self._peak = max(fading * self._peak, span.rate, best * self._fast)
            self._capacity = max(best, min(span.rate, 1.25 * best))
            busy = [each.rate for each in spans if each.queue_s > self._full_s / 2]
            if self._fast:  # Its spans are long enough to be exact, unless a loss stalls them.
                self._capacity = self._peak
            elif len(busy) >= _BUSY_SPANS:  # The best of many would be a step's burst.
                self._capacity = min(self._capacity, statistics.fmean(busy))
            share = SHARE - (span.queue_s - self._full_s) / (span_s + span.rtt_s) / 2
            rate = share * self._capacity - overflowing * span.resent_rate
            self.rate = max(rate, (_CROWDS_SHARE if crowd else LEAST_SHARE) * self._capacity)
        # A crowd would fill the queue faster than the next span can show it.
        elif not (crowd or self._fast) and self.rate > beyond * self._capacity:
            self.rate *= 2 ** min(span_s / _ESCAPE_S, 32)
            self.rate = math.inf if self.rate > 2 * max(best, self._capacity) else self.rate
        elif self.rate == math.inf or (self._calm >= _LIFTING_SPANS and not self.saturated):
            self.rate = math.inf
        else:
            growth = self._room(span, span_s, crowd)
            self.rate = max(self.rate, SHARE * self._capacity) * (1 + growth)

    def _room(self, span: _Span, span_s: float, crowd: bool) -> float:
        """The share by which the limit may rise. If it is at the capacity, the excess will fit."""
        least = GROWTH_PER_S * span_s
        if self._calm and not crowd:
            least = max(least, min(_REGAINED, SHARE * self._peak / self.rate - 1))
        if self._fast:  # The further it gets beyond the capacity, the less that is believed.
            excess = min(self.rate / self._capacity - 1, _FAST_GROWTH_PER_S * span_s)
            least = max(least, 2 * GROWTH_PER_S * span_s, excess)
        latest = [each.rate for each in self._spans][-_BUSY_SPANS:]
        if statistics.fmean(latest) < _IN_USE * self.rate:
            return 0.0 if crowd else least
        room = (self._full_s - span.queue_s) / (span_s + span.rtt_s) / 3
        return max(least, room, _CALM_GROWTH_PER_S * span_s * (crowd and self._calm >= _KEPT_SPANS))
