"""A list of tensors as the byte stream that Swarmfill reads and writes."""

from __future__ import annotations

import threading
from collections.abc import Callable, Collection, Sequence

import torch

from swarmfill.errors import SwarmfillError
from swarmfill.state.buffers import with_copies
from swarmfill.state.layout import Description
from swarmfill.torch.device import devices
from swarmfill.torch.device.store import TensorStore
from swarmfill.torch.memory import HostViews, assign, held, is_dense, on_host
from swarmfill.torch.state.tensors import Flat

Views = Callable[[Sequence[torch.Tensor]], HostViews]

_NOTHING = torch.empty(0, device="cpu")


def buffers_of(
    tensors: Sequence[torch.Tensor],
    views: Views = HostViews,
    inserted: Sequence[memoryview] = (),
    inserted_at: int = 0,
) -> Sequence[memoryview]:
    """One for each tensor, with the `inserted` ones before that of `tensors[inserted_at]`."""
    apart = {at: held(t) for at, t in enumerate(tensors) if not (t.is_cpu and is_dense(t))}
    if apart:
        tensors = [_NOTHING if at in apart else tensor for at, tensor in enumerate(tensors)]
    own = views(tensors).buffers
    own = [*own[:inserted_at], *inserted, *own[inserted_at:]]
    apart = {at + len(inserted) * (at >= inserted_at): each for at, each in apart.items()}
    return with_copies(own, apart, lambda at: HostViews([on_host(apart[at])]).buffers[0])


class TensorCapture:
    """Does its work when first asked, since most steps are never sent or hashed.

    The step may still be running on the `used` devices.
    """

    def __init__(
        self,
        flatten: Callable[[], Flat],
        seeded: Callable[[], bytes] = bytes,
        used: Collection[devices.Device] = (),
    ) -> None:
        self._flatten, self._seeded = flatten, seeded
        self._marks = {device: device.mark() for device in used}
        self.buffers_of: Callable[[Sequence[torch.Tensor]], Sequence[memoryview]] = buffers_of
        """Its owner may put a way here that reuses the views of earlier steps."""
        self.swapped: Callable[[], bool] = bool
        """And one that tells when the tensors hold other values for a while."""
        self.watch: Callable[[], Callable[[], bool]] = lambda: bool
        self.attached: Callable[[], Sequence[bytes]] = tuple
        self._lock = threading.Lock()
        self._done: tuple[Description, list[torch.Tensor]] | None = None
        self.failure: SwarmfillError | None = None
        """Kept for the training thread to raise."""

    def describe(self) -> Description:
        return self._work()[0]

    def buffers(self) -> Sequence[memoryview]:
        return self.buffers_of(self.tensors())

    def store(self) -> TensorStore | None:
        on_device = self._marks and devices.among(self.tensors())
        return TensorStore(self.tensors(), self._marks) if on_device else None

    def tensors(self) -> list[torch.Tensor]:
        return self._work()[1]

    def _work(self) -> tuple[Description, list[torch.Tensor]]:
        with self._lock:
            if self._done is None:
                try:
                    flat = self._flatten()
                    for mark in self._marks.values():
                        mark.synchronize()
                    with devices.aside(self._marks):
                        description = Description(flat.specs, flat.values, self._seeded())
                except SwarmfillError as error:
                    self.failure = error
                    raise
                self._done = description, list(flat.tensors.values())
            return self._done


class TensorLoad:
    """Receives straight into each tensor whose memory allows it, and into a copy otherwise."""

    def __init__(
        self,
        targets: Sequence[torch.Tensor],
        then: Callable[[Description], None],
        views: Views = HostViews,
    ) -> None:
        self._targets, self._then = targets, then
        self._store = TensorStore(targets, {}) if devices.among(targets) else None
        self._make_views = views
        self._hosts: list[torch.Tensor] = []
        if not self._store:
            self._lay_out()

    def store(self) -> TensorStore | None:
        return self._store

    def buffers(self) -> list[memoryview]:
        """Of tensors on a device these are whole copies, so the library uses `store`."""
        if self._store and not self._hosts:
            self._lay_out()
        return self._views.buffers.copy()

    def finish(self, description: Description) -> None:
        self.settle(range(len(self._targets)))
        self._then(description)

    def settle(self, tensors: Sequence[int]) -> None:
        for at in tensors if self._hosts else ():
            target, host, buffer = self._targets[at], self._hosts[at], self._views.buffers[at]
            if host is not target:
                assign(target, host)
            elif buffer and target.data_ptr() != self._views.starts[at]:  # Moved during the load.
                assign(target, torch.frombuffer(buffer, dtype=target.dtype).view(target.shape))

    def _lay_out(self) -> None:
        self._hosts = [on_host(tensor) for tensor in self._targets]
        self._views = self._make_views(self._hosts)


class TensorPartLoad(TensorLoad):
    """`begun` gets the description once the `common` tensors hold their bytes."""

    def __init__(
        self,
        targets: Sequence[torch.Tensor],
        then: Callable[[Description], None],
        views: Views,
        common: Callable[[], Sequence[int]],
        begun: Callable[[Description], None],
        settled: Callable[[], None],
    ) -> None:
        super().__init__(targets, then, views)
        self._common, self._begun, self._settled = common, begun, settled

    def begin(self, description: Description) -> None:
        self.settle(self._common())
        self._begun(description)

    def settle(self, tensors: Sequence[int]) -> None:
        super().settle(tensors)
        self._settled()
