"""The rates of the members' links, by which the leader deals the stripes."""

from __future__ import annotations

import math
import statistics
from collections.abc import Mapping

from swarmfill.group.allreduce.stripes import FEW
from swarmfill.group.link_times import NOTABLE_S
from swarmfill.group.tree import Trees

_FADING = 0.9
"""What is left of a rate after a step that shows a lower one."""

_STEADY = 1.25
"""A rate that is within this of the one in use changes nothing, since new edges are cold."""

_AMPLE = 3.5
"""Times the needed rate. An owner with a usual share needs twice that rate."""

_DEAL_EVERY = 32
"""Sums. New shares mean new edges, and a single cold one costs its step half a second."""


class LinkRates:
    def __init__(self, inherited: Mapping[str, float]) -> None:
        self.in_use = dict(inherited)
        self._seen = dict(inherited)
        self._sums = 0
        """Since it last knew the rates of too few."""

    @property
    def are_needed(self) -> bool:
        """The present sum should wait until every member has reported its rate."""
        return not self.in_use or _deals(self._sums + 1)

    def skip(self) -> None:
        """A sum has ended without the reports."""
        self._sums += 1

    def too_low(self, rate: float, size_bytes: int) -> list[str]:
        """The links below this rate that are far slower than most, and take long over an update."""
        least = min(rate, size_bytes / NOTABLE_S)
        return [name for name in self.far_lower() if self.in_use[name] < least]

    def far_lower(self) -> list[str]:
        """The links with under half the usual rate."""
        usual = statistics.median(self.in_use.values() or [0.0])
        return [name for name, rate in self.in_use.items() if 2 * rate < usual]

    def lower(self, rates: Mapping[str, float], needed_rate: float, trees: Trees) -> None:
        """Takes those of full links. An owner that has slowed would otherwise keep its share until
        its old rate has faded. One fall corrects them all, or each would cost a deal.

        A link also fills when its peers are held up. So if trainers do not wait, only a fall counts
        after which it could not keep pace as an owner, and none that most of a large region shares.
        """
        least, factor = (_AMPLE * needed_rate, _STEADY) if needed_rate else (math.inf, 2)
        before = {name: self.in_use.get(name, math.inf if needed_rate else 0) for name in rates}
        fallen = {name for name, rate in rates.items() if rate < min(before[name] / factor, least)}
        for names in trees.values() if fallen and needed_rate else ():
            if len(fallen.intersection(names)) > max(len(names) / 2, FEW):
                rates, fallen = {n: rates[n] for n in rates.keys() - names}, fallen - {*names}
        if fallen:
            for name, rate in rates.items():
                if _STEADY * rate < before[name]:
                    self.in_use[name] = self._seen[name] = rate

    def learn(self, rates: Mapping[str, float]) -> None:
        """Takes every member's rate in a sum, or 0 for one that has reported none."""
        seen = {name: max(rate, _FADING * self._seen.get(name, 0)) for name, rate in rates.items()}
        self._seen = {name: rate for name, rate in seen.items() if rate >= 1}
        if 4 * len(self._seen.keys() - self.in_use.keys()) > len(self._seen):
            self._sums = 0
        self._sums += 1
        if _deals(self._sums):
            used = ((name, rate, self.in_use.get(name, 0)) for name, rate in self._seen.items())
            self.in_use = {
                name: old if rate / _STEADY < old < rate * _STEADY else rate
                for name, rate, old in used
            }
        else:  # No link shows more than it can carry, so a rise needs no second look.
            self.in_use |= {n: r for n, r in self._seen.items() if r > 2 * self.in_use.get(n, r)}


def _deals(sums: int) -> bool:
    """Whether shares are dealt again after so many. The first rates are of cold streams."""
    return sums.bit_count() == 1 or sums % _DEAL_EVERY == 0
