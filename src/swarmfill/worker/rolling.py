"""Carries out a life's rolling pulls, and decides when a pull cannot be one."""

from __future__ import annotations

import logging
import time
from collections.abc import Callable, Sequence

from swarmfill.config import Config
from swarmfill.net.credentials import Credentials
from swarmfill.state.layout import State
from swarmfill.state.parts import parts_of
from swarmfill.transfer import Progress
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.fetch.puller import OnPinned
from swarmfill.transfer.rolling.bundles import worth_rolling
from swarmfill.transfer.rolling.fetcher import Restart, Unrollable
from swarmfill.transfer.rolling.roller import Roller
from swarmfill.transfer.rolling.setbacks import Setbacks
from swarmfill.worker import effects
from swarmfill.worker.account import JoinAccount

log = logging.getLogger(__name__)

_REPORT_S = 0.5


class Rolling:
    def __init__(self, state: State, config: Config, account: JoinAccount) -> None:
        self._state: State | None = state
        self._config, self._account = config, account
        self.parts = 1
        """How many the last pull rolled."""
        self._setbacks = Setbacks(getattr(state, "unparted", ""))
        self._roller: Roller | None = None
        self._reported: Progress | None = None
        self._reported_at = 0.0

    @property
    def fallback(self) -> str:
        return self._setbacks.fallback

    def begin(
        self,
        credentials: Credentials,
        neighbors: Sequence[str],
        pull: effects.Pull,
        reuse: bool,
        on_pinned: OnPinned,
        take_dialer: Callable[[], Dialer | None],
    ) -> effects.Loaded | None:
        """None if the whole state has to be pulled at one step."""
        state, config, self.parts = self._state, self._config, 1
        while state and (parts := parts_of(state)):
            if (shunned := self._setbacks.begin()) is None:
                break
            own_bytes = state.capture().describe().nbytes * getattr(state, "growth", 1)
            if config.shards or not worth_rolling(own_bytes, config.snapshot_budget_bytes):
                break
            self._reported, self._reported_at = None, time.monotonic()
            self._roller = Roller(
                credentials,
                neighbors,
                state,
                parts,
                discovery=config.discovery,
                shunned=shunned,
                dialer=take_dialer(),
            )
            try:
                run, step = self._roller.begin(pull.run, pull.min_step, own_bytes, reuse, on_pinned)
            except Restart as restart:
                self._spoiled(restart)
            else:
                self.parts = len(parts.names)
                return effects.Loaded(run, step, None)
        return None

    def perform(self, effect: effects.Rolling, on_progress: Callable[[Progress], None]) -> object:
        if not (roller := self._roller):
            return effects.Spoiled("the pull has ended")
        try:
            if isinstance(effect, effects.Scope):
                return roller.advance()
            self._report(roller, roller.progress(isinstance(effect, effects.Fetch)), on_progress)
            if isinstance(effect, effects.Check) and self._landed and roller.check():
                self._account.pulled, applied = roller.result(), roller.rolled
                self._setbacks.passed()
                self.end()
                return effects.Checked(applied)
        except Restart as restart:
            return self._spoiled(restart)
        return None

    def end(self) -> None:
        roller, self._roller = self._roller, None
        if roller:
            roller.close()

    def forget(self) -> None:
        self._state = None

    @property
    def _landed(self) -> bool:
        return bool(self._reported and self._reported.verified_bytes == self._reported.total_bytes)

    def _report(
        self, roller: Roller, progress: Progress, on_progress: Callable[[Progress], None]
    ) -> None:
        """About once for each percent, and when the last bundle lands.

        Also on slow links, since a report is when the pull makes way for the updates.
        """
        before = self._reported.verified_bytes if self._reported else 0
        landed = progress.verified_bytes == progress.total_bytes
        if (
            landed != self._landed
            or abs(progress.verified_bytes - before) > progress.total_bytes / 100
            or (not landed and time.monotonic() - self._reported_at > _REPORT_S)
        ):
            self._reported, self._reported_at = progress, time.monotonic()
            if landed:
                self._account.mark("pull")
            with roller.held():
                on_progress(progress)

    def _spoiled(self, restart: Restart) -> effects.Spoiled:
        self.end()
        self._setbacks.failed(str(restart), restart.corrupt, isinstance(restart, Unrollable))
        if self.fallback:
            log.warning("The state is pulled whole, and not in parts: %s.", restart)
        return effects.Spoiled(str(restart))
