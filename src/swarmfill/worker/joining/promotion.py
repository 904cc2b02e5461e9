"""What promotes a standby from outside its thread: SIGUSR1, and `promote` with a function."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable
from types import FrameType


def _on_main_thread() -> bool:
    return threading.current_thread() is threading.main_thread()


class AfterPromotion:
    """The functions that `promote` was given. It takes no lock, as a signal handler may call it."""

    def __init__(self) -> None:
        self._waiting: dict[object, Callable[[], object]] = {}
        self._over = False

    def add(self, function: Callable[[], object] | None) -> None:
        if function is None:
            return
        if not callable(function):
            raise TypeError(f"promote() takes a function, not {type(function).__name__}")
        self._waiting[key := object()] = function
        if self._over and self._waiting.pop(key, None) is not None:
            raise ValueError("wait() has already returned, so the function was not run.")

    def run(self) -> None:
        self._over = True
        for key in list(self._waiting):
            if function := self._waiting.pop(key, None):
                function()


class PromotionSignal:
    """Turns SIGUSR1 into a promotion.

    It is set up before the join, since the signal would otherwise kill the process. Before and
    after, the signal is left to the program, since Slurm uses it as a warning.
    """

    def __init__(self) -> None:
        self._asked = self._released = False
        self._promote: Callable[[], None] | None = None
        self._former = signal.signal(signal.SIGUSR1, self._handle) if _on_main_thread() else None

    def connect(self, promote: Callable[[], None]) -> None:
        self._promote = promote
        if self._asked:
            promote()

    def release(self) -> None:
        """Restores the program's handler.

        If it had none, ours stays, so that a second SIGUSR1 does not kill a member.
        """
        self._released, self._promote = True, None
        ours = _on_main_thread() and signal.getsignal(signal.SIGUSR1) == self._handle
        if ours and self._former not in (None, signal.SIG_DFL):
            signal.signal(signal.SIGUSR1, self._former)

    def _handle(self, number: int, frame: FrameType | None) -> None:
        self._asked = True
        if promote := self._promote:
            promote()
        # `release` ran on a thread that cannot set handlers.
        elif self._released and callable(self._former):
            self._former(number, frame)
