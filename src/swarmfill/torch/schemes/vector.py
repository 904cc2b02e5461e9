"""One float32 vector for a whole model: what a worker contributes, and what the group averages."""

from __future__ import annotations

import itertools
import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
import torch

from swarmfill.errors import ConfigError, ProtocolError, UnsupportedValue
from swarmfill.torch.compat.stepping import gradient_dtype
from swarmfill.torch.memory import tensor_over, zeros
from swarmfill.torch.schemes.padding import laid_out
from swarmfill.updates.results import Update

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
    The parameters that are `sparse` also have a flag for each row, and get only those rows.
    The header ends with so many `counts`, which are summed and never clipped.
    """

    def __init__(
        self,
        params: Mapping[str, torch.Tensor],
        counts: int = 0,
        rows: Mapping[str, slice] | None = None,
        sparse: Collection[str] = (),
    ) -> None:
        if not params:
            raise ConfigError("the optimizer has no parameter that requires a gradient")
        for name, param in params.items():
            if not param.is_floating_point():
                raise UnsupportedValue(name, f"gradients travel as float32, not as {param.dtype}")
        self.named, self.params = dict(params), list(params.values())
        self.padding_rows = laid_out(rows or {}, params)
        """Where the embeddings' padding rows lie among the values."""
        device = self.params[0].device
        sizes = [param.numel() for param in self.params]
        lengths = {at: len(p) for at, (name, p) in enumerate(params.items()) if name in sparse}
        flag_edges = list(itertools.accumulate(lengths.values(), initial=len(sizes)))
        header = _LOSS_VALUES + flag_edges[-1] + counts
        start, count = (-(-n // BLOCK_VALUES) * BLOCK_VALUES for n in (header, sum(sizes)))
        whole = (
            torch.zeros(start + count, dtype=torch.float32, device="cpu", pin_memory=True)
            if device.type == "cuda"
            else zeros([start + count], torch.float32)
        )
        self._whole, self._host = whole.numpy(), whole[start:]
        self.header = self._whole[:header]
        self.all_flags, self.counts = np.split(self.header[_LOSS_VALUES:], flag_edges[-1:])
        self.flags, *of_rows, _ = np.split(self.all_flags, flag_edges)
        self._row_flags = dict(zip(lengths, of_rows, strict=True))
        self.values = self._host.to(device)
        *pieces, self.padding = torch.split(self.values, [*sizes, count - sum(sizes)])
        self.views = [piece.view(p.shape) for piece, p in zip(pieces, self.params, strict=True)]
        self._edges = list(itertools.accumulate(sizes, initial=start))
        self._direct = [param.device == device and param.is_contiguous() for param in self.params]

    @property
    def loss(self) -> float:
        """The mean over those who gave one."""
        total, share = self.header[:_LOSS_VALUES].tolist()
        return float(total / share) if share > 0 else math.nan

    @property
    def nbytes(self) -> int:
        return self._whole.nbytes

    def set_loss(self, loss: float | None) -> None:
        known = loss is not None and abs(loss) < _MAX_LOSS
        self.header[:_LOSS_VALUES] = (loss, 1) if known else (0, 0)

    @torch.no_grad()
    def fill(self, sources: Sequence[torch.Tensor | None], loss: float | None) -> None:
        self.set_loss(loss)
        self.flags[:] = [source is not None for source in sources]
        for at, flags in self._row_flags.items():
            flags[:] = 0
            if (source := sources[at]) is not None:
                rows = (source if source.is_sparse else source.to_sparse(1))._indices()[0]
                flags[rows.cpu().numpy()] = 1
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

    def take_mean(self, update: Update, only: Sequence[int] | None = None) -> bool:
        """Takes the header, and `only` these parameters' values. Whether all values are finite."""
        if len(update.payload) != self._whole.nbytes:
            sizes = f"{len(update.payload)} bytes, and this model's has {self._whole.nbytes}"
            raise ProtocolError(f"the group's update has {sizes}")
        total, edges = tensor_over(update.payload, torch.float32), self._edges
        header, total = total.tensor_split([edges[0]])
        # Not a scalar, for which PyTorch may multiply by the reciprocal.
        weight = total.new_full([1], update.weight)
        torch.div(header, weight, out=torch.from_numpy(self._whole[: edges[0]]))
        divisor = weight.to(self.values.device)
        spans = [slice(edges[at] - edges[0], edges[at + 1] - edges[0]) for at in only or ()]
        for span in [slice(None)] if only is None else spans:
            out = self.values[span]
            torch.div(total[span] if out.is_cpu else out.copy_(total[span]), divisor, out=out)
        if only is None:
            return self.finite()
        # Division keeps the order of numbers, so the extremes tell for all the rest.
        return bool((_extremes(total) / weight).isfinite().all())

    def sums_in(self, update: Update) -> np.ndarray:
        """Of the counts, as the group made them. Their mean would have been rounded again."""
        header = np.frombuffer(update.payload, np.float32, len(self.header))
        return header[len(header) - len(self.counts) :].copy()

    def finite(self) -> bool:
        return bool(_extremes(self.values).isfinite().all())

    def blocks_of(self, only: Sequence[int]) -> list[range]:
        """The runs of blocks in which these parameters' values lie."""
        runs: list[range] = []
        for at in only:
            start, stop = (edge - self._edges[0] for edge in self._edges[at : at + 2])
            first = start // BLOCK_VALUES
            if runs and first <= runs[-1].stop:
                first = runs.pop().start
            runs.append(range(first, -(-stop // BLOCK_VALUES)))
        return runs

    def scale(self, factor: float, only: Sequence[int] | None = None) -> None:
        for values in [self.values] if only is None else [self.views[at] for at in only]:
            values.mul_(factor)

    def hand_out(self, only: Sequence[int] | None = None) -> list[torch.Tensor]:
        """Makes the values the parameters' gradients. Gives those that `only` has left without."""
        due = dict.fromkeys(np.flatnonzero(self.flags > 0).tolist(), True)
        for at in list(due) if only is None else only:
            if due.pop(at, False):
                param, view = self.params[at], self.views[at]
                dtype = gradient_dtype(param)
                if at in self._row_flags:
                    param.grad = _rows_of(view, self._row_flags[at]).to(param.device, dtype)
                elif self._direct[at] and dtype is torch.float32:
                    param.grad = view
                else:
                    param.grad = torch.empty_like(param, dtype=dtype).copy_(view)
        return [self.params[at] for at in due]

    def clear(self) -> None:
        for param in self.params:
            param.grad = None


def _rows_of(values: torch.Tensor, flags: np.ndarray) -> torch.Tensor:
    rows = torch.from_numpy(np.flatnonzero(flags > 0)).to(values.device)
    return torch.sparse_coo_tensor(
        rows[None], values[rows], values.shape, check_invariants=False, is_coalesced=True
    )


def _extremes(values: torch.Tensor) -> torch.Tensor:
    """The least and the greatest, or NaN. PyTorch finds both in one pass, on all its threads."""
    return torch.stack(values.aminmax()) if len(values) else values
