"""The order in which the leader's learners would fill vacancies."""

from __future__ import annotations

import bisect
import functools

from swarmfill.group.context import Context
from swarmfill.group.failure_detector import Peer

_Place = tuple[bool, float]


class VacancyOrder:
    """It is for one poll, in which each learner is told its turn. A crowd is sorted only once."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._places: dict[int, list[_Place]] = {}

    def turn(self, learner: Peer) -> int:
        """Learners that have caught up come first, and then the longest known.

        Stable standbys come after those that have, since those are often not meant to train.
        """
        context, wanted_size = self._context, learner.gossip.wanted_size
        if context.is_member(learner):
            return 0 if learner.name in context.view.ranked else self.ready(wanted_size)
        return bisect.bisect_left(self._rivals(wanted_size), _place(learner))

    def ready(self, wanted_size: int) -> int:
        """How many of the rivals have caught up."""
        return bisect.bisect_left(self._rivals(wanted_size), (True,))

    @functools.cached_property
    def _learners(self) -> list[Peer]:
        return self._context.learners()

    def _rivals(self, wanted_size: int) -> list[_Place]:
        """The learners that would fill any vacancy which a standby with this setting sees."""
        if wanted_size not in self._places:
            rivals = (each for each in self._learners if each.gossip.wanted_size >= wanted_size)
            self._places[wanted_size] = sorted(map(_place, rivals))
        return self._places[wanted_size]


def _place(learner: Peer) -> _Place:
    return not learner.gossip.ready, learner.met_at
