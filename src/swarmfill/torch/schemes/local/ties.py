"""Finds weights that are tied by their memory, as `load_state_dict(assign=True)` leaves them.

Streaming adds a sync's result to the live weights, so no value may lie in the parts twice.
"""

from __future__ import annotations

from collections.abc import Collection, Mapping
from typing import NamedTuple

import torch

from swarmfill.errors import UnsupportedValue
from swarmfill.torch.memory import extent_bytes
from swarmfill.torch.state.tensors import PLAIN
from swarmfill.torch.state.wrapped import unwrapped


class _Place(NamedTuple):
    name: str
    tensor: torch.Tensor
    start: int
    stop: int


def twins_among(tensors: Mapping[str, torch.Tensor], trained: Collection[str]) -> dict[str, str]:
    """The later names of each trained tensor's very values, with the first. Refuses any overlap."""
    places = [
        _Place(name, each, each.data_ptr(), each.data_ptr() + extent_bytes(each))
        for name, each in ((name, unwrapped(each)) for name, each in tensors.items())
        if type(each) in PLAIN and each.numel()
    ]
    twins, reaching = dict[str, str](), list[_Place]()
    for place in sorted(places, key=lambda each: each.start):
        reaching = [each for each in reaching if each.stop > place.start]
        for other in (each for each in reaching if each.tensor.device == place.tensor.device):
            if _form(other) == _form(place):
                twins.setdefault(place.name, other.name)
            elif (place.name in trained or other.name in trained) and _overlap(other, place):
                raise UnsupportedValue(
                    place.name,
                    f"it shares memory with {other.name!r} in another shape or order, so each sync "
                    "would move those values twice. Nothing was started. Keep one Parameter, and "
                    "take its transpose or slice in `forward`",
                )
        reaching.append(place)
    moved = {twins.get(name, name) for name in trained}
    return {name: first for name, first in twins.items() if first in moved}


def _form(place: _Place) -> object:
    return place.start, place.tensor.dtype, place.tensor.shape, place.tensor.stride()


def _overlap(first: _Place, second: _Place) -> bool:
    """Whether any byte is in both. Columns of one matrix lie among each other, and share none."""
    marks = torch.zeros(max(first.stop, second.stop) - first.start, dtype=torch.bool, device="cpu")

    def marks_of(place: _Place) -> torch.Tensor:
        tensor, size = place.tensor, place.tensor.itemsize
        strides = [*(stride * size for stride in tensor.stride()), 1]
        return marks.as_strided([*tensor.shape, size], strides, place.start - first.start)

    marks_of(first).fill_(True)
    return bool(marks_of(second).any())
