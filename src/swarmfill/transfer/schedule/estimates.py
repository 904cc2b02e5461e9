"""How the transfer as a whole is going, and what is worth doing in the time that is left."""

from __future__ import annotations

import math
from collections.abc import Mapping

from swarmfill.transfer import blocks
from swarmfill.transfer.schedule.donor_queue import Reading, has_time
from swarmfill.transfer.schedule.rates import Meter

USEFUL_RTTS = 5
"""From dialing a stream to its first whole block."""
PACKED_STREAM_RATE = 400e6
"""Up to this rate, packing costs a stream's one thread too little to slow it."""
_SPAN_S = 0.05


class Outlook:
    def __init__(self) -> None:
        self._meter = Meter()
        self.left_s = math.inf
        self._idle = False
        self._missing_bytes = 0
        self._marks: tuple[float, dict[int, int]] = (0.0, {})
        self._rates: dict[int, float] = {}

    def observe(
        self, now: float, received_bytes: int, missing_bytes: int, readings: Mapping[int, Reading]
    ) -> None:
        self._idle, self._missing_bytes = not readings, missing_bytes
        self._meter.expect(now)
        rtt_s = min((reading.rtt_s for reading in readings.values()), default=0.0)
        self._meter.observe(now, received_bytes, rtt_s, busy=True)
        self.left_s = missing_bytes / self._meter.rate if self._meter.rate else math.inf
        then, before = self._marks
        if now - then > _SPAN_S or (now - then > _SPAN_S / 10 and self._meter.ramping):
            totals = {key: reading.received_bytes for key, reading in readings.items()}
            self._rates = {key: (totals[key] - before.get(key, 0)) / (now - then) for key in totals}
            self._marks = now, totals

    def is_worth(self, rtt_s: float, nearest_rtt_s: float, elapsed_s: float) -> bool:
        """Whether to open streams to a donor. Hundreds of idle handshakes slow the useful ones."""
        if self._idle or rtt_s < 4 * nearest_rtt_s + 0.002:
            return True
        # Far nearer donors show within a few of their own round trips how long they will need.
        known = not self._meter.ramping or elapsed_s > 2 * rtt_s + 0.03
        return known and self.left_s > USEFUL_RTTS * rtt_s

    def has_time(self, rtt_s: float) -> bool:
        return not self._meter.ramping and has_time(
            rtt_s, self._missing_bytes, self._rates.values()
        )

    def is_slow(self, least_s: float) -> bool:
        """Whether the links, and not this machine, will take this long for the rest."""
        spare = blocks.packing_pays(4 * self._meter.rate)
        return not self._meter.ramping and self.left_s > least_s and spare

    def should_pack(self, donor: int, streams: int) -> bool:
        slow = self._rates.get(donor, 0.0) < streams * PACKED_STREAM_RATE
        return slow and blocks.packing_pays(sum(self._rates.values()))
