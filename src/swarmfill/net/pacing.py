"""Holds a link that was accepted with a large first window to what it has shown it can carry.

TCP believes that window, and would send each payload in one burst, whatever the link's rate.
"""

from __future__ import annotations

import asyncio
import math
import socket
import time
from collections.abc import Callable

from swarmfill.net import tcp
from swarmfill.net.tuning import START_BYTES_PER_S

_FIRST_FLIGHT_BYTES = 32 << 10
_JOINER_BYTES_PER_S = 4e6
"""With the first gain, that is a fifteenth of the rate at which a joiner's blocks start."""
_START_GAIN, _FULL_GAIN, _MOST_GAIN = 3.0, 1.1, 48.0
"""Of the best rate so far. The first doubles it in each round trip, as BBR's own start does."""
_GROWTH = 1.05
_QUEUE_SHARE, _LEAST_QUEUE_S = 0.125, 0.003
_LOOKS_PER_TRIP, _LEAST_WAIT_S = 8, 0.002


class Limit:
    """The rate to allow, from a socket's readings. Congestion control still runs below it."""

    def __init__(self, least_rtt_s: float) -> None:
        self.least_rtt_s = max(least_rtt_s, 1e-6)
        self.best_rate = self._marked_rate = _FIRST_FLIGHT_BYTES / self.least_rtt_s
        self._gain = _START_GAIN
        self._grew_at = 0.0
        self._queued = False

    @property
    def bytes_per_s(self) -> float:
        """Infinite once the link has carried the rate that the window was chosen for."""
        return math.inf if self.best_rate >= START_BYTES_PER_S else self._gain * self.best_rate

    def observe(self, now: float, rate: float, rtt_s: float, drained: bool) -> None:
        self.best_rate = max(self.best_rate, rate)
        queued = rtt_s - self.least_rtt_s > max(_QUEUE_SHARE * self.least_rtt_s, _LEAST_QUEUE_S)
        self._queued |= queued
        if self.best_rate > _GROWTH * self._marked_rate:
            # A queue alone may be other traffic's, and must not stop this link from growing.
            self._marked_rate, self._grew_at = self.best_rate, now
            self._gain = _START_GAIN
        elif queued and now - self._grew_at > self.least_rtt_s:
            self._gain = _FULL_GAIN
        if drained:
            # A short payload shows a low rate on any link. That it met no queue says more.
            self._gain = self._gain if self._queued else min(4 * self._gain, _MOST_GAIN)
            self._queued = False


class SocketPacer:
    def __init__(self, sock: socket.socket, backlog_bytes: Callable[[], int | None]) -> None:
        """`backlog_bytes` gives what has yet to arrive, or None once the socket is closed."""
        self._socket, self._backlog_bytes = sock, backlog_bytes
        self._limit = Limit(tcp.least_rtt_s(sock))
        self._watching = False
        tcp.pace(sock, self._limit.bytes_per_s)

    @property
    def window_bytes(self) -> int:
        """About what congestion control's window would be, had it started small."""
        return int(self._limit.best_rate * self._limit.least_rtt_s)

    def hasten(self) -> None:
        """A join has no time for the first doublings."""
        self._limit.best_rate = max(self._limit.best_rate, _JOINER_BYTES_PER_S)
        tcp.pace(self._socket, self._limit.bytes_per_s)
        if tcp.congestion_control(self._socket).startswith("bbr"):
            tcp.restart_bbr(self._socket)  # It would climb from the old limit, a trip at a time.

    def watch(self) -> None:
        """Follows the link until all that was sent has arrived."""
        if not self._watching:
            self._watching = True
            wait_s = max(self._limit.least_rtt_s / _LOOKS_PER_TRIP, _LEAST_WAIT_S)
            asyncio.get_running_loop().call_later(wait_s, self._look)

    def _look(self) -> None:
        self._watching, sock = False, self._socket
        if (backlog_bytes := self._backlog_bytes()) is not None:
            readings = tcp.delivery_rate(sock), tcp.rtt_s(sock)
            self._limit.observe(time.monotonic(), *readings, drained=not backlog_bytes)
            tcp.pace(sock, self._limit.bytes_per_s)
            if backlog_bytes:
                self.watch()
