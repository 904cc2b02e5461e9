"""Sends the filler that tries an avoided route, on streams of its own, and takes that of others."""

from __future__ import annotations

import time
from collections.abc import Callable, Mapping

from swarmfill import _native
from swarmfill.group.allreduce.crossings import WINDOW_S, Late, Trial
from swarmfill.group.io.courier import TELL_S
from swarmfill.group.io.step_streams import Edge, Inbound, Outbound
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Filling

_LEAST_BYTES = 8 << 10
"""Several full packets, since a route may lose only those."""


class Sounder:
    def __init__(self, tell: Callable[[bytes, str, Filling], None]) -> None:
        """`tell` sends a message of a run to an address."""
        self._tell = tell
        self._trials: dict[Member, Trial] = {}
        self._outbound: dict[Member, Outbound] = {}
        self._inbound: dict[str, Inbound] = {}
        self._told_at: dict[Member, float] = {}

    def tick(self, run: bytes, rates: Mapping[Member, float]) -> Late:
        """`rates` are as `crossings.trials` gives them."""
        now = time.monotonic()
        self._trials = {to: self._trials.get(to) or Trial(now, _LEAST_BYTES) for to in rates}
        trying = [to for to, trial in self._trials.items() if not trial.is_resting(now)]
        self._outbound = {to: self._outbound.get(to) or _open(to, rates[to]) for to in trying}
        self._told_at = {to: at for to, at in self._told_at.items() if now - at < TELL_S}
        for to, outbound in self._outbound.items():
            if to not in self._told_at:
                self._told_at[to] = now
                self._tell(run, to.address, Filling(outbound.key))
            measured = outbound.arrived_bytes, rates[to], outbound.least_rtt_s
            if size_bytes := self._trials[to].look(now, *measured):
                outbound.warm(size_bytes)
            outbound.expect(1)
        awaited = self._inbound.items()
        self._inbound = {name: each for name, each in awaited if now - each.used_at < 2 * WINDOW_S}
        return {to.name: trial.verdict for to, trial in self._trials.items() if trial.verdict}

    def notified(self, sender: Member, filling: Filling) -> None:
        if len(filling.key) != _native.KEY_BYTES:
            return
        inbound = self._inbound.get(sender.name)
        if not inbound or inbound.key != filling.key:
            inbound = self._inbound[sender.name] = Inbound(sender.address, filling.key)
            inbound.listen()
        inbound.used_at = time.monotonic()

    def close(self) -> None:
        self._outbound.clear()
        self._inbound.clear()


def _open(to: Member, rate: float) -> Outbound:
    outbound = Outbound(to.address, accepts=False, is_for_sums=False)
    outbound.begin(Edge(1.0, size := int(rate) + 1, size, True).stream_count(rate))
    return outbound
