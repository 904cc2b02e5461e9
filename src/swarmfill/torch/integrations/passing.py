"""Tells whether a subclass's own `__iter__` only passes on what PyTorch's gives it.

The group chooses and loads the batches itself, which is right only if it does.
"""

from __future__ import annotations

import copy
import itertools
import random
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch.utils import data

from swarmfill.errors import ConfigError
from swarmfill.torch.reading import seeded

_TRIED_BATCHES = 256


def is_own(source: Any) -> bool:
    return type(source).__iter__.__module__.partition(".")[0] not in ("torch", "accelerate")


def passes_order(order: Any, kind: Any) -> bool:
    """Gives a sampler of that `kind` a known order in the place of PyTorch's."""
    known = list(range(len(order)))
    if kind is data.RandomSampler:
        random.Random(0).shuffle(known)
    try:
        source = type("Known", (kind,), {"__iter__": lambda _: iter(known)})
        (twin := copy.copy(order)).__class__ = type("Twin", (type(order), source), {})
        with seeded(0):
            return list(itertools.islice(twin, len(known) + 1)) == known
    except Exception:
        return False


def try_loader(loader: Any, options: Mapping[str, Any]) -> None:
    """Before the run, on repeats of one batch. Only the group may judge one that is unreadable."""
    if len(loader) != len(loader.batch_sampler):
        raise _refusal(loader, "started")
    first = [*range(min(loader.batch_sampler.batch_size, len(loader.dataset)))]
    options = {**options, "collate_fn": loader.collate_fn}
    with seeded(0):
        try:
            (batch,) = data.DataLoader(loader.dataset, batch_sampler=[first], **options)
        except Exception:
            return
        if batch is not None:
            require_passed(loader, [batch] * min(len(loader), _TRIED_BATCHES), "started")


def require_passed(loader: Any, batches: Sequence[Any], done: str) -> None:
    """A twin of the loader gets copies of the `batches`, and has no other data to read."""
    size = loader.batch_sampler.batch_size
    indices = range(len(batches) * size)
    try:
        twin = copy.copy(loader)
        vars(twin).update(
            dataset=indices,
            batch_sampler=data.BatchSampler(indices, size, drop_last=False),
            persistent_workers=False,
            _get_iterator=lambda: map(copy.deepcopy, batches),
        )
        missing = object()
        pairs = itertools.zip_longest(batches, twin, fillvalue=missing)
        passed = all(_same(ours, theirs) for ours, theirs in pairs)
    except Exception as error:
        raise _refusal(loader, done) from error
    if not passed:
        raise _refusal(loader, done)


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
