"""Runs an early pull on a thread, and hands it to the program that joins.

The copy is only a store of bytes. When the program calls, its neighbors say anew which run it is to
enter, as they would for an ordinary join, and in any doubt that join runs. `life/early.py` keeps
the copy current.
"""

from __future__ import annotations

import logging
import threading
import time
from collections.abc import Callable

from swarmfill import headroom, shortage
from swarmfill.config import Config
from swarmfill.errors import JoinRefused, SwarmfillError
from swarmfill.start.actions import Start
from swarmfill.state import condition, premapping
from swarmfill.state.layout import Description, State
from swarmfill.transfer import Progress, Puller
from swarmfill.transfer.fetch.join import PATIENCE_S
from swarmfill.updates.results import Update
from swarmfill.worker.engine import Engine
from swarmfill.worker.joining.moving import Move, StandIn, obstacle_to_moving
from swarmfill.worker.joining.preparation import Prepared

log = logging.getLogger(__name__)


class EarlyPull:
    """A `preparation.Early`. `stand_in` makes a state of the group's layout, with no program."""

    def __init__(
        self, stand_in: Callable[[Description], StandIn], config: Config, prepared: Prepared
    ) -> None:
        self._make_stand_in, self._config, self._prepared = stand_in, config, prepared
        self._lock, self._is_halted = threading.Lock(), False
        self._thread: threading.Thread | None = None
        self._stand_in: StandIn | None = None
        self._engine: Engine | None = None
        self.has_begun = self.has_written = False

    @property
    def held_bytes(self) -> int:
        return self._stand_in.own_bytes if self._stand_in else 0

    def begin(self) -> None:
        with self._lock:
            if not (self._thread or self._is_halted):
                thread = threading.Thread(target=self._run, name="swarmfill-early", daemon=True)
                self._thread = thread if shortage.try_start(thread) else None

    def close(self) -> None:
        with self._lock:
            self._is_halted, engine = True, self._engine
        if engine:
            engine.sidecar.interrupt()
        self._await_thread()
        self._drop()

    def hand_over(
        self,
        state: State,
        apply: Callable[[Update], object],
        config: Config,
        start: Start,
        on_start: Callable[[Callable[[], None]], object] | None,
        on_progress: Callable[[Progress], object] | None,
    ) -> Engine | None:
        """The worker, with the verified copy in `state`. None if it has to start without that."""
        if start.members or config != self._config:
            log.info("The early pull is of no use: this worker starts otherwise than it prepared.")
            return None
        with self._lock:
            self._is_halted, engine, stand_in = True, self._engine, self._stand_in
        if not (engine and stand_in):
            return None
        if on_start:
            on_start(engine.sidecar.interrupt)
        run, latest = self._ask_neighbors(engine) or (None, None)
        if run and engine.life.run in (None, run):  # Or its pull may wait for a run that is gone.
            engine.call()
            self._await_thread()
        if engine.sidecar.was_interrupted:
            engine.sidecar.require_alive()
        if not latest or engine.closed or engine.sidecar.failed:
            return None
        if engine.life.run != run:
            log.info("The early pull is of no use: it is not of the run that the neighbors are in.")
            return None
        if obstacle := obstacle_to_moving(stand_in, state, latest):
            log.info("The early pull is of no use: %s.", obstacle)
            return None
        self.has_written = True
        try:
            engine.finish_early(Move(stand_in, state, apply), start, on_progress)
        except BaseException as error:
            condition.note_failed_join(state)
            if not isinstance(error, JoinRefused):
                raise
            log.warning("Pulling the state again: %s.", error.reason)
            return None
        self._engine = self._stand_in = None
        return engine

    def _ask_neighbors(self, engine: Engine) -> tuple[bytes, Description] | None:
        """The run that an ordinary join would enter now. The early pull goes on meanwhile."""
        give_up_at = time.monotonic() + PATIENCE_S

        def require_use() -> None:
            if engine.closed or engine.sidecar.was_interrupted or time.monotonic() > give_up_at:
                raise JoinRefused("no neighbor has described its run")

        try:
            terms = engine.credentials, self._config.neighbors
            with Puller(*terms, trains=True, on_wait=require_use) as puller:
                return puller.run_and_description()
        except Exception as error:
            if not (isinstance(error, SwarmfillError) or shortage.is_shortage(error)):
                raise
            log.info("The early pull is of no use: %s.", getattr(error, "reason", error))
            return None

    def _await_thread(self) -> None:
        if self._thread:
            self._thread.join()

    def _drop(self) -> None:
        engine, stand_in, self._engine, self._stand_in = self._engine, self._stand_in, None, None
        if engine:
            engine.close()
        if stand_in:
            self._prepared.reserve.close()
            stand_in.free()

    def _run(self) -> None:
        try:
            self._start(self._describe()).pull_early()
        except Exception as error:
            expected = isinstance(error, SwarmfillError) or shortage.is_shortage(error)
            level = logging.DEBUG if self._is_halted else logging.INFO
            reason = getattr(error, "reason", error)
            log.log(level, "The early pull has ended: %s.", reason, exc_info=not expected)
            self._drop()

    def _describe(self) -> Description:
        prepared = self._prepared
        terms = prepared.credentials, self._config.neighbors
        puller = Puller(*terms, trains=True, dialer=prepared.dialer, on_wait=self._require_wanted)
        try:
            return puller.description()
        finally:
            puller.end()

    def _start(self, description: Description) -> Engine:
        """The program may yet build a model of its own beside the copy."""
        if description.nbytes >= headroom.free_memory_bytes() / 2:
            raise JoinRefused("the state would take half of the free memory")
        with self._lock:
            self._require_wanted()
            self._prepared.reserve.stand_ins_thread = threading.current_thread()
            self._stand_in = stand_in = self._make_stand_in(description)
            self._prepared.reserve.fill(stand_in.model_bytes, premapping.Use.MODEL)
            self.has_begun = True
            self._engine = Engine(stand_in, stand_in.apply, self._config, early=self._prepared)
            return self._engine

    def _require_wanted(self) -> None:
        if self._is_halted:
            raise JoinRefused("the program has gone on")
