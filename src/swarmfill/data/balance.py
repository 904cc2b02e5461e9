"""Keeps each lab's own sources at their weight, although only some workers can take them."""

from __future__ import annotations

import functools
import math
from collections.abc import Mapping, Sequence

import msgspec

_REMEMBERED_LEASES = 4
"""The recent counts are halved once they pass so many leases for each worker."""
PATIENCE_STEPS = 300
"""For so many of the group's steps, a run waits for a lab whose workers are all held back."""


class Tally(msgspec.Struct, array_like=True):
    """One stream's, in samples."""

    credit: float = 0.0
    """What its readers have yet to make up. It is small: a lab that comes back gets no burst."""
    recent: float = 0.0
    behind: float = 0.0
    """All that it has missed of its weight."""
    readers: int = 0
    """How many workers could take it, without those that were held back."""
    out: int = 0
    """All that it had given at the last deal, less what had come back."""
    held_steps: int = 0
    """The steps in which some reader was held back, since one was last trusted."""

    @property
    def is_given_up(self) -> bool:
        """The run no longer waits for it. Its samples are owed, until a sound reader comes."""
        return not self.readers and self.held_steps >= PATIENCE_STEPS


def tallies(text: str, streams: int) -> list[Tally]:
    found = msgspec.json.decode(text or "[]", type=list[Tally])
    return found + [Tally() for _ in range(streams - len(found))]


@functools.lru_cache(4)
def given_up(text: str) -> frozenset[int]:
    """Those streams."""
    return frozenset(at for at, each in enumerate(tallies(text, 0)) if each.is_given_up)


def renewed(text: str) -> str:
    """For a restore, which may have brought sound workers."""
    found = [msgspec.structs.replace(each, held_steps=0) for each in tallies(text, 0)]
    return text and msgspec.json.encode(found).decode()


class Balance:
    """One step's. `weights` and `readers` are by stream, and every worker reads stream 0."""

    def __init__(self, text: str, weights: Sequence[float], readers: Sequence[int]) -> None:
        self._tallies, self._due = tallies(text, len(weights)), _shares(weights)
        pairs = zip(weights, readers, strict=True)
        self._shares = _shares([weight if count else 0.0 for weight, count in pairs])
        """Among the streams that somebody can take."""
        for tally, count in zip(self._tallies, readers, strict=True):
            tally.readers = count

    def note_readers(self, stream: int, is_any_held: bool, is_any_trusted: bool) -> None:
        tally = self._tallies[stream]
        tally.held_steps = 0 if is_any_trusted else tally.held_steps + is_any_held

    def is_given_up(self, stream: int) -> bool:
        return self._tallies[stream].is_given_up

    def quotas(self, stream: int, wants: Mapping[str, int], batch_size: int) -> dict[str, int]:
        """How many of the batches that these readers want are to be the stream's.

        That is what would meet its share if all workers were equally fast, and their part of its
        credit. A stream with nothing fresh gives what has come back to it at once.
        """
        tally, share, found, over = self._tallies[stream], self._shares[stream], {}, 0.5
        for name, want in wants.items():
            owed = want * share * self._tallies[0].readers + tally.credit / batch_size
            owed /= max(tally.readers, 1)
            count, over = divmod(min(max(owed, 0) if share else want, want) + over, 1)
            found[name] = int(count)
        return found

    def by_readers(self) -> list[int]:
        """The labs' streams, with the one that has the fewest first."""
        return sorted(range(1, len(self._tallies)), key=lambda at: self._tallies[at].readers)

    def by_credit(self) -> list[int]:
        """The labs' streams, with the one that is furthest behind first."""
        return sorted(range(1, len(self._tallies)), key=lambda at: -self._tallies[at].credit)

    def after(self, out: Sequence[int], refill: int, lease: int) -> str:
        """The text for the state, once so many of each stream's samples are out or used.

        A worker gets `refill` samples at a time, and holds up to `lease`.
        """
        taken = [now - tally.out for now, tally in zip(out, self._tallies, strict=True)]
        total, recent = sum(taken), math.fsum(each.recent for each in self._tallies)
        fades = recent > _REMEMBERED_LEASES * lease * self._tallies[0].readers
        for tally, count, share, due in zip(
            self._tallies, taken, self._shares, self._due, strict=True
        ):
            most = 2.0 * refill * tally.readers if share else 0.0
            tally.credit = min(max(tally.credit + share * total - count, -most), most)
            tally.recent = max(tally.recent / (1 + fades) + count, 0.0)
            tally.out += count
            tally.behind += due * total - count
        return msgspec.json.encode(self._tallies).decode()


def _shares(weights: Sequence[float]) -> list[float]:
    total = math.fsum(weights)
    return [each / total if each else 0.0 for each in weights]
