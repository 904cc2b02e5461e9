"""The run's sources as the group keeps them. They change only at a restore.

A source has a slot, which it keeps for good, and positions, which are its epochs end to end. The
sources that the same labs may read form a stream. Stream 0 is for every worker.
"""

from __future__ import annotations

import bisect
import functools
import math
import operator
from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from swarmfill.data.shuffle import Edition
from swarmfill.data.sources import SOURCE_SPACE, Declared, Stages, stage_at

STREAM_SPACE = 10**16
"""Each stream's positions begin at its own multiple of this."""
MOST_STREAMS = 900

_START, _EPOCH = operator.attrgetter("start"), operator.attrgetter("epoch")


class Epoch(NamedTuple):
    """One of a source's."""

    number: int
    start: int
    stop: int
    edition: Edition


class Kept(msgspec.Struct, frozen=True, omit_defaults=True):
    name: str
    editions: tuple[Edition, ...]
    weights: Stages[float] = ((0, 1.0),)
    epochs: float | None = None
    """None for the sampler's, and 0 for no end."""
    stream: int = 0
    dropped: bool = False

    @property
    def length(self) -> int:
        return self.editions[-1].length

    def weight_at(self, count: int) -> float:
        return 0.0 if self.dropped else self.weights[stage_at(self.weights, count)][1]

    def epoch_at(self, position: int) -> Epoch:
        edition = self.editions[bisect.bisect(self.editions, position, key=_START) - 1]
        later, place = divmod(position - edition.start, edition.length)
        start = position - place
        return Epoch(edition.epoch + later, start, start + edition.length, edition)

    def end(self, epochs: float | None) -> int | None:
        """The position at which it is used up. `epochs` are the sampler's."""
        if not (epochs := epochs if self.epochs is None else self.epochs):
            return None
        edition = self.editions[bisect.bisect(self.editions, math.floor(epochs), key=_EPOCH) - 1]
        epochs = int(epochs) if epochs == int(epochs) else epochs
        return edition.start + round((epochs - edition.epoch) * edition.length)

    def reordered(self, position: int, length: int, seed: int | None, block: int) -> Kept:
        """With what was dealt before `position` left in place. Added samples join that epoch."""
        if not position:
            return replace(self, editions=(Edition(0, 0, length, seed, block),))
        begun = self.epoch_at(position - 1)
        old = begun.edition
        editions = [each for each in self.editions if each.start <= begun.start]
        if length > old.length:
            growths = (*old.growths, (position - begun.start, old.length))
            editions = [each for each in editions if each.start < begun.start]
            editions.append(
                Edition(begun.start, begun.number, length, old.seed, old.block, growths)
            )
        if editions[-1].growths or (seed, block) != (old.seed, old.block):
            editions.append(Edition(begun.start + length, begun.number + 1, length, seed, block))
        return replace(self, editions=tuple(editions))


class Catalog(msgspec.Struct, frozen=True, eq=False, dict=True):
    sources: tuple[Kept, ...] = ()
    """By slot."""
    audiences: tuple[tuple[str, ...], ...] = ((),)
    """Each stream's labs."""
    moved: int = 0
    """How many positions repeat others, whose unused samples have gone to another stream."""

    def to_text(self) -> str:
        return msgspec.json.encode(self).decode()

    @functools.cached_property
    def changes(self) -> list[int]:
        """The counts of samples at which some weight changes, from 0 on."""
        kept = (each for each in self.sources if not each.dropped)
        return sorted({0, *(count for each in kept for count, _ in each.weights)})

    @functools.cached_property
    def names(self) -> tuple[str, ...]:
        return tuple(each.name for each in self.sources)

    def stream_of(self, position: int) -> int:
        """A plain sampler's positions may be of any size."""
        return min(position // STREAM_SPACE, len(self.audiences) - 1)

    def located(self, sample: int) -> tuple[int, int]:
        return located(sample, len(self.sources))

    def readers(self, stream: int, names: tuple[str, ...]) -> Sequence[str]:
        """Those of these workers that may have the stream's batches."""
        if not (labs := self.audiences[stream]):
            return names
        by_lab = _by_lab(names)
        return [name for lab in labs for name in by_lab.get(lab, ())]


@functools.lru_cache(8)
def _by_lab(names: tuple[str, ...]) -> dict[str, list[str]]:
    found: dict[str, list[str]] = {}
    for name in names:
        found.setdefault(name.rpartition("/")[0], []).append(name)
    return found


@functools.lru_cache(16)
def from_text(text: str) -> Catalog:
    return msgspec.json.decode(text, type=Catalog)


def located(sample: int, slots: int) -> tuple[int, int]:
    """Its source's slot, and its index there. A plain sampler's indices may be of any size."""
    return divmod(sample, SOURCE_SPACE) if slots > 1 else (0, sample)


def order_of(source: Declared, settings: Mapping[str, Any]) -> tuple[int, int | None, int]:
    """Its length, seed and block under a sampler's settings."""
    seed = settings["seed"] if settings["shuffle"] else None
    return source.length, seed, source.block or settings["block"]
