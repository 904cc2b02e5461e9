"""Finds out, before anything is loaded, whether this machine steps as the group's machines do.

A new optimizer of the same class takes a few steps on fixed inputs. The founder's digest of the
result is part of the replicated state, and a joiner must reproduce it. None of the program's code
may run here, so PyTorch's AdamW stands in for any class that is neither PyTorch's nor Swarmfill's.
"""

from __future__ import annotations

import copy
import math
import platform
import struct
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
import xxhash

from swarmfill.errors import ConfigError, NotReproducible, UnsupportedValue
from swarmfill.state.placement import Strides
from swarmfill.torch import optim
from swarmfill.torch.compat import stepping
from swarmfill.torch.compat.wrappers import layers
from swarmfill.torch.memory import assign
from swarmfill.torch.state import tensors

_STEPS = 3
_RATE = 0.0123
"""A warm-up starts at 0, which would prove nothing."""
_GROUP_VALUES = 1 << 21
"""How many values of a group's own shapes are tried, beside `_ODD_SHAPE`."""
_ODD_SHAPE: tuple[int, ...] = (131, 1031)
"""Large enough to be split between threads, and leaves every share with a scalar tail."""
_UNPROBED = ("params", "param_names", "lr", "initial_lr", "max_lr", "min_lr")
_FAILURES = (AssertionError, ConfigError, LookupError, RuntimeError, TypeError, ValueError)

_Turned = Mapping[int, tuple[Strides, Strides]]
"""For some parameters' ids: the strides to try, and the others with which they are compared."""


class Probe:
    def __init__(self, optimizers: dict[str, torch.optim.Optimizer], scheduled: bool) -> None:
        self._given = optimizers
        self._optimizers = {name: _probed_for(each) for name, each in optimizers.items()}
        settings = {name: _settings(optimizer) for name, optimizer in self._optimizers.items()}
        self.record: dict[str, Any] = {
            "machine": _machine(optimizers),
            "settings": tensors.pack(settings),
            "digests": self._digests(settings),
            "libm": _libm_digest() if scheduled else None,
        }

    def require_same(self, theirs: dict[str, Any]) -> None:
        """Raises `NotReproducible` unless we get the group's digests from the group's settings."""
        digests = self.record["digests"]
        if theirs["settings"] != self.record["settings"]:
            digests = self._digests(tensors.unpack(theirs["settings"]))
        machine = _machine(self._given)
        machines = f"here ({machine}) than in the group ({theirs['machine']})"
        for name, digest in digests.items():
            # An empty digest is of an optimizer that could not be probed, and proves nothing.
            if digest and theirs["digests"][name] not in (digest, b""):
                raise NotReproducible(
                    f"Cannot join: {name!r} ({type(self._given[name]).__name__}) gives other "
                    f"bits {machines}, so the replicas would drift apart. Nothing was loaded. Use "
                    "an optimizer of swarmfill.torch.optim on every worker, or match the group's "
                    f"PyTorch, processor and thread count.{_way_out(self._given[name])}"
                )
        if theirs["libm"] != self.record["libm"]:
            raise NotReproducible(
                f"Cannot join: the C library's cos, exp and pow, which schedulers use, give other "
                f"bits {machines}. Nothing was loaded. Run the group's C library, or set the rate "
                "with plain arithmetic in after_step instead of with a scheduler."
            )

    def require_same_in(
        self, theirs: dict[str, Any], turned: Mapping[str, tuple[torch.Tensor, Strides]]
    ) -> None:
        """Raises `NotReproducible` if it matters that these parameters have other strides there."""
        optimized = {id(p) for each in self._given.values() for p in stepping.params_of(each)}
        turned = {name: each for name, each in turned.items() if id(each[0]) in optimized}
        if not turned:
            return
        settings = tensors.unpack(theirs["settings"])
        here = self._digests(settings, {id(p): (p.stride(), s) for p, s in turned.values()})
        there = self._digests(settings, {id(p): (s, p.stride()) for p, s in turned.values()})
        for owner, optimizer in self._given.items():
            held = set(map(id, stepping.params_of(optimizer)))
            names = [name for name, (param, _) in turned.items() if id(param) in held]
            # No stand-in can show whether another class sums in the order of memory.
            if names and (here[owner] != there[owner] or not stepping.is_ours(optimizer)):
                param, strides = turned[names[0]]
                raise NotReproducible(
                    f"Cannot join: {names[0]!r} has strides {list(param.stride())} here but "
                    f"{list(strides)} in the group, and with that {owner!r} can give other bits. "
                    "Nothing was loaded. Give the model the group's memory format, or use an "
                    f"optimizer of swarmfill.torch.optim on every worker.{_way_out(optimizer)}"
                )

    def _digests(
        self, settings: dict[str, list[dict[str, Any]]], turned: _Turned | None = None
    ) -> dict[str, bytes]:
        digests = {}
        for name, optimizer in self._optimizers.items():
            params = [group["params"] for group in optimizer.param_groups]
            try:
                digests[name] = _digest(optimizer, params, settings[name], turned or {})
            except _FAILURES:
                if optimizer is self._given[name]:
                    _require_a_step(name, optimizer)
                digests[name] = b""
        return digests


def _probed_for(optimizer: torch.optim.Optimizer) -> torch.optim.Optimizer:
    """The optimizer whose class, settings and shapes the probe takes. It is never stepped."""
    inner: torch.optim.Optimizer = layers(optimizer)[-1]
    if stepping.is_ours(inner):
        return inner
    kind = optim.AdamW if isinstance(inner, optim.Portable) else torch.optim.AdamW
    return kind([{"params": list(dict.fromkeys(stepping.params_of(inner)))}])


def _way_out(optimizer: torch.optim.Optimizer) -> str:
    if stepping.is_ours(optimizer):
        return ""
    return " Your own class was not run. If it does give the same bits, pass probe=False on all."


def _require_a_step(name: str, optimizer: torch.optim.Optimizer) -> None:
    """It may hold frozen parameters that it could not step, such as 8-bit ones."""
    trained = [[p for p in group["params"] if p.requires_grad] for group in optimizer.param_groups]
    try:
        _digest(optimizer, trained, _settings(optimizer), {})
    except _FAILURES as error:
        reason = f"{type(optimizer).__name__} cannot step these parameters ({error!r})"
        raise UnsupportedValue(name, reason) from error


def _settings(optimizer: torch.optim.Optimizer) -> list[dict[str, Any]]:
    return [
        {key: value for key, value in group.items() if key not in _UNPROBED}
        for group in optimizer.param_groups
    ]


def _digest(
    like: torch.optim.Optimizer,
    params_by_group: Sequence[Sequence[torch.Tensor]],
    settings: Sequence[dict[str, Any]],
    turned: _Turned,
) -> bytes:
    bits = np.random.PCG64(0)
    groups = []
    # Groups may have been added since the settings were recorded.
    for own, real, chosen in zip(like.param_groups, params_by_group, settings, strict=False):
        rate = torch.full_like(own["lr"], _RATE) if torch.is_tensor(own["lr"]) else _RATE
        groups.append({**copy.deepcopy(chosen), "lr": rate, "params": _inputs(bits, real, turned)})
    kind: Any = type(like)
    optimizer = kind(groups)
    step = kind.step.__wrapped__  # PyTorch's wrapper would call the program's global hooks.
    params = stepping.params_of(optimizer)
    for _ in range(_STEPS):
        for param in params:
            grad = torch.empty_like(param, dtype=stepping.gradient_dtype(param))
            grad.copy_(_noise(bits, param.shape, param))
            param.grad = grad.to_sparse(1) if stepping.is_sparse(optimizer) else grad
        step(optimizer)
    return xxhash.xxh3_128_digest(tensors.pack((params, [optimizer.state[p] for p in params])))


def _inputs(
    bits: np.random.PCG64, real: Sequence[torch.Tensor], turned: _Turned
) -> list[torch.Tensor]:
    """Parameters that stand for the `real` ones of a group."""
    params = [stepping.parameter(_noise(bits, shape, like), like) for shape, like in _samples(real)]
    kinds = {(p.shape, p.dtype, p.device, turned[id(p)]): p for p in real if id(p) in turned}
    for (shape, dtype, device, strides), like in kinds.items():
        if dtype.is_floating_point:
            values = torch.empty_strided(shape, strides[0], dtype=dtype, device=device)
            assign(values, _noise(bits, shape, like))
            params.append(stepping.parameter(values, like))
    return params


def _noise(bits: np.random.PCG64, shape: Sequence[int], like: torch.Tensor) -> torch.Tensor:
    """Values made by exact operations. The first is so small that its square is subnormal."""
    integers = (bits.random_raw(math.prod(shape)) >> np.uint64(40)).astype(np.float32)
    values = (integers - np.float32(2**23)) * np.float32(2**-26)
    values[:1] = 2**-66
    return torch.from_numpy(values).reshape(tuple(shape)).to(like.dtype).to(like.device)


def _samples(params: Sequence[torch.Tensor]) -> list[tuple[Any, torch.Tensor]]:
    """The group's own shapes, since they choose the kernels, and an odd one for each dtype."""
    samples = [(_ODD_SHAPE, like) for like in {p.dtype: p for p in params}.values()]
    left = _GROUP_VALUES
    for like in {(p.shape, p.dtype): p for p in params}.values():
        if (cost := max(like.numel(), _GROUP_VALUES // 64)) <= left:
            samples.append((tuple(like.shape), like))
            left -= cost
    return [sample for sample in samples if sample[1].is_floating_point()]


def _libm_digest() -> bytes:
    points = [index / 4096 for index in range(4096)]
    results = [y for x in points for y in (math.cos(math.pi * x), math.exp(-9 * x), 0.1 ** (9 * x))]
    return xxhash.xxh3_128_digest(struct.pack(f"!{len(results)}d", *results))


def _machine(optimizers: dict[str, torch.optim.Optimizer]) -> str:
    devices = {p.device for o in optimizers.values() for g in o.param_groups for p in g["params"]}
    processor = f"{platform.machine()} {torch.backends.cpu.get_cpu_capability()}"
    names = {
        torch.cuda.get_device_name(device)
        if device.type == "cuda"
        else f"{device.type} {processor}, {torch.get_num_threads()} threads"
        for device in devices
    }
    return ", ".join([f"PyTorch {torch.__version__}", *sorted(names), "".join(platform.libc_ver())])
