"""Carries out the keeper's actions, on whichever thread has had the event."""

from __future__ import annotations

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from swarmfill.checkpoint import history
from swarmfill.checkpoint.draft import target_of
from swarmfill.checkpoint.locations import Location
from swarmfill.checkpoint.retention import Placed
from swarmfill.data.sampler import Sampler
from swarmfill.errors import StorageFailed
from swarmfill.worker import exits
from swarmfill.worker.keeping import actions
from swarmfill.worker.keeping.actions import Marks, Until
from swarmfill.worker.keeping.arrays import Arrays
from swarmfill.worker.keeping.rules import Steps, carry_out
from swarmfill.worker.keeping.watch import Watch
from swarmfill.worker.notice import Notice
from swarmfill.worker.saving import backup, rescue
from swarmfill.worker.sidecar.launcher import Launcher

log = logging.getLogger(__name__)

T = TypeVar("T")

LAST_SAVE_S = 60.0
"""For so long after its first failure, a worker's last save is tried again."""
_SAVE_AGAIN_S = 2.0
_HELD_UP = "A notice of preemption has come, and this worker's checkpoint is held up"


class Driver:
    def __init__(self, arrays: Arrays, sidecar: Launcher, notice: Notice) -> None:
        self._arrays, self._keeper, self._saver = arrays, arrays.keeper, arrays.saver
        self._sidecar, self._notice = sidecar, notice
        self.samplers: Callable[[], Iterable[Sampler]] = tuple
        """Returns the samplers that assign this worker's batches."""
        self._filing = threading.Lock()
        """Held through each event that may write or delete a file that stays until it is safe.

        A write waits for the next published step, so no event within a step may take it.
        """
        self._leaving = threading.Lock()
        self._files: dict[Until, list[Path]] = {Until.SAFE: [], Until.REPAIRED: []}
        self.watch = Watch(notice, self._keeper, self._on_overdue)

    def run(self, steps: Steps[T], is_stopping: bool = False) -> T:
        """A worker that `is_stopping` has an error to raise already, so it only logs another."""
        return carry_out(steps, self._attempt if is_stopping else self._perform)

    def _attempt(self, action: actions.Action) -> object:
        try:
            return self._perform(action)
        except Exception as error:
            log.error("This worker could not keep its state as it stopped: %r", error)
            return actions.Others() if isinstance(action, actions.Leave) else None

    # The events that need the lock.

    @property
    def is_due(self) -> bool:
        return self._keeper.is_due(time.monotonic(), self._faces_suspect)

    def review(self) -> None:
        with self._filing:
            self.run(self._keeper.review(time.monotonic, self._faces_suspect))

    def save(self, path: Location, stalled: bool, keeps_up: bool, is_last: bool) -> Placed:
        """Saves a checkpoint of the program's. After a notice, any such save may be the last."""
        heard, give_up_at = self._notice, math.inf
        while True:
            notices = heard.count
            # A copy would take the disk's time from a last save.
            keeps_up &= not (is_pressed := is_last or notices > heard.answered)
            try:
                with self.watch.waiting(_HELD_UP) as note_piece:
                    if isinstance(path, Path) and backup.shares_first_disk(path):  # It may block.
                        self.watch.overlook()  # A rescue file would only make that disk slower.
                    placed = self._saver.save_checkpoint(
                        path, stalled, keeps_up, note_piece, is_pressed
                    )
            except Exception as error:
                self._keeper.save_failed()
                self._saver.note_deleted(path)  # An earlier save of this step may be gone too.
                is_last |= heard.count > heard.answered
                if not (is_last and isinstance(error, StorageFailed | OSError)):
                    raise
                if give_up_at == math.inf:
                    self._on_failed_last_save(path)
                    give_up_at = time.monotonic() + LAST_SAVE_S
                    log.warning("This worker tries to save for %.0f s more. %s", LAST_SAVE_S, error)
                if time.monotonic() >= give_up_at:
                    raise
                time.sleep(_SAVE_AGAIN_S)
            else:
                self._note_saved(notices)
                return placed

    def is_stored(self, path: Location) -> bool:
        notices = self._notice.count
        with self.watch.waiting(_HELD_UP) as note_piece:
            is_stored = self._saver.is_stored(path, note_piece)
        if is_stored:
            self._note_saved(notices)
        return is_stored

    def _note_saved(self, notices: int) -> None:
        self._notice.answer(notices)
        with self._filing:
            self.run(self._keeper.saved(answers_notices=notices == self._notice.count))

    def leave(self) -> None:
        with self._filing:
            self.run(self._keeper.leaves(exits.is_undecided()), is_stopping=True)

    def close(self) -> None:
        is_noticed = self._notice.count > self._notice.answered
        with self._filing:
            self.samplers = tuple
            self.watch.close()
            self.run(self._keeper.closes(is_noticed, exits.is_undecided()), is_stopping=True)
            for path in self._files[Until.SAFE]:
                log.warning("This worker's rescue file stays: %s.", path)

    def _on_overdue(self, reason: str) -> None:
        with self._filing:
            self.run(self._keeper.is_held_up(reason))

    def _on_failed_last_save(self, path: Location) -> None:
        with self._filing:
            self.run(self._keeper.last_save_failed())
        if self._saver.is_unsaved and isinstance(path, Path):
            with contextlib.suppress(OSError):
                history.allow_one_more(target_of(path))

    def _faces_suspect(self) -> bool:
        return any(each.faces_suspect() for each in self.samplers())

    # The actions.

    def _perform(self, action: actions.Action) -> Any:
        arrays = self._arrays
        match action:
            case actions.SetAside():
                arrays.set_aside()
            case actions.PutBack(step=step):
                return arrays.put_back(step)
            case actions.Drop():
                arrays.drop_backup()
            case actions.Reopen(step=step):
                self._saver.publish(step, arrays.state.capture())
            case actions.Write(marks=Marks.NONE):
                return self._write_whole(action)
            case actions.Write():
                return self._write_marked(action)
            case actions.Delete(until=until, on_good_exit=on_good_exit):
                self._delete(until, on_good_exit)
            case actions.Leave(step=step):
                with self._leaving:  # A second caller would not wait for the answer.
                    has_member, are_behind = self._sidecar.leave(), self._sidecar.leave_ahead(step)
                    return actions.Others(has_member, are_behind, self._sidecar.leaves_idlers)
            case actions.IsSaved():
                return not self._saver.is_unsaved
            case actions.IsSound():
                return arrays.is_sound()
            case actions.DamagedStep(counts_edits=counts_edits):
                remains = arrays.sealing.remains(counts_edits) if arrays.sealing else None
                return remains.step if remains else None
        return None

    def _write_whole(self, write: actions.Write) -> bool:
        if not (path := rescue.write(self._saver, write.reason, write.series)):
            return False
        if write.until is Until.GOOD_EXIT:
            rescue.leave_to_the_status(path)
            rescue.thin_out_before(path, write.series)
            return True
        if write.until is Until.SAFE:
            # There is a second only if the state has gone bad, or the first one's disk is full.
            files, new = self._files[Until.SAFE], path
            path = next((old for old in files if rescue.replace(old, new)), new)
            self._saver.note_moved(new, path)
            files += [] if path in files else [path]
        if write.thins:
            rescue.thin_out(path, write.series)
        log.warning(
            "%s, so its state is saved in %s. `restore` can load that file.", write.reason, path
        )
        return True

    def _write_marked(self, write: actions.Write) -> bool:
        sealing = self._arrays.sealing
        if write.marks is Marks.DAMAGED and sealing and (remains := sealing.remains(altered=True)):
            step, capture, damaged = remains
        else:
            step, capture = write.step, self._arrays.state.capture()
            damaged = {tensor.name: step for tensor in capture.describe().tensors}.copy
        path = rescue.write_damaged(self._saver, step, capture, damaged, write.reason, write.series)
        if not path:
            return False
        rescue.thin_out(path, write.series)
        log.warning("%s, so that is saved in %s. %s", write.reason, path, write.remedy)
        if write.until is Until.REPAIRED:
            self._delete(Until.REPAIRED)
            self._files[Until.REPAIRED].append(path)
        return True

    def _delete(self, until: Until, on_good_exit: bool = False) -> None:
        files = self._files[until]
        while files:
            if on_good_exit:
                rescue.leave_to_the_status(files.pop())
            else:
                self._saver.note_deleted(path := files.pop())
                rescue.remove(path)
