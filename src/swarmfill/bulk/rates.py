"""A link's rate, measured from the transfer itself."""

from __future__ import annotations

import bisect
import math
from collections import deque

from swarmfill.bulk.blocks import BLOCK_BYTES

SAMPLE_S = 0.006
"""The least time over which a rate means anything."""
UNKNOWN_AGES = math.inf, math.inf
_LONGEST_SPAN_S = 0.3
_SPANS = 4
_OWN_PAUSE_S = 0.05
_MIN_RATE = 1000.0


class RateMeter:
    """Its clock runs only while the sender has something to send, so idleness is not slowness."""

    def __init__(self) -> None:
        self.rate = 0.0
        """In bytes a second: what to expect over the next round trip or two."""
        self.ramping = True
        """Its rate is still rising, as far as can be seen. Once false it stays so."""
        self.busy_s = 0.0
        """Since its first byte."""
        self.silent_s = 0.0
        """How long a byte has been due."""
        self.most_rate = math.inf
        """What the sender is known not to exceed."""
        self.rest_s = 0.0
        """How long the next reading is meant to be in coming."""
        self._due_at = self._seen_at = 0.0
        self._flowing = False
        self._record = (0.0, 0.0)  # The last rate that was a clear record, and when.
        self._peaks = deque([(0.0, 0.0)])
        self._times, self._totals = [0.0], [0]

    @property
    def peak_rate(self) -> float:
        """The best of the last few round trips."""
        return self._peaks[0][0]

    @property
    def due_at(self) -> float:
        """When the next byte should come, or should have."""
        return self._due_at

    def expect(self, at: float) -> None:
        """An idle sender was given work, whose first byte should come then."""
        self._due_at, self._flowing = at, False

    def skip(self, now: float) -> None:
        """Stands for `observe` while nothing is due and nothing has come."""
        self._seen_at = now

    def observe(
        self,
        now: float,
        received_bytes: int,
        rtt_s: float,
        busy: bool,
        paced: bool,
        ages_s: tuple[float, float] = UNKNOWN_AGES,
    ) -> None:
        """`ages_s` says how long ago the first and the last of the new blocks came."""
        come_bytes = max(0, received_bytes - self._totals[-1])
        passed_s, self._seen_at = now - self._seen_at, now
        (first_s, last_s), idle_s = ages_s, 0.0
        if self.rate and passed_s > _OWN_PAUSE_S + rtt_s + self.rest_s:  # This end was not looking.
            self._due_at = min(self._due_at + passed_s, now)
            passed_s *= come_bytes > 0
        if not busy and last_s < passed_s:  # It has run out of work.
            idle_s = last_s
        elif not busy and self.rate and passed_s > _OWN_PAUSE_S + rtt_s:
            passed_s = min(passed_s, come_bytes / self.rate)
        self._due_at = now if come_bytes else self._due_at
        self.silent_s = max(0.0, now - self._due_at) * busy
        if come_bytes or (busy and self._flowing):
            span_s = passed_s if self._flowing else _first_span_s(passed_s, first_s, paced)
            self.busy_s += max(span_s - idle_s, 0.0)
            self._flowing = True
            self._times.append(self.busy_s)
            self._totals.append(self._totals[-1] + come_bytes)
            self._estimate(rtt_s, paced)

    def _estimate(self, rtt_s: float, paced: bool) -> None:
        # TCP delivers in bursts a round trip apart, and a slow link a block at a time.
        blocks_s = min(3 * BLOCK_BYTES / (self.rate or 1e9), _LONGEST_SPAN_S, self.busy_s)
        span_s = max(rtt_s, SAMPLE_S if self.ramping else 3 * SAMPLE_S, blocks_s)
        recent = self.mean(span_s)
        before = 2 * self.mean(2 * span_s) - recent
        if recent > 1.25 * self._record[0]:
            self._record = recent, self.busy_s
        self.ramping &= self.busy_s - self._record[1] < 1.5 * span_s or self.busy_s < 3 * span_s
        if self.ramping:
            # Paced bytes come evenly, so a part of a round trip shows their rate.
            latest = self.mean(max(min(max(span_s / 4, blocks_s), self.busy_s), SAMPLE_S))
            rate = max(recent, before, latest if paced else min(1.5 * recent, 1.15 * latest))
        else:
            steady = self.mean(min(max(_SPANS * span_s, min(self.busy_s / 4, 0.5)), self.busy_s))
            if max(recent, before) < steady / 2:
                rate = max((recent + before) / 2, steady / 4)
            else:  # One span alone may be the burst that follows a repaired loss.
                rate = max(steady, min(recent, before))
        self.rate = max(min(rate, self.most_rate), _MIN_RATE)
        peaks = self._peaks
        while peaks and peaks[-1][0] <= self.rate:
            peaks.pop()
        peaks.append((self.rate, self.busy_s))
        while peaks[0][1] < self.busy_s - max(_SPANS * span_s, 0.1):
            peaks.popleft()
        if len(self._times) > 4096:
            del self._times[:2048], self._totals[:2048]

    def mean(self, span_s: float) -> float:
        """Between two readings the bytes came evenly, or a late reading would seem a burst."""
        since_s = self.busy_s - span_s
        at = bisect.bisect_right(self._times, since_s)
        total = float(self._totals[max(0, at - 1)])
        if 0 < at < len(self._times):
            share = (since_s - self._times[at - 1]) / (self._times[at] - self._times[at - 1])
            total += (self._totals[at] - total) * share
        return (self._totals[-1] - total) / span_s


def _first_span_s(passed_s: float, age_s: float, paced: bool) -> float:
    """How long the first bytes took. If that is not known, a pace bounds a short guess's error."""
    if age_s < math.inf:
        return min(passed_s, age_s + SAMPLE_S / 6)
    half_s = min(passed_s / 2, SAMPLE_S)
    return half_s if paced else passed_s - half_s
