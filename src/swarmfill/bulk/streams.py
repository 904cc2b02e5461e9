"""The streams from one sender: how many are needed, and what has come down them."""

from __future__ import annotations

import math
import resource
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from swarmfill import _native
from swarmfill.bulk import blocks
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.bulk.flow import FAR_S, FEW_STREAMS, Flow

NEAR_STREAMS, TUNED_STREAMS, MAX_STREAMS = 16, 12, 96
_MAX_ALL_STREAMS, _CORE_STREAMS, _TUNED_CORE_STREAMS = 768, 64, 20
"""Tuned streams all run at full speed from the start, and would starve the receiver's loop."""
_CORE_RATE = 2.5e9 / 8
_STREAMS_PER_S = 1000
"""Of round trip. Every doubling of their number saves a round trip of slow start, but their first
flights together must fit the queue of a link of 1 Gbps."""
_WINDOW_BYTES = 2 << 20
"""What one stream keeps in flight with Linux's stock buffers."""
_TUNED_WINDOW_BYTES = 2.75e6
"""It leaves a quarter of the buffer free, so that the rate can rise."""
_HOPED_S, _HOPED_RATE = 4.0, 25e9 / 8
"""A stream takes two round trips to dial. So while a tuned sender speeds up, it gets those that
would carry the load in this time, up to this rate."""
_STREAM_BYTES = 1 << 20
"""A stream is not worth its handshake for less."""
SENDERS_STREAMS, FEW_RECEIVERS, _CROWDS_STREAM_BYTES = 256, 2, 4 << 20
"""All of a sender's receivers share the first. Each still gets a few if those are used up."""
_REDIALS = 2


class Counters(NamedTuple):
    threads: int = 0
    """Streams that are open or opening."""
    streams: int = 0
    breaks: int = 0
    bad_blocks: int = 0
    read_bytes: int = 0
    """All that the sockets have delivered."""
    wire_bytes: int = 0
    stored_bytes: int = 0
    kept_bytes: int = 0
    """The receiver had them already, so only their headers came."""
    wasted_bytes: int = 0
    unread_s: float = 0.0
    """The longest time for which any stream's socket has now held bytes that are yet to be read."""
    first_age_s: float = math.inf
    last_age_s: float = math.inf
    """How long ago the first and the last block came, of those since the last `ring_at`."""

    @property
    def ages_s(self) -> tuple[float, float]:
        return self.first_age_s, self.last_age_s

    @property
    def whole_bytes(self) -> int:
        return self.stored_bytes + self.kept_bytes + self.wasted_bytes

    @property
    def received_bytes(self) -> int:
        """With the blocks under way. TLS and headers add 0.2%, which must not pass for those."""
        partial = max(0, self.read_bytes - self.wire_bytes * 1003 // 1000)
        return self.whole_bytes + min(partial, 2 * self.threads * BLOCK_BYTES)


def stream_count(rtt_s: float, size_bytes: int, tuned: bool = False, joiners: int = 1) -> int:
    """How many to start with, from a sender that serves so many.

    Without a tuned sender, a far link needs many for slow start. A near one needs as many as the
    cipher takes. A few fill one joiner's share of a crowded sender's NIC.
    """
    far = TUNED_STREAMS if tuned else min(64, round(rtt_s * _STREAMS_PER_S))
    near = min(NEAR_STREAMS, blocks.cores())
    count = near if rtt_s < FAR_S else far if tuned else max(far, near)
    count = min(count, max(FEW_STREAMS if rtt_s > FAR_S else 2, math.ceil(2 * count / joiners)))
    return max(1, min(count, size_bytes // _STREAM_BYTES))


def can_help(rtt_s: float, left_s: float, tuned: bool) -> bool:
    """Whether streams that are dialed now would bring enough in the time that is left."""
    return left_s > (2.5 if tuned else 6) * rtt_s


def streams_for(flow: Flow, left_s: float, tuned: bool, size_bytes: float = math.inf) -> int:
    """How many it takes to keep its window in flight. Beside streams that are at speed, one in
    slow start holds its blocks for long, so it is worth adding only far from the end."""
    rtt_s, meter = flow.reading.rtt_s, flow.meter
    if rtt_s <= FAR_S or left_s <= (4 if tuned else 20) * rtt_s:
        return 0
    count = min(flow.window_bytes * (1 + meter.ramping), size_bytes) / _WINDOW_BYTES
    if tuned:  # Each can fill its buffer at once, and more would only cost wake-ups.
        hoped_rate = max(3 * meter.peak_rate, size_bytes / _HOPED_S) if meter.ramping else 0
        count = max(meter.peak_rate, min(hoped_rate, _HOPED_RATE)) * rtt_s / _TUNED_WINDOW_BYTES
    return min(MAX_STREAMS, math.ceil(count))


def stream_share(senders: int, tuned: bool = False) -> int:
    """All streams together take at most half of the descriptors that this process may have, and
    no more handshakes than its cores can finish within a round trip or two."""
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    each = _TUNED_CORE_STREAMS if tuned else _CORE_STREAMS
    most = min(_MAX_ALL_STREAMS, each * blocks.cores(), descriptors // 2)
    return max(1, most // max(senders, 1))


def granted_streams(others: Sequence[int], arriving: int, size_bytes: int) -> int:
    """How many a sender accepts from a receiver, beside `others` that have so many each.

    A crowd shares only as many as its load pays for.
    """
    receivers, shared = len(others) + arriving + 1, SENDERS_STREAMS
    if receivers > FEW_RECEIVERS:
        shared = min(shared, size_bytes // _CROWDS_STREAM_BYTES)
    return max(min(shared // receivers, SENDERS_STREAMS - sum(others)), FEW_STREAMS)


def jump_share(senders: int) -> float:
    """The first flights together must not overflow a small machine, whose link is small too."""
    return _CORE_RATE * blocks.cores() / max(senders, 1)


class Inflow:
    """The receiving end, when it is the one that dials. Its streams last until `stop`."""

    def __init__(self) -> None:
        self.key = secrets.token_bytes(_native.KEY_BYTES)
        self.inlet = _native.Inlet(self.key)
        self._dialed = self._redials = self._received_bytes = 0
        self._is_tentative = False

    @property
    def counters(self) -> Counters:
        return Counters(*self.inlet.counters())

    @property
    def is_intact(self) -> bool:
        return self.counters.threads >= self._dialed

    def widen(self, endpoint: tuple[str, int], count: int, ahead: int = 0) -> bool:
        """Opens streams until so many were dialed. False once they all fail, again and again.

        So many more are only connected `ahead`, until a call without any says how many are wanted.
        """
        if self._dialed and not self.inlet.counters()[0]:
            counters = self.counters
            self._redials = 1 + self._redials * (counters.wire_bytes == self._received_bytes)
            self._dialed, self._received_bytes = 0, counters.wire_bytes
        if self._redials > _REDIALS:
            return False
        if (more := max(count - self._dialed, 0)) or (self._is_tentative and not ahead):
            self.inlet.dial(endpoint[0], str(endpoint[1]), more, ahead)
            self._dialed, self._is_tentative = self._dialed + more, ahead > 0
        return True

    def trim(self) -> None:
        """Keeps one stream, until the next `widen`."""
        if self._dialed > 1:
            self._dialed = 1
            self.inlet.trim()

    def stop(self) -> None:
        self.inlet.stop()
