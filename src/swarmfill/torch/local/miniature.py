"""A tiny copy of an optimizer that holds the model, its parameters or tensors like them."""

from __future__ import annotations

import contextlib
import copy
from collections import defaultdict
from collections.abc import Callable, Iterator
from types import FunctionType
from typing import Any

import torch
from torch.nn import Module, ModuleDict, ModuleList, Parameter, Sequential
from torch.optim import Optimizer
from torch.utils import _pytree as pytree

from swarmfill.torch import stepping, trial
from swarmfill.torch.ranks.sharding import local
from swarmfill.torch.wrappers import layers, within


def aside(optimizer: Optimizer) -> Iterator[tuple[str, Any]]:
    """What it holds outside its state and its groups, with the attribute's name."""
    for layer in layers(optimizer):
        for name, value in vars(layer).items():
            if value is not layer.state and value is not layer.param_groups:
                yield from ((name, leaf) for leaf in pytree.tree_leaves(value))


def holds_the_model(optimizer: Optimizer) -> bool:
    known, kinds = set(map(id, layers(optimizer))), (Module, Parameter, Optimizer)
    return any(isinstance(each, kinds) and id(each) not in known for _, each in aside(optimizer))


@contextlib.contextmanager
def weights_put_back(optimizer: Optimizer) -> Iterator[None]:
    """A trial shares the optimizer's functions, and one of them may write to the real weights."""
    left_out = {*trial.PATCHED, *trial.hook_names(optimizer)}
    calls = not stepping.is_ours(optimizer) and any(
        isinstance(each, FunctionType) for name, each in aside(optimizer) if name not in left_out
    )
    weights = map(local, stepping.params_of(optimizer) if calls else [])
    dense = (each for each in weights if each.layout is torch.strided and not each.is_meta)
    kept = [(each, each.to("cpu", copy=True)) for each in dense]
    try:
        yield
    finally:
        for each, values in kept:
            if not torch.equal(each.cpu(), values):
                each.copy_(values)


def miniature_of(
    optimizer: Optimizer,
    groups: list[dict[str, Any]],
    values: Callable[[torch.Tensor], torch.Tensor],
) -> Optimizer:
    """It has no state, and `values` in the place of each parameter and each tensor beside them.

    A module's stand-in has only its tensors and children. A copy could call on other ranks.
    """
    params, held = stepping.params_of(optimizer), [each for _, each in aside(optimizer)]
    modules = [module for each in held if isinstance(each, Module) for module in each.modules()]
    owned = [param for module in modules for param in module.parameters(recurse=False)]
    replaced: dict[int, Any] = {id(each.state): defaultdict(dict) for each in within(optimizer)}
    shapes = {param.shape for param in params}
    buffers = [each for module in modules for each in module.buffers(recurse=False)]
    for each in (*params, *owned, *buffers, *held):
        if isinstance(each, Parameter):
            param = trial.parameter(values(each), each)
            replaced[id(each)] = param.requires_grad_(each.requires_grad)
        elif torch.is_tensor(each) and (each.numel() > 1 or each.shape in shapes):
            replaced[id(each)] = values(each)
    replaced |= {id(module): _empty_like(module) for module in modules}
    for module in modules:
        for name, each in module.named_buffers(recurse=False):
            saved = name not in module._non_persistent_buffers_set
            replaced[id(module)].register_buffer(name, copy.deepcopy(each, replaced), saved)
        for name, each in (*module.named_parameters(recurse=False), *module.named_children()):
            setattr(replaced[id(module)], name, replaced[id(each)])
    for group, real in zip(groups, optimizer.param_groups, strict=True):
        group["params"] = copy.deepcopy(real["params"], replaced)
    return trial.copy_with(optimizer, groups, replaced)


def _empty_like(module: Module) -> Module:
    kinds = (Sequential, ModuleList, ModuleDict, Module)
    return next(kind for kind in kinds if isinstance(module, kind))()
