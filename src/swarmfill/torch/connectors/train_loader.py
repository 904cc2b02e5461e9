"""What the group follows of the loader that a `Trainer` has made, or a subclass in its place."""

from __future__ import annotations

from typing import Any, NamedTuple

from accelerate.data_loader import (
    BatchSamplerShard,
    DataLoaderDispatcher,
    DataLoaderShard,
    SeedableRandomSampler,
)
from torch.utils import data

from swarmfill.errors import ConfigError
from swarmfill.torch.data.reading import Split

_LOADERS = data.DataLoader, DataLoaderShard, DataLoaderDispatcher
_OPTIONS = (
    *("num_workers", "pin_memory", "prefetch_factor"),
    *("multiprocessing_context", "worker_init_fn", "timeout"),
)


class Followed(NamedTuple):
    dataset: Any
    size: int
    """Of a microbatch."""
    shuffles: bool
    options: dict[str, Any]
    """For `batches`, which then gives lists of `Micro`."""


def followed(loader: Any) -> Followed:
    """Raises for any other order than each sample once, in turn or at random."""
    if not any(getattr(type(loader), "__iter__", None) is kind.__iter__ for kind in _LOADERS):
        raise _unknown(loader)
    batches = loader.batch_sampler
    if type(batches) is BatchSamplerShard:
        batches = batches.batch_sampler
    if type(batches) is not data.BatchSampler:
        raise _unknown(batches or loader.sampler)
    options = {name: getattr(loader, name) for name in _OPTIONS}
    options["collate_fn"] = Split(loader.collate_fn, batches.batch_size, batches.drop_last)
    shuffles = _shuffles(batches.sampler, loader.dataset)
    return Followed(loader.dataset, batches.batch_size, shuffles, options)


def _shuffles(order: Any, dataset: Any) -> bool:
    kind = type(order)
    if kind is data.DistributedSampler and len(order.dataset) == len(dataset):
        return bool(order.shuffle)
    shuffles = kind in (data.RandomSampler, SeedableRandomSampler) and not order.replacement
    if (shuffles or kind is data.SequentialSampler) and (
        len(order) == len(order.data_source) == len(dataset)
    ):
        return shuffles
    raise _unknown(order)


def _unknown(order: object) -> ConfigError:
    return ConfigError(
        f"The group deals out each sample once an epoch, and cannot follow the "
        f"{type(order).__name__} from get_train_dataloader or _get_train_sampler. Nothing was "
        "started. Give the loader only a batch_size and shuffle. To hold samples out, pass a "
        "Subset, and to weigh them, give the Swarm sources."
    )
