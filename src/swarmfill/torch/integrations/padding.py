"""Lets a program's hooks run for a step in which its worker has no batch.

The loop is given its last batch again, as `DistributedSampler` pads the end of an epoch. That
gradient is thrown away.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from swarmfill.torch.data.loader import Loader
from swarmfill.torch.member import Worker, require_sampler


class Padding(NamedTuple):
    batch: Any


class PaddedWorker(Worker):
    pads = False

    def batches(self, dataset: Any, **options: Any) -> Iterator[Any]:
        sampler = require_sampler(self._training)
        self._loader = Loader(sampler, dataset, options, seen=self._seen)
        return self._batches(sampler, self._loader.load)

    def _without_batch(self) -> Sequence[Any]:
        batch = self._loader.load_last_again() if self.pads else None
        return [Padding(batch)] if batch else super()._without_batch()
