"""What the checker finds."""

from __future__ import annotations

import enum

import msgspec


class Promise(enum.IntEnum):
    NO_FAILURE = 0
    """Not one of the six: a worker ended with an error that the scenario gave no cause for."""
    WHOLE_STATE = 1
    DONOR_UNCHANGED = 2
    REASSIGNED = 3
    NO_TRACE = 4
    QUICK = 5
    ONE_HISTORY = 6


class Violation(msgspec.Struct, frozen=True):
    promise: Promise
    host: str | None
    step: int | None
    message: str


class Unjudged(msgspec.Struct, frozen=True):
    """A promise that the history neither keeps nor breaks, with the worst that was seen of it."""

    promise: Promise
    reason: str
    measure: str
    """What `worst` is a figure of, with its unit."""
    worst: float
    host: str | None = None
    """Where the worst was seen."""


Finding = Violation | Unjudged
