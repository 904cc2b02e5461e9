"""One float32 vector for a whole model: what a worker contributes, and what the group averages."""

from __future__ import annotations

import math
from collections.abc import Mapping, Sequence

import numpy as np
import torch

from swarmfill.errors import ConfigError, ProtocolError, UnsupportedValue
from swarmfill.worker.results import Update

BLOCK_VALUES = 64
"""The header and the values are each padded to a multiple of this."""
_LOSS_VALUES = 2
_MAX_LOSS = 1e20
"""Above this, a loss could overflow the header once it is weighted and summed."""


class Vector:
    """A header, then each parameter's values. The header is the loss, and flags.

    The header is always finite, since the group leaves out a contribution that is not. So a loss
    that is missing or not finite is sent as 0, with its flag at 0. Each parameter has a flag too.
    Its mean is above 0 if any worker had a gradient for that parameter. One that nobody had
    keeps `grad=None`, so that the optimizer leaves it alone, as it would without Swarmfill.
    """

    def __init__(self, params: Mapping[str, torch.Tensor]) -> None:
        if not params:
            raise ConfigError("the optimizer has no parameter that requires a gradient")
        for name, param in params.items():
            if not param.is_floating_point():
                raise UnsupportedValue(name, f"gradients travel as float32, not as {param.dtype}")
        self.named, self.params = dict(params), list(params.values())
        device = self.params[0].device
        sizes = [param.numel() for param in self.params]
        header = _LOSS_VALUES + len(sizes)
        start, count = (-(-n // BLOCK_VALUES) * BLOCK_VALUES for n in (header, sum(sizes)))
        whole = torch.zeros(start + count, device="cpu", pin_memory=device.type == "cuda")
        self._whole, self._host = whole.numpy(), whole[start:]
        self.header = self._whole[:header]
        self.flags = self.header[_LOSS_VALUES:]
        self.values = self._host.to(device)
        *pieces, self.padding = torch.split(self.values, [*sizes, count - sum(sizes)])
        self.views = [piece.view(p.shape) for piece, p in zip(pieces, self.params, strict=True)]
        self._direct = [
            param.dtype is torch.float32 and param.device == device and param.is_contiguous()
            for param in self.params
        ]

    @property
    def loss(self) -> float:
        """The mean over those who gave one."""
        total, share = self.header[:_LOSS_VALUES].tolist()
        return float(total / share) if share > 0 else math.nan

    @torch.no_grad()
    def fill(self, sources: Sequence[torch.Tensor | None], loss: float | None) -> None:
        known = loss is not None and abs(loss) < _MAX_LOSS
        self.header[:_LOSS_VALUES] = (loss, 1) if known else (0, 0)
        self.flags[:] = [source is not None for source in sources]
        views, present = [], []
        for view, source in zip(self.views, sources, strict=True):
            if source is None:
                view.zero_()
            else:
                views.append(view)
                present.append(source.to_dense() if source.is_sparse else source)
        if views:
            torch._foreach_copy_(views, present)

    def whole(self) -> np.ndarray:
        if not self.values.is_cpu:
            self._host.copy_(self.values)
        return self._whole

    def take_mean(self, update: Update) -> None:
        if len(update.payload) != self._whole.nbytes:
            sizes = f"{len(update.payload)} bytes, and this model's has {self._whole.nbytes}"
            raise ProtocolError(f"the group's update has {sizes}")
        with np.errstate(all="ignore"):
            total = np.frombuffer(update.payload, np.float32)
            np.divide(total, np.float32(update.weight), out=self._whole)
        if not self.values.is_cpu:
            self.values.copy_(self._host)

    def finite(self) -> bool:
        return not len(self.values) or bool(torch.stack(self.values.aminmax()).isfinite().all())

    def hand_out(self) -> None:
        """Makes the values the parameters' gradients."""
        flags = (self.flags > 0).tolist()
        for param, view, flag, direct in zip(
            self.params, self.views, flags, self._direct, strict=True
        ):
            if flag:
                param.grad = view if direct else torch.empty_like(param).copy_(view)

    def clear(self) -> None:
        for param in self.params:
            param.grad = None
