"""Finds out an optimizer that works the weights out from its state, and so undoes each sync.

Its state need not resemble the weights, as FTRL's does not. So this watches a few of the weights
themselves. A gradient can take a sync back too, so before a refusal one value is stepped with next
to none. See journal/bugs/own-ftrl-undoes-every-sync.md.
"""

from __future__ import annotations

import contextlib
from collections.abc import Iterator

import torch
from torch.optim import Optimizer

from swarmfill.torch.compat import stepping
from swarmfill.torch.schemes.local.known_optimizers import undoes_syncs
from swarmfill.torch.state.sharding import local

_PARAMETERS, _VALUES = 4, 256
_MARGIN = 3
"""A sync is judged if it is so many times a step, and undone if it shrinks so many times in one."""
_IN_A_ROW = 3
_MUTED = 2**-10
"""An optimizer may divide by its gradient, so that is not made zero."""


class _Watched:
    def __init__(self, param: torch.Tensor) -> None:
        self._param, count = param, local(param).numel()
        places = [at * count // _VALUES for at in range(_VALUES)]
        self._places = torch.tensor(places, device=param.device)
        self._last_step: torch.Tensor | None = None
        self.before: torch.Tensor | None = None
        """The values before a sync's write that has yet to end."""
        self.shift: torch.Tensor | None = None
        """What syncs have added since the last step."""
        self.undone = 0
        self._is_judged = self._is_cleared = False
        self._muted: int | None = None

    def read(self) -> torch.Tensor:
        return self._values_of(local(self._param))

    def begin_step(self) -> torch.Tensor:
        shift, last = self.shift, self._last_step
        self._is_judged, self._muted = False, None
        if shift is not None and last is not None and not self._is_cleared:
            self._is_judged = bool(_MARGIN * last.norm() < shift.norm())
            if self._is_judged and self.undone == _IN_A_ROW - 1:
                self._muted = self._mute_one(shift, last)
        return self.read()

    def stepped(self, step: torch.Tensor) -> None:
        shift, self.shift, self._last_step = self.shift, None, step
        if shift is not None and self._is_judged:
            is_undone, at = _undoes(step, shift), self._muted
            if is_undone and self.undone == _IN_A_ROW - 1:
                self._is_cleared = at is not None and not _undoes(step[at], shift[at])
                is_undone = at is not None and not self._is_cleared
            self.undone = self.undone + 1 if is_undone else 0

    def _mute_one(self, shift: torch.Tensor, last_step: torch.Tensor) -> int | None:
        """Takes the gradient from the value that was shifted most, of those not at a bound."""
        if (gradient := self._param.grad) is None:
            return None
        gradient = gradient if gradient.is_sparse else local(gradient)
        at_a_bound = (last_step == 0) & (self._values_of(gradient.to_dense()) != 0)
        if not (free := shift.masked_fill(at_a_bound, 0)).any():
            return None
        factors = torch.ones(gradient.shape, dtype=gradient.dtype, device=gradient.device)
        factors.view(-1)[int(self._places[at := int(free.abs().argmax())])] = _MUTED
        gradient.mul_(factors)
        return at

    def _values_of(self, rows: torch.Tensor) -> torch.Tensor:
        return rows.take(self._places.to(rows.device)).float()


def _undoes(step: torch.Tensor, shift: torch.Tensor) -> bool:
    return bool(_MARGIN * ((shift + step) * shift).sum() < shift.square().sum())


class UndoWatch:
    def __init__(self, optimizer: Optimizer) -> None:
        self._optimizer = optimizer
        self._watched: dict[int, _Watched] = {}

    def forget(self) -> None:
        self._watched = {}

    def before_write(self, param: torch.Tensor) -> None:
        if (watched := self._watched.get(id(param))) and watched.before is None:
            watched.before = watched.read()

    def after_writes(self) -> None:
        """What the program writes from here on, such as a clamp, is no sync."""
        for each in self._watched.values():
            if each.before is not None:
                shift, each.before = each.read() - each.before, None
                each.shift = shift if each.shift is None else each.shift + shift

    @contextlib.contextmanager
    def watching_a_step(self) -> Iterator[None]:
        if not self._watched:
            params = stepping.params_of(self._optimizer)
            plain = (p for p in params if type(local(p)) is torch.Tensor and local(p).numel())
            trained = sorted((p for p in plain if p.grad is not None), key=torch.numel)
            self._watched = {id(param): _Watched(param) for param in trained[-_PARAMETERS:]}
        before = [(each, each.begin_step()) for each in self._watched.values()]
        yield
        for each, values in before:
            each.stepped(each.read() - values)
            if each.undone >= _IN_A_ROW:
                raise undoes_syncs(self._optimizer)
