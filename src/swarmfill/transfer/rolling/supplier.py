"""What the rolling planner knows of one donor, and how much that one may have in flight. Pure."""

from __future__ import annotations

import math
from dataclasses import dataclass, field
from typing import NamedTuple

from swarmfill.transfer.blocks import BLOCK_BYTES
from swarmfill.transfer.rolling.ledger import Job
from swarmfill.transfer.schedule.donor_queue import FAR_S, FEW_STREAMS, SLACK_S, Reading, Supply
from swarmfill.transfer.wire import UNLIMITED_BYTES

BURST_S = 0.08
_FAR_WINDOW = 0.75
"""Of a pull at one step. A lost packet costs more here, since nobody can race its block."""
_SETTLED_RTTS, _STREAM_FLIGHT_BYTES = 12, 2 * BLOCK_BYTES
_RAMP_BLOCKS = 6
"""For each stream. On the shorter of the far paths, slow start would outrun the joiner's orders."""


class Offer(NamedTuple):
    """One donor, as it is now."""

    reading: Reading
    usual_bytes: int
    """The largest piece that its pool usually takes."""
    most_bytes: int
    steady: bool
    """Nobody can have left the step that it has reached."""
    joiners: int = 1


@dataclass
class Supplier:
    offer: Offer
    supply: Supply
    jobs: list[Job] = field(default_factory=list)
    """Those that it can send now, and not at a step that it has yet to reach."""
    waiting: list[Job] = field(default_factory=list)
    """Large ones for which its pool has had no room yet."""
    base_bytes: int = 0
    """What it had sent before its rate was last forgotten."""
    idle_since: float = math.inf
    forgiven: int = 0
    owed_bytes: int = 0
    delay_s: float = 0.0
    rate: float = 1.0
    rests_until: float = 0.0
    reordered_at: float = -math.inf
    allowed_bytes: int = 0
    due_at: float = math.inf
    """The earliest time for which the end of its present jobs was ever forecast."""

    @property
    def measured(self) -> bool:
        """A near link's first burst is over within a few round trips, and says nothing."""
        return not self.supply.meter.ramping and self.supply.meter.busy_s > BURST_S

    def window(self) -> tuple[float, int]:
        """How many bytes may be in flight, and on how many streams."""
        blocks, width = self.supply.window(gentle=False)
        if self.offer.reading.rtt_s < FAR_S:
            return blocks * BLOCK_BYTES, width
        # A stream that is set aside takes its open window with it, so only a slow link loses any.
        streams = self.offer.reading.streams
        if self.measured and self.supply.meter.busy_s > _SETTLED_RTTS * self.offer.reading.rtt_s:
            flight_bytes = self.rate * self.offer.reading.rtt_s
            streams = min(streams, max(FEW_STREAMS, round(flight_bytes / _STREAM_FLIGHT_BYTES)))
        blocks += 2 * (streams - width) * self.supply.young
        if self.supply.meter.ramping:
            nearness = min(1, 2 * FAR_S / self.offer.reading.rtt_s)
            blocks = max(blocks, round(_RAMP_BLOCKS * streams * nearness**2))
        return _FAR_WINDOW * blocks * BLOCK_BYTES + self.measured * self.rate * SLACK_S, streams

    def allow(self, window: float) -> bool:
        """Whether it should be told that it may send more. A near donor is left to TCP."""
        reading = self.offer.reading
        allowed = reading.received_bytes + window * (1 + reading.breaks)
        if reading.rtt_s < FAR_S:
            allowed = UNLIMITED_BYTES
        if allowed < self.allowed_bytes + window / 8:
            return False
        self.allowed_bytes = min(int(allowed), UNLIMITED_BYTES)
        return True

    def finish_s(self, more_bytes: int) -> float:
        busy_s = self.delay_s + self.owed_bytes / self.rate
        return max(busy_s, self.offer.reading.rtt_s) + more_bytes / self.rate
