"""Enough to notice, cheaply, the usual ways in which a loop changes replicated state."""

from __future__ import annotations

import copy
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from torch.utils import _pytree as pytree

from swarmfill.torch.components import Stateful


class Marks:
    def __init__(
        self,
        tensors: Mapping[str, torch.Tensor],
        optimizers: Mapping[str, Optimizer],
        schedulers: Mapping[str, LRScheduler],
    ) -> None:
        self._names = tensors.keys()
        self._versions = [2 * t._version + t.requires_grad for t in tensors.values()]
        self._values = {
            f"{name}.param_groups.{index}.{key}": value._version
            if torch.is_tensor(value)
            else value
            for name, optimizer in optimizers.items()
            for index, group in enumerate(optimizer.param_groups)
            for key, value in group.items()
        }
        self._values |= {name: getattr(s, "last_epoch", None) for name, s in schedulers.items()}

    def changed_since(self, old: Marks) -> str | None:
        """The name of the first thing that has."""
        if self._versions != old._versions:
            pairs = zip(self._names, self._versions, old._versions, strict=True)
            return next(name for name, version, before in pairs if version != before)
        for name, value in self._values.items():
            if name not in old._values or not (
                value is old._values[name] or value == old._values[name]
            ):
                return name
        return None


class Undo:
    """Takes back what a hook has done to the optimizers' groups, and to what is frozen.

    Taking back any other change would need a copy of the state at every step.
    """

    def __init__(self, tensors: Iterable[torch.Tensor], objects: Iterable[Stateful]) -> None:
        self._trained = [(tensor, tensor.requires_grad) for tensor in tensors]
        self._objects = list(objects)
        self._groups = [
            (each, [(g, {**g, "params": list(g["params"])}) for g in each.param_groups])
            for each in self._objects
            if isinstance(each, Optimizer)
        ]
        self._held: list[Any] = []
        self._before = self._leaves()

    def take_back(self) -> bool:
        """Whether the state is as it was."""
        for tensor, trained in self._trained:
            tensor.requires_grad = trained
        for optimizer, groups in self._groups:
            optimizer.param_groups[:] = [group for group, _ in groups]
            for group, settings in groups:
                group.clear()
                group.update(settings)
        return self._leaves() == self._before

    def _leaves(self) -> list[Any]:
        states = [
            [each.param_groups, list(each.state.values())]
            if isinstance(each, Optimizer)
            else each.state_dict()
            for each in self._objects
        ]
        leaves = pytree.tree_leaves([self._trained, states])
        self._held += leaves  # No later tensor can then have the address of an earlier one.
        return list(map(_mark_of, leaves))


def _mark_of(leaf: Any) -> Any:
    if torch.is_tensor(leaf):
        return object() if leaf.is_inference() else (leaf.data_ptr(), leaf._version)
    return leaf.tobytes() if isinstance(leaf, np.ndarray) else copy.copy(leaf)
