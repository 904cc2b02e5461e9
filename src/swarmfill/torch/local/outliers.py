"""Holds back an offer that is far larger than the others', as when one worker's rate is wrong.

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
_LEAST_SHARE = 1e-6


def usual(sizes: Mapping[str, float]) -> float:
    """Only a minority can be far above it, so a worker that hardly moves never takes over."""
    return statistics.median_high(sizes.values())


def share(size: float, usual_size: float) -> float:
    """The factor of its weight. The wilder an offer is, the less it moves the mean."""
    if not 0 < _LIMIT * usual_size < size:
        return 1.0
    return max((_LIMIT * usual_size / size) ** 2, _LEAST_SHARE)


class Outliers:
    """Names each of them once."""

    def __init__(self) -> None:
        self._named: set[str] = set()

    def name(self, sizes: Mapping[str, float], before: float) -> None:
        """`before` was usual the last time."""
        now = max(usual(sizes), before) if before else 0.0
        for name in sorted(sizes.keys() - self._named):
            if share(sizes[name], now) < 0.25:
                self._named.add(name)
                log.warning(
                    "The offers of %s are held back, since they are %.0f times as large as the "
                    "others'. Check that worker's learning rate and data.",
                    *(name, sizes[name] / now),
                )
