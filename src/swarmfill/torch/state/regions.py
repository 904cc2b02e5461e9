"""Which of a whole tensor's values one rank holds. See journal/placements.md.

The whole and the shard are both seen flat, in C order. A shard keeps the order of its values, so
those that lie in any range of the whole are one slice of the shard.
"""

from __future__ import annotations

import functools
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from swarmfill.state.placement import c_strides


class Split(NamedTuple):
    """One dimension of a mesh, which divides one of the tensor's."""

    dim: int
    ways: int
    at: int
    factor: int = 1
    """Of a strided shard: into how many pieces the dimension is cut first."""


class _Run(NamedTuple):
    """Neighboring indices along one dimension."""

    first: int
    own_first: int
    length: int


class Region:
    def __init__(self, shape: Sequence[int], splits: Sequence[Split] = ()) -> None:
        held = [_runs(size, [s for s in splits if s.dim == dim]) for dim, size in enumerate(shape)]
        self.shape = tuple(sum(run.length for run in runs) for runs in held)
        """The shard's."""
        self.size = math.prod(self.shape)
        sizes, held = [1, *shape], [[_Run(0, 0, 1)], *held]
        while len(sizes) > 1 and held[-1] == [_Run(0, 0, sizes[-1])]:
            inner, _ = sizes.pop(), held.pop()
            sizes[-1] *= inner
            held[-1] = [_Run(*(inner * each for each in run)) for run in held[-1]]
        while len(sizes) > 1 and sizes[0] == 1:
            del sizes[0], held[0]
        self._held, self._strides = held, c_strides(tuple(sizes))
        self._own_strides = c_strides(tuple(sum(run.length for run in runs) for runs in held))
        is_run = len(held) == len(held[0]) == 1
        self.first = held[0][0].first if is_run and self.size else None
        """Where its values begin in the whole, if they lie there side by side."""

    def own(self, start: int, stop: int) -> slice:
        """The shard's values that lie in this range of the whole. It may reach past either end."""
        return slice(self._count_before(start), self._count_before(stop))

    def take(self, values: torch.Tensor, start: int = 0) -> torch.Tensor:
        """The shard's values among those of the whole from `start` on. A view, if it can be."""
        own = self.own(start, start + len(values))
        if self.first is not None:
            return values[max(self.first + own.start - start, 0) :][: own.stop - own.start]
        taken = values.new_empty(own.stop - own.start)
        for theirs, ours in self.pairs(values, start, taken):
            ours.copy_(theirs)
        return taken

    def put(self, values: torch.Tensor, start: int, own: torch.Tensor) -> None:
        """The inverse of `take`."""
        for theirs, ours in self.pairs(values, start, own):
            theirs.copy_(ours)

    def pairs(
        self, values: torch.Tensor, start: int, own: torch.Tensor
    ) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Views of the whole's `values` from `start` on, and of the shard's `own` among those."""
        skipped = self._count_before(start)
        for box in self._boxes(0, start, start + len(values)) if self.size else ():
            firsts, own_firsts, lengths = zip(*box, strict=True)
            yield (
                _view(values, firsts, start, lengths, self._strides),
                _view(own, own_firsts, skipped, lengths, self._own_strides),
            )

    def _count_before(self, place: int) -> int:
        count, place = 0, max(place, 0)
        for runs, stride, own_stride in self._levels() if self.size else ():
            index, place = divmod(place, stride)
            count += own_stride * sum(min(max(index - run.first, 0), run.length) for run in runs)
            if not _within(runs, index, index + 1):
                break
        return count

    def _levels(self) -> Iterator[tuple[list[_Run], int, int]]:
        return zip(self._held, self._strides, self._own_strides, strict=True)

    def _boxes(self, dim: int, start: int, stop: int) -> Iterator[tuple[_Run, ...]]:
        """A range is some whole rows, with a piece of a row before and after them."""
        runs, stride = self._held[dim], self._strides[dim]
        whole_from, whole_to = -(-start // stride), stop // stride
        yield from itertools.product(_within(runs, whole_from, whole_to), *self._held[dim + 1 :])
        for row in {start // stride, whole_to} - {*range(whole_from, whole_to)[:1]}:
            low, high = max(start - row * stride, 0), min(stop - row * stride, stride)
            for run in _within(runs, row, row + 1) if low < high else ():
                yield from ((run, *rest) for rest in self._boxes(dim + 1, low, high))


@functools.lru_cache(4096)
def region(shape: tuple[int, ...], splits: tuple[Split, ...]) -> Region:
    return Region(shape, splits)


def _within(runs: Sequence[_Run], start: int, stop: int) -> list[_Run]:
    cut = ((run, max(run.first, start), min(run.first + run.length, stop)) for run in runs)
    return [_Run(a, run.own_first + a - run.first, b - a) for run, a, b in cut if a < b]


def _view(
    flat: torch.Tensor,
    firsts: Sequence[int],
    skipped: int,
    lengths: Sequence[int],
    strides: Sequence[int],
) -> torch.Tensor:
    first = sum(at * stride for at, stride in zip(firsts, strides, strict=True)) - skipped
    return flat[first:].as_strided(lengths, [stride * flat.stride(0) for stride in strides])


def _runs(size: int, splits: Sequence[Split]) -> list[_Run]:
    if not splits:
        return [_Run(0, 0, size)]
    indices = _indices(np.arange(size), splits)
    edges = [0, *(np.flatnonzero(np.diff(indices) > 1) + 1).tolist(), len(indices)]
    return [_Run(int(indices[a]), a, b - a) for a, b in itertools.pairwise(edges) if a < b]


def _indices(among: NDArray[np.int_], splits: Sequence[Split]) -> NDArray[np.int_]:
    if not splits:
        return among
    (_, ways, at, factor), *later = splits
    if factor > 1 and factor == math.prod(each.ways for each in later):
        return _chunk(_indices(among, later), ways, at)  # So FSDP2 says that it came last.
    pieces = (_chunk(_chunk(among, factor, piece), ways, at) for piece in range(factor))
    return _indices(np.concatenate(list(pieces)), later)


def _chunk(among: NDArray[np.int_], ways: int, at: int) -> NDArray[np.int_]:
    """As `torch.chunk` cuts, which may leave the last ones empty."""
    length = -(-len(among) // ways)
    return among[at * length : (at + 1) * length]
