"""Buffers into which forward passes count, and which each step sums over the group."""

from __future__ import annotations

from collections.abc import Sequence
from fnmatch import fnmatchcase

import numpy as np
import torch

from swarmfill.errors import ConfigError
from swarmfill.torch.state.names import modules_of, plain
from swarmfill.torch.state.weights import Weights


class Counts:
    """The buffers hold this worker's counts until `commit`, the group's in the step, then zeros."""

    def __init__(self, weights: Weights, patterns: Sequence[str]) -> None:
        self._slots: dict[str, tuple[torch.nn.Module, str]] = {}
        unmatched, seen = set(patterns), set[int]()
        for prefix, module in modules_of(weights.model):
            for key, buffer in module._buffers.items():
                matched = {each for each in patterns if fnmatchcase(prefix + key, plain(each))}
                if matched and buffer is not None:
                    unmatched -= matched
                    if id(buffer) in weights.names:
                        raise ConfigError(f"{prefix + key!r} cannot be both summed and constant")
                    if id(buffer) not in seen:
                        self._slots[prefix + key] = module, key
                    seen.add(id(buffer))
        if unmatched:
            raise ConfigError(f"summed_buffers: no buffer matches {min(unmatched)!r}")
        self.sizes = {name: getattr(*slot).numel() for name, slot in self._slots.items()}
        self.size = sum(self.sizes.values())

    def take(self, into: np.ndarray, weight: float) -> None:
        """Moves the counts out, divided by the `weight` that the group multiplies them by.

        A count that is not finite is sent as 0.
        """
        for buffer, piece in self._pieces(into):
            piece.copy_(buffer.detach().flatten().cpu().double().div(weight))
            piece.nan_to_num_(0.0, 0.0, 0.0)
        self.clear()

    @torch.no_grad()
    def hand_out(self, sums: np.ndarray) -> None:
        for buffer, piece in self._pieces(sums):
            buffer.copy_((piece if buffer.is_floating_point() else piece.round()).view_as(buffer))

    def clear(self) -> None:
        for slot in self._slots.values():
            getattr(*slot).detach().zero_()

    def _pieces(self, values: np.ndarray) -> list[tuple[torch.Tensor, torch.Tensor]]:
        pieces = torch.split(torch.from_numpy(values), [*self.sizes.values()]) if self.sizes else ()
        return list(zip((getattr(*slot) for slot in self._slots.values()), pieces, strict=True))
