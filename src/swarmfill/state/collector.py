"""Holds the cycle collector back during a burst of short-lived objects."""

from __future__ import annotations

import contextlib
import gc
import os
from collections.abc import Iterator

_pauses: set[object] = set()


@contextlib.contextmanager
def paused() -> Iterator[None]:
    """Such a burst sets off full collections, which outlast it and stop every thread."""
    if not gc.isenabled():
        yield
        return
    _pauses.add(pause := object())
    try:
        gc.disable()
        yield
    finally:
        gc.enable()
        _pauses.discard(pause)


def _after_fork() -> None:
    if _pauses:  # The thread that would have ended the pause is not in this process.
        _pauses.clear()
        gc.enable()


os.register_at_fork(after_in_child=_after_fork)
