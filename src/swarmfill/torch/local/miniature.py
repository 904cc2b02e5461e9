"""A tiny copy of an optimizer that holds the model, its parameters or tensors like them."""

from __future__ import annotations

import copy
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch.nn import Module, Parameter
from torch.optim import Optimizer
from torch.utils import _pytree as pytree

from swarmfill.torch import stepping, trial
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


def miniature_of(
    optimizer: Optimizer,
    groups: list[dict[str, Any]],
    values: Callable[[torch.Tensor], torch.Tensor],
) -> Optimizer:
    """It has no state, and `values` in the place of each parameter and each tensor beside them.

    A module's stand-in has only its parameters and children. A copy could call on other ranks.
    """
    params, held = stepping.params_of(optimizer), [each for _, each in aside(optimizer)]
    modules = [module for each in held if isinstance(each, Module) for module in each.modules()]
    owned = [param for module in modules for param in module.parameters(recurse=False)]
    replaced: dict[int, Any] = {id(each.state): defaultdict(dict) for each in within(optimizer)}
    shapes = {param.shape for param in params}
    for each in (*params, *owned, *held):
        if isinstance(each, Parameter):
            param = trial.parameter(values(each), each)
            replaced[id(each)] = param.requires_grad_(each.requires_grad)
        elif torch.is_tensor(each) and (each.numel() > 1 or each.shape in shapes):
            replaced[id(each)] = values(each)
    replaced |= {id(module): Module() for module in modules}
    for module in modules:
        for name, each in (*module.named_parameters(recurse=False), *module.named_children()):
            setattr(replaced[id(module)], name, replaced[id(each)])
    for group, real in zip(groups, optimizer.param_groups, strict=True):
        group["params"] = copy.deepcopy(real["params"], replaced)
    return trial.copy_with(optimizer, groups, replaced)
