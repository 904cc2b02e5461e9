"""Tells related runs from unrelated ones.

A run that is restored or recovered takes the second half of its id from the run that it continues.
So the relation is in every checkpoint and status, over any number of generations. A run of an
earlier release has a random id, and is the first of its family.
"""

from __future__ import annotations

_FAMILY = slice(8, None)
_held: dict[int, bytes] = {}
"""By step, the runs whose states this process has restored or closed a worker on, since it last
founded one. There can be several, as when a program also restores a teacher."""


def are_related(run: bytes, other: bytes) -> bool:
    """A state that belongs to no run, such as a `transfer.Server`'s, is related to any."""
    return not (run and other) or run[_FAMILY] == other[_FAMILY]


def note_held(run: bytes, step: int) -> None:
    """This process holds that step of that run, and may found another run from it."""
    _held[step] = run


def note_founded() -> None:
    _held.clear()


def ancestor_at(step: int) -> bytes:
    """The run that one founded at `step` continues. Empty if it starts afresh."""
    return _held.get(step, b"")
