"""How much one sender may have in flight, how fast and on how many streams. Pure.

TCP's slow start takes eight round trips to fill a far link. A sender on a tuned host skips it, and
is held to a pace instead, which starts at `JUMP_RATE` and doubles for as long as it all arrives.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.rates import SAMPLE_S, UNKNOWN_AGES, RateMeter

JUMP_RATE = 1.5e9 / 8
"""A link of 1 Gbps queues the excess of one round trip, and a faster one is found in the next."""
_JUMP_S = 1.6
"""A load that one sender would carry sooner starts more slowly. If the first flights overflow a
slow link, the repair then costs a like share of any load's time."""
_TOTAL_S = 0.25
"""After so long, what comes from all senders together shows what the receiver's link can take."""
FAR_S = 0.015
FEW_STREAMS = 4
MUTE_S = 0.3
"""Longer than TCP waits, beyond its round trips, to send a lost packet again."""
LONGEST_REST_S = 0.2
"""A receiver looks at its senders at least this often, so a longer gap shows that it was paused."""
_SLACK_S = 0.025
"""The window covers this much beyond the round trips, for a late turn of either end's loop."""
_COLD_RTTS = 3
"""In slow start a stream's first block takes three flights: 14, 29 and 58 KB."""
_FIRST_BYTES, _FIRST_S = 3 * BLOCK_BYTES, 0.1
"""Fewer bytes in less time say little of a rate."""
LEAST_RATE = 1e6
"""No guess or limit is lower. Silence measures as no rate, and a sender held to that stays so."""
_STREAM_RATE = 150e6
"""A stream has one thread at each end. At this rate they are idle for over half of the time."""
_LONE_RATE = 5e6
_UNLIMITED_BYTES = 1 << 46


class Reading(NamedTuple):
    rtt_s: float
    streams: int
    received_bytes: int
    """Since the streams were made, with the blocks that have only partly arrived."""
    breaks: int = 0
    """How many streams have failed. Each may have taken blocks with it."""
    tuned: bool = False
    """The sender's streams start with a large window, and the receiver's can take it."""
    warm_rate: float = 0.0
    """That at which the streams can start, if they were warmed and measured beforehand."""
    wasted_bytes: int = 0
    """Of those received: the receiver had them already, or no longer wanted them."""
    unread_s: float = 0.0
    """A block may have waited so long in the receiver's own sockets, if it is short of cores."""
    ages_s: tuple[float, float] = UNKNOWN_AGES
    """How long ago the first and the last of the blocks came that are new in this reading."""


class Steering(NamedTuple):
    window_bytes: int = 0
    """How much it may have sent that TCP has yet to acknowledge."""
    width: int = 1
    """How many of the streams are to send."""
    rate: float = 0.0
    """In bytes a second. Only a tuned sender needs to keep to it."""


class Intake:
    """What all of a receiver's senders show together, of a load of `size_bytes`."""

    def __init__(self, size_bytes: float = math.inf, most_jump: float = math.inf) -> None:
        self.ceiling = math.inf
        """The receiver's own link may take no more, so no one sender is believed beyond it."""
        self.start_rate = JUMP_RATE
        self.jump_rate = max(min(size_bytes / _JUMP_S, most_jump), JUMP_RATE / 10)
        self.come_bytes = self.wasted_bytes = 0
        self.late_s, self.due_at = 0.0, math.inf
        """How late its turns have lately been, as for want of a core, and when the next is due."""
        self._meter, self._alone_rate = RateMeter(), self.jump_rate

    def observe(self, now: float, flows: Sequence[Flow], busy: bool, crowd: int) -> None:
        """A sender serves up to a `crowd` of receivers."""
        meter, self.late_s = self._meter, max(0.8 * self.late_s, now - self.due_at - _SLACK_S)
        meter.observe(now, self.come_bytes, _TOTAL_S / 4, busy, paced=False)
        if meter.busy_s > _TOTAL_S:
            self.ceiling = max(meter.peak_rate * (3 if meter.ramping else 1.5), LEAST_RATE)
        # Slow links come together, so the first to be measured speak for the rest.
        known = [each.rate for each in flows if each.meter.busy_s > 0.03]
        most = 2 * max(known) if len(known) > 1 else math.inf
        self.start_rate = min(JUMP_RATE / crowd, most)
        self.jump_rate = self._alone_rate / crowd
        # If all are slow the load will take long, so a jump gains little and may clog a link.
        means = [f.meter.mean(min(f.meter.busy_s, 1)) for f in flows if f.meter.busy_s > 0.05]
        if len(means) > 1 and max(means) < JUMP_RATE / 3:
            self.jump_rate = min(self.jump_rate, JUMP_RATE / 10)


class Flow:
    """What is owed will have come after `delay_s` and its size over `rate`."""

    def __init__(self, reading: Reading, intake: Intake) -> None:
        self.reading, self._intake = reading, intake
        self._start_rate = reading.warm_rate or JUMP_RATE
        self.meter, self._base_bytes = RateMeter(), reading.received_bytes
        self.rate = self.delay_s = self.window_bytes = self._pace = self._lost_bytes = 0.0
        self.young = True
        """Too new for its measured rate to mean anything."""
        self._width, self._full = FEW_STREAMS, False
        self._ordered_at: float | None = None
        self._paces = deque([(0.0, self._start_rate)])
        self.told, self.mute_s = Steering(), MUTE_S

    @property
    def mute(self) -> bool:
        return self.meter.silent_s > self.mute_s + 4 * self.reading.rtt_s

    @property
    def hoped_rate(self) -> float:
        """If it goes on rising, or if it is in a dip that ends."""
        meter = self.meter
        if self.young:
            return self.rate
        rising = meter.ramping and not (self._full or self.delay_s)
        return max(self.rate * (1 + rising), self._mean_rate)

    @property
    def _mean_rate(self) -> float:
        return self.meter.mean(min(max(self.meter.busy_s, SAMPLE_S), 1.0))

    def overlook_dip(self) -> None:
        """For an idle sender, which is measured again only if its rate earns it more work."""
        if not self.young:
            self.rate = max(self.rate, min(self._mean_rate, self._intake.ceiling))

    def expect(self, now: float) -> None:
        """An idle sender is given work."""
        self.meter.expect(now + self.reading.rtt_s)
        self._ordered_at = now if self._ordered_at is None else self._ordered_at

    def observe(self, now: float, reading: Reading, busy: bool) -> None:
        self._intake.come_bytes += reading.received_bytes - self.reading.received_bytes
        self._intake.wasted_bytes += reading.wasted_bytes - self.reading.wasted_bytes
        self.reading, meter, rtt_s = reading, self.meter, reading.rtt_s
        come_bytes = reading.received_bytes - self._base_bytes
        meter.most_rate = self._fastest_rate(now)
        meter.observe(now, come_bytes, rtt_s, busy, reading.tuned, reading.ages_s)
        # A flight that seems slow at first may only have begun late, at either end.
        paced_s = rtt_s / 6 if meter.rate > 0.7 * self.told.rate else rtt_s / 2
        least_s = paced_s if reading.tuned else (_COLD_RTTS - 1) * rtt_s
        few = come_bytes < _FIRST_BYTES
        early = meter.busy_s < max(least_s, SAMPLE_S, _FIRST_S * few)
        self.young = early and (few or (self.young and come_bytes < self.window_bytes))
        if few and meter.busy_s > max(least_s, SAMPLE_S):
            self._start_rate = min(self._start_rate, 2 * _FIRST_BYTES / meter.busy_s)
        # Slow start delivers in bursts, and a slow link a block at a time.
        gap_s = rtt_s if meter.ramping and not reading.tuned else rtt_s / 4 + SAMPLE_S
        gap_s += min(BLOCK_BYTES / max(meter.peak_rate, 1.0), _SLACK_S)
        self.delay_s = 2 * max(0.0, meter.silent_s - gap_s)
        if self.young:
            self._guess(0.0 if self._ordered_at is None else now - self._ordered_at)
        else:
            self._follow(now)

    def write_off(self) -> None:
        """What is in flight may never come, and must not close the window."""
        self._lost_bytes += self.window_bytes

    def forget(self) -> None:
        """It has stalled, so what was measured says nothing of what it can do next."""
        self._start_rate = min(self._start_rate / 4, JUMP_RATE) + 4 * BLOCK_BYTES
        self.meter, self._base_bytes, self._ordered_at = (
            RateMeter(),
            self.reading.received_bytes,
            None,
        )

    def steering(self) -> Steering:
        """A near sender is left to TCP, since its window would be gone before it is renewed."""
        window = round(self._lost_bytes + self.window_bytes)
        window = window if self.reading.rtt_s >= FAR_S else _UNLIMITED_BYTES
        return Steering(window, self._width, self._pace)

    def is_news(self, steering: Steering) -> bool:
        """Whether it is worth a message of its own."""
        told_bytes = self.told.window_bytes
        resized = not 0.75 * told_bytes <= steering.window_bytes <= 1.125 * told_bytes
        faster = self.reading.tuned and abs(steering.rate - self.told.rate) > self.told.rate / 8
        return resized or faster or steering.width > self.told.width

    def late_at(self, now: float, awaited_bytes: float) -> float:
        """When so many more bytes are late. The longer it is silent, the less a look can gain."""
        meter = self.meter
        wait_s = max(meter.due_at - now, 0.0) + 1.5 * awaited_bytes / self.rate
        meter.rest_s = min(max(wait_s, meter.silent_s / 4, SAMPLE_S), LONGEST_REST_S)
        return now + meter.rest_s

    def _guess(self, age_s: float) -> None:
        rtt_s, streams, tuned = self.reading.rtt_s, self.reading.streams, self.reading.tuned
        jump_rate = self._intake.jump_rate if tuned or rtt_s < FAR_S else math.inf
        most = self.reading.warm_rate or min(self._intake.start_rate, jump_rate)
        self._start_rate = max(min(self._start_rate, most), LEAST_RATE)
        wanted = streams * self._start_rate / JUMP_RATE if rtt_s >= FAR_S else 0
        wanted = streams if self.reading.warm_rate else wanted
        self._width = min(streams, max(FEW_STREAMS, round(wanted)))
        slow_start = 2 * self._width * BLOCK_BYTES / max(rtt_s, 0.002)
        self.rate = self._start_rate if tuned else min(slow_start, self._start_rate)
        self.delay_s += max(0.0, rtt_s * (1 if tuned else _COLD_RTTS) - age_s)
        self.window_bytes, self._pace = self.rate * (1.2 * rtt_s + 3 * SAMPLE_S), self._start_rate

    def _follow(self, now: float) -> None:
        rtt_s, streams, meter = self.reading.rtt_s, self.reading.streams, self.meter
        ceiling = self._intake.ceiling
        far, pace = rtt_s >= FAR_S, self._earlier_pace(now)
        self.rate, peak_rate = min(meter.rate, ceiling), min(meter.peak_rate, ceiling)
        gain = 3.0 if meter.ramping else 1.5
        if far and self.reading.tuned:
            self._full = peak_rate < 0.8 * pace
            gain = 1.4 if self._full else 2.5 if meter.busy_s < rtt_s else 2.0
        self._pace = max(peak_rate * (gain if far else 3), LEAST_RATE)
        needed = peak_rate / _STREAM_RATE * (1 + meter.ramping)
        if far:  # A stream that is set aside takes its open window with it.
            needed = max(needed, gain * peak_rate * rtt_s / BLOCK_BYTES / 3)
            needed = max(needed, self._width * (meter.ramping and not self.reading.tuned))
        # Each stream has a block in the receiver's queue, which is short if its link is slow.
        few = math.ceil(min(FEW_STREAMS, max(peak_rate, self._intake.ceiling / 8) / _LONE_RATE))
        few = FEW_STREAMS if meter.silent_s > MUTE_S / 2 + rtt_s else few  # One may be stuck.
        self._width = min(streams, max(few, round(needed)))
        ahead_s = max(gain * rtt_s + SAMPLE_S, rtt_s + _SLACK_S)
        self.window_bytes = peak_rate * ahead_s + self._width * BLOCK_BYTES

    def _fastest_rate(self, now: float) -> float:
        """Bytes that waited to be read come in a burst. A pace raised on that would overflow."""
        rtt_s = self.reading.rtt_s
        if not (self.reading.tuned and rtt_s >= FAR_S and self.meter.ramping):
            return math.inf
        return 1.1 * max((pace for at, pace in self._paces if at <= now - rtt_s), default=math.inf)

    def _earlier_pace(self, now: float) -> float:
        """That at which the bytes were sent that now arrive."""
        paces = self._paces
        paces.append((now, self.told.rate))
        while len(paces) > 1 and paces[1][0] < now - 1.25 * self.reading.rtt_s - SAMPLE_S:
            paces.popleft()
        return paces[0][1]
