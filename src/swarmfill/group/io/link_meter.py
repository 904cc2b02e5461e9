"""Measures a member's link by the traffic of one sum. It errs on the quick side."""

from __future__ import annotations

import itertools
import time
from collections import deque
from collections.abc import Mapping

from swarmfill.group.allreduce.cells import MAX_SEATS
from swarmfill.group.io.step_streams import Inbound, Outbound
from swarmfill.group.link_times import CRAWLING_S

_SAMPLE_S = 0.05
_LONGEST_SAMPLE_S = 0.15
"""A longer one means that this process was held up, and not its link."""
_LEAST_TIMED_BYTES = 512 << 10
_LEAST_FULL_SAMPLES = 3
_FALLEN_SAMPLES = 10
"""After so many in a row with a full link, a far higher rate from before no longer counts."""
_OVERFLOW_SHARE = 0.03
"""A link that resends this share of what it delivers is overflowing its queue."""


class LinkMeter:
    def __init__(self) -> None:
        self.rate = 0
        """The most bytes a second that it has sent. It sends its own gradient as fast as it can."""
        self._up_rate = self._down_rate = 0.0
        self._down_bytes = self._full_samples = 0
        self._full_rates: deque[float] = deque(maxlen=_FALLEN_SAMPLES)
        self._sampled_at = time.monotonic()
        self._delivered_bytes: int | None = None
        self._received_bytes: dict[str, int] = {}
        self._counts_when_filled: tuple[int, int] | None = None
        """The bytes delivered and resent when the link was first seen to be full."""
        self._is_overflowing = False

    def watch(self, sender: str, inbound: Inbound) -> None:
        self._received_bytes[sender] = inbound.received_bytes

    def sample(
        self,
        outbound: Mapping[str, Outbound],
        inbound: Mapping[str, Inbound],
        is_last: bool,
    ) -> None:
        """`outbound` begins with the edges that carry the most."""
        now, earlier_bytes = time.monotonic(), self._delivered_bytes
        if earlier_bytes is not None and not is_last and now - self._sampled_at < _SAMPLE_S:
            return
        took_s, self._sampled_at = max(now - self._sampled_at, _SAMPLE_S), now
        self._delivered_bytes = sum(each.delivered_bytes for each in outbound.values())
        if earlier_bytes is None:
            return
        up_bytes, before = self._delivered_bytes - earlier_bytes, self._received_bytes
        self._received_bytes = {name: each.received_bytes for name, each in inbound.items()}
        down_bytes = sum(self._received_bytes.values()) - sum(before.values())
        self.rate = max(self.rate, int(up_bytes / took_s))
        self._up_rate = max(self._up_rate, up_bytes / min(took_s, _LONGEST_SAMPLE_S))
        self._down_rate = max(self._down_rate, down_bytes / min(took_s, _LONGEST_SAMPLE_S))
        self._down_bytes += down_bytes
        # An owner's many edges to other cells carry little, and are idle even if its link is full.
        busiest = [*itertools.islice(outbound.values(), MAX_SEATS)]
        if up_bytes and 2 * sum(each.is_backlogged for each in busiest) > len(busiest):
            resent_bytes = sum(each.resent_bytes for each in outbound.values())
            self._note_resends(self._delivered_bytes, resent_bytes)
            self._full_samples += 1
            self._full_rates.append(up_bytes / min(took_s, _LONGEST_SAMPLE_S))
        else:
            self._full_rates.clear()
        if len(self._full_rates) == _FALLEN_SAMPLES and 2 * max(self._full_rates) < self._up_rate:
            self._up_rate = max(self._full_rates)

    def _note_resends(self, delivered_bytes: int, resent_bytes: int) -> None:
        self._counts_when_filled = self._counts_when_filled or (delivered_bytes, resent_bytes)
        delivered_before, resent_before = self._counts_when_filled
        limit_bytes = _OVERFLOW_SHARE * max(delivered_bytes - delivered_before, _LEAST_TIMED_BYTES)
        self._is_overflowing = resent_bytes - resent_before > limit_bytes

    def overflows_below(self, rate: float) -> bool:
        """Whether the uplink is full and drops packets at fewer bytes a second than these."""
        was_full = self._full_samples >= _LEAST_FULL_SAMPLES
        return was_full and self._is_overflowing and self._up_rate < rate

    def seconds_for(self, size_bytes: int) -> tuple[float, float]:
        """To send and to receive so much, or 0 where that is not known.

        A low rate upwards is the link's own only if most of its streams were waiting at once.
        """
        was_full = self._full_samples >= _LEAST_FULL_SAMPLES and self._up_rate
        up_s = size_bytes / self._up_rate if was_full else 0.0
        down_s = size_bytes / self._down_rate if 2 * self._down_bytes >= size_bytes else 0.0
        least_s = CRAWLING_S * (size_bytes < _LEAST_TIMED_BYTES)
        return up_s * (up_s >= least_s), down_s * (down_s >= least_s)
