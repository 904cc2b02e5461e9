"""What a program chose for its optimizers, schedulers and scaler, as against what training made.

A state dict mixes the two: `lr` is a choice at first, and the scheduler's work later. So the state
records what the run began with, and a restore replaces only what the program now chooses otherwise.
Where a checkpoint has no such record, the program must say whose value wins.
"""

from __future__ import annotations

import contextlib
import copy
import logging
import warnings
from collections.abc import Collection, Iterator, Mapping
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from swarmfill.errors import ConfigError
from swarmfill.state import restoring
from swarmfill.torch.compat import catalog, stepping
from swarmfill.torch.state import tensors
from swarmfill.torch.state.components import Stateful

log = logging.getLogger(__name__)

Choices = dict[str, Any]
"""One object's settings, by their dotted paths."""

_PROGRESS = frozenset(
    {"last_epoch", "_step_count", "_last_lr", "_is_initial", "_get_lr_called_within_step"}
    | {"T_cur", "T_i", "best", "num_bad_epochs", "cooldown_counter", "_growth_tracker"}
)
"""The keys under which PyTorch's schedulers and scaler count."""
_RATES = ("lr", "initial_lr", "max_lr", "min_lr")
_OF_PHASES = ("_schedulers", "_milestones", "_schedule_phases")
"""A scheduler's lists that do not go by group."""
_UNRECORDED = "in the checkpoint, which does not say what its run began with"
_CYCLED = ("betas", "momentum", "max_momentum", "base_momentum")


class Settings:
    """Made when the objects are new."""

    def __init__(self, objects: Mapping[str, Stateful], params: Mapping[str, torch.Tensor]) -> None:
        self._objects, self._params = objects, params
        self._optimizers = {n: o for n, o in objects.items() if isinstance(o, Optimizer)}
        self._schedulers = {n: o for n, o in objects.items() if isinstance(o, LRScheduler)}
        self._unwound = {n: copy.deepcopy(s.state_dict()) for n, s in self._schedulers.items()}
        self._defaults = {n: dict(getattr(o, "defaults", {})) for n, o in self._optimizers.items()}
        self._rates = {
            name: [
                {key: copy.deepcopy(group[key]) for key in (*_RATES, *_CYCLED) if key in group}
                for group in optimizer.param_groups
            ]
            for name, optimizer in self._optimizers.items()
        }
        self.packed = tensors.pack(
            (
                {name: _choices(each, _state_of(each)) for name, each in objects.items()},
                bytes(param.requires_grad for param in params.values()),
            )
        )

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
        prefer.require(doubts)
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
        return changes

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
        for name in sorted(changes.rewound):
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
            _set_groups(target, new | self._inherited(name, values), unknown)
        elif new and isinstance(target, ReduceLROnPlateau | GradScaler):
            target.load_state_dict({**target.state_dict(), **new})

    def _inherited(self, name: str, values: Mapping[str, tuple[Any, Any]]) -> Choices:
        """A new default also goes to the groups that were added with the old one."""
        optimizer = self._optimizers[name]
        added = list(enumerate(optimizer.param_groups))[len(self._rates[name]) :]
        return {
            f"{number}.{key}": now
            for path, (before, now) in values.items()
            if not _is_rate(path)
            and same(self._defaults[name].get(key := path.partition(".")[2]), now)
            for number, group in added
            if same(group.get(key), before)
        }

    def _rewind(self, name: str, changes: Changes, step: int) -> None:
        """Most schedules work out each rate from the last, so a new one is played from step 0."""
        optimizer = self._optimizers[name]
        for group, first in zip(optimizer.param_groups, self._rates[name], strict=False):
            for key in (*_RATES, *(_CYCLED if "max_momentum" in {**group, **first} else ())):
                if key in first:
                    _set(group, key, first[key])
                else:
                    group.pop(key, None)
        with self._without_added_groups(name):
            self._replay(name, changes, step)
        rates = ", ".join(
            f"{float(g['lr']):g}" for g in optimizer.param_groups if g.get("lr") is not None
        )
        log.warning("The rate of %r at step %d is now %s.", name, step, rates)

    @contextlib.contextmanager
    def _without_added_groups(self, name: str) -> Iterator[None]:
        """Nothing says when `after_step` added them, or at what rate, so they go on as saved."""
        optimizer, first = self._optimizers[name], len(self._rates[name])
        count, schedulers = len(optimizer.param_groups), self._schedulers_of(optimizer).values()
        holders = [optimizer, *(phase for each in schedulers for phase in stepping.phases(each))]
        tails = [
            (holder, key, value[first:])
            for holder in holders
            for key, value in vars(holder).items()
            if (key == "param_groups" if holder is optimizer else key not in _OF_PHASES)
            and isinstance(value, list)
            and len(value) == count > first
        ]
        for holder, key, _ in tails:
            del getattr(holder, key)[first:]
        try:
            yield
        finally:
            for holder, key, tail in tails:
                getattr(holder, key)[first:] = tail

    def _replay(self, name: str, changes: Changes, step: int) -> None:
        counts = {}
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


def _flattened(state: Mapping[str, Any], prefix: str) -> Iterator[tuple[str, Any]]:
    for key, value in state.items():
        if key == "_schedulers":
            for number, inner in enumerate(value):
                yield from _flattened(inner, f"{prefix}{number}.")
        elif key not in _PROGRESS:
            yield f"{prefix}{key}", value


def same(one: Any, other: Any) -> bool:
    """By their bytes, so that tensors and NaN compare too."""
    numbers = {type(one), type(other)} <= {int, float}
    return (numbers and one == other) or tensors.pack(one) == tensors.pack(other)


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
