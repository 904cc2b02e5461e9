"""Checkpoint folders in a place that several workers may write to, and be killed or paused in."""

from __future__ import annotations

import contextlib
import errno
import itertools
import json
import logging
import os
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
_FEW = 2000
"""So many entries of the folders beside a checkpoint are shown to a hook one by one, at most."""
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

    def __init__(self, root: Path, stamp: Stamp) -> None:
        self.root, self.stamp = root, stamp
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

    @contextlib.contextmanager
    def posing_as(self, home: Path, hiding: str, folders: bool = True) -> Iterator[None]:
        """`root` has links to the files in `home`, and what is put there goes to `home` after.

        It lacks the names that begin with `hiding`, and without `folders` all checkpoints. A
        large folder or a hidden name is then one symbolic link, since `home` may be anything.
        """
        home, root = home.absolute(), self.root.absolute()
        linked: dict[Path, int | None] = {}
        made: list[Path] = []
        shown = [
            each
            for each in home.glob("*")
            if not each.name.startswith((hiding, _DRAFT))
            and each.name not in (_HELD, _MERGING, self.folder.name)
            and (folders or not os.path.exists(each / STAMP))
        ]
        share = _FEW // max(sum(map(os.path.isdir, shown)), 1)
        for each in shown:
            opens = folders or (each.name[0] != "." and _fits(each, iter(range(1, share))))
            _show(each, root / each.name, root, linked, made if opens else None)
        yield
        if not self.held:  # The links have gone with the draft, so what is there began empty.
            return
        _fill_renamed(root, {home / p.relative_to(root): p for p in linked if linked[p] is None})
        for path, inode in linked.items():
            if not os.path.lexists(path):
                if self.held:  # Otherwise it has gone with the draft.
                    (home / path.relative_to(root)).unlink(missing_ok=True)
            elif path.lstat().st_ino == inode:
                path.unlink()
        for path in reversed(made):
            if not os.path.lexists(path) and self.held:
                with contextlib.suppress(OSError):
                    (home / path.relative_to(root)).rmdir()
        mirrors = set(made)
        for each in list(root.iterdir()):
            if each.name not in (self.folder.name, _HELD):
                _bring_home(each, root, home, mirrors)

    @contextlib.contextmanager
    def named(self, name: str) -> Iterator[None]:
        """For code that writes `folder`, and makes other names from that of the checkpoint."""
        usual = self.folder
        if name not in ("", "..", _HELD, _MERGING):
            self.folder = self.root / name
        try:
            yield
            self.folder.rename(usual)
        finally:
            self.folder = usual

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
            if _falls_silent(root):
                silent.append(root)
                root = next(roots)
            continue
        with _holding(draft := Draft(root, stamp)):
            yield None if written() else draft
            now_s = _touched_s(root) or 0.0
            others = home.glob(f"{_DRAFT}-*")
            old = [each for each in others if (_touched_s(each) or now_s) < now_s - _ABANDONED_S]
            remove([*silent, *old], draft)
        return
    yield None


def finish_merge(target: Path) -> None:
    """A writer that was killed among its renames has left files of two steps in `target`."""
    newest = max(_merging(target), key=stamp_of, default=None)
    if newest and stamp_of(newest)[:2] > stamp_of(target)[:2]:
        _move(newest, target)


def is_being_written(home: Path, stamp: Stamp) -> bool:
    drafts = home.glob(f"{_name_of(stamp)}*")
    return any(time.time() - (_touched_s(each) or 0.0) < SILENCE_S for each in drafts)


def rotate(folders: Iterable[Path], limit: int | None, spared: Iterable[Path], by: Draft) -> None:
    """Deletes the oldest down to `limit`, but not the newest of all, or of the draft's run."""
    if not limit or limit <= 0 or not (ordered := list(folders)):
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


def _fits(path: Path, budget: Iterator[int]) -> bool:
    """Whether it is no folder, or has no more entries than `budget`. It reads no further."""
    try:
        if path.is_symlink() or not path.is_dir():
            return True
        with os.scandir(path) as entries:
            return all(next(budget, 0) > 0 and _fits(Path(each), budget) for each in entries)
    except OSError:
        return False


def _show(
    real: Path, shown: Path, root: Path, linked: dict[Path, int | None], made: list[Path] | None
) -> None:
    """By a hard link if it can, and without `made` by one symbolic link.

    `linked` gets each file, with the inode of a hard link, and `made` gets each folder.
    """
    with contextlib.suppress(OSError):
        if made is not None and real.is_file() and not real.is_symlink():
            shown.hardlink_to(real)
            linked[shown] = shown.lstat().st_ino
            return
    with contextlib.suppress(OSError):
        if made is None or real.is_symlink() or not real.is_dir() or root.is_relative_to(real):
            shown.symlink_to(real)
            if real.is_file() and not real.is_symlink():
                linked[shown] = None
        else:
            shown.mkdir(real.stat().st_mode & 0o777 | 0o700)
            made.append(shown)
            for each in real.iterdir():
                _show(each, shown / each.name, root, linked, made)


def _fill_renamed(root: Path, shown: dict[Path, Path]) -> None:
    """A symbolic link that has been renamed becomes a copy, since its file is about to go."""

    def leads_to(path: Path) -> Path | None:
        return path.readlink() if path.is_symlink() else None

    gone = {real for real, path in shown.items() if leads_to(path) != real}
    for path in list(root.rglob("*")) if gone else ():
        if (real := leads_to(path)) in gone and real.exists():
            path.unlink()
            shutil.copyfile(real, path)


def _bring_home(path: Path, root: Path, home: Path, mirrors: set[Path]) -> None:
    """One of the `mirrors`, whose real folder has gone, comes back only for what is new in it."""
    place = home / path.relative_to(root)
    if path.is_symlink():
        if (leads_to := path.readlink()) == place:
            path.unlink()
            return
        if (found := leads_to.absolute()).is_relative_to(root):
            path.unlink()
            path.symlink_to(home / found.relative_to(root))
    elif path.is_dir() and (path in mirrors or place.is_dir()):
        for each in list(path.iterdir()):
            _bring_home(each, root, home, mirrors)
        shutil.rmtree(path, ignore_errors=True)
        return
    place.parent.mkdir(parents=True, exist_ok=True)
    try:
        path.replace(place)
    except OSError as error:
        if error.errno != errno.EXDEV:
            raise
        shutil.move(path, place)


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


def _touched_s(root: Path) -> float | None:
    try:
        return root.stat().st_mtime
    except FileNotFoundError:
        return None


def _falls_silent(root: Path) -> bool:
    """Waits for that, or until the draft is gone. It compares no clock with another machine's."""
    seen, since_s = None, time.monotonic()
    while (touched_s := _touched_s(root)) is not None:
        if touched_s != seen:
            seen, since_s = touched_s, time.monotonic()
        elif time.monotonic() - since_s > SILENCE_S:
            return True
        time.sleep(0.05)
    return False
