"""A PyTorch device that needs no GPU. Importing this changes PyTorch for the rest of the process.

Its addresses are ones that no process can map, so host code that touches its memory crashes. As on
a GPU, an operation refuses tensors of two devices, and a copy to or from pinned memory happens
only when somebody waits for it.
"""

import ctypes
import functools
import threading
import weakref
from typing import ClassVar, NamedTuple

import torch
import xxhash
from torch.utils import _pytree as pytree
from torch.utils.backend_registration import _setup_privateuseone_for_python_backend

from swarmfill.torch import portable
from swarmfill.torch.device import devices, hashing

_setup_privateuseone_for_python_backend("standin")
torch.standin.get_amp_supported_dtype = lambda: [torch.float16, torch.bfloat16]
torch.__future__.set_swap_module_params_on_conversion(True)  # Or `to` would untie weights.
PLACE = torch.device("standin", 0)
FAR = 1 << 60
"""What its addresses are above those of the memory behind them."""
_CPU_KEYS = torch._C.DispatchKeySet(torch._C.DispatchKey.CPU)
_storage_at = torch._C._construct_storage_from_data_pointer
aten = torch.ops.aten


class StandIn(devices.Device):
    def __init__(self):
        super().__init__(PLACE)
        self._own = threading.local()
        self.kernel = self.hash_blocks

    def pin(self, memory):
        Bus.pinned.append(span := range(memory.data_ptr(), memory.data_ptr() + memory.nbytes))
        return functools.partial(Bus.pinned.remove, span)

    def copy(self, to, source):
        if to.is_cpu:  # What was there may be gone at any moment.
            to.fill_(0xEE)
        vars(self._own).setdefault("copies", []).append((to, source))

    def mark(self):
        return _Mark(vars(self._own).pop("copies", []))

    def hash_blocks(self, blocks):
        """Does what the kernel does, since Triton's interpreter takes a second for each call."""
        assert blocks.device == PLACE
        rows = blocks.tolist()
        assert all(at > FAR and hashing.LEAST_BYTES <= size <= 1 << 16 for at, size in rows)
        hashes = b"".join(xxhash.xxh3_128_digest(ctypes.string_at(at - FAR, n)) for at, n in rows)
        halves = torch.frombuffer(bytearray(hashes), dtype=torch.uint8).view(-1, 8).flip(1)
        return halves.view(torch.int64).view(-1, 2).to(PLACE)


class _Mark:
    def __init__(self, copies):
        self._copies = copies

    def synchronize(self):
        while self._copies:
            torch.Tensor.copy_(*self._copies.pop(0))


class Bus:
    """While `log` is a list, it gets each copy between the host and the device."""

    pinned: ClassVar = []
    log = None

    @classmethod
    def note(cls, source, to):
        if cls.log is not None and source.is_cpu != to.is_cpu:
            host, own = (source, to) if source.is_cpu else (to, source)
            is_pinned = any(host.data_ptr() in span for span in cls.pinned)
            cls.log.append(Crossing(to.is_cpu, own.nbytes, is_pinned, source.dtype != to.dtype))


class Crossing(NamedTuple):
    is_down: bool
    size_bytes: int
    is_pinned: bool
    converts: bool
    """PyTorch does that on the CPU, into new pages."""


class Memory:
    """As `torch.cuda` counts it."""

    lock, used, most = threading.RLock(), 0, 0

    @classmethod
    def add(cls, size, _kept=None):
        with cls.lock:
            cls.used += size
            cls.most = max(cls.most, cls.used)


def _over(storage, like, onto):
    where = storage, like.storage_offset(), like.shape, like.stride()
    return aten.set_.source_Storage_storage_offset.redispatch(_CPU_KEYS, onto, *where)


def _to_device(host, onto=None):
    """A tensor that owns the memory of this one."""
    own = host.untyped_storage()
    storage = _storage_at(own.data_ptr() + FAR, PLACE, own.nbytes())
    Memory.add(own.nbytes())
    weakref.finalize(storage, Memory.add, -own.nbytes(), own)
    made = torch._C._acc.create_empty_tensor((0,), host.dtype) if onto is None else onto
    return _over(storage, host, made)


def _behind(value):
    if isinstance(value, torch.device):
        return torch.device("cpu")
    if not isinstance(value, torch.Tensor) or value.is_cpu:
        return value
    own, host = value.untyped_storage(), torch.empty(0, dtype=value.dtype, device="cpu")
    if value.numel():
        host = _over(_storage_at(own.data_ptr() - FAR, host.device, own.nbytes()), value, host)
    else:
        host = host.new_empty(value.shape)
    torch._C._set_conj(host, value.is_conj())
    torch._C._set_neg(host, value.is_neg())
    return host


def _run(op, *args, **kwargs):
    if not torch._C._should_allow_numbers_as_tensors(op.__name__.partition(".")[0]):
        kinds = (str(each.type) for each in op._schema.arguments)
        args = [
            torch.as_tensor(a) if next(kinds) == "Tensor" and a is not None else a for a in args
        ]
    given, spec = pytree.tree_flatten((args, kwargs))
    if "index" not in op.name() and any(torch.is_tensor(t) and t.is_cpu and t.ndim for t in given):
        raise RuntimeError(f"Expected all tensors to be on the same device, in {op.name()}")
    behind = list(map(_behind, given))
    args, kwargs = pytree.tree_unflatten(behind, spec)
    with torch._C._AutoDispatchBelowADInplaceOrView():
        found = op(*args, **kwargs)
    originals = {id(host): own for host, own in zip(behind, given, strict=True)}

    def result(host):
        own = originals.get(id(host))
        return own if own is not None and own.shape == host.shape else _to_device(host, own)

    return pytree.tree_map_only(torch.Tensor, result, found)


def _copy(source, to, non_blocking=False):
    Bus.note(source, to)
    _behind(to).copy_(_behind(source))
    return to


def _resize(tensor, size, memory_format=None):
    host = torch.empty(size, dtype=tensor.dtype, device="cpu", memory_format=memory_format)
    if host.nbytes > tensor.untyped_storage().nbytes():
        return _to_device(host, tensor)
    return _over(tensor.untyped_storage(), host, tensor)


def _clone(storage, original=torch.UntypedStorage.clone):
    """PyTorch's own needs an allocator in C++."""
    if storage.device != PLACE:
        return original(storage)
    host = original(_storage_at(storage.data_ptr() - FAR, torch.device("cpu"), storage.nbytes()))
    return _to_device(torch.empty(0, dtype=torch.uint8).set_(host)).untyped_storage()


def _convolution_backward(grad, given, weight, *rest):
    return _run(aten.convolution_backward.default, grad, given, weight, [len(weight)], *rest)


_VIEWS = aten.as_strided, aten.view, aten._reshape_alias, aten.unfold, aten.view_as_real
_kernels, _fallback = torch.library.Library("aten", "IMPL"), torch.library.Library("_", "IMPL")
for _op in (*(each.default for each in _VIEWS), aten.set_.source_Storage_storage_offset):
    _kernels.impl(_op, functools.partial(_op.redispatch, _CPU_KEYS), "PrivateUse1")
for _name, _kernel in {
    "_copy_from": _copy,
    "resize_": _resize,
    "sqrt_": lambda values: (portable.sqrt_(_behind(values)), values)[1],  # A GPU rounds it right.
    "convolution_overrideable": functools.partial(_run, aten.convolution.default),
    "convolution_backward_overrideable": _convolution_backward,
}.items():
    _kernels.impl(_name, _kernel, "PrivateUse1")
_fallback.fallback(_run, "PrivateUse1")
torch.UntypedStorage.clone = _clone
devices._made = {PLACE: StandIn()}.__getitem__
