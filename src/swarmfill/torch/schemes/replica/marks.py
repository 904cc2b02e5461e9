"""Enough to notice, cheaply, the usual ways in which a loop changes replicated state."""

from __future__ import annotations

from collections.abc import Mapping

import torch
from torch.nn import Module
from torch.nn.utils.parametrize import ParametrizationList
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler


class Marks:
    def __init__(
        self,
        tensors: Mapping[str, torch.Tensor],
        optimizers: Mapping[str, Optimizer],
        schedulers: Mapping[str, LRScheduler],
    ) -> None:
        self._tensors = tensors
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

    def excuse_parametrization(self, module: Module, param: torch.Tensor) -> None:
        """Called as any module registers a parameter. PEFT parametrizes in each forward pass.

        A parametrization sets its tensor to the result of `right_inverse`. Without that method it
        sets the tensor to itself, which raises the version by one and changes no value. Under
        PyTorch's flag for swapping, it leaves the version alone.
        """
        if torch.__future__.get_swap_module_params_on_conversion():
            return
        if isinstance(module, ParametrizationList) and not any(
            hasattr(each, "right_inverse") for each in module
        ):
            for at, tensor in enumerate(self._tensors.values()):
                if tensor is param:
                    self._versions[at] += 2

    def changed_since(self, old: Marks) -> str | None:
        """The name of the first thing that has changed, or None."""
        if self._versions != old._versions:
            pairs = zip(self._tensors, self._versions, old._versions, strict=True)
            return next(name for name, version, before in pairs if version != before)
        for name, value in self._values.items():
            if name not in old._values or not (
                value is old._values[name] or value == old._values[name]
            ):
                return name
        return None
