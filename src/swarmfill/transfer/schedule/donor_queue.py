"""What the planner knows of one donor: its queue, its pace, and how much to keep on order."""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from swarmfill.transfer import blocks
from swarmfill.transfer.blocks import BLOCK_BYTES, Run
from swarmfill.transfer.schedule.rates import Meter

SLACK_S = 0.025
"""Orders cover this much beyond the round trips, for a late turn of either end's loop."""
COLD_RTTS = 3
"""A new stream's first block takes three flights of slow start: 14, 29 and 58 KB."""
FAR_S = 0.015
FEW_STREAMS = 4
STREAMS_PER_S = 1000
"""Of round trip, at the start. Every doubling of their number saves a round trip of slow start,
but their first flights together must fit the queue of a link of 1 Gbps."""
SLOW_RATE = 90e6
STREAM_WINDOW_BYTES = 512 << 10
STREAM_RATE = 150e6
"""A stream has one thread at each end. At this rate they are idle for over half of the time."""


class Reading(NamedTuple):
    """One donor that holds the step, as it is now."""

    rtt_s: float
    streams: int
    held: Sequence[Run]
    received_bytes: int
    """With the blocks that have only partly arrived."""
    partial_bytes: int = 0
    breaks: int = 0
    """How many streams have failed. Each may have taken blocks with it."""
    fellow: bool = False
    """It is another joiner of the same step, and no member."""
    saturated: bool = False
    """It is a member whose NIC is full."""


class Forecast(NamedTuple):
    delay_s: float
    """Until its queue starts to count."""
    cost_s: float
    """For each block."""


def first_width(rtt_s: float, gentle: bool) -> int:
    return FEW_STREAMS if gentle else max(FEW_STREAMS, round(rtt_s * STREAMS_PER_S))


def has_time(rtt_s: float, missing_bytes: int, rates: Collection[float]) -> bool:
    """Whether a new donor should start on few streams, given the rates of those at work.

    On a slow link, many streams would each crawl through a block at once, and overflow it. Its rate
    is not known yet; but slow links come together, and in a long transfer slow start hardly counts.
    """
    trips = 20 if max(rates, default=0.0) < SLOW_RATE else 200
    return bool(rates) and missing_bytes > sum(rates) * rtt_s * trips


@dataclass
class Supply:
    reading: Reading
    meter: Meter = field(default_factory=Meter)
    queue: deque[Run] = field(default_factory=deque)
    queued: int = 0
    """The blocks of `queue` that are still missing."""
    twins: set[int] = field(default_factory=set)
    """Those of its blocks that may be in flight from another donor."""
    choices: Sequence[Run] = ()
    """What it holds, with what no other partial holder has in front."""
    rare: Sequence[Run] | None = None
    """What a member holds and no fellow does. None if there are no fellows."""
    spared: bool = False
    elsewhere: bytearray | None = None
    """1 for each block that another donor holds. None if one holds them all."""
    partial: bool = False
    dry: bool = False
    """It holds nothing more that is wanted."""
    width: int = 0
    ordered_at: float | None = None
    drained_at: float = 0.0
    """When all of its queue should have come."""
    reask_at: float = 0.0
    asked_twice: bool = False
    raced: bool = False

    @property
    def offer(self) -> Sequence[Run]:
        """What may be ordered from it, the best first."""
        return self.rare or () if self.spared else self.choices

    @property
    def young(self) -> bool:
        """Too new for its measured rate to mean anything."""
        return self.meter.busy_s < (COLD_RTTS - 1) * self.reading.rtt_s or not self.meter.started

    @property
    def in_flight(self) -> int:
        """About the most of its blocks that have left its queue, and so cannot be recalled."""
        return self.width + int(self.meter.peak_rate * self.reading.rtt_s / BLOCK_BYTES)

    def forecast(self, now: float) -> Forecast:
        rtt_s, meter = self.reading.rtt_s, self.meter
        delay_s = 2 * max(0.0, meter.silent_s - rtt_s)
        if self.young:
            age_s = 0.0 if self.ordered_at is None else now - self.ordered_at
            age_s = max(age_s, meter.busy_s + rtt_s) if meter.started else age_s
            streams = self.width or min(self.reading.streams, first_width(rtt_s, gentle=False))
            rate = max(meter.rate, 2 * streams * BLOCK_BYTES / max(rtt_s, 0.002))
            return Forecast(delay_s + max(0.0, COLD_RTTS * rtt_s - age_s), BLOCK_BYTES / rate)
        begun_bytes = min(self.reading.partial_bytes, self.queued * BLOCK_BYTES // 2)
        return Forecast(delay_s - begun_bytes / meter.rate, BLOCK_BYTES / meter.rate)

    def window(self, gentle: bool) -> tuple[int, int]:
        """How many blocks to keep on order, and on how many streams."""
        rtt_s, rate, ramping = self.reading.rtt_s, self.meter.rate, self.meter.ramping
        flight_bytes = rate * rtt_s * (3.0 if ramping else 1.75)
        window = math.ceil(9 / 8 * (flight_bytes + rate * SLACK_S) / BLOCK_BYTES)
        needed = max(flight_bytes / STREAM_WINDOW_BYTES, rate / STREAM_RATE * (1 + ramping))
        width = max(2, min(FEW_STREAMS, window // 2), round(needed))
        if self.young or (ramping and not gentle):  # Its rate so far says little.
            width = max(width, self.width or first_width(rtt_s, gentle))
        width = min(width, self.reading.streams)
        if self.young:
            window = max(window, width, 48 if rtt_s < 0.01 else 0)
        return window + width, width

    def expect(self, now: float) -> None:
        """Called before its queue grows."""
        if not self.queued:
            self.meter.expect(now + self.reading.rtt_s)
            self.ordered_at = now if self.ordered_at is None else self.ordered_at

    def enqueue(self, want: Sequence[Run], now: float) -> None:
        self.expect(now)
        self.queue += want
        self.queued += blocks.length(want)
        delay_s, cost_s = self.forecast(now)
        due_s = max(0.0, delay_s) + 1.25 * (self.reading.rtt_s + self.queued * cost_s)
        self.drained_at = now + due_s + 0.005
        self.asked_twice = self.raced = False

    def strike_off(self, have: bytearray) -> list[Run]:
        """Forgets what has arrived. Returns the twins that the other donor delivered after all."""
        counts = [have.count(0, *run) for run in self.queue]
        if 0 in counts:
            self.queue = deque(run for run, n in zip(self.queue, counts, strict=True) if n)
        self.queued = sum(counts)
        arrived = {block for block in self.twins if have[block]}
        self.twins -= arrived
        return [(block, block + 1) for block in arrived]
