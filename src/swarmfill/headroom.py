"""How much more memory this process can take, and which folders do not take any."""

from __future__ import annotations

import contextlib
import os
import re
import resource
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

PROC, CGROUPS = Path("/proc"), Path("/sys/fs/cgroup")


class _Names(NamedTuple):
    """Of a cgroup's files, and of the lines in its `memory.stat`."""

    limits: tuple[str, ...]
    usage: str
    cache: tuple[str, ...]
    """The file cache. The kernel takes it back on demand, however often it has been read."""
    unwritten: tuple[str, ...]
    """The part of that cache which must first reach its disk."""


_VERSION_1 = _Names(
    ("memory.limit_in_bytes",),
    "memory.usage_in_bytes",
    ("total_inactive_file", "total_active_file"),
    ("total_dirty", "total_writeback"),
)
_VERSION_2 = _Names(
    ("memory.max", "memory.high"),
    "memory.current",
    ("inactive_file", "active_file"),
    ("file_dirty", "file_writeback"),
)


def free_memory_bytes() -> int:
    """The least that the host, any enclosing cgroup and `ulimit -v` allow. Swap does not count."""
    free = [_field(PROC / "meminfo", "MemAvailable") << 10, *_cgroups_free_bytes()]
    if (most := address_limit_bytes()) is not None:
        free.append(most - (_field(PROC / "self/status", "VmSize") << 10))
    return max(0, min(free))


def address_limit_bytes() -> int | None:
    """`ulimit -v`, if there is one."""
    most = resource.getrlimit(resource.RLIMIT_AS)[0]
    return None if most == resource.RLIM_INFINITY else most


def is_in_memory(folder: Path) -> bool:
    device = folder.stat().st_dev
    mount = rf"^\d+ \d+ {os.major(device)}:{os.minor(device)} .* - (devtmpfs|tmpfs|ramfs) "
    return bool(re.search(mount, _read(PROC / "self/mountinfo"), re.M))


def _cgroups_free_bytes() -> Iterator[int]:
    for controllers, path in re.findall(r"^\d+:([^:]*):/(.*)", _read(PROC / "self/cgroup"), re.M):
        if controllers and "memory" not in controllers.split(","):
            continue
        names = _VERSION_1 if controllers else _VERSION_2
        # A container may be shown the host's path while its own cgroup is mounted as the root.
        for level in (Path(path), *Path(path).parents):
            folder = CGROUPS / controllers / level
            for limit in names.limits:
                with contextlib.suppress(ValueError):  # Absent, or "max".
                    free = int(_read(folder / limit)) - int(_read(folder / names.usage))
                    yield free + _clean_cache_bytes(folder / "memory.stat", names)


def _clean_cache_bytes(stat: Path, names: _Names) -> int:
    cache = sum(_field(stat, each) for each in names.cache)
    return max(0, cache - sum(_field(stat, each) for each in names.unwritten))


def _field(path: Path, name: str) -> int:
    found = re.search(rf"^{name}:?\s+(\d+)", _read(path), re.M)
    return int(found[1]) if found else 0


def _read(path: Path) -> str:
    try:
        return path.read_text(errors="replace")
    except OSError:
        return ""
