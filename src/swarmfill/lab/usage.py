"""The memory, descriptors and CPU time of this process and those it started, read from /proc."""

from __future__ import annotations

import contextlib
import os
import re
from pathlib import Path
from typing import NamedTuple

from swarmfill.lab.history import Measured, Use

_KILOBYTES = re.compile(rb"^(VmHWM|VmRSS|RssAnon):\s+(\d+) kB", re.MULTILINE)


class _Reading(NamedTuple):
    folder: Path
    use: Use
    high_water_bytes: int
    private_bytes: int


class UsageMeter:
    def __init__(self) -> None:
        self._children: list[Path] = []

    def measure(self) -> Measured:
        """Reads only counters that the kernel keeps anyway, and walks no page tables."""
        own = _read(Path("/proc/self"))
        others = []
        for folder in self._children or _children():
            with contextlib.suppress(OSError, KeyError):  # It has ended.
                others.append(_read(folder))
        self._children = [each.folder for each in others]
        # Shared pages count once, in the process that maps most. Private pages all count.
        private_bytes = sum(each.private_bytes for each in [own, *others])
        peak = max(each.high_water_bytes - each.private_bytes for each in [own, *others])
        sidecar = Use(
            sum(each.use.rss_bytes for each in others),
            sum(each.use.descriptors for each in others),
            round(sum(each.use.cpu_s for each in others), 3),
        )
        return Measured(own.use, sidecar, peak + private_bytes)


def _read(folder: Path) -> _Reading:
    found = _KILOBYTES.findall((folder / "status").read_bytes())
    sizes = {name: int(value) << 10 for name, value in found}
    user, system = _stat(folder)[11:13]
    cpu_s = (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")
    use = Use(sizes[b"VmRSS"], len(os.listdir(folder / "fd")), cpu_s)
    return _Reading(folder, use, sizes[b"VmHWM"], sizes[b"RssAnon"])


def _children() -> list[Path]:
    """Not every kernel lists children. They share our process group, which is cheap to ask."""
    own, group, children = os.getpid(), os.getpgrp(), []
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            folder = Path(f"/proc/{pid}") if os.getpgid(pid) == group else None
            if folder and int(_stat(folder)[1]) == own:
                children.append(folder)
    return children


def _stat(folder: Path) -> list[bytes]:
    """The fields of proc_pid_stat(5), from the third on."""
    return (folder / "stat").read_bytes().rpartition(b")")[2].split()
