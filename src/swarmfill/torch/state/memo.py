"""What was worked out about a state's tensors, kept for as long as they lie as they did."""

from __future__ import annotations

import itertools
import operator
from collections.abc import Callable, Sequence
from typing import Any

import torch

from swarmfill.state import collector
from swarmfill.state.layout import Tensor
from swarmfill.state.placement import Place, Places
from swarmfill.torch.memory import HostViews
from swarmfill.torch.state import places
from swarmfill.torch.state.stream import buffers_of
from swarmfill.torch.state.tensors import Flat, spec_of

_SMALL_BYTES = 256 << 10
"""With tensors larger than this on average, making their views costs little beside reading them."""
_IDLE_CAPTURES = 16
_NONE = slice(0, 0)
_BATCH = 2048
"""So many tensors are looked at in one turn at the interpreter lock, which takes about 1 ms."""
_LOOKS: tuple[Callable[[torch.Tensor], Any], ...] = (
    type,
    torch.Tensor.data_ptr,
    torch.Tensor.storage_offset,
    torch.Tensor.stride,
    operator.attrgetter("shape"),
    operator.attrgetter("dtype"),
)


class LayoutMemo:
    """It refers to no tensor, so it keeps none alive. The `steady` ones never change their form."""

    def __init__(self, fixed: tuple[str, ...], steady: slice = _NONE) -> None:
        self._fixed, self._steady = fixed, steady
        self._last: tuple[Any, list[list[Any]], tuple[Tensor, ...], Places] = None, [], (), {}

    @collector.paused()
    def survey(self, flat: Flat) -> dict[str, Place]:
        """Sets `flat.specs`, to the very same tuple as before if they are equal."""
        tensors = list(flat.tensors.values())
        del tensors[self._steady]
        key = list(flat.tensors), flat.usual_strides
        last_key, looks, specs, found = self._last
        if key != last_key or not _look_like(tensors, looks):
            fresh = tuple(itertools.starmap(spec_of, flat.tensors.items()))
            flat.specs = specs = specs if fresh == specs else fresh
            found = places.tensor_places(flat, self._fixed)
            looks = [list(map(look, batch)) for batch in _batches(tensors) for look in _LOOKS]
            self._last = key, looks, specs, found
        flat.specs = specs
        return {**found, **places.array_places(flat)}


class ViewMemo:
    """Views hold their memory, so a tensor at the same address is the same memory.

    For that reason they are kept only for many small tensors, and only while they are in use.
    """

    def __init__(self, steady: slice) -> None:
        self._last: tuple[HostViews, list[int]] | None = None
        self._idle = 0
        self._steady, self._steady_views = steady, HostViews([])

    def buffers(self, tensors: Sequence[torch.Tensor]) -> Sequence[memoryview]:
        """The `steady` tensors last as long as the state, so their views are always kept."""
        others, steady, kept = list(tensors), tensors[self._steady], self._steady_views
        if not (steady and steady[0].is_cpu):
            return buffers_of(others, self.views)
        if kept.starts != list(map(torch.Tensor.data_ptr, steady)):
            kept = self._steady_views = HostViews(steady)
        del others[self._steady]
        return buffers_of(others, self.views, kept.buffers, self._steady.start)

    @collector.paused()
    def views(self, tensors: Sequence[torch.Tensor]) -> HostViews:
        last, self._idle = self._last, 0
        sizes = [tensor.nbytes for tensor in tensors]
        if last and last[1] == sizes and last[0].starts == [t.data_ptr() for t in tensors]:
            return last[0]
        views = HostViews(tensors)
        self._last = (views, sizes) if sum(sizes) < _SMALL_BYTES * len(sizes) else None
        return views

    def captured(self) -> None:
        self._idle += 1
        if self._idle > _IDLE_CAPTURES:
            self._last = None


def _batches(tensors: list[torch.Tensor]) -> list[list[torch.Tensor]]:
    return [tensors[start : start + _BATCH] for start in range(0, len(tensors), _BATCH)]


def _look_like(tensors: list[torch.Tensor], looks: list[list[Any]]) -> bool:
    pairs = zip(itertools.product(_batches(tensors), _LOOKS), looks, strict=True)
    try:
        return all(all(map(operator.eq, map(look, batch), seen)) for (batch, look), seen in pairs)
    except RuntimeError:  # One has turned sparse, say. Its spec will name it.
        return False
