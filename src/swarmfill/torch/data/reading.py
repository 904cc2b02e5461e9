"""Reads a batch in whichever process loads it, with that batch's epoch and seed."""

from __future__ import annotations

import contextlib
import random
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset, get_worker_info

from swarmfill.data.sampler import Batch


class Probe(NamedTuple):
    """Asks whether the storage answers. It fails if the data set raises or gives None."""

    batch: Batch
    collates: bool
    """Whether `collate_fn` runs too, since that may be what opens the files."""


class Partial(NamedTuple):
    """A batch that `collate_fn` has made although the data set gave None for some samples."""

    collated: Any
    missing: Sequence[int]


class Reader(Dataset[Any]):
    """Stands between a `DataLoader` and its data set, of which each process has its own copy.

    A process loads ahead across the end of an epoch, so only the batch can say which it is of.
    """

    def __init__(
        self,
        dataset: Any,
        collate: Callable[[Any], Any],
        start: Callable[[int], object] | None = None,
    ) -> None:
        self._dataset, self._collate, self._start = dataset, collate, start
        self._epoch: int | None = None

    def start(self, worker_id: int) -> None:
        """A loader's `worker_init_fn`. The caller's own expects to find the caller's data set."""
        object.__setattr__(get_worker_info(), "dataset", self._dataset)
        if self._start:
            self._start(worker_id)

    def __getitems__(self, request: Batch | Probe) -> Any:
        """Collates too, since that may draw random numbers."""
        dataset, batch = self._dataset, request.batch if isinstance(request, Probe) else request
        if batch.epoch != self._epoch:
            _set_epoch(dataset, batch.epoch)
            self._epoch = batch.epoch
        with seeded(batch.seed):
            if read_many := getattr(dataset, "__getitems__", None):
                samples = read_many(list(batch))
            else:
                samples = [dataset[index] for index in batch]
            listed = samples if isinstance(samples, list) else ()
            missing = [index for index, each in zip(batch, listed, strict=False) if each is None]
            if not isinstance(request, Probe):
                whole = self._collate(samples)
                return Partial(whole, missing) if missing else whole
            if missing:
                raise LookupError(f"the data set gave None for sample {batch[0]}")
            return self._collate(samples) if request.collates else None


def collated(batch: Any) -> Any:
    """The `collate_fn` that goes with a `Reader`."""
    return batch


def _set_epoch(dataset: Any, epoch: int) -> None:
    if set_epoch := getattr(dataset, "set_epoch", None):
        set_epoch(epoch)
    elif isinstance(dataset, Subset):
        _set_epoch(dataset.dataset, epoch)
    elif isinstance(dataset, ConcatDataset):
        for each in dataset.datasets:
            _set_epoch(each, epoch)


@contextlib.contextmanager
def seeded(seed: int, devices: Iterable[torch.device] = ()) -> Iterator[None]:
    """Puts the generators back, since they may be the trainer's."""
    gpus = (torch.cuda.default_generators[each.index] for each in devices if each.type == "cuda")
    of_torch = {each: each.get_state() for each in (torch.default_generator, *gpus)}
    of_python, of_numpy = random.getstate(), np.random.get_state()
    # All three are Mersenne twisters, and one seed would give them the same numbers.
    first, second, third = np.random.SeedSequence(seed).generate_state(3).tolist()
    random.seed(first)
    np.random.seed(second)
    for generator in of_torch:
        generator.manual_seed(third)
    try:
        yield
    finally:
        random.setstate(of_python)
        np.random.set_state(of_numpy)
        for generator, state in of_torch.items():
            generator.set_state(state)
