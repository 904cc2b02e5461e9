"""What the state must be at each step, recomputed a chunk at a time."""

from __future__ import annotations

from collections.abc import Collection, Sequence

import numpy as np
import xxhash

from swarmfill.lab.change import Change, Halves
from swarmfill.lab.model import BYTES_PER_THREAD, Shape, cores, spread
from swarmfill.lab.origin import CHUNK_BYTES
from swarmfill.lab.schedule import Schedule
from swarmfill.lab.workload import Workload, digest_of

THREAD_LIMIT = 16


def recompute(
    workload: Workload, updates: Sequence[str], whole: Collection[int]
) -> tuple[dict[int, str], dict[int, str]]:
    """The digests of the probes at every step, and of the rest at the steps in `whole`.

    `updates` holds the digest of each update from the first on.
    """
    changes, schedule = [Change()], Schedule()
    for update in updates:
        changes.append(changes[-1].then(schedule.change(update)))
        schedule = schedule.next()
    known = sorted(step for step in whole if 0 <= step < len(changes))
    shape = Shape(workload)
    threads = min(THREAD_LIMIT, cores(), 4 * shape.nbytes // BYTES_PER_THREAD)
    # One change leads from each hashed step to the next, so a chunk is drawn only once.
    stops = known if workload.dense else [0]
    legs = [changes[a].inverse().then(changes[b]) for a, b in zip([0, *stops], stops, strict=False)]

    def visit(start: int) -> tuple[Halves, list[bytes]]:
        chunk = np.empty(min(CHUNK_BYTES, shape.nbytes - start), np.uint8)
        shape.origin.fill(chunk, start)
        probes, digests = shape.take_probes(chunk, start), []
        for leg in legs:
            if workload.dense:
                leg.apply(chunk)
                shape.take_probes(chunk, start)
            digests.append(xxhash.xxh3_128(chunk.data).digest())
        return probes, digests

    visited = spread(visit, shape.chunks, threads)
    probes = np.concatenate([each for each, _ in visited])
    rests = [digest_of(column) for column in zip(*(each for _, each in visited), strict=True)]
    at_steps = spread(
        lambda step: digest_of([changes[step].mapped(probes).data]), range(len(changes)), threads
    )
    by_step = zip(known, rests if workload.dense else rests * len(known), strict=True)
    return dict(enumerate(at_steps)), dict(by_step)
