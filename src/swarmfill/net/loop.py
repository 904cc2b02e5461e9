"""The event loop of a sidecar or a puller."""

from __future__ import annotations

import asyncio
import functools
import logging
import socket
from collections.abc import Callable
from typing import Any

import uvloop

from swarmfill import shortage

log = logging.getLogger(__name__)

_THREADS = 8
"""For files, names and imports. A pool never shrinks, and by default grows to 32 in a burst."""


def _is_abandoned(context: dict[str, Any]) -> bool:
    """Whether an error is only that of a handshake that was given up.

    uvloop still writes the last bytes of one that ends just then, to the transport that it has
    closed. If the handshake fails instead, nobody is left to collect its error.
    """
    error = context.get("exception")
    if context.get("message") == "Fatal error on SSL protocol":
        return str(error).endswith("the handler is closed")
    return isinstance(error, ConnectionError) and "future" in context


class Loop(uvloop.Loop):
    """uvloop, changed so that it goes on when no thread can be started."""

    def __init__(self) -> None:
        super().__init__()
        self._pool = shortage.Pool(_THREADS, "swarmfill-loop")

    def run_in_executor(  # type: ignore[override]
        self, executor: Any, func: Callable[..., Any], *args: Any
    ) -> Any:
        return super().run_in_executor(executor or self._pool, func, *args)

    async def getaddrinfo(self, host: Any, port: Any, *, flags: int = 0, **hints: int) -> Any:
        """Keeps off libuv's thread pool, which uvloop would start even to dial a numeric address.

        libuv aborts the process if it cannot start those threads. A forked child tries to join
        them when it exits, and crashes.
        """
        try:
            return socket.getaddrinfo(host, port, flags=flags | socket.AI_NUMERICHOST, **hints)
        except socket.gaierror:
            return await asyncio.to_thread(socket.getaddrinfo, host, port, flags=flags, **hints)

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if _is_abandoned(context):
            log.debug("A handshake that was given up has failed too: %r", context["exception"])
        else:
            super().call_exception_handler(context)

    def close(self) -> None:
        self._pool.shutdown(wait=False)
        super().close()


@functools.cache
def prepare() -> None:
    """Makes this process's first loop while descriptors are to be had.

    libuv aborts the process if that one cannot open a pipe. Later loops only raise.
    """
    shortage.await_descriptors()
    shortage.patiently(uvloop.Loop).close()
