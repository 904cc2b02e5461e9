"""Lets a schedule-free optimizer switch to `eval()` on one worker, between two commits.

Its own `eval()` moves the parameters in place, and `train()` brings back other bits. So the model
is given copies that were moved, and the replicated parameters are not touched.
"""

from __future__ import annotations

import contextlib
import copy
import functools
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch
from torch.optim import Optimizer

from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import hook_names, layers

_PATCHED = ("step", "train", "eval")
"""A scheduler or a worker puts functions there that call the real optimizer."""


class Modes:
    def __init__(self, model: torch.nn.Module, optimizers: Iterable[Optimizer]) -> None:
        self._model = model
        self._switchable = [
            layer
            for optimizer in optimizers
            for layer in layers(optimizer)
            if all(callable(getattr(layer, mode, None)) for mode in ("train", "eval"))
        ]
        self._undo: dict[Any, contextlib.ExitStack] = {}
        """For each optimizer that is in `eval()`."""

    @property
    def evaluating(self) -> bool:
        return bool(self._undo)

    def train(self) -> None:
        for optimizer in self._switchable:
            optimizer.train()

    @contextlib.contextmanager
    def taken_over(self, leave: Callable[[], object]) -> Iterator[None]:
        """An optimizer that ends in `eval()` then switches in place, after `leave` has run."""
        for optimizer in self._switchable:
            optimizer.eval = functools.partial(self._eval, optimizer)
            optimizer.train = functools.partial(self._train, optimizer)
        try:
            yield
        finally:
            evaluating = list(self._undo)
            for optimizer in self._switchable:
                self._train(optimizer)
                del optimizer.eval, optimizer.train
            for optimizer in evaluating:
                leave()
                optimizer.eval()

    def _eval(self, optimizer: Any) -> None:
        if optimizer in self._undo:
            return
        twins = {param: _twin_of(param) for param in stepping.params_of(optimizer)}
        stand_in = _redirected(optimizer, twins)
        stand_in.eval()
        undo = self._undo[optimizer] = contextlib.ExitStack()

        def replace(holder: dict[str, Any], key: str, value: object) -> None:
            undo.callback(holder.__setitem__, key, holder[key])
            holder[key] = value

        for module in self._model.modules():
            for key, param in module._parameters.items():
                if param in twins:
                    replace(module._parameters, key, twins[param])
        # The flags switch too, so that state dicts that are saved now agree with each other.
        holders = ([*map(vars, layers(each)), *each.param_groups] for each in (optimizer, stand_in))
        for ours, theirs in zip(*holders, strict=True):
            for key, flag in theirs.items():
                if isinstance(flag, bool) and ours.get(key, flag) is not flag:
                    replace(ours, key, flag)

    def _train(self, optimizer: Any) -> None:
        if optimizer in self._undo:
            self._undo.pop(optimizer).close()


def _twin_of(param: torch.Tensor) -> torch.Tensor:
    twin = stepping.parameter(param.detach().clone(), like=param)
    vars(twin.requires_grad_(param.requires_grad)).update(vars(param))
    return twin


def _redirected(optimizer: Optimizer, twins: dict[torch.Tensor, torch.Tensor]) -> Any:
    """The optimizer with the same tensors in its state, and `twins` for its parameters.

    The real one cannot be redirected, since another thread may be reading it for a joiner.
    """
    replaced: dict[int, Any] = {id(param): twin for param, twin in twins.items()}
    for layer in reversed(layers(optimizer)):
        states = {twins.get(key, key): copy.copy(each) for key, each in layer.state.items()}
        replaced.setdefault(id(layer.state), defaultdict(dict, states))
        replaced[id(layer)] = stand_in = object.__new__(type(layer))
        for key, value in vars(layer).items():
            if key in hook_names(layer):
                vars(stand_in)[key] = OrderedDict()
            elif key not in _PATCHED:
                vars(stand_in)[key] = copy.deepcopy(value, replaced)
    return stand_in
