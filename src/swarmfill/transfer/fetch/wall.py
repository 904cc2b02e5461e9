"""Times how long a joiner has reached only one proven member, as from outside a NAT. Pure."""

from __future__ import annotations

import math

_WALLED_S = 4.0
"""By then a group has evicted a dead member, and a member that is cut off says so."""
_FRESH_S = 1.0


class Wall:
    """It outlasts a pull, so that one which follows at once does not wait all over again."""

    def __init__(self) -> None:
        self.stands = False
        """Whether the wait is over, so that the one proven member may vouch alone."""
        self._since = math.inf
        self._last = self._before = "", -math.inf
        """Who last vouched alone, and when. The second is of earlier pulls only."""

    def begin(self, now: float) -> None:
        self.stands, self._since, self._before = False, now, self._last

    def watch(self, proven_member: str | None, now: float) -> None:
        """Notes the only proven member that can be reached, or None if that is not the case."""
        if proven_member is None:
            self._since = now
        elif proven_member == self._before[0] and now - self._before[1] < _FRESH_S:
            self._since = -math.inf
        self.stands = now - self._since > _WALLED_S
        if proven_member and self.stands:
            self._last = proven_member, now
