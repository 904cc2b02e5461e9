"""The synthetic state: how a step changes it, and how it is hashed.

A step maps the low 16 bits of a word, x, to `a x + b`, with odd `a` and `b` taken from the update.
That changes every word it touches, keeps the values' distribution, and depends on the order of the
steps. Such maps compose into one, so a checker reaches any step in a single pass.

The *probes* are the words that a sparse step touches: the first of each tensor and one in every
4 KB. They are hashed apart from the *rest*, which only a dense step changes.
"""

from __future__ import annotations

import functools
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import numpy as np
import xxhash
from numpy.typing import NDArray

from swarmfill.lab.division import Division, Scope
from swarmfill.lab.origin import CHUNK_BYTES, origin_of
from swarmfill.lab.workload import Workload, digest_of

PROBE_EVERY_BYTES = 4096
PROBES_AT_ONCE = 1 << 16
BYTES_PER_THREAD = 64 << 20
THREADED_PIECE_BYTES = 256 << 10
ROW_HALVES = 8192
BLANK_BYTE = 0xA5

Bytes = NDArray[np.uint8]
Halves = NDArray[np.uint16]
_Result = TypeVar("_Result")


class Change(NamedTuple):
    """The map from x to `times x + plus`, modulo 2 ** 16."""

    times: int = 1
    plus: int = 0

    @classmethod
    def of(cls, update_digest: str) -> Change:
        return cls(int(update_digest[:4], 16) | 1, int(update_digest[4:8], 16) | 1)

    def then(self, later: Change) -> Change:
        return Change(
            self.times * later.times & 0xFFFF, self.plus * later.times + later.plus & 0xFFFF
        )

    def inverse(self) -> Change:
        times = pow(self.times, -1, 1 << 16)
        return Change(times, -times * self.plus & 0xFFFF)

    def mapped(self, probes: Halves) -> Halves:
        return probes * np.uint16(self.times) + np.uint16(self.plus)

    def apply(self, chunk: Bytes) -> None:
        """Changes every word. Mapping the high halves too, by 1 x + 0, lets numpy vectorize."""
        halves, (times, plus) = _halves(chunk), _rows(self)
        whole = len(halves) - len(halves) % ROW_HALVES
        for part in halves[:whole].reshape(-1, ROW_HALVES), halves[whole:]:
            if part.size:
                part *= times[: part.shape[-1]]
                part += plus[: part.shape[-1]]


@functools.lru_cache(maxsize=64)
def _rows(change: Change) -> tuple[Halves, Halves]:
    return (
        np.full(ROW_HALVES // 2, change.times | 1 << 16, "<u4").view("<u2"),
        np.full(ROW_HALVES // 2, change.plus, "<u4").view("<u2"),
    )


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
        halves, inside = _halves(chunk), self.probes[first:last] - start // 2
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
        self.state: dict[str, Any] = {"step": -1 if blank else 0, "tensors": tensors}
        fill = (lambda chunk, _: chunk.fill(BLANK_BYTE)) if blank else shape.origin.fill
        spread(lambda start: fill(self._chunk(start), start), shape.chunks, self.threads)

    @property
    def step(self) -> int:
        """The step that the state itself says it is at."""
        return int(self.state["step"])

    def advance(self, update_digest: str) -> str:
        """Takes one step, and returns the digest of the probes after it."""
        change = Change.of(update_digest)
        self.state["step"] += 1
        if not self.dense:
            return self._visit_probes(change)
        spread(lambda start: change.apply(self._chunk(start)), self._shape.chunks, self.threads)
        return self.probe_digest()

    def advance_some(self, update_digest: str, scope: Scope) -> None:
        """Takes one step in these parts, and neither reads nor writes the others."""
        change = Change.of(update_digest)
        self.state["step"] += 1
        if self.dense:
            pieces = [
                self._bytes[first : min(end, first + CHUNK_BYTES)]
                for start, end in self.division.spans(scope)
                for first in range(start, end, CHUNK_BYTES)
            ]
            nbytes = self.division.share(scope) * len(self._bytes)
            # On small pieces, threads would only contend for the interpreter.
            threads = self.threads if nbytes > len(pieces) * THREADED_PIECE_BYTES else 1
            spread(lambda index: change.apply(pieces[index]), range(len(pieces)), threads)
            return
        halves = _halves(self._bytes)

        def visit(batch: slice) -> None:
            indices, owners = self._shape.probes[batch], self._owners[batch]
            inside = scope[owners[0] : owners[-1] + 1]
            if inside.any():
                indices = indices if inside.all() else indices[scope.take(owners)]
                halves[indices] = change.mapped(halves[indices])

        self._in_batches(visit)

    def probe_digest(self) -> str:
        return self._visit_probes(None)

    def rest_digest(self, threads: int) -> str:
        """Sparse steps may go on meanwhile, since they change nothing that this reads."""

        def hash_chunk(start: int) -> bytes:
            chunk = self._chunk(start).copy()
            self._shape.take_probes(chunk, start)
            return xxhash.xxh3_128(chunk.data).digest()

        return digest_of(spread(hash_chunk, self._shape.chunks, threads))

    def flip(self, bit: int) -> None:
        self._bytes[bit // 8 % len(self._bytes)] ^= 1 << bit % 8

    def _visit_probes(self, change: Change | None) -> str:
        halves, probes = _halves(self._bytes), self._shape.probes

        def visit(batch: slice) -> memoryview:
            indices = probes[batch]
            values: Halves = halves[indices]
            if change:
                halves[indices] = values = change.mapped(values)
            return values.data

        return digest_of(self._in_batches(visit))

    def _in_batches(self, visit: Callable[[slice], _Result]) -> list[_Result]:
        firsts = range(0, len(self._shape.probes), PROBES_AT_ONCE)
        threads = min(self.threads, len(firsts) // 4)
        return spread(lambda first: visit(slice(first, first + PROBES_AT_ONCE)), firsts, threads)

    def _chunk(self, start: int) -> Bytes:
        return self._bytes[start : start + CHUNK_BYTES]


def cores() -> int:
    return len(os.sched_getaffinity(0))


def spread(work: Callable[[int], _Result], items: range, threads: int) -> list[_Result]:
    """`work` of each item, in order, with one run of the items for each thread."""
    if threads <= 1:
        return [work(item) for item in items]
    each = -(-len(items) // threads)
    runs = [items[first : first + each] for first in range(0, len(items), each)]
    with ThreadPoolExecutor(threads) as pool:
        return [one for run in pool.map(lambda run: spread(work, run, 1), runs) for one in run]


def _halves(data: Bytes) -> Halves:
    return data[: len(data) // 4 * 4].view("<u2")
