"""Builds a model without its weights, but with every table that its program computes.

Under `torch.device("meta")` those are lost too. Nobody could then tell that a rotary base is new,
and any joiner may turn out to be the founder after a handover. See journal/values-on-meta.md.
"""

from __future__ import annotations

import contextlib
import threading
import weakref
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.multiprocessing.reductions import StorageWeakRef
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.overrides import TorchFunctionMode
from torch.utils import _pytree as pytree

from swarmfill.torch import memory
from swarmfill.torch.state.tensors import PLAIN

_DRAWS = torch.rand, torch.randn, torch.randint, torch.randperm
_SETTERS = "__set__", "__setitem__"
_thread = threading.local()


@contextlib.contextmanager
def without_weights() -> Iterator[None]:
    """The parameters that this thread gives to modules meanwhile are on the meta device."""
    before, _thread.is_building = getattr(_thread, "is_building", False), True
    try:
        with (spreading := _Spreading()):
            yield
        spreading.blank_the_unknown()
    finally:
        _thread.is_building = before


class _Spreading(TorchFunctionMode):
    """What is computed from a weight has no values either.

    Nor has a draw from the global generator, which the founder's weights had moved on. Such a
    tensor keeps its memory until the block ends, since an initializer may read what it drew.
    """

    def __init__(self) -> None:
        self._unknown: set[StorageWeakRef] = set()
        self._made = weakref.WeakValueDictionary[int, torch.Tensor]()

    def __torch_function__(
        self,
        func: Callable[..., Any],
        types: object,
        args: Sequence[Any] = (),
        kwargs: Mapping[str, Any] | None = None,
    ) -> Any:
        result = self._call(func, args, kwargs or {})
        for each in _tensors_in(result):
            if not (each.is_meta or isinstance(each, torch.nn.Parameter)):
                self._made[id(each)] = each
        return result

    def blank_the_unknown(self) -> None:
        found = [each for each in self._made.values() if self._unknown & _memory_of(each)]
        self._made.clear()  # PyTorch swaps no tensor that has a weak reference, or a view.
        for each in sorted(found, key=lambda each: each._base is None):
            _blank(each)

    def _call(
        self, func: Callable[..., Any], args: Sequence[Any], kwargs: Mapping[str, Any]
    ) -> Any:
        if func in _DRAWS and all(kwargs.get(x) is None for x in ("generator", "out", "device")):
            return func(*args, **{**kwargs, "device": "meta"})
        if func is torch.zeros and kwargs.keys() <= {"dtype"}:  # Most are about to be weights.
            form = func(*args, **kwargs, device="meta")
            return memory.zeros(form.shape, form.dtype, torch.get_default_device())
        tensors = _tensors_in((args, kwargs))
        if tensors and tensors[0].is_meta and func.__name__.endswith(("normal_", "uniform_")):
            return tensors[0]  # On `meta`, PyTorch takes a millisecond to do nothing.
        written = kwargs.get("out", tensors[0] if tensors and _writes(func) else None)
        if not any(each.is_meta for each in tensors):
            before, given = torch.get_rng_state(), _memory_of(tensors)
            result = func(*args, **kwargs)
            is_draw = not torch.equal(before, torch.get_rng_state())  # However it is named.
            if is_draw or self._unknown & given:
                self._unknown |= _memory_of(written) | (_memory_of(result) - given)
            return result
        if func.__name__.endswith("_as") and not tensors[0].is_meta:  # It takes only a form.
            own, other = tensors
            return func(own, own.new_empty((), dtype=other.dtype).expand(other.shape))
        if unknown := _memory_of(written):
            self._unknown |= unknown
            return None if func.__name__ in _SETTERS else written
        args, kwargs = pytree.tree_map_only(torch.Tensor, _on_meta, (args, kwargs))
        return func(*args, **kwargs)


def _tensors_in(tree: object) -> list[torch.Tensor]:
    return [each for each in pytree.tree_leaves(tree) if torch.is_tensor(each)]


def _memory_of(tree: object) -> set[StorageWeakRef]:
    real = [each for each in _tensors_in(tree) if not each.is_meta]
    plain = [each for each in real if type(each) in PLAIN and each.layout is torch.strided]
    storages = (each.untyped_storage() for each in plain)
    return {StorageWeakRef(each) for each in storages}  # type: ignore[no-untyped-call]


def _on_meta(tensor: torch.Tensor) -> torch.Tensor:
    return tensor if tensor.is_meta else tensor.to("meta")


def _writes(func: Callable[..., Any]) -> bool:
    name = func.__name__
    return name in _SETTERS or (name.endswith("_") and not name.endswith("__"))


def _blank(tensor: torch.Tensor) -> None:
    """It stays the same object, since the program may put it in several places."""
    blank = torch.empty_like(tensor, device="meta")
    if isinstance(tensor, torch.nn.Parameter):
        blank = torch.nn.Parameter(blank, requires_grad=False)
    vars(blank.requires_grad_(tensor.requires_grad)).update(vars(tensor))
    torch.utils.swap_tensors(tensor, blank)  # type: ignore[no-untyped-call]


def _on_registration(module: torch.nn.Module, name: str, param: torch.nn.Parameter) -> None:
    is_plain = type(param) is torch.nn.Parameter and param.layout is torch.strided
    if getattr(_thread, "is_building", False) and is_plain and not param.is_meta:
        with contextlib.suppress(RuntimeError):  # One that is in use keeps its memory.
            _blank(param)


# It stays, since a change to PyTorch's table of hooks fails any thread that is building a model.
register_module_parameter_registration_hook(_on_registration)
