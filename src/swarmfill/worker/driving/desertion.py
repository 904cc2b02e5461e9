"""Ends a trainer that was out of reach while the others saved a later step, and left.

They could not tell it, so to this worker they seem to have died. Only their checkpoint shows that
nobody needs its copy.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable

from swarmfill import checkpoint, shortage
from swarmfill.checkpoint.locations import Location
from swarmfill.errors import SwarmfillError, WorkerClosed
from swarmfill.group import events
from swarmfill.worker.life import Life

LOOK_S = 90.0
"""The run may have gone on with other voters. It calls those that it has evicted at least once a
minute, and the rest is for the dial."""


class Desertion:
    def __init__(self, life: Life, fail: Callable[[WorkerClosed], object]) -> None:
        self._life, self._fail = life, fail
        self._is_over = threading.Event()

    def note(self, stall: events.Stalled, place: Location | None) -> None:
        """`place` is where the program has said that it saves, or has last done so."""
        self.close()
        if stall.is_deserted and place and not (self._life.is_standby or self._life.is_joining):
            self._is_over = threading.Event()
            arguments = place, self._is_over
            shortage.start(
                threading.Thread(None, self._watch, "swarmfill-end", arguments, daemon=True)
            )

    def close(self) -> None:
        self._is_over.set()

    def _watch(self, place: Location, is_over: threading.Event) -> None:
        """On a thread, since the storage may hang. A rising checkpoint is a live run's."""
        life, seen_step, wait_s = self._life, -1, 0.0
        while not is_over.wait(wait_s):
            wait_s = LOOK_S
            with contextlib.suppress(OSError, ValueError, SwarmfillError):
                last = checkpoint.header(place)
                is_still, seen_step = last.step == seen_step, last.step
                is_later = last.run == life.run and last.step > life.step
                if is_still and is_later and not is_over.is_set():
                    error = WorkerClosed(
                        f"The others have left while this worker was out of reach at step "
                        f"{life.step}. They have saved step {last.step} in {place}."
                    )
                    self._fail(error)
                    return
