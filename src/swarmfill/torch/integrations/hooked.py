"""The state of a program's own callbacks and registered objects, which only its loop changes.

A worker's hooks do not run for the steps that it replays or sits out. So a few workers tell their
state with each commit, and one that has missed steps loads it at the same point of its own step.
"""

from __future__ import annotations

import logging
from collections import Counter
from collections.abc import Callable, Iterable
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


class Kept(NamedTuple):
    target: object
    read: Callable[[], Any]
    write: Callable[[Any], object]

    @classmethod
    def of(cls, target: Any) -> Kept:
        return cls(target, target.state_dict, target.load_state_dict)


class Hooked:
    def __init__(self, objects: Iterable[Kept], steps: int) -> None:
        self._objects: dict[str, Kept] = {}
        counts = Counter[str]()
        for each in objects:
            counts[kind := type(each.target).__name__] += 1
            self._objects[f"{kind} {counts[kind]}"] = each
        self._steps = steps
        self._before: dict[str, bytes] = {}
        self._tried = False

    def before_commit(self, rank: int, told: Told) -> Told | None:
        """What to tell. The first ranks do, and every worker once they have fallen silent."""
        self._before = self._read()
        tells = rank < _TELLERS or self._steps > told[0] + 1
        if not (tells and self._tried and self._before and self._steps > told[0]):
            return None
        return self._steps, codec.encode(self._before)

    def after_commit(self, step: int, told: Told) -> None:
        """What a commit changes is the group's already, or a clock, and is left alone."""
        for name, content in self._read().items():
            if self._before.get(name, content) != content:
                del self._objects[name]
        self._tried = True
        self.catch_up(told)
        self._steps = min(self._steps + 1, step)

    def catch_up(self, told: Told) -> None:
        if told[0] <= self._steps:
            return
        self._steps = told[0]
        for name, content in codec.decode(told[1]).items():
            if each := self._objects.get(name):
                try:
                    each.write(tensors.unpack(content))
                except Exception as error:
                    self._give_up(name, f"loading it raised {error!r}")

    def _read(self) -> dict[str, bytes]:
        found = {}
        for name, each in list(self._objects.items()):
            try:
                state = each.read()
            except Exception as error:  # It may have no state until one of its hooks has run.
                log.debug("%s has no state to tell: %r", name, error)
                continue
            try:
                if sum(spec.nbytes for spec in tensors.Flat().of(state).specs) > MAX_BYTES:
                    self._give_up(name, f"its tensors have over {MAX_BYTES:,} bytes")
                else:
                    found[name] = tensors.pack(state)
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
