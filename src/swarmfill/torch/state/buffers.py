"""Non-persistent buffers, such as a rotary table: no state dict has them, yet the model needs them.

A model that was built without memory has never computed them. They cannot be replicated as they
are, since a forward pass may change them, and they can be too large to copy at every step. So the
state holds a copy of what they were when the run was founded, and a joiner starts from that.
"""

from __future__ import annotations

import logging
from collections.abc import Collection, Iterable, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import Any

import torch
import xxhash

from swarmfill.errors import ConfigError, LayoutMismatch, UnsupportedValue
from swarmfill.state.restoring import Preferences
from swarmfill.torch.memory import HostViews, assign, on_host
from swarmfill.torch.state.components import Component
from swarmfill.torch.state.emptied import is_emptied, unmark
from swarmfill.torch.state.meta import Unset
from swarmfill.torch.state.names import modules_of, plain
from swarmfill.torch.state.tensors import is_dense

log = logging.getLogger(__name__)

NAME = "swarmfill.buffers"
_ROUNDING_ULPS = 16
"""Another processor's `pow` or `cos` differs by less."""
_NEAR = 0.01
"""Of the saved values' spread. Another random draw is some hundred times as far from them."""

_DIFFERS = (
    "is a non-persistent buffer with other values than the saved run's. They may be a new setting, "
    "or else a random draw or unset memory"
)
_UNSET = "was built on the meta device or left by to_empty(), so it has no values"

_Print = tuple[torch.dtype, torch.Size, bytes]


class FirstBuffers:
    """`local` are patterns for those that each worker keeps to itself."""

    def __init__(
        self, roots: Mapping[str, torch.nn.Module], local: Sequence[str], unset: Unset
    ) -> None:
        self._roots, self.unset = roots, unset
        self.slots: dict[str, tuple[torch.nn.Module, str]] = {}
        self._local: dict[str, tuple[torch.nn.Module, str]] = {}
        unmatched = set(local)
        for owner, root in roots.items():
            for prefix, module in modules_of(root):
                for key in sorted(module._non_persistent_buffers_set & {*module._buffers.keys()}):
                    name, buffer = f"{owner}.{prefix}{key}", module._buffers[key]
                    path = name.removeprefix("model.")
                    patterns = {each for each in local if fnmatchcase(path, plain(each))}
                    unmatched -= patterns
                    if not patterns:
                        self.slots[name] = module, key
                    elif buffer is not None and buffer in unset:
                        raise UnsupportedValue(name, "it is local, so it cannot be built on meta")
                    else:
                        self._local[name] = module, key
        if unmatched:
            raise ConfigError(f"local_buffers: no non-persistent buffer matches {min(unmatched)!r}")
        self._copies: dict[str, torch.Tensor] = {}
        self._prints: dict[str, _Print] = {}
        """Of the values that each buffer was last given, or was found to have."""
        self.has_run = False
        """A run has been founded or joined with these values."""
        self.keep()

    def state_dict(self) -> dict[str, torch.Tensor]:
        return self._copies

    def load_state_dict(self, state_dict: Mapping[str, torch.Tensor]) -> None:
        """Their bytes may not have arrived yet, so `hand_out` comes later."""
        self._copies = dict(state_dict)

    def keep(self) -> None:
        """Copies the buffers as they are now. Every layer may have the same: that is kept once."""
        live = {name: each for name, each in self.live().items() if each not in self.unset}
        self._prints = {name: _print(buffer) for name, buffer in live.items()}
        distinct = {self._prints[name]: buffer for name, buffer in live.items()}
        copies = {key: on_host(buffer).detach().clone() for key, buffer in distinct.items()}
        self._copies = {name: copies[key] for name, key in self._prints.items()}

    def hand_out(self) -> None:
        """A reload brings the same copies again, and so leaves a cache that has grown alone."""
        for name, buffer in self.live().items():
            if name not in self._copies:
                continue
            if (new := _print(self._copies[name])) != self._prints.get(name) or is_emptied(buffer):
                self._prints[name] = new
                self._give(name, buffer)

    def changed(self, saved: Mapping[str, torch.Tensor], prefer: Preferences) -> set[str]:
        """Before a restore: those that keep this program's values. Raises where that is in doubt.

        Other values than the saved ones may be a new setting, a random draw or unset memory. Only
        a computation comes near to them, as a table of cosines on another processor does.
        """
        live = self.live()
        for name in (n for n in self.lacking() if n in saved and prefer.winner(n) == "program"):
            raise ConfigError(
                f"Cannot restore: the program's {name!r} is preferred, but it {_UNSET}. Nothing "
                "was loaded. Build it on a real device, or prefer the checkpoint's."
            )
        names = [
            name
            for name, buffer in live.items()
            if name in saved
            and not self._lacks_values(buffer)
            and not _close(buffer.detach().cpu(), saved[name])
            # In a run's own process, forward passes may have changed what it began with.
            and not (self.has_run and self._prints.get(name) == _print(saved[name]))
        ]
        far = (name for name in names if not _near(live[name].detach().cpu(), saved[name]))
        prefer.require(dict.fromkeys(far, _DIFFERS))
        return {name for name in names if prefer.winner(name) != "checkpoint"}

    def resume(self, changed: Collection[str]) -> None:
        """After a restore. All but the `changed` ones get the checkpoint's values."""
        for name, buffer in self.live().items():
            if name in self._copies and name not in changed:
                self._give(name, buffer)
        if changed:
            log.warning(
                "Restored with this program's values of %d buffers that differ from the saved "
                "run's, such as %r.",
                *(len(changed), min(changed)),
            )
        self.unset.clear()
        self.keep()
        self.has_run = False

    def live(self) -> dict[str, torch.Tensor]:
        """Those that can be sent. A view of a weight needs no copy, and must not be written."""
        found = {name: module._buffers.get(key) for name, (module, key) in self.slots.items()}
        dense = {n: each for n, each in found.items() if each is not None and is_dense(each)}
        weights = {each.untyped_storage() for each in self._persistent()} if dense else set()
        return {n: each for n, each in dense.items() if each.untyped_storage() not in weights}

    def lacking(self) -> list[str]:
        """Those that have never been given values."""
        return [name for name, buffer in self.live().items() if self._lacks_values(buffer)]

    def require_values(self, coming: Collection[str] = ()) -> None:
        """Before a worker enters a run. The `coming` ones are about to get that run's."""
        local = {name: module._buffers.get(key) for name, (module, key) in self._local.items()}
        names = [n for n, each in local.items() if each is not None and self._lacks_values(each)]
        for name in (*names, *(name for name in self.lacking() if name not in coming)):
            raise ConfigError(
                f"The buffer {name!r} {_UNSET}, and no run or checkpoint can give it any. Nothing "
                "has changed. Build it on a real device, or write its values first."
            )

    def _lacks_values(self, buffer: torch.Tensor) -> bool:
        return bool(buffer.numel()) and (buffer in self.unset or is_emptied(buffer))

    def _persistent(self) -> Iterable[torch.Tensor]:
        for module in (each for root in self._roots.values() for each in root.modules()):
            for key, tensor in (*module._parameters.items(), *module._buffers.items()):
                if tensor is not None and key not in module._non_persistent_buffers_set:
                    yield tensor

    def _give(self, name: str, buffer: torch.Tensor) -> None:
        """A cache that is larger here has grown here, and its module counts on that size."""
        copy = self._copies[name]
        if (buffer.shape, buffer.dtype) == (copy.shape, copy.dtype):
            with torch.inference_mode(buffer.is_inference()):
                assign(buffer, copy)
            unmark(buffer)
        elif buffer.numel() <= copy.numel() or self._lacks_values(buffer):
            setattr(*self.slots[name], copy.to(buffer.device, copy=True))


class BuffersComponent(Component):
    target: FirstBuffers

    def check(self, theirs: Any) -> None:
        for name, buffer in self.target.live().items():
            if name not in theirs and buffer in self.target.unset:
                raise LayoutMismatch(name, "built on the meta device", "missing")
        self.target.require_values(coming=theirs)


def _print(tensor: torch.Tensor) -> _Print:
    content = HostViews([on_host(tensor)]).buffers[0]
    return tensor.dtype, tensor.shape, xxhash.xxh3_128_digest(content)


def _close(own: torch.Tensor, saved: torch.Tensor) -> bool:
    if (own.shape, own.dtype) != (saved.shape, saved.dtype):
        return False
    if own.dtype not in (torch.float32, torch.float64, torch.complex64, torch.complex128):
        return _print(own) == _print(saved)
    tolerance = _ROUNDING_ULPS * torch.finfo(own.dtype).eps
    return torch.allclose(own, saved, rtol=tolerance, atol=0, equal_nan=True)


def _near(own: torch.Tensor, saved: torch.Tensor) -> bool:
    if own.shape != saved.shape or not (saved.is_floating_point() or saved.is_complex()):
        return False
    wide = torch.complex64 if own.is_complex() or saved.is_complex() else torch.float32
    own, saved = own.to(wide), saved.to(wide)
    return bool((own - saved).norm() < _NEAR * (saved - saved.mean()).norm())
