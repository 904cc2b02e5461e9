"""Ordered messages to one peer. Large payloads are spread over extra streams, called lanes.

One TCP stream moves about 3 MB in a round trip, which is 0.3 Gbit/s at 80 ms on any link.
Without BBR it moves a tenth of that if one packet in 10,000 is lost, and half again after a pause.
"""

from __future__ import annotations

import asyncio
import itertools
import math
import time

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.group.io.sounding import Ping, Pong, Sounder
from swarmfill.group.log.records import Count, Payload
from swarmfill.group.messages import Envelope, Message
from swarmfill.net import tcp
from swarmfill.net.frames import MAX_PAYLOAD_BYTES, allocate
from swarmfill.net.link import Link

MAX_LANES = 63
_BBR_LANES = 15
_WHOLE_BYTES = 1 << 20
_UNIT_BYTES = 32 << 10
"""A piece starts at a multiple of this."""
_PIECE_BYTES = 512 << 10
_STREAM_BYTES, _LOSSY_STREAM_BYTES = 2 << 20, 256 << 10
"""What one stream is given for each round trip, with BBR and without."""
_PAD_S = 0.04
"""Linux halves a window for each retransmission timeout without traffic. That is at least a round
trip and the 40 ms that `tcp.tune` asks for."""
_PADDED_S = 10.0
_FAR_S = 0.01
_BEATS_BYTES = 8 << 10
_REFRESH_S, _REFRESHED_BYTES = 1.0, 320 << 10
"""A larger payload would overflow a slow link's queue in each new start."""
_CPU_BYTES_PER_S = 500e6
_MAX_UNFINISHED = 64
_UNREAD_BYTES = 16 << 20
_UNREAD_PAYLOADS = 8


class Piece(Message, frozen=True):
    serial: Count
    offset: Count
    size: Count
    """Of the whole payload."""


class Sealed(Message, frozen=True):
    """Follows the pieces of its payload, and keeps its place among the other messages."""

    serial: Count
    envelope: Envelope


_Main = Envelope | Piece | Sealed | Ping | Pong
_MAIN: msgspec.msgpack.Decoder[_Main] = msgspec.msgpack.Decoder(_Main)
_LANE = msgspec.msgpack.Decoder(Piece)


class _Assembly:
    def __init__(self, size: int) -> None:
        self.payload = allocate(size)
        self.missing = size
        self._filled = bytearray(math.ceil(size / _UNIT_BYTES))

    def fill(self, offset: int, data: bytes) -> None:
        stop = offset + len(data)
        first, end = offset // _UNIT_BYTES, math.ceil(stop / _UNIT_BYTES)
        units = first * _UNIT_BYTES, min(end * _UNIT_BYTES, len(self.payload))
        if (offset, stop) != units or any(self._filled[first:end]):
            raise ProtocolError("a piece does not fit its payload")
        self.payload[offset:stop], self._filled[first:end] = data, b"\1" * (end - first)
        self.missing -= len(data)


def shares(size: int, windows: list[int]) -> list[range]:
    """Cuts a payload by the streams' windows, so that all need equally many round trips.

    Each counts for a little more, or one that is new would never get enough to grow on.
    """
    weights = [min(window, _STREAM_BYTES) + _UNIT_BYTES for window in windows]
    units, total = math.ceil(size / _UNIT_BYTES), sum(weights)
    ends = (
        min(size, units * each // total * _UNIT_BYTES) for each in itertools.accumulate(weights)
    )
    return [range(start, stop) for start, stop in itertools.pairwise([0, *ends])]


class Connection:
    def __init__(self, link: Link, address: str) -> None:
        self.link, self.address = link, address
        self.token = 0
        """The peer's name for it, which its lanes quote."""
        self.opened_at = self.knocked_at = self._refreshed_at = time.monotonic()
        self.outbound: list[Link] = []
        self.inbound: list[Link] = []
        self.lanes_wanted = 0
        self._serials = itertools.count()
        self._next_serial = self._largest_bytes = 0
        self._unfinished: dict[int, _Assembly] = {}
        self._arrival = asyncio.Event()
        self._counted = (0, 0)
        self._sounder = Sounder()
        self._bbr, self._least_rtt_s = link.has_bbr, math.inf
        self._padded_until: float | None = None

    @property
    def links(self) -> list[Link]:
        return [self.link, *self.outbound, *self.inbound]

    @property
    def stuck(self) -> bool:
        """Nothing was acknowledged over two timeouts. A paused peer's host still answers."""
        return self.link.timeouts >= 2

    @property
    def _most_unsent_bytes(self) -> int:
        """The protocol never gets this far ahead of a peer that reads."""
        return _UNREAD_BYTES + _UNREAD_PAYLOADS * self._largest_bytes

    def send(self, envelope: Envelope, payload: Payload) -> None:
        size = len(payload)
        self._largest_bytes = max(self._largest_bytes, size)
        if size > _UNIT_BYTES:
            self._prepare(size)
        whole = size <= (_LOSSY_STREAM_BYTES if self.outbound and not self._bbr else _WHOLE_BYTES)
        links = [self.link] if whole else [*self.outbound, self.link]
        unsent_bytes = sum(link.unsent_bytes for link in links)
        if unsent_bytes > self._most_unsent_bytes:
            self.abort()
        if whole:
            if _UNIT_BYTES < size <= _REFRESHED_BYTES:
                self._refresh()
            self.link.send(envelope, payload)
            return
        serial, view = next(self._serials), memoryview(payload)
        # BBR's window says little about its rate.
        windows = [0 if self._bbr else link.window_bytes for link in links]
        for link, share in zip(links, shares(size, windows), strict=True):
            for offset in share[::_PIECE_BYTES]:
                piece = view[offset : min(offset + _PIECE_BYTES, share.stop)]
                link.send(Piece(serial, offset, size), piece)
        self.link.send(Sealed(serial, envelope))

    async def receive(self) -> tuple[Envelope, Payload]:
        """Raises `ConnectionError` or `ProtocolError`."""
        while True:
            message, payload = await self.link.receive(_MAIN)
            if isinstance(message, Envelope):
                return message, payload
            if isinstance(message, Sealed):
                return message.envelope, await self._finish(message.serial)
            if isinstance(message, Pong):
                self._sounder.answered(message, time.monotonic())
            elif not isinstance(message, Ping):
                self._store(message, payload)
            elif self.link.unsent_bytes > self._most_unsent_bytes:
                self.abort()
            else:
                self.link.send(Pong(time.monotonic()))

    def sound(self) -> float:
        """The queue on the way to the peer, by the pings of the last calls."""
        now = time.monotonic()
        if self._sounder.ask(now, self.link.backlog_bytes > _BEATS_BYTES):
            self.link.send(Ping())
        return self._sounder.queue_s(now)

    async def serve_lane(self, lane: Link) -> None:
        """A lane that ends may take pieces with it, so the whole connection ends."""
        self.inbound.append(lane)
        try:
            while True:
                self._store(*await lane.receive(_LANE))
        finally:
            self.close()

    def count(self) -> tuple[int, int]:
        """Bytes sent and received since the last call."""
        before, links = self._counted, self.links
        self._counted = sum(e.sent_bytes for e in links), sum(e.received_bytes for e in links)
        return self._counted[0] - before[0], self._counted[1] - before[1]

    def close(self) -> None:
        for link in self.links:
            link.close()
        self._arrival.set()

    def abort(self) -> None:
        for link in self.links:
            link.abort()
        self._unfinished.clear()  # Its error may keep this object alive until a collection.
        self._arrival.set()

    def _prepare(self, size: int) -> None:
        """For the next payload, which is likely to be as large."""
        self._least_rtt_s = rtt_s = min(self._least_rtt_s, self.link.rtt_s)
        flight_bytes = min(size, int(rtt_s * _CPU_BYTES_PER_S))
        if self._bbr:
            lanes = min(flight_bytes // _STREAM_BYTES, _BBR_LANES)
        else:
            lanes = min(flight_bytes // _LOSSY_STREAM_BYTES - 1, MAX_LANES)
        self.lanes_wanted = max(self.lanes_wanted, lanes)
        if not self._bbr and rtt_s > _FAR_S:
            idle, self._padded_until = self._padded_until is None, time.monotonic() + _PADDED_S
            if idle:
                asyncio.get_running_loop().call_later(_PAD_S, self._pad)

    def _refresh(self) -> None:
        """BBR is made for a steady flow. One payload in each step never corrects a rate that it
        measured beside a pull, and every 10 s it stalls a payload to measure the round trip."""
        now = time.monotonic()
        if now - self._refreshed_at > _REFRESH_S and self.link.has_bbr:
            self._refreshed_at = now
            tcp.restart_bbr(self.link.socket)

    def _pad(self) -> None:
        """Keeps the windows open between steps. The setting that would do so is only root's."""
        if self.link.closed or time.monotonic() > (self._padded_until or 0.0):
            self._padded_until = None
            return
        for link in (self.link, *self.outbound):
            link.pad()
        asyncio.get_running_loop().call_later(_PAD_S, self._pad)

    def _store(self, piece: Piece, data: bytes) -> None:
        ahead = piece.serial - self._next_serial
        if not (0 <= ahead < _MAX_UNFINISHED and 0 < piece.size <= MAX_PAYLOAD_BYTES):
            raise ProtocolError("a piece is out of turn, or of a payload that is too large")
        if piece.serial not in self._unfinished:
            self._unfinished[piece.serial] = _Assembly(piece.size)
        assembly = self._unfinished[piece.serial]
        assembly.fill(piece.offset, data)
        if not assembly.missing:
            self._arrival.set()

    async def _finish(self, serial: int) -> Payload:
        if serial != self._next_serial:
            raise ProtocolError("a payload is out of turn")
        while serial not in self._unfinished or self._unfinished[serial].missing:
            if all(lane.closed for lane in self.inbound):
                raise ConnectionResetError("a lane has closed")
            self._arrival.clear()
            await self._arrival.wait()
        self._next_serial += 1
        return self._unfinished.pop(serial).payload
