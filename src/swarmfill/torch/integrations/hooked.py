"""The state of a program's own callbacks and registered objects, which only its loop changes.

A worker's hooks do not run for the steps that it replays. So a few workers tell their state with
each commit, and a joiner loads it at the same point of its own first step. After that a worker's
state is never replaced, since it may hold what only this worker knows, such as its best checkpoint.
"""

from __future__ import annotations

import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable
from typing import Any, NamedTuple

from swarmfill.errors import UnsupportedValue
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.state import codec
from swarmfill.torch import tensors

log = logging.getLogger(__name__)

MAX_BYTES = MAX_NOTE_BYTES // 2
_TELLERS = 3

Told = tuple[int, bytes]
"""How many steps the states have been through, and the states."""


def choose(
    tellings: Iterable[tuple[int, bytes, str]], members: Container[str]
) -> tuple[int, bytes, str]:
    """The one to keep for joiners, of tellings that end with their worker's name.

    That of a worker which has gone counts as one step, so that any member's replaces it.
    """
    steps, content, name = max(tellings, key=lambda each: (each[2] in members, each[0]))
    return steps if name in members else 1, content, name


class Kept(NamedTuple):
    target: object
    read: Callable[[], Any]
    write: Callable[[Any], object]

    @classmethod
    def of(cls, target: Any) -> Kept:
        return cls(target, target.state_dict, target.load_state_dict)


class Hooked:
    def __init__(self, objects: Iterable[Kept], steps: int | None) -> None:
        """A joiner has no `steps`."""
        self._objects: dict[str, Kept] = {}
        counts = Counter[str]()
        for each in objects:
            counts[kind := type(each.target).__name__] += 1
            self._objects[f"{kind} {counts[kind]}"] = each
        self._steps, self._joining = steps or 0, steps is None
        self._before: dict[str, bytes] = {}
        self._own_keys = defaultdict[str, set[Any]](set)
        """Of each state, the entries that every worker keeps to itself."""
        self._tried = False
        self._loaded = b""
        self.loads = 0

    def founding(self) -> Told:
        """What a founder has restored, before any hook of this run."""
        return self._steps, codec.encode(self._read())

    def begin_with(self, founding: Told | None, step: int) -> None:
        """For a joiner that is there before the first step."""
        if founding and founding[0] == step:
            self._load(founding)

    def before_commit(self, rank: int, told: Told) -> Told | None:
        """What to tell. The first ranks do, and every worker once they have fallen silent."""
        self._before = self._read()
        tells = rank < _TELLERS or self._steps > told[0] + 1
        if not (tells and self._tried and self._before and self._steps > told[0]):
            return None
        return self._steps, codec.encode(self._before)

    def after_commit(self, step: int, told: Told, passed: bool = False) -> None:
        """A joiner that has `passed` steps may make up an evaluation that the teller has counted.

        So it stays a step behind, and loads once more.
        """
        for name, content in self._read().items():
            if self._before.get(name, content) != content:
                self._leave_alone(name, *map(tensors.unpack, (self._before[name], content)))
        self._tried = True
        if not (self.catch_up(told) and passed):
            self._steps = min(self._steps + 1, step)
        self._joining &= passed

    def catch_up(self, told: Told) -> bool:
        is_later = told[0] > self._steps or told[1] not in (b"", self._loaded)
        if behind := self._joining and is_later:
            self._load(told)
        return behind

    def _load(self, told: Told) -> None:
        (self._steps, self._loaded), self.loads = told, self.loads + 1
        for name, content in codec.decode(told[1]).items():
            if each := self._objects.get(name):
                try:
                    state, own = tensors.unpack(content)
                    if own := {*own, *self._own_keys[name]}:
                        state.update({k: v for k, v in each.read().items() if k in own})
                    each.write(state)
                except Exception as error:
                    self._give_up(name, f"loading it raised {error!r}")

    def _leave_alone(self, name: str, before: Any, after: Any) -> None:
        """What a commit changes is a clock, or is the group's already."""
        old, new = before[0], after[0]
        if not (isinstance(old, dict) and isinstance(new, dict)):
            self._give_up(name, "it changes during a commit")
            return
        self._own_keys[name] |= {
            key for key in new if tensors.pack(old.get(key)) != tensors.pack(new[key])
        }

    def _read(self) -> dict[str, bytes]:
        found = {}
        for name, each in list(self._objects.items()):
            try:
                state = each.read()
                if own := self._own_keys[name]:
                    state = {key: value for key, value in state.items() if key not in own}
            except Exception as error:  # It may have no state until one of its hooks has run.
                log.debug("%s has no state to tell: %r", name, error)
                continue
            try:
                if sum(spec.nbytes for spec in tensors.Flat().of(state).specs) > MAX_BYTES:
                    self._give_up(name, f"its tensors have over {MAX_BYTES:,} bytes")
                else:
                    found[name] = tensors.pack((state, self._own_keys[name]))
            except UnsupportedValue as error:
                self._give_up(name, str(error))
        while len(codec.encode(found)) > MAX_BYTES:
            del found[largest := max(found, key=lambda name: len(found[name]))]
            self._give_up(largest, f"such states may have {MAX_BYTES:,} bytes together")
        return found

    def _give_up(self, name: str, why: str) -> None:
        log.warning(
            "A joiner will lack the state of %s, since %s. To make it the group's, give the object "
            "to Group as extra, and change it in after_step.",
            type(self._objects.pop(name).target).__name__,
            why,
        )
