"""Objects whose state dict alone would not replicate them."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import torch
from torch.nn.modules.batchnorm import _NormBase
from torch.optim.lr_scheduler import LambdaLR, MultiplicativeLR

from swarmfill.errors import UnsupportedValue
from swarmfill.torch.state.components import Component, OptimizerComponent, Stateful
from swarmfill.torch.state.names import CHECKPOINTED, plain
from swarmfill.torch.state.weights import Weights

LAMBDAS = LambdaLR, MultiplicativeLR


def component_of(
    name: str, target: Stateful, weights: Weights, params: Mapping[str, torch.Tensor]
) -> Component:
    if isinstance(target, torch.optim.Optimizer):
        return OptimizerComponent(name, target, params)
    if isinstance(target, torch.nn.Module):
        return ModuleComponent(name, target, weights)
    if isinstance(target, LAMBDAS):
        return LambdasComponent(name, target)
    return Component(name, target)


class ModuleComponent(Component):
    """A further module, such as an average of the model or a teacher.

    Its running statistics, and its copies of the model's buffers, come from each worker's own
    batches. They are seeded, and constants hold their places among the replicated tensors, where
    older checkpoints have the values.
    """

    target: torch.nn.Module

    def __init__(self, name: str, target: torch.nn.Module, weights: Weights) -> None:
        super().__init__(name, target)
        of_model = tuple(spec.name.removeprefix("model") for spec in weights.seeded_specs())
        saved = target.state_dict().keys()
        self._slots = {
            path: (module, key)
            for prefix, module in target.named_modules(remove_duplicate=False)
            for name, _ in module.named_buffers(prefix, recurse=False)
            for path, key in [(plain(name, (CHECKPOINTED,)), name.rpartition(".")[2])]
            if path in saved
            and (isinstance(module, _NormBase) or f".{plain(path)}".endswith(of_model))
        }
        self._constants = {path: each.detach().clone() for path, each in self.statistics().items()}

    def read(self) -> Any:
        state_dict = self.target.state_dict()
        state_dict.update(self._constants)
        return state_dict

    def statistics(self) -> dict[str, torch.Tensor]:
        return {path: getattr(module, key) for path, (module, key) in self._slots.items()}


class LambdasComponent(Component):
    """A state dict holds no functions, so that of a later group must be one that all began with."""

    target: LambdaLR | MultiplicativeLR

    def __init__(self, name: str, target: LambdaLR | MultiplicativeLR) -> None:
        super().__init__(name, target)
        self._first = list(target.lr_lambdas)

    def read(self) -> Any:
        state_dict = self.target.state_dict()
        if added := self.target.lr_lambdas[len(self._first) :]:
            if not all(function in self._first for function in added):
                raise UnsupportedValue(
                    self.name,
                    "it was given a new function for an added group, which no joiner could make. "
                    "Give the optimizer and the scheduler that group from the start, frozen",
                )
            state_dict["added_lambdas"] = list(map(self._first.index, added))
        return state_dict

    def load(self, theirs: Any, loaded: Mapping[str, torch.Tensor]) -> None:
        own = dict(theirs)
        self.target.lr_lambdas = self._first + [
            self._first[i] for i in own.pop("added_lambdas", ())
        ]
        self.target.load_state_dict(own)
