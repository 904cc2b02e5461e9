"""A worker that was started with a far higher rate than the others' is refused. No rate is changed.

It goes by the rates themselves. By its size, a wild offer cannot be told from a rare sample's.
"""

from __future__ import annotations

import logging
import math
import statistics
from collections.abc import Mapping, Sequence

from torch.optim import Optimizer

from swarmfill.errors import ConfigError

log = logging.getLogger(__name__)

Rates = dict[str, tuple[float, float]]
"""For each parameter group, the rate that it was built with, and the one that it has now."""

_LIMIT = 8.0
"""A slip in the exponent makes ten times the rate, and a larger batch may call for a few."""
_SCALING = ("momentum", "adjust_lr_fn")
"""With other such settings, the same rate makes a step of another size."""
_MOST_GROUPS = 4
"""Only the largest are compared, since their rates go with every note."""


class OwnRates:
    """A group is known by its optimizer's kind, its place and its size."""

    def __init__(self, optimizers: Sequence[Optimizer]) -> None:
        found: dict[str, tuple[int, Optimizer, int]] = {}
        for each in optimizers:
            defaults = getattr(each, "defaults", {})
            scaling = (str(defaults[key]) for key in _SCALING if defaults.get(key))
            kind = " ".join([type(each).__name__, *scaling])
            for at, group in enumerate(each.param_groups):
                size = sum(param.numel() for param in group["params"])
                found[f"{kind} group {at} of size {size}"] = size, each, at
        largest = sorted(found, key=lambda key: -found[key][0])[:_MOST_GROUPS]
        self._places = {key: found[key][1:] for key in largest}
        self._built = {key: self._rate(key, "initial_lr") for key in largest}

    def read(self) -> Rates:
        return {key: (built, self._rate(key, "lr")) for key, built in self._built.items()}

    def require_usual(self, name: str, usual: Rates) -> None:
        for key, own in self.read().items():
            if _excess(own, usual.get(key, own)) > _LIMIT:
                raise ConfigError(
                    f"{name} has left, since it was started with a rate of {own[0]:g}, and the run "
                    f"with {usual[key][0]:g}, in {key}. Correct the wrong one. To raise a run's "
                    "rate so far, restore it from a checkpoint."
                )

    def _rate(self, key: str, setting: str) -> float:
        optimizer, at = self._places[key]
        group = optimizer.param_groups[at]
        rate = float(group.get(setting, group.get("lr")) or 0)
        return rate if math.isfinite(rate) else 0.0


class Poll:
    """Finds the usual rates, as a part of `apply`. It names each worker that is far off once."""

    def __init__(self) -> None:
        self._named: set[str] = set()

    def count(self, usual: Rates, said: Mapping[str, Rates | None], size: int) -> Rates:
        """They are the median's. A tie keeps what was `usual`, and so does a worker alone."""
        told = {name: rates for name, rates in said.items() if rates}
        if 2 * len(told) <= size:
            return usual
        found = dict(usual)
        for key in sorted({key for rates in told.values() for key in rates}):
            built, now = zip(*(each[key] for each in told.values() if key in each), strict=True)
            if len(built) > 1:
                low, high = statistics.median_low(built), statistics.median_high(built)
                before = usual[key][0] if key in usual else high
                found[key] = min(max(low, before), high), statistics.median_high(now)
            elif key in usual:
                found[key] = usual[key][0], now[0]
        for name in sorted(told.keys() - self._named):
            for key, own in told[name].items():
                theirs = found.get(key, own)
                if max(_excess(own, theirs), _excess(theirs, own)) > _LIMIT:
                    self._named.add(name)
                    log.warning(
                        "%s was started with a rate of %g, and the run with %g. Check the "
                        "workers' settings.",
                        *(name, own[0], theirs[0]),
                    )
        return found


def _excess(own: tuple[float, float], usual: tuple[float, float]) -> float:
    """Both rates must be higher. Sound workers differ in the present one when they are at other
    steps of a warm-up, and in the first when their loops or schedulers set the real rate."""
    if usual[0] <= 0:
        return 1.0
    return min(own[0] / usual[0], own[1] / usual[1] if usual[1] > 0 else math.inf)
