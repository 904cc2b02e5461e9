"""A sidecar's part in a handover. It keeps its worker's note current, even if the trainer hangs."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import shutil
from pathlib import Path

from msgspec.structs import replace

from swarmfill.config import Config
from swarmfill.descent import Origin
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import MAX_NAMED
from swarmfill.group.io.service import GroupService
from swarmfill.group.log.records import View
from swarmfill.net import files
from swarmfill.ops import notes

log = logging.getLogger(__name__)

_LOOK_S = 1.0


def prepare(config: Config, name: str, view: View, enlists: bool) -> None:
    """Raises `SwarmfillError` unless this worker could save its copy now.

    Each check makes the worker's folder, so a second one counts all that share the volume.
    """
    if (folder := notes.folder_of(config, name)) is None:
        raise SwarmfillError(f"{name} has no handover_folder in its settings.")
    try:
        folder.mkdir(parents=True, exist_ok=True)
        for draft in () if view.handover else folder.glob("????????-step-*.partial*"):
            draft.unlink(missing_ok=True)  # Its writer was killed in an earlier handover.
        files.write(trial := folder / "trial", b"")
        trial.unlink(missing_ok=True)
        if enlists:
            enlist(folder, view)
        elif not view.handover:
            notes.withdraw(folder)
        free = shutil.disk_usage(folder).free
        theirs = filter(None, (notes.folder_of(config, each) for each in {name, *view.members}))
        sharing = len({*theirs} & {*folder.parent.iterdir()})
    except OSError as error:
        raise SwarmfillError(f"{name} cannot write to {folder}: {error.strerror}.") from None
    if free < (needed := sharing * view.state_bytes):
        who = f"{name} and {sharing - 1} more need" if sharing > 1 else f"{name} needs"
        raise SwarmfillError(f"{who} {needed:,} bytes in {folder.parent}, which has {free:,}.")


def enlist(folder: Path, view: View) -> None:
    """With this note, a member that misses the end can still vote, once."""
    known = [*dict.fromkeys((*view.voters, *view.witnesses()))][:MAX_NAMED]
    addresses = tuple(view.members[name].address for name in known)
    terms = addresses, len(view.ranked), 0.0, view.reduction
    note = notes.Note("", view.run.hex(), view.step, "", *terms, trained=False, length=view.length)
    notes.begin(folder, replace(note, term=notes.PROVISIONAL, descent=view.descent))


def note_entered(folder: Path, run: Origin, is_draining: bool) -> None:
    """A note of any other run is used up, and with it an operator's force."""
    note = notes.read(folder)
    if note and note.is_provisional and not (is_draining and note.origin.run == run.run):
        notes.withdraw(folder)
        note = notes.read(folder)
    if note and note.origin.run != run.run:
        notes.update(folder, note.run, lambda note: replace(note.spent(), latest=run))


async def keep_note(folder: Path, group: GroupService) -> None:
    noted = None
    while True:
        if (view := group.view) and noted != (now := (view.run, bool(view.handover))):
            noted, run = now, Origin(view.run, view.descent)
            try:
                await asyncio.to_thread(note_entered, folder, run, bool(view.handover))
                if view.handover:
                    await asyncio.to_thread(enlist, folder, view)
            except (OSError, RuntimeError, SwarmfillError) as error:
                log.warning("Cannot keep the note in %s current: %s", folder, error)
            continue
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_LOOK_S):
                await group.has_news.wait()
        group.has_news.clear()
