"""How busy this machine's cores are, this instant."""

from __future__ import annotations

import os

_OWN_THREADS = 8
"""A worker that is starting has about so many at work."""


def demand() -> float:
    """The threads that want a core, for each core."""
    with open("/proc/loadavg", "rb") as file:
        runnable = int(file.read().split()[3].partition(b"/")[0])
    return (runnable - _OWN_THREADS) / (os.cpu_count() or 1)
