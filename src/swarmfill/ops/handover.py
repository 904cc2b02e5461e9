"""The note that a handover leaves beside each worker's copy, and the search for the next run."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import logging
import os
import shutil
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from urllib.parse import quote

import msgspec

from swarmfill.config import Config
from swarmfill.errors import ConfigError, SwarmfillError
from swarmfill.group.events import Reduction
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net.credentials import Credentials
from swarmfill.ops import wire

log = logging.getLogger(__name__)

_NOTE = "handover.json"
_PATIENCE_S = 3.0


class Note(msgspec.Struct, frozen=True):
    """Other releases read it, so a field may be added with a default, but never changed."""

    file: str
    run: str
    step: int
    founder: str
    addresses: tuple[str, ...]
    size: int
    wait_s: float
    reduction: Reduction
    trained: bool
    """This worker had a rank."""
    pending: bool = True
    """It has yet to enter the next run."""
    length: int | None = None
    prefer: dict[str, str] = {}
    votes: bool = True
    """Its vote counts. Of an even number, the first founder's does not, so no vote is tied."""
    term: int = 0
    """Each `take-over` raises it."""
    forced: bool = False
    """An operator has told this worker to found without a majority."""
    voted_for: str = ""
    """It never changes, since that founder may have used the vote."""

    @property
    def candidate(self) -> wire.Candidate:
        return wire.Candidate(self.run, self.founder, self.term)

    def is_continued_by(self, run: str, step: int) -> bool:
        """Related runs share the second half of their ids."""
        return run != self.run and run[16:] == self.run[16:] and step >= self.step


def folder_of(config: Config, name: str) -> Path | None:
    """Each worker has one of its own, so several may share a `handover_folder`."""
    if config.handover_folder is None:
        return None
    return Path(config.handover_folder).absolute() / f"worker-{quote(name, safe='')}"


def read_note(folder: Path) -> Note | None:
    try:
        return msgspec.json.decode((folder / _NOTE).read_bytes(), type=Note)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise ConfigError(
            f"Cannot read {folder / _NOTE}: {error}. Delete it, and this worker joins as usual."
        ) from None


def notes_of(config: Config, run: str) -> dict[Path, Note]:
    """By folder, the notes of that run's end from all workers that share this `handover_folder`."""
    if config.handover_folder is None:
        return {}
    notes = {}
    for folder in Path(config.handover_folder).absolute().glob("worker-*"):
        with contextlib.suppress(ConfigError):  # Another's damaged note must not stop a recovery.
            if (note := read_note(folder)) and note.run == run:
                notes[folder] = note
    return notes


def write_note(folder: Path, note: Note) -> None:
    draft = folder / f"{_NOTE}.partial"
    with draft.open("wb") as file:
        file.write(msgspec.json.format(msgspec.json.encode(note)))
        file.flush()
        os.fsync(file.fileno())
    draft.replace(folder / _NOTE)
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def require_room(config: Config, name: str, state_bytes: int) -> None:
    """Raises `SwarmfillError` unless this worker could save its copy now."""
    if (folder := folder_of(config, name)) is None:
        raise SwarmfillError(f"{name} has no handover_folder in its settings.")
    try:
        folder.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=folder).close()
        free = shutil.disk_usage(folder).free
    except OSError as error:
        raise SwarmfillError(f"{name} cannot write to {folder}: {error.strerror}.") from None
    if free < state_bytes:
        raise SwarmfillError(f"{name} needs {state_bytes:,} bytes in {folder}, and has {free:,}.")


@functools.lru_cache(64)
def _warn_of_stranger(name: str, run: str, step: int) -> None:
    log.warning(
        "%s is in run %s, which began at step %d and not from this handover. Restart it to join.",
        *(name, run[:16], step),
    )


async def successors(
    addresses: Sequence[str],
    credentials: Credentials,
    note: Note,
    live: bool,
    on_candidate: Callable[[wire.Candidate], bool] | None = None,
) -> list[str]:
    """Some members of a run that has gone on from the note's, as soon as any answers.

    A joiner needs a `live` one. A founder must also yield to one that has lost its majority.
    `on_candidate` says whether a founder that waits for votes gets this worker's.
    """
    question = wire.AskEmpty()

    async def ask(address: str) -> list[str]:
        answers, _ = await wire.ask_all([address], credentials, question, wire.Message, _PATIENCE_S)
        answer = answers.get(address)
        if on_candidate and isinstance(answer, wire.Candidate) and on_candidate(answer):
            vote = wire.AskEmpty(answer)
            await wire.ask_all([address], credentials, vote, wire.Message, _PATIENCE_S)
        if isinstance(answer, wire.Status):
            group = answer.group
            can_be_joined = group.member and group.stall_cause not in STOPPED_FOR_GOOD
            if group.run in ("", note.run) or (live and not can_be_joined):
                return []
            if not note.is_continued_by(group.run, group.first_step):
                _warn_of_stranger(group.name, group.run, group.first_step)
            else:
                others = {each.address for each in group.members if not each.undialable}
                return [*dict.fromkeys((address, *filter(others.__contains__, addresses)))]
        return []

    asks = [asyncio.create_task(ask(address)) for address in addresses]
    try:
        for answer in asyncio.as_completed(asks):
            if members := await answer:
                return members
        return []
    finally:
        for each in asks:
            each.cancel()
        await asyncio.gather(*asks, return_exceptions=True)
