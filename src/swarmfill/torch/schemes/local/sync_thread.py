"""The thread that takes part in the group's steps while the trainer computes.

It never touches the model, so it answers the group on time whatever the trainer is doing.
"""

from __future__ import annotations

import contextlib
import logging
import math
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator

import torch

from swarmfill import shortage
from swarmfill.errors import WorkerClosed
from swarmfill.net import forks
from swarmfill.outer.recipe import Recipe
from swarmfill.outer.screening import History
from swarmfill.torch.device import devices
from swarmfill.torch.member import GaveUp
from swarmfill.worker import api, notice

log = logging.getLogger(__name__)

HUNG_S = 600.0
"""After so long in one step, and a whole round missed, a trainer gives up its place."""
_PARALLEL_ELEMENTS = 1 << 17
"""PyTorch does not share out an operation on 32,768 or fewer."""


def _start_helpers() -> None:
    """Has OpenMP start this thread's helpers now, and not in the first large operation of a sync.

    It ends the process if it cannot start one, and a sync comes to all members at once.
    """
    torch.empty(_PARALLEL_ELEMENTS, dtype=torch.uint8, device="cpu").fill_(1)


class SyncThread(ABC):
    """Commits for the trainer. `settle` runs after each step, and completes any reload."""

    def __init__(self, core: api.Worker, settle: Callable[[], None]) -> None:
        self._core, self._settle = core, settle
        self._owner = forks.Owner("worker")
        self._changed = threading.Condition()
        self._history = History(core.step)
        self.recipe: Recipe | None = None
        """This worker's, unless it has declared that it differs."""
        self.share = self._share()
        """The rank and the group's size."""
        self._waiting = self._reloading = self._leaving = self._closed = self._raised = False
        self._is_held = self._is_committing = self._is_asked = False
        self._steps = 0
        """How many it has finished. The next may begin before a waiting trainer has looked."""
        self._reverted = False
        """A repair has failed and the old state is back. No load begins until the trainer rests."""
        self._went_on = False
        """The trainer has left `resting` in the middle of a repair."""
        self._gave_up = False
        """Its last wait ended on a notice, so the worker leaves without another."""
        self._mismatches = core.controls.mismatches
        """As of before the present step."""
        self._failure: BaseException | None = None
        self._last_note = b""
        self._devices: Collection[devices.Device] = ()
        self._has_helpers = threading.Event()
        self._thread = threading.Thread(target=self._run, name="swarmfill-sync", daemon=True)

    # The training thread.

    def start(self, used: Collection[devices.Device]) -> None:
        """On the devices that hold the state, the thread does not queue behind the training."""
        self._devices = used
        devices.finish(used)
        self._core.controls.on_revert(self._after_revert)
        shortage.start(self._thread)
        self._has_helpers.wait()

    def close(self) -> None:
        if not self._owner.is_here:
            return
        try:
            with self._changed:
                self._leaving = True
                self._changed.notify_all()
                if not self._closed:
                    self._flush()
        finally:
            with self._changed:
                self._closed = True
                self._changed.notify_all()
            self._core.interrupt()
            self._thread.join()

    def say_last(self, note: bytes) -> None:
        """Has the thread commit this note and end, once the syncs that are due have been made."""
        with self._changed:
            self._leaving = True
            self._changed.notify_all()
            self._flush()
            self._last_note, self._closed = note, True
            self._changed.notify_all()
        self._thread.join()

    def tell_step(self, norm: float, rate: float, conforms: bool) -> None:
        self._history.stepped(norm, rate, conforms)

    def require_running(self) -> None:
        """Raises whatever has ended the thread."""
        self._owner.require()
        if self._failure:
            self._raised = True
            raise self._failure

    @contextlib.contextmanager
    def resting(self) -> Iterator[None]:
        """The trainer leaves the model alone meanwhile, so a reload may begin, and end or fail."""
        self._owner.require()
        with self._changed:
            self._waiting = True
            self._changed.notify_all()
        try:
            yield
        finally:
            with self._changed:
                self._changed.wait_for(lambda: self._failure or not self._is_loading)
                self._waiting, self._went_on = False, self._reloading

    @contextlib.contextmanager
    def held(self) -> Iterator[None]:
        """Keeps the thread between two steps of the group, so that the trainer may use the core."""
        try:
            with self._changed:
                self._is_held = True
                self._wait(lambda: not self._is_committing)
            yield
        finally:
            with self._changed:
                self._is_held = False
                self._changed.notify_all()

    def take_step(self) -> None:
        """Has the thread take a step of the group now, and waits for that."""
        with self._changed:
            self._is_asked, wanted = True, self._steps + self._is_committing + 1
            self._wait(lambda: self._steps >= wanted)

    def await_repair(self) -> None:
        """Before a commit, since nothing may be prepared for a state that has been given up."""
        with self._changed:
            if self._went_on:
                self._wait(lambda: True)
                self._went_on = False

    @property
    def _is_loading(self) -> bool:
        return self._reloading and not self._reverted

    def _wait(self, free: Callable[[], object]) -> None:
        """Waits, with the lock, until `free()`. A reload can begin only while the trainer waits."""
        self._waiting, self._gave_up = True, False
        self._changed.notify_all()
        since, controls = time.monotonic(), self._core.controls
        try:
            while not self._changed.wait_for(
                lambda: self._failure or (not self._reloading and free()), notice.LOOK_EVERY_S
            ):
                gives_up = controls.is_overdue if self._reverted else controls.gives_up
                if not self._is_loading and gives_up(since):
                    self._gave_up = True
                    raise GaveUp
        finally:
            self._waiting = False
        self.require_running()

    def _flush(self) -> None:  # noqa: B027
        """Waits, with the lock, for what must be done before the worker leaves."""

    # Its own thread.

    def before_reload(self) -> None:
        """A load writes the model's buffers and frozen weights, so the trainer has to wait."""
        with self._changed:
            self._reloading, self._reverted = True, False
            self._changed.wait_for(lambda: self._waiting or self._leaving)
            if self._leaving:
                raise WorkerClosed("This worker has left the group.")
            self._forget(is_sound=self._core.controls.mismatches == self._mismatches)

    def _after_revert(self) -> None:
        with self._changed:
            self._reverted = True
            self._changed.notify_all()

    def _run(self) -> None:
        try:
            with self._core, devices.aside(self._devices):
                _start_helpers()
                self._has_helpers.set()
                while self._await_turn():
                    self._commit()
                    self._mismatches = self._core.controls.mismatches
                    self._settle()
                    if self._reloading:
                        devices.finish(self._devices)
                    with self._changed:
                        self.share, self._reverted = self._share(), False
                        self._is_committing, self._steps = False, self._steps + 1
                        if self._is_held or self._waiting:
                            self._changed.notify_all()
                        if self._reloading:
                            self._reloading = False
                            self._reloaded()
                            self._changed.notify_all()
                if self._last_note and self._core.size == 1:  # Those syncs may have admitted one.
                    self._core.commit(None, note=self._last_note)
        except BaseException as error:
            with self._changed:
                self._failure = error
                self._changed.notify_all()
            self._has_helpers.set()

    def _await_turn(self) -> bool:
        """Waits until it is time to commit. Returns False once the worker has left."""
        with self._changed:
            while not self._closed:
                if self._is_held:
                    self._changed.wait()
                elif self._is_asked:
                    break
                elif self._absent_s(now := time.monotonic()) > HUNG_S:
                    log.warning("The trainer has hung for %.0f s, and gives up its place.", HUNG_S)
                    self._changed.wait()
                elif (wait_s := self._send_at(now) - now) > 0:
                    self._changed.wait(None if wait_s == math.inf else wait_s)
                else:
                    break
            self._is_committing, self._is_asked = not self._closed, False
            return not self._closed

    def _share(self) -> tuple[int, int]:
        """Until it has a rank, a worker takes the one that it is most likely to get."""
        core = self._core
        return (core.rank, core.size) if core.ranked else (core.size, core.size + 1)

    @abstractmethod
    def _absent_s(self, now: float) -> float:
        """How long the trainer has been on one step, once it has missed a whole round."""

    @abstractmethod
    def _send_at(self, now: float) -> float:
        """When to `_commit`, unless the trainer says something before."""

    @abstractmethod
    def _commit(self) -> None:
        """Takes part in one step of the group. Unlike the others, it runs without the lock."""

    @abstractmethod
    def _forget(self, is_sound: bool) -> None:
        """The state is about to be replaced, so nothing that the trainer has prepared fits it.

        It `is_sound` unless the group has found it wrong. Work on a wrong one is not worth keeping.
        """

    @abstractmethod
    def _reloaded(self) -> None: ...
