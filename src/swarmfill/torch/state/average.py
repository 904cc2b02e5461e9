"""An exponential moving average of the weights, which a join can advance one part at a time."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from typing import Any

import torch

from swarmfill.errors import ConfigError
from swarmfill.torch.memory import zeros


class Average:
    """Float32 whatever the parameters' dtype, and the same bits on every machine."""

    def __init__(self, params: Mapping[str, torch.Tensor], decay: float) -> None:
        if not 0 <= decay < 1:
            raise ConfigError(f"ema_decay must be at least 0 and under 1, not {decay}")
        if not params:
            raise ConfigError("ema_decay needs an optimizer that holds the model's own parameters")
        self.decay, self._params, self._steps = float(decay), params, 0
        self.tensors = {n: zeros(p.shape, torch.float32, p.device) for n, p in params.items()}

    def values(self) -> dict[str, torch.Tensor]:
        if self._steps:
            return self.tensors
        return {name: p.detach().to(torch.float32, copy=True) for name, p in self._params.items()}

    @torch.no_grad()
    def step(self, names: Iterable[str]) -> None:
        """The first step copies, since the weights may have been loaded after this was made."""
        for name in names:
            average, param = self.tensors[name], self._params[name]
            if self._steps:
                average.add_(torch.sub(param.float(), average).mul_(1 - self.decay))
            else:
                average.copy_(param)
        self._steps += 1

    def state_dict(self) -> dict[str, Any]:
        return {"steps": self._steps, "of": self.tensors}

    def load_state_dict(self, state_dict: Mapping[str, Any]) -> None:
        self._steps = state_dict["steps"]
        self.tensors.update(state_dict["of"])
