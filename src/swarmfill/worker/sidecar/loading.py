"""Imports the sidecar's later stages while its event loop runs."""

from __future__ import annotations

import asyncio
import gc
import sys

RELAY, SERVICES = "swarmfill.worker.sidecar.relay", "swarmfill.worker.sidecar.services"
_SWITCH_S = 0.0002
"""The GIL's switch interval during an import. The loop waits that long after each system call."""
_loaded: set[str] = set()


def is_loaded(module: str) -> bool:
    return module in _loaded


async def load(module: str) -> None:
    if module not in _loaded:
        await asyncio.to_thread(_import, module)


def _import(module: str) -> None:
    usual_s = sys.getswitchinterval()
    sys.setswitchinterval(_SWITCH_S)
    gc.disable()
    try:
        __import__(module)  # Unlike `importlib`, it waits out a shortage: see `patience`.
        _loaded.add(module)
    finally:
        gc.enable()
        sys.setswitchinterval(usual_s)
