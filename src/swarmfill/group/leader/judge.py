"""Under streaming: who is a burden to the coming slots. See journal/fixed-roles.md.

Its verdicts touch no slot that is open, unless they take a contributor out. `Deadlines` says when
an open slot must be summed again.
"""

from __future__ import annotations

import math
from collections.abc import Mapping
from typing import NamedTuple

from swarmfill.group.context import Context
from swarmfill.group.stops import Running

_LATELY_S, _HABIT = 10.0, 1 / 4
"""A member is a burden if the steps of the last seconds have waited for it for this share."""

_REPAYING = 0.85
"""Of its period. A step that takes less repays the backlog, so it has no burden."""


class Verdict(NamedTuple):
    unseated: list[str]
    """They own nothing in the next deal."""
    resting: list[str]


class Judge:
    def __init__(self, context: Context) -> None:
        self._context, self._judged_at = context, context.clock.now
        self._lately_s: dict[str, float] = {}
        """How long the steps have waited for each. It fades."""

    def starved(self, fitful: Mapping[str, Running]) -> set[str]:
        """Those to do without. Nobody if they are many, or in a drain, which needs their work."""
        view = self._context.view
        names = {name for name, how in fitful.items() if how is Running.STARVED}
        return set() if view.stage or 3 * len(names) > len(view.ranked) else names

    def after_step(
        self,
        waited_s: Mapping[str, float],
        fitful: Mapping[str, Running],
        owners: Mapping[str, float],
        period_s: float,
        is_behind: bool,
    ) -> Verdict:
        """Somebody is always last, so that counts only once the trainers have nothing to spare.

        A member that stops and goes is not judged by this, since its burst may be over already.
        Each of the `owners` has the time that the rest would need without it.
        """
        context, now = self._context, self._context.clock.now
        took_s, self._judged_at = now - self._judged_at, now
        kept = math.exp(-took_s / _LATELY_S)
        waited_s = waited_s if is_behind and took_s > _REPAYING * period_s else {}
        names = {*self._lately_s, *waited_s} & context.view.ranked.keys() - fitful.keys()
        self._lately_s = {n: kept * self._lately_s.get(n, 0) + waited_s.get(n, 0) for n in names}
        late = sorted(n for n in names if self._lately_s[n] > _HABIT * _LATELY_S)
        for name in late:  # It starts afresh, to show what the verdict has mended.
            del self._lately_s[name]
        relievable = [n for n in late if owners.get(n, math.inf) < _REPAYING * took_s]
        return Verdict(relievable, [n for n in late if n not in owners])
