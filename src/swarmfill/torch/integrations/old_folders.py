"""Reads the older form of checkpoint folder, which has its marks and copies inside it."""

from __future__ import annotations

import filecmp
import json
import shutil
from pathlib import Path

from swarmfill.torch.integrations import folders
from swarmfill.torch.integrations.folders import HIDDEN, Stamp, stamp_of
from swarmfill.torch.integrations.manifest import files_in

_MARKS, _COPIES, _LIST = f"{HIDDEN}unfinished-*", f"{HIDDEN}whole-*", f"{HIDDEN}files.json"


def whole(folder: Path) -> Path | None:
    """Where the folder's checkpoint can be read. One with no such entries is whole."""
    _finish_renames(folder)
    own, marked = stamp_of(folder), any(folder.glob(_MARKS))
    copies = {each: stamp_of(each) for each in folder.glob(f"{_COPIES}/checkpoint")}
    if not marked:  # A hook that cleared the folder's files took the mark and the stamp.
        copies = {each: its for each, its in copies.items() if its.founded_ns and own == Stamp()}
    copy = max(copies, key=lambda each: (copies[each] == own, copies[each][:2], each), default=None)
    if not copy or copies[copy][:2] < own[:2]:
        return folder if not marked or own.founded_ns else None
    names = list(files_in(copy))
    same, _, _ = filecmp.cmpfiles(copy, folder, names, shallow=False)
    return folder if same == names else copy


def listed_in(folder: Path) -> list[str]:
    """The files that saves have written there."""
    try:
        return list(json.loads((folder / _LIST).read_bytes()))
    except (FileNotFoundError, ValueError):
        return []


def clear(folder: Path) -> None:
    """For a folder that a new save has made whole."""
    for each in folder.glob(_COPIES):
        shutil.rmtree(each, ignore_errors=True)
    for each in (*folder.glob(_MARKS), folder / _LIST):
        each.unlink(missing_ok=True)


def _finish_renames(folder: Path) -> None:
    """A writer that was killed while it moved its draft in has left files of two steps."""
    marks = folder.glob(f"{HIDDEN}draft-*/merging")
    drafts = [each for mark in marks for each in mark.parent.glob("checkpoint-*")]
    newest = max(drafts, key=stamp_of, default=None)
    if newest and stamp_of(newest)[:2] > stamp_of(folder)[:2]:
        folders.move_files(newest, folder, [*files_in(newest), folders.STAMP])
        folders.sync(folder, [])
