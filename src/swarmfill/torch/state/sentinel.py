"""Notices that a loop has swapped other weights into the model, as for validating their average.

Such a loop writes through `.data`, which leaves no other trace, and undoes it before its commit.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable

import torch

from swarmfill.bulk import blocks
from swarmfill.errors import UnsupportedValue
from swarmfill.state.store import Range, Store
from swarmfill.torch.device.store import TensorStore
from swarmfill.torch.memory import HostViews, dense, held
from swarmfill.transfer.store import HostStore

_PARAMS, _VALUES, _MIDDLE_BYTES = 4, 16, 64


class Sentinel:
    """It samples a few parameters closely, and the middle of every one.

    A swap begins with the first and is undone with the last, so both are among the few.
    """

    def __init__(self, tensors: Iterable[torch.Tensor]) -> None:
        # A loop may also merge an adapter into frozen parameters.
        self._all = [t for t in tensors if t.requires_grad or isinstance(t, torch.nn.Parameter)]
        on_cpu = [t for t in self._all if t.is_cpu and t.itemsize > 1]
        params = [t for t in on_cpu if t.requires_grad]
        frozen = [t for t in on_cpu if not t.requires_grad and type(t) is torch.nn.Parameter]
        places = {at * (len(params) - 1) // (_PARAMS - 1) for at in range(_PARAMS)}
        self._dense = [param for param in (*params, *frozen) if param.is_contiguous()]
        self._params = [params[at] for at in places if params and params[at].numel()]
        self._params += [param for param in params if not param.is_contiguous()]
        self._sample = self._take()

    def swapped(self) -> bool:
        """From any thread."""
        return self._take() != self._sample

    def watch(self) -> Callable[[], bool]:
        """Hashes all of the parameters, since a swap of a few rows may touch no sample."""
        digest = self._digest()
        return lambda: self._digest() != digest

    def _digest(self) -> list[bytes] | None:
        if not (size := sum(param.nbytes for param in self._all)):
            return []
        try:
            scan = _store_of(self._all).scan([Range(range(len(self._all)), 0, size)])
            return scan.run(blocks.thread_count(size))
        except UnsupportedValue:
            return []

    def _take(self) -> list[bytes]:
        try:
            middles = map(_middle, HostViews(self._dense).buffers)
            return [*(_sample_of(held(param)) for param in self._params), *middles]
        except UnsupportedValue:  # Its storage was freed, which whoever reads it will report.
            return []


def _store_of(params: list[torch.Tensor]) -> Store:
    if all(param.is_cpu for param in params):
        return HostStore(HostViews(list(map(dense, params))).buffers)
    return TensorStore(params, {})


def _middle(memory: memoryview) -> bytes:
    start = max(len(memory) - _MIDDLE_BYTES, 0) // 2
    return bytes(memory[start : start + _MIDDLE_BYTES])


def _sample_of(tensor: torch.Tensor) -> bytes:
    places = torch.arange(1, 2 * _VALUES, 2, device="cpu") * tensor.numel() // (2 * _VALUES)
    return tensor.take(places).view(torch.uint8).numpy().tobytes()
