"""A notice of preemption, which is a SIGTERM for which the program has a handler of its own.

That handler only notes the signal, and the program saves once its call to the worker returns. So
the worker has to know of the signal too, and puts itself in front of the handler while it lives.
"""

from __future__ import annotations

import contextlib
import math
import os
import signal
import threading
import time
from collections.abc import Callable
from types import FrameType

from swarmfill import _native, shortage
from swarmfill.errors import SwarmfillError

WAIT_S = 5.0
"""How long a call waits for the group once a notice has come."""
LOOK_EVERY_S = 0.25
HOLD_S = 10.0
"""How long a notice is held back at most, for ranks that do not come back to the worker."""

_open: list[Notice] = []
_forking = threading.local()


class Notice:
    """Counts a worker's notices of preemption.

    Only the main thread gets signals, so a worker on any other never has one.

    If `holds` is set, the program's handler is deferred to `deliver`, where all ranks are at the
    same place.
    """

    def __init__(self, tell: Callable[[bool], object] | None = None) -> None:
        """`tell` hears, on another thread, whether the program is leaving."""
        self._tell, self._telling, self._is_final = tell, threading.Lock(), False
        self._outstayed = 0
        self.came_at = self._held_at = math.inf
        self.count = self.answered = 0
        """How many notices have come, and how many of them a save has followed."""
        self.survived = 0
        """How many of those the program has outlived by training on. They no longer count."""
        self.holds = self.held = self._knows = False
        self._is_reported = False
        """Another rank has had one. This one's main thread may be stuck, and never count it."""
        self.tell_others: Callable[[], object] = bool
        """Runs when a notice can be deferred no longer, so that every other rank `hears` of it."""
        self.on_signal: Callable[[], object] = bool
        """Runs in the signal's handler, once the notice has been counted."""
        self._timer: threading.Timer | None = None
        self.listen()

    def listen(self) -> bool:
        """Wraps the program's SIGTERM handler, and returns whether there is one.

        Call it before each wait, since the program may set its handler at any time.
        """
        if threading.current_thread() is not threading.main_thread():
            return False
        if self not in _open:
            _open.append(self)
        if callable(own := signal.getsignal(signal.SIGTERM)) and not isinstance(own, _Handler):
            signal.signal(signal.SIGTERM, _Handler(own))
        return callable(own)

    def note_training(self) -> None:
        """A program that trains on after its save is not leaving after all."""
        if self._outstayed != self.answered:
            self._outstayed = self.answered
            self.announce()

    def announce(self, is_final: bool = False) -> None:
        """Safe in a signal's handler. If `is_final`, the program leaves even without a notice."""
        self._is_final |= is_final
        if self._tell:
            thread = threading.Thread(target=self._announce, name="swarmfill-notice", daemon=True)
            with contextlib.suppress(RuntimeError):
                thread.start()

    def _announce(self) -> None:
        assert self._tell
        with self._telling, contextlib.suppress(OSError, SwarmfillError):  # It may have left.
            self._tell(self._is_final or self.count > self._outstayed)

    @property
    def is_unanswered(self) -> bool:
        """Whether a notice has come to any rank, and no save has followed."""
        return self.count > self.answered or self._is_reported

    def answer(self, count: int) -> None:
        """A save has ended, which began after so many notices."""
        self.answered, self._is_reported = count, False

    def is_overdue(self, waiting_since: float) -> bool:
        due_at = max(self.came_at, waiting_since) + WAIT_S
        return self.count > self.survived and time.monotonic() > due_at

    def presses(self, waiting_since: float) -> bool:
        """Whether a notice is overdue, and the program has yet to save."""
        return self.count > self.answered and self.is_overdue(waiting_since)

    def deliver(self) -> None:
        """Runs the program's handler, also on a rank that the signal has yet to reach."""
        if self._knows and not self.held:  # It has run since the ranks last met.
            return
        self.held = False
        if self._timer:
            self._timer.cancel()
        if self.listen() and isinstance(handler := signal.getsignal(signal.SIGTERM), _Handler):
            handler.own(signal.SIGTERM, None)

    def hears(self) -> None:
        """From any thread. Another rank's handler is about to run, and so must this one's."""
        for each in list(_open):
            each._is_reported = True
        if not self._knows and isinstance(signal.getsignal(signal.SIGTERM), _Handler):
            self._knows, self._held_at, self.held = True, -math.inf, True
            _signal_main_thread()

    def meet(self) -> None:
        """All ranks have been in one call, so whatever one `hears` from now on is a new notice."""
        self._knows = self.held

    def close(self) -> None:
        try:
            if self.held:
                self.deliver()
        finally:
            if self in _open:
                _open.remove(self)
            handler, main = signal.getsignal(signal.SIGTERM), threading.main_thread()
            if isinstance(handler, _Handler) and not _open and threading.current_thread() is main:
                signal.signal(signal.SIGTERM, handler.own)

    def _hold(self) -> bool:
        """Defers the program's handler.

        Returns False after `HOLD_S`, when a timer sends the signal again.
        """
        if not self.held:
            self.held, self._held_at = True, time.monotonic()
            self._timer = threading.Timer(HOLD_S, self._let_go)
            self._timer.daemon = True
            shortage.start(self._timer)
        self.held = time.monotonic() < self._held_at + HOLD_S
        return self.held

    def _let_go(self) -> None:
        self.tell_others()
        _signal_main_thread()


def has_come() -> bool:
    """Whether an open worker has had a notice, which its ranks may still be holding back."""
    return any(each.count or each.held for each in _open)


def _before_fork() -> None:
    """Python drops a signal that reaches a child before its first line, unless it is blocked."""
    _forking.mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM]) if _open else None


def _after_fork() -> None:
    if (mask := getattr(_forking, "mask", None)) is not None:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def _in_child() -> None:
    """A pool ends its processes with this signal, but they must outlive a notice to the whole job.

    The program may be waiting for one of them, and would then never reach its save.
    """
    was_open = bool(_open)
    _open.clear()
    try:
        if was_open and callable(handler := signal.getsignal(signal.SIGTERM)):
            signal.signal(signal.SIGTERM, handler.own if isinstance(handler, _Handler) else handler)
            _native.let_parent_terminate()
    finally:
        _after_fork()


os.register_at_fork(before=_before_fork, after_in_parent=_after_fork, after_in_child=_in_child)


def _signal_main_thread() -> None:
    """A signal to the process may go to any thread, and would then not end the main one's wait."""
    main = threading.main_thread().ident
    assert main is not None
    signal.pthread_kill(main, signal.SIGTERM)


class _Handler:
    def __init__(self, own: Callable[[int, FrameType | None], object]) -> None:
        self.own = own

    def __call__(self, number: int, frame: FrameType | None) -> None:
        """A later handler of the program's may call it."""
        notices = list(_open)
        for each in notices:
            if each.count == each.survived:
                each.came_at = time.monotonic()
            each.count, each._knows = each.count + 1, True
            each.on_signal()
            each.announce()
        in_front = signal.getsignal(number) is self
        if not any(in_front and each.holds and each._hold() for each in notices):
            self.own(number, frame)
