"""Divides one step's batches among the workers that are running out of batches."""

from __future__ import annotations

import itertools
from collections import deque
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from swarmfill.data import quarantine, spans
from swarmfill.data.spans import Span

_CANDIDATES = 4
"""So many workers are looked at to find one on which a batch has not failed."""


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


class Hands:
    """Each method gives back the batches that nobody could take."""

    def __init__(self, wants: dict[str, int], held: Collection[str]) -> None:
        self._held = held
        self.wants = wants
        """How many more batches each worker takes."""
        self.dealt: dict[str, list[Span]] = {name: [] for name in wants}

    def deal_suspects(self, suspects: Sequence[Span], witnesses: Collection[str]) -> list[Span]:
        """Spreads batches that have lost a worker over all witnesses, so that the culprit shows."""
        each = -(-spans.total(suspects) // max(len(witnesses), 1))
        room = {name: min(n, each) for name, n in self.wants.items() if name in witnesses}
        return self._deal_in_turn(suspects, room, each)

    def deal_held(self, held: Sequence[Span], checkers: Collection[str]) -> list[Span]:
        """A batch that was held waits for a checker, and for another worker if there is one."""
        by_worker: dict[str, list[Span]] = {}
        for span in held:
            assert span.record.held
            by_worker.setdefault(span.record.held[0], []).append(span)
        left = []
        for worker, own in by_worker.items():
            allowed = set(checkers) - {worker} or set(checkers).difference(self._held)
            room = {name: count for name, count in self.wants.items() if name in allowed}
            left += self._deal_in_turn(own, room, -(-spans.total(own) // max(len(room), 1)))
        return left

    def deal_failed(self, failed: Sequence[Span]) -> list[Span]:
        """Batches that have failed go apart, and to other workers."""
        room = {name: count for name, count in self.wants.items() if name not in self._held}
        return self._deal_in_turn(failed, room, 1)

    def deal_evenly(self, plain: Sequence[Span]) -> None:
        """There must be no more of them than the workers want."""
        for hand in self.dealt.values():  # A round waits for a slow batch only while it is in hand.
            if len(hand) > 1:
                hand.sort(key=lambda span: (not quarantine.patience_s(span), span.start))
        names, left, counts = sorted(self.wants, key=self.wants.__getitem__), spans.total(plain), []
        for place, name in enumerate(names):
            counts.append(count := min(self.wants[name], -(-left // (len(names) - place))))
            left -= count
        for name, share in zip(names, spans.divided(plain, counts), strict=True):
            self.dealt[name] += share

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
                self.dealt[name].append(piece := span.cut(at, at + min(most, room[name])))
                at += piece.count
                room[name] -= piece.count
                self.wants[name] -= piece.count
                if room[name]:
                    turns.append(name)
            if at < span.count:
                left.append(span.cut(at, span.count) if at else span)
        return left
