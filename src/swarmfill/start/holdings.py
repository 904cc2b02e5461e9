"""The saved states on one machine's storage, as a job that was restarted whole compares them."""

from __future__ import annotations

import contextlib
import logging
import os
from collections.abc import Collection, Iterator
from pathlib import Path

from msgspec.structs import replace

from swarmfill import checkpoint
from swarmfill.checkpoint.bucket.download import Download
from swarmfill.checkpoint.copies import Copy, named
from swarmfill.checkpoint.file_format import NoCheckpoint
from swarmfill.checkpoint.locations import Location, Url
from swarmfill.checkpoint.ranking import EARLIER, Checkpoint
from swarmfill.descent import are_related, is_later
from swarmfill.errors import SwarmfillError
from swarmfill.net.revocation import Revocation
from swarmfill.ops.wire import Flaws, Role, Saved
from swarmfill.start import notes

log = logging.getLogger(__name__)

_MOST_LISTED = 32


class Holdings:
    def __init__(self, place: Location | None, handover_folder: Path | None) -> None:
        self._place, self._folder = place, handover_folder
        self._flaws: dict[object, Flaws] = {}
        self._wanted: Collection[str] = ()

    def read(self, wanted: Collection[str] = ()) -> list[Saved]:
        """Reads those through that are `wanted`. Raises if the newest may be unreadable."""
        self._wanted, place = wanted, self._place
        try:
            states = [*self._in_bucket(place)] if isinstance(place, Url) else []
            states += self._in_folder(place) if isinstance(place, Path) else ()
        except (OSError, ValueError) as error:
            if isinstance(error, OSError):
                raise SwarmfillError(f"{place}: {error.strerror}.") from None
            raise SwarmfillError(f"{place}: {error}. Move it away to go on without it.") from None
        states += self._handed_over(self._folder) if self._folder else ()
        if current := next((each for each in states if each.role == "current"), None):
            states = [each for each in states if not _is_past(each, current)]
        return sorted(states, key=lambda each: (each.role == "beside", -each.step))[:_MOST_LISTED]

    def _in_folder(self, path: Path) -> Iterator[Saved]:
        if not (real := Path(os.path.realpath(path))).parent.is_dir():
            raise SwarmfillError(f"The folder {real.parent} is missing. Mount or create it.")
        current, marks = None, ["", EARLIER]
        with contextlib.suppress(FileNotFoundError):
            current = Copy(path)
        if current:
            yield (state := self._of_file(real, current, "current"))
            marks = marks if _has_flaw(state) else [""]
        for mark in marks:
            for each, copy in named(real, mark):
                yield self._of_file(each, copy, "beside", current)

    def _in_bucket(self, url: Url) -> Iterator[Saved]:
        with contextlib.closing(Download(url, "read")) as download:
            try:
                download.find()
            except NoCheckpoint:
                return
            current = download.chosen
            others = [x for x in download.listed if x.manifest.id != current.manifest.id]
            for each in (current, *others):
                where = download.url_of(each)
                if where in self._wanted and where not in self._flaws:
                    whole = download.is_intact(each)
                    self._flaws[where] = _flaws(where, each, whole, current)
                role: Role = "current" if each is current else "beside"
                yield _state(where, each, role, self._flaws.get(where))

    def _handed_over(self, folder: Path) -> Iterator[Saved]:
        """The last handover's copy is the newest state until the next run has saved."""
        note = notes.read_final(folder)
        own = {folder / note.file} if note and note.file else set()
        for path in sorted({*folder.glob("????????-step-*.safetensors"), *own}):
            try:
                state = self._of_file(path, Copy(path), "copy")
            except FileNotFoundError:
                continue
            except (OSError, ValueError) as error:
                raise SwarmfillError(f"{path}: {error}. Mend it, or move it away.") from None
            force = note.force if note and path in own else None
            # An older note is marked only as no longer pending, and has no record of saves.
            is_unsaved = note and (note.used or note.pending) and not notes.has_saved(folder, note)
            is_last = is_unsaved or (note and note.pending and path in own)
            state = state if is_last else replace(state, role="old copy")
            yield replace(state, descent=force.descent) if force else state

    def _of_file(self, path: Path, copy: Copy, role: Role, current: Copy | None = None) -> Saved:
        key = path, copy.stat.st_ino, copy.stat.st_mtime_ns
        where = os.fsencode(path).decode(errors="backslashreplace")
        if where in self._wanted and key not in self._flaws:
            self._flaws[key] = _flaws(where, copy, copy.whole, current)
        return replace(
            _state(where, copy, role, self._flaws.get(key)), size_bytes=copy.stat.st_size
        )


def glimpse(place: Location) -> tuple[list[Saved], list[Revocation]]:
    """What the header of that checkpoint says, if it can be read."""
    with contextlib.suppress(OSError, ValueError, SwarmfillError):
        own = checkpoint.header(place)
        return [Saved(own.run, own.step, own.time_ms, own.descent, flaws=None)], [*own.revocations]
    return [], []


def last_entered(home: Path | None) -> list[Saved]:
    """The machine's last run, if a person began its line, as a state at the step of that choice."""
    with contextlib.suppress(OSError, ValueError):
        if home and (run := notes.last_run(home)):
            step, at_ms = int(run.descent.source.partition("-")[2]), notes.entered_at_s(home) * 1000
            return [Saved(run.run, step, int(at_ms), run.descent, flaws=None)]
    return []


def _state(where: str, found: Checkpoint, role: Role, flaws: Flaws | None) -> Saved:
    own = found.contents
    position = own.run, own.step, own.time_ms, own.descent
    return Saved(*position, own.root, found.confirmed, where, role, flaws)


def _flaws(where: str, found: Checkpoint, whole: bool, current: Checkpoint | None) -> Flaws:
    if not whole:
        log.warning("%s is damaged, and will not be restored.", where)
        return Flaws(unusable=True)
    if current and found is not current and found.spoiled(current):
        return Flaws(unusable=True)
    flaws = Flaws(False, *found.count_not_finite())
    if flaws.nan:
        log.warning("%s holds NaN, so any checkpoint without it comes first.", where)
    return flaws


def _has_flaw(state: Saved) -> bool:
    return bool(state.flaws and (state.flaws.unusable or state.flaws.nan))


def _is_past(state: Saved, current: Saved) -> bool:
    """It need not be listed, since the current checkpoint stands for it."""
    if not are_related(state.run, current.run):  # Somebody has started afresh.
        return state.time_ms < current.time_ms
    return state.role == "beside" and is_later(current, state) and not _has_flaw(current)
