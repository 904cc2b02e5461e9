"""Keeps the event loop alive while the node works on a large update.

Summing or hashing a gigabyte takes longer than a peer may be silent. So such calls run on a thread,
and the loop goes on moving bytes, and showing that this worker is alive.
"""

from __future__ import annotations

import asyncio
import time
from collections import deque
from collections.abc import Callable
from concurrent import futures
from typing import Any, NamedTuple, TypeVar

from swarmfill import shortage

T = TypeVar("T")

_BRIEF_S = 0.02
"""The loop waits so long for a call, since most of those that might be lengthy are not."""
_MAX_WAITING = 1 << 18
"""Minutes of a large group's heartbeats."""


class _Turn(NamedTuple):
    call: Callable[[float], Any]
    then: Callable[[Any], object] | None
    lengthy: bool


class Turns:
    """Makes calls one at a time and in order. Each is given the time at which it begins."""

    def __init__(self) -> None:
        self.failure: Exception | None = None
        """The first that a call raised. No other is made after it."""
        self._thread = shortage.Pool(1, "swarmfill-node")
        self._waiting: deque[_Turn] = deque()
        self._running: futures.Future[Any] | None = None
        self._began = 0.0

    @property
    def busy(self) -> bool:
        """A call is running beside the loop."""
        return self._running is not None

    @property
    def busy_s(self) -> float:
        return time.monotonic() - self._began if self.busy else 0.0

    def take(
        self,
        call: Callable[[float], T],
        then: Callable[[T], object] | None = None,
        lengthy: bool = False,
    ) -> None:
        """At once, unless others are before it. `then` gets the result, on the loop."""
        if len(self._waiting) >= _MAX_WAITING:
            self.stop(TimeoutError(f"one call of the node has taken {self.busy_s:.0f} s"))
        if not self.failure:
            self._waiting.append(_Turn(call, then, lengthy))
            if len(self._waiting) == 1:
                self._advance()

    def finish(self) -> None:
        """Blocks the loop until every call has been made."""
        while self._running:
            futures.wait([self._running])
            self._advance()

    def stop(self, failure: Exception) -> None:
        self.failure, self._running = self.failure or failure, None
        self._waiting.clear()
        self._thread.shutdown(wait=False)

    def _advance(self) -> None:
        """A turn stays first in line until its `then` has returned, which may add others."""
        try:
            while self._waiting:
                turn = self._waiting[0]
                if turn.lengthy and not self._running:
                    self._start(turn)
                running = self._running
                if running and not running.done():
                    return
                self._running = None
                result = running.result() if running else turn.call(time.monotonic())
                if turn.then:
                    turn.then(result)
                self._waiting.popleft()
        except Exception as error:
            self.stop(error)

    def _start(self, turn: _Turn) -> None:
        self._began = time.monotonic()
        self._running = running = self._thread.submit(turn.call, self._began)
        if futures.wait([running], _BRIEF_S).not_done:
            asyncio.wrap_future(running).add_done_callback(self._ended)

    def _ended(self, running: asyncio.Future[Any]) -> None:
        running.exception()  # `_advance` deals with it.
        self._advance()
