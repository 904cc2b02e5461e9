"""Remembers which run's state this process holds, for the run that it may found from that."""

from __future__ import annotations

from typing import NamedTuple

from swarmfill.descent import Descent, Origin


class Ancestor(NamedTuple):
    run: bytes
    step: int
    descent: Descent = Descent()
    time_ms: int = 0
    beside: tuple[Origin, ...] = ()
    """The runs of the checkpoints that lay beside the one that was restored."""
    chosen_at_s: float = 0.0
    """When that file got its name. Infinite if a later checkpoint was passed over."""
    is_restored: bool = False


_held: dict[int, Ancestor] = {}
"""By step, the states that this process has restored or closed a worker on, since it last founded
a run. There can be several, as when a program also restores a teacher."""


def note_held(ancestor: Ancestor) -> None:
    """This process holds that state, and may found another run from it."""
    _held[ancestor.step] = ancestor


def note_founded() -> None:
    _held.clear()


def ancestor_at(step: int) -> Ancestor | None:
    """What a run that is founded at `step` continues. None if it starts afresh."""
    held = _held.get(step)
    return held if held and held.run else None
