"""A worker's part in a handover: it saves its copy, and its next process goes on from that.

The folder holds an ordinary checkpoint and a note in JSON. Those two are all that one release has
to understand of another. See journal/handover.md.
"""

from __future__ import annotations

import contextlib
import functools
import logging
import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import Standing
from swarmfill.start import notes
from swarmfill.worker.saving.saver import Saver

log = logging.getLogger(__name__)

_SAVE_AGAIN_S = 5.0
_NOTICED = "A notice of preemption has come, and this worker cannot save its copy for the handover"
_NOT_SAVED = (
    "The run has ended for a handover, and this worker cannot save its state: %s. It tries again "
    "until it can. Meanwhile `swarmfill pull` can take its copy."
)


def save(
    config: Config,
    name: str,
    saver: Saver,
    standing: Standing,
    alive: Callable[[], None],
    waiting: Callable[[str], contextlib.AbstractContextManager[Callable[[], None]]],
    calls_found: bool,
    tell: Callable[[str, str], object] = lambda *_: None,
) -> bool:
    """Every worker is about to exit, so this one stays for as long as its copy is not on disk.

    False if it has no place for a copy. After each try, `tell` gets the file or else the trouble.
    """
    handover, folder = standing.handover, notes.folder_of(config, name)
    assert handover
    if folder is None:
        return False
    terms = handover.founder, handover.addresses, handover.size, handover.wait_s
    run = standing.run.hex()
    electors = [each for each in handover.electors if handover.size % 2 or each != terms[0]]
    electors = [*handover.holders] or electors
    note = notes.Note(
        f"{run[:8]}-step-{standing.step}.safetensors",
        run,
        standing.step,
        *terms,
        standing.reduction,
        standing.rank is not None,
        length=standing.length,
        prefer=dict(handover.prefer),
        votes=name in handover.holders or (standing.rank is not None and name in electors),
        descent=standing.descent,
        electors=tuple(electors),
        heirs=handover.heirs,
        founds=calls_found,
        is_carried=bool(handover.holders),
    )

    def try_to_save(on_piece: Callable[[], None]) -> Path | None:
        try:
            notes.begin(folder, note)  # First, so that a worker that is killed now still joins.
            path = cast(Path, saver.save(folder / note.file, on_piece=on_piece))
            notes.update(folder, run, functools.partial(replace, file=path.name))
        except (OSError, SwarmfillError) as error:
            log.error(_NOT_SAVED, error)
            tell("", f"it cannot save, and keeps trying: {error}")
            return None
        tell(os.fsencode(path).decode(errors="backslashreplace"), "")
        return path

    with waiting(_NOTICED) as note_piece:
        path = try_to_save(note_piece)
        while not path:
            time.sleep(_SAVE_AGAIN_S)
            alive()
            path = try_to_save(lambda: None)  # A full disk takes the first pieces every time.
    notes.note_saved(folder, is_saved=False)
    for earlier in {*folder.glob("????????-step-*.safetensors")} - {path}:
        with contextlib.suppress(OSError):
            earlier.unlink()
    return True
