"""A state's byte stream is cut into fixed blocks, whose hashes are gathered under one root."""

from __future__ import annotations

import importlib.machinery
import importlib.util
import os
from collections.abc import Iterable, Iterator

import msgspec
import xxhash

from swarmfill import _native
from swarmfill.state.layout import Capture, Description

BLOCK_BYTES = _native.BLOCK_BYTES
HASH_BYTES = _native.HASH_BYTES
INDEX_BYTES = HASH_BYTES + 4
"""For each block of a snapshot: its hash, and its place in the slot."""

Run = tuple[int, int]
"""The blocks from a start up to, and not including, a stop."""


def _library_path(package: str, module: str) -> str:
    """The shared object of a package's extension module, found without importing either."""
    parent = importlib.util.find_spec(package)
    folders = parent.submodule_search_locations if parent else None
    spec = importlib.machinery.PathFinder.find_spec(module, folders or [])
    if spec is None or spec.origin is None:
        raise ImportError(f"Swarmfill needs {package}.{module}, which is in {package}'s wheels")
    return spec.origin


_native.bind_hash(_library_path("xxhash", "_xxhash"))
_native.bind_zstd(_library_path("zstandard", "_cffi"))


def cores() -> int:
    return len(os.sched_getaffinity(0))


def packing_pays(total_rate: float) -> bool:
    """Whether this machine has the cores to pack or unpack so many bytes a second, and to spare."""
    return total_rate < cores() * 100e6


def block_count(state_bytes: int) -> int:
    return -(-state_bytes // BLOCK_BYTES)


def length(runs: Iterable[Run]) -> int:
    return sum(stop - start for start, stop in runs)


def mark(flags: bytearray, runs: Iterable[Run]) -> None:
    """Sets these to 1, as far as they lie within the flags."""
    for start, stop in runs:
        stop = min(stop, len(flags))
        flags[start:stop] = b"\1" * (stop - start)


def stripe(
    count: int, most: int, place: int, places: int, start: int | None = None
) -> tuple[Run, ...]:
    """The `most` blocks that one of a ring of donors holds: its share, and on into the next's."""
    if most >= count:
        return ((0, count),) if count else ()
    start = count * (place % places) // places if start is None else start % count
    runs = (start, min(start + most, count)), (0, start + most - count)
    return tuple(run for run in runs if run[0] < run[1])


def zero_runs(flags: bytearray, start: int, stop: int) -> Iterator[Run]:
    """The runs of zeros between two positions."""
    while (start := flags.find(0, start, stop)) >= 0:
        rest = flags[start:stop]
        end = start + len(rest) - len(rest.lstrip(b"\0"))
        if end > start:  # Another thread may have filled it since `find`.
            yield start, end
        start = end


def differing(ours: bytes | bytearray, theirs: bytes) -> list[int]:
    """The blocks at which two lists of hashes differ."""
    return [
        at // HASH_BYTES
        for at in range(0, len(theirs), HASH_BYTES)
        if ours[at : at + HASH_BYTES] != theirs[at : at + HASH_BYTES]
    ]


def digest(description: Description) -> bytes:
    """Covers the layout and the values. Seeded state differs between workers."""
    return xxhash.xxh3_128_digest(msgspec.msgpack.encode((description.tensors, description.values)))


def root(description_digest: bytes, hashes: bytes | bytearray | memoryview) -> bytes:
    return xxhash.xxh3_128_digest(description_digest + xxhash.xxh3_128_digest(hashes))


def thread_count(state_bytes: int) -> int:
    """Enough to reach the memory's speed, which more would only fight over."""
    most = 8 if state_bytes < 2 << 30 else 16
    return max(1, min(cores(), most, state_bytes >> 22))


def hashes_of(memory: _native.Memory) -> bytearray:
    blocks = block_count(memory.nbytes)
    index = bytearray(blocks * INDEX_BYTES)
    _native.Freeze(memory, index, bytearray(), ()).run(thread_count(memory.nbytes))
    return index[: blocks * HASH_BYTES]


def root_of(capture: Capture) -> bytes:
    """The root of one step: of its tensors' layout and bytes, and of its values."""
    return root(digest(capture.describe()), hashes_of(_native.Memory(capture.buffers())))
