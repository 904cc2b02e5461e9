"""What `Trainer`'s checkpoint holds of the program's own callbacks."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import torch
from transformers import EarlyStoppingCallback
from transformers.trainer_callback import ExportableState

from swarmfill.torch.integrations import sendable
from swarmfill.torch.integrations.hooked import Kept

_TALLIED = "early_stopping_patience_counter"
_AVERAGES = {
    "SyncRefModelCallback": ("ref_model",),
    "BEMACallback": ("theta0_params", "ema_params", "running_model"),
}
"""TRL's callbacks that average the weights, with the attributes that no checkpoint holds."""


def kept_by(callbacks: Sequence[Any]) -> list[Kept]:
    exported = [
        _Exported(each)
        for each in callbacks
        if isinstance(each, ExportableState) and type(each).state is not EarlyStoppingCallback.state
    ]
    return [Kept(each.callback, each.read, each.write) for each in exported] + [
        _averages_of(each, names)
        for each in callbacks
        for kind, names in _AVERAGES.items()
        if any(base.__name__ == kind for base in type(each).__mro__)
    ]


def _averages_of(callback: Any, names: Sequence[str]) -> Kept:
    def read() -> list[torch.Tensor]:
        held = [each for name in names if (each := getattr(callback, name, None)) is not None]
        parts = (each.parameters() if isinstance(each, torch.nn.Module) else each for each in held)
        return [tensor.detach() for part in parts for tensor in part]

    def write(theirs: list[torch.Tensor]) -> None:
        for own, values in zip(read(), theirs, strict=True):
            own.copy_(values)

    return Kept(callback, read, write)


class _Exported:
    """`state` names the attributes, but converts them for JSON. So they are read directly."""

    def __init__(self, callback: Any) -> None:
        self.callback = callback
        self._shown: dict[str, Any] = {}
        """What `state` last gave that is no attribute. It can be compared, but not set."""

    def read(self) -> dict[str, dict[str, Any]]:
        callback, state = self.callback, self.callback.state()
        values = {**state.get("args", {}), **state.get("attributes", {})}
        if isinstance(callback, EarlyStoppingCallback):
            values.pop(_TALLIED, None)
        held = {name: getattr(callback, name) for name in values if self._can_set(name)}
        self._shown = {name: each for name, each in values.items() if name not in held}
        return {"held": held, "shown": self._shown}

    def write(self, state: dict[str, dict[str, Any]]) -> None:
        before = self._shown  # A clock in `state` is this worker's own, as it was last read.
        for name, value in state["held"].items():
            old = getattr(self.callback, name, None)
            moves = isinstance(old, torch.Tensor) and isinstance(value, torch.Tensor)
            setattr(self.callback, name, value.to(getattr(old, "device", None)) if moves else value)
        now = self.read()
        for name, value in state["shown"].items():
            ours = before.get(name), {**now["held"], **now["shown"]}.get(name)
            if not any(sendable.same(*sendable.of([value, each], {})) for each in ours):
                raise TypeError(f"its state() gives another {name}, which is no attribute to set")

    def _can_set(self, name: str) -> bool:
        found = getattr(type(self.callback), name, None)
        return bool(found.fset) if isinstance(found, property) else hasattr(self.callback, name)
