"""Notices a loop whose gradients do not reach the parameters, which would learn nothing."""

from __future__ import annotations

import logging
import weakref
from collections.abc import Mapping

import torch

log = logging.getLogger(__name__)

MAX_EMPTY_COMMITS = 3
"""Fewer in a row are an empty batch, or a backward pass that the loop chose to skip."""
_REMEDY = (
    "commit() sets every .grad to None, so call backward() before each commit and take "
    "zero_grad() out of the loop. If a CUDA graph or a bucket writes into fixed tensors, keep "
    "them, and assign them to .grad again before each commit."
)


class GradientWatch:
    def __init__(self) -> None:
        self._taken: dict[str, tuple[weakref.ref[torch.Tensor], int]] = {}
        self._sums: dict[str, float] = {}
        """The sum of each old gradient that the program still holds, while its parameter has
        none.
        """
        self._empty_commits = 0
        self._had_one = False

    def check(self, params: Mapping[str, torch.Tensor], group_is_idle: bool) -> None:
        """Raises `ValueError`. `group_is_idle`: nobody had a gradient for the last update."""
        missing = [name for name, param in params.items() if param.grad is None]
        for name in filter(self._written, missing):
            raise ValueError(
                f"The gradient of {name!r} was written to a tensor that is no longer its .grad. "
                f"Nothing was committed. {_REMEDY}"
            )
        self._empty_commits = self._empty_commits + 1 if len(missing) == len(params) else 0
        self._had_one |= len(missing) < len(params)
        problem = f"No parameter has had a gradient in {self._empty_commits} commits in a row."
        if self._empty_commits >= MAX_EMPTY_COMMITS and group_is_idle and self._had_one:
            raise ValueError(
                f"{problem} The group is not learning. Nothing was committed. {_REMEDY}"
            )
        if self._empty_commits == MAX_EMPTY_COMMITS:
            log.warning("%s This worker adds only zeros to the mean. %s", problem, _REMEDY)

    def take(self, params: Mapping[str, torch.Tensor]) -> None:
        """Sets every `.grad` to None. The references are weak, so that the memory is freed."""
        for name, param in params.items():
            if (grad := param.grad) is not None:
                if not grad.is_inference():  # Such a tensor has no version.
                    self._taken[name] = weakref.ref(grad), grad._version
                self._sums.pop(name, None)
                param.grad = None

    def _written(self, name: str) -> bool:
        """Whether the program wrote to an old gradient tensor.

        A CUDA graph's writes leave the version alone, so they show only by the next commit.
        """
        reference, version = self._taken.pop(name, (None, 0))
        grad, before = reference() if reference else None, self._sums.pop(name, None)
        if grad is None or grad._base is not None:  # A view shares its siblings' version.
            return False
        if grad._version != version:
            return bool(grad.any())
        if type(grad) is not torch.Tensor or grad.is_sparse:
            return False
        total = float(grad.abs().nansum())
        if before is not None and 0 < total != before:
            return True
        self._taken[name], self._sums[name] = (weakref.ref(grad), version), total
        return False
