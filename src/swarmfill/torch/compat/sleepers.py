"""Makes the optimizer state of parameters that have yet to get a gradient, such as idle experts.

Each one that woke would change the state's layout, and so start any join again. Every worker does
this in the same step, and the optimizer then gives the bits that it would have given anyway.
"""

from __future__ import annotations

from collections.abc import Callable, Container, Mapping
from typing import Any

import torch
from torch.optim import Optimizer

from swarmfill.torch import memory
from swarmfill.torch.compat import catalog


def wakes_late(optimizer: Optimizer, due: Container[int]) -> bool:
    """Whether a parameter with one of these ids is about to get its state, after others have."""
    params = [param for group in optimizer.param_groups for param in group["params"]]
    state = optimizer.state
    late = any(id(param) in due and not state.get(param) for param in params)
    return late and any(map(state.get, params))


def fill_in(optimizer: Optimizer, trained: Callable[[torch.Tensor], bool]) -> None:
    """With zeros, in the form that a like parameter of the same group has."""
    for group in optimizer.param_groups:
        if not catalog.starts_from_zeros(optimizer, group):
            continue
        awake = {_kind(p): p for p in group["params"] if optimizer.state.get(p) and p.numel() > 1}
        for param in filter(trained, group["params"]):
            if not optimizer.state.get(param) and (like := awake.get(_kind(param))) is not None:
                optimizer.state[param] = _blank(param, like, optimizer.state[like])


def _kind(param: torch.Tensor) -> tuple[object, ...]:
    return param.ndim, param.dtype


def _blank(param: torch.Tensor, like: torch.Tensor, state: Mapping[str, Any]) -> dict[str, Any]:
    """Empty if some value is neither a count nor as large as its parameter."""
    blank: dict[str, Any] = {}
    for key, value in state.items():
        if type(value) in (int, float):
            blank[key] = type(value)()
        elif not torch.is_tensor(value) or (value.ndim and value.shape != like.shape):
            return {}
        elif not value.ndim:
            blank[key] = torch.zeros_like(value, device="cpu" if value.is_cpu else param.device)
        elif param.is_contiguous():
            blank[key] = memory.zeros(param.shape, value.dtype, param.device)
        else:
            blank[key] = torch.zeros_like(param, dtype=value.dtype)
    return blank
