"""How long the steps' own payloads take on members' links. The heartbeats carry that to the leader.

In stripes a member measures both of its directions. By tree it measures what it receives, which is
its own way down and each child's way up. Times are in seconds for each byte, since lengths change.
"""

from __future__ import annotations

import heapq
from collections.abc import Iterable, Mapping

UP, DOWN = 0, 1
MAX_REPORTED = 64
NOTABLE_S = 0.15
"""A link that carries an update sooner is not reported."""

CRAWLING_S = 1.0
"""A link is blamed for a small update only if that takes so long. Less may be a busy host."""
Times = Mapping[str, tuple[float, float]]
"""By member, up and down."""


class LinkTimes:
    def __init__(self) -> None:
        self.sent_rate = 0
        """The most bytes a second that this worker sent in its last whole sum in stripes."""
        self._samples: dict[tuple[str, int], float] = {}
        self._earlier: dict[tuple[str, int], float] = {}
        """Those of the last sum. The present one may end before its own are reported."""
        self._rates: dict[tuple[str, int], float] = {}
        """For operators: the latest bytes a second, of fast links too. The oldest come first."""

    def rates_of(self, name: str) -> tuple[float | None, float | None]:
        return self._rates.get((name, UP)), self._rates.get((name, DOWN))

    def note(self, name: str, direction: int, seconds: float, size_bytes: int) -> None:
        if seconds:
            self._rates.pop((name, direction), None)
            self._rates[name, direction] = size_bytes / seconds
            if len(self._rates) > MAX_REPORTED:
                del self._rates[next(iter(self._rates))]
        self._samples[name, direction] = seconds / size_bytes if seconds > NOTABLE_S else 0.0

    def end_sum(self) -> None:
        self._earlier, self._samples = self._samples, {}

    def report(self, below: Iterable[Times]) -> dict[str, tuple[float, float]]:
        """The slowest links at or below this member."""
        entries = [entry for times in below for entry in times.items()]
        for (name, direction), time in (self._earlier | self._samples).items():
            if time:
                entries.append((name, (time, 0.0) if direction == UP else (0.0, time)))
        merged: dict[str, tuple[float, float]] = {}
        for name, (up, down) in entries:
            held = merged.get(name, (0.0, 0.0))
            merged[name] = max(up, held[UP]), max(down, held[DOWN])
        return dict(heapq.nlargest(MAX_REPORTED, merged.items(), key=lambda each: max(each[1])))
