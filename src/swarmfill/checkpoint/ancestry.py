"""Remembers which run each state in this process has come from, for a run that is founded from it.

A state is known by its memory and by its outermost container, and never by its step: a teacher and
a fresh student may both be at step 0.
"""

from __future__ import annotations

import logging
import sys
import threading
import weakref
from collections.abc import Callable
from typing import NamedTuple

from swarmfill.descent import Descent, Origin

log = logging.getLogger(__name__)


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


class Container:
    """A state's outermost dict or list, whose arrays the program may all replace.

    Those take no weak reference, and nor does an object with `__slots__`. So this holds it, until a
    call here finds that the program has let go of it.
    """

    def __init__(self, root: object = None) -> None:
        self.held = [] if root is None else [root]

    def release_if_unused(self) -> None:
        unused = [object()]
        if _references(self.held) <= _references(unused):
            self.held.clear()


class _Record:
    def __init__(self, state: object, container: Callable[[], Container | None]) -> None:
        from swarmfill.state.identity import token_of  # It imports numpy, which a sidecar lacks.

        owners = _owners(state)
        self.container, self.has_memory = container, bool(owners)
        self.by_step: dict[int, Ancestor] = {}
        """The latest comes last. A worker may close after its state was restored."""
        self._owners = weakref.WeakValueDictionary[int, object]()
        self._slotted: list[Container] = []
        for each in owners:
            try:
                self._owners[id(each)] = token_of(each)
            except TypeError:
                self._slotted.append(Container(each))

    @property
    def containers(self) -> list[Container]:
        return [*self._slotted, *filter(None, [self.container()])]

    @property
    def ids(self) -> set[int]:
        """States that have no array at all cannot be told apart, and count as one."""
        ids = {*self._owners, *(id(root) for each in self.containers for root in each.held)}
        return ids if self.has_memory else ids | {_NO_MEMORY}


_NO_MEMORY = 0
_records: list[_Record] = []
_restored_steps: set[int] = set()
"""Since a state last entered a run. They only explain a founding, and decide nothing."""
_lock = threading.RLock()


def note_held(
    ancestor: Ancestor, state: object, container: Callable[[], Container | None] = lambda: None
) -> None:
    """`state` has been restored from that run, or has been in it.

    `container` is a weak reference, if a closed worker keeps that anyway.
    """
    new = _Record(state, container)
    with _lock:
        _restored_steps.update([ancestor.step] * ancestor.is_restored)
        ids = new.ids
        for old in _remove(lambda each: each.ids <= ids):
            new.by_step |= old.by_step
        new.by_step.pop(ancestor.step, None)
        new.by_step[ancestor.step] = ancestor
        _records.append(new)


def last_of(state: object, root: object = None) -> Ancestor | None:
    record = _record_of(state, root)
    return next(reversed(record.by_step.values())) if record else None


def ancestor_at(step: int, state: object, root: object = None) -> Ancestor | None:
    """What a run continues that is founded from `state` at `step`. None if it starts afresh."""
    held = record.by_step.get(step) if (record := _record_of(state, root)) else None
    return held if held and held.run else None


def founding_from(step: int, state: object, root: object = None) -> Ancestor | None:
    """Like `ancestor_at`, but warns a program that may have meant to continue a run."""
    record = _record_of(state, root)
    if step and step in _restored_steps and not (record and step in record.by_step):
        log.warning(
            "This process has restored step %d, but into another state than the one that it founds "
            "from. So it begins an unrelated run, whose saves go beside that checkpoint. To "
            "continue the run, restore into the state that you pass to `found`.",
            step,
        )
    return ancestor_at(step, state, root)


def forget(state: object, root: object = None) -> None:
    """That state has entered a run. Any other that was restored is known by its arrays alone."""
    with _lock:
        record = _record_of(state, root)
        _remove(lambda each: each is record)
        _restored_steps.clear()
        for each in _records:
            if next(reversed(each.by_step.values())).is_restored:
                each.container = lambda: None


def release_unused() -> None:
    with _lock:
        _remove(lambda _: False)


def _record_of(state: object, root: object) -> _Record | None:
    """A teacher may share some of a student's arrays, so the record with the most counts."""
    with _lock:
        release_unused()
        if not _records:
            return None
        ids = {*map(id, _owners(state))} or {_NO_MEMORY}
        ids.add(id(root))
        best = max(reversed(_records), key=lambda each: len(each.ids & ids))
        return best if best.ids & ids else None


def _remove(is_meant: Callable[[_Record], bool]) -> list[_Record]:
    """Those of states that no longer exist go too."""
    for container in (x for each in _records for x in each.containers):
        container.release_if_unused()
    living = [each for each in _records if each.ids]
    meant = [*filter(is_meant, living)]
    _records[:] = (each for each in living if each not in meant)
    return meant


def _references(held: list[object]) -> int:
    return sum(map(sys.getrefcount, held))


def _owners(state: object) -> list[object]:
    return getattr(state, "memory_owners", lambda: [state])()
