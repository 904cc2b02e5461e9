"""A list of tensors as the byte stream that Swarmfill reads and writes."""

from __future__ import annotations

import threading
from collections.abc import Callable, Sequence

import torch

from swarmfill.errors import SwarmfillError
from swarmfill.state.layout import Description
from swarmfill.torch.memory import HostViews, assign, on_host
from swarmfill.torch.tensors import Flat


class TensorCapture:
    """Does its work when first asked, since most steps are never sent or hashed."""

    def __init__(self, flatten: Callable[[], Flat], seeded: Callable[[], bytes] = bytes) -> None:
        self._flatten, self._seeded = flatten, seeded
        self._lock = threading.Lock()
        self._done: tuple[Description, list[torch.Tensor]] | None = None
        self.failure: SwarmfillError | None = None
        """Kept for the training thread to raise."""

    def describe(self) -> Description:
        return self._work()[0]

    def buffers(self) -> list[memoryview]:
        return HostViews([on_host(tensor) for tensor in self.tensors()]).buffers

    def tensors(self) -> list[torch.Tensor]:
        return self._work()[1]

    def _work(self) -> tuple[Description, list[torch.Tensor]]:
        with self._lock:
            if self._done is None:
                try:
                    flat = self._flatten()
                    description = Description(flat.specs, flat.values, self._seeded())
                except SwarmfillError as error:
                    self.failure = error
                    raise
                self._done = description, list(flat.tensors.values())
            return self._done


class TensorLoad:
    """Receives straight into each tensor whose memory allows it, and into a copy otherwise."""

    def __init__(
        self, targets: Sequence[torch.Tensor], then: Callable[[Description], None]
    ) -> None:
        self._targets, self._then = targets, then
        self._hosts = [on_host(tensor) for tensor in targets]
        self._views = HostViews(self._hosts)

    def buffers(self) -> list[memoryview]:
        return self._views.buffers

    def finish(self, description: Description) -> None:
        places = self._targets, self._hosts, self._views.starts, self._views.buffers
        for target, host, start, buffer in zip(*places, strict=True):
            if host is not target:
                assign(target, host)
            elif buffer and target.data_ptr() != start:  # It was moved during the load.
                assign(target, torch.frombuffer(buffer, dtype=target.dtype).view(target.shape))
        self._then(description)
