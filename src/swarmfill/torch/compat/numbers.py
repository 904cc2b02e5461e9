"""A program's numbers, which may be numpy's or tensors, as Python's own."""

from __future__ import annotations

import torch


def as_number(value: torch.Tensor | float) -> float:
    return float(value.item() if isinstance(value, torch.Tensor) else value)
