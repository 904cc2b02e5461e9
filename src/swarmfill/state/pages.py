"""Memory for the large arrays that the library itself keeps."""

from __future__ import annotations

import mmap

from swarmfill import _native, shortage

_MADV_WIPEONFORK, _MADV_KEEPONFORK = 18, 19
"""Linux's numbers, which `mmap` has no names for."""
_MADV_FREE = 8
"""Linux's value. conda-forge's Pythons lack the name."""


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


# Each of these takes a view that begins on a page of such memory, and shares its last with nothing.


def hide_from_forks(memory: memoryview, is_hidden: bool) -> None:
    """A child finds zeros there. Otherwise each page would be copied when it is next written."""
    _native.advise(memory, _MADV_WIPEONFORK if is_hidden else _MADV_KEEPONFORK)


def offer_back(memory: memoryview) -> None:
    """The kernel may replace each page with zeros, until it is next written."""
    _native.advise(memory, _MADV_FREE)


def free(memory: memoryview) -> None:
    """It holds zeros again, and takes no memory, whoever still refers to it."""
    _native.advise(memory, mmap.MADV_DONTNEED)
