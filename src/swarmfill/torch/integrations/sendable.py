"""A callback's state in a form that can be sent, and its comparison entry by entry."""

from __future__ import annotations

import contextlib
import datetime
import enum
import pickle
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterator
from typing import Any

import torch
import xxhash

from swarmfill.errors import UnsupportedValue
from swarmfill.state import codec
from swarmfill.torch.state import tensors

_HASH, _DEQUE, _DEFAULTS = "\0hash", "\0deque", "\0defaultdict"
"""Each begins a tuple that stands for a value which cannot be sent as it is."""
_FACTORIES = {each.__name__: each for each in (int, float, list, set, dict)}
_WHOLES = (
    *(datetime.date, datetime.time, datetime.timedelta),
    *(torch.nn.Module, torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler),
)
"""Any other object that a commit changes may hold a count beside its clock."""

Path = tuple[Any, ...]


def of(value: Any, replaced: dict[str, Any], depth: int = 0) -> Any:
    """Puts a hash in the place of each value that cannot be sent, since nothing is unpickled."""
    codec.require_depth("the state", depth)
    with contextlib.suppress(UnsupportedValue):
        tensors.Flat().of(value)
        return value

    def inner(each: Any) -> Any:
        return of(each, replaced, depth + 1)

    if type(value) is deque:
        return _DEQUE, inner(list(value)), value.maxlen
    if type(value) is defaultdict and (factory := value.default_factory) in _FACTORIES.values():
        return _DEFAULTS, inner(dict(value)), getattr(factory, "__name__", "")
    if (mapped := _map(inner, value)) is not value:
        return mapped
    for each in (*(type(value) if isinstance(value, enum.Enum) else ()), value):
        try:
            digest = xxhash.xxh3_64_hexdigest(pickle.dumps(each))
        except Exception:  # No checkpoint can hold it either, so it goes by its position.
            digest = str(len(replaced))
        replaced[digest] = each
    return _HASH, type(value).__name__, digest, isinstance(value, _WHOLES)


def restored(value: Any, own: dict[str, Any]) -> Any:
    """For each hash, this worker must have an equal value of its `own`, as it has of a path."""
    match value:
        case (str(kind), items, longest) if kind == _DEQUE:
            return deque(restored(items, own), longest)
        case (str(kind), items, factory) if kind == _DEFAULTS:
            return defaultdict(_FACTORIES[factory], restored(items, own))
        case (str(kind), name, digest, _) if kind == _HASH:
            if digest not in own:
                raise TypeError(f"a {name} cannot be sent, and this worker's is another")
            return own[digest]
    return _map(lambda each: restored(each, own), value)


def changed(old: Any, new: Any, path: Path = ()) -> Iterator[Path]:
    """The paths of the innermost entries that differ."""
    if same(old, new):
        return
    if _is_hash(old) or _is_hash(new):
        if all(each[3] for each in (old, new) if _is_hash(each)):
            yield path
    elif isinstance(old, dict) and isinstance(new, dict):
        yield from ((*path, key) for key in old.keys() ^ new.keys())
        for key in old.keys() & new.keys():
            yield from changed(old[key], new[key], (*path, key))
    elif type(old) is type(new) in (list, tuple) and len(old) == len(new):
        for at, (before, now) in enumerate(zip(old, new, strict=True)):
            yield from changed(before, now, (*path, at))
    else:
        yield path


def with_own(theirs: Any, ours: Any, path: Path) -> Any:
    """With this worker's entry at the `path`, if both have one."""
    if not path:
        return ours
    if not (_has(theirs, key := path[0]) and _has(ours, key)):
        return theirs
    items = theirs.copy() if isinstance(theirs, dict) else list(theirs)
    items[key] = with_own(theirs[key], ours[key], path[1:])
    return type(theirs)(items)


def merged(ours: Any, base: Any, theirs: Any) -> Any:
    """What the missed hooks have left alone stays this worker's, such as its best metric."""
    if not all(isinstance(each, dict) for each in (ours, base, theirs)):
        return ours if same(base, theirs) else theirs
    for key in ours:
        if key in base and key in theirs:
            theirs[key] = merged(ours[key], base[key], theirs[key])
        elif key not in base and key not in theirs:
            theirs[key] = ours[key]
    return theirs


def same(one: Any, other: Any) -> bool:
    """It copies one tensor at a time, since a state may be large."""
    ours, theirs = tensors.Flat().of(one), tensors.Flat().of(other)
    return (ours.values, ours.specs) == (theirs.values, theirs.specs) and all(
        tensors.bytes_of(each) == tensors.bytes_of(theirs.tensors[name])
        for name, each in ours.tensors.items()
    )


def digest(value: Any) -> bytes:
    flat = tensors.Flat().of(value)
    hasher = xxhash.xxh3_128(flat.values + repr(flat.specs).encode())
    for each in flat.tensors.values():
        hasher.update(tensors.bytes_of(each))
    return hasher.digest()


def _is_hash(value: Any) -> bool:
    return type(value) is tuple and len(value) == 4 and type(value[0]) is str and value[0] == _HASH


def _has(value: Any, key: Any) -> bool:
    if type(value) in (list, tuple):
        return type(key) is int and key < len(value) and not _is_hash(value)
    return isinstance(value, dict) and key in value


def _map(change: Callable[[Any], Any], value: Any) -> Any:
    if type(value) in (dict, OrderedDict, Counter):
        return type(value)({change(key): change(each) for key, each in value.items()})
    return type(value)(map(change, value)) if type(value) in (list, tuple, set) else value
