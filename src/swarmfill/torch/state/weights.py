"""A model's parameters and buffers by name, found once so that no step has to walk its modules."""

from __future__ import annotations

import contextlib
import copy
from collections.abc import Iterator, Mapping, Sequence
from fnmatch import fnmatchcase
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

from swarmfill.errors import ConfigError, NotReproducible, UnsupportedValue
from swarmfill.state.layout import Tensor, require_same
from swarmfill.torch.memory import assign
from swarmfill.torch.state.holdings import Holdings, was_replaced
from swarmfill.torch.state.meta import Unset
from swarmfill.torch.state.names import modules_of, plain
from swarmfill.torch.state.tensors import spec_of
from swarmfill.torch.state.wrapped import unwrapped

MAX_SEEDED_BYTES = 16 << 20
_REPLICATE = "torch.distributed._composable.replicate"


class Weights:
    """Parameters and `constant` buffers are replicated. Other buffers and extra state: seeded.

    What is on the meta device gets memory on `device`. `local` is for `FirstBuffers`.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        constant: Sequence[str] = (),
        local: Sequence[str] = (),
        device: torch.device | str | None = None,
    ) -> None:
        if not isinstance(model, torch.nn.Module):
            raise ConfigError(f"the model must be a torch.nn.Module, not {type(model).__name__}")
        self.model, self.local = model, local
        self.source = model
        """The program's own, which is another if that is spread over several ranks."""
        self.unset = Unset(_device_for(model, device))
        self.unset.adopt_module("model", model)
        self.replicated: dict[str, torch.Tensor] = {}
        self.aliases: dict[str, str] = {}
        """The other names of tied weights."""
        self.names: dict[int, str] = {}
        self._buffers: dict[str, tuple[torch.nn.Module, str]] = {}
        self._constants: dict[str, torch.Tensor] = {}
        self._extra: dict[str, torch.nn.Module] = {}
        unmatched = set(constant)
        for prefix, module in modules_of(model):
            for key, param in module._parameters.items():
                if param is not None:
                    self._replicate(f"model.{prefix}{key}", param)
            for key, buffer in module._buffers.items():
                if buffer is None or key in module._non_persistent_buffers_set:
                    continue
                if patterns := {
                    each for each in constant if fnmatchcase(prefix + key, plain(each))
                }:
                    self._replicate(f"model.{prefix}{key}", buffer)
                    self._constants[f"model.{prefix}{key}"] = buffer
                    unmatched -= patterns
                else:
                    spec_of(f"model.{prefix}{key}", buffer)
                    self._buffers[f"model.{prefix}{key}"] = module, key
            if type(module).get_extra_state is not torch.nn.Module.get_extra_state:
                self._extra[f"model.{prefix}_extra_state"] = module
        if unmatched:
            raise ConfigError(f"constant_buffers: no buffer matches {min(unmatched)!r}")
        self._require_nothing_else(model)
        self._require_small_buffers()
        self._holdings, self._checked_at = Holdings(model), Holdings.registrations
        self._constant_slots = self._find_constants()

    @property
    def buffer_slots(self) -> Mapping[str, tuple[torch.nn.Module, str]]:
        """The module and the attribute of each seeded buffer."""
        return self._buffers

    def require_unmoved(self) -> None:
        """Otherwise a join would fill, and the group would train, what the model has lost."""
        self._constant_slots = self._find_constants()
        for name in (*self._holdings.moved(), *self._reassigned()):
            raise ConfigError(
                f"{name!r} was replaced, or moved to another device or dtype, after the model was "
                "handed over. Nothing has changed. Do that before making the optimizer."
            )

    def require_unreplaced(self) -> None:
        """For a member. It walks the model only after some module has registered something."""
        if replaced := self._holdings.replaced():
            raise was_replaced(replaced)
        for name in self._reassigned():
            raise NotReproducible(
                f"The constant buffer {name!r} was replaced by another tensor, which the group "
                "does not replicate, so this worker has left. Assign it inside `with "
                "worker.editing():`, or take it out of constant_buffers."
            )

    def adopt_constants(self) -> None:
        """Where the program may change the state, it may also assign to a constant buffer."""
        for name, new in self._reassigned().items():
            old, (module, key) = self._constants[name], self._constant_slots[name]
            if new is None or (new.shape, new.dtype) != (old.shape, old.dtype):
                raise reformed(name)
            assign(old, new.detach())
            module._buffers[key] = old

    def _reassigned(self) -> dict[str, torch.Tensor | None]:
        """The constant buffers that now have other tensors, with other values.

        A forward pass may leave a cast of one in its place. A mere copy gives way to the original.
        """
        if self._checked_at != (count := Holdings.registrations):
            self._checked_at, self._constant_slots = count, self._find_constants()
        found = {}
        for name, (module, key) in self._constant_slots.items():
            if (new := module._buffers.get(key)) is (old := self._constants[name]):
                continue
            if new is None or not _is_same(old.to(new.device, new.dtype), new):
                found[name] = new
            elif (new.device, new.dtype) == (old.device, old.dtype):
                module._buffers[key] = old
        return found

    def _find_constants(self) -> dict[str, tuple[torch.nn.Module, str]]:
        return {
            name: (module, key)
            for prefix, module in (modules_of(self.model) if self._constants else ())
            for key in module._buffers
            if (name := f"model.{prefix}{key}") in self._constants
        }

    def copy_seeded(self) -> dict[str, Any]:
        return {
            "buffers": {name: buffer.detach().clone() for name, buffer in self._live().items()},
            "extra": {name: copy.deepcopy(m.get_extra_state()) for name, m in self._extra.items()},
        }

    def seeded_specs(self) -> list[Tensor]:
        return [spec_of(*item) for item in self._live().items()]

    def check_seeded(self, theirs: dict[str, Any], forms: bool) -> None:
        """Without `forms`, shapes and types may differ: a forward pass may have changed them."""
        if forms or self._buffers.keys() != theirs["buffers"].keys():
            require_same(
                self.seeded_specs(),
                [spec_of(*item) for item in theirs["buffers"].items()],
                in_order=False,
            )

    def load_seeded(self, theirs: dict[str, Any]) -> None:
        self.load_buffers({name: theirs["buffers"][name] for name in self._buffers})
        for name, module in self._extra.items():
            module.set_extra_state(theirs["extra"][name])

    @contextlib.contextmanager
    def noting_changes(self, names: set[str]) -> Iterator[None]:
        """Adds to `names` the seeded buffers that change meanwhile."""
        before = {n: each.detach().clone() for n, each in self._live().items() if n not in names}
        yield
        live = self._live()
        names.update(name for name, old in before.items() if not _is_same(old, live[name]))

    def load_buffers(self, buffers: Mapping[str, torch.Tensor]) -> None:
        live = self._live()
        for name, loaded in buffers.items():
            buffer = live[name]
            if (buffer.shape, buffer.dtype) == (loaded.shape, loaded.dtype):
                assign(buffer, loaded)
            else:
                setattr(*self._buffers[name], loaded.to(buffer.device))

    def _live(self) -> dict[str, torch.Tensor]:
        """Looked up afresh, since a forward pass may put a new tensor in a buffer's place."""
        return {name: getattr(module, key) for name, (module, key) in self._buffers.items()}

    def _replicate(self, name: str, tensor: torch.Tensor) -> None:
        spec_of(name, unwrapped(tensor))
        if getattr(tensor, "_is_flat_param", False):
            raise UnsupportedValue(name, "it is sharded (FSDP); a worker must hold whole tensors")
        if (first := self.names.setdefault(id(tensor), name)) == name:
            self.replicated[name] = tensor
        else:
            self.aliases[name] = first

    def _require_small_buffers(self) -> None:
        sizes = {name: buffer.nbytes for name, buffer in self._live().items()}
        if sum(sizes.values()) > MAX_SEEDED_BYTES:
            raise UnsupportedValue(
                max(sizes, key=sizes.__getitem__),
                f"buffers are copied at every step, and may total {MAX_SEEDED_BYTES >> 20} MiB. "
                "List those that a forward pass never changes in constant_buffers",
            )

    def _require_nothing_else(self, model: torch.nn.Module) -> None:
        known = {*self.names, *map(id, self._live().values())}
        for key, value in model.state_dict(keep_vars=True).items():
            if id(value) not in known and not key.endswith("_extra_state"):
                reason = "it is in the state dict, but is no parameter, buffer or extra state"
                raise UnsupportedValue(f"model.{key}", reason)


def reformed(name: str) -> NotReproducible:
    return NotReproducible(
        f"{name!r} has been given another dtype or shape, which no other copy of the state can "
        "take, so this worker has left. To do that, found a new run from the changed model."
    )


def require_no_inner_ddp(model: torch.nn.Module) -> None:
    for path, module in model.named_modules(prefix="model"):
        replicated = any(kind.__module__ == _REPLICATE for kind in type(module).__mro__)
        if replicated or isinstance(module, DistributedDataParallel):
            raise UnsupportedValue(
                path,
                "it is under DistributedDataParallel, but the model as a whole is not, so the "
                "ranks would drift apart. Nothing was started. Wrap the whole model in that class",
            )


def _device_for(model: torch.nn.Module, chosen: torch.device | str | None) -> torch.device:
    devices = [*(param.device for param in model.parameters()), torch.get_default_device()]
    real = next((each for each in devices if each.type != "meta"), torch.device("cpu"))
    return real if chosen is None else torch.device(chosen)


def _is_same(old: torch.Tensor, new: torch.Tensor) -> bool:
    """By their bytes, since NaN is not equal to itself."""
    if (old.shape, old.dtype, old.device) != (new.shape, new.dtype, new.device):
        return False
    ours, theirs = (each.detach().contiguous().reshape(-1) for each in (old, new))
    return not old.numel() or torch.equal(ours.view(torch.uint8), theirs.view(torch.uint8))
