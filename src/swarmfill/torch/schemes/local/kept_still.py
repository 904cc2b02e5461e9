"""Mutes a step for an optimizer that may not pass over a parameter with no gradient."""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping, MutableMapping, Sequence
from typing import Any

import torch
from torch.optim import Optimizer
from torch.utils import _pytree as pytree

from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import within
from swarmfill.torch.schemes.local.known_optimizers import passes_over
from swarmfill.torch.state.sharding import local, region_of

_Undo = Callable[[], None]


@contextlib.contextmanager
def kept_still(
    optimizers: Sequence[Optimizer],
    params: Iterable[torch.Tensor],
    spans: Sequence[Sequence[int]],
    gradients: Mapping[int, torch.Tensor | None],
) -> Iterator[None]:
    """Spans a step after `mute_gradients`. Such optimizers get back the `gradients`, as zeros.

    A momentum or a decay would still move those ranges, so they are put back, with their state.
    """
    tables: dict[int, list[Any]] = {}
    for optimizer in optimizers:
        layers = within(optimizer)
        if not all(passes_over(each) for each in layers if len(within(each)) == 1):
            states = list({id(each.state): each.state for each in layers}.values())
            tables |= dict.fromkeys(map(id, stepping.params_of(optimizer)), states)
    undos, begins = list[_Undo](), 0
    for param in params if tables else ():
        gradient = gradients[id(param)]
        for start, end in spans if id(param) in tables else ():
            if gradient is not None and start < begins + param.numel() and begins < end:
                own = region_of(param).own(start - begins, end - begins)
                undos += _kept(param, gradient, own, tables[id(param)])
        begins += param.numel()
    yield
    for undo in undos:
        undo()


def _kept(
    param: torch.Tensor, gradient: torch.Tensor, own: slice, tables: list[Any]
) -> list[_Undo]:
    if param.grad is None:
        param.grad = gradient.detach().zero_()
        return [_kept_values(param), *(_kept_state(table, param) for table in tables)]
    alike = (x for table in tables for x in _tensors_in(table.get(param)) if x.shape == param.shape)
    return [_kept_values(each, own) for each in (param, *alike)]


def _kept_values(tensor: torch.Tensor, own: slice = slice(None)) -> _Undo:
    def undo() -> None:
        values = (rows := local(tensor)).reshape(-1)
        values[own] = before
        if not rows.is_contiguous():
            rows.copy_(values.view(rows.shape))

    before = local(tensor).reshape(-1)[own].clone()
    return undo


def _kept_state(table: MutableMapping[Any, Any], param: torch.Tensor) -> _Undo:
    """A new state of zeros stays, since an optimizer may make one only in its first step."""

    def undo() -> None:
        for each in undos:
            each()
        if before or any(map(_is_used, pytree.tree_leaves(table.get(param)))):
            table[param] = before

    before = pytree.tree_map(lambda leaf: leaf, table.get(param, {}))
    undos = list(map(_kept_values, _tensors_in(before)))
    return undo


def _tensors_in(state: Any) -> list[torch.Tensor]:
    return [x for x in pytree.tree_leaves(state) if torch.is_tensor(x) and not x.is_sparse]


def _is_used(leaf: Any) -> bool:
    return bool(local(leaf).any() if torch.is_tensor(leaf) else leaf)
