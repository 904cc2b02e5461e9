"""Reads a worker's own recipe from its optimizers and schedulers."""

from __future__ import annotations

import math
import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler
from xxhash import xxh3_64_digest

from swarmfill.outer.course import end_of
from swarmfill.outer.recipe import DIGEST_BYTES, POINTS, SPANS, Recipe, span
from swarmfill.torch.compat.wrappers import within
from swarmfill.torch.schemes.local.curves import Rates, rate_of, scheduled_rates

_VARIANTS = re.compile(r"Fused|Paged|DeepSpeedCPU|(8|4|32)bit|Fp8")
_LONGEST_KINDS = 60
_LEVELS, _NEAR_ZERO, _OFFSET = 128, 1e-10, 1 / math.pi
"""Rates are compared in steps of 0.8%, whose edges no round number lies on."""
_ABOVE_THE_POINTS = 1.1
"""A schedule's peak may lie between two of the steps at which it is known."""


class RecipeReader:
    """The schedules are read once, since their functions may refer to what training changes.

    `names` has each trained parameter's by its id. Those that are tied have the same.
    """

    def __init__(
        self,
        optimizers: Sequence[Optimizer],
        schedulers: Sequence[LRScheduler],
        names: Mapping[int, str],
    ) -> None:
        self._optimizers = optimizers
        held = [(each, group) for each in optimizers for group in each.param_groups]
        self._kinds = [_kind_of(*each) for each in held]
        members = sorted(
            (names[id(param)], self._kinds[at], at)
            for at, (_, group) in enumerate(held)
            for param in group["params"]
            if id(param) in names
        )
        self._group_of = list({name: at for name, _, at in members}.values())
        """For each trained parameter, so that neither the groups nor their order count."""
        curves = scheduled_rates(schedulers)
        self._curves: list[Rates | None] = [curves.get(id(group)) for _, group in held]
        """None for a group with no scheduler."""
        self._bases = [
            rate_of(group.get("initial_lr", math.nan))
            if id(group) in curves
            else _first(each, group)
            for each, group in held
        ]
        """NaN where it is not known."""
        self._sees_all = curves.keys() <= {id(group) for _, group in held} and all(
            hasattr(each, "optimizer") for each in schedulers
        )
        self._is_set_by_hand = False
        self._highest = list(self._bases)

    def read(self, revision: int, samples_per_step: int | None = None) -> Recipe:
        """A rate that was set outside a run is a base rate, unless the loop sets any."""
        groups = (group for each in self._optimizers for group in each.param_groups)
        for at, (curve, group) in enumerate(zip(self._curves, groups, strict=False)):
            if curve is None and not (self._is_set_by_hand or math.isnan(self._bases[at])):
                self._bases[at] = rate_of(group.get("lr"))
        curves = [self._curve(*each) for each in zip(self._curves, self._bases, strict=True)]
        pairs = zip(self._bases, curves, strict=True)
        self._highest = [_highest(curve, base) for base, curve in pairs]
        used, levels = set(self._group_of), list(map(_levels, curves))
        bases = [self._bases[at] for at in used]
        are_known = bool(bases) and not any(map(math.isnan, bases))
        return Recipe(
            revision,
            " and ".join(sorted({self._kinds[at] for at in used}))[:_LONGEST_KINDS],
            self._digest(each.encode() for each in self._kinds),
            *((min(bases), max(bases)) if are_known else (0.0, 0.0)),
            self._digest(map(bytes, _levels(np.array(self._bases))[:, None])) if are_known else b"",
            b"".join(
                self._digest(each[start : start + POINTS].tobytes() for each in levels)
                for start in range(0, min((len(levels[at]) for at in used), default=0), POINTS)
            ),
            f"{samples_per_step} sample" if samples_per_step else "step",
        )

    @property
    def end(self) -> int | None:
        """The step by which the schedule of every trained parameter has ended, if it ever has."""
        steps = [step for number in range(SPANS) for step in span(number)]
        curves = (self._curves[at] for at in set(self._group_of))
        ends = [None if each is None else end_of(steps, each.tolist()) for each in curves]
        return max(filter(None, ends)) if ends and all(ends) else None

    def covers(self, rates: Sequence[float]) -> bool:
        """Takes the groups' rates in a step. False if any is higher than the recipe ever has it."""
        for rate, base, curve in zip(rates, self._bases, self._curves, strict=False):
            self._is_set_by_hand |= curve is None and not math.isclose(rate, base, rel_tol=1e-6)
        pairs = zip(rates, self._highest, strict=False)
        return all(rate <= _ABOVE_THE_POINTS * highest for rate, highest in pairs)

    def _curve(self, scheduled: Rates | None, base: float) -> Rates:
        if not self._sees_all or (scheduled is None and math.isnan(base)):
            return np.empty(0)
        return np.full(SPANS * POINTS, base) if scheduled is None else scheduled

    def _digest(self, by_group: Iterable[bytes]) -> bytes:
        digests = list(map(xxh3_64_digest, by_group))
        return xxh3_64_digest(b"".join(map(digests.__getitem__, self._group_of)))[:DIGEST_BYTES]


def _first(optimizer: Optimizer, group: Mapping[str, Any]) -> float:
    """Once an optimizer has been used, its rate may be anywhere on a schedule of the loop's."""
    rate, default = rate_of(group.get("lr")), getattr(optimizer, "defaults", {}).get("lr")
    return math.nan if optimizer.state and rate != rate_of(default) else rate


def _highest(curve: Rates, base: float) -> float:
    """A base of 1 leaves the whole rate to the schedule, so it says nothing if that is unknown."""
    return float(curve.max(initial=base)) if curve.size or base != 1 else 0.0


def _levels(rates: Rates) -> NDArray[np.int32]:
    rates = np.nan_to_num(rates, nan=0).clip(0, 1e30)
    return np.asarray(np.floor(np.log(rates + _NEAR_ZERO) * _LEVELS + _OFFSET), np.int32)


def _kind_of(optimizer: Optimizer, group: Mapping[str, Any]) -> str:
    """What steps the group in the end, whatever wraps it, and however it is implemented."""
    cores = [each for each in within(optimizer) if len(within(each)) == 1] or [optimizer]
    names = set()
    for core in cores:
        kinds = type(core).__mro__
        stock = (k for k in kinds if k.__module__.startswith("torch.optim.") and k is not Optimizer)
        name = _VARIANTS.sub("", next(stock, kinds[0]).__name__)
        decouples = group.get("decoupled_weight_decay") or getattr(core, "adam_w_mode", False)
        names.add("AdamW" if name == "Adam" and decouples else name)
    return " and ".join(sorted(names))
