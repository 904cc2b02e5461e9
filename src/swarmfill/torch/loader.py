"""A `DataLoader` that prefetches, though the coming batches depend on who is in the group."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from typing import Any

from torch.utils.data import DataLoader

from swarmfill.errors import ConfigError
from swarmfill.worker.sampler import Sampler

_OWN_OPTIONS = {"batch_sampler", "batch_size", "drop_last", "in_order", "sampler", "shuffle"}


class Loader:
    """Loads ahead as if nothing will change in the group, and starts again when something has."""

    def __init__(self, sampler: Sampler, dataset: Any, options: dict[str, Any]) -> None:
        if taken := _OWN_OPTIONS & options.keys():
            raise ConfigError(f"the sampler chooses the batches, so leave out {min(taken)!r}")
        if len(dataset) != sampler.length:
            raise ConfigError(
                f"the data set has {len(dataset):,} samples, and the sampler {sampler.length:,}"
            )
        self._sampler, self._order = sampler, _Order()
        options = {"persistent_workers": bool(options.get("num_workers")), **options}
        self._loader = DataLoader(dataset, batch_sampler=self._order, **options)
        self._batches: Iterator[Any] = iter(())

    def load(self, rank: int, size: int, inner_step: int) -> Any:
        """The collated batch of `Sampler.batch`, which must not be empty."""
        if self._order.peek() != self._sampler.batch(rank, size, inner_step):
            self._order.restart(self._sampler.forecast(rank, size, inner_step))
            self._batches = iter(self._loader)
        batch = next(self._batches)
        self._order.pop()
        return batch


class _Order:
    """A batch sampler that remembers what the `DataLoader` has asked for and not yet given."""

    def __init__(self) -> None:
        self.restart(iter(()))

    def restart(self, forecast: Iterator[list[int]]) -> None:
        self._forecast = forecast
        self._pending: deque[list[int]] = deque()
        self._asked = 0

    def peek(self) -> list[int] | None:
        return self._pending[0] if self._have(1) else None

    def pop(self) -> None:
        self._pending.popleft()
        self._asked -= 1

    def __iter__(self) -> Iterator[list[int]]:
        while self._have(self._asked + 1):
            self._asked += 1
            yield self._pending[self._asked - 1]

    def _have(self, count: int) -> bool:
        if len(self._pending) < count and (indices := next(self._forecast, None)):
            self._pending.append(indices)
        return len(self._pending) >= count
