"""The event loop of a sidecar or a puller."""

from __future__ import annotations

import asyncio
import functools
import socket
from collections.abc import Callable
from typing import Any

import uvloop

from swarmfill import shortage

_THREADS = 8
"""For files, names and imports. A pool never shrinks, and by default grows to 32 in a burst."""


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
        """If a dial fails just as it is given up, nobody is left to collect its error."""
        if not (isinstance(context.get("exception"), ConnectionError) and "future" in context):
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
