"""When each part of a round ended here, for the debug log. `benchmarks.fleet.moments` reads it."""

from __future__ import annotations

import logging

from swarmfill.group.context import Context

log = logging.getLogger(__name__)


class Moments:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._began = self._now()
        self._at: dict[str, float] = {}
        self.are_wanted = log.isEnabledFor(logging.DEBUG)

    def note(self, **reached: object) -> None:
        """Keeps the time since which each has been true."""
        for name, is_reached in reached.items():
            if is_reached:
                self._at.setdefault(name, self._now())
            else:
                self._at.pop(name, None)

    def tell(self, size_bytes: int) -> None:
        """The round's step has been decided."""
        if self.are_wanted:
            self.note(decided=True)
            times = ", ".join(f"{name} {at - self._began:.3f}" for name, at in self._at.items())
            log.debug("Step %d of %d bytes took: %s", self._context.view.step, size_bytes, times)

    def _now(self) -> float:
        """With this worker's pauses, since the others have waited through them."""
        return self._context.clock.now + self._context.clock.paused_s
