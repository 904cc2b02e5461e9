"""Which of a model's values a batch has reached, also under parts that are no longer in use.

A sampler's `state["parts"]` lists each `Cut` of the model under which a batch may have been carried
in part, the latest first. A span's `carried` has their parts end to end.
"""

from __future__ import annotations

import bisect
import functools
import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import msgspec

Sizes = Mapping[str, int]
"""The trained parameters' numbers of values, by name, in the order in which they lie end to end."""
Range = tuple[int, int]


class Cut(NamedTuple):
    parts: int
    sizes: dict[str, int]

    def to_text(self) -> str:
        return msgspec.json.encode(self).decode()

    @property
    def edges(self) -> list[int]:
        return edges(sum(self.sizes.values()), self.parts)

    def sources(self, old: Cut) -> Iterator[set[int]]:
        """For each part, the `old` parts that hold its values. None do if any value is new."""
        theirs = old.edges
        for start, stop in itertools.pairwise(self.edges):
            found = list(moved(start, stop, self.sizes, old.sizes))
            yield {
                part
                for low, high in (found if sum(b - a for a, b in found) == stop - start else ())
                for part in range(bisect.bisect(theirs, low) - 1, bisect.bisect_left(theirs, high))
            }


@functools.lru_cache(16)
def from_text(text: str) -> Cut:
    return msgspec.json.decode(text, type=Cut)


def edges(values: int, parts: int) -> list[int]:
    return [values * part // parts for part in range(parts + 1)]


def reached(cuts: Sequence[str], mask: int, sizes: Sizes) -> list[Range]:
    """The ranges of those parameters' values in which a batch with that mask has counted."""
    found: list[Range] = []
    for cut in map(from_text, cuts):
        ranges = enumerate(itertools.pairwise(cut.edges))
        for start, stop in _joined([each for part, each in ranges if mask >> part & 1]):
            found += moved(start, stop, cut.sizes, sizes)
        mask >>= cut.parts
    return _joined(found)


@functools.lru_cache(256)
def worth(cuts: tuple[str, ...], mask: int) -> float:
    """What a batch with that mask counts for in each part that lacks it, if a fresh one is 1.

    Each cut divides what the earlier cuts have left of the batch among its parts that lacked it.
    """
    left, each, earlier = 1.0, 1.0, list[tuple[Cut, int]]()
    found = list(map(from_text, cuts))
    firsts = itertools.accumulate((cut.parts for cut in found), initial=0)
    for cut, first in reversed(list(zip(found, firsts, strict=False))):
        had = {
            part
            for old, carried in earlier
            for part, sources in enumerate(cut.sources(old))
            if sources and all(carried >> at & 1 for at in sources)
        }
        own = mask >> first & (1 << cut.parts) - 1
        each = left * cut.parts / max(cut.parts - len(had), 1)
        left = each * (cut.parts - own.bit_count()) / cut.parts
        earlier.append((cut, own))
    return each


def moved(start: int, stop: int, source: Sizes, target: Sizes) -> Iterator[Range]:
    """Where those values of `source` lie in `target`, if they do."""
    places = dict(zip(target, itertools.accumulate(target.values(), initial=0), strict=False))
    for name, size in source.items():
        if (low := max(start, 0)) < (high := min(stop, size, target.get(name, 0))):
            yield places[name] + low, places[name] + high
        start, stop = start - size, stop - size


def _joined(ranges: Sequence[Range]) -> list[Range]:
    joined: list[Range] = []
    for start, stop in sorted(ranges):
        if joined and start <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(stop, joined[-1][1])
        else:
            joined.append((start, stop))
    return joined
