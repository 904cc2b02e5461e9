"""All that the adapter asks of a device, beside the stream that trains on it."""

from __future__ import annotations

import contextlib
import functools
import gc
import logging
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Protocol

import torch

from swarmfill.torch.device import hashing

log = logging.getLogger(__name__)

STAGE_BYTES = 256 << 20
"""Of a joiner. It holds 20 ms of a pull at 100 Gbps, for which the uploader may lack the GIL."""
BOUNCE_BYTES = 32 << 20
"""A reader has two, and hashes one while the other fills."""

_PORTABLE = 1
"""`cudaHostRegisterPortable`."""
_making = threading.Lock()


class Mark(Protocol):
    def synchronize(self) -> None:
        """Waits until all that came before the mark is done."""


class Device:
    """Of any kind: its copies block, and its bytes are hashed on the host."""

    kernel: hashing.Kernel | None = None

    def __init__(self, place: torch.device) -> None:
        self.place = place
        # A loader's process cannot use the device, as freeing pinned memory does. So its collector
        # must leave alone the garbage that it inherits.
        os.register_at_fork(after_in_child=gc.freeze)

    def mark(self) -> Mark:
        """Comes after everything that this thread has asked of the device."""
        return self

    def synchronize(self) -> None:
        pass

    def aside(self) -> contextlib.AbstractContextManager[object]:
        """What this thread asks within it does not queue behind the training."""
        return contextlib.nullcontext()

    def copy(self, to: torch.Tensor, source: torch.Tensor) -> None:
        """From or to the host. Neither may be touched until a later mark has passed."""
        to.copy_(source)

    def pinned(self, size_bytes: int) -> torch.Tensor:
        return torch.empty(size_bytes, dtype=torch.uint8, device="cpu")

    def pin(self, memory: torch.Tensor) -> Callable[[], object]:
        """Lets the device copy straight from and to these host bytes. The result undoes that."""
        return bool

    def meet(self) -> None:
        """Orders what this thread has asked, and will ask, with what the library's threads do."""


class Cuda(Device):
    """Making one takes seconds if Triton has yet to compile, so that is done before any join."""

    def __init__(self, place: torch.device) -> None:
        super().__init__(place)
        self._side = torch.cuda.Stream(place, priority=-1)  # type: ignore[no-untyped-call]
        with self.aside():
            self.kernel = hashing.trusted_kernel(place)
        # Pinning is slow and can stall the device. PyTorch keeps these for the next who asks.
        _ = self.pinned(STAGE_BYTES), self.pinned(2 * BOUNCE_BYTES)

    def mark(self) -> Mark:
        event: Mark = torch.cuda.Event(blocking=True)  # type: ignore[no-untyped-call]
        torch.cuda.current_stream(self.place).record_event(event)  # type: ignore[arg-type]
        return event

    @contextlib.contextmanager
    def aside(self) -> Iterator[None]:
        with torch.cuda.device(self.place), torch.cuda.stream(self._side):
            yield

    def copy(self, to: torch.Tensor, source: torch.Tensor) -> None:
        to.copy_(source, non_blocking=True)

    def pinned(self, size_bytes: int) -> torch.Tensor:
        with torch.cuda.device(self.place):  # Or a new thread would open the first GPU too.
            return torch.empty(size_bytes, dtype=torch.uint8, device="cpu", pin_memory=True)

    def pin(self, memory: torch.Tensor) -> Callable[[], object]:
        runtime, owner = torch.cuda.cudart(), os.getpid()  # type: ignore[no-untyped-call]
        with torch.cuda.device(self.place):
            if error := int(runtime.cudaHostRegister(memory.data_ptr(), memory.nbytes, _PORTABLE)):
                with contextlib.suppress(RuntimeError):  # The next kernel would raise the error.
                    torch.ones(1, device=self.place)
                log.warning("CUDA's error %d in pinning memory makes each sync slower.", error)
                return bool
        return lambda: os.getpid() == owner and runtime.cudaHostUnregister(memory.data_ptr())

    def meet(self) -> None:
        own, theirs = torch.cuda.current_stream(self.place), torch.cuda.default_stream(self.place)
        if own != theirs:
            own.wait_stream(theirs)
            theirs.wait_stream(own)


def of(tensor: torch.Tensor) -> Device | None:
    """None for the host."""
    return None if tensor.is_cpu else at(tensor.device)


def among(tensors: Iterable[torch.Tensor]) -> set[Device]:
    return set(filter(None, map(of, tensors)))


def at(place: torch.device) -> Device:
    with _making:
        return _made(place)


@contextlib.contextmanager
def aside(used: Iterable[Device]) -> Iterator[None]:
    """However the block ends, the devices have then done all that it asked of them."""
    with contextlib.ExitStack() as stack:
        for device in used:
            stack.enter_context(device.aside())
            stack.callback(finish, [device])
        yield


def finish(used: Iterable[Device]) -> None:
    """Waits until they have done all that this thread has asked, so another may take over."""
    for device in used:
        device.mark().synchronize()


@functools.cache
def _made(place: torch.device) -> Device:
    return Cuda(place) if place.type == "cuda" else Device(place)
