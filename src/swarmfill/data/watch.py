"""Tells the operator how a mixture stands."""

from __future__ import annotations

import logging
import math

from swarmfill.data.sampler import Sampler
from swarmfill.ops.report import SourceShare

log = logging.getLogger(__name__)

_EVERY_S, _REPORTERS = 1.0, 3
_NOTABLE_S = 30.0
"""A source that has had no reader for so long is named in the log."""


class SourceWatch:
    """One trainer's. All would say the same, so only the lowest ranks report."""

    def __init__(self) -> None:
        self._read_at, self._shares = -math.inf, tuple[SourceShare, ...]()
        self._unread_since: dict[str, float] = {}

    def read(self, now: float, sampler: Sampler, rank: int) -> tuple[SourceShare, ...]:
        if rank >= _REPORTERS:
            return ()
        if now - self._read_at >= _EVERY_S:
            self._read_at, self._shares = now, tuple(sampler.progress().values())
            self._name_unread(now)
        return self._shares

    def _name_unread(self, now: float) -> None:
        unread = [each for each in self._shares if each.workers == 0 and each.is_open]
        self._unread_since = {each.name: self._unread_since.get(each.name, now) for each in unread}
        for each in unread:
            if now - self._unread_since[each.name] > _NOTABLE_S:
                self._unread_since[each.name] = math.inf
                log.warning(
                    "No worker of %s is here to read the source %r, or none of them is sound. The "
                    "others train on. At the end, the run waits for a lab that is absent, and "
                    "leaves the samples of one that is not sound as `sampler.owed`. Start a sound "
                    "worker there, or drop the source at a handover.",
                    *(" or ".join(each.labs), each.name),
                )
