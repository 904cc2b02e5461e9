"""A copy of the user's optimizer, and fixed inputs, for checks whose errors cost only time."""

from __future__ import annotations

import copy
import functools
import itertools
import math
from collections import OrderedDict, defaultdict
from collections.abc import Sequence
from types import BuiltinMethodType, FunctionType, MethodType, ModuleType, NoneType
from typing import Any

import numpy as np
import torch
from torch.utils import _pytree as pytree

from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import layers, within

_RATE = 0.0123
_LIBRARIES = ("torch", "swarmfill", "pytorch_optimizer", "schedulefree")
"""Their optimizers hold functions of their own, such as schedules, which reach no model."""
PATCHED = ("step", "train", "eval")
"""A scheduler or a worker puts functions there that call the real optimizer."""


def reaches_the_program(optimizer: torch.optim.Optimizer) -> str:
    """The name under which it holds a function or a module of the program's, if it has one.

    A copy would share the function and whatever that writes to, and would copy the whole module.
    """
    for layer in () if stepping.is_ours(optimizer) else within(optimizer):
        left_out = {*PATCHED, *hook_names(layer), "state", "param_groups"}
        for table in (vars(layer), *layer.param_groups):
            for name in (name for name in table if name not in {*left_out, "params"}):
                if any(_is_the_programs(each, layer) for each in pytree.tree_leaves(table[name])):
                    return str(name)
    return ""


def _is_the_programs(value: object, holder: object) -> bool:
    if isinstance(value, functools.partial):
        parts = pytree.tree_leaves([value.func, value.args, value.keywords])
        return any(_is_the_programs(each, holder) for each in parts)
    if isinstance(value, MethodType | BuiltinMethodType):
        return not (value.__self__ is holder or isinstance(value.__self__, ModuleType | NoneType))
    if isinstance(value, torch.nn.Module) and any(
        each.requires_grad for each in value.parameters()
    ):
        return True
    foreign = isinstance(value, FunctionType)
    return foreign and (value.__module__ or "").partition(".")[0] not in _LIBRARIES


def groups_of(
    optimizer: torch.optim.Optimizer, settings: Sequence[dict[str, Any]] | None = None
) -> list[dict[str, Any]]:
    """Its groups with no parameters and a fixed rate, and with other `settings` if given."""
    groups = []
    # Groups may have been added since the settings were recorded.
    for own, chosen in zip(optimizer.param_groups, settings or itertools.repeat({}), strict=False):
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
    wraps = len(layers(optimizer)) > 1
    trial = copy_with(optimizer, [] if wraps else groups, {})
    for group in groups if wraps else ():  # A wrapper may make its state as it is given them.
        trial.add_param_group(group)
    for layer in layers(trial):
        if isinstance(layer, torch.optim.Adagrad):  # In PyTorch 2.10 only `__init__` makes it.
            first = layer.defaults["initial_accumulator_value"]
            made = torch.optim.Adagrad(list(map(dict, groups)), initial_accumulator_value=first)
            layer.state.update(made.state)
    return trial


def twin_of(
    optimizer: torch.optim.Optimizer, share_state: bool
) -> tuple[torch.optim.Optimizer, dict[torch.Tensor, torch.Tensor]]:
    """The optimizer as it is, on a copy of each parameter. Also gives those copies."""
    twins: dict[torch.Tensor, torch.Tensor] = {}
    for param in stepping.params_of(optimizer):
        twins[param] = twin = parameter(param.detach().clone(), like=param)
        vars(twin.requires_grad_(param.requires_grad)).update(vars(param))
    replaced = {id(param): twin for param, twin in twins.items()}
    trial = copy_with(optimizer, copy.deepcopy(optimizer.param_groups, replaced), replaced)
    for ours, theirs in zip(layers(trial), layers(optimizer), strict=True):
        for key, state in list(theirs.state.items()):
            taken = copy.copy(state) if share_state else copy.deepcopy(state, replaced)
            ours.state[twins.get(key, key)] = taken
    return trial, twins


def parameter(values: torch.Tensor, like: torch.Tensor) -> torch.Tensor:
    """One that takes gradients of the dtype that `like` does."""
    param = torch.nn.Parameter(values, requires_grad=values.is_floating_point())
    if (dtype := stepping.gradient_dtype(like)) is not like.dtype:
        param.grad_dtype = dtype
    return param


def give_gradient(param: torch.Tensor, values: torch.Tensor) -> None:
    param.grad = torch.empty_like(param, dtype=stepping.gradient_dtype(param)).copy_(values)


def copy_with(
    optimizer: torch.optim.Optimizer, groups: list[dict[str, Any]], replaced: dict[int, Any]
) -> torch.optim.Optimizer:
    """The optimizer with no state, and with what `replaced` has for the objects of those ids."""
    replaced[id(optimizer.param_groups)] = groups
    for layer in reversed(layers(optimizer)):
        replaced.setdefault(id(layer.state), defaultdict(dict))
        trial: torch.optim.Optimizer = object.__new__(type(layer))
        replaced[id(layer)] = trial
        for key, value in vars(layer).items():
            if key in hook_names(layer):
                vars(trial)[key] = OrderedDict()
            elif key not in PATCHED:
                vars(trial)[key] = copy.deepcopy(value, replaced)
    return trial


def hook_names(optimizer: torch.optim.Optimizer) -> list[str]:
    return [k for k in vars(optimizer) if k.startswith("_optimizer_") and k.endswith("_hooks")]
