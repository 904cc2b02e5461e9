"""Transfers are timed when they begin. This brings the long ones forward if their links recover."""

from __future__ import annotations

import itertools
from collections.abc import Callable
from typing import Any, NamedTuple

from swarmfill.lab.simulator.timeline import Call, Lane, Timeline

_SOON_S = 0.25
"""What ends within this time stays as it is, so no transfer overtakes it or beats its own delay."""
Pair = tuple[str, str]


class _Booking(NamedTuple):
    at: float
    pair: Pair
    lane: Lane
    call: Call
    arguments: tuple[Any, ...]


class Bookings:
    def __init__(self, timeline: Timeline, rate_of: Callable[[str, str], float]) -> None:
        """`rate_of` gives the present rate from one host to another."""
        self._timeline, self._rate_of = timeline, rate_of
        self._open: dict[int, _Booking] = {}
        self._rates: dict[Pair, float] = {}
        """The lowest at which each pair has been booked since the last `hasten`."""
        self._numbers = itertools.count()

    def later(self, pair: Pair, lane: Lane, delay_s: float, call: Call, *arguments: Any) -> None:
        """As `Lane.later`, for the end of a transfer between that pair."""
        if delay_s <= _SOON_S:
            lane.later(delay_s, call, *arguments)
            return
        rate, number = self._rate_of(*pair), next(self._numbers)
        self._rates[pair] = min(rate, self._rates.get(pair, rate))
        self._open[number] = _Booking(self._timeline.now + delay_s, pair, lane, call, arguments)
        lane.later(delay_s, self._end, number)

    def hasten(self) -> dict[Pair, float]:
        """Returns the factor on the time that is left, for each pair that has become faster."""
        ratios = {pair: rate / self._rate_of(*pair) for pair, rate in self._rates.items()}
        factors = {pair: ratio for pair, ratio in ratios.items() if ratio < 1}
        self._rates = {pair: rate for pair, rate in self._rates.items() if pair not in factors}
        now = self._timeline.now
        for number, (at, pair, lane, call, arguments) in sorted(self._open.items(), key=_time):
            if pair in factors and at > now + _SOON_S:
                del self._open[number]
                self.later(pair, lane, self.sooner(at, factors[pair]) - now, call, *arguments)
        return factors

    def sooner(self, at: float, factor: float) -> float:
        soon = self._timeline.now + _SOON_S
        return min(at, soon + (at - soon) * factor)

    def _end(self, number: int) -> None:
        if booking := self._open.pop(number, None):
            booking.call(*booking.arguments)


def _time(item: tuple[int, _Booking]) -> float:
    return item[1].at
