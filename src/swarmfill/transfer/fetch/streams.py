"""The streams from one donor in one attempt, and what has come down them."""

from __future__ import annotations

import math
import resource
import secrets
import threading
from collections.abc import Sequence
from typing import NamedTuple

from swarmfill import _native
from swarmfill.transfer import blocks
from swarmfill.transfer.blocks import Run
from swarmfill.transfer.fetch.peer import Peer
from swarmfill.transfer.schedule.donor_queue import FAR_S, Reading, first_width

NEAR_STREAMS = 16
MAX_STREAMS = 64
_LONG_BYTES, _FACTOR, _MOST_STREAMS = 8 << 30, 2, 96
"""With stock buffers, a stream for each ms of round trip carries 20 Gbps in all. So a state that
takes seconds gets more. So do the nearest of far donors, for a round trip less of slow start."""
MAX_ALL_STREAMS, _CORE_STREAMS = 768, 64
SMALL_BYTES, _DONOR_STREAMS_PER_S = 1 << 30, 4000
_STREAM_BYTES = 1 << 20
"""A stream is not worth its handshake for less."""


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
    wasted_bytes: int = 0


def stream_count(rtt_s: float, state_bytes: int | None, leading: bool = False) -> int:
    """A far donor needs many for slow start, and a near one as many as the cipher takes."""
    by_cores = min(NEAR_STREAMS, blocks.cores())
    count = min(MAX_STREAMS, max(by_cores, first_width(rtt_s, gentle=False)))
    if state_bytes is None:
        return count
    if rtt_s > FAR_S and (leading or state_bytes >= _LONG_BYTES):
        count = min(_MOST_STREAMS, _FACTOR * count)
    return max(1, min(count, state_bytes // _STREAM_BYTES))


def crowd_share(rtt_s: float, joiners: int, state_bytes: int) -> int:
    """The most streams to a donor that serves so many. A few fill one joiner's share of its NIC.

    Each more sends smaller packets, which cost more. A small state is done within slow start, and
    the crowd's first flights would all meet in one queue.
    """
    share = joiners * (2 if state_bytes >= SMALL_BYTES else joiners)
    return math.ceil(_DONOR_STREAMS_PER_S * max(rtt_s, FAR_S / 2) / share)


def stream_share(donors: int) -> int:
    """All streams together take at most half of the descriptors that this process may have, and
    no more handshakes than its cores can finish within a round trip or two."""
    descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return max(
        1, min(MAX_ALL_STREAMS, _CORE_STREAMS * blocks.cores(), descriptors // 2) // max(donors, 1)
    )


def stop_later(feeds: Sequence[Feed], delay_s: float) -> None:
    """Ending hundreds of streams stalls this process's other threads, so it can be put off."""

    def stop() -> None:
        for feed in feeds:
            feed.stop()

    if feeds:
        stopper = threading.Timer(delay_s, stop)
        stopper.daemon = True
        stopper.start()


class Feed:
    def __init__(self, peer: Peer, number: int, shipments: bool = False) -> None:
        self.peer, self._shipments = peer, shipments
        self.number = number
        """What the table of blocks calls it."""
        self.key = secrets.token_bytes(_native.KEY_BYTES)
        self.counters = Counters()
        self.most_streams = 0
        self.opening: Run | None = None
        """The blocks that it is to send unasked, counted back from the end."""
        self.rejected_bytes = 0
        """Stored, and then found to differ from the majority's."""
        self.first_byte_at: float | None = None
        self.last_byte_at: float | None = None
        self._inlet: _native.Inlet | None = None
        self._dialed = 0
        self._redials = 0
        self._attached = False

    @property
    def used_bytes(self) -> int:
        return self.counters.stored_bytes - self.rejected_bytes

    @property
    def dialed(self) -> int:
        return self._dialed

    def dial(self, state_bytes: int | None, most: int = MAX_STREAMS, leading: bool = False) -> None:
        """Opens as many streams as its distance and the state's size call for."""
        more = min(most, stream_count(self.peer.rtt_s, state_bytes, leading)) - self._dialed
        if more > 0 and (inlet := self._open()):
            inlet.dial(more)
            self._dialed += more

    def attach(self, sink: _native.Sink) -> None:
        if not self._attached and (inlet := self._open()):
            inlet.attach(sink, self.number)
            self._attached = True

    def expect(self, sink: _native.Sink) -> None:
        if inlet := self._open():
            inlet.expect(sink)

    def _open(self) -> _native.Inlet | None:
        if not self._inlet and self.peer.endpoint:
            host, port = self.peer.endpoint
            self._inlet = _native.Inlet(host, str(port), self.key, self._shipments)
        return self._inlet

    def refresh(self, now: float) -> None:
        if self._inlet:
            before, self.counters = self.counters, Counters(*self._inlet.counters())
            self.most_streams = max(self.most_streams, self.counters.streams)
            if self.counters.read_bytes > before.read_bytes:
                self.first_byte_at = self.first_byte_at or now
                self.last_byte_at = self.peer.heard_at = now

    def revive(self) -> bool:
        """False once its streams have all failed, and so have some more."""
        if self._inlet and self._dialed and not self.counters.threads:
            self._redials += 1
            if self._redials > 2:
                return False
            self._inlet.dial(self._dialed)
        return True

    @property
    def received_bytes(self) -> int:
        return self.counters.stored_bytes + self.counters.wasted_bytes + self._partial_bytes

    @property
    def _partial_bytes(self) -> int:
        """TLS and the blocks' headers add 0.2%, which must not pass for a block under way."""
        return max(0, self.counters.read_bytes - self.counters.wire_bytes * 1003 // 1000)

    def reading(self, held: Sequence[Run]) -> Reading:
        counters = self.counters
        return Reading(
            rtt_s=self.peer.rtt_s,
            streams=max(1, counters.threads),
            held=held,
            received_bytes=self.received_bytes,
            partial_bytes=self._partial_bytes,
            breaks=counters.breaks,
        )

    def stop(self) -> None:
        if self._inlet:
            self._inlet.stop()
