"""Loss scaling, in which the group and not the `GradScaler` decides whether a step overflowed."""

from __future__ import annotations

import math
from collections.abc import Iterable
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler, OptState
from torch.optim import Optimizer

from swarmfill.updates.results import Update

MIN_SCALE = 1.0
"""A gradient that is not finite at this scale is taken for a fault, and not for an overflow."""
_FIRST_SCALE = 2.0**16
_MOST_BACKOFFS = 64
_FAULTS_WHEN_BROKEN = 8
"""A bad batch moves from worker to worker, so none fails this often in a row for its sake."""
_FAILING = "failing"
_LEAST_SCALE = 2.0**-24
"""The scaler's own rule goes on to 0, where every gradient unscales to NaN for ever."""


def unscale(scaler: GradScaler | None, optimizers: Iterable[Optimizer]) -> None:
    """Unscales whatever the loop has not, and makes the scaler forget the overflows that it saw."""
    if scaler:
        stages = scaler._per_optimizer_states
        for optimizer in optimizers:
            # A worker that has had no batch yet has no gradient, and no scale on its device.
            if scaler._scale is not None and stages[id(optimizer)]["stage"] is OptState.READY:
                scaler.unscale_(optimizer)
        stages.clear()


def expects_overflow(scaler: GradScaler | None) -> bool:
    return scaler is not None and scaler.get_scale() > MIN_SCALE


def may_be_overflow(scaler: GradScaler | None, loss: float | None) -> bool:
    """Whether the scale may explain a gradient that is not finite. It cannot if the loss is not."""
    return expects_overflow(scaler) and (loss is None or math.isfinite(loss))


def undo_backoffs(scaler: GradScaler | None, count: int) -> None:
    """Raises the scale by `count` backoffs, each of which would take thousands of steps to undo."""
    if scaler and count:
        state = scaler.state_dict()
        factor = state["backoff_factor"] ** min(count, _MOST_BACKOFFS)
        _raise_scale(scaler, min(max(state["scale"], MIN_SCALE) / factor, _FIRST_SCALE))


def update_scale(scaler: GradScaler | None, finite: bool, device: torch.device) -> None:
    """Updates the scale by the scaler's own rule, by showing it one stand-in gradient."""
    if scaler:
        finite = finite or scaler.get_scale() <= _LEAST_SCALE
        stand_in = torch.zeros((), device=device)
        stand_in.grad = scaler.scale(torch.full_like(stand_in, 0.0 if finite else math.inf))
        holder = object.__new__(Optimizer)
        holder.param_groups = [{"params": [stand_in]}]
        scaler.unscale_(holder)
        scaler.update()


def broken_workers(scaler: GradScaler | None, notes: dict[str, Any], update: Update) -> set[str]:
    """Returns the workers that fail at any scale while others do not, and undoes their backoffs.

    `notes` are replicated. They keep each failing worker's scale at the first of its failures in a
    row, and how many of those came when the scale could no longer be the cause.
    """
    if not scaler or not (update.nonfinite or _FAILING in notes):
        return set()
    ended = {*update.contributors, *update.departed}
    failing = {name: each for name, each in notes.pop(_FAILING, {}).items() if name not in ended}
    for name in update.nonfinite if update.contributors else ():
        first_scale, faults = failing.get(name, (scaler.get_scale(), 0))
        if faults < _FAULTS_WHEN_BROKEN and not expects_overflow(scaler):
            faults += 1
            if faults == _FAULTS_WHEN_BROKEN:
                _raise_scale(scaler, first_scale)
        failing[name] = first_scale, faults
    if failing:
        notes[_FAILING] = failing
    return {name for name, (_, faults) in failing.items() if faults == _FAULTS_WHEN_BROKEN}


def _raise_scale(scaler: GradScaler, scale: float) -> None:
    state = scaler.state_dict()
    scaler.load_state_dict(state | {"scale": max(state["scale"], scale)})
