"""The device under test."""

import contextlib
import os

import pytest
import torch

from swarmfill.torch.device import devices

if os.environ.get("STAND_IN"):
    from tests.device.stand_in import PLACE, Bus, Memory
else:
    PLACE = torch.device("cuda", 0)
DEVICE = PLACE.type
cuda_only = pytest.mark.skipif(DEVICE != "cuda", reason="needs a GPU")


@contextlib.contextmanager
def extra_memory():
    """Gives a function: how much more than at first has been allocated on the device at most."""
    if DEVICE == "cuda":
        torch.cuda.reset_peak_memory_stats()
        before = torch.cuda.memory_allocated()
        yield lambda: torch.cuda.max_memory_allocated() - before
    else:
        before = Memory.most = Memory.used
        yield lambda: Memory.most - before


@contextlib.contextmanager
def crossings():
    """Without single numbers, such as the gradient's norm. Only the stand-in counts."""
    if DEVICE == "cuda":
        yield None
        return
    Bus.log, found = [], []
    try:
        yield found
    finally:
        found += (each for each in Bus.log if each.size_bytes > 8)
        Bus.log = None


def allocated_bytes():
    return torch.cuda.memory_allocated() if DEVICE == "cuda" else Memory.used


def count_copies(monkeypatch):
    """Gives a list of the sizes of the copies between the device and the host."""
    device, sizes = devices.at(PLACE), []
    copy = device.copy
    monkeypatch.setattr(
        device, "copy", lambda to, source: sizes.append(len(to)) or copy(to, source)
    )
    return sizes
