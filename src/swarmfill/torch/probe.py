"""Finds out, before anything is loaded, whether this machine steps as the group's machines do.

A copy of the user's optimizer takes a few steps on fixed inputs. The founder's digest of the result
is part of the replicated state, and a joiner must reproduce it.
"""

from __future__ import annotations

import math
import platform
import struct
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import torch
import xxhash

from swarmfill.errors import NotReproducible, UnsupportedValue
from swarmfill.state.placement import Strides
from swarmfill.torch import tensors, trial
from swarmfill.torch.memory import assign

_STEPS = 3
_GROUP_VALUES = 1 << 21
"""How many values of a group's own shapes are tried, beside `_ODD_SHAPE`."""
_ODD_SHAPE: tuple[int, ...] = (131, 1031)
"""Large enough to be split between threads, and leaves every share with a scalar tail."""
_UNPROBED = ("params", "param_names", "lr", "initial_lr", "max_lr", "min_lr")

_Turned = Mapping[int, tuple[Strides, Strides]]
"""For some parameters' ids: the strides to try, and the others with which they are compared."""


class Probe:
    def __init__(self, optimizers: dict[str, torch.optim.Optimizer], scheduled: bool) -> None:
        self._optimizers = optimizers
        settings = {name: _settings(optimizer) for name, optimizer in optimizers.items()}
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
        machines = f"here ({_machine(self._optimizers)}) than in the group ({theirs['machine']})"
        for name, digest in digests.items():
            if digest != theirs["digests"][name]:
                raise NotReproducible(
                    f"Cannot join: {name!r} ({type(self._optimizers[name]).__name__}) gives other "
                    f"bits {machines}, so the replicas would drift apart. Nothing was loaded. Use "
                    "an optimizer of swarmfill.torch.optim on every worker, or match the group's "
                    "PyTorch, processor and thread count."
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
        optimized = {
            id(p) for o in self._optimizers.values() for g in o.param_groups for p in g["params"]
        }
        turned = {name: each for name, each in turned.items() if id(each[0]) in optimized}
        if not turned:
            return
        settings = tensors.unpack(theirs["settings"])
        here = self._digests(settings, {id(p): (p.stride(), s) for p, s in turned.values()})
        there = self._digests(settings, {id(p): (s, p.stride()) for p, s in turned.values()})
        for owner in (name for name in here if here[name] != there[name]):
            name, (param, strides) = next(iter(turned.items()))
            raise NotReproducible(
                f"Cannot join: {name!r} has strides {list(param.stride())} here but "
                f"{list(strides)} in the group, and with that {owner!r} gives other bits, so the "
                "replicas would drift apart. Nothing was loaded. Give the model the group's memory "
                "format, or use an optimizer of swarmfill.torch.optim on every worker."
            )

    def _digests(
        self, settings: dict[str, list[dict[str, Any]]], turned: _Turned | None = None
    ) -> dict[str, bytes]:
        digests = {}
        for name, optimizer in self._optimizers.items():
            try:
                digests[name] = _digest(optimizer, settings[name], turned or {})
            except Exception as error:  # It runs the user's optimizer, which may raise anything.
                raise UnsupportedValue(
                    name,
                    f"a copy of it failed a trial step ({type(error).__name__}: {error}). If its "
                    "step needs no closure and is the same on every worker, pass probe=False",
                ) from error
        return digests


def _settings(optimizer: torch.optim.Optimizer) -> list[dict[str, Any]]:
    return [
        {key: value for key, value in group.items() if key not in _UNPROBED}
        for group in optimizer.param_groups
    ]


def _digest(
    optimizer: torch.optim.Optimizer, settings: Sequence[dict[str, Any]], turned: _Turned
) -> bytes:
    bits = np.random.PCG64(0)
    groups = trial.groups_of(optimizer, settings)
    for own, group in zip(optimizer.param_groups, groups, strict=True):
        group["params"] = [
            torch.nn.Parameter(trial.noise(bits, shape, dtype, device))
            for shape, dtype, device in _samples(own["params"])
        ]
        kinds = ((p.shape, p.dtype, p.device, turned.get(id(p))) for p in own["params"])
        for shape, dtype, device, strides in dict.fromkeys(kinds if turned else ()):
            if strides and dtype.is_floating_point:
                param = torch.empty_strided(shape, strides[0], dtype=dtype, device=device)
                assign(param, trial.noise(bits, shape, dtype, device))
                group["params"].append(torch.nn.Parameter(param))
    copy = trial.copy_of(optimizer, groups)
    params = [param for group in groups for param in group["params"]]
    for _ in range(_STEPS):
        for param in params:
            param.grad = torch.empty_like(param).copy_(
                trial.noise(bits, param.shape, param.dtype, param.device)
            )
        copy.step()
    return xxhash.xxh3_128_digest(tensors.pack((params, [copy.state[p] for p in params])))


def _samples(params: Sequence[torch.Tensor]) -> list[tuple[Any, torch.dtype, torch.device]]:
    """The group's own shapes, since they choose the kernels, and an odd one for each dtype."""
    samples = [(_ODD_SHAPE, *kind) for kind in {p.dtype: p.device for p in params}.items()]
    left = _GROUP_VALUES
    for (shape, dtype), device in {(p.shape, p.dtype): p.device for p in params}.items():
        if (cost := max(shape.numel(), _GROUP_VALUES // 64)) <= left:
            samples.append((tuple(shape), dtype, device))
            left -= cost
    return [sample for sample in samples if sample[1].is_floating_point]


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
