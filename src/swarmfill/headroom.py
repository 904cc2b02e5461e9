"""How much more memory this process can take, and which folders do not take any."""

from __future__ import annotations

import contextlib
import os
import re
import resource
from collections.abc import Iterator
from pathlib import Path

PROC, CGROUPS = Path("/proc"), Path("/sys/fs/cgroup")
_VERSION_1 = ("memory.limit_in_bytes",), "memory.usage_in_bytes", "total_inactive_file"
_VERSION_2 = ("memory.max", "memory.high"), "memory.current", "inactive_file"
"""A cgroup's limits, its use, and the part of that use which the kernel can take back."""


def free_memory_bytes() -> int:
    """The least that the host, any enclosing cgroup and `ulimit -v` allow. Swap does not count."""
    free = [_field(PROC / "meminfo", "MemAvailable") << 10, *_cgroups_free_bytes()]
    if (most := resource.getrlimit(resource.RLIMIT_AS)[0]) != resource.RLIM_INFINITY:
        free.append(most - (_field(PROC / "self/status", "VmSize") << 10))
    return max(0, min(free))


def is_in_memory(folder: Path) -> bool:
    device = folder.stat().st_dev
    mount = rf"^\d+ \d+ {os.major(device)}:{os.minor(device)} .* - (devtmpfs|tmpfs|ramfs) "
    return bool(re.search(mount, _read(PROC / "self/mountinfo"), re.M))


def _cgroups_free_bytes() -> Iterator[int]:
    for controllers, path in re.findall(r"^\d+:([^:]*):/(.*)", _read(PROC / "self/cgroup"), re.M):
        if controllers and "memory" not in controllers.split(","):
            continue
        limits, usage, cache = _VERSION_1 if controllers else _VERSION_2
        # A container may be shown the host's path while its own cgroup is mounted as the root.
        for level in (Path(path), *Path(path).parents):
            folder = CGROUPS / controllers / level
            for limit in limits:
                with contextlib.suppress(ValueError):  # Absent, or "max".
                    free = int(_read(folder / limit)) - int(_read(folder / usage))
                    yield free + _field(folder / "memory.stat", cache)


def _field(path: Path, name: str) -> int:
    found = re.search(rf"^{name}:?\s+(\d+)", _read(path), re.M)
    return int(found[1]) if found else 0


def _read(path: Path) -> str:
    try:
        return path.read_text(errors="replace")
    except OSError:
        return ""
