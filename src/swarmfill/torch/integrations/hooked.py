"""Reads and loads the states of a program's own callbacks and registered objects."""

from __future__ import annotations

import contextlib
import logging
import pickle
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import xxhash

from swarmfill.errors import UnsupportedValue
from swarmfill.group.events import MAX_NOTE_BYTES
from swarmfill.state import codec
from swarmfill.torch.state import tensors

log = logging.getLogger(__name__)

MAX_BYTES = MAX_NOTE_BYTES // 2
"""For all the states that go in a commit's note. The others are large, and must be fetched."""

_HASH, _DEQUE = "\0hash", "\0deque"
"""Each begins a tuple that stands for a value which cannot be sent as it is."""

States = dict[str, bytes | None]
"""By each object's name: its packed state, or None if it is large."""


class Kept(NamedTuple):
    target: object
    read: Callable[[], Any]
    write: Callable[[Any], object]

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
        self._own_keys = defaultdict[str, set[Any]](set)
        """Of each state, the entries that every worker keeps to itself."""
        self._large: set[str] = set()

    def __bool__(self) -> bool:
        return bool(self._objects)

    def read(self) -> States:
        """A state that has once been large is not read at each step."""
        found: States = dict.fromkeys(self._large)
        for name in [name for name in self._objects if name not in self._large]:
            try:
                state, own = _sendable(self._objects[name].read(), {}), self._own_keys[name]
                state = {key: state[key] for key in state if key not in own} if own else state
                size = sum(spec.nbytes for spec in tensors.Flat().of(state).specs)
                found[name] = tensors.pack((state, own)) if size <= MAX_BYTES else None
            except Exception as error:  # It may have no state until one of its hooks has run.
                log.debug("%s has no state to tell: %r", name, error)
        while any(found.values()) and len(codec.encode(found)) > MAX_BYTES:
            found[max(found, key=lambda name: len(found[name] or b""))] = None
        self._large = {name for name in found if found[name] is None}
        return found

    def read_large(self) -> dict[str, Any]:
        return {name: _sendable(self._objects[name].read(), {}) for name in sorted(self._large)}

    def note_commit(self, before: States) -> None:
        """What a commit changes is a clock, or is the group's already, so it is never loaded."""
        for name, now in self.read().items():
            if isinstance(now, bytes) and isinstance(was := before.get(name), bytes) and was != now:
                old, new = tensors.unpack(was)[0], tensors.unpack(now)[0]
                if isinstance(old, dict) and isinstance(new, dict):
                    self._own_keys[name] |= {k for k in new if not _same(old.get(k), new[k])}
                else:
                    del self._objects[name]

    def load(self, states: States, base: States) -> dict[str, str | None]:
        """Gives the objects that it could not load, each with the reason, or None if it is large.

        `base` is what the other worker's states were when this worker's hooks last ran.
        """
        left: dict[str, str | None] = {}
        for name, each in self._objects.items():
            if (content := states.get(name, b"")) is None:
                left[name] = None
            elif content:
                try:
                    state, own = tensors.unpack(content)
                    if isinstance(was := base.get(name), bytes):
                        state = _merged(_sendable(each.read(), {}), tensors.unpack(was)[0], state)
                    if own := {*own, *self._own_keys[name]}:
                        state.update({k: v for k, v in each.read().items() if k in own})
                    _write(each, state)
                except Exception as error:
                    left[name] = f"loading it raised {error!r}"
        return left

    def load_large(self, name: str, states: dict[str, Any]) -> str:
        """Gives the reason if it fails."""
        try:
            _write(self._objects[name], states[name])
        except Exception as error:
            return f"loading it raised {error!r}"
        return ""


def _sendable(value: Any, replaced: dict[str, Any]) -> Any:
    """Puts a hash in the place of each value that cannot be sent, since nothing is unpickled."""
    with contextlib.suppress(UnsupportedValue):
        tensors.Flat().of(value)
        return value
    if type(value) is deque:
        return _DEQUE, _sendable(list(value), replaced), value.maxlen
    if (mapped := _map(lambda each: _sendable(each, replaced), value)) is not value:
        return mapped
    try:
        digest = xxhash.xxh3_64_hexdigest(pickle.dumps(value))
    except Exception:  # No checkpoint can hold it either, so it goes by its position.
        digest = str(len(replaced))
    replaced[digest] = value
    return _HASH, type(value).__name__, digest


def _write(kept: Kept, state: Any) -> None:
    """For each hash, this worker must have an equal value of its own, as it has of a path."""

    def restored(value: Any) -> Any:
        match value:
            case (str(kind), items, longest) if kind == _DEQUE:
                return deque(restored(items), longest)
            case (str(kind), name, digest) if kind == _HASH:
                if digest not in own:
                    raise TypeError(f"a {name} cannot be sent, and this worker's is another")
                return own[digest]
        return _map(restored, value)

    own: dict[str, Any] = {}
    with contextlib.suppress(Exception):  # It may have no state until one of its hooks has run.
        _sendable(kept.read(), own)
    kept.write(restored(state))


def _map(change: Callable[[Any], Any], value: Any) -> Any:
    if type(value) in (dict, OrderedDict):
        return type(value)((key, change(each)) for key, each in value.items())
    return type(value)(map(change, value)) if type(value) in (list, tuple) else value


def _merged(ours: Any, base: Any, theirs: Any) -> Any:
    """What the missed hooks have left alone stays this worker's, such as its best metric."""
    if not all(isinstance(each, dict) for each in (ours, base, theirs)):
        return ours if _same(base, theirs) else theirs
    common = ours.keys() & base.keys() & theirs.keys()
    theirs.update({key: ours[key] for key in common if _same(base[key], theirs[key])})
    theirs.update({key: ours[key] for key in ours if key not in base and key not in theirs})
    return theirs


def _same(one: Any, other: Any) -> bool:
    return tensors.pack(one) == tensors.pack(other)
