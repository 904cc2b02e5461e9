"""The synthetic state: how a step changes it, and how it is hashed.

The *probes* are the words that a sparse step touches: the first of each tensor and one in every
4 KB. They are hashed apart from the *rest*, which only a dense step changes.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np
import xxhash

from swarmfill.lab.change import ROW_HALVES, Bytes, Change, Halves, halves_of
from swarmfill.lab.division import Division, Scope
from swarmfill.lab.origin import CHUNK_BYTES, origin_of
from swarmfill.lab.schedule import Schedule
from swarmfill.lab.workload import Workload, digest_of

PROBE_EVERY_BYTES = 4096
LEAST_BATCH_PROBES = 1 << 16
BYTES_PER_THREAD = 64 << 20
THREADED_PIECE_BYTES = 256 << 10
BLANK_BYTE = 0xA5

_HELPERS = ThreadPoolExecutor(thread_name_prefix="lab-model")
"""They last, as a framework's do. Starting each at every step took longer than the step's work."""

_Result = TypeVar("_Result")


class Shape:
    """All that is known of a state without holding it."""

    def __init__(self, workload: Workload) -> None:
        self.origin = origin_of(workload)
        self.nbytes = self.origin.places[-1].end
        starts = np.concatenate(
            [np.arange(each.start, each.end, PROBE_EVERY_BYTES) for each in self.origin.places]
        )
        self.probes = starts[starts < self.nbytes // 4 * 4] // 4 * 2
        """The index of each probe among the state's 16-bit halves."""
        self.chunks = range(0, self.nbytes, CHUNK_BYTES)
        self._first_probes = np.searchsorted(2 * self.probes, [*self.chunks, self.nbytes])

    def take_probes(self, chunk: Bytes, start: int) -> Halves:
        """Returns a chunk's probes and zeroes them, which leaves its part of the rest."""
        index = start // CHUNK_BYTES
        first, last = self._first_probes[index : index + 2]
        halves, inside = halves_of(chunk), self.probes[first:last] - start // 2
        taken: Halves = halves[inside]
        halves[inside] = 0
        return taken


class Model:
    """A trainer's arrays. `state` is what Swarmfill replicates."""

    def __init__(self, workload: Workload, blank: bool) -> None:
        self._shape = shape = Shape(workload)
        self.dense = workload.dense
        self.division = Division(shape.origin.places)
        counts = np.diff(np.searchsorted(2 * shape.probes, self.division.edges))
        self._owners = np.repeat(np.arange(len(counts), dtype=np.int32), counts)
        """The part that each probe is in."""
        self.threads = max(1, min(8, cores(), shape.nbytes // BYTES_PER_THREAD))
        self._bytes = np.empty(shape.nbytes, np.uint8)
        tensors = {
            each.name: self._bytes[each.start : each.end].view(each.dtype).reshape(each.shape)
            for each in shape.origin.places
        }
        schedule = Schedule(0, 0) if blank else Schedule()
        self.state: dict[str, Any] = {"step": -1 if blank else 0, "tensors": tensors}
        self.state |= schedule._asdict()
        fill = (lambda chunk, _: chunk.fill(BLANK_BYTE)) if blank else shape.origin.fill
        spread(lambda start: fill(self._chunk(start), start), shape.chunks, self.threads)

    @property
    def step(self) -> int:
        """The step that the state itself says it is at."""
        return int(self.state["step"])

    def advance_common(self, update_digest: str) -> Change:
        """Takes the common state one step on. Returns what that step does to the arrays."""
        schedule = Schedule(*(self.state[name] for name in Schedule._fields))
        self.state.update(schedule.next()._asdict(), step=self.step + 1)
        return schedule.change(update_digest)

    def change_all(self, change: Change) -> str:
        """Returns the digest of the probes afterwards."""
        if not self.dense:
            return self._visit_probes(change)
        spread(lambda start: change.apply(self._chunk(start)), self._shape.chunks, self.threads)
        return self.probe_digest()

    def change_some(self, change: Change, scope: Scope) -> None:
        """Neither reads nor writes the parts outside the scope."""
        if self.dense:
            self._change_spans(change, self.division.spans(scope))
            return
        halves = halves_of(self._bytes)

        def visit(batch: slice) -> None:
            indices, owners = self._shape.probes[batch], self._owners[batch]
            inside = scope[owners[0] : owners[-1] + 1]
            if inside.any():
                indices = indices if inside.all() else indices[scope.take(owners)]
                halves[indices] = change.mapped(halves[indices])

        self._in_batches(visit)

    def probe_digest(self) -> str:
        return self._visit_probes(None)

    def begin_rest_digest(self, threads: int) -> Callable[[], str]:
        return lambda: self.rest_digest(threads)

    def rest_digest(self, threads: int) -> str:
        """Sparse steps may go on meanwhile, since they change nothing that this reads."""

        def hash_chunk(start: int) -> bytes:
            chunk = self._chunk(start).copy()
            self._shape.take_probes(chunk, start)
            return xxhash.xxh3_128(chunk.data).digest()

        return digest_of(spread(hash_chunk, self._shape.chunks, threads))

    def flip(self, bit: int) -> None:
        self._bytes[bit // 8 % len(self._bytes)] ^= 1 << bit % 8

    def _change_spans(self, change: Change, spans: list[tuple[int, int]]) -> None:
        """Threads get only long runs of whole rows, or they would contend for the interpreter."""
        pieces: list[Bytes] = []
        for start, end in spans:
            cut = end - (end - start) % (2 * ROW_HALVES)
            cut = cut if end - start >= THREADED_PIECE_BYTES else start
            firsts = range(start, cut, CHUNK_BYTES)
            pieces += (self._bytes[first : min(cut, first + CHUNK_BYTES)] for first in firsts)
            change.apply(self._bytes[cut:end])
        threads = min(self.threads, len(pieces))
        spread(lambda index: change.apply(pieces[index]), range(len(pieces)), threads)

    def _visit_probes(self, change: Change | None) -> str:
        halves, probes = halves_of(self._bytes), self._shape.probes

        def visit(batch: slice) -> memoryview:
            indices = probes[batch]
            values: Halves = halves[indices]
            if change:
                halves[indices] = values = change.mapped(values)
            return values.data

        return digest_of(self._in_batches(visit))

    def _in_batches(self, visit: Callable[[slice], _Result]) -> list[_Result]:
        """They are few, since a thread that loses its core with the GIL holds up the others."""
        count = len(self._shape.probes)
        each = max(LEAST_BATCH_PROBES, -(-count // (2 * self.threads)))
        firsts = range(0, count, each)
        threads = min(self.threads, count // LEAST_BATCH_PROBES // 4)
        return spread(lambda first: visit(slice(first, first + each)), firsts, threads)

    def _chunk(self, start: int) -> Bytes:
        return self._bytes[start : start + CHUNK_BYTES]


def cores() -> int:
    return len(os.sched_getaffinity(0))


def spread(work: Callable[[int], _Result], items: range, threads: int) -> list[_Result]:
    """`work` of each item, in order. Each thread takes the next item that is left."""
    results, left = dict[int, _Result](), iter(items)

    def take() -> None:
        for item in left:
            results[item] = work(item)

    helpers = [_HELPERS.submit(take) for _ in range(threads - 1)]
    take()
    for helper in helpers:
        if not helper.cancel():
            helper.result()
    return [results[item] for item in items]
