"""Lets an optimizer's step wait out a shortage of host memory.

The step works in place, so it cannot be run again. One of its operations can, since PyTorch
allocates the result and any temporaries before it writes.
"""

from __future__ import annotations

import contextlib
import functools
import resource
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

import torch
from torch.overrides import TorchFunctionMode

from swarmfill import shortage

_WRITE_IN_TURN = ("_foreach_", "_fused_")
"""In place, these may have written some of their tensors when they fail."""


class _Patience(TorchFunctionMode):
    def __torch_function__(
        self, func: Callable[..., Any], types: Collection[type], args: Any = (), kwargs: Any = None
    ) -> Any:
        def passes(error: Exception) -> bool:
            return shortage.is_shortage(error) and _is_one_operation(func, types)

        return shortage.patiently(lambda: func(*args, **kwargs or {}), passes)


def awaiting_memory() -> contextlib.AbstractContextManager[object]:
    """It slows each operation, so it does nothing where the kernel never refuses memory."""
    limits = (resource.getrlimit(each)[0] for each in (resource.RLIMIT_AS, resource.RLIMIT_DATA))
    may_refuse = _never_overcommits() or any(each != resource.RLIM_INFINITY for each in limits)
    return _Patience() if may_refuse else contextlib.nullcontext()


def _is_one_operation(func: Callable[..., Any], types: Collection[type]) -> bool:
    """An extension's operator or a subclass of `Tensor` may do anything."""
    name = getattr(func, "__name__", "")
    is_pytorchs = any(getattr(owner, name, None) is func for owner in (torch, torch.Tensor))
    in_turn = name.startswith(_WRITE_IN_TURN) and name.endswith("_")
    return is_pytorchs and not in_turn and set(types) <= {torch.Tensor}


@functools.cache
def _never_overcommits() -> bool:
    with contextlib.suppress(OSError):
        return Path("/proc/sys/vm/overcommit_memory").read_text().strip() == "2"
    return False
