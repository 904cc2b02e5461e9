"""Builds a model without its weights, but with every table that its program computes.

Under `torch.device("meta")` those are lost too. Nobody could then tell that a rotary base is new,
and any joiner may turn out to be the founder after a handover. See journal/values-on-meta.md.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.overrides import TorchFunctionMode
from torch.utils import _pytree as pytree

from swarmfill.torch import memory

_DRAWS = torch.rand, torch.randn, torch.randint, torch.randperm
_thread = threading.local()


@contextlib.contextmanager
def without_weights() -> Iterator[None]:
    """The parameters that this thread gives to modules meanwhile are on the meta device."""
    before, _thread.is_building = getattr(_thread, "is_building", False), True
    try:
        with _Spreading():
            yield
    finally:
        _thread.is_building = before


class _Spreading(TorchFunctionMode):
    """What is computed from a weight has no values either.

    Nor has a draw from the global generator, which the founder's weights had moved on.
    """

    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: object,
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
    ) -> Any:
        kwargs = kwargs or {}
        if func in _DRAWS and all(kwargs.get(x) is None for x in ("generator", "out", "device")):
            return func(*args, **{**kwargs, "device": "meta"})
        if func is torch.zeros and kwargs.keys() <= {"dtype"}:  # Most are about to be weights.
            form = func(*args, **kwargs, device="meta")
            return memory.zeros(form.shape, form.dtype, torch.get_default_device())
        tensors = [each for each in pytree.tree_leaves((args, kwargs)) if torch.is_tensor(each)]
        if tensors and tensors[0].is_meta and func.__name__.endswith(("normal_", "uniform_")):
            return tensors[0]  # On `meta`, PyTorch takes a millisecond to do nothing.
        written = kwargs.get("out", tensors[0] if tensors and _writes(func) else None)
        if len({each.is_meta for each in tensors}) < 2:
            is_chosen = func in _DRAWS or (tensors and tensors[0].is_meta)
            return (
                func(*args, **kwargs) if is_chosen else _unless_drawn(func, args, kwargs, written)
            )
        if func.__name__.endswith("_as") and not tensors[0].is_meta:  # It takes only a form.
            own, other = tensors
            return func(own, own.new_empty((), dtype=other.dtype).expand(other.shape))
        if torch.is_tensor(written) and not written.is_meta:
            _blank(written)
        args, kwargs = pytree.tree_map_only(torch.Tensor, lambda t: t.to("meta"), (args, kwargs))
        return func(*args, **kwargs or {})


def _unless_drawn(
    func: Callable[..., Any], args: Sequence[Any], kwargs: Mapping[str, Any], written: object
) -> Any:
    """Its result has no values if it has moved the global generator on, however it is named."""
    before = torch.get_rng_state()
    result = func(*args, **kwargs)
    if torch.equal(before, torch.get_rng_state()):
        return result
    if isinstance(
        written := written if written is not None else kwargs.get("tensor"), torch.Tensor
    ):
        _blank(written)
        return result
    return pytree.tree_map_only(torch.Tensor, lambda each: each.to("meta"), result)


def _writes(func: Callable[..., Any]) -> bool:
    name = func.__name__
    return name in ("__set__", "__setitem__") or (name.endswith("_") and not name.endswith("__"))


def _blank(tensor: torch.Tensor) -> None:
    """It stays the same object, since the program may put it in several places."""
    base = tensor._base
    if base is not None and base.numel() != tensor.numel():
        raise RuntimeError(
            "Within building(), a part of a tensor cannot take the values of a weight or of a "
            "random draw. Build this model outside that block."
        )
    blank = torch.empty_like(tensor, device="meta")
    if isinstance(tensor, torch.nn.Parameter):
        blank = torch.nn.Parameter(blank, requires_grad=False)
    vars(blank.requires_grad_(tensor.requires_grad)).update(vars(tensor))
    torch.utils.swap_tensors(tensor, blank)  # type: ignore[no-untyped-call]
    del blank  # It is the view now.
    if base is not None:
        _blank(base)


def _on_registration(module: torch.nn.Module, name: str, param: torch.nn.Parameter) -> None:
    is_plain = type(param) is torch.nn.Parameter and param.layout is torch.strided
    if getattr(_thread, "is_building", False) and is_plain and not param.is_meta:
        with contextlib.suppress(RuntimeError):  # One that is in use keeps its memory.
            _blank(param)


# It stays, since a change to PyTorch's table of hooks fails any thread that is building a model.
register_module_parameter_registration_hook(_on_registration)
