"""Finds out an optimizer that works the weights out from its state, and so undoes each sync.

Its state need not resemble the weights, as FTRL's does not. So this watches a few of the weights
themselves. See journal/bugs/own-ftrl-undoes-every-sync.md.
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

    def read(self) -> torch.Tensor:
        rows = local(self._param)
        return rows.take(self._places.to(rows.device)).float()

    def stepped(self, step: torch.Tensor) -> None:
        if self.shift is not None and self._last_step is not None:
            moves = torch.stack([self.shift, self._last_step, self.shift + step])
            shift, usual, left = moves.norm(dim=1).tolist()
            if _MARGIN * usual < shift:
                self.undone = self.undone + 1 if _MARGIN * left < shift else 0
        self.shift, self._last_step = None, step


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
        before = [(each, each.read()) for each in self._watched.values()]
        yield
        for each, values in before:
            each.stepped(each.read() - values)
            if each.undone >= _IN_A_ROW:
                raise undoes_syncs(self._optimizer)
