"""A restore, which differs from a join in whose settings win.

A joiner must do as the group does. After a restore there is no group, so the program decides.
"""

from __future__ import annotations

import logging
import re
import threading
import weakref
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from fnmatch import fnmatchcase
from typing import Any, Protocol, runtime_checkable

from swarmfill.errors import ConfigError, LayoutMismatch, Misloaded
from swarmfill.state import codec, condition, contents, parity, parts
from swarmfill.state.contents import Content
from swarmfill.state.layout import Description, Load, State
from swarmfill.state.store import Range, own_store

log = logging.getLogger(__name__)

_MOST_NAMED = 4
_SIDE = re.compile(r"checkpoint|program|group [0-9]{1,9}")


class CheckpointMismatch(LayoutMismatch):
    def __str__(self) -> str:
        return (
            f"Cannot restore: {self.tensor!r} is {self.ours} here but {self.theirs} in the "
            "checkpoint. Nothing was loaded. Build that as the saved run did."
        )


class Preferences:
    """Whose value wins where the checkpoint and the program differ, and either may be meant.

    A pattern also covers every name below it, and the first that matches counts. The value
    "group N" applies only to the rate of an added parameter group, which then follows group N's.
    """

    def __init__(self, sides: Mapping[str, str] | None = None) -> None:
        sides = {} if sides is None else sides
        if not isinstance(sides, Mapping) or not all(
            isinstance(pattern, str) and isinstance(side, str) and _SIDE.fullmatch(side)
            for pattern, side in sides.items()
        ):
            raise ConfigError(
                f"prefer maps names to 'checkpoint', 'program' or 'group N', not {sides!r}"
            )
        self._sides = sides

    def winner(self, name: str) -> str | None:
        return next((side for side in self._matching(name) if not side.startswith("group")), None)

    def followed_group(self, name: str) -> int | None:
        groups = (side for side in self._matching(name) if side.startswith("group"))
        return next((int(side.removeprefix("group ")) for side in groups), None)

    def _matching(self, name: str) -> Iterator[str]:
        for pattern, side in self._sides.items():
            if fnmatchcase(name, pattern) or fnmatchcase(name, f"{pattern}.*"):
                yield side

    def require(self, differences: Mapping[str, str]) -> None:
        """Raises unless each name has a winner. Its text says how the two sides differ."""
        if names := [name for name in differences if not self.winner(name)]:
            first, others = names[0], ", ".join(map(repr, names[1:_MOST_NAMED]))
            more = f" {len(names) - 1} more differ, such as {others}." if others else ""
            raise ConfigError(
                f"Cannot restore: {first!r} {differences[first]}. Nothing was loaded. Say whose "
                f"value wins, with prefer={{{first!r}: 'checkpoint'}} or 'program'. A name may be "
                f"a pattern.{more}"
            )


@dataclass(frozen=True)
class Saved:
    """What a checkpoint holds of a state."""

    description: Description
    contents: Sequence[Content]
    """Each tensor's bytes."""
    step: int
    prefer: Preferences = field(default_factory=Preferences)
    skip_samples: int = 0

    def safe_for(self, state: State) -> Saved:
        """A state that may be a run's last copy is overwritten only once every byte is here."""
        if condition.may_be_last_copy(state):
            return replace(self, contents=contents.in_memory(self.contents))
        return self

    def fill(self, load: Load) -> None:
        store, turn = own_store(load), threading.Lock()
        buffers = () if store else load.buffers()
        if not store and len(buffers) != len(self.contents):
            raise Misloaded("it has other tensors")

        def take(place: int, start: int, data: memoryview) -> None:
            if store:
                with turn:  # Each write may need a window of a device's memory.
                    store.write([Range((place,), start, len(data))], [data])
            else:
                contents.copy(buffers[place], start, data)

        contents.stream(self.contents, take)
        parts.finish(load, self.description)

    def load_into(self, state: State) -> None:
        """And then compares what the program really holds with what was saved."""
        load = state.load(self.description)
        condition.note_mixed(state)
        self.fill(load)
        capture = state.capture()
        held = capture.describe().tensors
        saved = dict(zip(self.description.tensors, self.contents, strict=True))
        if {*held} != saved.keys():
            raise Misloaded("it has other tensors")
        buffers = () if own_store(capture) else capture.buffers()
        pairs = ((buffer, saved[tensor]) for tensor, buffer in zip(held, buffers, strict=False))
        if places := contents.differing(pairs):
            raise Misloaded(f"{held[min(places)].name!r} has other bytes")


@runtime_checkable
class Restorable(Protocol):
    """A `State` that has settings. Any other is restored as it would join."""

    def restore(self, saved: Saved) -> None:
        """Raises before anything has changed."""


@runtime_checkable
class Resumable(Protocol):
    """Keeps its settings and its progress together in plain values, as a `Sampler` does."""

    state: dict[str, Any]

    def resumed(self, saved: Mapping[str, Any], skip: int = 0) -> dict[str, Any]:
        """The state that goes on from `saved` under its own settings, without the next `skip`
        samples. Changes nothing.
        """


_owners: weakref.WeakValueDictionary[int, Resumable] = weakref.WeakValueDictionary()


def restore(state: State, saved: Saved) -> None:
    try:
        if isinstance(state, Restorable):
            if not getattr(state, "streams_contents", False):  # A program's own expects bytes.
                saved = replace(saved, contents=contents.in_memory(saved.contents))
            state.restore(saved)
        else:
            require_skipper(saved.skip_samples, 0)
            saved.load_into(state)
    except LayoutMismatch as error:
        raise CheckpointMismatch(error.tensor, error.ours, error.theirs) from None
    condition.note_whole(state)
    if isinstance(state, State):
        parity.note_restored(state)


def register(owner: Resumable) -> None:
    """A tree holds only `owner.state`, a plain dict, and finds its owner by that dict's id."""
    _owners[id(owner.state)] = owner


def owners_in(root: Any) -> list[Resumable]:
    return [owner for _, owner in _owners_in(root, ())]


def log_replaced(name: str, saved: object, ours: object) -> None:
    log.warning("Restored with %s = %s. The saved run began with %s.", name, ours, saved)


def log_fresh(name: str) -> None:
    log.warning("The checkpoint has no %r, so that starts afresh.", name)


def require_skipper(skip_samples: int, samplers: int) -> None:
    """`samplers` counts those that both the program and the checkpoint have."""
    if skip_samples and samplers != 1:
        raise ConfigError(
            f"skip_samples needs one sampler in both the state and the checkpoint, and there are "
            f"{samplers}. Nothing was loaded."
        )


def resumed_values(root: Any, values: bytes, skip_samples: int = 0) -> bytes:
    """A saved tree's encoded `values`, with those of each `Resumable` in `root` resumed."""
    owners = list(_owners_in(root, ("state",)))
    require_skipper(skip_samples, len(owners))
    if not owners:
        return values
    tree = {"state": codec.decode(values, _Extension)}
    for (*path, key), owner in owners:
        name = ".".join(map(str, [*path[1:], key]))
        parent: Any = tree
        for each in path:
            parent = parent.setdefault(each, {}) if isinstance(parent, dict) else _at(parent, each)
        if isinstance(saved := _at(parent, key), dict):
            saved_now = owner.resumed(dict(saved), skip_samples)
            saved.clear()
            saved.update(saved_now)
        elif isinstance(parent, dict) and key not in parent:
            require_skipper(skip_samples, 0)
            log_fresh(name)
            parent[key] = owner.state
        else:
            raise LayoutMismatch(name, f"a {type(owner).__name__}'s state", "something else")
    return codec.encode(tree["state"], lambda extension, _: extension.plain)


@dataclass(frozen=True)
class _Extension:
    """An array or a numpy number, left as it was encoded."""

    plain: Any


def _at(container: Any, key: Any) -> Any:
    try:
        return container[key]
    except (LookupError, TypeError):
        return None


def _owners_in(value: Any, path: tuple[Any, ...]) -> Iterator[tuple[tuple[Any, ...], Resumable]]:
    if (owner := _owners.get(id(value))) is not None and owner.state is value:
        yield path, owner
    elif isinstance(value, dict | list | tuple) and len(path) <= codec.MAX_DEPTH:
        for key, item in value.items() if isinstance(value, dict) else enumerate(value):
            yield from _owners_in(item, (*path, key))
