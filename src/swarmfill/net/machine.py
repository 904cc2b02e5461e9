"""Tells which workers share a machine, whatever their addresses, names and containers."""

from __future__ import annotations

from pathlib import Path

import xxhash


def machine_id() -> int:
    """From the random number that the kernel draws at each boot. 0 if a sandbox hides that."""
    try:
        return xxhash.xxh32_intdigest(Path("/proc/sys/kernel/random/boot_id").read_bytes())
    except OSError:
        return 0
