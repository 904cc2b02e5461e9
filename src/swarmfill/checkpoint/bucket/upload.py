"""A `Store` that sends a state's blocks to a bucket as they come, and keeps only their hashes.

A pull's blocks arrive in any order, and an object cannot be written in the middle. So each object
takes the next blocks that arrive, and the manifest says where they belong.
"""

from __future__ import annotations

import itertools
import mmap
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait

import numpy as np
import xxhash

from swarmfill.bulk.blocks import BLOCK_BYTES, block_count
from swarmfill.checkpoint.bucket.client import REQUESTS, Bucket
from swarmfill.checkpoint.bucket.manifest import DataObject, part_key
from swarmfill.checkpoint.bucket.survey import BucketSurvey
from swarmfill.state.layout import Tensor
from swarmfill.state.store import Range
from swarmfill.transfer.store import HostStore

OBJECT_BYTES = 8 << 20
_STAGE_BYTES = 64 << 20
_HASH_BYTES = 16


class _Known:
    """A scan that has nothing to read."""

    def __init__(self, hashes: list[bytes]) -> None:
        self._hashes = hashes

    def run(self, threads: int, /) -> list[bytes]:
        return self._hashes

    def cancel(self) -> None:
        pass


class Upload:
    """Its ranges must be whole blocks of a state that is taken whole.

    `numbers` names its objects, and `failed` gives what to raise for the bucket's error.
    """

    def __init__(
        self,
        bucket: Bucket,
        identity: str,
        numbers: Iterator[int],
        tensors: tuple[Tensor, ...],
        failed: Callable[[OSError], Exception],
    ) -> None:
        self._bucket, self._identity, self._numbers, self._failed = (
            bucket,
            identity,
            numbers,
            failed,
        )
        self.tensors, self.survey = tensors, BucketSurvey(tensors)
        self._state_bytes = sum(each.nbytes for each in tensors)
        count = block_count(self._state_bytes)
        self._hashes = np.zeros((count, _HASH_BYTES), np.uint8)
        self._latest = np.full(count, -1)
        """For each block, the index in `_runs` of its last write."""
        self._runs: list[tuple[int, int, int]] = []
        """Each write's object, its offset in the state, and its size."""
        self._lock = threading.Lock()
        self._number, self._buffer, self._filled = next(numbers), _memory(OBJECT_BYTES), 0
        self._sending: set[Future[memoryview]] = set()
        self._checksums: dict[int, str] = {}

    def write(self, ranges: Sequence[Range], contents: Sequence[memoryview]) -> None:
        with self._lock:
            for wanted, rest in zip(ranges, contents, strict=True):
                start = self._blocks(wanted).start * BLOCK_BYTES
                while rest:
                    room = (OBJECT_BYTES - self._filled) // BLOCK_BYTES * BLOCK_BYTES
                    if room:
                        self._append(start, rest[:room])
                        start, rest = start + room, rest[room:]
                    else:
                        self._send()

    def scan(self, ranges: Sequence[Range], copies: Sequence[memoryview] | None = None) -> _Known:
        """A block that has not been written has a hash of zeros."""
        assert copies is None, "nothing is read back from a bucket"
        with self._lock:
            return _Known([self._hashes[self._blocks(each)].tobytes() for each in ranges])

    def memory(self, places: Sequence[int]) -> None:
        return None

    def staging(self) -> memoryview:
        return _memory(_STAGE_BYTES)

    def finish(self) -> list[DataObject]:
        """Waits for the bucket to confirm every object, and returns those that are needed."""
        with self._lock:
            assert (self._latest >= 0).all(), "a block was never written"
            if self._filled:
                self._send()
            for each in self._sending:
                self._confirmed(each)
            parts = [
                DataObject(
                    number, self._checksums[number], [e for at in runs for e in self._extents(at)]
                )
                for number, runs in itertools.groupby(
                    range(len(self._runs)), lambda at: self._runs[at][0]
                )
            ]
        return [part for part in parts if any(at is not None for at, _ in part.extents)]

    def settle(self) -> None:
        """Waits until no object is on its way, whatever became of them."""
        with self._lock:
            wait(self._sending)

    def _blocks(self, wanted: Range) -> slice:
        places, start, size = wanted
        aligned = not start % BLOCK_BYTES and (
            not size % BLOCK_BYTES or start + size == self._state_bytes
        )
        assert not size or (aligned and len(places) == len(self.tensors))
        return slice(start // BLOCK_BYTES, block_count(start + size))

    def _append(self, start: int, data: memoryview) -> None:
        """The hashes and the survey are of the copy, so they cover the very bytes that are sent."""
        copy = self._buffer[self._filled : self._filled + len(data)]
        hashes = b"".join(HostStore([data]).scan([Range((0,), 0, len(data))], [copy]).run(1) or ())
        blocks = slice(start // BLOCK_BYTES, block_count(start + len(data)))
        self._hashes[blocks] = np.frombuffer(hashes, np.uint8).reshape(-1, _HASH_BYTES)
        self._latest[blocks] = len(self._runs)
        self._runs.append((self._number, start, len(data)))
        self.survey.note(start, copy)
        self._filled += len(data)

    def _send(self) -> None:
        def put(number: int, buffer: memoryview, size: int) -> memoryview:
            self._checksums[number] = xxhash.xxh3_128(buffer[:size]).hexdigest()
            self._bucket.put(part_key(self._identity, number), buffer[:size])
            return buffer

        self._sending.add(self._bucket.pool.submit(put, self._number, self._buffer, self._filled))
        busy = len(self._sending) >= REQUESTS
        if done := wait(self._sending, None if busy else 0, FIRST_COMPLETED).done:
            self._buffer = self._confirmed(sent := done.pop())
            self._sending.remove(sent)
        else:
            self._buffer = _memory(OBJECT_BYTES)
        self._number, self._filled = next(self._numbers), 0

    def _confirmed(self, sent: Future[memoryview]) -> memoryview:
        try:
            return sent.result()
        except OSError as error:
            raise self._failed(error) from None

    def _extents(self, run: int) -> Iterator[tuple[int | None, int]]:
        _, start, size = self._runs[run]
        stop = start + size
        current = self._latest[start // BLOCK_BYTES : block_count(stop)] == run
        for is_current, blocks in itertools.groupby(current.tolist()):
            size = min(len(list(blocks)) * BLOCK_BYTES, stop - start)
            yield start if is_current else None, size
            start += size


def _memory(size: int) -> memoryview:
    return memoryview(mmap.mmap(-1, size, mmap.MAP_PRIVATE))
