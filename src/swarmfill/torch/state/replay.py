"""Plays an optimizer's schedules from their start, since most work out each rate from the last."""

from __future__ import annotations

import contextlib
import copy
import functools
import inspect
import math
import types
import warnings
from collections.abc import Iterator, Mapping
from typing import Any, cast

import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import (
    LambdaLR,
    LRScheduler,
    MultiplicativeLR,
    OneCycleLR,
    ReduceLROnPlateau,
)

from swarmfill.torch.compat import stepping
from swarmfill.torch.state import functions

RATES = ("lr", "initial_lr", "max_lr", "min_lr")
_CYCLED = ("betas", "momentum", "max_momentum", "base_momentum")
_PLAIN = int, float, str, types.NoneType, types.ModuleType


class Replay:
    """Made when the optimizer and its schedulers are new."""

    def __init__(self, optimizer: Optimizer, schedulers: Mapping[str, LRScheduler]) -> None:
        self._optimizer, self.groups = optimizer, len(optimizer.param_groups)
        self.plateaus = {n: s for n, s in schedulers.items() if isinstance(s, ReduceLROnPlateau)}
        """These follow the losses, so they cannot be played."""
        self.played = {n: s for n, s in schedulers.items() if n not in self.plateaus}
        self._first_states, self._first_rates = self.states(), self.rates()

    def states(self) -> dict[str, dict[str, Any]]:
        return {name: copy.deepcopy(each.state_dict()) for name, each in self.played.items()}

    def rates(self) -> list[dict[str, Any]]:
        return [
            {key: copy.deepcopy(group[key]) for key in (*RATES, *_CYCLED) if key in group}
            for group in self._optimizer.param_groups
        ]

    def first_factors(self) -> list[float | None]:
        """What each function of a `MultiplicativeLR` begins with, where no state dict shows it."""
        phases = (phase for each in self.played.values() for phase in stepping.phases(each))
        return [
            _factor(function, 1) if _is_fixed(function) else None
            for phase in phases
            if isinstance(phase, MultiplicativeLR)
            for function in phase.lr_lambdas
        ]

    def functions_digest(self) -> bytes | None:
        return functions.digest(self._functions())

    def has_only_fixed_functions(self) -> bool:
        return all(map(_is_fixed, self._functions()))

    def gives_other_rates(self) -> bool:
        """Whether a loaded `LambdaLR` no longer gives the rates that it gave in the saved run."""
        for scheduler in self.played.values():
            begun = [p for p in stepping.phases(scheduler) if getattr(p, "last_epoch", 0) >= 0]
            if not begun or type(phase := begun[-1]).get_lr is not LambdaLR.get_lr:
                continue
            for function, base, last in zip(
                cast(LambdaLR, phase).lr_lambdas, phase.base_lrs, phase.get_last_lr(), strict=False
            ):
                factor = _factor(copy.copy(function), phase.last_epoch)
                if factor is not None and not math.isclose(base * factor, last, rel_tol=1e-6):
                    return True
        return False

    def play(self, saved: Mapping[str, Mapping[str, Any]], step: int) -> None:
        """As far as each scheduler's `saved` state has come, or to the `step` if it has none."""
        self._play(dict.fromkeys(self.played, 1))
        first, second = self._first_states, self.states()
        self._play({n: _count(first[n], second[n], saved.get(n), step) for n in self.played})

    def overrun(self) -> int | None:
        """The length of a cycle that has been played past its end."""
        phases = (phase for each in self.played.values() for phase in stepping.phases(each))
        cycles = (each for each in phases if isinstance(each, OneCycleLR))
        return next((c.total_steps for c in cycles if c.last_epoch > c.total_steps), None)

    @contextlib.contextmanager
    def undone(self) -> Iterator[None]:
        states, rates = self.states(), self.rates()
        try:
            yield
        finally:
            self._go_to(states, rates)

    def _functions(self) -> list[Any]:
        phases = (phase for each in self.played.values() for phase in stepping.phases(each))
        return [f for phase in phases if isinstance(phase, LambdaLR) for f in phase.lr_lambdas]

    def _play(self, counts: Mapping[str, int]) -> None:
        self._go_to(self._first_states, self._first_rates)
        with warnings.catch_warnings(action="ignore"):
            for done in range(max(counts.values(), default=0)):
                for name in (name for name, count in counts.items() if done < count):
                    stepping.step_scheduler(self.played[name], math.nan)

    def _go_to(self, states: Mapping[str, dict[str, Any]], rates: list[dict[str, Any]]) -> None:
        for group, source in zip(self._optimizer.param_groups, rates, strict=False):
            take_rates(group, source)
        for name, scheduler in self.played.items():
            scheduler.load_state_dict(copy.deepcopy(states[name]))


def take_rates(group: dict[str, Any], source: Mapping[str, Any]) -> None:
    """With the momentum, if a schedule cycles that."""
    for key in (*RATES, *(_CYCLED if "max_momentum" in {**group, **source} else ())):
        if key in source:
            set_in(group, key, source[key])
        else:
            group.pop(key, None)


def set_in(group: dict[str, Any], key: str, value: Any) -> None:
    if isinstance(value, torch.Tensor):
        old = group.get(key)
        value = value.to(old.device if isinstance(old, torch.Tensor) else value.device, copy=True)
    group[key] = value


def _count(
    first: Mapping[str, Any], second: Mapping[str, Any], saved: Mapping[str, Any] | None, step: int
) -> int:
    """How often a scheduler was stepped. Its `first` two states show where it counts."""
    whole = [key for key, value in first.items() if type(value) is int]
    counters = {key for key in whole if second.get(key) == first[key] + 1}
    if "last_epoch" in counters:
        return int((saved or {}).get("last_epoch", step) - first["last_epoch"])
    moved = {key for key in whole if saved and saved.get(key, first[key]) != first[key]}
    # Any other number that has moved may count the cycles, with each of which a counter restarts.
    if saved and counters and moved <= counters:
        return int(max((saved[key] - first[key] for key in moved), default=0))
    return step


def _factor(function: Any, step: int) -> float | None:
    with contextlib.suppress(Exception):  # It may not take that step.
        return float(function(step))
    return None


def _is_fixed(value: Any, depth: int = 4) -> bool:
    """Whether a function refers only to plain values, and so neither reads nor changes a state."""
    if isinstance(value, functools.partial):
        held = [value.func, *value.args, *value.keywords.values()]
    elif isinstance(value, types.FunctionType):
        try:
            names = inspect.getclosurevars(value)
        except ValueError:  # One of its variables is yet to be set.
            return False
        held = [*names.nonlocals.values(), *names.globals.values(), *(value.__defaults__ or ())]
    else:
        return isinstance(value, _PLAIN)
    return depth > 0 and all(_is_fixed(each, depth - 1) for each in held)
