"""The files that an unfinished save has added to a checkpoint's folder.

A hook that loads by a pattern would take them for a part of the next checkpoint. So each writer
notes which files it found. One that appeared while it was at work may still be the user's, and so
is only renamed.
"""

from __future__ import annotations

import contextlib
import json
import os
import uuid
from collections.abc import Collection
from pathlib import Path

from swarmfill.torch.integrations import spares
from swarmfill.torch.integrations.folders import HIDDEN
from swarmfill.torch.integrations.manifest import files_in

FOUND = "found.json"
"""In a writer's folder."""
REPLACED = ".replaced"
"""Ends the name of a user's file that the tool would have loaded."""
_PAST_LAST_BEAT_NS = 5 * 10**9


def note_files(folder: Path, writer: Path) -> None:
    (writer / FOUND).write_text(json.dumps(list(files_in(folder))))


def hide(folder: Path, spare: Path | None, listed: Collection[str]) -> dict[str, Path]:
    """Gives each one's former path by its new name. The last whole checkpoint is in `spare`."""
    known, spans, hidden = set(listed), [], {}
    for writer in spares.marked_writers(folder):
        with contextlib.suppress(FileNotFoundError, ValueError):  # It had not begun to write.
            known.update(json.loads((writer / FOUND).read_bytes()))
            began, beat = ((writer / name).stat().st_mtime_ns for name in (FOUND, spares.MARK))
            spans.append(range(began, beat + _PAST_LAST_BEAT_NS))
    for name, (*_, written_ns) in files_in(folder).items():
        if name in known or name.endswith(REPLACED) or (spare and os.path.lexists(spare / name)):
            continue
        if any(written_ns in span for span in spans):
            path = folder / name
            aside = f"{HIDDEN}stray-{path.name[-50:]}-{uuid.uuid4().hex[:8]}"
            with contextlib.suppress(FileNotFoundError, PermissionError):
                path.rename(folder / aside)
                hidden[aside] = path
                _remove_if_empty(path.parent, folder)
    return hidden


def _remove_if_empty(inner: Path, folder: Path) -> None:
    """A hook may also choose among folders by a pattern."""
    with contextlib.suppress(OSError):
        while inner != folder:
            inner.rmdir()
            inner = inner.parent
