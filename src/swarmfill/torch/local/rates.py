"""A worker that was started with a far higher rate than the others' steps at theirs.

It goes by the rates themselves. By its size, a wild offer cannot be told from a rare sample's.
"""

from __future__ import annotations

import contextlib
import logging
import math
import statistics
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from torch.optim import Optimizer

log = logging.getLogger(__name__)

Rates = dict[str, tuple[float, float]]
"""For each kind of optimizer, the highest rate that it was built with, and that it has now."""

_LIMIT = 8.0
"""A slip in the exponent makes ten times the rate, and a larger batch may call for a few."""
_SCALING = ("momentum", "adjust_lr_fn")
"""With other such settings, the same rate makes a step of another size."""


class OwnRates:
    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        self._kinds: dict[str, list[Optimizer]] = {}
        for each in optimizers:
            defaults = getattr(each, "defaults", {})
            scaling = (str(defaults[key]) for key in _SCALING if defaults.get(key))
            self._kinds.setdefault(" ".join([type(each).__name__, *scaling]), []).append(each)
        self._built = {kind: self._highest(kind, "initial_lr") for kind in self._kinds}

    def read(self) -> Rates:
        return {kind: (built, self._highest(kind, "lr")) for kind, built in self._built.items()}

    @contextlib.contextmanager
    def limited(self, usual: Rates) -> Iterator[None]:
        """Only for the step, since a scheduler works out each rate from the last."""
        lowered = [
            (group, group["lr"], excess)
            for kind, own in self.read().items()
            if (excess := _excess(own, usual.get(kind, own))) > _LIMIT
            for group in self._groups(kind)
        ]
        for group, rate, excess in lowered:
            group["lr"] = rate / excess
        try:
            yield
        finally:
            for group, rate, _ in lowered:
                group["lr"] = rate

    def _groups(self, kind: str) -> list[dict[str, Any]]:
        groups = (group for each in self._kinds[kind] for group in each.param_groups)
        return [group for group in groups if group.get("lr") is not None]

    def _highest(self, kind: str, key: str) -> float:
        rates = (float(group.get(key, group["lr"])) for group in self._groups(kind))
        return max(filter(math.isfinite, rates), default=0.0)


class Poll:
    """Finds the usual rates, as a part of `apply`. It names each worker that is lowered once."""

    def __init__(self) -> None:
        self._named: set[str] = set()

    def count(self, usual: Rates, said: Mapping[str, Rates | None], size: int) -> Rates:
        """They are the median's. A tie keeps what was `usual`, so a pair's is its elder's."""
        told = {name: rates for name, rates in said.items() if rates}
        if 2 * len(told) <= size:
            return usual
        found = {}
        for kind in sorted({kind for rates in told.values() for kind in rates}):
            built, now = zip(*(each[kind] for each in told.values() if kind in each), strict=True)
            low, high = statistics.median_low(built), statistics.median_high(built)
            before = usual[kind][0] if kind in usual else high
            found[kind] = min(max(low, before), high), statistics.median_low(now)
        for name in sorted(told.keys() - self._named):
            for kind, own in told[name].items():
                if _excess(own, found[kind]) > _LIMIT:
                    self._named.add(name)
                    log.warning(
                        "%s was started with a rate of %g, and the group with %g. It steps at the "
                        "group's. Check that worker's settings.",
                        *(name, own[0], found[kind][0]),
                    )
        return found


def _excess(own: tuple[float, float], usual: tuple[float, float]) -> float:
    """Both rates must be higher. Sound workers differ in the present one when they are at other
    steps of a warm-up, and in the first when their loops or schedulers set the real rate."""
    if usual[0] <= 0:
        return 1.0
    return min(own[0] / usual[0], own[1] / usual[1] if usual[1] > 0 else math.inf)
