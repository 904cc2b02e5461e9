"""The order of one source's samples: a shuffle that is computed index by index, in both ways."""

from __future__ import annotations

import functools
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import numpy as np
import xxhash

from swarmfill.data.weave import Weave

_FEISTEL_ROUNDS, _WORD = 6, (1 << 64) - 1
_MOST_SCALARS = 16
"""Beyond so many places, numpy is faster."""
WINDOW = 4
"""So many blocks are shuffled together. A stretch that crosses into the next window reads twice as
many. journal/mixtures.md has what other numbers do to the loss."""


class Edition(msgspec.Struct, frozen=True, array_like=True):
    """How a source is ordered, from one of its epochs on. A restore may begin another edition."""

    start: int
    """Where that epoch begins, with the source's epochs end to end."""
    epoch: int
    length: int
    seed: int | None
    """None if it is not shuffled."""
    block: int
    growths: tuple[tuple[int, int], ...] = ()
    """Each place of the epoch at which the source grew, with its length until then. The added
    samples are woven into what was left."""

    def indices(self, epoch: int, start: int, stop: int) -> Sequence[int]:
        """The samples at those places of the epoch."""
        if self.seed is None:
            return range(start, stop)
        key, length, added = f"{self.seed} {epoch}", self.length, list[int]()
        for place, before in reversed(self.growths):
            if stop > place:
                weave = Weave((before - place, length - before))
                old_start, old_stop = (weave.counts(at - place)[0] for at in (start, stop))
                new = max(start - place, 0) - old_start, stop - place - old_stop
                found = shuffled(*new, length - before, f"{key} {before}", self.block)
                added += (before + index for index in found)
                start, stop = min(start, place) + old_start, place + old_stop
            length = before
        return (*shuffled(start, stop, length, key, self.block), *added)

    def place(self, epoch: int, index: int) -> int:
        """Where the epoch has that sample."""
        if self.seed is None:
            return index
        key, lengths = f"{self.seed} {epoch}", [*(each for _, each in self.growths), self.length]
        found = _place_of(index, lengths[0], key, self.block) if index < lengths[0] else None
        for (place, before), length in zip(self.growths, lengths[1:], strict=True):
            weave = Weave((before - place, length - before))
            if found is not None and found >= place:
                found = place + weave.place(0, found - place)
            elif before <= index < length:
                own = _place_of(index - before, length - before, f"{key} {before}", self.block)
                found = place + weave.place(1, own)
        assert found is not None
        return found


@functools.lru_cache(4096)
def shuffled(start: int, stop: int, length: int, key: str, block: int = 1) -> tuple[int, ...]:
    """That slice of a shuffle of `range(length)`. A batch that is held back is asked for often.

    Whole blocks are shuffled, and then the samples within each window of a few. A last block that
    is short stays last.
    """
    if block == 1:
        return tuple(_permuted(range(start, stop), length, key))
    size, found = WINDOW * block, list[int]()
    for window in range(start // size, -(-stop // size)):
        first, blocks = window * size, _blocks_of(window, length // block, key)
        places = range(max(start - first, 0), min(stop - first, size))
        offsets = _permuted(places, min(size, length - first), f"{key} window {window}")
        found += (blocks[each // block] * block + each % block for each in offsets)
    return tuple(found)


@functools.lru_cache(4096)
def _blocks_of(window: int, whole: int, key: str) -> list[int]:
    slots = range(window * WINDOW, min((window + 1) * WINDOW, whole))
    return [*_permuted(slots, whole, key), whole]


@functools.lru_cache(1 << 14)
def _place_of(index: int, length: int, key: str, block: int) -> int:
    (number, offset), whole = divmod(index, block), length // block
    slot = _permuted([number], whole, key, inverse=True)[0] if number < whole else whole
    if block == 1:
        return slot
    (window, turn), size = divmod(slot, WINDOW), WINDOW * block
    terms = min(size, length - window * size), f"{key} window {window}"
    return window * size + _permuted([turn * block + offset], *terms, inverse=True)[0]


def _permuted(places: Sequence[int], length: int, key: str, inverse: bool = False) -> list[int]:
    """Where a shuffle of `range(length)` puts these places: a Feistel network, with cycle walking.

    It needs no table, and unlike numpy's generators it is the same in every version of numpy.
    """
    half = max(((length - 1).bit_length() + 1) // 2, 2)
    keys = [xxhash.xxh64_intdigest(key.encode(), n) for n in range(_FEISTEL_ROUNDS)]
    network = functools.partial(_network, half, keys, inverse)
    if len(places) <= _MOST_SCALARS:
        return [_walked(network, place, length) for place in places]
    found = network(np.array(places, np.uint64))
    while (outside := found >= np.uint64(length)).any():
        found[outside] = network(found[outside])
    return list(found.tolist())


def _walked(network: Callable[[int], int], place: int, length: int) -> int:
    while (place := network(place)) >= length:
        pass
    return place


def _network(half: int, keys: Sequence[int], inverse: bool, places: Any) -> Any:
    """`places` is one whole number, or an array of uint64."""
    mask = (1 << half) - 1
    left, right = places >> half, places & mask
    if inverse:
        for each in reversed(keys):
            left, right = right ^ (_mix(left + each) & mask), left
    else:
        for each in keys:
            left, right = right, left ^ (_mix(right + each) & mask)
    return left << half | right


def _mix(values: Any) -> Any:
    """SplitMix64's finalizer."""
    values &= _WORD
    values = (values ^ values >> 30) * 0xBF58476D1CE4E5B9 & _WORD
    values = (values ^ values >> 27) * 0x94D049BB133111EB & _WORD
    return values ^ values >> 31
