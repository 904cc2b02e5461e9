"""Whether anybody trains. Under DiLoCo, the group's steps go on although every trainer hangs."""

from __future__ import annotations

import logging
import statistics
from collections.abc import Collection, Mapping
from typing import Protocol

from swarmfill.group.node.stalls import overdue_s
from swarmfill.worker.sidecar.pipe import Trainers

log = logging.getLogger(__name__)

_ALL_HUNG = "every trainer hangs or pauses, and none calls `commit`"
_ALL_HELD = "every trainer at work is held back. If its rate is right, add a worker with that rate"
_ALL_REST = "no trainer has a batch. The data that is left is another lab's, or cannot be read"
_ALL_SPOILED = "no trainer's gradient is finite"


class Timing(Protocol):
    """What a member says of its trainer in each of the group's steps."""

    @property
    def step_s(self) -> float: ...

    @property
    def hung(self) -> bool: ...

    @property
    def rests(self) -> bool: ...

    @property
    def spoiled(self) -> bool: ...

    @property
    def pending(self) -> bool: ...


class Progress:
    """For `status` and the metrics. It is not replicated, and is given the time."""

    def __init__(self) -> None:
        self._trained_step: int | None = None
        self._step_s = 0.0
        self._hung_since: float | None = None
        self._stalled = ""
        self._spoiled = set[str]()
        """Those whose training was not finite, and who have had nothing to send since."""

    def heard(
        self,
        now: float,
        step: int,
        trained: bool,
        timings: Mapping[str, Timing],
        held: Collection[str] = (),
    ) -> Trainers:
        """Notes a step, which has `trained` if it applied any offer, and returns the status."""
        if trained or self._trained_step is None:
            self._trained_step = step
        if known := [each.step_s for each in timings.values() if each.step_s]:
            self._step_s = statistics.median_low(known)
        spoiled = (name for name, x in timings.items() if x.spoiled or name in self._spoiled)
        self._spoiled = {name for name in spoiled if not (trained or timings[name].pending)}
        if not (cause := "" if trained or not timings else self._cause(timings, held)):
            if self._stalled:
                log.info("Training goes on.")
            self._hung_since, self._stalled = None, ""
        elif self._hung_since is None:
            self._hung_since = now
        elif now - self._hung_since > overdue_s(self._step_s) and not self._stalled:
            self._stalled = cause
            log.warning("Training has stopped: %s.", self._stalled)
        overdue = tuple(name for name, each in timings.items() if each.hung)
        return Trainers(overdue, self._trained_step, self._stalled, tuple(held))

    def _cause(self, timings: Mapping[str, Timing], held: Collection[str]) -> str:
        """Why no trainer's work can count. Empty if one's can."""
        left = {name for name, each in timings.items() if not each.hung}
        resting = {name for name, each in timings.items() if each.rests}
        causes = (_ALL_HUNG, ()), (_ALL_HELD, held), (_ALL_SPOILED, self._spoiled)
        for cause, names in (*causes, (_ALL_REST, resting)):
            if not (left := left.difference(names)):
                return cause
        return ""
