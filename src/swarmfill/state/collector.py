"""Holds the cycle collector back during a burst of short-lived objects."""

from __future__ import annotations

import contextlib
import gc
import os
from collections.abc import Iterator

_MANY_OBJECTS = 100_000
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
