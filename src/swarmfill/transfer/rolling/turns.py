"""Whose order gets a donor's room next. Pure.

Room is scarce only in a crowd, and is held for as long as a piece takes to send. So a joiner that
has plenty to send waits behind one that has not, and small pieces keep every link busy meanwhile.
"""

from __future__ import annotations

from collections import Counter
from collections.abc import Hashable, Iterable, Iterator
from typing import Protocol, TypeVar

from swarmfill.transfer.rolling.pool import Pool, Room

_SMALL_SHARE = 0.25
"""Of the pool, for the small pieces of all joiners together."""
_STARVED_S = 1.0
"""After so long at the head of the queue, a piece that needs their room too lets none pass."""


class Order(Protocol):
    @property
    def client(self) -> Hashable: ...
    @property
    def size(self) -> int: ...
    @property
    def exact(self) -> bool: ...
    @property
    def since(self) -> float: ...
    @property
    def room(self) -> Room | None: ...


Job = TypeVar("Job", bound=Order)


def grants(now: float, pool: Pool, jobs: Iterable[Job]) -> Iterator[tuple[Job, Room]]:
    """Takes room for those of the jobs that have none, and whose turn it is."""
    every = sorted(jobs, key=lambda job: job.since)
    clients = len({job.client for job in every})
    small_bytes = pool.usual_bytes * (_SMALL_SHARE / clients if clients > 1 else 1)
    held = Counter[tuple[Hashable, bool]]()
    for job in every:
        held[job.client, job.size <= small_bytes] += job.room.nbytes if job.room else 0
    waiting = [job for job in every if not job.room]
    # A piece of an exact step cannot wait.
    waiting.sort(key=lambda job: (not job.exact, held[job.client, False] > small_bytes))
    queued = False
    for job in waiting:
        small = job.size <= small_bytes
        if not job.exact and (held[job.client, True] >= small_bytes if small else queued):
            continue
        if room := pool.take(job.size):
            held[job.client, small] += job.size
            yield job, room
        elif now - job.since > _STARVED_S and job.size > (1 - 2 * _SMALL_SHARE) * pool.usual_bytes:
            return
        else:
            queued = True
