"""An event loop on a thread of its own, for a blocking API."""

from __future__ import annotations

import asyncio
import queue
import socket
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

import uvloop

from swarmfill.net import forks

T = TypeVar("T")


class _Loop(uvloop.Loop):
    async def getaddrinfo(self, host: Any, port: Any, *, flags: int = 0, **hints: int) -> Any:
        """Keeps off libuv's thread pool, which uvloop would start even to dial a numeric address.

        A forked child tries to join that pool's threads when it exits, and crashes.
        """
        try:
            return socket.getaddrinfo(host, port, flags=flags | socket.AI_NUMERICHOST, **hints)
        except socket.gaierror:
            return await asyncio.to_thread(socket.getaddrinfo, host, port, flags=flags, **hints)


class Background:
    def __init__(self, name: str) -> None:
        self.owner = forks.Owner(name.removeprefix("swarmfill-"))
        self._loop = _Loop()
        self._errands: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._closed = False
        self._thread = threading.Thread(target=self._serve, name=name, daemon=True)
        self._thread.start()

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        """Blocks, and meanwhile runs what the work hands to `on_caller`.

        If the wait is interrupted, the work has ended before the exception goes on.
        """
        if not self.owner.is_here:
            work.close()
        self.owner.require()
        done = threading.Event()
        started: Future[asyncio.Task[T]] = Future()

        def finish(_: object) -> None:
            done.set()
            self._errands.put(lambda: None)

        def start() -> None:
            task = self._loop.create_task(work)
            task.add_done_callback(finish)
            started.set_result(task)

        self._errands = queue.SimpleQueue()
        self._loop.call_soon_threadsafe(start)
        try:
            while not done.is_set():
                self._errands.get()()
        except BaseException:
            self._loop.call_soon_threadsafe(started.result().cancel)
            done.wait()
            raise
        return started.result().result()

    async def on_caller(self, function: Callable[..., T], /, *args: Any) -> T:
        outcome: Future[T] = Future()

        def errand() -> None:
            if outcome.set_running_or_notify_cancel():
                try:
                    outcome.set_result(function(*args))
                except Exception as error:
                    outcome.set_exception(error)

        self._errands.put(errand)
        return await asyncio.wrap_future(outcome)

    def close(self, wait: bool = True) -> None:
        """Cancels what still runs."""
        if not self._closed and self.owner.is_here:
            self._closed = True
            self._loop.call_soon_threadsafe(self._loop.stop)
            if wait:
                self._thread.join()

    def _serve(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.get_loop().run_forever()
