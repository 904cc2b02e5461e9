"""An inner optimizer's own copies of the weights, such as master weights or Lookahead's slow ones.

It would pull the model back to them after every sync, so they move with the model.
"""

from __future__ import annotations

import contextlib
import copy
import functools
import logging
import math
import numbers
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch.optim import Optimizer

from swarmfill.errors import UnsupportedValue
from swarmfill.torch import stepping, trial
from swarmfill.torch.local.miniature import aside, holds_the_model, miniature_of
from swarmfill.torch.ranks.sharding import local
from swarmfill.torch.wrappers import layers, within

log = logging.getLogger(__name__)

Key = tuple[int, Any]
"""A layer of the optimizer, and a key in the state that it has for each parameter."""

_KNOWN = ("torch.", "swarmfill.")
_STEPS = 12
_CLOSE = 0.1
_TINY_RATE, _LONG_STEPS, _STILL = 1e-10, 256, 0.01
_HALF_EPS = 1e-3
"""In float16 the squares of a trial's small gradients are 0, and Adam would divide by them."""
_REMEDY = "Use one that keeps them in its state"


def keys_of_copies(optimizer: Optimizer) -> frozenset[Key] | None:
    """Tries a third party's on tiny parameters, or gives None if that cannot be done.

    Raises if it would undo a sync all the same.
    """
    if all(type(each).__module__.startswith(_KNOWN) for each in layers(optimizer)):
        return frozenset()
    for name in (names := _attributes_like_the_weights(optimizer)):
        if not _is_harmless(optimizer, name):  # Nothing says which parameter such a copy is of.
            reason = f"it keeps its own weights in {name!r}, where no sync reaches. {_REMEDY}"
            raise UnsupportedValue(type(optimizer).__name__, reason)
    if names or holds_the_model(optimizer):  # A copy of it would take as much memory again.
        return None
    try:
        with torch.enable_grad():
            first = _Trial(optimizer, 0)
            if optimizer.state and not first.has_state:  # Only its `__init__` makes any.
                return None
            keys = first.keys()
            # Moments that decay has entered also remember the old weights, though only for a while.
            undoes = all(_undoes(optimizer, keys, decays) for decays in (True, False))
    except Exception:  # It may need real shapes, a process group or a closure.
        log.debug("The inner optimizer cannot be tried on tiny parameters.", exc_info=True)
        return None
    if undoes:
        reason = (
            f"it moves the weights back to values of its own, and so undoes each sync. {_REMEDY}"
        )
        raise UnsupportedValue(type(optimizer).__name__, reason)
    make = functools.partial(_Trial, optimizer)
    return frozenset(key for key in keys if not _is_reference(make, key, keys - {key}))


def references_of_untried(optimizer: Optimizer) -> frozenset[Key]:
    """For one that holds the model, or whose state only its `__init__` makes.

    Its miniature may not do all that it does, so a reference must be seen to count.
    """
    seen = keys_seen(optimizer)
    make = functools.partial(_Trial, optimizer, given=seen)
    try:
        with torch.enable_grad():
            keys = seen | make(0).keys()
    except Exception:
        log.debug("The inner optimizer's miniature cannot be tried.", exc_info=True)
        return frozenset()
    idle = (key for key in keys if _is_reference(make, key, keys - {key}))
    return frozenset(key for key in idle if _counts(make, key))


def _is_reference(make: Callable[..., _Trial], key: Key, others: frozenset[Key]) -> bool:
    """Whether it is a constant of the objective, such as the pretrained weights of L2-SP.

    That pulls in proportion to the rate, if it pulls yet. A working copy changes, or pulls back
    at any rate.
    """
    slow = functools.partial(make, decays=False, rate=_TINY_RATE)
    try:
        with torch.enable_grad():
            return not any(slow(0).changes(key, others, slow(1))) and not _waits(slow, key, others)
    except Exception:
        log.debug("The inner optimizer cannot be tried at a tiny rate.", exc_info=True)
        return False


def _waits(slow: Callable[[int], _Trial], key: Key, others: frozenset[Key]) -> bool:
    """Whether it is a working copy whose period is longer than a trial, as `Lookahead`'s may be."""
    try:
        here = slow(0)
        return here.shorten_periods() and all(here.changes(key, others, slow(1)))
    except Exception:
        log.debug("The inner optimizer cannot be tried with shorter periods.", exc_info=True)
        return False


def _counts(make: Callable[..., _Trial], place: Key | str) -> bool:
    """Whether any step reads what is there. A NaN shows even in a pull whose strength is 0."""
    try:
        with torch.enable_grad():
            sound, spoiled = (make(0, rate=1.0) for _ in range(2))
            for each in spoiled.held(place):
                each.fill_(math.nan)
            sound.shorten_periods()
            spoiled.shorten_periods()
            rounds = range(_LONG_STEPS // _STEPS + 1)
            return not all(_same(sound.end(), spoiled.end()) for _ in rounds)
    except Exception:
        log.debug("The inner optimizer cannot be tried with a spoiled tensor.", exc_info=True)
        return False


def _is_harmless(optimizer: Optimizer, name: str) -> bool:
    """Whether an attribute's copies are seen to be in use, and yet not to undo a sync."""
    make = functools.partial(_Trial, optimizer, given=keys_seen(optimizer))
    try:
        with torch.enable_grad():
            here, there = (make(far, False, _TINY_RATE) for far in (0, 1))
            before = _joined(here.held(name))
            here.shorten_periods()
            if not here.stays(there):
                return False
            here.spoil()  # In bfloat16 no usual step may change a slow average.
            return not _same(_joined(here.held(name)), before) or _counts(make, name)
    except Exception:
        log.debug("The inner optimizer's miniature cannot be tried.", exc_info=True)
        return False


def _undoes(optimizer: Optimizer, keys: frozenset[Key], decays: bool) -> bool:
    still, there, moved = (_Trial(optimizer, far, decays) for far in (0, 1, 0))
    for each in (still, there, moved):  # A sum may follow the weights only at first.
        each.end()
    moved.move(keys, there)
    ends = [each.end() for each in (still, there, moved)]
    undone, followed = (float((ends[2] - each).norm()) for each in ends[:2])
    return 2 * undone < 3 * followed and undone < float((ends[1] - ends[0]).norm()) * 0.75


def keys_seen(optimizer: Optimizer) -> frozenset[Key]:
    """Those under which its real state is close to the weights, taking all parameters together."""
    norms: dict[Key, tuple[float, float]] = {}
    for at, layer in enumerate(layers(optimizer)):
        for key, value, param in _entries(layer, stepping.params_of(optimizer)):
            if pair := _distance_and_size(value, param):
                distance, size = norms.get((at, key), (0.0, 0.0))
                norms[at, key] = math.hypot(distance, pair[0]), math.hypot(size, pair[1])
    return frozenset(key for key, (distance, size) in norms.items() if distance < size * _CLOSE)


def keys_in_doubt(optimizer: Optimizer, params: Sequence[torch.Tensor]) -> frozenset[Key]:
    """Those whose tensors are the same as weights that were never set, as after `to_empty`.

    They may be copies, or moments that start from the zeros that such weights often are.
    """
    alike: dict[Key, bool] = {}
    for at, layer in enumerate(layers(optimizer)):
        for key, value, param in _entries(layer, params):
            if pair := _comparable(value, param):
                alike[at, key] = _same(*pair) and alike.get((at, key), True)
    return frozenset(key for key, same in alike.items() if same)


def copies_in(
    optimizer: Optimizer, keys: frozenset[Key], param: torch.Tensor
) -> list[torch.Tensor]:
    """This rank's rows of each. Most are made in the optimizer's first step."""
    if not keys:
        return []
    held, rows = layers(optimizer), local(param)
    entries = (_entry(held[at], key, param) for at, key in keys)
    found = {id(each): each for each in entries if torch.is_tensor(each)}
    owns = (local(each) for each in found.values() if local(each).numel() == rows.numel())
    return [each.view(rows.shape) for each in owns if each.data_ptr() != rows.data_ptr()]


class _Trial:
    """A copy of the optimizer, after one step from weights that are so `far` from the usual.

    It has one parameter in each group. If keys are `given`, it is a miniature with all of them, and
    starts from a state like the real one, with its weights under those keys.
    """

    def __init__(
        self,
        optimizer: Optimizer,
        far: int,
        decays: bool = True,
        rate: float | None = None,
        given: frozenset[Key] | None = None,
    ) -> None:
        self._bits, self._steps, groups = np.random.PCG64(0), 0, trial.groups_of(optimizer)
        self._rate = rate
        for group, real in zip(groups, optimizer.param_groups, strict=True):
            if not decays and group.get("weight_decay"):
                group["weight_decay"] = 0.0
            for like in real["params"][:1]:
                if like.dtype is torch.float16 and isinstance(group.get("eps"), float):
                    group["eps"] = max(group["eps"], _HALF_EPS)
                if given is None:
                    values, shift = (self._noise(like) * 64 for _ in range(2))
                    group["params"] = [trial.parameter(values + far * shift, like)]
        self._params = [param for group in groups for param in group["params"]]
        if given is None:
            self._optimizer = trial.copy_of(optimizer, groups)
        else:
            self._optimizer = miniature_of(optimizer, groups, functools.partial(_alike, far=far))
            self._params = stepping.params_of(self._optimizer)
            self._fill(optimizer, given)
        self._step()

    @property
    def has_state(self) -> bool:
        return bool(self._optimizer.state)

    def keys(self) -> frozenset[Key]:
        return frozenset(
            (at, key)
            for at, layer in enumerate(layers(self._optimizer))
            for key, value, param in _entries(layer, self._params)
            if _resembles(value, param)
        )

    def move(self, keys: frozenset[Key], to: _Trial) -> None:
        """As a sync does, to weights that the optimizer could have reached."""
        for param, theirs in zip(self._params, to._params, strict=True):
            shift = (theirs - param).detach()
            for each in (param.detach(), *copies_in(self._optimizer, keys, param)):
                each.add_(shift.to(each.device))

    def shorten_periods(self) -> bool:
        """Any whole number among its settings may be one. False if none outlasts a trial."""
        tables: list[Any] = [*map(vars, layers(self._optimizer)), *self._optimizer.param_groups]
        long = [
            (table, name)
            for table in tables
            for name, value in table.items()
            if isinstance(value, numbers.Integral) and int(value) > _LONG_STEPS
        ]
        for table, name in long:
            table[name] = _STEPS
        return bool(long)

    def changes(self, key: Key, others: frozenset[Key], to: _Trial) -> tuple[bool, bool]:
        """Whether it and the weights change, after a move that leaves it out.

        Both are of the first step in which either does.
        """
        first = _joined(self.held(key))
        for still in self._steps_after_move(others, to):
            if any(changed := (not torch.equal(_joined(self.held(key)), first), not still)):
                return changed
        return False, False

    def stays(self, to: _Trial) -> bool:
        """Whether the weights stay where a sync puts them and the copies in its state."""
        return all(self._steps_after_move(self.keys(), to))

    def spoil(self) -> None:
        """Steps from weights that are NaN, which shows in whatever follows them."""
        for param in self._params:
            param.detach().fill_(math.nan)
        with contextlib.suppress(Exception):
            self.end()

    def held(self, place: Key | str) -> list[torch.Tensor]:
        """The tensors under a key of its state, or in the attribute of that name."""
        if not isinstance(place, str):
            own = frozenset([place])
            return [c for each in self._params for c in copies_in(self._optimizer, own, each)]
        params = set(map(id, self._params))
        leaves = (e for name, e in aside(self._optimizer) if name == place and id(e) not in params)
        return [each.detach() for each in leaves if torch.is_tensor(each)]

    def end(self) -> torch.Tensor:
        for _ in range(_STEPS):
            self._step()
        return _joined(self._params)

    def _steps_after_move(self, keys: frozenset[Key], to: _Trial) -> Iterator[bool]:
        """After each, whether the weights are still where they were put."""
        before = _joined(self._params)
        self.move(keys, to)
        moved = _joined(self._params)
        for _ in range(_LONG_STEPS):
            self._step()
            yield bool((_joined(self._params) - moved).norm() < (moved - before).norm() * _STILL)

    def _fill(self, real: Optimizer, given: frozenset[Key]) -> None:
        likes = stepping.params_of(real)
        for at, (ours, its) in enumerate(zip(layers(self._optimizer), layers(real), strict=True)):
            for like, param in zip(likes, self._params, strict=True):
                for key, value in its.state.get(like, {}).items():
                    if torch.is_tensor(value) and value.shape == like.shape:
                        own = param.detach().to(value.device, value.dtype) * ((at, key) in given)
                        ours.state[param].setdefault(key, own)
                    else:
                        ours.state[param].setdefault(key, copy.deepcopy(value))

    def _step(self) -> None:
        self._steps += 1
        # An optimizer within it may have groups of its own, and a scheduler within it sets them.
        for group in (each for layer in within(self._optimizer) for each in layer.param_groups):
            if self._rate and group.get("lr") is not None:
                group["lr"] = group["lr"] * 0 + self._rate  # It may be a tensor.
        for param in self._params:
            trial.give_gradient(param, self._noise(param))
        stepping.step(self._optimizer, self._steps)

    def _noise(self, like: torch.Tensor) -> torch.Tensor:
        return trial.noise(self._bits, [4] * max(like.ndim, 1), like.dtype, like.device)


def _alike(like: torch.Tensor, far: int) -> torch.Tensor:
    """The same for all, as nothing says whose a copy is. Positive, as some are sums of squares."""
    bits, shape = np.random.PCG64(0), [4] * max(like.ndim, 1)
    values, shift = (trial.noise(bits, shape, torch.float32, like.device) * 64 for _ in range(2))
    return (values.abs() + 1 + far * shift).to(like.dtype)


def _same(one: torch.Tensor, other: torch.Tensor) -> bool:
    return torch.allclose(one, other, rtol=0, atol=0, equal_nan=True)


def _joined(tensors: Iterable[torch.Tensor]) -> torch.Tensor:
    return torch.cat([each.detach().flatten().float().cpu() for each in tensors])


def _entries(layer: Any, params: Iterable[torch.Tensor]) -> Iterator[tuple[Any, Any, torch.Tensor]]:
    """Each key with its value for each of the parameters."""
    tables = [key for key in layer.state if isinstance(key, str)]
    for param in params:
        own = layer.state.get(param)
        for key in [*tables, *(own if isinstance(own, dict) else ())]:
            yield key, _entry(layer, key, param), param


def _entry(layer: Any, key: Any, param: torch.Tensor) -> Any:
    """Most have `state[param][key]`, and a wrapper such as TRAC has `state[key][param]`."""
    own, table = layer.state.get(param), layer.state.get(key)
    if isinstance(own, dict) and key in own:
        return own[key]
    return table.get(param) if isinstance(table, dict) else None


def _resembles(value: object, param: torch.Tensor) -> bool:
    pair = _distance_and_size(value, param)
    return pair is not None and pair[0] <= pair[1] * _CLOSE


def _distance_and_size(value: object, param: torch.Tensor) -> tuple[float, float] | None:
    pair = _comparable(value, param)
    return pair and (float((pair[0] - pair[1]).norm()), float(pair[0].norm()))


def _comparable(value: object, param: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor] | None:
    """None unless the value could be a copy of the parameter."""
    if not (torch.is_tensor(value) and value.is_floating_point()) or value.is_sparse:
        return None
    ours, theirs = local(param), local(value)
    if ours.numel() != theirs.numel() or ours.data_ptr() == theirs.data_ptr():
        return None
    ours, theirs = (each.flatten().float().cpu() for each in (ours, theirs))
    return ours, theirs


def _attributes_like_the_weights(optimizer: Optimizer) -> list[str]:
    params = {id(each): each for each in stepping.params_of(optimizer)}
    by_size = sorted(params.values(), key=torch.numel, reverse=True)  # LoRA's largest may be all 0.
    largest = next((each for each in by_size if not each.is_meta and local(each).any()), None)
    if largest is None:
        return []
    names: list[str] = []
    for name, each in aside(optimizer):
        if name not in names and id(each) not in params and _resembles(each, largest):
            names.append(name)
    return names
