"""A worker's part in a handover: it saves its copy, and its next process goes on from that.

The folder holds an ordinary checkpoint and a note in JSON. Those two are all that one release has
to understand of another. See journal/handover.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import logging
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar, cast

from msgspec.structs import replace

from swarmfill.checkpoint import ancestry
from swarmfill.config import Config
from swarmfill.errors import ConfigError, LayoutMismatch, SwarmfillError
from swarmfill.group.events import Standing
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import Listener
from swarmfill.ops.election import Election
from swarmfill.ops.handover import Note, folder_of, read_note, successors, write_note
from swarmfill.worker.saving import rescue
from swarmfill.worker.saving.saver import Saver

log = logging.getLogger(__name__)

T = TypeVar("T")

_SAVE_AGAIN_S = 5.0
_NOT_SAVED = (
    "The run has ended for a handover, and this worker cannot save its state: %s. It tries again "
    "until it can. Meanwhile `swarmfill pull` can take its copy."
)
_resuming: dict[Path, Note] = {}
"""By folder. The calls that `resume` makes must not resume again."""


def save(
    config: Config, name: str, saver: Saver, standing: Standing, alive: Callable[[], None]
) -> None:
    """Every worker is about to exit, so this one stays for as long as its copy is not on disk."""
    handover, folder = standing.handover, folder_of(config, name)
    assert handover
    if folder is None:
        if name in handover.founders:
            rescue.write(saver, "This worker is to found the next run, but has no handover_folder")
        return
    terms = handover.founders[0], handover.addresses, handover.size, handover.wait_s
    run = standing.run.hex()
    note = Note(
        f"{run[:8]}-step-{standing.step}.safetensors",
        run,
        standing.step,
        *terms,
        standing.reduction,
        standing.rank is not None,
        length=standing.length,
        prefer=dict(handover.prefer),
        votes=standing.rank is not None and (handover.size % 2 == 1 or name != terms[0]),
    )
    while True:
        try:
            folder.mkdir(parents=True, exist_ok=True)
            write_note(folder, note)  # First, so that a worker that is killed now still joins.
            if (path := cast(Path, saver.save(folder / note.file))).name != note.file:
                write_note(folder, replace(note, file=path.name))
            break
        except (OSError, SwarmfillError) as error:
            log.error(_NOT_SAVED, error)
            time.sleep(_SAVE_AGAIN_S)
            alive()
    for earlier in {*folder.glob("????????-step-*.safetensors")} - {path}:
        with contextlib.suppress(OSError):
            earlier.unlink()


class Ways(NamedTuple):
    """How a program's state is restored, and how it enters a run."""

    restore: Callable[[Path, Note], object]
    found: Callable[[Config, Note], Any] | None
    """None for a holder."""
    join: Callable[[Config], Any]
    standby: Callable[[Config], Any] | None = None
    """Given only if the program has asked for a standby."""
    founds_at: int | None = None
    """The step, if the program has asked to found a run."""
    listen: Callable[[Config], contextlib.AbstractContextManager[Listener]] | None = None
    """Opens a founder's port for the votes."""


def resume(config: Config, ways: Ways) -> Any:
    """The worker or the standby of the run after a handover. None if none is pending."""
    if config.handover_folder is None:
        return None
    credentials = Credentials.load(config.credentials)
    folder = folder_of(config, credentials.name)
    assert folder
    if folder in _resuming or not (note := read_note(folder)):
        return None
    if (step := ways.founds_at) is not None and step > note.step:
        write_note(folder, replace(note, pending=False))  # The program has a later state.
        return None
    if not note.pending:
        if step is None or step == note.step or ancestry.ancestor_at(step):
            return None
        note = replace(note, founder="")  # Its script would begin the run all over again.
    log.warning(
        "Going on from the handover at step %d. To start otherwise, delete %s.", note.step, folder
    )
    _resuming[folder] = note
    try:
        addresses = [*dict.fromkeys((*note.addresses, *config.neighbors))]
        election = Election(folder, note, addresses, credentials)
        if (
            ways.found
            and note.founder == credentials.name
            and not _run(successors(addresses, credentials, note, live=False))
            and (entered := _found(config, folder, note, ways, election))
        ):
            return _Promoted(entered) if ways.standby else entered
        reuses = (
            restore_if_possible(folder / note.file, lambda path: ways.restore(path, note))
            or config.reuse_state
        )
        members = _run(election.await_run(config.founder_wait_s))
        config = dataclasses.replace(config, neighbors=members, reuse_state=reuses)
        entered = (ways.standby if ways.standby and not note.trained else ways.join)(config)
        with contextlib.suppress(OSError):  # Its next start then restores an old step in vain.
            write_note(folder, replace(election.note, pending=False))
        return _Promoted(entered) if ways.standby and note.trained else entered
    finally:
        del _resuming[folder]


def founding_wait_s(config: Config, name: str) -> float | None:
    """How long a run that is founded now waits for latecomers. None if it waits for all."""
    folder = folder_of(config, name)
    return _resuming[folder].wait_s if folder in _resuming else None


def _found(config: Config, folder: Path, note: Note, ways: Ways, election: Election) -> Any:
    """None if another founder has replaced this one.

    The note is used up first, so that no restart of this worker can start a second history.
    """
    assert ways.found and ways.listen
    ways.restore(folder / note.file, note)
    if election.votes_missing:
        with ways.listen(config) as listening:
            if not _run(election.stand(listening, config.founder_wait_s)):
                return None
    write_note(folder, replace(note, pending=False, voted_for=note.voted_for or note.founder))
    try:
        return ways.found(config, note)
    except ConfigError:  # Nothing was started.
        write_note(folder, note)
        raise


def restore_if_possible(path: Path, restore: Callable[[Path], object]) -> bool:
    try:
        restore(path)
    except (ConfigError, LayoutMismatch) as error:
        log.warning("%s This worker pulls the whole state instead.", error)
        return False
    return True


def _run(coroutine: Coroutine[Any, Any, T]) -> T:
    """The caller's own thread may be running an event loop. Ctrl-C there cancels the coroutine."""
    interrupted: Future[None] = Future()

    async def main() -> T:
        task = asyncio.create_task(coroutine)
        asyncio.wrap_future(interrupted).add_done_callback(lambda _: task.cancel())
        return await task

    with ThreadPoolExecutor(1) as thread:
        outcome = thread.submit(asyncio.run, main())
        try:
            return outcome.result()
        finally:
            if not outcome.done():
                interrupted.set_result(None)


class _Promoted:
    """For a program that starts as a standby, and had been promoted before the handover."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._then: list[Callable[[], object]] = []

    def promote(self, then: Callable[[], object] | None = None) -> None:
        self._then += filter(None, [then])

    def wait(self) -> Any:
        while self._then:
            self._then.pop(0)()
        return self._worker

    def __getattr__(self, name: str) -> Any:
        return getattr(self._worker, name)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._worker.__exit__(*exception)
