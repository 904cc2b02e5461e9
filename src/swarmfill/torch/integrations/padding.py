"""Lets a program's hooks run for a step in which its worker has no batch.

The loop is given its last batch again, or else the data's first, as `DistributedSampler` pads the
end of an epoch. That gradient is thrown away.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from swarmfill.data.sampler import Batch
from swarmfill.torch.data.loader import Loader
from swarmfill.torch.member import Worker, require_sampler


class Padding(NamedTuple):
    batch: Any


class PaddedWorker(Worker):
    pads = False
    _last: Batch | None = None
    """The last batch that `collate_fn` did not drop, or else the data's first."""

    def batches(self, dataset: Any, **options: Any) -> Iterator[Any]:
        sampler = require_sampler(self._training)
        self._loader = Loader(sampler, dataset, options, seen=self._seen)
        self._last = self._last or Batch(range(min(sampler.state["batch_size"], sampler.length)))
        return self._batches(sampler, self._load)

    def _load(self, rank: int, size: int, inner_step: int) -> Any:
        if isinstance(loaded := self._loader.load(rank, size, inner_step), list) and loaded:
            self._last = self._seen.last_read
        return loaded

    def padding(self) -> Padding | None:
        batch = self._loader.reload(self._last) if self.pads and self._last else None
        return Padding(batch) if batch else None

    def _without_batch(self) -> Sequence[Any]:
        padding = self.padding() if self.pads and self._anyone_has_a_batch() else None
        return [padding] if padding else super()._without_batch()

    def _anyone_has_a_batch(self) -> bool:
        """Otherwise the coming step will not count, and no hook is due."""
        sampler = require_sampler(self._training)
        return any(sampler.batch(rank, self.size) for rank in range(self.size))
