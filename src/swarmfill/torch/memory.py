"""A tensor's memory, held so that other threads can read and write it whatever training does.

A reference to a tensor or to its storage does not hold its memory: `share_memory_` and `resize_`
put new memory into the same storage, and free the old.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import itertools
import math
import mmap
import operator
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, ClassVar

import numpy as np
import torch
from numpy.typing import NDArray

from swarmfill import _native
from swarmfill.bulk import blocks
from swarmfill.errors import UnsupportedValue
from swarmfill.state import pages, premapping
from swarmfill.state.placement import c_strides
from swarmfill.torch.mappings import mapped_again

_BATCH = 1024
"""So many storages are held in one turn at the interpreter lock, which takes about 1 ms."""
_LAZY_BYTES = 1 << 20


class _Storage(ctypes.Structure):
    """A `c10::Storage`. It is one pointer, padded so that ctypes returns it in memory like C++."""

    _fields_: ClassVar = [("words", ctypes.c_void_p * 3)]


# PyTorch exports these two from C++, and has nothing like the first in Python. It makes a second
# storage that shares the ownership of the memory. The second hands that one over to Python.
_library = ctypes.PyDLL(torch._C.__file__)
try:
    _co_own = ctypes.PYFUNCTYPE(_Storage, ctypes.POINTER(ctypes.c_void_p))(
        ("_ZN3c1035newStorageImplFromRefcountedDataPtrERKNS_7StorageE", _library)
    )
    _wrap = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.POINTER(_Storage))(
        ("_Z15THPStorage_WrapN3c107StorageE", _library)
    )
except AttributeError as error:
    raise ImportError(
        f"swarmfill.torch cannot run on this build of PyTorch {torch.__version__}, which gives it "
        f"no safe way to hold a tensor's memory ({error}). PyTorch 2.6 and 2.13 from PyPI do."
    ) from None
_madvise = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)(
    ("madvise", ctypes.PyDLL(None))
)
_unwanted: list[Callable[[], Iterable[torch.Tensor]]] = []


def zeros(
    shape: Sequence[int],
    dtype: torch.dtype,
    device: torch.device | str = "cpu",
    use: premapping.Use | None = None,
) -> torch.Tensor:
    """On the CPU, a large one takes neither time nor memory until it is written."""
    size = math.prod(shape) * dtype.itemsize
    if torch.device(device).type != "cpu" or size < _LAZY_BYTES:
        return torch.zeros(tuple(shape), dtype=dtype, device=device)
    memory = premapping.taken(size, use) if use else pages.zeroed(size)
    storage = torch.frombuffer(memory, dtype=torch.uint8).untyped_storage()
    return view_of(storage, dtype, 0, shape, c_strides(tuple(shape)))


@contextlib.contextmanager
def kept_from_children(tensors: Callable[[], Iterable[torch.Tensor]]) -> Iterator[None]:
    """Meanwhile a forked child lets go of the large ones' pages, and finds zeros there.

    A loader's process would otherwise keep the old pages of all that its parent then rewrites.
    """
    _unwanted.append(tensors)
    try:
        yield
    finally:
        with contextlib.suppress(ValueError):  # A child's list is empty.
            _unwanted.remove(tensors)


def _drop_unwanted() -> None:
    while _unwanted:
        for each in _unwanted.pop()():
            if each.is_cpu and each.is_contiguous() and each.nbytes >= _LAZY_BYTES:
                start = each.data_ptr() + -each.data_ptr() % mmap.PAGESIZE
                size = (each.data_ptr() + each.nbytes - start) // mmap.PAGESIZE * mmap.PAGESIZE
                _madvise(start, size, mmap.MADV_DONTNEED)


os.register_at_fork(after_in_child=_drop_unwanted)


def held(tensor: torch.Tensor) -> torch.Tensor:
    """A view whose host memory stays where it is. A device's memory is its allocator's affair."""
    if not tensor.numel():
        return tensor.detach()
    storage = tensor.untyped_storage()
    require_memory(tensor, storage := _hold([storage])[0] if tensor.is_cpu else storage)
    first = int(tensor.storage_offset())
    view = view_of(storage, tensor.dtype, first, tensor.shape, tensor.stride())
    view = view.conj() if tensor.is_conj() else view
    return torch._neg_view(view) if tensor.is_neg() else view


def require_memory(tensor: torch.Tensor, storage: torch.UntypedStorage) -> None:
    extent = tensor.nbytes if tensor.is_contiguous() else extent_bytes(tensor)
    if int(tensor.storage_offset()) * tensor.itemsize + extent > storage.nbytes():
        raise _freed(tensor)


def dense(tensor: torch.Tensor) -> torch.Tensor:
    """The tensor itself if its memory holds its values in C order, otherwise a copy that does."""
    return tensor if is_dense(tensor) else held(tensor).resolve_conj().resolve_neg().contiguous()


def is_dense(tensor: torch.Tensor) -> bool:
    return tensor.is_contiguous() and not tensor.is_conj() and not tensor.is_neg()


def on_host(tensor: torch.Tensor) -> torch.Tensor:
    """Like `dense`, and on the CPU."""
    return dense(tensor) if tensor.is_cpu else dense(tensor.detach()).cpu()


class HostViews:
    """The memory of `dense` CPU tensors of any dtype, as `buffers` that hold it.

    They are slices of one view that spans them all: going through numpy takes four calls into
    PyTorch for each tensor.
    """

    def __init__(self, tensors: Sequence[torch.Tensor]) -> None:
        storages = _hold([tensor.untyped_storage() for tensor in tensors])
        sizes = [tensor.nbytes for tensor in tensors]
        self.starts: list[int] = []
        """Where each tensor's memory was. It has moved if its `data_ptr` is no longer this."""
        for tensor, storage, size in zip(tensors, storages, sizes, strict=True):
            offset = int(tensor.storage_offset()) * tensor.itemsize
            if size and offset + size > storage.nbytes():
                raise _freed(tensor)
            self.starts.append(storage.data_ptr() + offset)
        ends = list(map(operator.add, self.starts, sizes))
        low = min(itertools.compress(self.starts, sizes), default=0)
        high = max(itertools.compress(ends, sizes), default=0)
        span = ctypes.c_ubyte * (high - low)
        memory = span.from_address(low) if high else span()
        vars(memory)["storages"] = storages
        whole = memoryview(memory).cast("B")
        self.buffers = [whole[a - low : b - low] for a, b in zip(self.starts, ends, strict=True)]


def array_of(tensor: torch.Tensor) -> NDArray[Any]:
    """A CPU tensor's own memory. NumPy has no bfloat16, so those come as `uint16`."""
    return (tensor.view(torch.uint16) if tensor.dtype is torch.bfloat16 else tensor).numpy()


def tensor_over(content: bytes | memoryview, dtype: torch.dtype = torch.uint8) -> torch.Tensor:
    """Only to be read, and only while `content` lives. PyTorch has no read-only tensors."""
    array = np.frombuffer(content, np.uint8)
    memory = (ctypes.c_ubyte * len(array)).from_address(array.ctypes.data)
    return torch.frombuffer(memory, dtype=dtype) if len(array) else zeros([0], dtype)


def assign(target: torch.Tensor, values: torch.Tensor) -> None:
    """Like `copy_`, which refuses a target that `expand` has made."""
    target = target.detach()
    for dim, (size, stride) in enumerate(zip(target.shape, target.stride(), strict=True)):
        if size > 1 and not stride:
            target, values = target.narrow(dim, 0, 1), values.narrow(dim, 0, 1)
    target.copy_(values)


def takes_natively(target: torch.Tensor, dtype: torch.dtype) -> bool:
    """Whether the native code can fill it from values of that type."""
    widens = (dtype, target.dtype) == (torch.bfloat16, torch.float32)
    if not (target.is_cpu and is_dense(target)):
        return False
    return target.dtype is dtype or (widens and not target.data_ptr() % target.itemsize)


def copy_values(target: torch.Tensor, values: torch.Tensor) -> None:
    """Like `copy_` between two of one shape that do not overlap, but at the memory's speed.

    PyTorch would use the one thread that `torchrun` leaves it, and map new memory in small pages.
    """
    large = target.nbytes >= _LAZY_BYTES and values.is_cpu and is_dense(values)
    if large and takes_natively(target, values.dtype):
        to, source = HostViews([target, values]).buffers
        _native.copy_values(to, source, blocks.thread_count(target.nbytes))
        torch.autograd.graph.increment_version(target)
    elif target.dtype is values.dtype or target.is_cpu == values.is_cpu:
        target.copy_(values)
    else:  # PyTorch would convert them on the CPU, into new pages.
        target.copy_(values.to(target.device) if values.is_cpu else values.to(target.dtype))


def extent_bytes(tensor: torch.Tensor) -> int:
    """From its first byte to its last."""
    if not tensor.numel():
        return 0
    steps = zip(tensor.shape, tensor.stride(), strict=True)
    return (1 + sum((size - 1) * stride for size, stride in steps)) * tensor.itemsize


def view_of(
    storage: torch.UntypedStorage,
    dtype: torch.dtype,
    first: int,
    shape: Sequence[int],
    strides: Sequence[int],
) -> torch.Tensor:
    empty = torch.empty(0, dtype=dtype, device=storage.device)
    return empty.set_(storage, first, shape, strides)


def _hold(storages: Sequence[torch.UntypedStorage]) -> list[torch.UntypedStorage]:
    """For each storage, one whose memory neither moves nor is freed while it lives."""
    owners: dict[torch.UntypedStorage, torch.UntypedStorage] = {}
    for start in range(0, len(storages), _BATCH):
        # Shared memory is left out, since with a second owner PyTorch would take it for private.
        # No bytecode runs in this chain, so no thread can share a storage after it was tested.
        batch = storages[start : start + _BATCH]
        owners.update(_second_owners(itertools.filterfalse(torch.UntypedStorage.is_shared, batch)))
    for each in storages:
        if each not in owners:
            owners[each] = _hold_shared(each)
    return [owners[each] for each in storages]


def _second_owners(
    storages: Iterable[torch.UntypedStorage],
) -> Iterator[tuple[torch.UntypedStorage, torch.UntypedStorage]]:
    keys, private = itertools.tee(storages)
    pointers = map(ctypes.c_void_p, map(operator.attrgetter("_cdata"), private))
    return zip(keys, map(_wrap, map(_co_own, pointers)), strict=True)


def _hold_shared(shared: torch.UntypedStorage) -> torch.UntypedStorage:
    """PyTorch unmaps it when it shares it again under another strategy, even during this call."""
    address, owner = _fix_size(shared).data_ptr(), shared
    try:
        owner = mapped_again(address, shared.nbytes()) if shared.nbytes() else shared
    except OSError as error:  # With no room for a mapping, it is read where it lies.
        if error.errno == errno.EINVAL and shared.data_ptr() == address:
            return next(_second_owners([shared]))[1]  # No other process has it after all.
    return owner if shared.data_ptr() == address else _hold_shared(shared)


def _fix_size(shared: torch.UntypedStorage) -> torch.UntypedStorage:
    """A resize of shared memory crashes PyTorch, which refuses one once numpy has seen it."""
    if shared.resizable():
        view_of(shared, torch.uint8, 0, (0,), (1,)).numpy()
    return shared


def _freed(tensor: torch.Tensor) -> UnsupportedValue:
    return UnsupportedValue(
        f"{tensor.dtype}{list(tensor.shape)}",
        "its storage has been freed or shrunk. A replicated tensor must keep its memory, since "
        "it may be read at any time between two steps",
    )
