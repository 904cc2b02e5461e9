"""Lets Adam step a rank's own rows as plain tensors. See journal/pinned-ring.md.

DTensor takes 10 ms to dispatch a 7B model's step. Plain PyTorch hides that behind the backward
pass, but `commit` first waits for the gradient's norm, so the GPU would idle.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim import Adam, AdamW, Optimizer

from swarmfill.torch.state.sharding import is_sharded
from swarmfill.torch.state.tensors import PLAIN


@contextlib.contextmanager
def on_own_rows(optimizer: Optimizer) -> Iterator[None]:
    """Spans a step. Adam treats each value by itself, so the bits and its state are the same."""
    is_compiled = hasattr(optimizer.step, "_torchdynamo_orig_callable")
    if type(optimizer) not in (Adam, AdamW) or is_compiled or "_init_group" in vars(optimizer):
        yield
        return
    gather = optimizer._init_group  # type: ignore[attr-defined]

    def gather_rows(group: dict[str, Any], *lists: list[Any]) -> Any:
        found = gather(group, *lists)
        alike = [each for each in lists[:-1] if each]  # The last has the counts of steps.
        if _are_placed_alike(alike):
            torch.autograd.graph.increment_version(alike[0])
            for tensors in alike:
                tensors[:] = [each._local_tensor for each in tensors]
        return found

    vars(optimizer)["_init_group"] = gather_rows
    try:
        yield
    finally:
        del vars(optimizer)["_init_group"]


def _are_placed_alike(lists: list[list[Any]]) -> bool:
    """Whether all are DTensors around plain tensors, and each list is placed as the first is."""
    if not (lists and is_sharded(lists[0][0])):
        return False
    if len({type(each) for tensors in lists for each in tensors}) > 1:
        return False
    placements = [[each._spec.placements for each in tensors] for tensors in lists]
    is_plain = all(type(each._local_tensor) in PLAIN for each in lists[0])
    return is_plain and all(each == placements[0] for each in placements)
