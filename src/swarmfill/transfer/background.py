"""An event loop on a thread of its own, for a blocking API."""

from __future__ import annotations

import asyncio
import atexit
import contextlib
import socket
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from swarmfill import shortage
from swarmfill.net import forks, loop

T = TypeVar("T")
_EXIT_S = 2.0


class Background:
    def __init__(self, name: str) -> None:
        self.owner = forks.Owner(name.removeprefix("swarmfill-"))
        shortage.patiently(forks.open_standard_streams)
        loop.prepare()
        self._loop = shortage.patiently(loop.Loop)
        self._closed, self._ending = False, asyncio.Event()
        self._resources = contextlib.ExitStack()
        self._thread = threading.Thread(target=self._serve, name=name, daemon=True)
        shortage.start(self._thread)
        atexit.register(self._halt)

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        if not self.owner.is_here:
            work.close()
        self.owner.require()
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    def call(self, work: Callable[[], object]) -> None:
        """Schedules `work` on the loop, without waiting for it."""
        self._loop.call_soon_threadsafe(work)

    def bell(self, on_ring: Callable[[], object]) -> int:
        """A socket through which native threads wake the loop. It outlasts all of its tasks."""
        pair = shortage.patiently(lambda: forks.socket_pair(socket.SOCK_STREAM))
        bell, ear = map(self._resources.enter_context, pair)

        def hear() -> None:
            ear.recv(4096)
            on_ring()

        self.call(lambda: self._loop.add_reader(ear.fileno(), hear))
        return bell.fileno()

    def close(self, after_s: float | None = None) -> None:
        """Cancels all tasks and waits for that. With `after_s`, only schedules it for later."""
        if not self._closed and self.owner.is_here:
            self._closed = True
            self.call(lambda: self._loop.call_later(after_s or 0.0, self._ending.set))
            if after_s is None:
                self._thread.join()

    def _halt(self) -> None:
        """Stops the loop at exit, since a uvloop that wakes after that crashes the process."""
        if self.owner.is_here:
            with contextlib.suppress(RuntimeError):  # It has just closed by itself.
                self.call(self._ending.set)
            self._thread.join(_EXIT_S)

    def _serve(self) -> None:
        with self._resources, asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._ending.wait())
        atexit.unregister(self._halt)
