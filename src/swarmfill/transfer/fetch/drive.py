"""Drives one pull over real links: its turns on an event loop, its tasks on the caller's thread.

A turn comes when a donor says something, when a donor has sent what the last turn awaited, or when
something is late. See journal/event-driven-pull.md.
"""

from __future__ import annotations

import contextlib
import math
import threading
import time
from collections.abc import Callable
from typing import Any, Generic, TypeVar

from swarmfill import shortage
from swarmfill.errors import JoinRefused
from swarmfill.transfer.fetch.dialer import Dialer, Listener
from swarmfill.transfer.fetch.join import Join, Task
from swarmfill.transfer.ticks import Coalesced

T = TypeVar("T")
J = TypeVar("J", bound=Join)

_TIMER_S = 0.001
"""The loop's timers may fire this much early."""
_STREAM_BYTES = 8 << 20
"""The address space for one stream's thread, its margin and its buffers."""


class Drive(Generic[J]):
    """Any thread may run its tasks, one at a time."""

    def __init__(self, join: J, dialer: Dialer, on_wait: Callable[[], object] = bool) -> None:
        self.join, self._dialer, self._on_wait = join, dialer, on_wait
        self._lock = threading.RLock()
        self._asleep = threading.Lock()
        """Unlocked if anything has happened since the caller last waited."""
        self._closed, self._turn_at = False, -math.inf
        # As an attribute it would be a cycle, which keeps the load's buffers until a collection.
        turns = Coalesced(self._turn, rest=1)
        dialer.listener = Listener(turns.request, lambda: join.is_flowing)
        dialer.background.call(turns.request)

    def run(self, task: Task[T]) -> T:
        """A shortage refuses a pull of a known run, since a repair then reverts and tries again."""
        try:
            return self._run(task)
        except Exception as error:
            if self.join.roster.terms.run is None or not shortage.is_shortage(error):
                raise
            cause = f"this worker is short of memory or descriptors ({error!r})"
            raise JoinRefused(cause, self.join.changed) from error

    def wake(self) -> None:
        """Ends the task's wait, or else its next. Any thread may call it."""
        with contextlib.suppress(RuntimeError):  # It has been woken already.
            self._asleep.release()

    def close(self) -> None:
        """Once this returns, nothing writes to the state."""
        with self._lock:
            if self._closed:
                return
            self._closed = True
            self.join.close()
        self._dialer.listener = None

    def _run(self, task: Task[T]) -> T:
        self._dialer.background.owner.require()
        resume, value = task.send, None
        while True:
            with self._lock:
                self.join.now = time.monotonic()
                try:
                    work = resume(value)
                except StopIteration as end:
                    result: T = end.value
                    return result
                finally:
                    self._heed_alarm()
            if work:
                resume, value = _outcome(task, work)
                continue
            self._on_wait()
            self._require_room_for_streams()
            self._asleep.acquire()
            resume, value = task.send, None

    def _heed_alarm(self) -> None:
        """A task may have made work for a turn, or may wait for a time before the next."""
        if (due_at := self.join.due_at) < self._turn_at - _TIMER_S and not self._closed:
            self._turn_at = due_at
            self._dialer.announce(due_at + _TIMER_S - self.join.now)

    def _require_room_for_streams(self) -> None:
        """Raises if no address space is left for streams, or the donors would be blamed."""
        with self._lock:
            lost, self.join.lost_streams = self.join.lost_streams, False
        if lost and self.join.roster.terms.run is not None:
            shortage.require_addresses(_STREAM_BYTES)

    def _turn(self) -> float | None:
        join = self.join
        if (rest_s := join.rests_until - time.monotonic()) > 2 * _TIMER_S:
            return rest_s
        with self._lock:
            if self._closed:
                return None
            join.tick(time.monotonic())
            self._turn_at = turn_at = join.due_at
        self.wake()
        return max(0.0, turn_at + _TIMER_S - time.monotonic())


def _outcome(task: Task[T], work: Callable[[], Any]) -> tuple[Callable[[Any], Any], Any]:
    try:
        return task.send, work()
    except Exception as error:
        return task.throw, error
