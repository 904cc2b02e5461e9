"""A queue that the main thread can wait on while the program's signal handlers run.

`queue.SimpleQueue.get` waits for ever if a handler outlasts its timeout, and `queue.Queue.put` can
deadlock inside a handler. See journal/bugs/notice-at-a-timeout-hangs-the-wait.md.
"""

from __future__ import annotations

import contextlib
import queue
import threading
import time
from collections import deque
from typing import Generic, TypeVar

T = TypeVar("T")


class Inbox(Generic[T]):
    def __init__(self) -> None:
        self._items: deque[T] = deque()
        self._bell = threading.Lock()
        """Unlocked when an item may have come. Unlike a condition's, nobody owns this lock."""

    def put(self, item: T) -> None:
        """Safe from any thread, and in a signal handler."""
        self._items.append(item)
        self._ring()

    def get(self, block: bool = True, timeout: float | None = None) -> T:
        """Raises `queue.Empty` once the time is up."""
        end = None if timeout is None else time.monotonic() + timeout
        while True:
            with contextlib.suppress(IndexError):
                item = self._items.popleft()
                if self._items:  # Another thread may be waiting for the next.
                    self._ring()
                return item
            left_s = -1 if end is None else max(end - time.monotonic(), 0)
            if not (block and self._bell.acquire(timeout=left_s)):
                raise queue.Empty

    def _ring(self) -> None:
        with contextlib.suppress(RuntimeError):  # It has been rung already.
            self._bell.release()
