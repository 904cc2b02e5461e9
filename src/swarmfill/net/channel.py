"""Frames over an asyncio transport, with flow control both ways."""

from __future__ import annotations

import asyncio
import time
from collections import deque
from typing import TypeVar, cast

import msgspec

from swarmfill.errors import ProtocolError
from swarmfill.net import frames

T = TypeVar("T")

_CHUNK_BYTES = 256 << 10
"""Encrypted in one turn of the loop, so that a large update delays no heartbeat."""
_READ_AHEAD_BYTES = 1 << 20
_LINGER_S = 10.0
_PADDING = (b"", b"")


class Channel(asyncio.Protocol):
    """One framed connection. Once it has failed it stays failed."""

    def __init__(self) -> None:
        self.received_bytes = 0
        self.sent_bytes = 0
        self.last_heard = time.monotonic()
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport
        self._parser = frames.FrameParser()
        self._inbox: deque[frames.Frame] = deque()
        self._inbox_bytes = 0
        self._arrival = asyncio.Event()
        self._outbox: deque[memoryview] = deque()
        self._outbox_bytes = 0
        self._writable = True
        self._flush_due = False
        self._linger: asyncio.TimerHandle | None = None
        self._failure: Exception | None = None

    @property
    def closed(self) -> bool:
        return self._failure is not None

    @property
    def unsent_bytes(self) -> int:
        """Queued here and not yet handed to the transport. The caller bounds this."""
        return self._outbox_bytes

    def send(self, message: object, payload: bytes | memoryview = b"") -> None:
        """Never blocks. The payload is not copied, so it must not change. No effect once closed."""
        if self.closed:
            return
        body = memoryview(payload).cast("B")
        head = frames.pack(message, len(body))
        for part in (head + body,) if len(body) < 16384 else (head, body):
            self._outbox.append(memoryview(part))
            self._outbox_bytes += len(part)
        if not self._flush_due:
            self._flush()

    def pad(self) -> None:
        """Sends a frame that the peer drops and does not count, unless other bytes are waiting."""
        if (
            not self.closed
            and self._writable
            and not (self._outbox or self._transport.is_closing())
        ):
            self._write(frames.HEADER.pack(0, 0))

    async def receive(self, decoder: msgspec.msgpack.Decoder[T]) -> tuple[T, bytes]:
        """The next message and payload. Raises `ConnectionError` or `ProtocolError`."""
        message, payload = await self._next_frame()
        try:
            return frames.decode(decoder, message), payload
        except ProtocolError as error:
            self._inbox.clear()
            self.abort(error)
            raise

    def close(self) -> None:
        """Sends what is queued, for a bounded time, and closes."""
        if not self.closed:
            self._fail(ConnectionResetError("the connection was closed"))
            self._abort_later()
            self._flush()

    def abort(self, failure: Exception | None = None) -> None:
        self._fail(failure or ConnectionAbortedError("the connection was aborted"))
        self._writable = False
        self._transport.abort()

    async def _next_frame(self) -> frames.Frame:
        while not self._inbox:
            if self._failure:
                raise self._failure
            self._arrival.clear()
            await self._arrival.wait()
        frame = self._inbox.popleft()
        was_full = self._inbox_bytes > _READ_AHEAD_BYTES
        self._inbox_bytes -= _size(frame)
        if was_full and self._inbox_bytes <= _READ_AHEAD_BYTES and not self.closed:
            self._transport.resume_reading()
        return frame

    def _fail(self, failure: Exception) -> None:
        self._failure = self._failure or failure
        self._arrival.set()

    def _flush(self) -> None:
        self._flush_due = False
        allowance = _CHUNK_BYTES * 2
        while self._outbox and self._writable and not self._transport.is_closing():
            if allowance <= 0:
                self._flush_due = True
                self._loop.call_soon(self._flush)
                return
            chunk = self._outbox.popleft()
            if len(chunk) > _CHUNK_BYTES:
                self._outbox.appendleft(chunk[_CHUNK_BYTES:])
                chunk = chunk[:_CHUNK_BYTES]
            allowance -= len(chunk)
            self._outbox_bytes -= len(chunk)
            self.sent_bytes += len(chunk)
            self._write(chunk)
        if self.closed and not self._outbox and not self._transport.is_closing():
            self._hang_up()

    def _write(self, data: bytes | memoryview) -> None:
        self._transport.write(data)

    def _hang_up(self) -> None:
        self._transport.close()

    def _abort_later(self) -> None:
        self._linger = self._linger or self._loop.call_later(_LINGER_S, self.abort)

    # What the transport calls.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self.closed:
            return
        self.last_heard = time.monotonic()
        self.received_bytes += len(data)
        try:
            arrived = self._parser.feed(data)
        except ProtocolError as error:
            self.abort(error)
            return
        if padding := arrived.count(_PADDING):
            self.received_bytes -= padding * frames.HEADER.size
            arrived = [frame for frame in arrived if frame != _PADDING]
        if arrived:
            self._inbox.extend(arrived)
            self._inbox_bytes += sum(map(_size, arrived))
            self._arrival.set()
            if self._inbox_bytes > _READ_AHEAD_BYTES:
                self._transport.pause_reading()

    def pause_writing(self) -> None:
        self._writable = False

    def resume_writing(self) -> None:
        self._writable = True
        self._flush()

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(ConnectionResetError(str(exc or "the peer closed the connection")))
        self._writable = False
        self._outbox.clear()
        self._outbox_bytes = 0
        if self._linger:
            self._linger.cancel()


def _size(frame: frames.Frame) -> int:
    """Counts an empty frame too, so that a flood of them is held back like any other."""
    return 128 + len(frame[0]) + len(frame[1])
