"""What a program chose for its optimizers, schedulers and scaler, as against what training made.

A state dict mixes the two: `lr` is a choice at first, and the scheduler's work later. So the state
records what the run began with, and a restore replaces only what the program now chooses otherwise.
Where a checkpoint has no such record, the program must say whose value wins.
"""

from __future__ import annotations

import copy
import logging
import warnings
from collections.abc import Collection, Iterator, Mapping, Sequence
from types import NoneType
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau
from torch.utils import _pytree as pytree
from xxhash import xxh3_64_digest

from swarmfill.errors import ConfigError
from swarmfill.state import restoring
from swarmfill.torch.compat import catalog
from swarmfill.torch.state import tensors
from swarmfill.torch.state.added_groups import AddedGroups
from swarmfill.torch.state.components import Stateful
from swarmfill.torch.state.tensors import same

log = logging.getLogger(__name__)

Choices = dict[str, Any]
"""One object's settings, by their dotted paths."""

_PROGRESS = frozenset(
    {"last_epoch", "_step_count", "_last_lr", "_is_initial", "_get_lr_called_within_step"}
    | {"T_cur", "T_i", "best", "num_bad_epochs", "cooldown_counter", "_growth_tracker"}
)
"""The keys under which PyTorch's schedulers and scaler count."""
_RATES = ("lr", "initial_lr", "max_lr", "min_lr")
_MORE = "swarmfill"
"""No object has this name. The record's entry under it is missing up to commit 3bb0b7c."""
_UNRECORDED = "in the checkpoint, which does not say what its run began with"
_CYCLED = ("betas", "momentum", "max_momentum", "base_momentum")


class Settings:
    """Made when the objects are new."""

    def __init__(self, objects: Mapping[str, Stateful], params: Mapping[str, torch.Tensor]) -> None:
        self._objects, self._params = objects, params
        self._optimizers = {n: o for n, o in objects.items() if isinstance(o, Optimizer)}
        self._schedulers = {n: o for n, o in objects.items() if isinstance(o, LRScheduler)}
        self._unwound = {n: copy.deepcopy(s.state_dict()) for n, s in self._schedulers.items()}
        self._added = {
            name: AddedGroups(optimizer, self._schedulers_of(optimizer).values())
            for name, optimizer in self._optimizers.items()
        }
        self._rates = {
            name: [
                {key: copy.deepcopy(group[key]) for key in (*_RATES, *_CYCLED) if key in group}
                for group in optimizer.param_groups
            ]
            for name, optimizer in self._optimizers.items()
        }
        states = {name: _state_of(each) for name, each in objects.items()}
        record = {name: _choices(objects[name], state) for name, state in states.items()}
        record[_MORE] = {
            "defaults": {name: _defaults(each) for name, each in self._optimizers.items()},
            "keys": {n: _keys_digest(s) for n, s in states.items() if n not in self._optimizers},
        }
        self.packed = tensors.pack((record, bytes(p.requires_grad for p in params.values())))

    def rewritten_objects(self, began: bytes) -> set[str]:
        """Those that were built with other keys in their state dicts than in the saved run."""
        ours, theirs = tensors.unpack(self.packed)[0], tensors.unpack(began)[0]
        if _MORE not in theirs:  # It has only the keys of plain values at the top.
            return {n for n in self._objects if n in theirs and theirs[n].keys() != ours[n].keys()}
        digests = theirs[_MORE]["keys"]
        return {name for name, each in ours[_MORE]["keys"].items() if digests.get(name) != each}

    def changes(
        self,
        began: bytes,
        ended: Mapping[str, Any],
        ended_trained: bytes,
        kept: Collection[str],
        lost_schedule: bool,
        prefer: restoring.Preferences,
    ) -> Changes:
        """Against a run that `began` so. Of its objects, those of the names in `kept` go on.

        A setting that `began` lacks is compared with the state dicts with which the run `ended`.
        If it differs, the program or the training may have changed it, and `prefer` decides.
        """
        ours, trained = tensors.unpack(self.packed)
        theirs, were_trained = tensors.unpack(began)
        changes, doubts = Changes(), {}
        for name in filter(kept.__contains__, self._objects):
            target, known = self._objects[name], theirs.get(name, {})
            last = _choices(target, ended[name]) if name in ended else {}
            changes.values[name], changes.unknown[name] = {}, {}
            for path, value in ours[name].items():
                if path in known:
                    if not same(known[path], value):
                        changes.values[name][path] = known[path], value
                elif path not in last:
                    changes.unknown[name][path] = value
                elif not (same(last[path], value) or (lost_schedule and _is_rate(path))):
                    title = _title(name, target, path)
                    doubts[title] = f"is {value!r} here but {last[path]!r} {_UNRECORDED}"
                    if prefer.winner(title) == "program":
                        changes.values[name][path] = last[path], value
        flags = zip(self._params, trained, were_trained or ended_trained, strict=False)
        for name, now in ((name, now) for name, now, before in flags if now != before):
            if not were_trained:
                doubts[name] = f"has another requires_grad here than {_UNRECORDED}"
            if were_trained or prefer.winner(name) == "program":
                changes.trained[name] = bool(now)
        for name, optimizer in self._optimizers.items():
            rescheduled = any(
                each not in kept
                or (
                    (each in theirs or each in ended)
                    and not isinstance(scheduler, ReduceLROnPlateau)
                    and (changes.values[each] or changes.unknown[each])
                )
                for each, scheduler in self._schedulers_of(optimizer).items()
            )
            if lost_schedule or rescheduled or any(map(_is_rate, changes.values[name])):
                changes.rewound.add(name)
                changes.unknown[name] = {
                    path: value
                    for path, value in changes.unknown[name].items()
                    if not _is_rate(path)
                }
            if name in ended:
                defaults = (each.get(_MORE, {}).get("defaults", {}) for each in (theirs, ours))
                before, now = (each.get(name, {}) for each in defaults)
                saved = ended[name]["param_groups"]
                doubts |= self._settle_added(name, saved, _differing(before, now), changes, prefer)
        prefer.require(doubts)
        return changes

    def _settle_added(
        self,
        name: str,
        saved: Sequence[Mapping[str, Any]],
        new_defaults: Mapping[str, tuple[Any, Any]],
        changes: Changes,
        prefer: restoring.Preferences,
    ) -> dict[str, str]:
        """Extends the `changes` to the added groups as preferred, and gives what was in doubt."""
        optimizer, added, doubts = self._optimizers[name], self._added[name], {}
        changed = {**new_defaults, **changes.values[name]}
        settings = {path: pair for path, pair in changed.items() if not _is_rate(path)}
        for path, (before, now) in added.holding(saved, settings).items():
            title = _title(name, optimizer, path)
            doubts[title] = f"is {before!r} in an added group, and the program now has {now!r}"
            if prefer.winner(title) == "program":
                changes.values[name][path] = before, now
        if name in changes.rewound or any(map(_is_rate, changed)):
            for number in added.numbers(saved):
                title = _title(name, optimizer, f"{number}.lr")
                if (followed := added.followed(title, prefer)) is not None:
                    changes.following.setdefault(name, {})[number] = followed
        return doubts

    def log_taken_over(self, began: bytes) -> None:
        """A joiner does as the group does, whose run `began` so, whatever it was built with."""
        ours, theirs = tensors.unpack(self.packed)[0], tensors.unpack(began)[0]
        for name in (*self._optimizers, *self._schedulers):
            known = theirs.get(name, {})
            for path, value in ours[name].items():
                if path in known and not same(known[path], value):
                    log.warning(
                        "This worker was built with %s = %r, but takes the group's, which began "
                        "as %r. To change it, restore a checkpoint with the new value.",
                        *(_title(name, self._objects[name], path), value, known[path]),
                    )

    def require_state(self, changes: Changes) -> None:
        """Some settings, such as `amsgrad`, need state that the saved optimizer never made."""
        for name, optimizer in self._optimizers.items():
            for path, (before, now) in changes.values[name].items():
                key = path.partition(".")[2]
                if key in catalog.settings_with_state(optimizer) and now and not before:
                    raise ConfigError(
                        f"Cannot restore: {name!r} cannot go on with {key} = {now!r}, since that "
                        "needs state that the saved run never made. Nothing was loaded. Give it "
                        f"the saved run's {before!r}."
                    )

    def apply(self, changes: Changes, step: int) -> None:
        """Once the checkpoint has been loaded."""
        for name, values in changes.values.items():
            self._replace(name, values, changes.unknown[name])
        for name, trained in changes.trained.items():
            self._params[name].requires_grad = trained
        if changes.trained:
            log.warning(
                "Restored with %d parameters frozen or unfrozen that the saved run began with "
                "otherwise, such as %r.",
                *(len(changes.trained), next(iter(changes.trained))),
            )
        for name in sorted({*changes.rewound, *changes.following}):
            self._rewind(name, changes, step)

    def _replace(self, name: str, values: Mapping[str, tuple[Any, Any]], unknown: Choices) -> None:
        target = self._objects[name]
        if not isinstance(target, Optimizer | LRScheduler | GradScaler):
            for path, (before, now) in values.items():
                log.warning(
                    "%s.%s was built as %r, and the saved run began with %r. It is state, so it "
                    "has the checkpoint's value. To change it, do so between restore and found.",
                    *(name, path, now, before),
                )
            return
        for path, (before, now) in values.items():
            restoring.log_replaced(_title(name, target, path), repr(before), repr(now))
        new = {path: now for path, (_, now) in values.items()}
        if isinstance(target, Optimizer):
            _set_groups(target, new, unknown)
        elif new and isinstance(target, ReduceLROnPlateau | GradScaler):
            target.load_state_dict({**target.state_dict(), **new})

    def _rewind(self, name: str, changes: Changes, step: int) -> None:
        """Most schedules work out each rate from the last, so a new one is played from step 0."""
        optimizer = self._optimizers[name]
        following = changes.following.get(name, {})
        with self._added[name].set_aside(following):
            if name in changes.rewound:
                self._replay(name, changes, step)
        for number, followed in following.items():
            _take_rates(optimizer.param_groups[number], optimizer.param_groups[followed])
        rates = ", ".join(
            f"{float(g['lr']):g}" for g in optimizer.param_groups if g.get("lr") is not None
        )
        log.warning("The rate of %r at step %d is now %s.", name, step, rates)

    def _replay(self, name: str, changes: Changes, step: int) -> None:
        groups, counts = self._optimizers[name].param_groups, {}
        for group, first in zip(groups, self._rates[name], strict=False):
            _take_rates(group, first)
        for each, scheduler in self._schedulers_of(self._optimizers[name]).items():
            if not isinstance(scheduler, ReduceLROnPlateau):
                reached = getattr(scheduler, "last_epoch", step) if each in changes.values else step
                counts[scheduler] = reached - self._unwound[each].get("last_epoch", 0)
                scheduler.load_state_dict(copy.deepcopy(self._unwound[each]))
        try:
            with warnings.catch_warnings(action="ignore"):  # "called before optimizer.step()"
                for done in range(max(counts.values(), default=0)):
                    for scheduler in (each for each, count in counts.items() if done < count):
                        scheduler.step()
        except ValueError as error:
            raise ConfigError(
                f"The weights were restored, but the schedule of {name!r} cannot reach step {step} "
                f"({error}). A schedule counts from the start of the run: make it longer."
            ) from error

    def _schedulers_of(self, optimizer: Optimizer) -> dict[str, LRScheduler]:
        return {
            name: each
            for name, each in self._schedulers.items()
            if getattr(each, "optimizer", optimizer) is optimizer
        }


class Changes:
    def __init__(self) -> None:
        self.values: dict[str, dict[str, tuple[Any, Any]]] = {}
        """For each object that goes on: what the saved run began with, and the program's choice."""
        self.unknown: dict[str, Choices] = {}
        """The program's choices that the checkpoint does not have at all, as a later PyTorch's."""
        self.trained: dict[str, bool] = {}
        self.rewound: set[str] = set()
        """The optimizers whose rate or schedule is new."""
        self.following: dict[str, dict[int, int]] = {}
        """By optimizer: the added groups that take another's rate and schedule, and whose."""


def _state_of(target: Stateful) -> Any:
    if isinstance(target, Optimizer):
        return {"param_groups": target.param_groups}
    return {} if isinstance(target, torch.nn.Module) else target.state_dict()


def _choices(target: Stateful, state: Any) -> Choices:
    if isinstance(target, Optimizer):
        return {
            f"{number}.{key}": value
            for number, group in enumerate(state["param_groups"])
            for key, value in group.items()
            if key not in ("params", "param_names") and not (key == "lr" and "initial_lr" in group)
        }
    if isinstance(target, LRScheduler | GradScaler):
        return dict(_flattened(state, ""))
    if not isinstance(state, Mapping) or isinstance(target, restoring.Resumable):
        return {}
    return {str(k): v for k, v in state.items() if type(v) in (bool, int, float, str)}


def _defaults(optimizer: Optimizer) -> Choices:
    """What a group takes if it is added without a value of its own."""
    defaults, plain = getattr(optimizer, "defaults", {}), (bool, int, float, str, NoneType)
    return {
        f"defaults.{key}": value
        for key, value in defaults.items()
        if all(type(each) in plain for each in pytree.tree_leaves(value))
    }


def _differing(before: Choices, now: Choices) -> dict[str, tuple[Any, Any]]:
    return {p: (old, now[p]) for p, old in before.items() if p in now and not same(old, now[p])}


def _keys_digest(state: Any) -> bytes:
    """Of the keys at any depth, whatever the values and the lengths of the lists."""
    paths = {
        ".".join(str(key.key) for key in path if isinstance(key, pytree.MappingKey))
        for path, _ in pytree.tree_flatten_with_path(state, is_leaf=_is_empty)[0]
    }
    return xxh3_64_digest(tensors.pack(sorted(paths)))


def _is_empty(value: Any) -> bool:
    return isinstance(value, dict | list | tuple) and not value


def _flattened(state: Mapping[str, Any], prefix: str) -> Iterator[tuple[str, Any]]:
    for key, value in state.items():
        if key == "_schedulers":
            for number, inner in enumerate(value):
                yield from _flattened(inner, f"{prefix}{number}.")
        elif key not in _PROGRESS:
            yield f"{prefix}{key}", value


def _is_rate(path: str) -> bool:
    return path.partition(".")[2] in _RATES


def _title(name: str, target: Stateful, path: str) -> str:
    return f"{name}.param_groups.{path}" if isinstance(target, Optimizer) else f"{name}.{path}"


def _slot(optimizer: Optimizer, path: str) -> tuple[dict[str, Any], str]:
    number, _, key = path.partition(".")
    return optimizer.param_groups[int(number)], key


def _set(group: dict[str, Any], key: str, value: Any) -> None:
    if isinstance(value, torch.Tensor):
        old = group.get(key)
        value = value.to(old.device if isinstance(old, torch.Tensor) else value.device, copy=True)
    group[key] = value


def _take_rates(group: dict[str, Any], source: Mapping[str, Any]) -> None:
    """With the momentum, if a schedule cycles that."""
    for key in (*_RATES, *(_CYCLED if "max_momentum" in {**group, **source} else ())):
        if key in source:
            _set(group, key, source[key])
        else:
            group.pop(key, None)


def _set_groups(optimizer: Optimizer, new: Choices, unknown: Choices) -> None:
    for path, value in (unknown | new).items():
        group, key = _slot(optimizer, path)
        if path in new or key not in group:
            _set(group, key, value)
    if any(path.endswith((".fused", ".capturable")) for path in new):
        for group in optimizer.param_groups:
            beside = group.get("fused") or group.get("capturable")
            for param in group["params"]:
                if torch.is_tensor(count := optimizer.state.get(param, {}).get("step")):
                    optimizer.state[param]["step"] = count.to(param.device if beside else "cpu")
