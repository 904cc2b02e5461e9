"""The training time that joins cost the group: how much longer than usual their steps took."""

from __future__ import annotations

import statistics
from collections import deque
from collections.abc import Collection, Iterable

_USUAL_STEPS = 64


class LostTime:
    """Joins that overlap share a step's delay equally. A step that is early makes up for one that
    was late, or the steps' ordinary spread would count as a loss."""

    def __init__(self, usual_s: Iterable[float] = ()) -> None:
        """`usual_s` are the lengths of steps with no join, if some are known ahead."""
        self._usual_s = deque(usual_s, _USUAL_STEPS)
        self._open: dict[str, float] = {}

    def step(self, took_s: float, joining: Collection[str]) -> dict[str, float]:
        """Returns the cost of each join that has ended. None is known before a usual step is."""
        ended = {name: max(0.0, s) for name, s in self._open.items() if name not in joining}
        if not joining:
            self._usual_s.append(took_s)
        if self._usual_s:
            share_s = (took_s - statistics.median(self._usual_s)) / max(1, len(joining))
            self._open = {name: self._open.get(name, 0.0) + share_s for name in joining}
        return ended


class JoinCosts:
    """What a worker has seen of them since it started."""

    def __init__(self) -> None:
        self.count = 0
        self.total_s = self.last_s = 0.0
        self._lost = LostTime()
        self._stepped_at: float | None = None

    def stepped(self, now: float, joining: Collection[str], member: bool) -> None:
        """Only a member sees the steps as they are decided. A learner gets them in bursts."""
        if member and self._stepped_at is not None:
            for cost_s in self._lost.step(now - self._stepped_at, joining).values():
                self.count, self.total_s, self.last_s = (
                    self.count + 1,
                    self.total_s + cost_s,
                    cost_s,
                )
        self._stepped_at = now if member else None
