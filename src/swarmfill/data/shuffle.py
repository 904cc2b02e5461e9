"""The order of each epoch's samples: a shuffle that is computed index by index, in both ways."""

from __future__ import annotations

import bisect
import functools
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from swarmfill.data.spans import Span

_FEISTEL_ROUNDS = 6


class SampleOrder:
    """`state` is a sampler's. The last `dropped` positions of each epoch hold no sample."""

    def __init__(self, state: Mapping[str, Any], dropped: int = 0) -> None:
        self._state, self._dropped = state, dropped

    def samples(self, span: Span) -> list[int]:
        """Those of all its batches, but for the ones that its record leaves out."""
        length, record = self._state["length"], span.record
        epoch, start = divmod(span.start, length)
        stop = max(min(start + span.size * span.count, length - self._dropped), start)
        indices: Sequence[int] = record.only
        if not indices:
            key = self._key(epoch)
            indices = shuffled(start, stop, length, key) if key else range(start, stop)
        left_out = set(record.without)
        return [index for index in indices if index not in left_out]

    def seed(self, span: Span) -> int:
        """Its first batch's."""
        return xxhash.xxh32_intdigest(f"{self._state['seed']} {span.start}".encode())

    def find(self, span: Span, samples: frozenset[int]) -> dict[int, list[int]]:
        """Which of `samples` its batches hold, by each batch's number. It shuffles no batch."""
        if not samples:
            return {}
        if span.record.only:
            held = [index for index in self.samples(span) if index in samples]
            return {0: held} if held else {}
        length, found = self._state["length"], dict[int, list[int]]()
        epoch, start = divmod(span.start, length)
        stop = min(start + span.size * span.count, length - self._dropped)
        places, indices = _places_of(samples, length, self._key(epoch))
        for at in range(bisect.bisect_left(places, start), bisect.bisect_left(places, stop)):
            if indices[at] not in span.record.without:
                found.setdefault((places[at] - start) // span.size, []).append(indices[at])
        return found

    def _key(self, epoch: int) -> str:
        """Empty if that epoch is not shuffled."""
        state = self._state
        earlier = (order for end, *order in state["orders"] if epoch < end)
        shuffle, seed = next(earlier, (state["shuffle"], state["seed"]))
        return f"{seed} {epoch}" if shuffle else ""


@functools.lru_cache(1024)
def shuffled(start: int, stop: int, length: int, key: str) -> tuple[int, ...]:
    """That slice of a shuffle of `range(length)`. A batch that is held back is asked for often."""
    return tuple(_permute(np.arange(start, stop, dtype=np.uint64), length, key).tolist())


@functools.lru_cache(64)
def _places_of(samples: frozenset[int], length: int, key: str) -> tuple[list[int], list[int]]:
    """The places of those samples in an epoch, in order, and the sample at each."""
    indices = np.fromiter(samples, np.uint64, len(samples))
    places = _permute(indices.copy(), length, key, inverse=True) if key else indices
    order = np.argsort(places)
    return places[order].tolist(), indices[order].tolist()


def _permute(
    places: NDArray[np.uint64], length: int, key: str, inverse: bool = False
) -> NDArray[np.uint64]:
    """Where a shuffle of `range(length)` puts these places: a Feistel network, with cycle walking.

    It needs no table, and unlike numpy's generators it is the same in every version of numpy.
    """
    half_bits = max(((length - 1).bit_length() + 1) // 2, 2)
    half, mask = np.uint64(half_bits), np.uint64((1 << half_bits) - 1)
    keys = [np.uint64(xxhash.xxh64_intdigest(key.encode(), n)) for n in range(_FEISTEL_ROUNDS)]
    outside = np.ones(len(places), np.bool_)
    while outside.any():
        left, right = places[outside] >> half, places[outside] & mask
        if inverse:
            for each in reversed(keys):
                left, right = right ^ (_mix(left + each) & mask), left
        else:
            for each in keys:
                left, right = right, left ^ (_mix(right + each) & mask)
        places[outside] = left << half | right
        outside = places >= np.uint64(length)
    return places


def _mix(values: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """SplitMix64's finalizer."""
    values = (values ^ values >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> np.uint64(31)
