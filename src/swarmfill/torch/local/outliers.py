"""Holds back a worker whose offers are far larger than the others', as when its rate is wrong.

The group sums the offers on the way, so nobody else can leave one out. Each worker therefore says
how large its own is, and lowers its own weight by what was usual at the last such sync.
"""

from __future__ import annotations

import logging
import statistics
from collections.abc import Mapping

log = logging.getLogger(__name__)

_LIMIT = 5.0
"""A fresh optimizer, or a missed sync, makes an offer two or three times as large."""
_LEAST_SHARE, _NOTABLE_SHARE = 1e-6, 0.25
_LEAST_PARTS = 3


def usual(sizes: Mapping[str, float]) -> float:
    """Only a minority can be far above it, so a worker that hardly moves never takes over.

    The size of a worker with no gradients is 0. If most have none, nobody is held back.
    """
    return statistics.median_high(sizes.values())


class Restraint:
    """One worker's. A rare sample makes one part's offers large, and a wrong rate makes most.

    With fewer than three parts the two look alike, and so nothing is held back.
    """

    def __init__(self, parts: int) -> None:
        self._judges = parts >= _LEAST_PARTS
        self._excesses: dict[int, float] = {}

    def share(self, part: int, size: float, usual_size: float) -> float:
        """The factor of its weight. The wilder its offers are, the less they move the mean."""
        if not (self._judges and usual_size):
            return 1.0
        self._excesses[part] = excess = size / (_LIMIT * usual_size)
        # Until it has made a few offers, those that it lacks count as sound.
        sound = [0.0] * (_LEAST_PARTS - len(self._excesses))
        excess = min(excess, statistics.median_low([*self._excesses.values(), *sound]))
        return max(1 / (excess * excess), _LEAST_SHARE) if excess > 1 else 1.0


class Outliers:
    """Names each of them once."""

    def __init__(self) -> None:
        self._named: set[str] = set()

    def name(self, sizes: Mapping[str, float], shares: Mapping[str, float]) -> None:
        """When all offers have grown together, as in a warm-up, none stands out."""
        for name in sorted(sizes.keys() - self._named):
            if shares[name] < _NOTABLE_SHARE and 0 < _LIMIT * (now := usual(sizes)) < sizes[name]:
                self._named.add(name)
                log.warning(
                    "The offers of %s are held back, since they are %.0f times as large as the "
                    "others'. Check that worker's learning rate and data.",
                    *(name, sizes[name] / now),
                )
