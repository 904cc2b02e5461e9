"""Memory for the large arrays that the library itself keeps."""

from __future__ import annotations

import mmap

from swarmfill import _native, shortage


def zeroed(size_bytes: int) -> mmap.mmap:
    """Private pages, which take neither time nor memory until they are written."""
    return shortage.patiently(
        lambda: zeroed_at_once(size_bytes),
        lambda error: shortage.is_shortage(error) and size_bytes <= shortage.memory_bytes(),
    )


def zeroed_at_once(size_bytes: int) -> mmap.mmap:
    """Like `zeroed`, but it does not wait out a shortage."""
    pages = mmap.mmap(-1, size_bytes, mmap.MAP_PRIVATE)
    _native.advise_huge_pages(pages)
    return pages
