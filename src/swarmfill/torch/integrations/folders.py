"""Checkpoint folders in a place that several workers may write to, and be killed or paused in."""

from __future__ import annotations

import contextlib
import itertools
import json
import logging
import re
import shutil
import time
import uuid
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from swarmfill.checkpoint.writers import heartbeating
from swarmfill.net import files

log = logging.getLogger(__name__)

STAMP = "swarmfill_stamp.json"
SILENCE_S = 10.0
"""A writer that has not touched its draft for so long has died, or is paused."""
_ABANDONED_S = 60.0
HIDDEN = ".swarmfill-"
"""How the names of Swarmfill's hidden files and folders begin."""
_DRAFT, _REMOVED, _HELD = f"{HIDDEN}draft", f"{HIDDEN}removed", "held"


class Stamp(NamedTuple):
    """Orders checkpoints. A file's time cannot, since a paused worker writes an old step late."""

    founded_ns: int = 0
    step: int = 0
    writer: str = ""

    def reaches(self, other: Stamp) -> bool:
        """Whether it is of the same run, and at least as far."""
        return self.founded_ns == other.founded_ns and self.step >= other.step

    def replaces(self, other: Stamp) -> bool:
        """Whether another worker has done what the writer of `other` is about to do."""
        return self.reaches(other) and self.writer != other.writer

    def write_to(self, folder: Path) -> None:
        (folder / STAMP).write_text(json.dumps(self._asdict()))


def stamp_of(folder: Path) -> Stamp:
    """That of a folder which has none comes before all others."""
    try:
        return Stamp(**json.loads((folder / STAMP).read_bytes()))
    except (FileNotFoundError, NotADirectoryError, ValueError):
        return Stamp()


def numbered(home: Path, prefix: str) -> dict[Path, int]:
    """The folders that are named `prefix` and a number, from the oldest to the newest."""
    found = {
        folder: int(match[1])
        for folder in home.glob(f"{prefix}*")
        if (match := re.fullmatch(r"([0-9]+)", folder.name.removeprefix(prefix)))
        and folder.is_dir()
    }
    return dict(sorted(found.items(), key=lambda item: (stamp_of(item[0])[:2], item[1])))


class Draft:
    """A checkpoint is written to `folder`, and takes its name only once it is whole."""

    def __init__(self, root: Path, stamp: Stamp, silent: Iterable[Path] = ()) -> None:
        self.root, self.stamp = root, stamp
        self.silent = list(silent)
        """The drafts of the writers that this one has taken over from."""
        self.folder = root / f"checkpoint-{stamp.step}"
        self.made_up = False
        """Whether it is written only because the checkpoint of an earlier step was missed."""
        self.afresh = False
        """Whether its run began at step 0, from no checkpoint."""

    @property
    def held(self) -> bool:
        """False once another worker has taken this one for dead, and has removed its files."""
        return (self.root / _HELD).exists()

    def rename(self, target: Path) -> bool:
        """False if there is a folder with files under that name."""
        try:
            self.folder.rename(target)
        except OSError:
            if not (target.is_dir() and self.folder.is_dir()):
                raise
            return False
        files.sync(target.parent)
        return True


@contextlib.contextmanager
def claim(
    home: Path, stamp: Stamp, written: Callable[[], bool], name: str = ""
) -> Iterator[Draft | None]:
    """A draft in `home`, or None once another worker has `written` the checkpoint.

    Of those that ask for the same one, the first writes it. The others wait for as long as that
    worker lives, and then one of them takes over.
    """
    home.mkdir(parents=True, exist_ok=True)
    roots = (home / f"{_name_of(stamp)}{name}-{attempt}" for attempt in itertools.count())
    root, silent = next(roots), []
    while not written():
        try:
            root.mkdir()
        except FileExistsError:
            if falls_silent(root):
                silent.append(root)
                root = next(roots)
            continue
        with _holding(draft := Draft(root, stamp, silent)):
            yield None if written() else draft
            now_s = touched_s(root) or 0.0
            others = claims_in(home)
            old = [each for each in others if (touched_s(each) or now_s) < now_s - _ABANDONED_S]
            remove([*draft.silent, *old], home)
        return
    yield None


def claims_in(home: Path) -> list[Path]:
    return list(home.glob(f"{_DRAFT}-*"))


def is_claimed(home: Path, stamp: Stamp) -> bool:
    return any(map(is_alive, home.glob(f"{_name_of(stamp)}*")))


def is_alive(heartbeat: Path) -> bool:
    """Whether a writer has lately touched that path. A wrong answer must cost only time."""
    return time.time() - (touched_s(heartbeat) or 0.0) < SILENCE_S


def remove(folders: Iterable[Path], home: Path) -> None:
    """Each moves to `home` first, so that a kill leaves no part of a checkpoint under its name."""
    for folder in folders:
        with contextlib.suppress(OSError):  # Another worker may be removing it too.
            folder.rename(home / f"{_REMOVED}-{uuid.uuid4().hex[:8]}-{folder.name[-100:]}")
    for each in home.glob(f"{_REMOVED}-*"):
        if each.is_symlink():
            each.unlink(missing_ok=True)
        shutil.rmtree(each, ignore_errors=True)


def move_files(source: Path, target: Path, names: Iterable[str]) -> None:
    for name in names:
        (target / name).parent.mkdir(parents=True, exist_ok=True)
        (source / name).replace(target / name)


def sync(folder: Path, names: Iterable[str]) -> None:
    """Puts those files on the disk, with the folders that hold them."""
    paths = [folder / name for name in names]
    for path in (*paths, *{folder, *(each.parent for each in paths)}, folder.parent):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # It is another program's.
            files.sync(path)


@contextlib.contextmanager
def _holding(draft: Draft) -> Iterator[None]:
    with contextlib.suppress(FileNotFoundError):  # It may have been taken for dead already.
        (draft.root / _HELD).touch()
    with heartbeating(draft.root, SILENCE_S):
        try:
            yield
        except Exception:
            if draft.held:
                raise
            log.warning("Gave up the checkpoint of step %d, which was too late.", draft.stamp.step)
        finally:
            shutil.rmtree(draft.root, ignore_errors=True)


def _name_of(stamp: Stamp) -> str:
    return f"{_DRAFT}-{stamp.founded_ns}-{stamp.step}-"


def touched_s(root: Path) -> float | None:
    try:
        return root.stat().st_mtime
    except FileNotFoundError:
        return None


def falls_silent(root: Path) -> bool:
    """Waits until a path has not been touched for `SILENCE_S`, or is gone.

    It compares no clock with another machine's.
    """
    seen, since_s = None, time.monotonic()
    while (at_s := touched_s(root)) is not None:
        if at_s != seen:
            seen, since_s = at_s, time.monotonic()
        elif time.monotonic() - since_s > SILENCE_S:
            return True
        time.sleep(0.05)
    return False
