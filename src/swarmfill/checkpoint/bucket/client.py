"""The objects under one URL. Each request raises `OSError` once obstore has given up retrying."""

from __future__ import annotations

import contextlib
import errno
import importlib.util
import os
import queue
import socket
import subprocess
import sys
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple, Self
from urllib.parse import quote

from swarmfill import shortage
from swarmfill.checkpoint.bucket import service
from swarmfill.checkpoint.locations import Url
from swarmfill.errors import ConfigError
from swarmfill.net import forks

REQUESTS = 16
"""So many may be under way at once."""
_DEFAULTS = {f"{cloud}_TIMEOUT": "150s" for cloud in ("AWS", "GOOGLE", "AZURE")}
"""For one request. With obstore's 30 s, a writer would need 36 Mbit/s to itself."""
_PLAIN_DELETES = {"AWS_DISABLE_BULK_DELETE": "true"}
"""obstore would send each one as a bulk request, which some providers lack."""


class ListedObject(NamedTuple):
    size: int
    written_at_s: float
    """By the server's clock."""


class Listing(NamedTuple):
    """What lies directly in a folder, by the last part of each name."""

    objects: dict[str, ListedObject]
    folders: list[str]


def require_obstore(url: Url) -> None:
    if not importlib.util.find_spec("obstore"):
        raise ConfigError(f"Cannot use {url} without obstore. Install the `buckets` extra.")


class Bucket:
    """Any thread may call it. Keys are relative to the URL."""

    def __init__(self, url: Url) -> None:
        require_obstore(url)
        self.url = url
        self._idle: queue.LifoQueue[service.Channel] = queue.LifoQueue()
        path = os.pathsep.join(each for each in sys.path if isinstance(each, str))
        with contextlib.ExitStack() as stack, contextlib.ExitStack() as passed_on:
            descriptors = []
            for _ in range(REQUESTS):
                ours, theirs = shortage.patiently(lambda: forks.socket_pair(socket.SOCK_STREAM))
                self._idle.put(service.Channel(stack.enter_context(ours)))
                descriptors.append(passed_on.enter_context(theirs).fileno())
            self.pool = shortage.Pool(REQUESTS, "swarmfill-bucket")
            stack.callback(self.pool.shutdown, cancel_futures=True)
            words = [service.__file__, quote(url, ":/"), *map(str, descriptors)]
            with forks.gate:  # `Popen` waits for the end of a pipe, which a fork would hold open.
                process = subprocess.Popen(
                    [sys.executable, "-PS", *words],
                    stdin=subprocess.DEVNULL,
                    stdout=subprocess.DEVNULL,
                    pass_fds=descriptors,
                    env={**_DEFAULTS, **_PLAIN_DELETES, **os.environ, "PYTHONPATH": path},
                    start_new_session=True,
                )
            stack.callback(process.wait)
            stack.callback(process.kill)
            self._stack = stack.pop_all()

    def put(self, key: str, *pieces: bytes | memoryview) -> None:
        """The object appears whole or not at all."""
        self._ask("put", key, pieces)

    def get(self, key: str, most_bytes: int) -> bytes:
        """Empty if the object is larger."""
        pieces = []
        self._ask("get", key, [b"%d" % most_bytes], lambda source, n: pieces.append(source.read(n)))
        return b"".join(pieces)

    def get_into(self, key: str, buffer: memoryview) -> bool:
        """False if the object's size is not the buffer's."""

        def take(source: service.Channel, size: int) -> None:
            nonlocal buffer
            if size > len(buffer):
                raise OSError(errno.EIO, "the server sent more than it had announced")
            source.read_into(buffer[:size])
            buffer = buffer[size:]

        self._ask("get", key, [b"%d" % len(buffer)], take)
        return not buffer

    def list(self, folder: str = "") -> Listing:
        answer = self._ask("list", folder)
        objects = {_last(key): ListedObject(*facts) for key, *facts in answer["objects"]}
        return Listing(objects, [*map(_last, answer["folders"])])

    def delete(self, keys: Iterable[str]) -> None:
        """In any order. Another writer may have been quicker."""

        def delete(key: str) -> None:
            with contextlib.suppress(FileNotFoundError):
                self._ask("delete", key)

        for _ in self.pool.map(delete, keys):
            pass

    def close(self) -> None:
        """Requests that are under way fail at once."""
        self._stack.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _ask(
        self,
        verb: str,
        key: str,
        data: Sequence[bytes | memoryview] = (),
        take: Callable[[service.Channel, int], object] = service.Channel.read,
    ) -> Any:
        """`take` reads so many more of an object's bytes."""
        channel = self._idle.get()
        try:
            channel.send((verb, key), sum(map(len, data)), data)
            answer, size = channel.receive()
            while answer is None:
                take(channel, size)
                answer, size = channel.receive()
        except BaseException as error:  # Half a message is left, so nothing may follow it.
            with contextlib.suppress(OSError):
                channel.connection.shutdown(socket.SHUT_RDWR)
            if isinstance(error, ConnectionError):
                raise OSError(errno.EIO, service.ENDED) from None
            raise
        finally:
            self._idle.put(channel)
        if "error" in answer:
            raise OSError(*answer["error"])
        return answer


def _last(key: str) -> str:
    return key.rpartition("/")[2]
