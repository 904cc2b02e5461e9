"""How far the leader's own link holds the steps up, so that a better voter can take the lead.

No remedy for a late member helps here, since the leader must hold each total to propose it.
See journal/bugs/thin-leader-sets-the-pace.md.
"""

from __future__ import annotations

import logging
import math

from swarmfill.group.context import Context

log = logging.getLogger(__name__)

_HELD_UP = (
    "The sums have waited %.1f s for this leader's link. A voter with a better one will lead."
)

_LATELY_S, _NOTABLE_S = 10.0, 1.0
"""It takes so much lost time, of which older losses count less."""
_LEAST_WAIT_S = 0.3
"""If trainers wait for the sums, less may only mean that the leader is far from the owners."""
_LEAST_SHARE, _KEPT_S = 0.1, 600.0


def drag_of(context: Context, name: str) -> int:
    """As `Gossip` has it."""
    if name != context.me.name:
        return context.peer(name).gossip.drag
    level, at = context.drag
    return level * (context.clock.now - at < _KEPT_S)


class Drag:
    def __init__(self, context: Context) -> None:
        self._context = context
        self.is_last = False
        """The others hold the total, and the leader does not."""
        self._looked_at = context.clock.now
        self._waited_s = self._lost_s = 0.0

    def look(self, is_last: bool) -> None:
        now = self._context.clock.now
        self._waited_s += (now - self._looked_at) * self.is_last
        self.is_last, self._looked_at = is_last, now

    def end_step(self, took_s: float, period_s: float, owning_s: float) -> None:
        """`owning_s` is how long several members waited for the leader's stripes alone."""
        waited_s, self._waited_s = self._waited_s + owning_s * bool(period_s), 0.0
        is_slight = not period_s and waited_s < _LEAST_WAIT_S
        lost_s = 0.0 if is_slight else max(min(waited_s, took_s - period_s), 0.0)
        self._lost_s = self._lost_s * math.exp(-took_s / _LATELY_S) + lost_s
        share = lost_s / max(took_s - lost_s, 1e-3)
        if self._lost_s > _NOTABLE_S and share > _LEAST_SHARE:
            if not drag_of(self._context, self._context.me.name):
                log.warning(_HELD_UP, self._lost_s)
            level = math.ceil(math.log(share / _LEAST_SHARE, 4))
            self._context.drag = level, self._context.clock.now
