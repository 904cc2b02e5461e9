"""Finds out, before anything is loaded, whether this machine steps as the group's machines do.

A copy of the user's optimizer takes a few steps on fixed inputs. The founder's digest of the result
is part of the replicated state, and a joiner must reproduce it.
"""

from __future__ import annotations

import logging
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
from swarmfill.torch.compat import stepping, trial
from swarmfill.torch.compat.wrappers import layers
from swarmfill.torch.memory import assign
from swarmfill.torch.state import tensors

log = logging.getLogger(__name__)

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
            # An empty digest is of an optimizer that was not tried, and proves nothing.
            if digest and theirs["digests"][name] not in (digest, b""):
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
            if trial.reaches_the_program(optimizer):
                digests[name] = b""  # The group's audits find a joiner that gives other bits.
                continue
            try:
                digests[name] = _digest(optimizer, settings[name], turned or {})
            except UnsupportedValue as error:
                raise UnsupportedValue(
                    name,
                    f"{type(optimizer).__name__} keeps {error.path.split('.', 2)[-1]!r} in its "
                    f"state, and {error.reason}. DiLoCo can use it, since it sends no such state",
                ) from None
            except Exception as error:  # It runs the user's optimizer, which may raise anything.
                _require_a_step(name, optimizer)
                digests[name] = b""
                log.warning(
                    "%r (%s) steps only parameters like its own (%r), so joiners' hardware is not "
                    "checked beforehand. The group's audits find one that gives other bits.",
                    *(name, type(optimizer).__name__, error),
                )
        return digests


def _require_a_step(name: str, optimizer: torch.optim.Optimizer) -> None:
    """Tries a whole copy, which fails only where the group's first step would."""
    try:
        copy, twins = trial.twin_of(optimizer, share_state=False)
    except Exception:  # What cannot be copied may still step.
        return
    bits = np.random.PCG64(0)
    for twin in (each for each in twins.values() if each.requires_grad):
        trial.give_gradient(twin, trial.noise(bits, twin.shape, twin.dtype, twin.device))
    try:
        stepping.step(copy, 0)
    except Exception as error:
        kind, said = (
            type(getattr(optimizer, "wrapper", optimizer)).__name__,
            f"{type(error).__name__}: {error}",
        )
        reason = (
            "needs a closure, to compute more gradients within a step"
            if "closure" in said.lower()
            else "cannot step on plain gradients"
        )
        raise UnsupportedValue(
            name, f"{kind} {reason}, and a step of the group has only one mean gradient ({said})"
        ) from error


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
    for own, group in zip(optimizer.param_groups, groups, strict=False):
        group["params"] = [
            trial.parameter(trial.noise(bits, shape, like.dtype, like.device), like)
            for shape, like in _samples(own["params"], stepping.is_ours(optimizer))
        ]
        kinds = ((p.shape, p.dtype, p.device, turned.get(id(p))) for p in own["params"])
        for shape, dtype, device, strides in dict.fromkeys(kinds if turned else ()):
            if strides and dtype.is_floating_point:
                param = torch.empty_strided(shape, strides[0], dtype=dtype, device=device)
                assign(param, trial.noise(bits, shape, dtype, device))
                group["params"].append(torch.nn.Parameter(param))
    copy = trial.copy_of(optimizer, groups)
    params = [param for group in groups for param in group["params"]]
    for number in range(_STEPS):
        for param in params:
            trial.give_gradient(param, trial.noise(bits, param.shape, param.dtype, param.device))
        stepping.step(copy, number)
    states = [layer.state[param] for layer in layers(copy) for param in params]
    return xxhash.xxh3_128_digest(tensors.pack((params, states)))


def _samples(params: Sequence[torch.Tensor], ours: bool) -> list[tuple[Any, torch.Tensor]]:
    """The group's own shapes, since they choose the kernels, and an odd one for each dtype.

    A third party's optimizer is spared that if the model is smaller: its cost may grow steeply.
    """
    large = ours or any(param.numel() > math.prod(_ODD_SHAPE) for param in params)
    samples = [(_ODD_SHAPE, like) for like in {p.dtype: p for p in params if large}.values()]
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
