"""The update of one plan, which is gathered from the sums of its slots, hashed and checked."""

from __future__ import annotations

import asyncio
import ctypes
from collections.abc import Sequence
from typing import NamedTuple

import xxhash

from swarmfill import _native
from swarmfill.group.allreduce import checksums
from swarmfill.group.allreduce.stripes import Arrivals
from swarmfill.group.allreduce.sums import peak_of
from swarmfill.group.context import Summed
from swarmfill.group.events import UNIT_BYTES
from swarmfill.group.exchange import Exchange
from swarmfill.group.io.sum_job import SumJob
from swarmfill.group.log.records import digest

_LEAST_HASHED_BYTES, _HASHED_BYTES = 1 << 20, 32 << 20


class Piece(NamedTuple):
    """Of one slot's total."""

    place: int
    start: int
    stop: int


class StepTotal:
    def __init__(self, exchange: Exchange, jobs: Sequence[SumJob], update: memoryview) -> None:
        self.exchange, self.jobs, self.update = exchange, jobs, update
        self.entering: asyncio.Future[None] | None = None
        self.hashing: asyncio.Future[None] | None = None
        self.summed: Summed | None = None
        self.hasher, self.peak = xxhash.xxh3_128(), 0.0
        self.hashed_bytes = self._taken = 0
        self._given: int | None = None
        self._is_leader = exchange.plan.leader == exchange.me.name
        self.told_at, self.arrivals = 0.0, Arrivals()
        self.connected: set[str] = set()
        """The senders that have announced this plan."""
        self.reported: tuple[bool, int | None] = False, None

    @property
    def checksum(self) -> int | None:
        marks = [each for job in self.jobs if (each := job.marks) is not None]
        if self._given is None or len(marks) < len(self.jobs):
            return None
        if self._is_leader and not self.summed:
            return None
        return checksums.total([self._given, *marks, -self._taken])

    def next_piece(self) -> Piece | None:
        """The caller owes it a `hash`."""
        place, start = divmod(self.hashed_bytes, len(self.jobs[0].update))
        if place == len(self.jobs):
            return None
        job, most = self.jobs[place], _HASHED_BYTES
        if job.whole_bytes - start < _LEAST_HASHED_BYTES and not job.circuit.complete:
            return None
        stop = min(job.whole_bytes, start + most - most % UNIT_BYTES[self.exchange.reduction])
        self.hashed_bytes += stop - start
        return Piece(place, start, stop)

    def enter(self, exchange: Exchange) -> None:
        """A gradient that has changed since its `commit` gets no marks to cancel its use."""
        own, marks = exchange.contribution, 0
        for job in self.jobs:
            if term := exchange.committed(job.slot):
                pieces = ((term[0][d.start : d.stop], d.start) for d in exchange.duties)
                marks += sum(_native.mark(each, job.position + at, term[1]) for each, at in pieces)
        given = filter(None, (own, *own.offers)) if own else ()
        has_changed = any(each.digest and digest(each.payload) != each.digest for each in given)
        self._given = 0 if has_changed else marks

    def hash(self, piece: Piece) -> None:
        """Everybody must hold the leader's very bytes, so it alone looks for a flipped bit."""
        job, (_, start, stop) = self.jobs[piece.place], piece
        total = self.update[piece.place * len(job.update) :]
        if job.update is not self.update:
            _copy(total[start:stop], job.update[start:stop])
        self.hasher.update(total[start:stop])
        if self._is_leader:
            self.peak = max(self.peak, peak_of(total[start:stop], self.exchange.reduction))
            ended = (duty for duty in self.exchange.duties if start < duty.stop <= stop)
            self._taken += sum(
                _native.mark(total[d.start : d.stop], job.position + d.start, 1.0) for d in ended
            )


def _copy(target: memoryview, source: memoryview) -> None:
    """Without the GIL."""
    ends = ((ctypes.c_ubyte * len(source)).from_buffer(each) for each in (target, source))
    ctypes.memmove(next(ends), next(ends), len(source))
