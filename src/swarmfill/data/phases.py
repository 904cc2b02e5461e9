"""Which source has each position of a stream. See journal/mixtures.md."""

from __future__ import annotations

import bisect
import functools
from collections.abc import Iterator, Sequence

import msgspec

from swarmfill.data import spans
from swarmfill.data.weave import Weave


class Phase(msgspec.Struct, frozen=True, eq=False, dict=True, omit_defaults=True):
    """A stretch of a stream in which its sources have fixed shares.

    It ends when their weights change. If it draws on several sources, it ends before any of them
    would begin another epoch.
    """

    start: int
    stop: int | None
    """None while one source goes on alone."""
    slots: tuple[int, ...]
    """All the stream's sources."""
    firsts: tuple[int, ...]
    """The position that each had reached."""
    counts: tuple[int, ...]
    """Their shares, which are the samples that each was to give."""
    weight: float = 0.0
    """The sum of the weights of those that give any."""
    stage: int = -1
    """Which of the catalog's `changes` it was planned for."""
    void: tuple[int, ...] = ()
    """The slots whose positions hold no sample any more, since a restore has taken them out."""

    def to_text(self) -> str:
        return spans.key_of(self.start) + msgspec.json.encode(self).decode()

    @functools.cached_property
    def weave(self) -> Weave:
        return Weave(self.counts)

    @functools.cached_property
    def lone(self) -> int | None:
        """The place in `slots` of the only source that it draws on."""
        drawn = [at for at, count in enumerate(self.counts) if count]
        return drawn[0] if len(drawn) == 1 else None

    def split(self, start: int, stop: int) -> Iterator[tuple[int, int, int]]:
        """Each source in that stretch of the stream: its slot, and the range of its positions."""
        for at, first, last in self.weave.split(start - self.start, stop - self.start):
            yield self.slots[at], self.firsts[at] + first, self.firsts[at] + last

    def reached(self, position: int) -> dict[int, int]:
        """By slot, each source's position when the stream is at that one."""
        given = self.weave.counts(position - self.start) if any(self.counts) else self.counts
        return {slot: a + b for slot, a, b in zip(self.slots, self.firsts, given, strict=True)}


@functools.lru_cache(4096)
def from_text(text: str) -> Phase:
    return msgspec.json.decode(spans.without_key(text), type=Phase)


def place_of(texts: Sequence[str], position: int) -> int:
    """Of the last phase that begins by that position. It is -1 if there is none."""
    return bisect.bisect(texts, spans.key_of(position + 1)) - 1
