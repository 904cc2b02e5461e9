"""Remembers which run's state this process holds, for the run that it may found from that."""

from __future__ import annotations

import contextlib
from typing import NamedTuple
from weakref import WeakValueDictionary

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
_by_memory: list[tuple[WeakValueDictionary[int, object], Ancestor]] = []
"""The same for each state that is still in memory, since two may be of one step."""


def note_held(ancestor: Ancestor, state: object = None) -> None:
    """This process holds that state, and may found another run from it."""
    from swarmfill.state.identity import token_of  # It imports numpy, which a sidecar does without.

    _held[ancestor.step] = ancestor
    _forget(state)
    owners = WeakValueDictionary[int, object]()
    for each in _owners(state):
        with contextlib.suppress(TypeError):  # A class with `__slots__` takes no weak reference.
            owners[id(each)] = token_of(each)
    _by_memory.append((owners, ancestor))


def has_records() -> bool:
    return any(owners for owners, _ in _by_memory)


def recall(state: object) -> Ancestor | None:
    """Call it before founding from that state, whose own record then counts for its step."""
    if own := _forget(state):
        _held[own.step] = own
    return own


def note_founded() -> None:
    _held.clear()


def ancestor_at(step: int) -> Ancestor | None:
    """What a run that is founded at `step` continues. None if it starts afresh."""
    held = _held.get(step)
    return held if held and held.run else None


def _forget(state: object) -> Ancestor | None:
    ids = {*map(id, _owners(state))} if _by_memory else set()
    found = [ancestor for owners, ancestor in _by_memory if not ids.isdisjoint(owners)]
    _by_memory[:] = (each for each in _by_memory if each[0] and ids.isdisjoint(each[0]))
    return found[-1] if found else None


def _owners(state: object) -> list[object]:
    return getattr(state, "memory_owners", lambda: [state])()
