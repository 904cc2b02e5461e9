"""The child process that talks to a bucket. It is run as a script, and imports only obstore.

obstore's event loop does not survive a fork. Had a trainer used it, a data loader that used it too
would hang, and the trainer with it. So no program of a user's ever imports it on our account.
"""

from __future__ import annotations

import contextlib
import errno
import json
import os
import select
import signal
import socket
import struct
import sys
import threading
from collections.abc import Iterable
from typing import Any

ENDED = "the process that talks to the bucket has ended"
_LENGTHS = struct.Struct("<QQ")
_PIECE_BYTES = 256 << 10
_PART_BYTES = 16 << 20
"""A larger object is uploaded in parts, of which S3 takes 10,000."""
_PATIENT: Any = {"max_retries": 1000}
"""obstore then tries a request for three minutes. Its ten tries are used up in three seconds."""


class Channel:
    """A message is a JSON value and then any number of raw bytes."""

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        connection.setblocking(True)

    def send(self, value: object, size: int = 0, data: Iterable[bytes | memoryview] = ()) -> None:
        text = json.dumps(value).encode()
        self.connection.sendall(_LENGTHS.pack(len(text), size) + text, socket.MSG_NOSIGNAL)
        for piece in data:
            self.connection.sendall(piece, socket.MSG_NOSIGNAL)

    def receive(self) -> tuple[Any, int]:
        """Returns the value and the number of raw bytes, which the caller must then read."""
        text_bytes, size = _LENGTHS.unpack(self.read(_LENGTHS.size))
        return json.loads(self.read(text_bytes)), size

    def read(self, size: int) -> bytes:
        pieces = []
        while size:
            pieces.append(self.connection.recv(size, socket.MSG_WAITALL))
            size -= _nonzero(len(pieces[-1]))
        return b"".join(pieces)

    def read_into(self, buffer: memoryview) -> None:
        while buffer:
            buffer = buffer[_nonzero(self.connection.recv_into(buffer, 0, socket.MSG_WAITALL)) :]


def _nonzero(count: int) -> int:
    if not count:
        raise OSError(errno.EIO, ENDED)
    return count


def _answer(stores: _Stores, channel: Channel) -> None:
    """It sends any object's bytes as they arrive, and then a message with the outcome."""
    (verb, key), size = channel.receive()
    store = stores.patient if stores.has_answered else stores.hasty
    part_bytes = max(_PART_BYTES, size // 9_000)
    parts = (channel.read(min(part_bytes, size - at)) for at in range(0, size, part_bytes))
    answer: dict[str, Any] = {}
    try:
        if verb == "put" and size > part_bytes:
            store.put(key, parts, chunk_size=part_bytes)
        elif verb == "put":
            store.put(key, next(parts, b""), use_multipart=False)
        elif verb == "get":
            if (result := store.get(key)).meta["size"] <= int(next(parts)):
                for each in result.stream(_PIECE_BYTES):
                    channel.send(None, len(each), [memoryview(each)])
        elif verb == "delete":
            store.delete(key)
        else:
            found = store.list_with_delimiter(key or None)
            answer["folders"] = found["common_prefixes"]
            answer["objects"] = [
                (each["path"], each["size"], each["last_modified"].timestamp())
                for each in found["objects"]
            ]
        stores.has_answered = True
    except BaseException as error:  # A panic in Rust is no `Exception`.
        code = errno.ENOENT if isinstance(error, FileNotFoundError) else errno.EIO
        answer["error"] = code, _reason(error)
        for _ in parts:
            pass
    channel.send(answer)


def _reason(error: BaseException) -> str:
    summary, _, details = str(error).partition("Debug source")
    if "BadScheme" in details:
        return "its endpoint does not use HTTPS. If that is meant, set AWS_ALLOW_HTTP=true"
    return " ".join(summary.split())[:1000]


class _Unusable:
    """Stands in for a store whose settings are wrong, so that each request gets the reason."""

    def __init__(self, error: BaseException) -> None:
        self._error = error

    def __getattr__(self, name: str) -> Any:
        raise self._error


class _Stores:
    """A bucket that is away from the start says so soon. Work under way outlasts an outage."""

    def __init__(self, url: str) -> None:
        self.has_answered = False
        self.hasty: Any
        self.patient: Any
        try:
            from obstore.store import from_url

            self.hasty, self.patient = from_url(url), from_url(url, retry_config=_PATIENT)
        except BaseException as error:
            self.hasty = self.patient = _Unusable(error)


def _serve(stores: _Stores, channel: Channel) -> None:
    try:
        with contextlib.suppress(OSError):
            while True:
                _answer(stores, channel)
    finally:
        os._exit(0)


def _main(url: str, descriptors: list[int]) -> None:
    # A notice of preemption may go to every process of the job, and a save must outlast it.
    for number in signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1, signal.SIGUSR2:
        signal.signal(number, signal.SIG_IGN)
    stores = _Stores(url)
    for each in descriptors:
        channel = Channel(socket.socket(fileno=each))
        threading.Thread(target=_serve, args=(stores, channel), daemon=True).start()
    # It ends with its parent, also while every thread waits for the bucket.
    hangup = select.poll()
    hangup.register(descriptors[-1], select.POLLHUP)
    hangup.poll()
    os._exit(0)


if __name__ == "__main__":
    _main(sys.argv[1], list(map(int, sys.argv[2:])))
