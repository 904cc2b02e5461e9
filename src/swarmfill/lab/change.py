"""What a step does to a word of the synthetic state.

It maps the low 16 bits, x, to `a x + b`, with odd `a` and `b`. That changes every word it touches,
keeps the values' distribution, and depends on the order of the steps. Such maps compose into one,
so a checker reaches any step in a single pass.
"""

from __future__ import annotations

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

ROW_HALVES = 8192

Bytes = NDArray[np.uint8]
Halves = NDArray[np.uint16]


class Change(NamedTuple):
    """The map from x to `times x + plus`, modulo 2 ** 16."""

    times: int = 1
    plus: int = 0

    @classmethod
    def of(cls, digest: str) -> Change:
        return cls(int(digest[:4], 16) | 1, int(digest[4:8], 16) | 1)

    def then(self, later: Change) -> Change:
        return Change(
            self.times * later.times & 0xFFFF, self.plus * later.times + later.plus & 0xFFFF
        )

    def inverse(self) -> Change:
        times = pow(self.times, -1, 1 << 16)
        return Change(times, -times * self.plus & 0xFFFF)

    def mapped(self, probes: Halves) -> Halves:
        return probes * np.uint16(self.times) + np.uint16(self.plus)

    def apply(self, chunk: Bytes) -> None:
        """Changes every word. Mapping the high halves too, by 1 x + 0, lets numpy vectorize."""
        halves, (times, plus) = halves_of(chunk), _rows(self)
        whole = len(halves) - len(halves) % ROW_HALVES
        for part in halves[:whole].reshape(-1, ROW_HALVES), halves[whole:]:
            if part.size:
                part *= times[: part.shape[-1]]
                part += plus[: part.shape[-1]]


@functools.lru_cache(maxsize=64)
def _rows(change: Change) -> tuple[Halves, Halves]:
    return (
        np.full(ROW_HALVES // 2, change.times | 1 << 16, "<u4").view("<u2"),
        np.full(ROW_HALVES // 2, change.plus, "<u4").view("<u2"),
    )


def halves_of(data: Bytes) -> Halves:
    return data[: len(data) // 4 * 4].view("<u2")
