"""Reads a batch in whichever process loads it, with that batch's epoch and seed."""

from __future__ import annotations

import contextlib
import itertools
import operator
import random
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch.utils.data import ConcatDataset, Dataset, Subset, get_worker_info

from swarmfill.data.sampler import Batch
from swarmfill.errors import ConfigError


class Probe(NamedTuple):
    """Asks whether the storage answers. A None fails it, unless the data set filters."""

    batch: Batch
    collates: bool
    """Whether `collate_fn` runs too, since that may be what opens the files."""


class Partial(NamedTuple):
    """A batch that `collate_fn` has made although the data set gave None for some samples."""

    collated: Any
    missing: Sequence[int]


class Micro(NamedTuple):
    """One of the batches whose gradients a worker accumulates for a step."""

    batch: Any
    samples: int


class Split(NamedTuple):
    """A `collate_fn` that makes several batches. One that the loader gives as None is skipped.

    Each is read by itself, since a data set may give a batch whole and not as a list.
    """

    collate: Callable[[Any], Any]
    size: int
    fills: bool
    """With `drop_last`, a batch that has lost bad samples is filled with repeats of the others."""

    def __call__(self, read: Callable[[list[int]], Any], indices: list[int]) -> list[Micro]:
        pieces = (indices[at : at + self.size] for at in range(0, len(indices), self.size))
        micros = (Micro(self.collate(read(self._filled(piece))), len(piece)) for piece in pieces)
        return [micro for micro in micros if micro.batch is not None]

    def _filled(self, piece: list[int]) -> list[int]:
        return [piece[at % len(piece)] for at in range(self.size)] if self.fills else piece


class _GaveNone(LookupError):
    """Ends a probe before `collate_fn`, which may refuse an empty batch."""


class Reader(Dataset[Any]):
    """Stands between a `DataLoader` and its data set, of which each process has its own copy.

    A process loads ahead across the end of an epoch, so only the batch can say which it is of.
    """

    def __init__(
        self,
        dataset: Any,
        collate: Callable[[Any], Any] | Split,
        start: Callable[[int], object] | None = None,
        filters: bool = False,
        is_mixture: bool = False,
    ) -> None:
        """A mixture's `dataset` is a dict of them."""
        self._dataset, self._collate, self._start = dataset, collate, start
        self._filters, self._is_mixture = filters, is_mixture
        self._epochs: dict[str, int] = {}

    def start(self, worker_id: int) -> None:
        """A loader's `worker_init_fn`. The caller's own expects to find the caller's data set."""
        object.__setattr__(get_worker_info(), "dataset", self._dataset)
        if self._start:
            self._start(worker_id)

    def __getitems__(self, request: Batch | Probe) -> Any:
        try:
            return self._loaded(request)
        except _GaveNone:
            if self._filters:
                return None
            raise

    def _loaded(self, request: Batch | Probe) -> Any:
        """Collates too, since that may draw random numbers."""
        batch = request.batch if isinstance(request, Probe) else request
        self._set_epochs(batch)
        missing: dict[int, None] = {}

        def read(indices: list[int]) -> Any:
            samples = self._read(batch.like(indices))
            listed = zip(indices, samples if isinstance(samples, list) else (), strict=False)
            missing.update(pair for pair in listed if pair[1] is None)
            if missing and isinstance(request, Probe):
                raise _GaveNone(f"the data set gave None for sample {batch[0]}")
            return samples

        with seeded(batch.seed):
            if isinstance(request, Probe) and not request.collates:
                read(list(batch))
                return None
            if isinstance(self._collate, Split):
                whole = self._collate(read, list(batch))
            else:
                whole = self._collate(read(list(batch)))
            return Partial(whole, list(missing)) if missing else whole

    def _set_epochs(self, batch: Batch) -> None:
        for name in dict(batch.located):
            if (epoch := batch.epochs.get(name, batch.epoch)) != self._epochs.get(name):
                _set_epoch(self._dataset[name] if self._is_mixture else self._dataset, epoch)
                self._epochs[name] = epoch

    def _read(self, batch: Batch) -> Any:
        if not self._is_mixture:
            return _read(self._dataset, list(batch))
        samples = []
        for name, pairs in itertools.groupby(batch.located, operator.itemgetter(0)):
            own = _read(self._dataset[name], indices := [index for _, index in pairs])
            if isinstance(own, Mapping) or len(own) != len(indices):
                raise ConfigError(
                    f"The source {name!r} gives a whole batch from __getitems__, which cannot be "
                    "mixed with other sources' samples. Let it give a list of samples."
                )
            samples += own
        return samples


def _read(dataset: Any, indices: list[int]) -> Any:
    if read_many := getattr(dataset, "__getitems__", None):
        return read_many(indices)
    return [dataset[index] for index in indices]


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
