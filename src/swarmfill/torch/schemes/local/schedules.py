"""Brings an inner optimizer's schedulers to any step, in a time that the run's age does not change.

Most schedules work out each rate from the last, so they can only be played. Each worker therefore
keeps marks of where its own were lately, and a joiner with the same schedules starts from those.
"""

from __future__ import annotations

import copy
import functools
import math
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import torch
import xxhash
from torch.optim.lr_scheduler import LRScheduler

from swarmfill.errors import UnsupportedValue
from swarmfill.torch.compat import stepping
from swarmfill.torch.state import tensors

SCHEDULED = ("lr", "betas", "momentum", "weight_decay")
_SPARE_STEPS = 256
_MOST_VALUES = 4096


class _Mark(NamedTuple):
    step: int
    states: list[dict[str, Any]]
    groups: list[dict[str, Any]]


@dataclass(frozen=True)
class _Held:
    """An object that a scheduler refers to, with its `state` if it is another scheduler."""

    target: Any
    state: Any


@dataclass(frozen=True)
class _Table:
    """A shallow copy of more than `_MOST_VALUES`, which would take too long to walk or to send."""

    values: Any


class _Attributes(dict[str, Any]):
    """They stand in for a state dict that a scheduler cannot make."""


class Schedules:
    """No step that is asked for lies more than `reach` behind the furthest, unless after a load."""

    def __init__(self, schedulers: Sequence[LRScheduler], reach: int) -> None:
        self._schedulers, self._period = schedulers, reach + _SPARE_STEPS
        self.step = 0
        self._leads: list[int] | None = None
        """How many steps each of the founder's schedulers had taken before the run's step 0."""
        self._first = self._mark()
        self._marks: list[_Mark] = []
        self.shared = b""
        """For another worker's `load`."""
        kinds = [[type(each).__name__ for each in stepping.phases(one)] for one in schedulers]
        self._print = xxhash.xxh3_128_digest(own) if (own := _packed(kinds, *self._first)) else b""

    def wind(self, step: int) -> None:
        if self._leads is None:  # Only a founder comes here with no load.
            self._leads = [max(_steps_of(s, 0) - step, 0) for s in self._schedulers]
            if any(self._leads):
                self._keep([])
        if step < self.step:
            self._go_to(self._latest_before(step))
        for scheduler, lead in (led := list(zip(self._schedulers, self._leads, strict=True))):
            due = self.step + lead
            for _ in range(due - _steps_of(scheduler, due)) if lead else ():
                stepping.step_scheduler(scheduler, torch.nan)
        while self._schedulers and self.step < step:
            is_kept = step - self.step <= 2 * self._period
            if is_kept and self.step and self.step % self._period == 0:
                earlier = [each for each in self._marks if each.step < self.step]
                self._keep([*earlier[-1:], self._mark()])
            for scheduler, lead in led:  # The loop may have stepped it already.
                if _steps_of(scheduler, self.step) <= self.step + lead:
                    stepping.step_scheduler(scheduler, torch.nan)
            self.step += 1

    def require_unstepped(self) -> None:
        for scheduler, lead in zip(self._schedulers, self._leads or (), strict=False):
            if _steps_of(scheduler, self.step) > self.step + lead:
                raise ValueError(
                    "With samples_per_step, only commit() may step the scheduler. Nothing was "
                    "committed. Take scheduler.step() out of the loop."
                )

    def load(self, step: int, shared: bytes) -> None:
        """Like `wind`, from the marks that were `shared` if they are of these schedules."""
        their_print, marks, *leads = tensors.unpack(shared) if shared else (None, [])
        self._leads = leads if len(leads) == len(self._schedulers) else [0] * len(self._schedulers)
        if any(self._leads):
            self._keep(self._marks)
        if self._print and their_print == self._print:
            self._keep([_Mark(*each) for each in marks])
            if (mark := self._latest_before(step)).step > self.step:
                self._go_to(mark)
        self.wind(step)

    def _keep(self, marks: list[_Mark]) -> None:
        self._marks, leads = marks, self._leads if self._leads and any(self._leads) else ()
        self.shared = _packed(self._print, list(map(tuple, marks)), *leads)
        if leads and not self.shared:
            self.shared = _packed(self._print, [], *leads)

    def _latest_before(self, step: int) -> _Mark:
        """The latest mark strictly before `step`, so that this worker's own functions run last."""
        return [self._first, *(each for each in self._marks if each.step < step)][-1]

    def _groups(self) -> list[dict[str, Any]]:
        held = (getattr(each, "optimizer", None) for each in self._schedulers)
        return [group for each in held if each for group in each.param_groups]

    def _mark(self) -> _Mark:
        states = list(map(_state_of, self._schedulers))
        groups = [{k: group[k] for k in SCHEDULED if k in group} for group in self._groups()]
        held = (getattr(each, "optimizer", None) for each in self._schedulers)
        live = [*self._schedulers, *self._groups(), *(each.param_groups for each in held if each)]
        frozen = functools.partial(_frozen, live=set(map(id, live)))
        return _Mark(self.step, list(map(frozen, states)), list(map(frozen, groups)))

    def _go_to(self, mark: _Mark) -> None:
        self.step, (states, groups) = mark.step, _thawed([mark.states, mark.groups])
        for scheduler, state in zip(self._schedulers, states, strict=True):
            _load(scheduler, state)
        for group, settings in zip(self._groups(), groups, strict=False):
            for key, value in settings.items():
                old = group.get(key)
                group[key] = old.fill_(float(value)) if torch.is_tensor(old) else value


def _steps_of(scheduler: LRScheduler, default: int) -> int:
    """A `ChainedScheduler` leaves the counting to those within it."""
    if hasattr(scheduler, "last_epoch"):
        return scheduler.last_epoch
    counting = (each for each in stepping.phases(scheduler) if hasattr(each, "last_epoch"))
    return next((each.last_epoch for each in counting), default)


def _state_of(scheduler: LRScheduler) -> dict[str, Any]:
    try:
        return scheduler.state_dict()
    except Exception:  # As `LambdaLR` does with a built-in method. Training needs no state dict.
        return _Attributes({k: v for k, v in vars(scheduler).items() if k != "optimizer"})


def _load(scheduler: LRScheduler, state: dict[str, Any]) -> None:
    if isinstance(state, _Attributes):
        vars(scheduler).update(state)
    else:
        scheduler.load_state_dict(state)


def _frozen(value: Any, live: set[int]) -> Any:
    """A copy of its plain values. A deep copy would take the optimizer and the model with it."""
    if id(value) in live or isinstance(value, torch.nn.Parameter):
        return _Held(value, None)
    if isinstance(value, LRScheduler):
        return _Held(value, _frozen(_state_of(value), live | {id(value)}))
    if _size_of(value) > _MOST_VALUES:
        return _Table(_shallow(value))
    return _copied(value, lambda each: _frozen(each, live))


def _thawed(value: Any) -> Any:
    if isinstance(value, _Table):
        return _shallow(value.values)
    if not isinstance(value, _Held):
        return _copied(value, _thawed)
    if value.state is not None:
        _load(value.target, _thawed(value.state))
    return value.target


def _copied(value: Any, inner: Callable[[Any], Any]) -> Any:
    if isinstance(value, dict):
        value = copy.copy(value)
        for key, each in list(value.items()):
            value[key] = inner(each)
    elif type(value) in (list, tuple):
        return type(value)(map(inner, value))
    elif isinstance(value, torch.Tensor | np.ndarray | set | deque):
        return _shallow(value)
    return value


def _shallow(value: Any) -> Any:
    return value.detach().clone() if torch.is_tensor(value) else copy.copy(value)


def _size_of(value: Any) -> int:
    if isinstance(value, torch.Tensor | np.ndarray):
        return math.prod(value.shape)
    return len(value) if isinstance(value, list | tuple | dict | set | deque) else 1


def _packed(*values: Any) -> bytes:
    """Empty if a scheduler's state dict holds more than plain values."""
    try:
        return tensors.pack(values)
    except UnsupportedValue:
        return b""
