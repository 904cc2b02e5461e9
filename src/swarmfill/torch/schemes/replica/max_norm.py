"""Embeddings with `max_norm`, whose forward pass would rescale the rows that one worker looks up.

Every row is held to the limit after each step instead, so a forward pass finds what it would have
made, and changes nothing.
"""

from __future__ import annotations

import contextlib
import math
from collections.abc import Iterable, Iterator

import torch

from swarmfill.torch import portable
from swarmfill.torch.state.weights import Weights

_PIECE_VALUES = 1 << 19


class MaxNorms:
    def __init__(self, weights: Weights) -> None:
        self._modules = {
            module: module.max_norm
            for module in weights.model.modules()
            if isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag)
            and module.max_norm is not None
            and id(module.weight) in weights.names
        }
        self._tables = {
            weights.names[id(module.weight)]: (module.weight, limit, module.norm_type)
            for module, limit in self._modules.items()
        }
        self.names = list(self._tables)

    @torch.no_grad()
    def enforce(self, names: Iterable[str]) -> None:
        """A row that is over only by its rounding is left, so a second call does nothing."""
        for table, limit, order in map(self._tables.__getitem__, names):
            slack = 1 + max(torch.finfo(table.dtype).eps, 1e-6)
            for rows in torch.split(table, max(_PIECE_VALUES // table.shape[1], 1)):
                norms = _norms(rows.float(), order)
                if (over := norms > limit * slack).any():
                    factors = torch.full_like(norms[over], limit) / (norms[over] + 1e-7)
                    rows[over] = (rows[over] * factors[:, None]).to(rows.dtype)

    @contextlib.contextmanager
    def taken_over(self) -> Iterator[None]:
        for module in self._modules:
            module.max_norm = None
        try:
            yield
        finally:
            for module, limit in self._modules.items():
                module.max_norm = limit


def _norms(rows: torch.Tensor, order: float) -> torch.Tensor:
    """Returns each row's norm. Orders 1, 2 and infinity give the same bits on every machine."""
    if order == 2:
        return portable.sqrt_(portable.row_sums(rows * rows))
    if order == 1:
        return portable.row_sums(rows.abs())
    return rows.abs().amax(1) if order == math.inf else rows.abs().pow(order).sum(1).pow(1 / order)
