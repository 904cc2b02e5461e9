"""Divides one step's batches among the workers that are running out of batches."""

from __future__ import annotations

import itertools
from collections import deque
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from swarmfill.data import quarantine, spans
from swarmfill.data.spans import Span

_CANDIDATES = 4
"""So many workers are looked at to find one on which a batch has not failed."""
_MOST_TURNS, _TURN_BATCHES = 4, 4
"""Each turn of a stream is one more span in the state, so a few batches go in one."""


class Checkers(NamedTuple):
    """What the screening of offers says about who may get which batches."""

    usual: Collection[str] = ()
    """Those that may get a batch from which an offer was too large."""
    last: Collection[str] = ()
    """Once the batch's epoch has no fresh one left."""
    held: Collection[str] = ()
    """Those that are held back. They judge no batch that has failed, and none of their own."""
    barred: Collection[str] = ()
    """Those that get no batch, since the last ones are kept for better workers."""


Screen = Callable[[Collection[str], bool], Checkers]
"""Given a stream's readers, and whether it has fresh batches left."""


def trusting(readers: Collection[str], _fresh: bool) -> Checkers:
    return Checkers(readers, readers)


class Hands:
    """Each method for the quarantine's batches gives back those that nobody could take."""

    def __init__(self, wants: dict[str, int]) -> None:
        self.wants = wants
        """How many more batches each worker takes."""
        self._again: dict[str, list[Span]] = {name: [] for name in wants}
        self._plain: dict[str, list[list[Span]]] = {name: [] for name in wants}
        """What each has got from each stream."""

    def room(self, names: Collection[str]) -> dict[str, int]:
        return {name: count for name, count in self.wants.items() if name in names}

    def of(self, name: str) -> list[Span]:
        """Its batches in order. The streams take turns, so that the steps stay mixed."""
        # A round waits for a slow batch only while it is in hand.
        hand = sorted(self._again[name], key=lambda s: (not quarantine.patience_s(s), s.start))
        if len(shares := self._plain[name]) < 2:
            return [*hand, *itertools.chain(*shares)]
        totals = list(map(spans.total, shares))
        turns = min(_MOST_TURNS, -(-sorted(totals)[-2] // _TURN_BATCHES))
        counts = ([(total + at) // turns for at in range(turns)] for total in totals)
        for turn in zip(*map(spans.divided, shares, counts), strict=True):
            hand += itertools.chain(*turn)
        return hand

    def deal_suspects(
        self,
        suspects: Sequence[Span],
        witnesses: Collection[str],
        takers: Collection[str],
        ways: int | None = None,
    ) -> list[Span]:
        """Spreads batches that have lost a worker over all witnesses, so that the culprit shows.

        With `ways`, it needs only so many of them.
        """
        each = -(-spans.total(suspects) // max(min(len(witnesses), ways or len(witnesses)), 1))
        room = {name: min(n, each) for name, n in self.room(takers).items() if name in witnesses}
        # The first worker is the oldest, so under a time limit it is always the next to die.
        turn = max((span.record.lost for span in suspects), default=1) // 3 % max(len(room), 1)
        turns = [*room.items()]
        return self._deal_in_turn(suspects, dict(turns[turn:] + turns[:turn]), each)

    def deal_held(
        self,
        held: Sequence[Span],
        checkers: Collection[str],
        doubted: Collection[str],
        takers: Collection[str],
    ) -> list[Span]:
        """A batch that was held waits for a checker, and for another worker if there is one."""
        by_worker: dict[str, list[Span]] = {}
        for span in held:
            assert span.record.held
            by_worker.setdefault(span.record.held[0], []).append(span)
        left = []
        for worker, own in by_worker.items():
            allowed = set(checkers) - {worker} or set(checkers).difference(doubted)
            room = self.room(allowed.intersection(takers))
            left += self._deal_in_turn(own, room, -(-spans.total(own) // max(len(room), 1)))
        return left

    def deal_failed(self, failed: Sequence[Span], takers: Collection[str]) -> list[Span]:
        """Batches that have failed go apart, and to other workers."""
        return self._deal_in_turn(failed, self.room(takers), 1)

    def deal_evenly(self, plain: Sequence[Span], room: Mapping[str, int]) -> dict[str, int]:
        """There must be no more of them than the workers have room for. Gives the room left."""
        names, left, counts = sorted(room, key=room.__getitem__), spans.total(plain), []
        for place, name in enumerate(names):
            counts.append(count := min(room[name], -(-left // (len(names) - place))))
            left -= count
        shares = dict(zip(names, spans.divided(plain, counts), strict=True))
        return {name: count - self.give(name, shares[name]) for name, count in room.items()}

    def give(self, name: str, share: list[Span]) -> int:
        """Says how many batches those are."""
        self._plain[name] += [share] if share else []
        self.wants[name] -= (count := spans.total(share))
        return count

    def _deal_in_turn(self, some: Iterable[Span], room: dict[str, int], most: int) -> list[Span]:
        """Each worker that has `room` gets up to `most` batches in its turn."""
        turns, left = deque(name for name, count in room.items() if count > 0), []
        for span in some:
            at, tried = 0, (*span.record.workers, *span.record.faults)
            while turns and at < span.count:
                name = (
                    min(itertools.islice(turns, _CANDIDATES), key=tried.count)
                    if tried
                    else turns[0]
                )
                turns.remove(name)
                self._again[name].append(piece := span.cut(at, at + min(most, room[name])))
                at += piece.count
                room[name] -= piece.count
                self.wants[name] -= piece.count
                if room[name]:
                    turns.append(name)
            if at < span.count:
                left.append(span.cut(at, span.count) if at else span)
        return left
