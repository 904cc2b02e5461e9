"""Tells whether a schedule that a tool has loaded has the saved run's length, or the program's.

A state dict holds a length that is an attribute, and not one that is inside a function. So a
checkpoint records some points of each schedule's curve, and a resume computes them again.
"""

from __future__ import annotations

import copy
import math
import warnings
from collections.abc import Sequence
from types import SimpleNamespace
from typing import Any

from torch.optim import lr_scheduler
from torch.optim.lr_scheduler import LambdaLR, LRScheduler

from swarmfill.torch.compat import stepping
from swarmfill.torch.state.extras import LAMBDAS

_POINTS = 32
_STOCK = frozenset(("base_lrs", "last_epoch", "_step_count", "_last_lr", "lr_lambdas"))

Curve = tuple[int, list[float | None]]
"""A schedule's planned length, and its highest rate at some points of that. None is an error."""


def curve_of(scheduler: LRScheduler, length: int) -> Curve:
    """PyTorch's own phases are left out where their state dicts say everything."""
    points = [1, 2, max(length - 1, 0), length, 2 * length]  # A warm-up or a cooldown may be short.
    points += sorted({length * at // _POINTS for at in range(_POINTS)} - {0})
    phases = [
        each
        for each in stepping.phases(scheduler)
        if isinstance(each, LAMBDAS) or type(each).__module__ != lr_scheduler.__name__
    ]
    return length, [_rate_at(each, point) for each in phases for point in points]


def has_new_length(scheduler: LRScheduler, saved: Curve | None, length: int) -> bool:
    """Whether it is made for this `length`. Older checkpoints hold no `saved` curve."""
    if saved is None:
        return any(map(_seems_new, stepping.phases(scheduler)))
    if saved[0] == length and isinstance(scheduler, LAMBDAS):
        return True
    return not _agree(curve_of(scheduler, saved[0])[1], saved[1])


def can_move(scheduler: LRScheduler, saved: Curve | None, length: int) -> bool:
    """Not if a part of it still goes by the saved length, as the borders between phases do."""
    spoiled = saved and not _runs_out(saved) and _runs_out(curve_of(scheduler, length))
    return len(stepping.phases(scheduler)) == 1 and not spoiled


def _runs_out(curve: Curve) -> bool:
    """Whether the rate has come down to zero well before the planned end."""
    last = curve[1][-2:] if curve[0] > 2 else []
    return bool(last) and all(each is not None and each <= 0 for each in last)


def _seems_new(phase: LRScheduler) -> bool:
    """Whether its function has loaded nothing, or no longer gives the saved rate."""
    if not isinstance(phase, LAMBDAS):
        return False
    state = phase.state_dict()
    own = [each for key, each in state.items() if key not in _STOCK and type(each) is not bool]
    if not (own or any(state.get("lr_lambdas", ()))):
        return True
    rates = [_rate_at(phase, phase.last_epoch)], [max(map(float, phase.get_last_lr()))]
    return isinstance(phase, LambdaLR) and not _agree(*rates)


def _rate_at(phase: Any, point: int) -> float | None:
    """It asks a copy, since `get_lr` may change the scheduler or its optimizer."""
    try:
        twin, groups = copy.copy(phase), [dict(each) for each in phase.optimizer.param_groups]
        twin.optimizer = SimpleNamespace(param_groups=groups, defaults=phase.optimizer.defaults)
        twin.last_epoch = point
        if isinstance(phase, LAMBDAS):
            twin.lr_lambdas = list(map(copy.copy, phase.lr_lambdas))
        with warnings.catch_warnings(action="ignore"):
            return max(map(float, twin.get_lr()))
    except Exception:
        return None


def _agree(ours: Sequence[float | None], theirs: Sequence[float | None]) -> bool:
    return len(ours) == len(theirs) and all(
        one is other if one is None or other is None else math.isclose(one, other, rel_tol=1e-6)
        for one, other in zip(ours, theirs, strict=True)
    )
