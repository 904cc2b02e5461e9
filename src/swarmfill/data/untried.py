"""Keeps a sample that may never have been trained on from being in all workers' hands at once.

If it is fatal, they would all die before any had written a rescue file. That takes as many epochs
in flight as there are workers, and ends once the source has been through a whole epoch.
"""

from __future__ import annotations

import functools
import itertools
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

import msgspec

from swarmfill.data import standing
from swarmfill.data.spans import Span
from swarmfill.data.supply import Supply

Holdings = Callable[[], Iterable[Sequence[Span]]]
"""Gives each worker's batches that it has yet to report."""


def after_restore(supply: Supply) -> str:
    """By slot, the epoch in which each sample has come once more, under new settings."""
    sources = supply.catalog.sources
    stops = ((slot, at + sources[slot].length - 1) for slot, at in supply.reached().items())
    last = {slot: sources[slot].epoch_at(stop).number for slot, stop in stops}
    return msgspec.json.encode(last).decode()


@functools.lru_cache(4)
def _last_epochs(text: str) -> dict[int, int]:
    return msgspec.json.decode(text or "{}", type=dict[int, int])


def _is_untried(span: Span) -> bool:
    """Whether no worker is known to have got through it. One that is owed may never come."""
    record = span.record
    return not (span.carried or record.workers or record.held or record.owed)


class Untried:
    """For one deal among `size` workers. `waiting` gives the batches that nobody holds."""

    def __init__(
        self,
        state: Mapping[str, Any],
        supply: Supply,
        size: int,
        holdings: Holdings,
        waiting: Callable[[], Iterable[Span]],
    ) -> None:
        self._supply, self._size, self._holdings, self._waiting = supply, size, holdings, waiting
        self._firsts, self._last = standing.firsts(state), _last_epochs(state["untried"])
        self._calm: set[int] = set()
        """The laps whose batches need no look."""

    def free(self, span: Span, taken: Sequence[Span]) -> int:
        """How many of its leading batches may be dealt, after those that were just `taken`."""
        order, kept = self._supply.order, self._supply.catalog
        if (lap := order.lap(span.start)[0]) in self._calm:
            return span.count
        if not self._slots(self._firsts[stream := kept.stream_of(lap)]):
            self._calm.add(lap)
            return span.count
        held = [*self._holdings(), *([each] for each in taken)]
        unused = filter(_is_untried, itertools.chain(self._waiting(), *held))
        starts = (each.start for each in unused if kept.stream_of(each.start) == stream)
        if not (slots := self._slots(min([span.start, *starts]))):
            return span.count
        holders = Counter[int]()
        for own in held:
            holders.update(set[int]().union(*map(order.samples, own)))
        for at, batch in enumerate(span.batches()):
            for sample in order.samples(batch):
                if holders[sample] >= self._size - 1 and kept.located(sample)[0] in slots:
                    return at
        return span.count

    def _slots(self, first: int) -> set[int]:
        """The untried sources that have an epoch for each worker, from there to the front."""
        supply, found = self._supply, set[int]()
        front = supply.nexts[stream := supply.catalog.stream_of(first)]
        if not (phase := supply.order.phase(first)) or front <= supply.order.lap(first)[1]:
            return found
        begun = phase.reached(first)
        for slot, stop in supply.present(stream).reached(front).items():
            epoch_at = supply.catalog.sources[slot].epoch_at
            least = epoch_at(begun.get(slot, 0)).number
            if least <= self._last.get(slot, 0) and epoch_at(stop).number - least >= self._size - 1:
                found.add(slot)
        return found
