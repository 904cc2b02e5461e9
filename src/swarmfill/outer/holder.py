"""A holder: a standby of a streaming run that has no model, and so can never be promoted."""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import logging
import threading
import time
from collections.abc import Callable
from typing import Self, TypeVar

from swarmfill import checkpoint, headroom
from swarmfill.checkpoint.locations import Location
from swarmfill.config import Config
from swarmfill.errors import ConfigError, LayoutMismatch, NoRunFound, SwarmfillError, WorkerClosed
from swarmfill.net.credentials import Credentials
from swarmfill.net.roles import Role
from swarmfill.outer.held_state import HeldState
from swarmfill.outer.progress import Progress
from swarmfill.outer.save_times import Rest
from swarmfill.start import calls, notes, rules
from swarmfill.start.actions import Start
from swarmfill.start.runner import Means
from swarmfill.state.layout import Capture, Description
from swarmfill.transfer import Puller
from swarmfill.transfer.serve.pool import STOCKING_BUDGET
from swarmfill.updates.results import JoinReport, Update
from swarmfill.worker.engine import Engine
from swarmfill.worker.joining.preparation import own_port

log = logging.getLogger(__name__)

T = TypeVar("T")

_REPAIR_LOOK_S, _STEP_LOOK_S = 1.0, 0.02
_UPDATE_S = 30.0
"""How long a holder that is catching up waits for any one update to be applied."""
_LEAST_STOCK_BYTES = 256 << 20


class Holder:
    """Pulls the state, and then follows the run on a thread of its own until it is closed."""

    def __init__(
        self,
        config: Config,
        on_handover: Callable[[Holder], object] = bool,
        saves_to: Location | None = None,
    ) -> None:
        """`on_handover` runs on that thread, and may `save` the step at which the run has ended."""
        self._progress, self._on_handover = Progress(), on_handover
        self._failure: BaseException | None = None
        self._is_done = False
        credentials = Credentials.load(config.credentials)
        if observes := credentials.role is Role.OBSERVER:
            config = dataclasses.replace(config, stable=False, handover_folder=None)
        self.has_folder = bool(notes.folder_of(config, credentials.name))
        """It saves its copy there in a handover, before `on_handover` runs."""
        copies: list[Location] = []
        means = Means(None if observes else own_port, saves_to, lambda path, _: copies.append(path))
        calls.enter(config, calls.Ways(means, functools.partial(self._enter, copies)))
        self._thread = threading.Thread(target=self._follow, name="swarmfill-holder", daemon=True)
        self._thread.start()
        # Only a standby's save lets updates pass, and `hold` saves at once.
        while self._thread.is_alive() and not self._engine.life.standing_by:
            self._thread.join(_STEP_LOOK_S)

    def _enter(self, copies: list[Location], config: Config, start: Start) -> None:
        description = _describe(config, start)
        config = _with_stock(config, description.nbytes)
        self.state, reuses = HeldState(description), False
        for path in copies:
            try:
                checkpoint.restore(self.state, path)
                reuses = True
            except (ConfigError, LayoutMismatch) as error:
                log.warning(rules.PULLS_INSTEAD, error)
        # With a wanted size, other standbys would leave a vacancy to this one.
        config = dataclasses.replace(config, wanted_size=None, reuse_state=reuses)
        self._engine = engine = Engine(self.state, self._apply, config, start=start)
        engine.life.trains = False
        engine.run(engine.life.join(standby=True))
        engine.finish_join()

    @property
    def step(self) -> int:
        """The group's."""
        return self._engine.life.step

    @property
    def report(self) -> JoinReport:
        assert self._engine.report
        return self._engine.report

    def wait(self, seconds: float) -> None:
        """Waits so long, but raises at once whatever has ended the holder."""
        self._engine.notice.listen()
        self._thread.join(seconds)
        if self._engine.closed:  # Its thread is about to say why.
            self._thread.join()
        if self._failure:
            raise self._failure

    def note_leaving(self) -> None:
        """Leaves its name to a successor. Safe in a signal's handler."""
        self._engine.notice.announce(is_final=True)

    def save(self, path: Location, is_last: bool = False) -> Location:
        """Writes a checkpoint of one step. Unless it is the last, the holder goes on applying."""
        try:
            return self._engine.save(path, is_last)
        except WorkerClosed:
            self.wait(0)
            raise

    def is_stored(self, path: Location) -> bool:
        """Whether the checkpoint there is whole, and a save would add nothing to it."""
        try:
            return self._engine.is_stored(path)
        except WorkerClosed:
            self.wait(0)
            raise

    @property
    def rest(self) -> Rest:
        """Trainers that have died stay in the view of a group that has lost its majority."""
        life = self._engine.life
        has_no_rank = (standing := life.standing) and not standing.has_trainers
        is_alone = has_no_rank or (life.stalled and not self.has_trainers)
        return Rest(self._is_done, life.step if is_alone else None)

    @property
    def has_trainers(self) -> bool:
        copies = self._engine.sidecar.copies()
        return bool(copies and copies.trainers)

    def catch_up(self) -> None:
        """Returns once it has applied all that it had received."""
        life, copies = self._engine.life, self._engine.sidecar.copies()
        step, give_up_at = -1, 0.0
        while copies and life.step < copies.step and life.is_verified:
            if step != life.step:
                step, give_up_at = life.step, time.monotonic() + _UPDATE_S
            elif time.monotonic() > give_up_at:
                break
            self.wait(_STEP_LOOK_S)
        if copies and life.step < copies.step:
            log.warning("The group is at step %d, and this copy at %d.", copies.step, life.step)

    def read(self, reader: Callable[[Capture], T]) -> T:
        """Has `reader` copy from one verified step. It waits for any repair that is needed."""
        while True:
            repairs = self._engine.life.pulls
            try:
                return self._engine.read(reader)
            except SwarmfillError:
                life = self._engine.life
                if life.is_verified and life.pulls == repairs and not self.state.seals.damaged:
                    self.wait(0)
                    raise
            self.wait(_REPAIR_LOOK_S)

    def close(self) -> None:
        self._engine.parting.note_ending()
        self._engine.sidecar.interrupt()
        self._thread.join()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _follow(self) -> None:
        self._engine.on_handover = lambda: self._on_handover(self)
        try:
            self._engine.run(self._engine.life.stand_by())
        except BaseException as error:  # `wait` raises it on the caller's thread.
            self._failure = error

    def _apply(self, update: Update) -> None:
        outcome, held = self.state.apply(update), self.state.outer.memory.held
        trained, now = bool(outcome.contributors), time.monotonic()
        self._is_done = outcome.finished or (self._is_done and not trained)
        trainers = self._progress.heard(now, update.step, trained, outcome.headers, held)
        self._engine.sidecar.tell(trainers)


def _with_stock(config: Config, state_bytes: int) -> Config:
    """A holder is there to serve, so it keeps a large state packed if its machine has the room."""
    has_room = _LEAST_STOCK_BYTES < state_bytes < headroom.free_memory_bytes() / 4
    if config.snapshot_budget_bytes is not None or not has_room:
        return config
    return dataclasses.replace(config, snapshot_budget_bytes=round(STOCKING_BUDGET * state_bytes))


def _describe(config: Config, start: Start) -> Description:
    """Asks the group for its layout. Like a join, it waits for a run that is yet to be founded."""
    if not config.neighbors:
        raise ConfigError("Cannot follow a run: `neighbors` is empty. List a member's address.")
    credentials = Credentials.load(config.credentials)
    donors = [*(start.members or config.neighbors)]
    give_up_at = time.monotonic() + config.founder_wait_s
    while True:
        try:
            with contextlib.closing(Puller(credentials, donors)) as puller:
                return puller.description()
        except NoRunFound as refusal:
            start.on_no_run()
            if (left_s := give_up_at - time.monotonic()) <= 0:
                raise
            log.warning("Waiting %.0f s more for a founder: %s.", left_s, refusal.reason)
