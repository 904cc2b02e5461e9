"""Rewrites a checkpoint as this program would have saved it, so that it loads like any step."""

from __future__ import annotations

import functools
import inspect
import logging
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import torch
from torch.utils import _pytree as pytree

from swarmfill.errors import ConfigError, LayoutMismatch, Misloaded
from swarmfill.state import contents, restoring
from swarmfill.state.layout import Description, Tensor
from swarmfill.state.placement import Placement
from swarmfill.state.restoring import Saved
from swarmfill.torch.memory import HostViews, on_host
from swarmfill.torch.optim import Portable
from swarmfill.torch.state import buffers, tensors
from swarmfill.torch.state.components import Component, OptimizerComponent, specs_in
from swarmfill.torch.state.settings import Settings

log = logging.getLogger(__name__)

OWN = "swarmfill"
"""The adapter's own entry among the values."""
EMPTY_STEPS = "empty_steps"
"""The note that counts the group's steps in which nobody had a batch."""


class NotTaken(Misloaded):
    def __str__(self) -> str:
        name = self.args[0]
        return (
            f"Cannot restore: {name!r} differs from the checkpoint's after its load_state_dict. "
            "The state has been changed, so do not train on it. Make that method load it, or pass "
            f"prefer={{{name!r}: 'program'}} if it is meant to keep or convert that value."
        )


class Restore:
    """`ours` describes the state as it is now. Raises before anything has changed."""

    def __init__(
        self,
        saved: Saved,
        ours: Description,
        components: Iterable[Component],
        settings: Settings,
        replaceable: Iterable[str],
        digests: Iterable[str],
    ) -> None:
        self._saved, self._chosen = saved, settings
        self._components = {component.name: component for component in components}
        self._theirs, self._own = values_of(saved.description), values_of(ours)
        self._their_seeded, self._own_seeded = (
            tensors.unpack(each.seeded) for each in (saved.description, ours)
        )
        self.settings: dict[str, str] = self._theirs[OWN]["settings"]
        """The saved run's, each as its `repr`."""
        self._own_settings: dict[str, str] = self._own[OWN]["settings"]
        self._replaceable = set(replaceable)
        names = self._theirs.keys() - {OWN}
        seeded, own_seeded = (
            {f"seeded.{name}" for name in each["objects"]}
            for each in (self._their_seeded, self._own_seeded)
        )
        self._converted = {
            name: component.target
            for name, component in self._components.items()
            if isinstance(component.target, Portable)
            and self.settings.get(name) == f"torch's {type(component.target).__name__}"
        }
        self._kept = {
            name
            for name in (names | seeded) & (self._components.keys() | own_seeded)
            if self.settings.get(name) == self._own_settings.get(name) or name in self._converted
            if _phases(self._theirs.get(name)) == _phases(self._own.get(name))
        }
        self._dropped = (names | seeded) - self._kept
        self.fresh = (self._components.keys() | own_seeded) - self._kept
        """The objects that keep what this program has built them with."""
        self._check()
        lost_schedule = any(map(self._is_schedule, self._dropped - self.fresh))
        self._check_digests(digests)
        began = self._theirs[OWN].get("began") or tensors.pack(({}, b""))
        self._rewritten = settings.rewritten_objects(began)
        self._changes = settings.changes(
            began,
            self._ended(),
            self._theirs[OWN]["trained"],
            self._kept,
            lost_schedule,
            saved.step - self._theirs[OWN].get("notes", {}).get(EMPTY_STEPS, 0),
            saved.prefer,
        )
        settings.require_state(self._changes)

    def saved_buffers(self) -> dict[str, torch.Tensor]:
        """The checkpoint's non-persistent buffers. Equal ones are one tensor."""
        read = functools.cache(self._read)
        return {name: read(spec) for name, spec in self._theirs.get(buffers.NAME, {}).items()}

    def rewritten(self) -> Saved:
        own = self._theirs[OWN]
        values = {OWN: {**self._own[OWN], "trained": own["trained"], "notes": own.get("notes", {})}}
        skip, samplers = self._saved.skip_samples, 0
        for name, component in self._components.items():
            values[name] = (self._theirs if name in self._kept else self._own)[name]
            if name in self._kept and isinstance(component.target, restoring.Resumable):
                values[name] = component.target.resumed(values[name], skip)
                samplers += 1
        restoring.require_skipper(skip, samplers)
        dropped = self._tensors_of(self._theirs, self._dropped)
        dropped -= {spec.name for name in self._kept for spec in specs_in(self._theirs.get(name))}
        pairs = zip(self._saved.description.tensors, self._saved.contents, strict=True)
        stream = {spec.name: (spec, content) for spec, content in pairs if spec.name not in dropped}
        fresh = {
            spec.name: (spec, memoryview(b""))  # It keeps the bytes that it has.
            for name in self.fresh
            for spec in specs_in(self._own.get(name))
            if spec.name not in stream
        }
        stream |= fresh
        flat = tensors.Flat()
        flat.encode(values)
        specs = tuple(spec for spec, _ in stream.values())
        description = Description(specs, flat.values, self._seeded(stream.keys(), fresh.keys()))
        return Saved(description, [content for _, content in stream.values()], self._saved.step)

    def require_loaded(self, saved: Saved, held: tensors.Flat) -> None:
        """Compares what the program really holds with the `rewritten` checkpoint.

        An object of its own may keep a value for which the program is preferred. If it was built
        with other keys than the saved run's was, it may also hold values that the file lacks.
        """
        theirs = values_of(saved.description)
        ours = values_of(Description(held.specs, held.values, b""))
        plain = [name for name, each in self._components.items() if _is_the_programs(each.target)]
        for name in (name for name in plain if name in self._kept):
            for path in _differences(name, theirs[name], ours[name], name in self._rewritten):
                self._require_meant(path)
        specs, programs = set(held.specs), self._tensors_of(theirs, plain)
        for spec, content in zip(saved.description.tensors, saved.contents, strict=True):
            if content.nbytes and spec in specs:
                own = HostViews([on_host(held.tensors[spec.name])]).buffers[0]
                if contents.differing([(own, content)]):
                    if spec.name not in programs:
                        raise Misloaded(f"{spec.name!r} has other bytes")
                    self._require_meant(spec.name)

    def _require_meant(self, name: str) -> None:
        if self._saved.prefer.winner(name) != "program":
            raise NotTaken(name)

    def finish(self) -> None:
        """Once the rewritten checkpoint has been loaded."""
        self._report()
        for name, optimizer in self._converted.items():
            optimizer.convert_state()
            _log_lost_settings(name, optimizer)
        self._chosen.apply(self._changes)

    def _report(self) -> None:
        for name in sorted(self.fresh - self._dropped - {buffers.NAME}):
            restoring.log_fresh(name)
        for name in sorted(self._dropped - self.fresh - {buffers.NAME}):
            log.warning("This program has no %r, so the checkpoint's was not restored.", name)
        for name in sorted({*self._replaceable, *self._converted, *(self.fresh & self._dropped)}):
            before, now = self.settings.get(name), self._own_settings.get(name)
            if before != now and before is not None and name != "probe":
                restoring.log_replaced(name, before, now)

    def _check(self) -> None:
        """What would lose the state of an optimizer, or of an object that has only been renamed."""
        strict = [
            name
            for name in self._own_settings
            if name not in self._replaceable | self.fresh | self._kept
            or (name in self.fresh and isinstance(self._components.get(name), OptimizerComponent))
        ]
        strict += [name for name in self.settings if name.startswith("model.")]
        strict += [name for name in self._dropped if is_optimizer(self._theirs.get(name))]
        lost, gained = (
            sorted(filter(self._is_own_object, each)) for each in (self._dropped, self.fresh)
        )
        require_settings(self._own_settings, self.settings, strict + (lost if gained else []))

    def _is_own_object(self, name: str) -> bool:
        """Whether the program named it. A scheduler or a scaler may also be of another kind."""
        if name in ("sampler", "ema"):
            return name in self._dropped & self.fresh
        return name.rstrip("0123456789") not in ("scheduler", "scaler", buffers.NAME)

    def _is_schedule(self, name: str) -> bool:
        state = self._theirs.get(name)
        return isinstance(state, dict) and not state.keys().isdisjoint(("last_epoch", "_last_lr"))

    def _check_digests(self, names: Iterable[str]) -> None:
        """The checkpoint has only a digest of these, so its values cannot be taken."""
        for name in names:
            differs = self.settings.get(name) not in (None, self._own_settings[name])
            if differs and self._saved.prefer.winner(name) != "program":
                raise ConfigError(
                    f"Cannot restore: {name!r} has other values than in the saved run. Nothing was "
                    f"loaded. Build it as that run did, or pass prefer={{{name!r}: 'program'}}."
                )

    def _ended(self) -> dict[str, Any]:
        """The saved state dicts that hold settings. A scaler's scale is the training's work."""
        states = {}
        for name in self._kept & self._components.keys():
            if is_optimizer(state := self._theirs[name]):
                states[name] = {"param_groups": state["param_groups"]}
            elif isinstance(self._components[name].target, torch.amp.GradScaler):
                states[name] = {key: each for key, each in state.items() if key != "scale"}
            elif isinstance(self._components[name].target, torch.optim.lr_scheduler.LRScheduler):
                states[name] = state
            elif isinstance(state, dict):
                states[name] = {key: each for key, each in state.items() if not any(specs_in(each))}
        read: dict[str, Any] = pytree.tree_map_only(Tensor, self._read, states)
        return read

    def _read(self, spec: Tensor) -> torch.Tensor:
        tensor = tensors.allocate(spec)
        at = self._saved.description.tensors.index(spec)
        HostViews([tensor]).buffers[0][:] = contents.in_memory([self._saved.contents[at]])[0]
        return tensor

    def _seeded(self, names: Iterable[str], fresh: Iterable[str]) -> bytes:
        theirs, ours = self._their_seeded, self._own_seeded
        objects = {
            name: (theirs if f"seeded.{name}" in self._kept else ours)["objects"][name]
            for name in ours["objects"]
        }
        seeded = {**theirs, "objects": objects}
        seeded.pop("reads", None)  # The data may have been mended since, or be filtered now.
        if "placement" in theirs and (self.fresh | self._dropped) - {buffers.NAME}:
            said, own = (Placement.decode(each["placement"]) for each in (theirs, ours))
            places = {name: said.places[name] for name in names if name in said.places}
            places |= {name: own.places[name] for name in fresh if name in own.places}
            # Other objects make another origin, though the model is the same.
            seeded["placement"] = Placement(own.origin, places).encode()
        return tensors.pack(seeded)

    @staticmethod
    def _tensors_of(values: Mapping[str, Any], owners: Iterable[str]) -> set[str]:
        """Not those that an object only refers to, such as a parameter."""
        return {
            spec.name
            for owner in owners
            for spec in specs_in(values.get(owner))
            if f"{spec.name}.".startswith(f"{owner}.")
        }


def values_of(description: Description) -> dict[str, Any]:
    """Each object's state dict, with specs for its tensors."""
    specs = {spec.name: spec for spec in description.tensors}
    values = tensors.rebuild(description.values, specs.__getitem__)
    if not isinstance(values, dict) or OWN not in values:
        raise LayoutMismatch("state", "a PyTorch model", "something else")
    return values


def require_settings(
    ours: Mapping[str, str], theirs: Mapping[str, str], names: Iterable[str]
) -> None:
    for name in names:
        if ours.get(name) != theirs.get(name):
            absent = "not tied" if name.startswith("model.") else "missing"
            raise LayoutMismatch(name, ours.get(name, absent), theirs.get(name, absent))


def _log_lost_settings(name: str, optimizer: Portable) -> None:
    """It steps as PyTorch's does by default, whatever further settings its groups have loaded."""
    stock = inspect.signature(getattr(torch.optim, type(optimizer).__name__)).parameters
    for number, group in enumerate(optimizer.param_groups):
        for key in sorted((group.keys() & stock.keys()) - {"params", *optimizer.defaults}):
            if not tensors.same(group[key], default := stock[key].default):
                title = f"{name}.param_groups.{number}.{key}"
                restoring.log_replaced(title, repr(group[key]), repr(default))


def _is_the_programs(target: object) -> bool:
    """Optimizers, schedulers and Swarmfill's own objects add settings to what they load."""
    tools = torch.optim.Optimizer, torch.optim.lr_scheduler.LRScheduler, torch.amp.GradScaler
    return not (isinstance(target, tools) or type(target).__module__.startswith("swarmfill."))


def _differences(path: str, saved: Any, held: Any, may_gain_keys: bool) -> Iterator[str]:
    """A tensor's bytes are compared apart, and a load may change which two are one object."""
    if isinstance(saved, dict) and isinstance(held, dict):
        for key in {**saved, **held}:
            if key in saved and key in held:
                yield from _differences(f"{path}.{key}", saved[key], held[key], may_gain_keys)
            elif key in saved or not may_gain_keys:
                yield f"{path}.{key}"
    elif isinstance(saved, list | tuple) and isinstance(held, list | tuple):
        if len(saved) != len(held):
            yield path
        for at, pair in enumerate(zip(saved, held, strict=False)):
            yield from _differences(f"{path}.{at}", *pair, may_gain_keys)
    elif isinstance(saved, Tensor) and isinstance(held, Tensor):
        if (saved.shape, saved.dtype) != (held.shape, held.dtype):
            yield path
    elif any(specs_in([saved, held])) or not tensors.same(saved, held):
        yield path


def _phases(state: Any) -> list[Any]:
    """How a scheduler's state dict is nested. Another's cannot be loaded into it."""
    inner = state.get("_schedulers", ()) if isinstance(state, dict) else ()
    return list(map(_phases, inner))


def is_optimizer(state: Any) -> bool:
    return isinstance(state, dict) and {"forms", "param_groups"} <= state.keys()
