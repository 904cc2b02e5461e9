"""Holds the cycle collector back during a burst of short-lived objects."""

from __future__ import annotations

import contextlib
import gc
import os
from collections.abc import Iterator

_MANY_OBJECTS = 100_000
_NEVER = (1 << 31) - 1
_pauses: set[object] = set()
_has_promoted = False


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
        _promote_survivors()
        gc.enable()
        _pauses.discard(pause)


@contextlib.contextmanager
def young_only() -> Iterator[None]:
    """Suspends full collections. With PyTorch loaded, one takes longer than a join, and a worker's
    ranks all wait for whichever has one."""
    young, middle, old = gc.get_threshold()
    gc.set_threshold(young, middle, _NEVER)
    try:
        yield
    finally:
        if old != _NEVER:  # Otherwise another thread's join puts it back.
            gc.set_threshold(young, middle, old)


def _promote_survivors() -> None:
    """The first large burst is a state's first walk, whose objects are there to stay. This moves
    them to the oldest generation, where two collections would each have gone through them.

    It does so only once. Any garbage moves with them, and would otherwise pile up there.
    """
    global _has_promoted
    if not _has_promoted and gc.get_count()[0] > _MANY_OBJECTS and not gc.get_freeze_count():
        _has_promoted = True
        gc.freeze()
        gc.unfreeze()


def _after_fork() -> None:
    if _pauses:  # The thread that would have ended the pause is not in this process.
        _pauses.clear()
        gc.enable()


os.register_at_fork(after_in_child=_after_fork)
