"""Optimizers and schedulers that hold another."""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Sequence
from typing import Any

from torch.optim import Optimizer

_TOOLS = ("accelerate", "lightning", "lightning_fabric", "pytorch_lightning")
"""Their wrappers only decide when to step, and `commit` does that here."""


def bare(optimizer: Any, scheduler: Any, scaler: Any) -> tuple[Any, Any, Any]:
    """What does the work behind each object or list. A prepared optimizer brings its scaler."""
    for each in optimizer if isinstance(optimizer, Sequence) else [optimizer]:
        if scaler is None and _is_a_tools(each):
            scaler = getattr(each, "scaler", None)
    return _bare(optimizer, "optimizer"), _bare(scheduler, "scheduler"), scaler


def layers(optimizer: Any) -> list[Any]:
    """The optimizer, and then those within it that step the same parameters."""
    inner = (
        each
        for each in vars(optimizer).values()
        if hasattr(each, "step") and getattr(each, "param_groups", None) is optimizer.param_groups
    )
    return [optimizer, *(layer for each in inner for layer in layers(each))]


def within(optimizer: Any) -> list[Any]:
    """Its `layers`, and any optimizers among which it divides its parameters."""
    found = layers(optimizer)
    for holder in found:  # It grows meanwhile.
        for value in vars(holder).values():
            held = value if isinstance(value, list | tuple) else [value]
            found += [each for each in held if isinstance(each, Optimizer) and each not in found]
    return found


def hook_names(optimizer: Optimizer) -> list[str]:
    """The attributes in which PyTorch keeps its hooks."""
    return [k for k in vars(optimizer) if k.startswith("_optimizer_") and k.endswith("_hooks")]


class Adapted(Optimizer):
    """Gives the base class and its hooks to a wrapper that lacks them, as `schedulefree`'s does."""

    def __init__(self, wrapper: Any) -> None:
        self.wrapper, self.defaults = wrapper, {}
        self._optimizer_step_pre_hooks = OrderedDict()
        self._optimizer_step_post_hooks = OrderedDict()
        self._patch_step_function()

    @property
    def param_groups(self) -> Any:  # type: ignore[override]
        return self.wrapper.param_groups

    @property
    def state(self) -> Any:  # type: ignore[override]
        return self.wrapper.state

    def step(self) -> None:  # type: ignore[override]
        self.wrapper.step()

    def zero_grad(self, set_to_none: bool = True) -> None:
        self.wrapper.zero_grad()

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        self.wrapper.add_param_group(param_group)

    def state_dict(self) -> Any:
        return self.wrapper.state_dict()

    def load_state_dict(self, state_dict: Any) -> None:
        self.wrapper.load_state_dict(state_dict)


def _bare(given: Any, inner: str) -> Any:
    if isinstance(given, Sequence):
        return [_bare(each, inner) for each in given]
    while _is_a_tools(given) and hasattr(given, inner):
        given = getattr(given, inner)
    wraps = hasattr(given, "param_groups") and len(layers(given)) > 1
    return Adapted(given) if wraps and not isinstance(given, Optimizer) else given


def _is_a_tools(given: Any) -> bool:
    return any(kind.__module__.partition(".")[0] in _TOOLS for kind in type(given).__mro__)
