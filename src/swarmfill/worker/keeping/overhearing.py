"""Hears SIGTERM while the main thread, which alone runs handlers, is stuck in a system call.

No signal interrupts a call to a hard NFS mount whose server is away.
"""

from __future__ import annotations

import contextlib
import os
import signal
import socket
import threading
from collections.abc import Callable, Iterator

from swarmfill import shortage

_LOOK_S = 1.0


def _put_back(descriptor: int) -> int:
    try:
        return signal.set_wakeup_fd(descriptor, warn_on_full_buffer=False)
    except (OSError, ValueError):  # The program has closed it.
        return signal.set_wakeup_fd(-1)


class Overhearer:
    def __init__(self, on_signal: Callable[[], object]) -> None:
        self._on_signal = on_signal
        self._sender: socket.socket | None = None
        self._is_off = self._is_listening = False
        self._relaying = threading.RLock()
        self._relay = -1
        """A duplicate of the program's own wakeup descriptor, which it may close at any time."""

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        """For the main thread. The program's own wakeup descriptor still gets each signal."""
        if self._is_off or self._is_listening or not (sender := self._sender or self._start()):
            yield
            return
        self._is_listening, own, before = True, sender.fileno(), -1
        try:
            with self._relaying:
                before = signal.set_wakeup_fd(own, warn_on_full_buffer=False)
                try:
                    self._relay_to(-1 if before == own else before)
                except OSError:
                    _put_back(before)
            yield
        finally:
            if (now := _put_back(before)) != own:
                _put_back(now)
            self._is_listening = False

    def close(self) -> None:
        """The thread lingers for a moment, and must not keep the worker's state alive."""
        self._is_off, self._on_signal = True, bool

    def _relay_to(self, descriptor: int) -> None:
        old, self._relay = self._relay, -1
        if old != -1:
            os.close(old)
        if descriptor != -1:
            self._relay = os.dup(descriptor)

    def _start(self) -> socket.socket | None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            ends = [*map(stack.enter_context, socket.socketpair())]
            ends[0].settimeout(_LOOK_S)
            ends[1].setblocking(False)
            thread = threading.Thread(None, self._hear, "swarmfill-notice", ends, daemon=True)
            if shortage.try_start(thread):
                stack.pop_all()
                self._sender = ends[1]
        return self._sender

    def _hear(self, receiver: socket.socket, sender: socket.socket) -> None:
        with receiver, sender:
            while self._is_listening or not self._is_off:
                # Linux may have left the signal to the stuck thread. To unblock it takes it over.
                signal.pthread_sigmask(
                    signal.SIG_SETMASK, signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
                )
                with contextlib.suppress(TimeoutError, MemoryError):
                    numbers = receiver.recv(64)
                    with self._relaying, contextlib.suppress(OSError):
                        os.write(self._relay, numbers)
                    if signal.SIGTERM in numbers:
                        self._on_signal()
        with self._relaying:
            self._relay_to(-1)
