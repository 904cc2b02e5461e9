"""Steps through a life's flow, and pauses it where a notice of preemption needs the state saved."""

from __future__ import annotations

import math
import time
from collections.abc import Callable
from typing import Any, TypeVar

from swarmfill.errors import CredentialsError, JoinRefused
from swarmfill.net.credentials import Credentials
from swarmfill.worker import effects, notice
from swarmfill.worker.keeping.rules import Keeper
from swarmfill.worker.life import Flow, Life
from swarmfill.worker.sidecar.launcher import Launcher

T = TypeVar("T")

_SAVE_BEGINS_S = 30.0
"""A program that has not begun to save so long after its repair was given up is not going to."""


class Paused(Exception):
    """A notice of preemption has come, and the flow has waited long enough. It can be resumed."""


class Runner:
    def __init__(
        self,
        life: Life,
        keeper: Keeper,
        heard: notice.Notice,
        sidecar: Launcher,
        credentials: Credentials,
        perform: Callable[[effects.Effect], Any],
    ) -> None:
        self._life, self._keeper, self._notice = life, keeper, heard
        self._sidecar, self._credentials, self._perform = sidecar, credentials, perform
        self.on_revert: Callable[[], None] | None = None
        """Told when the state is whole again after a failed repair, or after any for a notice."""
        self.paused: tuple[Flow[Any], effects.Effect, float] | None = None
        self.is_giving_up = False
        """A notice has ended a repair, and the program has yet to get its turn to save."""
        self._began_at, self._repairs = 0.0, 0
        """When the present call began, and the keeper's count of repairs then."""

    def run(self, flow: Flow[T], pauses: bool) -> T:
        return self._drive(flow, None, time.monotonic() if pauses else None)

    def poll(self, flow: Flow[T]) -> T:
        """Raises `Paused` once a refused repair has been undone."""
        return self._drive(flow, None, None, polls=True)

    def resume(self, wait: bool) -> object:
        assert self.paused
        flow, effect, paused_at = self.paused
        if isinstance(effect, effects.Receive) and effect.timeout_s:  # The pause was a wait too.
            effect = effects.Receive(max(effect.timeout_s - (time.monotonic() - paused_at), 0.0))
        return self._drive(flow, effect, time.monotonic() if wait else None, at_once=not wait)

    def heed_notice(self) -> None:
        """Gives up a repair, so that the state from before it comes back and can be saved."""
        if self._keeper.may_give_up and self._notice.is_overdue(self._began_at):
            self.is_giving_up = True
            raise JoinRefused("a notice of preemption has come")

    def _drive(
        self,
        flow: Flow[T],
        effect: effects.Effect | None,
        since: float | None,
        at_once: bool = False,
        polls: bool = False,
    ) -> T:
        keeper, has_applied, was_refused = self._keeper, False, False
        self.paused, since = None, since if self._notice.listen() else None
        self._began_at, self._repairs = time.monotonic(), keeper.repairs
        try:
            effect = effect or next(flow)
            while True:
                try:
                    if isinstance(effect, effects.Apply):
                        if has_applied:
                            self._pause_replay(since)
                        has_applied = True
                    if not isinstance(effect, effects.Receive):
                        result = self._perform(effect)
                    elif (polls or at_once) and was_refused and keeper.is_savable:
                        self.is_giving_up = False
                        raise Paused  # Before any news, which could start the next try at once.
                    elif at_once or since is not None:
                        result = self._receive_or_pause(effect.timeout_s, since)
                    elif self.is_giving_up or keeper.repairs > self._repairs:
                        result = self._receive_or_yield(effect.timeout_s)
                    else:
                        result = self._perform(effect)
                except (JoinRefused, CredentialsError) as error:
                    refusal = self._as_refusal(error)
                    refusal.state_changed |= keeper.is_mixed
                    effect = flow.throw(refusal)
                except StopIteration as stray:
                    raise RuntimeError("a callback raised StopIteration") from stray
                else:
                    was_refused |= isinstance(effect, effects.Revert)
                    effect = flow.send(result)
        except StopIteration as end:
            value: T = end.value
            return value
        except Paused:
            assert effect
            self.paused = flow, effect, time.monotonic()
            raise

    def _as_refusal(self, error: JoinRefused | CredentialsError) -> JoinRefused:
        """A worker that holds a state waits for a certificate that has expired to be renewed."""
        if isinstance(error, JoinRefused):
            return error
        has_expired = time.time() > self._credentials.identity.expires_at_s
        if self._life.is_joining or self._sidecar.failed or not has_expired:
            raise error
        return JoinRefused(str(error).rstrip("."))

    def _receive_or_pause(self, timeout_s: float | None, since: float | None) -> Any:
        """Waits for news, or raises `Paused` once a notice of preemption is overdue.

        It pauses only where the state can be saved. With no `since`, it does so without waiting.
        """
        end = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            self.heed_notice()
            due = self._keeper.is_savable and (since is None or self._notice.is_overdue(since))
            if due and self.is_giving_up:  # News would only start the next pull.
                self.is_giving_up = False
                raise Paused
            left_s = max(end - time.monotonic(), 0.0)
            wait_s = 0.0 if due else min(left_s, notice.LOOK_EVERY_S)
            if (news := self._perform(effects.Receive(wait_s))) or not left_s:
                return news
            if due:
                raise Paused

    def _receive_or_yield(self, timeout_s: float | None) -> Any:
        """Waits for news in a repair that cannot pause, since another thread is the one to save.

        Once a notice has ended that repair, the next try waits for the save.
        """
        keeper = self._keeper
        if self.is_giving_up:
            self.is_giving_up, give_up_at = False, time.monotonic() + _SAVE_BEGINS_S
            while self._notice.presses(0.0) and keeper.is_savable and time.monotonic() < give_up_at:
                self._sidecar.require_alive()
                time.sleep(notice.LOOK_EVERY_S)
        end = math.inf if timeout_s is None else time.monotonic() + timeout_s
        while True:
            self.heed_notice()
            is_due = keeper.is_savable and self._notice.is_overdue(self._began_at)
            if is_due and keeper.is_current and self.on_revert:
                self.on_revert()  # The group may have stopped before it took this worker back.
            left_s = max(end - time.monotonic(), 0.0)
            news = self._perform(effects.Receive(min(left_s, notice.LOOK_EVERY_S)))
            if news or not left_s:
                return news

    def _pause_replay(self, since: float | None) -> None:
        """Checks for an overdue notice between two updates, since a lagging worker never waits."""
        self.heed_notice()
        if since is not None and self._keeper.is_savable and self._notice.is_overdue(since):
            raise Paused
