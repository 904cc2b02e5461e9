"""Weights inside a tensor subclass that only changes how they are used, as in float8 training."""

from __future__ import annotations

from typing import Any

import torch

from swarmfill.torch.state.tensors import PLAIN

_CACHES = ("_precomputed_scale",)
"""What torchao works out from the weights, and does again whenever it finds None."""
_attributes: dict[type, str | None] = {}
"""By type, since asking one of torchao's waits for its GPU."""


def unwrapped(tensor: Any) -> torch.Tensor:
    """The one plain tensor that a subclass declares, if it has the same form. Else the tensor."""
    if (kind := type(tensor)) not in PLAIN:
        if kind not in _attributes:
            _attributes[kind] = _attribute_of(tensor)
        inner = getattr(tensor, _attributes[kind] or "", None)
        if type(inner) in PLAIN and _form(inner) == _form(tensor):
            tensor = inner
    found: torch.Tensor = tensor
    return found


def wrapped_like(tensor: Any, plain: torch.Tensor) -> torch.Tensor:
    """Undoes `unwrapped(tensor)`, around other memory."""
    if type(tensor) in PLAIN:
        return plain
    inner, context = {_attributes[type(tensor)]: plain}, tensor.__tensor_flatten__()[1]
    found: torch.Tensor = tensor.__tensor_unflatten__(inner, context, plain.shape, plain.stride())
    return found


def drop_caches(tensor: Any) -> None:
    """After a write to the plain tensor within."""
    for name in _CACHES if type(tensor) not in PLAIN else ():
        if getattr(tensor, name, None) is not None:
            setattr(tensor, name, None)


def _attribute_of(tensor: Any) -> str | None:
    is_wrapper = hasattr(tensor, "__tensor_flatten__") and not hasattr(tensor, "placements")
    names = [n for n in tensor.__tensor_flatten__()[0] if n not in _CACHES] if is_wrapper else []
    return names[0] if len(names) == 1 else None


def _form(tensor: Any) -> object:
    return tensor.shape, tensor.dtype
