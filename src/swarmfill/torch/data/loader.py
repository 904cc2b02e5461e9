"""A `DataLoader` that prefetches, though the coming batches depend on who is in the group."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import logging
import random
import time
from collections import deque
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import torch
from torch.utils.data import DataLoader, default_collate

from swarmfill.data.sampler import Batch, Sampler
from swarmfill.errors import ConfigError
from swarmfill.torch.data.reading import Probe, Reader, collated

log = logging.getLogger(__name__)

OUTAGE_S = 300.0
"""How long a data set that has been readable may be unreadable, before that is believed."""
_CONTROLS = 3
_PROBES = 64
_PROBING_S, _SOUND_RUN = 0.25, 6
"""After so long, so many probes in a row that load are enough. The group waits meanwhile."""
_USUAL_TIMES, _BY_CHANCE = 3, 2
"""If so many more samples fail than have so far, the storage is taken to be away."""
_OWN_OPTIONS = {"batch_sampler", "batch_size", "drop_last", "in_order", "sampler", "shuffle"}


class Unreadable(NamedTuple):
    """Takes the place of a batch that cannot be loaded, while others can."""

    samples: list[int]
    """Those that fail alone too."""


class _Failure(NamedTuple):
    error: Exception


@dataclasses.dataclass
class Seen:
    """What a worker knows of its data set. It outlasts a `Loader`, which may serve one epoch."""

    dataset: Any = None
    last_read: Batch | None = None
    tried: int = 0
    bad: int = 0
    """How many samples it has been given, and how many of them were unreadable."""
    least_bad_share: float = 0.0
    """What was still unreadable after the longest wait, and so is the data's own fault."""

    def turn_to(self, dataset: Any) -> None:
        if dataset is not self.dataset:
            vars(self).update(vars(Seen(dataset)))


class Loader:
    """Loads ahead as if nothing will change in the group, and starts again when something has."""

    def __init__(
        self,
        sampler: Sampler,
        dataset: Any,
        options: dict[str, Any],
        part: int = 0,
        parts: int = 1,
        *,
        seen: Seen | None = None,
    ) -> None:
        """It loads one of so many `parts` of each batch."""
        if taken := _OWN_OPTIONS & options.keys():
            raise ConfigError(f"the sampler chooses the batches, so leave out {min(taken)!r}")
        if len(dataset) != sampler.length:
            raise ConfigError(
                f"the data set has {len(dataset):,} samples, and the sampler {sampler.length:,}"
            )
        self._sampler, self._order = sampler, _Order()
        self._own = functools.partial(_part_of, part, parts)
        collate = options.get("collate_fn") or default_collate
        self._reader = Reader(dataset, collate, options.get("worker_init_fn"))
        self._options = {"persistent_workers": bool(options.get("num_workers")), **options}
        self._options |= {"collate_fn": collated, "worker_init_fn": self._reader.start}
        self._batches: Iterator[Any] = iter(())
        self._loader = self._new_loader()
        self._seen = seen or Seen()
        self._seen.turn_to(dataset)
        self._dice = random.Random(0)

    def load(self, rank: int, size: int, inner_step: int) -> Any:
        """The collated batch of `Sampler.batch`, which must not be empty, or `Unreadable`."""
        place = rank, size, inner_step
        batch, ahead = self._own(self._sampler.batch(*place)), self._order.peek()
        foreseen = isinstance(ahead, Batch) and (ahead, ahead.seed) == (batch, batch.seed)
        loaded = self._next(None if foreseen else map(self._own, self._sampler.forecast(*place)))
        if isinstance(loaded, _Failure):
            log.warning("Loading failed, and is tried again: %s", _said(loaded.error))
            loaded = self._load_again(batch)
        if not isinstance(loaded, Unreadable):
            self._seen.last_read = batch
            self._seen.tried += len(batch)
        return loaded

    def reload(self, batch: Batch) -> Any:
        """A batch that was loaded before, or None if it fails now."""
        loaded = self._alone(batch)
        return None if isinstance(loaded, _Failure) else loaded

    def _load_again(self, batch: Batch) -> Any:
        """With no prefetching, since a process may have died on a later batch."""
        give_up_at, pause_s = time.monotonic() + (OUTAGE_S if self._seen.last_read else 0), 0.1
        while True:
            # These come first, or an outage that ends would blame the batch.
            works = self._reads_others(batch)
            fails = self._probe(batch) if works and self._seen.last_read else []
            many_fail = self._excess(fails) > _BY_CHANCE
            if not isinstance(loaded := self._alone(batch), _Failure):
                return loaded
            bad = [index for index in batch if self._fails(batch.like([index]))]
            works = works and (time.monotonic() >= give_up_at or not many_fail)
            if works or (not self._seen.last_read and 0 < len(bad) < len(batch)):
                log.warning("Cannot load samples %s: %s", bad or batch, _said(loaded.error))
                self._seen.tried, self._seen.bad = (
                    self._seen.tried + len(batch),
                    self._seen.bad + max(len(bad), 1),
                )
                if many_fail:
                    self._seen.least_bad_share = sum(fails) / len(fails)
                return Unreadable(bad)
            if time.monotonic() >= give_up_at:
                raise loaded.error
            log.warning("The data cannot be read, so this worker waits: %s", _said(loaded.error))
            time.sleep(pause_s := min(2 * pause_s, 10.0))

    def _reads_others(self, batch: Batch) -> bool:
        """Otherwise the fault is the program's or the storage's, and no sample may be blamed."""
        dice, length = random.Random(batch.seed), self._sampler.length
        controls: list[Sequence[int]] = [self._seen.last_read] if self._seen.last_read else []
        controls += (dice.sample(range(length), len(batch)) for _ in range(_CONTROLS))
        return not all(self._fails(batch.like(indices)) for indices in controls)

    @property
    def _bad_share(self) -> float:
        return max((self._seen.bad + 1) / (self._seen.tried + 1), self._seen.least_bad_share)

    def _probe(self, batch: Batch) -> list[bool]:
        """Whether other samples fail, drawn at random. A cache keeps some through an outage."""
        draws = self._dice.sample(range(self._sampler.length), min(_PROBES, self._sampler.length))
        fails: list[bool] = []
        spent_s = {False: 0.0, True: 0.0}
        # A `collate_fn` may refuse a single sample, which says nothing about the storage.
        last = self._seen.last_read
        collates = last is not None and not self._fails(last.like(last[:1]))
        for index in (each for each in draws if each not in batch):
            began = time.monotonic()
            fails.append(self._fails(Probe(batch.like([index]), collates)))
            spent_s[fails[-1]] += time.monotonic() - began
            # Unusually many reads that time out are no reason to believe the cached ones sooner.
            counted_s = spent_s[False] + (spent_s[True] if self._excess(fails) <= 0 else 0.0)
            if counted_s > _PROBING_S and fails[-_SOUND_RUN:] == [False] * _SOUND_RUN:
                break
        return fails

    def _excess(self, fails: list[bool]) -> float:
        return sum(fails) - _USUAL_TIMES * self._bad_share * len(fails)

    def _fails(self, batch: Batch | Probe) -> bool:
        return isinstance(self._alone(batch), _Failure)

    def _alone(self, batch: Batch | Probe) -> Any:
        return self._next(iter([batch]))

    def _next(self, forecast: Iterator[Batch | Probe] | None) -> Any:
        """Starts again from `forecast`, if there is one."""
        try:
            if forecast is not None:
                self._order.restart(forecast)
                with _watched(self._batches):
                    self._batches = iter(self._loader)
            with _watched(self._batches):
                loaded = next(self._batches)
        except Exception as error:
            self._order.restart(iter(()))
            if not all(process.is_alive() for process in _processes(self._batches)):
                _end(self._batches)
                self._batches, self._loader = iter(()), self._new_loader()
            return _Failure(error)
        self._order.pop()
        return loaded

    def _new_loader(self) -> DataLoader[Any]:
        return DataLoader(self._reader, batch_sampler=self._order, **self._options)


def _part_of(part: int, parts: int, batch: Batch) -> Batch:
    """No rank can sit a step out. If all have a short batch whole, their mean counts it once."""
    if len(batch) < parts:
        return batch
    own = batch.like(batch[len(batch) * part // parts : len(batch) * (part + 1) // parts])
    own.seed = (batch.seed + part) % (1 << 32)
    return own


def _said(error: Exception) -> str:
    return f"{type(error).__name__}: {error}"


def _processes(batches: Any) -> list[Any]:
    return list(getattr(batches, "_workers", ()))


def _end(batches: Any) -> None:
    """Its other processes may wait for ever for a lock that the dead one held."""
    for process in _processes(batches):
        process.kill()
    batches._shutdown_workers()


@contextlib.contextmanager
def _watched(batches: Any) -> Iterator[None]:
    """PyTorch raises the death of a loader's process in whatever the main thread is doing.

    That would end the worker, on a batch that it has only prefetched. So the processes are watched
    only while they are waited for.
    """
    processes = _processes(batches)
    if processes and not batches._shutdown and not batches._worker_pids_set:
        batches._worker_pids_set = True
        torch._C._set_worker_pids(id(batches), tuple(each.pid for each in processes))
    try:
        if processes:
            torch._C._error_if_any_worker_fails()
        yield
    finally:
        if processes and batches._worker_pids_set:
            torch._C._remove_worker_pids(id(batches))
            batches._worker_pids_set = False


class _Order:
    """A batch sampler that remembers what the `DataLoader` has asked for and not yet given."""

    def __init__(self) -> None:
        self.restart(iter(()))

    def restart(self, forecast: Iterator[Batch | Probe]) -> None:
        self._forecast = forecast
        self._pending: deque[Batch | Probe] = deque()
        self._asked = 0

    def peek(self) -> Batch | Probe | None:
        return self._pending[0] if self._have(1) else None

    def pop(self) -> None:
        self._pending.popleft()
        self._asked -= 1

    def __iter__(self) -> Iterator[Any]:
        while self._have(self._asked + 1):
            self._asked += 1
            yield self._pending[self._asked - 1]

    def _have(self, count: int) -> bool:
        if len(self._pending) < count and (indices := next(self._forecast, None)):
            self._pending.append(indices)
        return len(self._pending) >= count
