"""What a program chose for its optimizers, schedulers and scaler, as against what training made.

A state dict mixes the two: `lr` is a choice at first, and the scheduler's work later. So the state
records what the run began with, and a restore replaces only what the program now chooses otherwise.
Where a checkpoint has no such record, the program must say whose value wins.
"""

from __future__ import annotations

import logging
import math
import sys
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
from swarmfill.torch.state.replay import RATES, Replay, set_in, take_rates
from swarmfill.torch.state.tensors import same

log = logging.getLogger(__name__)

Choices = dict[str, Any]
"""One object's settings, by their dotted paths."""

_PROGRESS = frozenset(
    {"last_epoch", "_step_count", "_last_lr", "_is_initial", "_get_lr_called_within_step"}
    | {"T_cur", "T_i", "best", "num_bad_epochs", "cooldown_counter", "_growth_tracker"}
)
"""The keys under which PyTorch's schedulers and scaler count."""
_MORE = "swarmfill"
"""No object has this name. Older records have no entry under it."""
_UNRECORDED = "in the checkpoint, which does not say what its run began with"
_FUNCTIONS = f"functions in {sys.implementation.cache_tag}"
"""Each Python compiles them in its own way. Older records hold no digests of them."""
_LONGEST_LIST = 4096


class Settings:
    """Made when the objects are new."""

    def __init__(self, objects: Mapping[str, Stateful], params: Mapping[str, torch.Tensor]) -> None:
        self._objects, self._params = objects, params
        self._optimizers = {n: o for n, o in objects.items() if isinstance(o, Optimizer)}
        self._schedulers = {n: o for n, o in objects.items() if isinstance(o, LRScheduler)}
        self._added = {
            name: AddedGroups(optimizer, self._schedulers_of(optimizer).values())
            for name, optimizer in self._optimizers.items()
        }
        self._replays = {
            name: Replay(optimizer, self._schedulers_of(optimizer))
            for name, optimizer in self._optimizers.items()
        }
        states = {name: _state_of(each) for name, each in objects.items()}
        record = {name: _choices(objects[name], state) for name, state in states.items()}
        record[_MORE] = {
            "defaults": {name: _defaults(each) for name, each in self._optimizers.items()},
            "keys": {n: _keys_digest(s) for n, s in states.items() if n not in self._optimizers},
            "factors": {name: each.first_factors() for name, each in self._replays.items()},
            _FUNCTIONS: {name: each.functions_digest() for name, each in self._replays.items()},
        }
        self.packed = tensors.pack((record, bytes(p.requires_grad for p in params.values())))

    def rewritten_objects(self, began: bytes) -> set[str]:
        """Those that were built with other keys in their state dicts than in the saved run."""
        ours, theirs = tensors.unpack(self.packed)[0], tensors.unpack(began)[0]
        if _MORE not in theirs:  # It has only the keys of plain values at the top.
            return {
                name
                for name in self._objects.keys() & theirs.keys()
                if theirs[name].keys() != {k for k, v in ours[name].items() if not _is_list(v)}
            }
        digests = theirs[_MORE]["keys"]
        return {name for name, each in ours[_MORE]["keys"].items() if digests.get(name) != each}

    def changes(
        self,
        began: bytes,
        ended: Mapping[str, Any],
        ended_trained: bytes,
        kept: Collection[str],
        lost_schedule: bool,
        step: int,
        prefer: restoring.Preferences,
    ) -> Changes:
        """Against a run that `began` so. Of its objects, those of the names in `kept` go on.

        A setting that `began` lacks is compared with the state dicts with which the run `ended`.
        If it differs, the program or the training may have changed it, and `prefer` decides.
        """
        ours, trained = tensors.unpack(self.packed)
        theirs, were_trained = tensors.unpack(began)
        changes, doubts = Changes(step), {}
        for name in filter(kept.__contains__, self._objects):
            target, known = self._objects[name], theirs.get(name, {})
            compared = isinstance(target, Optimizer | GradScaler) or (
                isinstance(target, LRScheduler) and not theirs
            )
            last = _choices(target, ended[name]) if compared and name in ended else {}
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
        for name in self._optimizers:
            old, new = (each.get(_MORE, {}).get("factors", {}).get(name) for each in (theirs, ours))
            doubts |= self._settle_rates(name, ended, lost_schedule, old, new, changes, prefer)
            doubts |= self._settle_holders(name, ended, changes, prefer)
            old, new = (
                each.get(_MORE, {}).get(_FUNCTIONS, {}).get(name) for each in (theirs, ours)
            )
            if old and new:
                changes.functions[name] = "checkpoint" if old == new else "program"
            elif self._replays[name].has_only_fixed_functions():
                changes.functions[name] = "program"
            else:
                changes.functions[name] = prefer.winner(f"{name}.lr")
            if name in changes.rewound:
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

    def _settle_rates(
        self,
        name: str,
        ended: Mapping[str, Any],
        lost_schedule: bool,
        old_factors: list[float | None] | None,
        factors: list[float | None],
        changes: Changes,
        prefer: restoring.Preferences,
    ) -> dict[str, str]:
        """Finds the groups whose rate or schedule is new, and gives what was in doubt."""
        optimizer, replay = self._optimizers[name], self._replays[name]
        rescheduled = lost_schedule or any(
            each not in changes.values
            or changes.unknown[each]
            or any(not path.endswith("base_lrs") for path in changes.values[each])
            for each in replay.played
        )
        new = {int(path.partition(".")[0]) for path in changes.values[name] if _is_rate(path)}
        rescheduled |= not new and any(changes.values.get(each) for each in replay.played)
        groups = ended[name]["param_groups"] if name in ended else []
        saved = [group.get("lr") for group in groups[: replay.groups]]
        if rescheduled:
            new = set(range(replay.groups))
        doubted: dict[int, str] = {}
        plateaus = [each for n, each in replay.plateaus.items() if n in changes.values]
        if rescheduled and plateaus:
            why = "has a new schedule, which would drop any reductions of ReduceLROnPlateau"
            doubted = dict.fromkeys(new, why)
        elif factors and not rescheduled:
            with self._added[name].set_aside({}), replay.undone():
                replay.play(ended, changes.step)
                played = [float(group["lr"]) for group in optimizer.param_groups]
            for number, (now, before) in enumerate(zip(played, map(float, saved), strict=False)):
                if number not in new and not math.isclose(now, before, rel_tol=1e-6):
                    new.add(number)
                    if old_factors in (None, factors) or plateaus:
                        doubted[number] = f"is {before:g}, but its MultiplicativeLR gives {now:g}"
        titles = {number: _title(name, optimizer, f"{number}.lr") for number in doubted}
        if new:
            changes.rewound[name] = kept = {}
            for number, rate in enumerate(saved):
                paths = (f"{number}.{key}" for key in ("initial_lr", "lr"))
                before, now = next(filter(None, map(changes.values[name].get, paths)), (0, 0))
                if number in doubted and prefer.winner(titles[number]) == "program":
                    continue
                if number in doubted or number not in new:
                    kept[number] = rate
                elif plateaus and before:
                    least = max(each.min_lrs[number] for each in plateaus) / float(now or 1)
                    kept[number] = now * max(float(rate / before), min(least, 1))
        return {titles[number]: why for number, why in doubted.items()}

    def _settle_holders(
        self, name: str, ended: Mapping[str, Any], changes: Changes, prefer: restoring.Preferences
    ) -> dict[str, str]:
        """An object with the optimizer or its new rate may be a schedule, and put the old back."""
        rates = [now for path, (_, now) in changes.values[name].items() if _is_rate(path)]
        doubts = {}
        for each in changes.values if rates else ():
            if isinstance(target := self._objects[each], Optimizer | LRScheduler | GradScaler):
                continue
            last = _choices(target, ended.get(each))
            changed = _differing(last, changes.unknown[each]) | changes.values[each]
            values = pytree.tree_leaves([now for _, now in changed.values()])
            held = getattr(target, "__dict__", {}).values()
            if any(one is self._optimizers[name] for one in held) or any(
                same(value, rate) for value in values for rate in rates
            ):
                for path, (before, now) in changed.items():
                    title = _title(each, target, path)
                    doubts[title] = f"is {now!r} here but was {before!r}, and may set the new rate"
                    if prefer.winner(title) == "program":
                        changes.given.setdefault(each, {})[path] = before, now
        return doubts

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

    def apply(self, changes: Changes) -> None:
        """Once the checkpoint has been loaded."""
        for name, values in changes.values.items():
            if not isinstance(self._objects[name], Optimizer | LRScheduler | GradScaler):
                given = changes.given.get(name, {})
                _log_kept(name, {path: values[path] for path in values if path not in given})
                values = given
            self._replace(name, values, changes.unknown[name])
        for name, trained in changes.trained.items():
            self._params[name].requires_grad = trained
        if changes.trained:
            log.warning(
                "Restored with %d parameters frozen or unfrozen that the saved run began with "
                "otherwise, such as %r.",
                *(len(changes.trained), next(iter(changes.trained))),
            )
        for name, replay in self._replays.items():
            winner = changes.functions[name]
            if name in changes.rewound or winner == "checkpoint" or not replay.gives_other_rates():
                continue
            if not winner:
                raise ConfigError(
                    f"The weights were restored, but the LambdaLR of {name!r} does not give the "
                    "saved rate, and the checkpoint does not say whether its function is new. If "
                    f"it is, restore again with prefer={{'{name}.lr': 'program'}}, and otherwise "
                    "with 'checkpoint'."
                )
            changes.rewound[name] = {}
        for name in sorted({*changes.rewound, *changes.following}):
            self._rewind(name, changes)

    def _replace(self, name: str, values: Mapping[str, tuple[Any, Any]], unknown: Choices) -> None:
        target = self._objects[name]
        for path, (before, now) in values.items():
            restoring.log_replaced(_title(name, target, path), repr(before), repr(now))
        new = {path: now for path, (_, now) in values.items()}
        if isinstance(target, Optimizer):
            _set_groups(target, new, unknown)
        elif new and (isinstance(target, ReduceLROnPlateau) or not isinstance(target, LRScheduler)):
            target.load_state_dict({**target.state_dict(), **new})

    def _rewind(self, name: str, changes: Changes) -> None:
        optimizer = self._optimizers[name]
        following = changes.following.get(name, {})
        with self._added[name].set_aside(following):
            if name in changes.rewound:
                self._replay(name, changes)
        for number, followed in following.items():
            take_rates(optimizer.param_groups[number], optimizer.param_groups[followed])
        rates = ", ".join(
            f"{float(g['lr']):g}" for g in optimizer.param_groups if g.get("lr") is not None
        )
        log.warning("The rate of %r at step %d is now %s.", name, changes.step, rates)

    def _replay(self, name: str, changes: Changes) -> None:
        groups, replay = self._optimizers[name].param_groups, self._replays[name]
        states = replay.states()
        try:
            replay.play({n: states[n] for n in states if n in changes.values}, changes.step)
            if length := replay.overrun():
                raise ValueError(f"its OneCycleLR has {length} steps")
        except (ValueError, IndexError) as error:
            raise ConfigError(
                f"The weights were restored, but the schedule of {name!r} cannot reach step "
                f"{changes.step} ({error}). A schedule counts from the start of the run: make it "
                "longer."
            ) from error
        for number, rate in changes.rewound[name].items():
            set_in(groups[number], "lr", rate)
        if changes.rewound[name]:
            for each in self._schedulers_of(self._optimizers[name]).values():
                each._last_lr = [rates["lr"] for rates in replay.rates()]

    def _schedulers_of(self, optimizer: Optimizer) -> dict[str, LRScheduler]:
        return {
            name: each
            for name, each in self._schedulers.items()
            if getattr(each, "optimizer", optimizer) is optimizer
        }


class Changes:
    def __init__(self, step: int) -> None:
        self.step = step
        """As the program counts."""
        self.values: dict[str, dict[str, tuple[Any, Any]]] = {}
        """For each object that goes on: what the saved run began with, and the program's choice."""
        self.unknown: dict[str, Choices] = {}
        """The program's choices that the checkpoint does not have at all, as a later PyTorch's."""
        self.trained: dict[str, bool] = {}
        self.given: dict[str, dict[str, tuple[Any, Any]]] = {}
        """Like `values`, for what the program's own objects are to take."""
        self.rewound: dict[str, dict[int, Any]] = {}
        """The optimizers whose rate or schedule is new, each with the rates that no replay gives:
        those of the groups that have not changed, and those that a plateau has reduced."""
        self.functions: dict[str, str | None] = {}
        """By optimizer: whose rate wins if a `LambdaLR` no longer gives the saved one."""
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
    plain = bool, int, float, str
    return {str(k): v for k, v in state.items() if type(v) in plain or _is_list(v)}


def _is_list(value: Any) -> bool:
    """Whether it could have a rate for each group."""
    is_short = type(value) in (list, tuple) and 0 < len(value) <= _LONGEST_LIST
    return is_short and all(type(each) is float for each in value)


def _log_kept(name: str, values: Mapping[str, tuple[Any, Any]]) -> None:
    for path, (before, now) in values.items():
        log.warning(
            "%s.%s was built as %r, and the saved run began with %r. It is state, so it "
            "has the checkpoint's value. To change it, do so between restore and found.",
            *(name, path, now, before),
        )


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
    return path.partition(".")[2] in RATES


def _title(name: str, target: Stateful, path: str) -> str:
    return f"{name}.param_groups.{path}" if isinstance(target, Optimizer) else f"{name}.{path}"


def _slot(optimizer: Optimizer, path: str) -> tuple[dict[str, Any], str]:
    number, _, key = path.partition(".")
    return optimizer.param_groups[int(number)], key


def _set_groups(optimizer: Optimizer, new: Choices, unknown: Choices) -> None:
    for path, value in (unknown | new).items():
        group, key = _slot(optimizer, path)
        if path in new or key not in group:
            set_in(group, key, value)
    if any(path.endswith((".fused", ".capturable")) for path in new):
        for group in optimizer.param_groups:
            beside = group.get("fused") or group.get("capturable")
            for param in group["params"]:
                if torch.is_tensor(count := optimizer.state.get(param, {}).get("step")):
                    optimizer.state[param]["step"] = count.to(param.device if beside else "cpu")
