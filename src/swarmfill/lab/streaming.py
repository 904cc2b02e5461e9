"""The synthetic state of the `streaming` workload, in which each step rewrites the next part.

The *probes* are the first word of each part. They show at every step that each part has the right
version. The *rest* is a hash of all the bytes.
"""

from __future__ import annotations

import threading
from collections.abc import Callable, Collection, Sequence
from typing import Any

import numpy as np
import xxhash

from swarmfill.lab.change import Bytes, Change
from swarmfill.lab.division import Division, Scope
from swarmfill.lab.model import BLANK_BYTE, BYTES_PER_THREAD, cores, spread
from swarmfill.lab.origin import CHUNK_BYTES, DrawnParts
from swarmfill.lab.schedule import Schedule
from swarmfill.lab.workload import STREAMING_PARTS, Workload, digest_of
from swarmfill.roots import Seals
from swarmfill.state.tree import Tree

MANTISSAS = np.uint32(0x007F007F)
"""Those of the two bfloat16 values in a word."""
CACHED_WORDS = 1 << 16


def part_of(step: int) -> int:
    """The part that the update which leads to this step rewrites."""
    return (step - 1) % STREAMING_PARTS


def rewrite(chunk: Bytes, change: Change) -> None:
    """Changes every word, and keeps the signs and exponents, so the state packs as weights do.

    No two words give the same result, so a flipped bit never goes away.
    """
    words = chunk.view("<u4")
    times, plus = np.uint32(change.times), np.uint32(change.plus << 16 | change.plus)
    for start in range(0, len(words), CACHED_WORDS):
        piece = words[start : start + CACHED_WORDS]
        flips = piece * times
        flips += plus
        flips ^= piece
        flips &= MANTISSAS
        piece ^= flips


class StreamingModel:
    """A trainer's arrays, with the methods of `Model`. `state` is what Swarmfill replicates."""

    dense = False
    """A step need not wait for a whole hash: see `_Snapshot`."""

    def __init__(self, workload: Workload, blank: bool) -> None:
        origin = DrawnParts(workload)
        self.division = Division(origin.places)
        self._names = list(self.division.declared)
        self._bytes = np.empty(origin.places[-1].end, np.uint8)
        self._parts = self._bytes.reshape(STREAMING_PARTS, -1)
        self._chunks = range(0, self._parts.shape[1], CHUNK_BYTES)
        self.threads = max(1, min(8, cores(), len(self._bytes) // BYTES_PER_THREAD))
        self._snapshot: _Snapshot | None = None
        self.flipped: set[int] = set()
        """The parts in which the lab has flipped a bit. The trainer clears it after a load."""
        tensors = {
            place.name: part.view(place.dtype).reshape(place.shape)
            for place, part in zip(origin.places, self._parts, strict=True)
        }
        self.state: dict[str, Any] = {"step": -1 if blank else 0, "tensors": tensors}
        self.state |= (Schedule(0, 0) if blank else Schedule())._asdict()

        def fill(part: int) -> None:
            if blank:
                self._parts[part].fill(BLANK_BYTE)
            else:
                for start in self._chunks:
                    origin.fill(self._chunk(part, start), origin.places[part].start + start)

        spread(fill, range(STREAMING_PARTS), self.threads)

    @property
    def step(self) -> int:
        return int(self.state["step"])

    def touched(self, step: int) -> list[str]:
        return [self._names[part_of(step)]]

    def advance_common(self, update_digest: str) -> Change:
        schedule = Schedule(*(self.state[name] for name in Schedule._fields))
        self.state.update(schedule.next()._asdict(), step=self.step + 1)
        return schedule.unskipped(update_digest)

    def change_all(self, change: Change) -> str:
        """Comes after `advance_common`. Returns the digest of the probes afterwards."""
        self._rewrite(part_of(self.step), change)
        return self.probe_digest()

    def change_some(self, change: Change, scope: Scope) -> None:
        if scope[part := part_of(self.step)]:
            self._rewrite(part, change)

    def probe_digest(self) -> str:
        return digest_of([self._parts[:, :4].tobytes()])

    def begin_rest_digest(self, threads: int) -> Callable[[], str]:
        """What it returns hashes the state of the present step, although steps go on."""
        self._snapshot = snapshot = _Snapshot(self._hash_part)
        first = part_of(self.step + 1)

        def finish() -> str:
            ahead = range(first, first + STREAMING_PARTS)
            spread(lambda part: snapshot.digest(part % STREAMING_PARTS), ahead, threads)
            return _digest_of_parts([snapshot.digest(part) for part in range(STREAMING_PARTS)])

        return finish

    def flip(self, bit: int) -> None:
        self._bytes[at := bit // 8 % len(self._bytes)] ^= 1 << bit % 8
        self.flipped.add(at // self._parts.shape[1])

    def _rewrite(self, part: int, change: Change) -> None:
        if self._snapshot:
            self._snapshot.digest(part)
        threads = min(self.threads, len(self._chunks))
        spread(lambda start: rewrite(self._chunk(part, start), change), self._chunks, threads)

    def _hash_part(self, part: int) -> list[bytes]:
        return [xxhash.xxh3_128(self._chunk(part, start).data).digest() for start in self._chunks]

    def _chunk(self, part: int, start: int) -> Bytes:
        return self._parts[part, start : start + CHUNK_BYTES]


class DeclaredTree(Tree):
    """Swarmfill trusts what this says it touches, as it trusts `StreamingDiLoCo`'s state."""

    touches_exactly = True

    def __init__(self, model: StreamingModel) -> None:
        self._model, self.seals = model, Seals()
        parts = model.division.declared
        super().__init__(model.state, None, parts, lambda update: model.touched(update.step))

    def may_offer(self, step: int) -> bool:
        """An offer for this step reads one part, and checks it as `StreamingDiLoCo`'s does."""
        return self.seals.check(f"tensors.{self._model.touched(step)[0]}")


class _Snapshot:
    """The parts' hashes at one step. A step asks for a part's hash before it rewrites the part."""

    def __init__(self, hash_part: Callable[[int], list[bytes]]) -> None:
        self._hash_part = hash_part
        self._locks = [threading.Lock() for _ in range(STREAMING_PARTS)]
        self._digests: dict[int, list[bytes]] = {}

    def digest(self, part: int) -> list[bytes]:
        with self._locks[part]:
            if part not in self._digests:
                self._digests[part] = self._hash_part(part)
            return self._digests[part]


def _digest_of_parts(parts: Sequence[Sequence[bytes]]) -> str:
    return digest_of(chunk for part in parts for chunk in part)


def recompute(
    workload: Workload, updates: Sequence[str], whole: Collection[int]
) -> tuple[dict[int, str], dict[int, str]]:
    """The digests of the probes at every step, and of the rest at the steps in `whole`.

    It holds one chunk at a time, and takes that through each version of its part.
    """
    changes, schedule = [], Schedule()
    for update in updates:
        changes.append(schedule.unskipped(update))
        schedule = schedule.next()
    origin = DrawnParts(workload)

    def versions_of(part: int) -> tuple[list[bytes], list[list[bytes]]]:
        """The part's probe and its chunks' hashes, for each of its versions."""
        place, own = origin.places[part], changes[part::STREAMING_PARTS]
        probes, hashes = [], [list[bytes]() for _ in range(len(own) + 1)]
        for start in range(place.start, place.end, CHUNK_BYTES):
            chunk = np.empty(min(CHUNK_BYTES, place.end - start), np.uint8)
            origin.fill(chunk, start)
            for change, digests in zip([None, *own], hashes, strict=True):
                if change:
                    rewrite(chunk, change)
                digests.append(xxhash.xxh3_128(chunk.data).digest())
                if start == place.start:
                    probes.append(chunk[:4].tobytes())
        return probes, hashes

    parts = spread(versions_of, range(STREAMING_PARTS), cores())
    all_probes, rests = {}, {}
    for step in range(len(changes) + 1):
        versions = [len(range(part, step, STREAMING_PARTS)) for part in range(STREAMING_PARTS)]
        now = [(each[0][at], each[1][at]) for each, at in zip(parts, versions, strict=True)]
        all_probes[step] = digest_of(probe for probe, _ in now)
        if step in whole:
            rests[step] = _digest_of_parts([hashes for _, hashes in now])
    return all_probes, rests
