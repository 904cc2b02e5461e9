"""Payloads that go beside their messages, on the native streams, and keep their place in line.

Any stream but the main one may be lost without a word. So the sender keeps a payload until the
receiver has all of it, and the main stream carries whatever the receiver asks for again.
"""

from __future__ import annotations

import math
import os
import time
from array import array
from collections import deque
from collections.abc import Iterator
from typing import Annotated

import msgspec

from swarmfill import _native
from swarmfill.bulk.streams import MAX_STREAMS
from swarmfill.errors import ProtocolError
from swarmfill.group.io.step_streams import Inbound, Outbound
from swarmfill.group.log.records import Count, Payload
from swarmfill.group.messages import Envelope, Message, Serial
from swarmfill.net.frames import allocate
from swarmfill.shortage import memory_bytes

MAX_UNFINISHED = 256
_BLOCK_BYTES = _native.BLOCK_BYTES
_SHARD_BYTES = 1 << 30
_MAX_HELD_BYTES = 256 << 20
_MESSAGE_BYTES = 4096
"""Counted for each message that is held, so that a flood of empty ones is bounded too."""


class Widen(Message, frozen=True):
    """Asks the receiver to have so many streams of this key."""

    key: Annotated[bytes, msgspec.Meta(min_length=_native.KEY_BYTES, max_length=_native.KEY_BYTES)]
    streams: Annotated[int, msgspec.Meta(ge=1, le=MAX_STREAMS)]


class Sealed(Message, frozen=True):
    """A message whose payload comes on the streams of the last `Widen`, or else in pieces."""

    serial: Serial
    envelope: Envelope
    size: Count
    streamed: bool


class Piece(Message, frozen=True):
    """One block of a payload, on the main stream."""

    serial: Serial
    block: Count


class Assembled(Message, frozen=True):
    """The sender may let go of this payload."""

    serial: Serial


class Missing(Message, frozen=True):
    """Asks for the rest of a payload in pieces."""

    serial: Serial
    arrived: bytes
    """A byte for each block, which is 1 if that has come."""


def pieces(serial: int, payload: memoryview, arrived: bytes) -> Iterator[tuple[Piece, memoryview]]:
    for block, start in enumerate(range(0, len(payload), _BLOCK_BYTES)):
        if not any(arrived[block : block + 1]):
            yield Piece(serial, block), payload[start : start + _BLOCK_BYTES]


class Streams:
    """To and from one peer. They outlive a connection, so the next one starts with open windows."""

    def __init__(self, address: str) -> None:
        self._address = address
        self.outbound: Outbound | None = None
        self.inbound: Inbound | None = None
        self.count = 0
        """How many were asked for."""
        self.serial = 0
        self.failed = False
        """The receiver has had to ask again, so new streams are not used before they are open."""
        self.used_at = time.monotonic()
        self.token = int.from_bytes(os.urandom(7))
        self._theirs: int | None = None

    @property
    def is_open(self) -> bool:
        return self.outbound is not None and self.outbound.is_open

    def greeted(self, token: int) -> None:
        """An idle stream does not notice that its other end has gone, so the peer says so."""
        if self._theirs not in (None, token):
            self.close()
        self._theirs = token

    def widen(self, count: int) -> Widen:
        self.outbound = self.outbound or Outbound(self._address, is_for_sums=False)
        self.count = max(self.count, count)
        self.outbound.expect(self.count)
        return Widen(self.outbound.key, self.count)

    def warm(self, size_bytes: int) -> None:
        """Takes new streams through slow start, while the main one carries the payload."""
        if self.outbound:
            self.outbound.warm(size_bytes)

    def ship(self, payload: memoryview) -> bytes:
        """Returns the key of the streams that take it."""
        outbound = self.outbound = self.outbound or Outbound(self._address, is_for_sums=False)
        outbound.sink = self.serial
        for shard, start in enumerate(range(0, len(payload), _SHARD_BYTES)):
            outbound.ship(shard, payload[start : start + _SHARD_BYTES], 1.0)
        return outbound.key

    def give_up(self, key: bytes) -> None:
        """Streams that never carried a byte are kept, since the sender then tries to dial them."""
        if self.outbound and self.outbound.key == key:
            self.failed = True
            self.outbound.recall()
            self.outbound = None if self.outbound.sent_bytes else self.outbound
            self.count *= self.outbound is not None

    def widened(self, widen: Widen) -> None:
        if not self.inbound or self.inbound.key != widen.key:
            self.inbound = Inbound(self._address, widen.key)
        self.inbound.widen(widen.streams)

    @property
    def counts(self) -> dict[object, tuple[int, int]]:
        """The bytes that each end has sent and received."""
        found: dict[object, tuple[int, int]] = {}
        if self.outbound:
            found[self.outbound.key] = self.outbound.sent_bytes, 0
        if self.inbound:
            found[self.inbound.key] = 0, self.inbound.received_bytes
        return found

    def look(self) -> None:
        """Call it several times a second."""
        if self.outbound:
            self.outbound.look()
        if self.inbound:
            self.inbound.look()

    def close(self) -> None:
        self.outbound, self.inbound, self.count = None, None, 0


class _LargePayload:
    def __init__(self, sealed: Sealed, inbound: Inbound | None) -> None:
        self.payload = allocate(sealed.size)
        self.arrived = bytearray(math.ceil(sealed.size / _BLOCK_BYTES))
        self.inbound = inbound
        """While its blocks come from there."""
        self._missing = len(self.arrived)
        if inbound:
            memory, starts = (
                _native.Memory([self.payload], True),
                range(0, sealed.size, _SHARD_BYTES),
            )
            spans = [(memory, start, min(_SHARD_BYTES, sealed.size - start)) for start in starts]
            self._left = array("I", bytes(4 * len(spans)))
            self._sink = _native.Sink(sealed.serial, spans, self._left)
            self._sink.expect(0, len(spans), 1)
            inbound.expect(sealed.serial, self._sink)

    @property
    def whole(self) -> bool:
        return not (any(self._left) if self.inbound else self._missing)

    def seal(self) -> None:
        """The streams write no more to it."""
        if self.inbound:
            self._sink.seal()
            self.arrived[:] = b"".join(map(self._sink.arrived, range(len(self._left))))
            self.inbound, self._missing = None, self.arrived.count(0)

    def fill(self, block: int, data: bytes) -> None:
        place = self.payload[block * _BLOCK_BYTES :][:_BLOCK_BYTES]
        if self.inbound or not data or len(data) != len(place) or self.arrived[block]:
            raise ProtocolError("a piece does not fit its payload")
        place[:], self.arrived[block] = data, 1
        self._missing -= 1


class PayloadInbox:
    """Holds back whatever follows a payload until that is whole. Raises `ProtocolError`."""

    def __init__(self) -> None:
        self._held: deque[tuple[Envelope | Sealed, bytes]] = deque()
        self._held_bytes = 0
        self._incoming: dict[int, _LargePayload] = {}

    @property
    def awaited(self) -> set[Inbound]:
        """The streams that owe it blocks."""
        return {each.inbound for each in self._incoming.values() if each.inbound}

    def put(self, message: Envelope | Sealed, payload: bytes) -> None:
        if self._held_bytes > _MAX_HELD_BYTES:
            raise ProtocolError("too many messages wait behind a payload")
        self._held.append((message, payload))
        self._held_bytes += len(payload) + _MESSAGE_BYTES

    def expect(self, sealed: Sealed, inbound: Inbound | None) -> Missing | None:
        """What to ask for at once, if it was sent on streams that cannot bring it."""
        if sealed.serial in self._incoming or len(self._incoming) > MAX_UNFINISHED:
            raise ProtocolError("a payload is out of turn")
        if not 0 < sealed.size <= memory_bytes():
            raise ProtocolError("a payload is empty or too large")
        usable = sealed.streamed and inbound and inbound.number < sealed.serial
        self.put(sealed, b"")
        self._incoming[sealed.serial] = _LargePayload(sealed, inbound if usable else None)
        return Missing(sealed.serial, b"") if sealed.streamed and not usable else None

    def store(self, piece: Piece, data: bytes) -> None:
        if piece.serial not in self._incoming:
            raise ProtocolError("a piece is out of turn")
        self._incoming[piece.serial].fill(piece.block, data)

    def take(self) -> Iterator[tuple[Envelope | Sealed, Payload]]:
        """The messages whose turn has come, with their whole payloads."""
        while self._held:
            message, payload = self._held[0]
            if isinstance(message, Sealed) and not self._incoming[message.serial].whole:
                return
            self._held.popleft()
            self._held_bytes -= len(payload) + _MESSAGE_BYTES
            if isinstance(message, Sealed):
                (incoming := self._incoming.pop(message.serial)).seal()
                yield message, incoming.payload
            else:
                yield message, payload

    def ask_again(self, inbound: Inbound) -> Iterator[Missing]:
        """For all that these streams still owe."""
        for serial, incoming in self._incoming.items():
            if incoming.inbound is inbound:
                incoming.seal()
                if not incoming.whole:
                    yield Missing(serial, bytes(incoming.arrived))

    def clear(self) -> None:
        for incoming in self._incoming.values():
            incoming.seal()
        self._held.clear()
        self._incoming.clear()
