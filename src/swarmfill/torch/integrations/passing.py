"""Tells whether a subclass's own `__iter__` only passes on what PyTorch's gives it.

The group chooses and loads the batches itself, which is right only if it does.
"""

from __future__ import annotations

import contextlib
import copy
import itertools
import math
import random
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils import data

from swarmfill.errors import ConfigError
from swarmfill.torch.data.reading import seeded

_TRIED_BATCHES, _LOADED_BATCHES, _TRIED_EPOCHS = 256, 8, 100
_REPEATS, _TRIED_INDICES = 8, 1_000_000
_PLAIN = int | float | str | None
_REPLACED = "dataset", "batch_sampler", "persistent_workers"


def is_own(source: Any) -> bool:
    return type(source).__iter__.__module__.partition(".")[0] not in ("torch", "accelerate")


def first_tried(order: Any, epochs: float | None) -> list[int]:
    """The epochs whose order is tried before the run. Each is tried again as it begins."""
    count = _count_of(epochs)
    most = min(max(3, _TRIED_INDICES // max(len(order), 1)), _TRIED_EPOCHS)
    return sorted({*range(min(count, most)), count - 1})


def passes_order(order: Any, epochs: Iterable[int]) -> bool:
    """Gives a sampler a known order in the place of PyTorch's."""
    kind = data.RandomSampler if isinstance(order, data.RandomSampler) else data.SequentialSampler
    known = list(range(len(order)))
    if kind is data.RandomSampler:
        random.Random(0).shuffle(known)
    try:
        source = type("Known", (kind,), {"__iter__": lambda _: iter(known)})
        (twin := copy.copy(order)).__class__ = type("Twin", (type(order), source), {})
        for epoch in epochs:
            with seeded(epoch):
                getattr(twin, "set_epoch", id)(epoch)
                if list(itertools.islice(twin, len(known) + 1)) != known:
                    return False
        return True
    except Exception:
        return False


def try_loader(loader: Any, options: Mapping[str, Any], epochs: float | None) -> None:
    """Before the run, on repeats of its first batches. Only the group may judge unreadable ones."""
    if len(loader) != len(loader.batch_sampler):
        raise _refusal(loader, "started")
    order = data.BatchSampler(range(len(loader.dataset)), loader.batch_sampler.batch_size, False)
    first = [*itertools.islice(order, min(len(loader), _LOADED_BATCHES))]
    options = {**options, "collate_fn": loader.collate_fn}

    def load() -> list[Any]:
        with seeded(0):
            return [*data.DataLoader(loader.dataset, batch_sampler=first, **options)]

    with seeded(0):
        try:
            loaded = load()
        except Exception:
            return
        batches = [each for each in loaded if each is not None]
        many = [*itertools.islice(itertools.cycle(batches), min(len(loader), _TRIED_BATCHES))]
        later = [batches] * (min(_count_of(epochs), _TRIED_EPOCHS) - 1)
        repeats, settings = _gives(load, loaded), _settings_of(_owner_of(loader))
        require_passed(loader, [many, *later], "started")
    # An `__iter__` may reach the real collator or data set by a closure, a global or an attribute.
    if settings != _settings_of(_owner_of(loader)) or (repeats and _has_changed(load, loaded)):
        raise _refusal(loader, "started")


def require_passed(loader: Any, epochs: Sequence[Sequence[Any]], done: str) -> None:
    """A twin of the loader gets copies of each epoch's batches, and has no other data to read."""
    try:
        twin, owner = copy.copy(loader), _owner_of(loader)
        # The group collates the batches, so an `__iter__` must leave that as it is.
        kept = {
            name: _ReadOnly(value)
            for name, value in vars(loader).items()
            if name not in _REPLACED
            and (value is loader.collate_fn or (value is owner and owner is not None))
        }
        vars(twin).update(kept)
        if owner is loader:
            kept = {name: value for name, value in vars(twin).items() if name not in _REPLACED}
        passed = all(
            _passes(twin, batches) and all(vars(twin)[name] is kept[name] for name in kept)
            for batches in epochs
        )
    except Exception as error:
        raise _refusal(loader, done) from error
    if not passed:
        raise _refusal(loader, done)


class _ReadOnly:
    """Gives an object's plain settings, and nothing through which the object could be changed."""

    def __init__(self, target: Any) -> None:
        vars(self)["_target"] = target

    def __getattr__(self, name: str) -> Any:
        if isinstance(value := getattr(self._target, name), _PLAIN):
            return value
        raise TypeError(f"__iter__ uses {name} of the collate_fn")

    def __setattr__(self, name: str, value: Any) -> None:
        raise TypeError(f"__iter__ sets {name} of the collate_fn")


def _owner_of(loader: Any) -> Any:
    return getattr(loader.collate_fn, "__self__", loader.collate_fn)


def _settings_of(target: Any) -> dict[str, Any]:
    found = dict(getattr(target, "__dict__", {}))
    return {name: value for name, value in found.items() if isinstance(value, _PLAIN)}


def _gives(load: Callable[[], Any], batches: Any) -> bool:
    with contextlib.suppress(Exception):
        return _same(batches, load())
    return False


def _has_changed(load: Callable[[], Any], before: Any) -> bool:
    """For good. A collator with a random generator of its own differs only now and then."""
    with contextlib.suppress(Exception):
        now = load()
        return not _same(before, now) and all(_gives(load, now) for _ in range(_REPEATS))
    return False


def _passes(twin: Any, batches: Sequence[Any]) -> bool:
    size = twin.batch_sampler.batch_size
    indices = range(len(batches) * size)
    vars(twin).update(
        dataset=indices,
        batch_sampler=data.BatchSampler(indices, size, drop_last=False),
        persistent_workers=False,
        _get_iterator=lambda: map(copy.deepcopy, batches),
    )
    pairs = itertools.zip_longest(batches, twin, fillvalue=object())
    return all(_same(ours, theirs) for ours, theirs in pairs)


def _count_of(epochs: float | None) -> int:
    return _TRIED_EPOCHS if epochs is None else max(math.ceil(epochs), 1)


def _same(ours: Any, theirs: Any) -> bool:
    """The tool moves a batch to its device anyway."""
    if isinstance(ours, torch.Tensor | np.ndarray):
        if type(theirs) is not type(ours) or (ours.dtype, ours.shape) != (
            theirs.dtype,
            theirs.shape,
        ):
            return False
        if isinstance(ours, torch.Tensor) and isinstance(theirs, torch.Tensor):
            ours, theirs = ours.to_dense(), theirs.to(ours.device).to_dense()
        return bool(((ours == theirs) | ((ours != ours) & (theirs != theirs))).all())
    if isinstance(ours, Mapping):
        alike = isinstance(theirs, Mapping) and ours.keys() == theirs.keys()
        return alike and all(_same(ours[key], theirs[key]) for key in ours)
    if isinstance(ours, list | tuple):
        alike = isinstance(theirs, list | tuple) and len(ours) == len(theirs)
        return alike and all(map(_same, ours, theirs))
    if type(ours) is not type(theirs):
        return False
    if hasattr(ours, "__dict__") and ours is not theirs:
        return _same(vars(ours), vars(theirs))
    return ours is theirs or bool(ours == theirs)


def _refusal(loader: Any, done: str) -> ConfigError:
    return ConfigError(
        f"The group loads the batches itself, and the __iter__ of {type(loader).__name__} does "
        f"more than pass them on. Nothing was {done}. Do its work in a collate_fn."
    )
