"""Finds values that are not finite, and keeps them out of what a joiner copies from this worker."""

from __future__ import annotations

import copy
from collections.abc import Callable, Collection, Iterable, Mapping
from typing import Any

import numpy as np
import torch
from torch.utils import _pytree as pytree

from swarmfill.torch.state.components import Stateful
from swarmfill.torch.state.sharding import local
from swarmfill.torch.state.weights import Weights


@torch.no_grad()
def all_finite(values: Iterable[object]) -> bool:
    """Looks at floats, arrays and tensors. As a rule it waits for a GPU only once.

    Of a sharded tensor it sees only this rank's rows.
    """
    tensors = []
    for value in values:
        if isinstance(value, float | np.floating | np.ndarray):
            array = np.asarray(value)
            if array.dtype.kind == "f" and not np.isfinite(array).all():
                return False
        if isinstance(value, torch.Tensor) and _has_nonfinite(value.dtype):
            tensors.append(_dense(value))
    # The norm of finite values can overflow, so only a finite norm settles it.
    return bool(torch.nn.utils.get_total_norm(tensors).isfinite()) or all(
        tensor.isfinite().all() for tensor in tensors
    )


@torch.no_grad()
def norm_of(tensors: Iterable[torch.Tensor]) -> torch.Tensor:
    """Of this rank's rows. It may overflow although all values are finite."""
    return torch.nn.utils.get_total_norm(list(map(_dense, tensors)))


def _has_nonfinite(dtype: torch.dtype) -> bool:
    """Packed floats of four bits have no such values, and PyTorch cannot convert them."""
    return dtype.is_floating_point and not str(dtype).startswith("torch.float4")


def _dense(tensor: torch.Tensor) -> torch.Tensor:
    dense = tensor.coalesce()._values() if tensor.is_sparse else tensor
    dense = dense if type(dense) is torch.Tensor else local(dense)
    return dense if dense.itemsize > 1 else dense.float()


class SeededGuard:
    """A bad batch's forward pass leaves NaN in BatchNorm's statistics, and no later one clears it.

    Only the spoiled values are put back. Putting back a loader's position would repeat that batch.
    """

    def __init__(
        self,
        weights: Weights,
        objects: Mapping[str, Stateful] | None = None,
        statistics: Callable[[], Mapping[str, torch.Tensor]] = dict,
    ) -> None:
        """`statistics` gives the live seeded tensors of any further modules."""
        self._weights, self._objects, self._statistics = weights, objects or {}, statistics
        self._kept = self.earlier = self.copy()
        """`earlier` has the values from before the forward passes that the last `repair` saw."""

    def keep(self) -> None:
        """Takes the present values as good."""
        self._kept = self.copy()

    def repair(self) -> list[str]:
        """Undoes what has turned non-finite since the last call, and gives its names."""
        now = self.copy()
        names: list[str] = []
        if not all_finite(pytree.tree_leaves(now)):
            kept = dict(pytree.tree_leaves_with_path(self._kept))

            def mend(path: Any, value: Any) -> Any:
                if path not in kept or not _spoiled(kept[path], value):
                    return value
                names.append(".".join(str(getattr(key, "key", key)) for key in path[1:]))
                return kept[path]

            now = pytree.tree_map_with_path(mend, now)
        self.earlier, self._kept = self._kept, now
        if names:
            self.load(now)
        return names

    def undo_statistics(self, earlier: dict[str, Any], spared: Collection[str]) -> None:
        """Puts the float buffers back, since forward passes have run on damaged weights."""
        now = self.copy()
        for kind in ("buffers", "statistics"):
            for name, values in earlier[kind].items():
                if values.is_floating_point() and name not in spared:
                    now[kind][name] = values
        self.load(now)

    def load(self, values: dict[str, Any]) -> None:
        self._weights.load_seeded(values)
        for name, each in self._objects.items():
            each.load_state_dict(values["objects"][name])
        for name, live in self._statistics().items():
            live.detach().copy_(values["statistics"][name])
        self.keep()  # An object may hold on to what it was given.

    def copy(self) -> dict[str, Any]:
        objects = {name: copy.deepcopy(each.state_dict()) for name, each in self._objects.items()}
        statistics = {name: each.detach().clone() for name, each in self._statistics().items()}
        return {**self._weights.copy_seeded(), "objects": objects, "statistics": statistics}


def _spoiled(before: Any, now: Any) -> bool:
    """An infinity that was there before is meant, as in a mask or a running minimum."""
    if all_finite([now]) or not isinstance(
        before, int | float | np.number | np.ndarray | torch.Tensor
    ):
        return False
    old, new = (torch.as_tensor(each).detach().cpu().double() for each in (before, now))
    if old.shape != new.shape:  # A buffer that is resized cannot be put back.
        return False
    return bool((new.isnan() & ~old.isnan() | new.isinf() & old.isfinite()).any())
