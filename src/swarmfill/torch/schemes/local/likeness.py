"""Tells from a few values whether an optimizer's tensors resemble the weights."""

from __future__ import annotations

import functools
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import torch
import xxhash
from torch.optim import Optimizer

from swarmfill.torch.compat import stepping
from swarmfill.torch.state.sharding import local

_SAMPLED_TENSORS, _SAMPLED_VALUES = 8, 256
"""For each key or attribute. A look then costs the same for a model of any size."""
_CLOSE = 0.1
"""A copy's distance from the weights is under this share of their spread around their mean."""
_FIRST_VALUES = 64


class Held(NamedTuple):
    tensor: torch.Tensor
    param: torch.Tensor | None
    """The parameter in whose state the tensor is.

    None for an attribute, a group's entry or a vector of several parameters.
    """


class Look:
    """Compares the tensors under one name with the weights. Uniform weights resemble nothing."""

    def __init__(self, optimizer: Optimizer, held: Sequence[Held]) -> None:
        self._hash, self._sample = xxhash.xxh3_128(), functools.cache(_sample)
        self.seen = b""
        """A digest of the values that were compared. It is empty if no weights had a spread."""
        in_state = [each for each in held if each.param is not None and could_copy(*each)]
        together = sum((self._compare(*each) for each in _spaced(in_state)), torch.zeros(2))
        aside = [each.tensor for each in held if each.param is None]
        singly = (self._compare(*pair) for pair in _candidates(optimizer, aside))
        self.resembles = _is_close(together) or any(map(_is_close, singly))

    def _compare(self, tensor: torch.Tensor, param: Any) -> torch.Tensor:
        found = _distance_and_spread(values := self._sample(tensor), self._sample(param))
        if found[1] > 0:
            self._hash.update(values.numpy().tobytes())
            self.seen = self._hash.digest()
        return found


def is_uniform(param: torch.Tensor) -> bool:
    """Whether its first values are all alike, as those of a new bias or gain are."""
    return len(set(_take(local(param), _FIRST_VALUES, 1).tolist())) == 1 < local(param).numel()


def _candidates(
    optimizer: Optimizer, tensors: Sequence[torch.Tensor]
) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    """Pairs of a tensor and a parameter that it could copy.

    A vector of several parameters would begin with a group's first, or in reverse with its last.
    """
    params = stepping.params_of(optimizer) if tensors else []
    sizes = {local(each).numel() for each in params}
    for tensor in _spaced([each for each in tensors if local(each).numel() in sizes]):
        yield from ((tensor, param) for param in params if could_copy(tensor, param))
    groups = (group["params"] for group in optimizer.param_groups)
    ends = [param for each in groups for param in (*each[:1], *each[1:][-1:])]
    for vector in _spaced([local(each) for each in tensors if each.ndim == 1]):
        for param in ends if vector.layout is torch.strided else ():
            if (size := local(param).numel()) < len(vector) and could_copy(vector[:size], param):
                yield vector[:size], param


def could_copy(tensor: torch.Tensor, param: Any) -> bool:
    theirs, rows = local(tensor), local(param)
    return (
        theirs.numel() == rows.numel()
        and theirs.is_floating_point()
        and type(theirs) is torch.Tensor
        and theirs.layout is torch.strided
        and theirs.data_ptr() != rows.data_ptr()
    )


def _spaced(items: Sequence[Any]) -> Sequence[Any]:
    # An odd stride does not fall on every layer's bias, or on every LoRA matrix that begins at 0.
    return items[:: len(items) // _SAMPLED_TENSORS | 1]


def _sample(tensor: Any) -> torch.Tensor:
    """Values at even intervals of its logical order."""
    rows = local(tensor)
    return _take(rows, _SAMPLED_VALUES, max(rows.numel() // _SAMPLED_VALUES, 1))


def _take(rows: torch.Tensor, most: int, stride: int) -> torch.Tensor:
    count = min(rows.numel(), most)
    if rows.is_meta or rows.element_size() == 1:  # `take` has no kernel for float8.
        return torch.zeros(count, device="cpu")
    places = torch.arange(count, device=rows.device) * stride
    return rows.take(places).to("cpu", torch.float32)


def _distance_and_spread(values: torch.Tensor, weights: torch.Tensor) -> torch.Tensor:
    """Both are squared, so that several tensors' can be added up."""
    shifted = weights - weights[:1]  # Exactly 0 if all are alike, however their mean rounds.
    spread = (shifted - shifted.mean()).square().sum()
    return torch.stack([(values - weights).square().sum(), spread])


def _is_close(distance_and_spread: torch.Tensor) -> bool:
    distance, spread = distance_and_spread.tolist()
    return bool(distance < spread * _CLOSE**2)
