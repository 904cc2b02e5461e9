"""A state dict taken apart into tensors and plain values."""

from __future__ import annotations

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import Any, Self

import numpy as np
import torch

from swarmfill.errors import ProtocolError, UnsupportedValue
from swarmfill.state import arrays, codec, placement
from swarmfill.state.layout import Tensor
from swarmfill.state.placement import Places, Strides
from swarmfill.torch.memory import HostViews, on_host

_NAMES = {
    dtype: str(dtype).removeprefix("torch.")
    for dtype in vars(torch).values()
    if isinstance(dtype, torch.dtype)
}
_DTYPES = {name: dtype for dtype, name in _NAMES.items()}
PLAIN = (torch.Tensor, torch.nn.Parameter)
OWN_BYTES = (
    "a tensor subclass whose bytes are its own affair. Only the DiLoCos, and ranks under FSDP2, "
    "can train one, and only if it wraps one plain tensor. Keep a quantized base out of the module "
    "that you hand over, and have each worker load it"
)
_CPU = torch.device("cpu")

Reduce = Callable[[Any, str], Any]


def is_dense(tensor: torch.Tensor) -> bool:
    """Whether it is of a kind that can be sent."""
    try:
        spec_of("", tensor)
    except UnsupportedValue:
        return False
    return True


def spec_of(name: str, tensor: torch.Tensor) -> Tensor:
    """Raises `UnsupportedValue` unless the tensor is dense and whole."""
    if type(tensor) not in PLAIN:
        kind = type(tensor).__name__
        if kind in ("DTensor", "ShardedTensor"):
            raise UnsupportedValue(
                name, f"it is sharded ({kind}); a worker must hold whole tensors"
            )
        if torch.nn.parameter.is_lazy(tensor):
            raise UnsupportedValue(name, "it has no shape yet; run one forward pass first")
        raise UnsupportedValue(name, f"{kind} is {OWN_BYTES}")
    if tensor.is_meta:
        raise UnsupportedValue(name, "it is on the meta device; call to_empty() first")
    if tensor.layout is not torch.strided or tensor.is_quantized or tensor.is_nested:
        raise UnsupportedValue(name, "it is sparse, quantized or nested; only dense ones are sent")
    return Tensor(name, _NAMES[tensor.dtype], tuple(tensor.shape), tensor.nbytes)


def dtype_of(spec: Tensor) -> torch.dtype:
    dtype = _DTYPES.get(spec.dtype)
    if dtype is None:
        raise UnsupportedValue(spec.name, f"this PyTorch has no dtype {spec.dtype!r}")
    if math.prod(spec.shape) * dtype.itemsize != spec.nbytes:
        raise ProtocolError(f"{spec.name!r} is {spec}, which is not {spec.nbytes} bytes")
    return dtype


def allocate(spec: Tensor, device: torch.device = _CPU) -> torch.Tensor:
    return torch.empty(spec.shape, dtype=dtype_of(spec), device=device)


def bytes_of(tensor: torch.Tensor) -> bytes:
    return bytes(HostViews([on_host(tensor)]).buffers[0])


class Flat:
    """A state dict's tensors by path, and the rest encoded with those paths in their place.

    `named` are tensors that stand outside the state dict. `reduce` handles further types.
    """

    def __init__(
        self, named: Mapping[str, torch.Tensor] | None = None, reduce: Reduce | None = None
    ) -> None:
        self.tensors = dict(named or {})
        self.values = b""
        self.specs: tuple[Tensor, ...] = ()
        self.usual_strides: dict[str, Strides] = {}
        """Of tensors that a joiner would not allocate in C order, if it were told nothing."""
        self.arrays: dict[str, arrays.Array] = {}
        """The numpy arrays among the values, numbered."""
        self._further = reduce

    @functools.cached_property
    def _names(self) -> dict[int, str]:
        return dict(zip(map(id, self.tensors.values()), self.tensors, strict=True))

    def add(self, path: str, tensor: torch.Tensor) -> bool:
        """False if it already has another name. A tensor that appears twice is sent once."""
        if id(tensor) in self._names:
            return False
        if path in self.tensors:
            raise UnsupportedValue(path, "two tensors have this path; rename a key")
        self._names[id(tensor)], self.tensors[path] = path, tensor
        return True

    def encode(self, root: Any) -> None:
        """Like `of`, for a caller that has another way to the `specs`."""
        self.values = codec.encode(root, self._reduce)

    def of(self, root: Any) -> Self:
        self.encode(root)
        self.specs = tuple(itertools.starmap(spec_of, self.tensors.items()))
        return self

    def _reduce(self, value: Any, path: str) -> Any:
        if self._further and (plain := self._further(value, path)) is not NotImplemented:
            return ["further", plain]
        if isinstance(value, torch.Tensor):
            self.add(path, value)
            return self._names[id(value)]
        if isinstance(value, Tensor):  # As `rebuild` gave it, in a tensor's place.
            return value.name
        if isinstance(value, torch.dtype):
            return ["dtype", _NAMES[value]]
        if isinstance(value, torch.Size):
            return ["size", tuple(value)]
        if isinstance(value, np.ndarray | np.number | np.bool_) and value.dtype.kind in "biufc":
            shape = value.shape if isinstance(value, np.ndarray) else None
            if isinstance(value, np.ndarray):
                self.arrays[f"#{len(self.arrays)}"] = value
            return ["numpy", value.dtype.str, shape, bytes(arrays.bytes_of(value))]
        if type(value) is defaultdict and value.default_factory is dict:
            return ["defaultdict", dict(value)]
        return NotImplemented


def rebuild(
    values: bytes,
    tensor: Callable[[str], Any],
    further: Callable[[Any], Any] | None = None,
    places: Places | None = None,
) -> Any:
    """The inverse of `Flat`, with `tensor(path)` in the place of each tensor."""
    numbers = itertools.count()

    def one(plain: Any) -> Any:
        if isinstance(plain, str):
            return tensor(plain)
        match plain:
            case ["dtype", name]:
                return _DTYPES[name]
            case ["size", shape]:
                return torch.Size(shape)
            case ["numpy", dtype, None, content]:
                return np.frombuffer(content, dtype)[0]
            case ["numpy", dtype, shape, content]:
                return _array(
                    Tensor(f"#{next(numbers)}", dtype, shape, len(content)), content, places or {}
                )
            case ["defaultdict", items]:
                return defaultdict(dict, items)
            case ["further", inner] if further:
                return further(inner)
        raise ValueError("unknown type")

    return codec.decode(values, one)


def _array(spec: Tensor, content: bytes, places: Places) -> arrays.Array:
    own = {spec.name: places[spec.name]} if spec.name in places else {}
    (array,) = arrays.make([spec], own, placement.plan({}, own, ()), {}).values()
    arrays.fill(array, content)
    return array


def pack(root: Any) -> bytes:
    """A small state dict, tensors and all, as bytes."""
    flat = Flat().of(root)
    contents = [(s.name, s.dtype, s.shape, bytes_of(flat.tensors[s.name])) for s in flat.specs]
    return codec.encode((flat.values, contents))


def same(one: Any, other: Any) -> bool:
    """By their bytes, so that tensors and NaN compare too."""
    numbers = {type(one), type(other)} <= {int, float}
    return (numbers and one == other) or pack(one) == pack(other)


def unpack(data: bytes) -> Any:
    """The inverse of `pack`, with every tensor on the CPU."""
    tensors = {}
    try:
        values, contents = codec.decode(data)
        for name, dtype, shape, content in contents:
            tensors[name] = allocate(Tensor(name, dtype, shape, len(content)))
            HostViews([tensors[name]]).buffers[0][:] = content
    except (TypeError, ValueError, RuntimeError) as error:
        raise ProtocolError(f"malformed tensors: {error}") from None
    return rebuild(values, tensors.__getitem__)
