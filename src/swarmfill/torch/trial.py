"""A copy of the user's optimizer, and fixed inputs, for trying its step at no risk."""

from __future__ import annotations

import copy
import math
from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch

_RATE = 0.0123


def groups_of(
    optimizer: torch.optim.Optimizer, settings: Sequence[dict[str, Any]] | None = None
) -> list[dict[str, Any]]:
    """Its groups with no parameters and a fixed rate, and with other `settings` if given."""
    groups = []
    for own, chosen in zip(
        optimizer.param_groups, settings or [{}] * len(optimizer.param_groups), strict=True
    ):
        group = {**copy.deepcopy({**own, "params": [], "param_names": None}), **chosen}
        del group["param_names"]
        if isinstance(group.get("lr"), torch.Tensor):
            group["lr"].fill_(_RATE)
        elif group.get("lr") is not None:  # A warm-up starts at 0, which would prove nothing.
            group["lr"] = _RATE
        groups.append(group)
    return groups


def noise(
    bits: np.random.PCG64, shape: Sequence[int], dtype: torch.dtype, device: torch.device
) -> torch.Tensor:
    """Values made by exact operations. The first is so small that its square is subnormal."""
    integers = (bits.random_raw(math.prod(shape)) >> np.uint64(40)).astype(np.float32)
    values = (integers - np.float32(2**23)) * np.float32(2**-26)
    values[:1] = 2**-66
    return torch.from_numpy(values).reshape(tuple(shape)).to(dtype).to(device)


def copy_of(
    optimizer: torch.optim.Optimizer, groups: list[dict[str, Any]]
) -> torch.optim.Optimizer:
    """The optimizer with other groups and no state, sharing nothing that a step could change."""
    replaced: dict[int, Any] = {
        id(optimizer.param_groups): groups,
        id(optimizer.state): defaultdict(dict),
    }
    trial = object.__new__(type(optimizer))
    for key, value in vars(optimizer).items():
        if key in hook_names(optimizer):
            vars(trial)[key] = OrderedDict()
        elif key != "step":  # A scheduler puts a wrapper there that calls the real optimizer.
            vars(trial)[key] = copy.deepcopy(value, replaced)
    return trial


def hook_names(optimizer: torch.optim.Optimizer) -> list[str]:
    return [k for k in vars(optimizer) if k.startswith("_optimizer_") and k.endswith("_hooks")]
