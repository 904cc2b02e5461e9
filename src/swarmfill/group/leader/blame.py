"""What the leader holds against members and routes, so that no plan repeats one that has failed."""

from __future__ import annotations

from collections.abc import Iterable

from swarmfill.group.allreduce.holdouts import Edge

_UNFIT_S, _UNFIT_SUMS = 120.0, 16
"""A member owns no stripe for both, since sums may be further apart than that time."""

_BROKEN_S, _LONGEST_BROKEN_S, _BROKEN_SUMS = 15.0, 120.0, 4
"""A route is then tried again. Each trial that fails doubles the time."""


class Blame:
    def __init__(self) -> None:
        self._sums = 0
        self.unfit: dict[str, tuple[float, int]] = {}
        """The time and the sum until which each member owns no stripe."""
        self.broken: dict[Edge, tuple[float, int]] = {}
        """The same for the routes between regions, which carry none."""
        self._broken_s: dict[Edge, float] = {}

    def unseat(self, names: Iterable[str], now: float) -> None:
        self.unfit |= dict.fromkeys(names, (now + _UNFIT_S, self._sums + _UNFIT_SUMS))

    def avoid(self, routes: Iterable[Edge], now: float) -> None:
        for route in routes:
            self._broken_s[route] = min(
                2 * self._broken_s.get(route, _BROKEN_S / 2), _LONGEST_BROKEN_S
            )
            self.broken[route] = now + self._broken_s[route], self._sums + _BROKEN_SUMS

    def end_sum(self, now: float, most_unfit: int) -> None:
        """Beyond so many, the earliest get their stripes back, or the rest would have too many."""
        self._sums += 1
        self._broken_s = {r: s for r, s in self._broken_s.items() if r in self.broken}
        latest = sorted(self.unfit.items(), key=lambda each: each[1])[-most_unfit:]
        self.unfit = {n: at for n, at in latest if at[0] > now or at[1] > self._sums}
        self.broken = {r: at for r, at in self.broken.items() if at[0] > now or at[1] > self._sums}
