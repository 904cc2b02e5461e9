"""Whether a learner's updates arrive as fast as the group makes them."""

from __future__ import annotations

import math
from typing import NamedTuple

from swarmfill.group.context import Context
from swarmfill.group.events import Crowded
from swarmfill.group.membership.failure_detector import Peer

CLOSE_STEPS = 2
"""A learner this near to the group's step has caught up."""
_TRIAL_S = 2.5
_TRIAL_STEPS = 5
_DROWNED_S = 3.0


class Shortfall(NamedTuple):
    """Bytes a second over one trial, in which the learner lost ground."""

    needed: float
    carried: float
    all_links: float
    """With the state's bytes. Infinite unless the pull reported on itself."""
    lag: int


class _Mark(NamedTuple):
    at: float
    step: int
    pulled_bytes: int
    first_beats: dict[tuple[str, int], tuple[float, int]]
    """The time and step by each member's own clock, since beats arrive in bursts. Any member can
    end the trial: the first one's beats may be stuck behind the updates."""


class Pace:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.pulled = False
        self.pulled_bytes: dict[str, int] = {}
        self.fed_bytes = 0
        self.caught_up = True
        self.shortfall: Shortfall | None = None
        """Of the last trial."""
        self._crowded = False
        self._mark: _Mark | None = None
        self._beat_at = self._beat_seen_at = 0.0

    @property
    def alone(self) -> bool:
        """The updates have the links to themselves."""
        return self.pulled or self._crowded

    def finish_pull(self) -> None:
        if not self.pulled:
            self.pulled, self._mark = True, None
            self._crowd(False)

    def restart(self) -> None:
        self._mark = None

    def unheard(self, for_s: float) -> None:
        """No member's beat has got through. The pull may have filled a slow link's queue."""
        if for_s > _DROWNED_S and not self.pulled:
            self._crowd(True)

    def measure(self, step: int, foremost: Peer, update_bytes: int) -> Shortfall | None:
        """Something only at the end of a trial."""
        now, lag = self._context.clock.now, foremost.stance.step - step
        if foremost.beat_at != self._beat_at:
            self._beat_at, self._beat_seen_at = foremost.beat_at, now
        self.caught_up = lag <= CLOSE_STEPS
        if self.caught_up:
            self._mark = self.shortfall = None
            self._crowd(False)
            return None
        self.unheard(now - self._beat_seen_at)
        if not self.pulled and lag * update_bytes > self._context.log.cap_bytes // 2:
            self._crowd(True)  # Or the sources would drop updates that have yet to be sent.
        pulled_bytes = sum(self.pulled_bytes.values())
        mark = self._mark = self._mark or _Mark(now, step, pulled_bytes, {})
        first_at, first_step = mark.first_beats.setdefault(
            (foremost.name, foremost.incarnation), (foremost.beat_at, foremost.stance.step)
        )
        took_s, made = now - mark.at, foremost.stance.step - first_step
        if took_s < _TRIAL_S or made < _TRIAL_STEPS:
            return None
        self._mark = self.shortfall = None
        needed = made * update_bytes / max(foremost.beat_at - first_at, 1e-6)
        carried = (step - mark.step) * update_bytes / took_s
        if carried < 0.9 * needed:
            pulled = (pulled_bytes - mark.pulled_bytes) / took_s
            self.shortfall = Shortfall(
                needed, carried, carried + pulled if pulled > 0 else math.inf, lag
            )
        return self.shortfall

    def _crowd(self, active: bool) -> None:
        if active != self._crowded:
            self._crowded, self._mark = active, None
            self._context.outputs.append(Crowded(active))
