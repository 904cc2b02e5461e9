"""Steps an optimizer on the group's mean gradient, which is dense, alike on every worker."""

from __future__ import annotations

import math
from collections import deque
from typing import NoReturn

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, OneCycleLR, ReduceLROnPlateau

from swarmfill.errors import NotReproducible
from swarmfill.torch.compat.wrappers import layers
from swarmfill.torch.data.reading import seeded


def step(optimizer: Optimizer, seed: int) -> None:
    """A third party's may draw random numbers, for a mask or for rounding. They follow `seed`."""
    if is_ours(optimizer):
        optimizer.step()
    else:
        with seeded(seed, {param.device for param in params_of(optimizer)}):
            optimizer.step()
        copy_kept_gradients(optimizer)


def copy_kept_gradients(optimizer: Optimizer) -> None:
    """Under PyTorch it may keep a gradient itself, but here the next is written over the last."""
    grads = (param.grad for param in params_of(optimizer))
    shared = {_memory_of(each) for each in grads if each is not None} - {0}

    def own(value: torch.Tensor) -> torch.Tensor:
        return value.clone() if _memory_of(value) in shared else value

    for state in (each for layer in layers(optimizer) for each in layer.state.values()):
        for key, value in state.items() if isinstance(state, dict) else ():
            if torch.is_tensor(value):
                state[key] = own(value)
            elif isinstance(value, list | deque):
                for at, each in enumerate(list(value)):
                    value[at] = own(each) if torch.is_tensor(each) else each


def _memory_of(tensor: torch.Tensor) -> int:
    plain = type(tensor) is torch.Tensor and tensor.layout is torch.strided
    return tensor.untyped_storage().data_ptr() if plain else 0


def step_scheduler(scheduler: LRScheduler, loss: float) -> None:
    """A schedule that has run out holds its last rate, since any fault makes a run longer."""
    if optimizer := getattr(scheduler, "optimizer", None):
        # It would warn of the wrong order after a skipped step, or if it was made for a wrapper.
        optimizer._opt_called = True
    groups = optimizer.param_groups if optimizer else []
    rates = [group.get("lr") for group in groups]
    rates = [rate.clone() if torch.is_tensor(rate) else rate for rate in rates]
    cycles = (each for each in phases(scheduler) if isinstance(each, OneCycleLR))
    overruns = {each: max(each.last_epoch + 2 - each.total_steps, 0) for each in cycles}
    for cycle, steps in overruns.items():
        cycle.last_epoch -= steps
    if not isinstance(scheduler, ReduceLROnPlateau):
        scheduler.step()
    elif not math.isnan(loss):  # Nobody gave one, which is no sign of a plateau.
        scheduler.step(loss)
    for cycle, steps in overruns.items():
        cycle.last_epoch += steps
    for group, rate in zip(groups, rates, strict=True):
        if isinstance(rate, int | float) and group["lr"] < 0 <= rate:  # A line goes on through 0.
            group["lr"] = rate
        elif torch.is_tensor(rate) and torch.is_tensor(new := group["lr"]):
            with torch.no_grad():  # In place, and with no wait for its device.
                new.copy_(torch.where((new < 0) & (rate >= 0), rate, new))


def phases(scheduler: LRScheduler) -> list[LRScheduler]:
    """The scheduler, and all those within it."""
    inner = getattr(scheduler, "_schedulers", ())
    return [scheduler, *(phase for each in inner for phase in phases(each))]


def refuse_own_step() -> NoReturn:
    raise NotReproducible(
        "The optimizer was stepped outside commit(), which steps it itself. Nothing has changed. "
        "Take optimizer.step() out of the loop."
    )


def params_of(optimizer: Optimizer) -> list[torch.Tensor]:
    return [param for group in optimizer.param_groups for param in group["params"]]


def is_sparse(optimizer: Optimizer) -> bool:
    """Whether it moves only the rows that were looked up."""
    return any(isinstance(each, torch.optim.SparseAdam) for each in layers(optimizer))


def is_ours(optimizer: Optimizer) -> bool:
    """PyTorch's or Swarmfill's."""
    packages = ("torch.optim.", "swarmfill.")
    return all(f"{type(each).__module__}.".startswith(packages) for each in layers(optimizer))


def gradient_dtype(param: torch.Tensor) -> torch.dtype:
    """PyTorch has had `grad_dtype` since 2.10."""
    return getattr(param, "grad_dtype", None) or param.dtype


def parameter(values: torch.Tensor, like: torch.Tensor) -> torch.Tensor:
    """One that takes gradients of the dtype that `like` does."""
    param = torch.nn.Parameter(values, requires_grad=values.is_floating_point())
    if (dtype := gradient_dtype(like)) is not like.dtype:
        param.grad_dtype = dtype
    return param
