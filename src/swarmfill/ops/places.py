"""Where a line that a person began has been saved, which tells going back from another job.

A fine-tune from an earlier file begins just as going back does, perhaps with the same settings.
"""

from __future__ import annotations

import contextlib
import os
from pathlib import Path

import msgspec
import xxhash

from swarmfill.descent import Descent
from swarmfill.net import files

_FILE = "saved-to"
_MOST_PLACES = 16


class _Record(msgspec.Struct, frozen=True):
    line: str = ""
    places: tuple[str, ...] = ()


def note_save(home: Path | None, descent: Descent, checkpoint: Path | str) -> None:
    """Without the record a restart waits for a person, so a failure here fails no save."""
    if not (home and descent.line and descent.given_up):
        return
    with contextlib.suppress(OSError):
        old, place = _read(home), _place_of(checkpoint)
        known = old.places if old.line == descent.line else ()
        if place not in known and len(known) < _MOST_PLACES:
            home.mkdir(parents=True, exist_ok=True)
            files.write(home / _FILE, msgspec.json.encode(_Record(descent.line, (*known, place))))


def side_line(home: Path | None, checkpoint: Path | str | None) -> str:
    """The line that this worker has saved last, if it was never in that checkpoint's folder."""
    if not (home and checkpoint):
        return ""
    record = _read(home)
    return "" if _place_of(checkpoint) in record.places else record.line


def _place_of(checkpoint: Path | str) -> str:
    """Text is a bucket's URL."""
    folder = os.path.realpath(checkpoint.parent) if isinstance(checkpoint, Path) else checkpoint
    return xxhash.xxh3_64_hexdigest(os.fsencode(folder))


def _read(home: Path) -> _Record:
    try:
        return msgspec.json.decode((home / _FILE).read_bytes(), type=_Record)
    except (OSError, msgspec.DecodeError, ValueError, RecursionError):
        return _Record()
