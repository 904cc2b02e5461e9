"""Reads and loads the states of a program's own callbacks and registered objects."""

from __future__ import annotations

import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

from swarmfill.errors import UnsupportedValue
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.state import codec
from swarmfill.torch.integrations import sendable
from swarmfill.torch.state import tensors

log = logging.getLogger(__name__)

MAX_BYTES = MAX_NOTE_BYTES // 2
"""For all the states that go in a commit's note. The others are large, and must be fetched."""

UNREAD = "it has no state yet"
"""An object may raise until one of its hooks has run."""
_LONGEST_REASON = 120

States = dict[str, bytes | str | None]
"""By each object's name: its packed state, or why there is none, or None if it is large."""


class Kept(NamedTuple):
    target: object
    read: Callable[[], Any]
    write: Callable[[Any], object]
    is_costly: bool = False
    """Whether it is read only when another worker needs it, as a large state is."""

    @classmethod
    def of(cls, target: Any) -> Kept:
        return cls(target, target.state_dict, target.load_state_dict)


class Hooked:
    def __init__(self, objects: Iterable[Kept]) -> None:
        self._objects: dict[str, Kept] = {}
        counts = Counter[str]()
        for each in objects:
            counts[kind := type(each.target).__name__] += 1
            self._objects[f"{kind} {counts[kind]}"] = each
        self._own = defaultdict[str, set[sendable.Path]](set)
        """Of each state, the entries that every worker keeps to itself."""
        self._large = {name for name, each in self._objects.items() if each.is_costly}

    def __bool__(self) -> bool:
        return bool(self._objects)

    def read(self) -> States:
        """A state that has once been large is not read at each step."""
        found = {name: None if name in self._large else self._pack(name) for name in self._objects}
        sizes = {name: len(each) for name, each in found.items() if each}
        for name in sorted(sizes, key=sizes.__getitem__, reverse=True):
            if len(codec.encode(found)) <= MAX_BYTES:
                break
            found[name] = None
        self._large = {name for name in found if found[name] is None}
        return found

    def read_large(self) -> dict[str, Any]:
        """Each state with the paths of its own entries, or why there is none."""
        return {name: self._read(name) for name in sorted(self._large)}

    def digests(self) -> set[tuple[str, bytes]]:
        """Of the large states. A worker that has the same need not fetch it."""
        found = ((n, self._read(n)) for n in self._large if not self._objects[n].is_costly)
        return {(name, sendable.digest(each[0])) for name, each in found if type(each) is tuple}

    def note_commit(self, before: States) -> None:
        """What a commit changes is a clock, or is the group's already, so it is never loaded."""
        for name, now in self.read().items():
            if isinstance(now, bytes) and isinstance(was := before.get(name), bytes) and was != now:
                old, new = tensors.unpack(was)[0], tensors.unpack(now)[0]
                self._own[name].update(sendable.changed(old, new))

    def load(self, states: States, base: States) -> dict[str, str | None]:
        """Gives the objects that it could not load, each with the reason, or None if it is large.

        `base` is what the other worker's states were when this worker's hooks last ran.
        """
        left: dict[str, str | None] = {}
        for name in filter(states.__contains__, self._objects):
            if not isinstance(content := states[name], bytes):
                left[name] = content
            elif why := self._write(name, tensors.unpack(content), base.get(name)):
                left[name] = why
        return left

    def load_large(self, name: str, states: dict[str, Any]) -> str:
        """Gives the reason if it fails."""
        found = states.get(name, "the other worker did not send it")
        return found if isinstance(found, str) else self._write(name, found, None)

    def _read(self, name: str) -> tuple[Any, set[sendable.Path]] | str:
        try:
            state = self._objects[name].read()
        except Exception as error:
            if name in self._large:
                return f"reading it raised {error!r}"
            log.debug("%s has no state to tell: %r", name, error)
            return UNREAD
        try:
            tensors.Flat().of(found := (sendable.of(state, {}), self._own[name]))
        except UnsupportedValue as error:
            return str(error)[-_LONGEST_REASON:]
        return found

    def _pack(self, name: str) -> bytes | str | None:
        if isinstance(found := self._read(name), str):
            return found
        size = sum(spec.nbytes for spec in tensors.Flat().of(found).specs)
        return tensors.pack(found) if size <= MAX_BYTES else None

    def _write(self, name: str, theirs: tuple[Any, set[sendable.Path]], base: object) -> str:
        """Gives the reason if it fails. An object may be unable to load its own first state."""
        kept, (state, paths), hashed = self._objects[name], theirs, dict[str, Any]()
        try:
            tensors.Flat().of(ours := sendable.of(kept.read(), hashed))
        except Exception:
            ours = UNREAD
        try:
            if ours is not UNREAD:
                if isinstance(base, bytes):
                    state = sendable.merged(ours, tensors.unpack(base)[0], state)
                for path in paths | self._own[name]:
                    state = sendable.with_own(state, ours, path)
            if not sendable.same(ours, state):
                kept.write(sendable.restored(state, hashed))
        except Exception as error:
            return f"loading it raised {error!r}"
        return ""
