"""What a third party's optimizer keeps outside its `state`, such as a count of its steps."""

from __future__ import annotations

import contextlib
import copy
from collections import deque
from collections.abc import Iterator
from typing import Any

import torch

_NOT_ITS_OWN = ("state", "param_groups", "defaults", "_opt_called")
_MOST_VALUES, _MAX_DEPTH = 4096, 4


class Attributes:
    """Only those that a step has changed are reset, so the program's own settings stay."""

    def __init__(self, layer: Any) -> None:
        self._layer, self._changed = layer, set[str]()
        self._first = {name: _copied(value) for name, value in self._unchanged().items()}

    @contextlib.contextmanager
    def watching_a_step(self) -> Iterator[None]:
        before = self._marks()
        yield
        self._changed.update(n for n, mark in self._marks().items() if before.get(n) != mark)

    def reset(self) -> None:
        for name in self._changed:
            vars(self._layer).pop(name, None)
            if name in self._first:
                vars(self._layer)[name] = _copied(self._first[name])

    def _marks(self) -> dict[str, object]:
        return {name: _mark(value) for name, value in self._unchanged().items()}

    def _unchanged(self) -> dict[str, Any]:
        layer, known = self._layer, {*_NOT_ITS_OWN, *self._changed}
        return {
            name: value
            for name, value in vars(layer).items()
            if name not in known and value is not layer.state and value is not layer.param_groups
        }


class _Zeros:
    """Stands for a large tensor that began as zeros, and takes no memory."""

    def __init__(self, tensor: torch.Tensor) -> None:
        self.tensor = tensor


def _copied(value: Any, depth: int = 0) -> Any:
    """Weights, their copies and other objects stay the very ones."""
    if isinstance(value, _Zeros):
        return value.tensor.zero_()
    if type(value) is torch.Tensor and not (value.requires_grad or value.is_meta):
        if value.numel() <= _MOST_VALUES:
            return value.clone()
        return value if value.any() else _Zeros(value)
    if depth < _MAX_DEPTH and isinstance(value, dict):
        (table := copy.copy(value)).update({k: _copied(v, depth + 1) for k, v in value.items()})
        return table
    if depth < _MAX_DEPTH and type(value) in (list, tuple):
        return type(value)(_copied(each, depth + 1) for each in value)
    return copy.copy(value) if isinstance(value, set | deque) else value


def _mark(value: Any, depth: int = 0) -> object:
    """It changes with the value. Reading a tensor would wait for its device."""
    if torch.is_tensor(value):
        return id(value), 0 if value.requires_grad else value._version
    if depth < _MAX_DEPTH and isinstance(value, dict | list | tuple | set | deque):
        items = value.values() if isinstance(value, dict) else value
        return [_mark(each, depth + 1) for each in items]
    return (value,) if isinstance(value, int | float) else id(value)
