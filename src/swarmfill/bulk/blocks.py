"""Bytes are hashed, packed and sent in blocks of one size."""

from __future__ import annotations

import importlib.machinery
import importlib.util
import mmap
import os

import xxhash

from swarmfill import _native

BLOCK_BYTES, HASH_BYTES = _native.BLOCK_BYTES, _native.HASH_BYTES
LANDED = b"\xff" * 16
"""In place of a receiver's hash of a block: it has come already, so not even a header is sent."""

Span = tuple[_native.Memory, int, int]
"""A start and a size in bytes."""


def _library_path(package: str, module: str) -> str:
    """The shared object of a package's extension module, found without importing either."""
    parent = importlib.util.find_spec(package)
    folders = parent.submodule_search_locations if parent else None
    spec = importlib.machinery.PathFinder.find_spec(module, folders or [])
    if spec is None or spec.origin is None:
        raise ImportError(f"Swarmfill needs {package}.{module}, which is in {package}'s wheels")
    return spec.origin


_native.bind_hash(_library_path("xxhash", "_xxhash"))


def cores() -> int:
    return len(os.sched_getaffinity(0))


def block_count(size_bytes: int) -> int:
    return -(-size_bytes // BLOCK_BYTES)


def thread_count(size_bytes: int) -> int:
    """Enough to reach the memory's speed, which more would only fight over."""
    most = 8 if size_bytes < 2 << 30 else 16
    return max(1, min(cores(), most, size_bytes >> 22))


def zeros(count: int) -> tuple[mmap.mmap, bytes]:
    """So many blocks and their hashes. Pages that are only read take no memory."""
    pages = mmap.mmap(-1, count * BLOCK_BYTES, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
    return pages, xxhash.xxh3_128_digest(bytes(BLOCK_BYTES)) * count
