"""Has a virtual machine's host supply the joiner's memory before the clock starts.

Some hosts supply a page only at its first use, and take it back soon after it is freed. That can be
fifty times slower than the kernel's own mapping, and then decides any transfer's time.
"""

import contextlib
import mmap
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np


@contextlib.contextmanager
def held(size_bytes: int) -> Iterator[float]:
    """Gives the rate of the first touch, in bytes a second. The pages are free again afterwards."""
    threads = len(os.sched_getaffinity(0))
    with mmap.mmap(-1, size_bytes, flags=mmap.MAP_PRIVATE) as pages:
        pages.madvise(mmap.MADV_HUGEPAGE)
        began_s = time.monotonic()
        _touch(pages, threads)
        yield size_bytes / (time.monotonic() - began_s)


def _touch(pages: mmap.mmap, threads: int) -> None:
    firsts = np.frombuffer(pages, np.uint8)[:: mmap.PAGESIZE]
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(lambda share: share.fill(1), np.array_split(firsts, threads)))
