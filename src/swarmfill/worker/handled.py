"""Tells an exception that ends a worker from one in whose `except` clause the worker has run.

The exception itself is marked, since keeping it would keep all that its frames held.
"""

from __future__ import annotations

import sys

_MARK = "_swarmfill_handled"


def note_beginning() -> None:
    """A worker begins, so the exception that is being handled now is none of its own."""
    if (error := sys.exception()) is not None:
        vars(error)[_MARK] = True


def own(error: BaseException | None) -> BaseException | None:
    """Returns `error`, or None if it was already being handled when the worker began."""
    return None if error is None or _MARK in vars(error) else error
