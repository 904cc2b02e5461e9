"""An inner optimizer's own copies of the weights, such as master weights or Lookahead's slow ones.

Some would pull the model back after every sync unless they move with it, and others must stay.
Only the optimizer's author knows which, so each is declared, and an undeclared one is refused.
The optimizer is only ever read here. See journal/weight-copies.md.
"""

from __future__ import annotations

import contextlib
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, get_args

import torch
import xxhash
from torch.optim import Optimizer

from swarmfill.errors import ConfigError, UnsupportedValue
from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import within
from swarmfill.torch.schemes.local.known_optimizers import Meaning, known_meanings
from swarmfill.torch.schemes.local.likeness import Held, Look, could_copy, is_uniform
from swarmfill.torch.state import tensors
from swarmfill.torch.state.sharding import is_sharded, local

_TRUSTED_PACKAGES = ("torch.", "swarmfill.")
"""Their optimizers write no copy of the weights back to the model."""
_MAX_DEPTH = 4

_Key = tuple[int, str, int]
"""A layer, a name, and the number of tensors under it."""


def require_meanings(declared: Mapping[str, Meaning] | None) -> Mapping[str, Meaning]:
    valid = isinstance(declared, Mapping) and all(m in get_args(Meaning) for m in declared.values())
    if declared is not None and not valid:
        raise ConfigError(
            f"weight_copies maps names to 'follow', 'reference' or 'ignore', not {declared!r}"
        )
    return declared or {}


class WeightCopies:
    """One optimizer's copies. `declared` is by state key or attribute, and overrides the known."""

    def __init__(self, optimizer: Optimizer, declared: Mapping[str, Meaning]) -> None:
        self._optimizer, self._declared = optimizer, declared
        self._layers = [
            layer
            for layer in within(optimizer)
            if not type(layer).__module__.startswith(_TRUSTED_PACKAGES)
        ]
        self._meanings: list[dict[str, Meaning]] = []
        for layer in self._layers:
            meanings: dict[str, Meaning] = {}
            for each in self._layers:  # A wrapper may share the state of the optimizer within it.
                meanings |= known_meanings(each) if each.state is layer.state else {}
            self._meanings.append({**meanings, **declared})
        self._uniform: list[torch.Tensor] | None = None
        """The parameters whose values are still all alike. The first step finds them."""
        self._first_seen: dict[_Key, bytes] = {}
        self._statistics: set[_Key] = set()
        self._require_declared()
        self._first_seen.clear()  # A join or a restore may yet write to the state.

    def following(self, param: torch.Tensor) -> list[torch.Tensor]:
        """This rank's rows of the copies that move with a parameter. A step may add some."""
        found = {
            id(each): local(each)
            for layer, meanings in zip(self._layers, self._meanings, strict=True)
            for key, each in _in_state(layer, param, meanings)
            if meanings.get(key) == "follow" and could_copy(each, param)
        }
        return [each.view(local(param).shape) for each in found.values()]

    def references(self) -> Iterator[tuple[str, torch.Tensor]]:
        for layer in self._layers:
            for name, held in self._held_by(layer).items():
                if self._declared.get(name) == "reference":
                    yield from ((name, each.tensor) for each in held)

    @contextlib.contextmanager
    def watching_a_step(self) -> Iterator[None]:
        """Checks for undeclared copies after a step, since any step may make or first fill one.

        Weights that began as zeros equal their first update, so that step proves nothing.
        """
        if self._uniform is None:
            params = stepping.params_of(self._optimizer) if self._layers else []
            self._uniform = [each for each in params if each.requires_grad and is_uniform(each)]
        yield
        before, self._uniform = self._uniform, list(filter(is_uniform, self._uniform))
        if len(before) == len(self._uniform):
            self._require_declared()
        else:
            self._first_seen.clear()  # Further weights are compared from now on.

    def _require_declared(self) -> None:
        """Raises `UnsupportedValue` for a copy that a sync could treat wrongly.

        A copy is nearest to the weights when it has just been written. What a step writes
        otherwise is a statistic, and stays one although an average may near the weights later.
        """
        for at, (layer, meanings) in enumerate(zip(self._layers, self._meanings, strict=True)):
            for name, held in self._held_by(layer).items():
                if (meaning := meanings.get(name)) == "follow":
                    held = [each for each in held if each.param is None]
                key = at, name, len(held)
                if not held or meaning not in (None, "follow") or key in self._statistics:
                    continue
                look = Look(self._optimizer, held)
                if look.resembles:
                    raise UnsupportedValue(type(layer).__name__, _refusal(name, held))
                if look.seen and self._first_seen.setdefault(key, look.seen) != look.seen:
                    self._statistics.add(key)

    def _held_by(self, layer: Any) -> dict[str, list[Held]]:
        params = stepping.params_of(self._optimizer)
        found: dict[str, list[Held]] = defaultdict(list)
        tables = [key for key in layer.state if isinstance(key, str)]
        for param in params:
            for key, each in _in_state(layer, param, tables):
                found[key].append(Held(each, param if each.numel() <= param.numel() else None))
        own = set(map(id, params))
        common = {key: layer.state[key] for key in tables if key not in found}
        for table in (vars(layer), common, *layer.param_groups):
            for name, value in table.items():
                if value is not layer.state and value is not layer.param_groups:
                    others = (each for each in _tensors_in(value) if id(each) not in own)
                    found[name] += [Held(each, None) for each in others]
        return found


def reference_digests(
    copies: Sequence[WeightCopies], declared: Mapping[str, Meaning]
) -> dict[str, str]:
    """Settings that a joiner and a restore must match. With several ranks, all call this."""
    hashes = {name: xxhash.xxh3_128() for name in declared if declared[name] == "reference"}
    found = [pair for each in copies for pair in each.references()] if hashes else []
    if missing := hashes.keys() - {name for name, each in found if not each.is_meta}:
        raise ConfigError(
            f"weight_copies names {min(missing)!r} as a reference, but the optimizer has no such "
            "values yet, so workers cannot compare theirs. Make it before the adapter, or declare "
            "it as 'ignore' if each worker may take its own."
        )
    for name, each in found:
        whole: Any = each
        hashes[name].update(tensors.bytes_of(whole.full_tensor() if is_sharded(each) else each))
    return {f"reference.{name}": each.hexdigest() for name, each in hashes.items()}


def _refusal(name: str, held: Sequence[Held]) -> str:
    if any(each.param is not None for each in held):
        follow = f"pass weight_copies={{{name!r}: 'follow'}}"
    else:
        follow = "keep it in state[param], where a sync can reach it, and declare it as 'follow'"
    return (
        f"its {name!r} resembles the weights, and nothing says what a sync should do to it. The "
        f"group's weights are unharmed. If it is written back to the model, as master or "
        f"slow weights are, {follow}. Pass weight_copies={{{name!r}: 'reference'}} if it is a "
        "constant that all workers must share, or 'ignore' if it is neither"
    )


def _in_state(
    layer: Any, param: torch.Tensor, tables: Iterable[str]
) -> Iterator[tuple[str, torch.Tensor]]:
    """Most have `state[param][key]`, and a wrapper such as TRAC has `state[key][param]`."""
    own = layer.state.get(param)
    for key, value in own.items() if isinstance(own, dict) else ():
        yield from ((key, each) for each in _tensors_in(value))
    for key in tables:
        if isinstance(table := layer.state.get(key), dict):
            yield from ((key, each) for each in _tensors_in(table.get(param)))


def _tensors_in(value: Any, depth: int = 0) -> Iterator[torch.Tensor]:
    if torch.is_tensor(value):
        yield value
    elif isinstance(value, torch.nn.Module):
        yield from value.parameters()
    elif isinstance(value, Optimizer):
        yield from stepping.params_of(value)
    elif isinstance(value, dict | list | tuple | deque) and depth < _MAX_DEPTH:
        items = value.values() if isinstance(value, dict) else value
        # A history of numbers may grow with every step, so it is not walked.
        if isinstance(value, dict) or not isinstance(next(iter(items), None), int | float):
            for each in items:
                yield from _tensors_in(each, depth + 1)
