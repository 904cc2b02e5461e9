"""Takes the streams of a joiner that is still loading through slow start, and measures them.

The donor is in charge, since only it sees a queue build up, and since it must bound what is sent.
"""

from __future__ import annotations

from collections.abc import Callable

from swarmfill import _native
from swarmfill.bulk import blocks
from swarmfill.bulk.flow import JUMP_RATE, LEAST_RATE
from swarmfill.bulk.pacer import LOSS, Path
from swarmfill.bulk.rates import RateMeter
from swarmfill.net.link import WARM_S
from swarmfill.transfer import wire

MOST_BYTES = 32 << 20
_RATE = 2 * JUMP_RATE
"""Each byte of filler opens the windows by one byte, and they are opened for this rate."""
_SLACK_S, _LEAST_QUEUE_S, _DIALING_S = 0.02, 0.005, 1.0
_MOST_TRIPS = 12
_SERIAL, _LABEL, _ALL_STREAMS = 1 << 62, (0, 0, 0, 0), 255


class Warmup:
    def __init__(
        self,
        outlet: _native.Outlet,
        donors: int,
        tuned: bool,
        say: Callable[[wire.Sized | wire.Warmed], None],
        now: float,
    ) -> None:
        self._outlet, self._donors, self._say, self._began = outlet, donors, say, now
        self._pace, self._meter = _RATE * tuned, RateMeter()
        self._size_bytes, self._done = 0, False
        self._has_told_size = False
        outlet.pad(WARM_S)

    def tell_size(self, own_bytes: int) -> None:
        """Tells the joiner how much memory the state needs, so that it can map that meanwhile."""
        if own_bytes and not self._has_told_size:
            self._has_told_size = True
            self._say(wire.Sized(own_bytes))

    def tick(self, now: float, state_bytes: int | None) -> bool:
        """Advances the warm-up, or pauses it if `state_bytes` is None. True while it goes on."""
        if self._done or not self._outlet.counters()[0]:
            return not self._done and now - self._began < _DIALING_S
        outlet, meter, going = self._outlet, self._meter, state_bytes is not None
        path = Path(*outlet.path())
        trip_s = path.rtt_s + _SLACK_S
        if state_bytes is not None and not self._size_bytes:
            most_bytes = min(_RATE * trip_s, state_bytes / self._donors, MOST_BYTES)
            count = max(1, int(most_bytes / blocks.BLOCK_BYTES))
            self._size_bytes = count * blocks.BLOCK_BYTES
            outlet.ship(_SERIAL, _LABEL, *blocks.zeros(count), b"")
        outlet.steer(self._size_bytes * going, _ALL_STREAMS, self._pace)
        come_bytes = min(path.delivered_bytes, outlet.counters()[1])
        meter.observe(now, come_bytes, path.rtt_s, going, paced=True)
        full = path.queue_s > max(path.rtt_s / 4, _LEAST_QUEUE_S)
        full |= path.resent_bytes > LOSS * come_bytes + blocks.BLOCK_BYTES
        full |= meter.busy_s > _MOST_TRIPS * trip_s
        if going and meter.busy_s and (full or come_bytes >= self._size_bytes):
            self._done = True
            outlet.recall(_SERIAL)
            # Unless the link is full, slow start's next flight is twice the last.
            self._say(wire.Warmed(max(meter.peak_rate * (1 if full else 2), LEAST_RATE)))
        return going

    def close(self) -> None:
        self._outlet.recall(_SERIAL)
        self._outlet.pad(0)
