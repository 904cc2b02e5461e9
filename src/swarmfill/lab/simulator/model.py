"""The simulated workload. Its numbers are small integers, so that every sum is exact."""

from __future__ import annotations

import struct
from dataclasses import dataclass
from typing import Literal

import xxhash

from swarmfill.group.events import Contribute, Flaw, Reduction

Blocks = tuple[int, ...]
FIRST_STATE: Blocks = (1, 2, 3, 4)
GRADIENT = struct.Struct("=4f")


@dataclass(frozen=True)
class Host:
    """Its name is its address too."""

    name: str
    region: str = "a"
    compute_s: float = 0.2
    gbps: float = 25.0
    defect: Literal["", "apply", "length", "nan"] = ""
    """What is wrong with the first process that is started on it."""


@dataclass(frozen=True)
class Job:
    reduction: Reduction = "mean"
    step_s: float = 0.4
    update_bytes: int = 262_144
    """What a gradient weighs on the links."""
    freeze_s: float = 0.02
    hash_s: float = 0.001
    """What trainers say that a root costs them, which sets how often they are audited."""
    transfer_s: float = 0.2
    log_steps: int = 400
    """How many updates fit the retained log."""


def applied(state: Blocks, update: bytes) -> Blocks:
    return tuple(xxhash.xxh3_64_intdigest(update, block) for block in state)


def root_of(state: Blocks) -> bytes:
    """The blocks' checksums end to end, so that a root also checks each block."""
    return struct.pack(f"={len(state)}Q", *state)


def contribution(serial: int, step: int, defect: str) -> Contribute:
    """Differs between processes and between steps."""
    weight = 1.0 + serial % 3
    if defect == "nan":
        return Contribute(step, weight, b"", Flaw.NONFINITE, GRADIENT.size)
    values = GRADIENT.pack(1, serial % 1000, step % 1000, (serial * 31 + step * 17) % 101)
    return Contribute(step, weight, values[4:] if defect == "length" else values)
