"""Ordered messages to one peer. Large payloads are spread over extra streams, called lanes.

One TCP stream moves about 3 MB in a round trip, which is 0.3 Gbit/s at 80 ms on any link.
"""

from __future__ import annotations

import asyncio
import itertools
import time

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.group.log.records import Count, Payload
from swarmfill.group.messages import Envelope, Message
from swarmfill.net.frames import MAX_PAYLOAD_BYTES, allocate
from swarmfill.net.link import Link

MAX_LANES = 15
_WHOLE_BYTES = 1 << 20
_PIECE_BYTES = 512 << 10
_STREAM_BYTES = 2 << 20
"""What one stream is given for each round trip."""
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


_MAIN: msgspec.msgpack.Decoder[Envelope | Piece | Sealed] = msgspec.msgpack.Decoder(
    Envelope | Piece | Sealed
)
_LANE = msgspec.msgpack.Decoder(Piece)


class _Assembly:
    def __init__(self, size: int) -> None:
        self.payload = allocate(size)
        self.missing = set(range(0, size, _PIECE_BYTES))


class Connection:
    def __init__(self, link: Link, address: str) -> None:
        self.link, self.address = link, address
        self.token = 0
        """The peer's name for it, which its lanes quote."""
        self.opened_at = time.monotonic()
        self.outbound: list[Link] = []
        self.inbound: list[Link] = []
        self.lanes_wanted = 0
        self._serials = itertools.count()
        self._next_serial = self._largest_bytes = 0
        self._unfinished: dict[int, _Assembly] = {}
        self._arrival = asyncio.Event()
        self._counted = (0, 0)

    @property
    def links(self) -> list[Link]:
        return [self.link, *self.outbound, *self.inbound]

    def send(self, envelope: Envelope, payload: Payload) -> None:
        size = len(payload)
        self._largest_bytes = max(self._largest_bytes, size)
        if self.link.unsent_bytes > _UNREAD_BYTES + _UNREAD_PAYLOADS * self._largest_bytes:
            self.abort()  # The protocol never gets this far ahead of a peer that reads.
        if size <= _WHOLE_BYTES:
            self.link.send(envelope, payload)
            return
        streams = int(min(size, self.link.rtt_s * _CPU_BYTES_PER_S) // _STREAM_BYTES)
        self.lanes_wanted = max(self.lanes_wanted, min(streams, MAX_LANES))
        serial, view = next(self._serials), memoryview(payload)
        turns = itertools.cycle([*self.outbound, self.link])
        for offset, link in zip(range(0, size, _PIECE_BYTES), turns, strict=False):
            link.send(Piece(serial, offset, size), view[offset : offset + _PIECE_BYTES])
        self.link.send(Sealed(serial, envelope))

    async def receive(self) -> tuple[Envelope, Payload]:
        """Raises `ConnectionError` or `ProtocolError`."""
        while True:
            message, payload = await self.link.receive(_MAIN)
            if isinstance(message, Envelope):
                return message, payload
            if isinstance(message, Sealed):
                return message.envelope, await self._finish(message.serial)
            self._store(message, payload)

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

    def _store(self, piece: Piece, data: bytes) -> None:
        ahead = piece.serial - self._next_serial
        if not (0 <= ahead < _MAX_UNFINISHED and 0 < piece.size <= MAX_PAYLOAD_BYTES):
            raise ProtocolError("a piece is out of turn, or of a payload that is too large")
        if piece.serial not in self._unfinished:
            self._unfinished[piece.serial] = _Assembly(piece.size)
        assembly = self._unfinished[piece.serial]
        place = assembly.payload[piece.offset : piece.offset + _PIECE_BYTES]
        if piece.offset not in assembly.missing or len(data) != len(place):
            raise ProtocolError("a piece does not fit its payload")
        place[:] = data
        assembly.missing.remove(piece.offset)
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
