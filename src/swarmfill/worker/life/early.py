"""A pull that begins before the program has a state, into a stand-in. See journal/early-pull.md.

Until the program calls, this worker stays what any joiner is during its pull: it gives no root,
offers no whole state and asks for nothing. So the group counts on it for nothing, and whatever is
out of the ordinary can simply end it, with a `JoinRefused`.
"""

from __future__ import annotations

import dataclasses
import enum
from typing import cast

from swarmfill.errors import JoinRefused
from swarmfill.group import events
from swarmfill.worker import effects
from swarmfill.worker.life.following import Following
from swarmfill.worker.life.joining import MAX_JOIN_PULLS, Joining
from swarmfill.worker.life.phases import Phase
from swarmfill.worker.life.state import Flow, LifeState, Reload

LONGEST_S = 600.0
"""How long the copy is kept for a program that does not call."""
_LOGGED_S = 4.0
"""How long a program that has called waits for the log to vouch for the copy's step."""


class _Stage(enum.Enum):
    PULL = enum.auto()
    ROLL = enum.auto()
    FOLLOW = enum.auto()


class Early:
    """`pull` may run on one thread, and `finish` on another, so nothing is kept in a frame."""

    def __init__(self, life: LifeState, following: Following, joining: Joining) -> None:
        self._life, self._following, self._joining = life, following, joining
        self._stage, self._ends_at, self._tries = _Stage.PULL, 0.0, 0
        self._trouble: Reload | None = None
        self._checked: effects.Checked | None = None
        """What has vouched for the copy at its present step."""

    def pull(self) -> Flow[None]:
        """Pulls, and then follows the run, until the life `is_called`."""
        life = self._life
        life.enter(Phase.EARLY)
        self._ends_at = (yield effects.Clock()) + LONGEST_S
        while not life.is_called:
            if (yield effects.Clock()) >= self._ends_at:
                raise JoinRefused(f"the program has not joined within {LONGEST_S:.0f} s")
            yield from self._advance()

    def finish(self) -> Flow[None]:
        """Completes the copy, and moves it into the program's state, which must have its root."""
        life = self._life
        self._require_ordinary()
        while not (checked := self._checked):
            yield from self._advance()
        root = life.check.root
        yield effects.Move()
        life.check.loaded()
        yield from life.check.seal()
        if life.check.root != root:
            raise JoinRefused("the program's state has another root than the early copy")
        life.enter(Phase.JOINING)
        # The stand-in's `apply` proves nothing of the program's.
        self._joining.moved = dataclasses.replace(checked, applied=False)

    def _advance(self) -> Flow[None]:
        life, run = self._life, self._life.run
        try:
            if self._stage is _Stage.PULL:
                yield from self._begin()
            elif self._stage is _Stage.FOLLOW:
                yield from self._follow()
            elif checked := (yield from self._joining.roll()):
                self._stage, self._checked = _Stage.FOLLOW, checked
                yield effects.Clock("checked")
                yield from life.check.seal()
                yield effects.Withhold(life.step)
        except Reload as trouble:
            if trouble.hopeless or self._tries >= MAX_JOIN_PULLS:
                raise JoinRefused(str(trouble)) from None
            self._stage, self._checked, self._trouble = _Stage.PULL, None, trouble
        if run not in (None, life.run):
            raise JoinRefused("the run has been replaced")
        self._require_ordinary()

    def _begin(self) -> Flow[None]:
        self._tries += 1
        loaded = yield from self._joining.begin_pull(self._trouble)
        if loaded.root is not None:
            raise JoinRefused("the state cannot be pulled in parts")
        self._stage = _Stage.ROLL

    def _follow(self) -> Flow[None]:
        """Moves from one step that the log has vouched for to the next.

        A step's root often comes only with the next update. That update waits for the news behind
        it, so that a program which calls need not wait for any.
        """
        life, was_checked = self._life, bool(self._checked)
        yield from self._following.take_up_to_update()
        if life.check.damage or (
            life.table.step == life.step and life.table.root != life.check.root
        ):
            raise Reload(f"the early copy differs from the group's state at step {life.step}")
        if life.table.step == life.step:
            self._checked = effects.Checked(False, logged=True)
        if self._checked and not was_checked:
            return
        if len(life.news) > bool(self._checked):
            self._checked = None
            yield from self._following.apply(cast(events.Stepped, life.news.popleft()))
            yield effects.Withhold(life.step)
        else:
            yield from self._await_news()

    def _await_news(self) -> Flow[None]:
        life, is_called = self._life, self._life.is_called
        self._require_ordinary()
        if is_called and self._checked:
            return
        left_s = _LOGGED_S if is_called else max(self._ends_at - (yield effects.Clock()), 0.0)
        life.news += (news := (yield effects.Receive(left_s)))
        if is_called and not news:
            raise Reload(f"the log has no root of step {life.step}")

    def _require_ordinary(self) -> None:
        if standing := self._life.latest_standing:
            if standing.handover:
                raise JoinRefused("the run is being handed over")
            if standing.needed and standing.started:
                raise JoinRefused("no member holds the state")
