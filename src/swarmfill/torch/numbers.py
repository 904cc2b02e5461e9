"""A program's numbers, which may be numpy's or tensors, as Python's own."""

from __future__ import annotations

import numbers

import torch

from swarmfill.errors import ConfigError


def as_number(value: torch.Tensor | float) -> float:
    return float(value.item() if isinstance(value, torch.Tensor) else value)


def require_whole(name: str, value: int, least: int, most: int = 1 << 31) -> int:
    if not isinstance(value, numbers.Integral) or not least <= int(value) <= most:
        raise ConfigError(f"{name} must be a whole number from {least} to {most}, not {value!r}")
    return int(value)
