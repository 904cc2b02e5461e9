"""Measures a member's link by the traffic from the end of one sum to that of the next.

It errs on the quick side, unless the link has been full for a while.
"""

from __future__ import annotations

import itertools
import math
import time
from collections import deque
from collections.abc import Collection, Iterable, Mapping

from swarmfill.group.allreduce.cells import MAX_SEATS
from swarmfill.group.io.step_streams import Inbound, Outbound
from swarmfill.group.link_times import CRAWLING_S

SAMPLE_S = 0.05
_LONGEST_SAMPLE_S = 0.15
"""A longer one means that this process was held up, and not its link."""
_LEAST_TIMED_BYTES = 512 << 10
_LEAST_FULL_SAMPLES = 3
_SUSTAINED_S = 0.45
"""Acknowledgements come in bursts, so one sample of a full link may show thrice its rate."""
_FALLEN_S = 0.95
"""After so long with a full link, a far higher rate from before no longer counts."""
_KEPT_SAMPLES, _KEPT_S = int(2 * _FALLEN_S / SAMPLE_S), 3.0
"""A link that keeps pace is full for less than that at a time, so its spells are put together."""
_FULL_SHARE = 3 / 4
"""Of its busiest peers must be waiting. Fewer may themselves be the slow ones."""
_OVERFLOW_SHARE = 0.03
"""A link that resends this share of what it delivers is overflowing its queue."""


class LinkMeter:
    def __init__(self) -> None:
        self._sampled_at = time.monotonic()
        self._delivered_bytes: dict[bytes, int] | None = None
        self._received_bytes: dict[bytes, int] = {}
        """Both are by the streams' key."""
        self._is_full = True
        self._full_spell: deque[tuple[int, float, float]] = deque(maxlen=_KEPT_SAMPLES)
        """The bytes, the seconds and the end of the last samples throughout which it was full."""
        self.begin()

    def begin(self) -> None:
        """A sum has ended, so what was measured before counts no more."""
        self._peak_rate = self._up_rate = self._down_rate = self._sustained_rate = 0.0
        self._down_bytes = self._full_samples = 0
        self._counts_when_filled: tuple[int, int] | None = None
        """The bytes delivered and resent when the link was first seen to be full."""
        self._is_overflowing = False

    @property
    def rate(self) -> int:
        """The most bytes a second that it can send. It sends its own gradient as fast as it can."""
        return int(self._sustained_rate or self._peak_rate)

    @property
    def is_due(self) -> bool:
        return time.monotonic() - self._sampled_at >= SAMPLE_S

    def sample(
        self,
        busiest: Iterable[Outbound],
        outbound: Collection[Outbound],
        inbound: Iterable[Inbound],
    ) -> None:
        """The `busiest` are those that carry its own values, the most first. Totals that wait for
        the same peers show a full link too."""
        now, earlier = time.monotonic(), self._delivered_bytes
        took_s, self._sampled_at = max(now - self._sampled_at, SAMPLE_S), now
        before = self._received_bytes
        self._delivered_bytes = {each.key: each.delivered_bytes for each in outbound}
        self._received_bytes = {each.key: each.received_bytes for each in inbound}
        if earlier is None:
            return
        up_bytes = _growth(earlier, self._delivered_bytes)
        down_bytes = _growth(before, self._received_bytes)
        self._peak_rate = max(self._peak_rate, up_bytes / took_s)
        self._up_rate = max(self._up_rate, up_bytes / min(took_s, _LONGEST_SAMPLE_S))
        self._down_rate = max(self._down_rate, down_bytes / min(took_s, _LONGEST_SAMPLE_S))
        self._down_bytes += down_bytes
        # An owner's many edges to other cells carry little, and are idle even if its link is full.
        peers = {each.address for each in itertools.islice(busiest, MAX_SEATS)}
        near = (each for each in outbound if each.address in peers)
        waiting = len({each.address for each in near if each.is_waiting})
        was_full, self._is_full = self._is_full, waiting >= max(_FULL_SHARE * len(peers), 1)
        if up_bytes and self._is_full:
            resent_bytes = sum(each.resent_bytes for each in outbound)
            self._note_resends(sum(self._delivered_bytes.values()), resent_bytes)
            self._full_samples += 1
            if was_full:
                self._note_full(up_bytes, took_s)

    def _note_full(self, size_bytes: int, took_s: float) -> None:
        self._full_spell.append((size_bytes, took_s, self._sampled_at))
        while self._full_spell[0][2] < self._sampled_at - _KEPT_S:
            self._full_spell.popleft()
        if took_s > _SUSTAINED_S:  # This process was held up.
            self._full_spell.clear()
        self._sustained_rate = max(self._sustained_rate, self._mean_rate(_SUSTAINED_S))
        if 0 < 2 * (lately := self._mean_rate(_FALLEN_S)) < self._sustained_rate:
            self._sustained_rate = lately

    def _mean_rate(self, least_s: float) -> float:
        """Of the last samples, or 0 if the link has not been full for so long."""
        total_bytes, total_s = 0, 0.0
        for size_bytes, took_s, _ in reversed(self._full_spell):
            total_bytes, total_s = total_bytes + size_bytes, total_s + took_s
            if total_s >= least_s:
                return total_bytes / total_s
        return 0.0

    def _note_resends(self, delivered_bytes: int, resent_bytes: int) -> None:
        self._counts_when_filled = self._counts_when_filled or (delivered_bytes, resent_bytes)
        delivered_before, resent_before = self._counts_when_filled
        limit_bytes = _OVERFLOW_SHARE * max(delivered_bytes - delivered_before, _LEAST_TIMED_BYTES)
        self._is_overflowing = resent_bytes - resent_before > limit_bytes

    def overflows_below(self, rate: float) -> bool:
        """Whether the uplink is full and drops packets at fewer bytes a second than these."""
        was_full = self._full_samples >= _LEAST_FULL_SAMPLES
        return was_full and self._is_overflowing and (self._sustained_rate or self._up_rate) < rate

    def seconds_for(self, size_bytes: int) -> tuple[float, float]:
        """To send and to receive so much, or 0 where that is not known.

        A low rate upwards is the link's own only if most of its streams were waiting at once.
        """
        was_full = self._full_samples >= _LEAST_FULL_SAMPLES
        up_s = size_bytes / (self._sustained_rate or was_full * self._up_rate or math.inf)
        down_s = size_bytes / self._down_rate if 2 * self._down_bytes >= size_bytes else 0.0
        least_s = CRAWLING_S * (size_bytes < _LEAST_TIMED_BYTES)
        return up_s * (up_s >= least_s), down_s * (down_s >= least_s)


def witnesses(deposits: list[Outbound], sums: Iterable[Outbound]) -> list[Outbound]:
    """The edges that show whether the link is full. One alone waits as well for a slow receiver."""
    return deposits if len(deposits) > 1 else [*deposits, *sums]


def _growth(before: Mapping[bytes, int], after: Mapping[bytes, int]) -> int:
    return sum(count - before.get(key, 0) for key, count in after.items())
