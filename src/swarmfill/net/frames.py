"""A frame is two big-endian 32-bit lengths, a MessagePack message, and an opaque payload."""

from __future__ import annotations

import io
import mmap
import struct
from typing import TypeVar

import msgspec

from swarmfill import _native, shortage
from swarmfill.errors import ProtocolError

HEADER = struct.Struct("!II")
MAX_MESSAGE_BYTES = 32 << 20
MAX_PAYLOAD_BYTES = 2 << 30

Frame = tuple[bytes, bytes]
T = TypeVar("T")


def pack(message: object, payload_bytes: int) -> bytes:
    """Everything that goes before the payload."""
    encoded = msgspec.msgpack.encode(message)
    _check(len(encoded), payload_bytes)
    return HEADER.pack(len(encoded), payload_bytes) + encoded


def decode(decoder: msgspec.msgpack.Decoder[T], message: bytes) -> T:
    try:
        return decoder.decode(message)
    except (msgspec.DecodeError, RecursionError, UnicodeDecodeError) as error:
        raise ProtocolError(f"malformed message: {error}") from None


def allocate(size: int) -> memoryview:
    """Memory for a large payload, whose page faults would otherwise cost more than its cipher.

    It waits out a shortage, unless the payload is larger than this machine's memory.
    """

    def take() -> mmap.mmap:
        try:
            return mmap.mmap(-1, size, mmap.MAP_PRIVATE)
        except OSError as error:  # Callers would take an `OSError` for a lost connection.
            raise MemoryError(f"no room for a payload of {size:,} bytes") from error

    memory = shortage.patiently(take, lambda _: 0 < size <= shortage.memory_bytes())
    _native.advise_huge_pages(memory)
    return memoryview(memory)


def _check(message_bytes: int, payload_bytes: int) -> None:
    if message_bytes > MAX_MESSAGE_BYTES or payload_bytes > MAX_PAYLOAD_BYTES:
        raise ProtocolError(
            f"a message of {message_bytes:,} bytes with a payload of {payload_bytes:,} is over "
            f"the limits of {MAX_MESSAGE_BYTES:,} and {MAX_PAYLOAD_BYTES:,}"
        )


class FrameParser:
    """Cuts a byte stream into frames. It holds only what has arrived, whatever a header claims."""

    def __init__(self) -> None:
        self._sizes = [HEADER.size]  # Of the header, and once that is read, of the other two parts.
        self._parts: list[bytes] = []
        self._partial = io.BytesIO()  # Its `getvalue` does not copy.

    def feed(self, data: bytes) -> list[Frame]:
        frames, rest = [], memoryview(data)
        while len(rest) >= (missing := self._sizes[len(self._parts)] - self._partial.tell()):
            self._partial.write(rest[:missing])
            self._parts.append(self._partial.getvalue())
            self._partial, rest = io.BytesIO(), rest[missing:]
            if len(self._parts) == 1:
                self._sizes[1:] = HEADER.unpack(self._parts[0])
                _check(*self._sizes[1:])
            elif len(self._parts) == 3:
                frames.append((self._parts[1], self._parts[2]))
                self._parts = []
        self._partial.write(rest)
        return frames
