"""Records which non-persistent buffers `Module.to_empty` has left without values.

Unset memory can hold any bytes, and PyTorch keeps no trace of that call and has no hook for it. So
importing this module wraps the method. A buffer that the record misses counts as one that the
program has computed. See journal/restore-preferences.md.
"""

from __future__ import annotations

import functools
from collections.abc import Iterable
from typing import Any

import torch
import xxhash

from swarmfill.torch.state import tensors

_MARK = "_swarmfill_emptied"
"""An attribute of the tensor, since `swap_tensors` refuses one that has a weak reference."""

Slot = tuple[torch.nn.Module, str]

_plain_to_empty = torch.nn.Module.to_empty


def is_emptied(buffer: torch.Tensor) -> bool:
    """Whether `to_empty` made it, and nothing has written to it since. Of a DTensor, the rows."""
    return _MARK in vars(buffer) and vars(buffer)[_MARK] == _mark_of(buffer)


def slots_of(modules: Iterable[torch.nn.Module]) -> list[Slot]:
    """Where their non-persistent buffers are. A move to a device puts other tensors there."""
    slots = ((module, key) for module in modules for key in module._non_persistent_buffers_set)
    return [(module, key) for module, key in slots if module._buffers.get(key) is not None]


def slots_on_meta(root: torch.nn.Module) -> list[Slot]:
    """Whoever gives them memory before the adapter sees them must call `mark_emptied`."""
    return [slot for slot in slots_of(root.modules()) if _buffer_in(slot).is_meta]


def mark_emptied(slots: Iterable[Slot]) -> None:
    for buffer in map(_buffer_in, slots):
        if tensors.is_dense(rows := getattr(buffer, "_local_tensor", buffer)):
            if rows is not buffer:
                # A write through a DTensor leaves the version of its rows, so the bytes must tell.
                rows.untyped_storage().fill_(0xFF)
            vars(rows)[_MARK] = _mark_of(rows)


def unmark(buffer: torch.Tensor) -> None:
    """Its values may be the very bytes that it had."""
    vars(buffer).pop(_MARK, None)


def _buffer_in(slot: Slot) -> Any:
    return slot[0]._buffers[slot[1]]


def _mark_of(buffer: torch.Tensor) -> tuple[int, str]:
    """A write through `.data` leaves the version as it was, so the bytes count too."""
    version = 0 if buffer.is_inference() else buffer._version
    return version, xxhash.xxh3_128_hexdigest(tensors.bytes_of(buffer))


@functools.wraps(_plain_to_empty)
def _to_empty(self: torch.nn.Module, *, recurse: bool = True, **options: Any) -> torch.nn.Module:
    result = _plain_to_empty(self, recurse=recurse, **options)
    mark_emptied(slots_of(self.modules() if recurse else [self]))
    return result


torch.nn.Module.to_empty = _to_empty  # type: ignore[method-assign, assignment]
