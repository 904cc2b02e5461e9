"""Measures the members that relay, so that none of them is behind a slow link.

Step traffic cannot show this: a slow leader's edges look just like those of a slow group. So a
record may call for a survey, in which each relay sends a small payload to its peers at once.
"""

from __future__ import annotations

import math
import statistics

from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer
from swarmfill.group.messages import Cost, Probe, Probed

_PROBE_BYTES = (16 << 10, 2 << 20)
_PROBES = 3
"""The best counts, since the first finds the link cold."""
_PROBING_S = 3.0
_REPORTING_S = 6.0
_NOISE_S = 0.012
_SLOWER = 1.3
_INTERVAL_S = (3.0, 120.0)


class Survey:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.index = -1
        """Of the record that called for the survey under way."""
        self.costs: dict[str, Cost] = {}
        self.began, self._step = -math.inf, 0
        self._payload = b""
        self._attempt, self._sent_at = 0, 0.0
        self._delays_s: dict[str, float | None] = {}
        self._best: Cost | None = None

    def begin(self, update_bytes: int) -> None:
        self.index, self.began = self._context.view.index, self._context.clock.now
        self.costs, self._attempt, self._best = {}, 0, None
        self._step = self._context.view.step
        self._payload = bytes(min(max(update_bytes // 8, _PROBE_BYTES[0]), _PROBE_BYTES[1]))
        self._probe()

    def answered(self, peer: Peer, probed: Probed) -> None:
        awaited = self._delays_s.get(peer.name, 0.0) is None
        if awaited and (probed.index, probed.attempt) == (self.index, self._attempt):
            took_s = self._context.clock.now - self._sent_at
            self._delays_s[peer.name] = max(0.0, took_s - peer.rtt_s)

    def merge(self, index: int, costs: tuple[Cost, ...]) -> None:
        if index == self.index >= 0:
            self.costs |= {
                cost.name: cost for cost in costs if cost.name in self._context.view.members
            }

    def poll(self) -> None:
        if self.index < 0:
            return
        now, me = self._context.clock.now, self._context.me.name
        over = now - self.began > _PROBING_S
        if self._delays_s and (over or None not in self._delays_s.values()):
            delays = [now - self._sent_at if d is None else d for d in self._delays_s.values()]
            cost = Cost(me, statistics.median_low(delays), sum(delays))
            if not self._best or (cost.total_s < self._best.total_s and not over):
                self._best = cost
            if over or self._attempt == _PROBES:
                self.costs[me], self._delays_s, self._payload = self._best, {}, b""
            else:
                self._probe()
        # Only a step acts on the result, and a slow leader's steps may be that long.
        if now - self.began > _REPORTING_S and self._context.view.step > self._step + 1:
            self.index, self.costs = -1, {}

    def slow(self) -> tuple[str, ...]:
        """A member keeps its mark until it is measured again."""
        view = self._context.view
        if not self._complete():
            return view.slow
        usual_s = statistics.median_low(cost.median_s for cost in self.costs.values())
        found = (c.name for c in self.costs.values() if c.median_s > 3 * usual_s + _NOISE_S)
        return (*(name for name in view.slow if name not in self.costs), *found)

    def better_leader(self) -> str | None:
        """A voter that would reach the others much sooner than this one does."""
        context = self._context
        own = self.costs.get(context.me.name)
        if not (own and self._complete()):
            return None
        voters = (self.costs[name] for name in context.view.voters if name in self.costs)
        best = min(voters, key=lambda cost: cost.total_s, default=own)
        noise_s = _NOISE_S * (len(context.view.voters) - 1) / 2
        return best.name if best.total_s < 0.6 * own.total_s - noise_s else None

    def _complete(self) -> bool:
        context = self._context
        voters = context.view.voters
        return len(self.costs) > 2 and all(n in self.costs or not context.trusts(n) for n in voters)

    def _probe(self) -> None:
        context = self._context
        names = context.view.voters if context.voter else context.children()
        self._delays_s = {n: None for n in names if n != context.me.name and context.trusts(n)}
        self._attempt, self._sent_at = self._attempt + 1, context.clock.now
        for name in self._delays_s:
            context.send(context.peer(name), Probe(self.index, self._attempt), self._payload)


class Schedule:
    """A leader calls for a survey at first, for new voters, and when its steps have slowed."""

    def __init__(self, now: float) -> None:
        self._stepped_at = now
        self._interval_s = _INTERVAL_S[0]
        self._usual_s: float | None = None
        self._last_s = 0.0
        self._unmeasured = False

    def due(self, now: float, surveyed_at: float, new_voters: bool) -> bool:
        """Call once for each step."""
        took_s, self._stepped_at = now - self._stepped_at, now
        lasting_s, self._last_s = min(took_s, self._last_s), took_s
        self._unmeasured |= new_voters
        if not lasting_s:
            return False
        usual_s = self._usual_s or lasting_s
        self._usual_s = usual_s + 0.05 * (lasting_s - usual_s)
        waited_s = now - surveyed_at
        slowed = lasting_s > _SLOWER * usual_s + _NOISE_S and waited_s > self._interval_s
        if not slowed and waited_s < (_REPORTING_S if self._unmeasured else _INTERVAL_S[1]):
            return False
        self._unmeasured = False
        self._interval_s = min(2 * self._interval_s, _INTERVAL_S[1]) if slowed else _INTERVAL_S[0]
        return True
