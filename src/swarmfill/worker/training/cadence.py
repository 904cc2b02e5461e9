"""What a trainer has seen of the updates, from which `doctor` predicts. It reads no clock."""

from __future__ import annotations

import statistics
from collections import deque

_FIELDS = ("update_bytes", "period_s", "sync_s", "apply_s")


class Cadence:
    """Steps with no payload, such as DiLoCo's roll calls, only lengthen the period."""

    def __init__(self) -> None:
        self._recent: deque[tuple[float, ...]] = deque(maxlen=7)
        self._sent_at: float | None = None
        self._applied_at: float | None = None

    def sent(self, now: float) -> None:
        self._sent_at = now

    def applied(self, update_bytes: int, began: float, now: float) -> None:
        """Only an update that this trainer waited for counts. A replay's come in bursts."""
        sent_at, self._sent_at = self._sent_at, None
        if update_bytes:
            last_at, self._applied_at = self._applied_at, None if sent_at is None else now
            if sent_at is not None and last_at is not None:
                self._recent.append((update_bytes, now - last_at, began - sent_at, now - began))

    def figures(self) -> dict[str, float]:
        columns = zip(*self._recent, strict=True)
        return dict(zip(_FIELDS, map(statistics.median_low, columns), strict=False))
