"""Gives tensors on the meta device memory, and remembers that they have no values yet."""

from __future__ import annotations

from collections.abc import Iterable

import torch

from swarmfill.errors import ConfigError, UnsupportedValue
from swarmfill.state.premapping import Use
from swarmfill.torch import memory
from swarmfill.torch.compat.stepping import gradient_dtype
from swarmfill.torch.state.tensors import PLAIN
from swarmfill.torch.state.wrapped import unwrapped, wrapped_like


class Unset:
    """Each tensor stays the same object, so optimizers and ties still refer to it."""

    def __init__(self, device: torch.device) -> None:
        self._device = device
        self._tensors: dict[int, tuple[str, torch.Tensor, int]] = {}

    def adopt_module(self, owner: str, root: torch.nn.Module) -> None:
        self.adopt([*root.named_parameters(owner), *root.named_buffers(owner)])
        for path, module in root.named_modules(prefix=owner):
            for key, value in vars(module).items():
                if isinstance(value, torch.Tensor) and value.is_meta and value.grad_fn is None:
                    raise UnsupportedValue(
                        f"{path}.{key}",
                        "it is on the meta device, and is no parameter or buffer, so the group "
                        "cannot send its values. Register it as a buffer",
                    )

    def adopt(self, named: Iterable[tuple[str, torch.Tensor]]) -> None:
        given: dict[object, torch.Tensor] = {}  # What was tied by its memory stays so.
        for name, tensor in named:
            plain = unwrapped(tensor)
            if not (plain.is_meta and type(plain) in PLAIN and plain.layout is torch.strided):
                continue
            size = memory.extent_bytes(plain)
            place = plain.untyped_storage(), plain.storage_offset() * plain.itemsize, size
            if (storage := given.get(place)) is None:
                use = Use.MODEL if tensor.requires_grad else None
                storage = given[place] = memory.zeros([size], torch.uint8, self._device, use)
            form = plain.dtype, 0, plain.shape, plain.stride()
            real = wrapped_like(tensor, memory.view_of(storage.untyped_storage(), *form))
            if isinstance(tensor, torch.nn.Parameter):
                real = torch.nn.Parameter(real, requires_grad=False)
            if (dtype := gradient_dtype(tensor)) is not tensor.dtype:
                real.grad_dtype = dtype
            vars(real.requires_grad_(tensor.requires_grad)).update(vars(tensor) | vars(real))
            try:
                torch.utils.swap_tensors(tensor, real)  # type: ignore[no-untyped-call]
            except RuntimeError as error:
                reason = f"it is on the meta device, and cannot be moved ({error})"
                raise UnsupportedValue(name, f"{reason}; call to_empty() first") from None
            self._tensors[id(tensor)] = name, tensor, tensor._version

    def __contains__(self, tensor: torch.Tensor) -> bool:
        """A write through `.data` leaves the version as it was, so the values are looked at too."""
        found = self._tensors.get(id(tensor))
        return found is not None and found[2] == tensor._version and not tensor.bool().any()

    def clear(self) -> None:
        self._tensors.clear()

    def first_of(self, live: Iterable[torch.Tensor]) -> str | None:
        """The name of one that still has no values."""
        unset = (tensor for tensor in live if tensor in self and tensor.numel())
        return next((self._tensors[id(tensor)][0] for tensor in unset), None)

    def require_none(self, live: Iterable[torch.Tensor]) -> None:
        if name := self.first_of(live):
            raise ConfigError(
                f"Cannot found a run: {name!r} was built on the meta device, and has no values. "
                "Nothing was started. Build the founder's model on a real device, or restore a "
                "checkpoint."
            )
