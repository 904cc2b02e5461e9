"""An inner optimizer's own copies of the weights, such as master weights or Lookahead's slow ones.

Some would pull the model back after every sync unless they move with it, and others must stay.
Only the optimizer's author knows which, so each is declared, and an undeclared one is refused.
The optimizer is only ever read here. See journal/weight-copies.md.
"""

from __future__ import annotations

import functools
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, NamedTuple, get_args

import torch
import xxhash
from torch.optim import Optimizer

from swarmfill.errors import ConfigError, UnsupportedValue
from swarmfill.torch import stepping, tensors
from swarmfill.torch.local.known_optimizers import Meaning, known_meanings
from swarmfill.torch.ranks.sharding import is_sharded, local
from swarmfill.torch.wrappers import within

_TRUSTED_PACKAGES = ("torch.", "swarmfill.")
"""Their optimizers write no copy of the weights back to the model."""
_SAMPLED_TENSORS, _SAMPLED_VALUES = 8, 256
"""For each key or attribute. A look then costs the same for a model of any size."""
_CLOSE = 0.1
"""A copy's distance from the weights is under this share of their spread around their mean."""
_MAX_DEPTH = 4


class _Held(NamedTuple):
    tensor: torch.Tensor
    param: torch.Tensor | None
    """The one in whose state it is. For an attribute or a group's entry, nothing says."""


def require_meanings(declared: Mapping[str, Meaning] | None) -> Mapping[str, Meaning]:
    valid = isinstance(declared, Mapping) and all(m in get_args(Meaning) for m in declared.values())
    if declared is not None and not valid:
        raise ConfigError(
            f"weight_copies maps names to 'follow', 'reference' or 'ignore', not {declared!r}"
        )
    return declared or {}


class WeightCopies:
    """`declared` is by key of the state or by attribute, and comes before what is known."""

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
        self.require_declared()

    def following(self, param: torch.Tensor) -> list[torch.Tensor]:
        """This rank's rows of the copies that move with a parameter. A step may add some."""
        found = {
            id(each): local(each)
            for layer, meanings in zip(self._layers, self._meanings, strict=True)
            for key, each in _in_state(layer, param, meanings)
            if meanings.get(key) == "follow" and _could_copy(each, param)
        }
        return [each.view(local(param).shape) for each in found.values()]

    def references(self) -> Iterator[tuple[str, torch.Tensor]]:
        for layer in self._layers:
            for name, held in self._held_by(layer).items():
                if self._declared.get(name) == "reference":
                    yield from ((name, each.tensor) for each in held)

    def require_declared(self) -> None:
        """Raises `UnsupportedValue` for a copy that a sync could treat wrongly."""
        for layer, meanings in zip(self._layers, self._meanings, strict=True):
            for name, held in self._held_by(layer).items():
                if (meaning := meanings.get(name)) == "follow":
                    held = [each for each in held if each.param is None]
                if meaning in (None, "follow") and self._resemble_the_weights(held):
                    raise UnsupportedValue(type(layer).__name__, _refusal(name, held))

    def _held_by(self, layer: Any) -> dict[str, list[_Held]]:
        params = stepping.params_of(self._optimizer)
        found: dict[str, list[_Held]] = defaultdict(list)
        tables = [key for key in layer.state if isinstance(key, str)]
        for param in params:
            for key, each in _in_state(layer, param, tables):
                found[key].append(_Held(each, param))
        own = set(map(id, params))
        for table in (vars(layer), *layer.param_groups):
            for name, value in table.items():
                if value is not layer.state and value is not layer.param_groups:
                    others = (each for each in _tensors_in(value) if id(each) not in own)
                    found[name] += [_Held(each, None) for each in others]
        return found

    def _resemble_the_weights(self, held: Sequence[_Held]) -> bool:
        """Weights that are all alike, as a norm's gains are at first, resemble nothing."""
        in_state = [each for each in held if each.param is not None and _could_copy(*each)]
        pairs = [_distance_and_spread(_sample(t), _sample(p)) for t, p in _spaced(in_state)]
        if pairs and _is_close(torch.stack(pairs).sum(0)):
            return True
        aside = [each.tensor for each in held if each.param is None]
        params = stepping.params_of(self._optimizer) if aside else []
        sizes, sample = {local(each).numel() for each in params}, functools.cache(_sample)
        return any(
            _is_close(_distance_and_spread(sample(tensor), sample(param)))
            for tensor in _spaced([each for each in aside if local(each).numel() in sizes])
            for param in params
            if _could_copy(tensor, param)
        )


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


def _refusal(name: str, held: Sequence[_Held]) -> str:
    if any(each.param is not None for each in held):
        follow = f"pass weight_copies={{{name!r}: 'follow'}}"
    else:
        follow = "keep it in state[param], where a sync can reach it, and declare it as 'follow'"
    return (
        f"its {name!r} resembles the weights, and nothing says what a sync should do to it. No "
        f"offer has held a step that used it. If it is written back to the model, as master or "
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


def _could_copy(tensor: torch.Tensor, param: Any) -> bool:
    theirs, rows = local(tensor), local(param)
    return (
        theirs.numel() == rows.numel()
        and theirs.is_floating_point()
        and type(theirs) is torch.Tensor
        and theirs.layout is torch.strided
        and theirs.data_ptr() != rows.data_ptr()
    )


def _spaced(items: Sequence[Any]) -> Sequence[Any]:
    # An odd stride does not fall on every layer's bias, or on every LoRA matrix that begins at 0.
    return items[:: len(items) // _SAMPLED_TENSORS | 1]


def _sample(tensor: Any) -> torch.Tensor:
    """Values at even intervals of its logical order."""
    rows = local(tensor)
    count = min(rows.numel(), _SAMPLED_VALUES)
    if rows.is_meta or rows.element_size() == 1:  # `take` has no kernel for float8.
        return torch.zeros(count, device="cpu")
    places = torch.arange(count, device=rows.device) * (rows.numel() // max(count, 1))
    return rows.take(places).to("cpu", torch.float32)


def _distance_and_spread(values: torch.Tensor, weights: torch.Tensor) -> torch.Tensor:
    """Both are squared, so that several tensors' can be added up."""
    shifted = weights - weights[:1]  # Exactly 0 if all are alike, however their mean rounds.
    spread = (shifted - shifted.mean()).square().sum()
    return torch.stack([(values - weights).square().sum(), spread])


def _is_close(distance_and_spread: torch.Tensor) -> bool:
    distance, spread = distance_and_spread.tolist()
    return bool(distance < spread * _CLOSE**2)
