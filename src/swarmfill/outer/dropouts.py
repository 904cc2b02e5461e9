"""The trainers that were dropped during a handover's drain, with work that only they have."""

from __future__ import annotations

import logging

from swarmfill.data.lending import staying
from swarmfill.updates.results import Update

log = logging.getLogger(__name__)


class Dropouts:
    """A silent worker may only be paused, so the drain waits for it for as long as it may last."""

    def __init__(self) -> None:
        self.names = frozenset[str]()

    def hear(self, update: Update, is_draining: bool) -> None:
        dropped = {*update.departed} - update.farewells.keys()
        # One that returns to a run with no trainer gets its rank between steps, and never arrives.
        back = {*update.arrived, *staying(update)}
        self.names = (self.names | dropped) - back if is_draining else frozenset()
        if new := ", ".join(sorted(dropped & self.names)):
            log.warning(
                "The handover waits for %s to return, for as long as its --drain allows. This run "
                "has no sampler, so the work that was not sent is otherwise lost.",
                new,
            )
