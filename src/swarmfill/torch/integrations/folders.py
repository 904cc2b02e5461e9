"""Checkpoint folders in a place that several workers may write to, and be killed or paused in."""

from __future__ import annotations

import contextlib
import itertools
import json
import logging
import re
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from swarmfill.checkpoint.writers import beating
from swarmfill.net import files

log = logging.getLogger(__name__)

STAMP = "swarmfill_stamp.json"
SILENCE_S = 10.0
"""A writer that has not touched its draft for so long has died, or is paused."""
_ABANDONED_S = 60.0
_DRAFT, _HELD, _MERGING = ".swarmfill-draft", "held", "merging"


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

    @property
    def held(self) -> bool:
        """False once another worker has taken this one for dead, and has removed its files."""
        return (self.root / _HELD).exists()

    def finish(self) -> None:
        """It is on the disk before anything older is deleted."""
        self.stamp.write_to(self.folder)
        for path in (*self.folder.rglob("*"), self.folder):
            files.sync(path)
        if not self.held:
            raise FileNotFoundError(self.root)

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

    def merge(self, target: Path, last: str = STAMP) -> None:
        """Keeps the other files that `target` holds. After a kill, `finish_merge` does the rest."""
        (self.root / _MERGING).touch()
        files.sync(self.root)
        # A writer that was paused must move nothing over a later step.
        later = self.stamp._replace(step=self.stamp.step + 1)
        if any(stamp_of(each).reaches(later) for each in (*_merging(target), target)):
            return
        earlier = [each for each in _merging(target) if stamp_of(each)[:2] < self.stamp[:2]]
        remove([each.parent for each in earlier], self)
        try:
            _move(self.folder, target, last)
        except (KeyboardInterrupt, SystemExit):  # The draft is about to be removed.
            _move(self.folder, target, last)
            raise

    def displace(self, target: Path) -> None:
        """Takes the place of another checkpoint, of which nothing stays."""
        with contextlib.suppress(FileNotFoundError):
            target.rename(self.root / "displaced")
        self.rename(target)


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
            remove([*draft.silent, *old], draft)
        return
    yield None


def claims_in(home: Path) -> list[Path]:
    return list(home.glob(f"{_DRAFT}-*"))


def order_of(root: Path) -> tuple[int, int, str]:
    """Claims go by their run, their step and then their attempt."""
    founded_ns, step, rest = root.name.removeprefix(f"{_DRAFT}-").split("-", 2)
    return int(founded_ns), int(step), rest


def finish_merge(target: Path) -> None:
    """A writer that was killed among its renames has left files of two steps in `target`."""
    newest = max(_merging(target), key=stamp_of, default=None)
    if newest and stamp_of(newest)[:2] > stamp_of(target)[:2]:
        _move(newest, target)


def is_being_written(home: Path, stamp: Stamp) -> bool:
    drafts = home.glob(f"{_name_of(stamp)}*")
    return any(time.time() - (touched_s(each) or 0.0) < SILENCE_S for each in drafts)


def rotate(folders: Iterable[Path], limit: int, spared: Iterable[Path], by: Draft) -> None:
    """Deletes the oldest down to `limit`, but not the newest of all, or of the draft's run."""
    if not (ordered := list(folders)):
        return
    own = [each for each in ordered if stamp_of(each).founded_ns == by.stamp.founded_ns]
    kept = {*spared, ordered[-1], *own[-1:]}
    remove([each for each in ordered if each not in kept][: max(len(ordered) - limit, 0)], by)


def remove(folders: Iterable[Path], by: Draft) -> None:
    """Each loses its name first, so that a kill leaves no part of a checkpoint under that name."""
    for folder in folders:
        with contextlib.suppress(OSError):  # Another worker may be removing it too.
            shutil.rmtree(folder.rename(by.root / f"removed-{folder.name}"))


@contextlib.contextmanager
def _holding(draft: Draft) -> Iterator[None]:
    (draft.root / _HELD).touch()
    with beating(draft.root, SILENCE_S):
        try:
            yield
        except Exception:
            if draft.held:
                raise
            log.warning("Gave up the checkpoint of step %d, which was too late.", draft.stamp.step)
        finally:
            shutil.rmtree(draft.root, ignore_errors=True)


def _merging(target: Path) -> list[Path]:
    marks = target.glob(f"{_DRAFT}-*/{_MERGING}")
    return [each for mark in marks for each in mark.parent.glob("checkpoint-*")]


def _move(folder: Path, target: Path, last: str = STAMP) -> None:
    for path in sorted(folder.rglob("*"), key=lambda path: path.name == last):
        place = target / path.relative_to(folder)
        if path.is_dir():
            place.mkdir(exist_ok=True)
            continue
        try:
            path.replace(place)
        except FileNotFoundError:
            if not place.exists():  # Otherwise a reader and the writer are both at it.
                raise
    files.sync(target)


def _name_of(stamp: Stamp) -> str:
    return f"{_DRAFT}-{stamp.founded_ns}-{stamp.step}-"


def touched_s(root: Path) -> float | None:
    try:
        return root.stat().st_mtime
    except FileNotFoundError:
        return None


def falls_silent(root: Path, holding: str = "") -> bool:
    """Waits for that, or until the draft or its file `holding` is gone.

    It compares no clock with another machine's.
    """
    seen, since_s = None, time.monotonic()
    while (root / holding).exists() and (at_s := touched_s(root)) is not None:
        if at_s != seen:
            seen, since_s = at_s, time.monotonic()
        elif time.monotonic() - since_s > SILENCE_S:
            return True
        time.sleep(0.05)
    return False
