"""Hears SIGTERM while the main thread, which alone runs handlers, is stuck in a system call.

No signal interrupts a call to a hard NFS mount whose server is away.
"""

from __future__ import annotations

import contextlib
import signal
import socket
import threading
from collections.abc import Callable, Iterator

from swarmfill import shortage

_LOOK_S = 1.0


class Overhearer:
    def __init__(self, on_signal: Callable[[], object]) -> None:
        self._on_signal = on_signal
        self._sender: socket.socket | None = None
        self._is_off = self._is_listening = False

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        """For the main thread. A program that has a wakeup descriptor of its own keeps that."""
        if self._is_off or self._is_listening or not (sender := self._sender or self._start()):
            yield
            return
        self._is_listening, own = True, sender.fileno()
        try:
            if (before := signal.set_wakeup_fd(own, warn_on_full_buffer=False)) != -1:
                signal.set_wakeup_fd(before)
                self._is_off = True
            yield
        finally:
            if (now := signal.set_wakeup_fd(-1)) != own:
                signal.set_wakeup_fd(now)
            self._is_listening = False

    def close(self) -> None:
        """The thread lingers for a moment, and must not keep the worker's state alive."""
        self._is_off, self._on_signal = True, bool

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
                    if signal.SIGTERM in receiver.recv(64):
                        self._on_signal()
