"""The data sets that a worker is given, checked against its sampler."""

from __future__ import annotations

from collections.abc import Mapping, Sized
from typing import Any

from torch.utils.data import Dataset

from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError


def by_source(sampler: Sampler, given: Any) -> dict[str, Any] | None:
    """A mixture's data sets, or None for a plain sampler's one."""
    if not (declared := sampler.sources):
        _require_indexed(given, sampler.length, "the data set", "the sampler")
        return None
    if not isinstance(given, Mapping):
        raise ConfigError(
            f"The sampler has sources, so `batches` takes a dict of their data sets, such as "
            f"{{{min(declared)!r}: dataset}}, and not a {type(given).__name__}."
        )
    for name, dataset in given.items():
        if name not in declared:
            raise ConfigError(f"The sampler has no source {name!r}. Leave that data set out.")
        _require_indexed(dataset, declared[name].length, f"the data set {name!r}", "its source")
    return dict(given)


def require_own(sampler: Sampler, given: Any, worker: str) -> None:
    """That worker needs the data set of each source that it may be dealt."""
    lab = worker.rpartition("/")[0]
    for name, source in sampler.sources.items():
        if name not in given and (not source.labs or lab in source.labs):
            raise ConfigError(
                f"{worker} may be dealt samples of the source {name!r}, and `batches` has no data "
                "set for it. No sample was taken. If only some labs have it, give the Source labs."
            )


def _require_indexed(dataset: Any, length: int, what: str, owner: str) -> None:
    read = getattr(type(dataset), "__getitem__", Dataset.__getitem__)
    is_indexed = read is not Dataset.__getitem__ or hasattr(dataset, "__getitems__")
    if not (is_indexed and isinstance(dataset, Sized)):
        raise ConfigError(
            f"Cannot deal batches: {what}, of type {type(dataset).__name__}, is a stream that "
            "cannot seek, so a lost worker's samples could not go to another. No sample was taken. "
            "Pass one with __len__ and __getitem__: call load_dataset without streaming=True, or "
            "tokenize the stream into shards first. See docs/data.md."
        )
    if len(dataset) != length:
        raise ConfigError(f"{what} has {len(dataset):,} samples, and {owner} {length:,}")
