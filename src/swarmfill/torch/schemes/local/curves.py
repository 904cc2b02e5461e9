"""The rates that schedulers give over a whole run, worked out on copies, without playing it."""

from __future__ import annotations

import bisect
import copy
import functools
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from types import FunctionType, NoneType, SimpleNamespace
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.optim.lr_scheduler import (
    ChainedScheduler,
    CosineAnnealingWarmRestarts,
    LRScheduler,
    MultiplicativeLR,
    SequentialLR,
)

from swarmfill.outer.recipe import SPANS, span
from swarmfill.torch.state.effects import keeps_to_its_arguments, only_compute
from swarmfill.torch.state.replay import RATES

Rates = NDArray[np.float64]
_Curve = Callable[[int], Rates]
"""Gives each group's rate at a step. The steps that are asked for never go back."""

_PLAYED_SPANS = 6
_BUDGET_S = 0.25
"""Of processor time. A function may take longer the later its step is."""
_CONTAINERS = list, dict, set, deque, Counter


class _Unknown(Exception):
    pass


class _HasEffects(Exception):
    """The program's code may do more than give a rate, so only its own steps may run it."""


def rate_of(value: Any) -> float:
    """Equal for a float and a tensor of it. None, as Adafactor may have, counts as 1."""
    return float(str(np.float32(float(value)))) if hasattr(value, "__float__") else 1.0


def scheduled_rates(schedulers: Sequence[LRScheduler]) -> dict[int, Rates]:
    """By the id of each group that has a scheduler, its rates in as many spans as are known.

    They count from the schedulers' own start, however often those have been stepped since.
    """
    groups = [getattr(getattr(each, "optimizer", None), "param_groups", []) for each in schedulers]
    found: dict[int, list[Rates]] = {id(group): [] for own in groups for group in own}
    deadline = time.thread_time() + _BUDGET_S
    for spans in zip(*map(_spans, schedulers), strict=False):
        rates: dict[int, Rates] = {}
        for own, values in zip(groups, spans, strict=True):
            for group, column in zip(own, values.T, strict=True):
                base = rate_of(group.get("initial_lr")) or 1
                rates[id(group)] = (
                    rates[id(group)] * column / base if id(group) in rates else column
                )
        for key, column in rates.items():
            found[key].append(column)
        if time.thread_time() > deadline:
            break
    return {key: np.concatenate([[], *columns]) for key, columns in found.items()}


def _spans(scheduler: LRScheduler) -> Iterator[Rates]:
    """A schedule that has run out, as a table does, holds its last rates."""
    try:
        try:
            curve, count = _curve_of(scheduler), SPANS
        except _Unknown:
            curve, count = _played(scheduler), _PLAYED_SPANS
        last = curve(0).reshape(len(scheduler.optimizer.param_groups))
    except Exception:  # It is the program's own, and may need more than a copy has.
        return
    has_ended = False
    for number in range(count):
        rows = []
        for step in span(number):
            try:
                last = last if has_ended else curve(step).reshape(last.shape)
            except Exception:
                has_ended = True
            rows.append(last)
        yield np.array(rows)


def _curve_of(scheduler: Any) -> _Curve:
    """Raises `_Unknown` for one that steps in a way of its own."""
    stepping = vars(scheduler).get("step", type(scheduler).step)
    if stepping is SequentialLR.step:
        phases, starts = list(map(_curve_of, scheduler._schedulers)), [0, *scheduler._milestones]

        def of_phase(step: int) -> Rates:
            at = bisect.bisect(starts, step) - 1
            return phases[at](step - starts[at])

        return of_phase
    own = _detached(scheduler, _stand_in(scheduler.optimizer))
    if stepping is ChainedScheduler.step:
        phases = list(map(_curve_of, scheduler._schedulers))
        bases = np.array([group["initial_lr"] or 1 for group in own.optimizer.param_groups])
        return lambda step: bases * np.prod([each(step) / bases for each in phases], axis=0)
    if stepping is CosineAnnealingWarmRestarts.step:
        return lambda step: own.step(step) or _present(own)
    if stepping is not LRScheduler.step:
        raise _Unknown
    # One that works each rate out from the last, and has no closed form, is taken from the first.
    kind = next(each for each in type(own).__mro__ if "get_lr" in vars(each))
    rates = own._get_closed_form_lr if "_get_closed_form_lr" in vars(kind) else own.get_lr
    held = (each for value in vars(scheduler).values() for each in _listed(value))
    programs = [each for each in held if callable(each) and not _is_pytorchs(each)]
    if not only_compute(programs if _is_pytorchs(kind) else [*programs, scheduler.get_lr]):
        raise _HasEffects
    own._get_lr_called_within_step, own._is_initial = True, False
    for group in own.optimizer.param_groups:
        group["lr"] = group.get("initial_lr")

    def at(step: int) -> Rates:
        own.last_epoch, own._step_count = step, step + 1
        return np.array(list(map(float, rates())))

    return _compounded(at, _present(own)) if kind is MultiplicativeLR else at


def _listed(value: Any) -> Sequence[Any]:
    return value if type(value) in (list, tuple) else [value]


def _is_pytorchs(value: Any) -> bool:
    return getattr(value, "__module__", None) == LRScheduler.__module__


def _compounded(after_one_step: _Curve, bases: Rates) -> _Curve:
    """Each factor is taken to have held since the last step that was asked for."""
    rates, taken = bases, 0

    def at(step: int) -> Rates:
        nonlocal rates, taken
        with np.errstate(all="ignore"):
            rates, taken = rates * (after_one_step(step) / bases) ** (step - taken), step
        return np.nan_to_num(rates)

    return at


def _played(scheduler: Any) -> _Curve:
    """Only for one that is at its start, and that holds nothing which its steps could change."""
    if scheduler.last_epoch or not _is_plain(scheduler):
        raise _Unknown
    kinds = (each for each in type(scheduler).__mro__ if not _is_pytorchs(each))
    methods = (value for each in kinds for key, value in vars(each).items() if key != "__init__")
    if not all(keeps_to_its_arguments(each) for each in methods if type(each) is FunctionType):
        raise _HasEffects
    trial, own = (_detached(scheduler, _stand_in(scheduler.optimizer)) for _ in range(2))
    trial.step()
    if trial.last_epoch != 1:  # Then that says nothing of where it is.
        raise _Unknown
    taken = 0

    def at(step: int) -> Rates:
        nonlocal taken
        for _ in range(step - taken):
            own.step()
        taken = step
        return _present(own)

    return at


def _is_plain(value: Any) -> bool:
    if isinstance(value, LRScheduler):
        return all(_is_plain(each) for key, each in vars(value).items() if key != "optimizer")
    if type(value) in (list, tuple):
        return all(map(_is_plain, value))
    return isinstance(value, int | float | str | NoneType)


def _present(scheduler: LRScheduler) -> Rates:
    return np.array([float(group["lr"]) for group in scheduler.optimizer.param_groups])


def _stand_in(optimizer: Any) -> Any:
    groups = [
        {key: rate_of(each) if key in RATES else _own(each) for key, each in group.items()}
        for group in optimizer.param_groups
    ]
    defaults = dict(getattr(optimizer, "defaults", {}))
    return SimpleNamespace(param_groups=groups, defaults=defaults, _opt_called=True, step=_no_step)


def _no_step() -> None:
    raise _Unknown


_no_step._wrapped_by_lr_sched = True  # type: ignore[attr-defined]  # Or PyTorch warns.


def _own(value: Any) -> Any:
    if torch.is_tensor(value) and not isinstance(value, torch.nn.Parameter):
        return value.detach().clone()
    return copy.copy(value) if type(value) in _CONTAINERS else value


def _detached(scheduler: Any, optimizer: Any) -> Any:
    """A copy that works on another optimizer. A deep one could take the model with it."""
    own = copy.copy(scheduler)
    for key, value in vars(scheduler).items():
        if isinstance(value, LRScheduler):
            vars(own)[key] = _detached(value, optimizer)
        elif type(value) in (list, tuple) and value and isinstance(value[0], LRScheduler):
            vars(own)[key] = [_detached(each, optimizer) for each in value]
        else:
            vars(own)[key] = _own(value)
    own.optimizer = optimizer
    if hasattr(own, "base_lrs"):
        own.base_lrs = list(map(rate_of, own.base_lrs))
    if hasattr(own, "lr_lambdas"):  # Hundreds of groups may share one function.
        once = {id(each): functools.lru_cache(1)(copy.copy(each)) for each in own.lr_lambdas}
        own.lr_lambdas = [once[id(each)] for each in own.lr_lambdas]
    return own
