"""What this process knows of a state's memory: it has been in a run, or it is partly loaded.

A program may wrap the same arrays or model anew, so the marks are on those objects.
"""

from __future__ import annotations

import contextlib
from weakref import WeakValueDictionary

import numpy as np

from swarmfill.errors import ConfigError
from swarmfill.state import mixed
from swarmfill.state.arrays import Array
from swarmfill.state.identity import token_of

_Marks = WeakValueDictionary[int, object]
_in_use, _were_in_a_run, _restored = _Marks(), _Marks(), _Marks()
_mixed = _Marks()
"""All but arrays. Those are known by their memory, since a program may make new views of it."""


def note_opened(state: object) -> None:
    """A worker has been started on it."""
    _mark(_in_use, [state])
    mixed.forget_freed()


def note_closed(state: object, was_in_a_run: bool) -> None:
    _in_use.pop(id(state), None)
    if was_in_a_run:
        _mark(_were_in_a_run, _owners(state))


def has_worker() -> bool:
    return bool(_in_use)


def may_be_last_copy(state: object) -> bool:
    states = [each() for each in _in_use.valuerefs()]
    used = {id(owner) for each in states for owner in _owners(each)}
    return any(id(each) in used or id(each) in _were_in_a_run for each in _owners(state))


def note_mixed(state: object) -> None:
    _mark_mixed(_owners(state))


def note_failed_join(state: object) -> None:
    """An adapter's model is not marked, since the program may load its weights and wrap it anew."""
    owners = _owners(state)
    _mark_mixed([each for each in owners if each is state] or owners)


def note_whole(state: object) -> None:
    if mixed.forget_freed() or _mixed:
        mixed.clear(_arrays(owners := _owners(state)))
        for each in owners:
            _mixed.pop(id(each), None)


def note_restored(state: object) -> None:
    _restored.clear()
    _mark(_restored, _owners(state))


def was_restored_last(state: object) -> bool:
    return bool(_restored) and any(id(each) in _restored for each in _owners(state))


def require_whole(state: object) -> None:
    owners = _owners(state) if mixed.forget_freed() or _mixed else []
    if any(id(each) in _mixed for each in owners) or mixed.is_marked(_arrays(owners)):
        raise ConfigError(
            "Cannot found a run: a restore or a join that failed has left the state partly loaded. "
            "Restore it, join again, or build it anew."
        )


def _owners(state: object) -> list[object]:
    return getattr(state, "memory_owners", lambda: [state])()


def _arrays(owners: list[object]) -> list[Array]:
    return [each for each in owners if isinstance(each, np.ndarray) and each.nbytes]


def _mark_mixed(owners: list[object]) -> None:
    mixed.forget_freed()
    mixed.mark(_arrays(owners))
    _mark(_mixed, [each for each in owners if not isinstance(each, np.ndarray)])


def _mark(marks: _Marks, objects: list[object]) -> None:
    for each in objects:
        with contextlib.suppress(TypeError):  # A class with `__slots__` takes no weak reference.
            marks[id(each)] = token_of(each)
