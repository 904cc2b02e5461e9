"""A standby follows the run until it is promoted."""

from __future__ import annotations

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.life.following import Following
from swarmfill.worker.life.joining import Joining
from swarmfill.worker.life.phases import Phase
from swarmfill.worker.life.repairing import Repairing
from swarmfill.worker.life.state import Flow, LifeState, Reload


class Waiting:
    def __init__(
        self, life: LifeState, following: Following, joining: Joining, repairing: Repairing
    ) -> None:
        self._life = life
        self._following = following
        self._joining = joining
        self._repairing = repairing

    def stand_by(self) -> Flow[None]:
        """Follows until promoted, and ends as a member. Audits keep the state verified."""
        life = self._life
        life.enter(Phase.STANDBY)
        if not life.trains:
            yield effects.Tell(events.Hold())
        while not (life.member and self._is_wanted()):
            try:
                while (life.stable or not life.trains) and not self._is_wanted():
                    yield from self._keep_vote()
                yield from self._following.until(self._is_wanted)
                yield effects.Clock("promoted")
                yield from self._joining.admit()
            except (Reload, JoinRefused) as trouble:
                yield from self._repairing.come_back(trouble, admit=False)
        life.enter(Phase.TRAINING)
        yield effects.Reseed()

    def _keep_vote(self) -> Flow[None]:
        """Becomes a member with no rank.

        A stable standby always does, so that it can vote. Any other holder does so only when the
        group has no other copy.
        """
        life = self._life

        def may_ask() -> bool:
            started = bool(life.standing and life.standing.started)
            welcome = life.stable or (started and life.is_needed)
            return welcome and not (life.member or life.verification.disputes)

        yield from self._following.until(lambda: self._is_wanted() or may_ask())
        if not self._is_wanted():
            yield effects.Tell(events.Admit(standby=True))
            yield from self._following.until(lambda: self._is_wanted() or life.member)

    def _is_wanted(self) -> bool:
        life = self._life
        if not life.trains:
            return False
        if life.wanted_size and life.standing:
            # After a hang, the unread news may say that another has filled the vacancy.
            known = life.standing, life.latest_standing or life.standing
            life.is_promoted |= all(life.wanted_size - s.members > s.shortfall_rank for s in known)
        if life.stable:  # It has a rank if a run was recovered from it.
            return life.rank is not None or (life.is_promoted and not life.verification.disputes)
        return life.member or (
            (life.is_promoted or life.is_needed) and not life.verification.disputes
        )
