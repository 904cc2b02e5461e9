"""Checkpoints that the program's own code helps to write, and which so need their real name.

A writer marks the folder until it has finished. Where another save could spoil a whole checkpoint,
the folder also holds a hidden copy of it. None of the program's files is moved or deleted.

A dead writer cannot be told from a paused one. So a mark is taken out only by its own writer, and
once that has written anything, only after a whole save that nobody disturbed.
"""

from __future__ import annotations

import contextlib
import errno
import filecmp
import json
import logging
import os
import shutil
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from urllib.parse import quote

from swarmfill.checkpoint.writers import beating
from swarmfill.errors import ConfigError
from swarmfill.net import files
from swarmfill.torch.integrations import folders
from swarmfill.torch.integrations.folders import STAMP, Draft, Stamp, stamp_of

log = logging.getLogger(__name__)

_OURS = ".swarmfill-"
_MARK, _COPY, _LIST = f"{_OURS}unfinished-", f"{_OURS}whole-", f"{_OURS}files.json"
_INNER = "checkpoint"
"""A copy is one level down, since `Trainer` takes each folder with an adapter for one to load."""
_TURN = "writes-"
"""With a folder's name, it is a file in the claim of a worker that is writing that folder."""


def whole(folder: Path) -> Path | None:
    """Where the folder's checkpoint can be read, or None if no save to it has finished."""
    if not (copy := _copy_in(folder)):
        return folder if not _marks(folder) or stamp_of(folder).founded_ns else None
    same = (
        (folder / name).is_file() and filecmp.cmp(copy / name, folder / name)
        for name in files_in(copy)
    )
    return folder if all(same) and not _has_grown(folder, copy) else copy


def _has_grown(folder: Path, copy: Path) -> bool:
    """By a save that began after the last whole one. The program may add files between saves."""
    saved_s = folders.touched_s(folder / STAMP) or 0.0
    begun = any((folders.touched_s(each) or 0.0) > saved_s for each in _marks(folder))
    return begun and not all(os.path.lexists(copy / name) for name in files_in(folder))


def is_finished(folder: Path, sign: str) -> bool:
    """A folder that has just been made has no mark yet. One with a checkpoint has a file `sign`."""
    return bool((found := whole(folder)) and (found / sign).exists())


def require_whole(folder: Path) -> Path:
    if not (found := whole(folder)):
        raise ConfigError(
            f"The save to {folder} did not finish. Nothing was loaded. Resume from an earlier "
            "checkpoint."
        )
    if found != folder:
        log.warning(
            "%s has changed since its last whole save. That is read from %s.", folder, found
        )
    return found


def rotate(
    found: Iterable[Path], limit: int | None, spared: Iterable[Path], by: Draft, sign: str
) -> None:
    """Only whole checkpoints count. One that nobody is going to finish is deleted."""
    if not limit or limit <= 0:
        return
    idle = [each for each in found if _writers(each, by).keys() <= {*by.silent}]
    broken = [each for each in idle if not whole(each) and _was_marked_as(each)]
    rest = sorted(
        (each for each in idle if each not in broken), key=lambda each: is_finished(each, sign)
    )
    folders.rotate(rest, limit, spared, by)
    folders.remove(broken, by)


def home_of(target: Path) -> Path:
    """Where to claim it, which must not depend on whether a writer has made the folder yet."""
    real = target.resolve()
    shut = real.is_dir() and (_is_mount(real) or not os.access(real.parent, os.W_OK))
    return real if shut else real.parent


def _is_mount(folder: Path) -> bool:
    """Only a rename shows a bind mount. Linux compares the mounts before it looks for the file."""
    try:
        (folder / f"{_OURS}none").rename(folder.parent / f"{_OURS}none")
    except OSError as error:
        return error.errno == errno.EXDEV or folder.is_mount()
    return False


def mark_written(target: Path, stamp: Stamp) -> None:
    """A checkpoint that has been written over, and has no copy, is one no longer."""
    _mark(target, stamp)
    if target.is_dir() and not _copy_in(target):
        (target / STAMP).unlink(missing_ok=True)


def _mark(target: Path, stamp: Stamp) -> None:
    """A folder that is not there yet is left for the program to make."""
    with contextlib.suppress(FileNotFoundError):
        _mark_of(target, stamp).write_bytes(os.fsencode(target.name))
        files.sync(target)


def write(target: Path, claim: Draft, save: Callable[[], object], sign: str) -> None:
    """Runs `save`, which writes `target`. A folder with the file `sign` holds a checkpoint.

    A writer that was taken for dead may wake meanwhile and write too. `save` then runs again.
    It gives False if it has chosen to write nothing.
    """
    stamp, before, first = claim.stamp, files_in(target), stamp_of(target)
    spoiled, left = _mark_of(target, stamp).exists(), None
    silent = {each: folders.touched_s(each) for each in claim.silent}
    turn = claim.root / f"{_TURN}{target.resolve().name}"

    def overtaken(by: Stamp) -> bool:
        return by.replaces(stamp) or (by != first and by.founded_ns > stamp.founded_ns)

    def undisturbed() -> bool:
        return (
            all(folders.touched_s(each) == at_s for each, at_s in silent.items())
            and _writers(target, claim).keys() <= silent.keys()
            and _others_marks(target, stamp).items() <= marks.items()
            and stamp_of(target) in (found, stamp, Stamp())
        )

    def show_again(root: Path) -> None:
        """One that wakes to find its claim removed is still writing, and others must wait."""
        root.mkdir()
        turn.touch()

    while claim.held:
        _await_turn(target, claim, turn, silent)
        marks = _others_marks(target, stamp)
        if overtaken(found := stamp_of(target)):
            if left not in (None, found):  # That save began after this one had ended.
                spoiled = False
            break
        if not _protect(target, claim, sign, undisturbed):
            continue
        _mark(target, stamp)
        if not (claim.held and undisturbed()):
            continue
        try:
            with beating(claim.root, folders.SILENCE_S, show_again):
                skipped = save() is False
            intact = claim.held or not _may_have_been_deleted(target, stamp)
        finally:
            mark_written(target, stamp)
        if skipped:
            if not spoiled:
                _unmark(target, claim)
            return
        spoiled, left = True, stamp_of(target)
        if _writers(target, claim).keys() & silent.keys() and not _others_marks(target, stamp):
            _mark(target, stamp._replace(writer=""))  # It fell silent before it could put its own.
        if intact and _finish(target, claim, before, undisturbed):
            earlier = folders.order_of(claim.root)
            claim.silent += [each for each in silent if folders.order_of(each) < earlier]
            return
    if not overtaken(stamp_of(target)):
        log.warning("Gave up the checkpoint of step %d, which was too late.", stamp.step)
    if not spoiled:
        _unmark(target, claim)


def _protect(target: Path, claim: Draft, sign: str, undisturbed: Callable[[], bool]) -> bool:
    """Sees that the folder's checkpoint has a copy. False if another writer came between."""
    if copy := _copy_in(target):
        if whole(target) == target:
            _link_the_rest(target, copy)
    elif is_finished(target, sign):
        names = _listed(target) or files_in(target)
        return _keep_copy(target, names, stamp_of(target), claim, undisturbed)
    return True


def _may_have_been_deleted(target: Path, stamp: Stamp) -> bool:
    """By the rotation of a later checkpoint. The rest of the save would have made it again."""
    beside = (stamp_of(each.parent) for each in target.parent.glob(f"*/{STAMP}"))
    return not _mark_of(target, stamp).exists() or any(each[:2] > stamp[:2] for each in beside)


def _await_turn(target: Path, claim: Draft, turn: Path, silent: dict[Path, float | None]) -> None:
    """Until each other writer of the folder has ended or is `silent`. The later step goes first."""
    while True:
        for each in [each for each, at in silent.items() if folders.touched_s(each) != at]:
            del silent[each]
        turn.touch()
        if not (live := [each for each in _writers(target, claim) if each not in silent]):
            return
        other = max(live, key=folders.order_of)
        if folders.order_of(other) > folders.order_of(claim.root):
            turn.unlink()
        if folders.falls_silent(other, turn.name):
            silent[other] = folders.touched_s(other)


def _finish(
    target: Path, claim: Draft, before: dict[str, tuple[int, int]], undisturbed: Callable[[], bool]
) -> bool:
    if not target.is_dir():  # The program has moved it away, or has written none.
        return True
    listed, stamp = set(_listed(target)), claim.stamp
    names = [
        name for name, now in files_in(target).items() if before.get(name) != now or name in listed
    ]
    _sync(target, names)

    def copy() -> bool:
        alone = _marks(target) <= {_mark_of(target, stamp)}
        return alone or _keep_copy(target, names, stamp, claim, undisturbed)

    try:
        copied = copy()
    except OSError as error:
        if error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise
        copied = None  # The former copy must make room first.
    if copied is False or not undisturbed():
        return False
    (target / _LIST).write_text(json.dumps(names))
    stamp.write_to(target)
    _sync(target, [_LIST, STAMP])
    if not undisturbed():
        mark_written(target, stamp)
        return False
    _unmark(target, claim)
    try:
        return copied or copy()
    except OSError as error:
        log.warning("%s is whole, but has no copy in case a paused writer wakes: %s", target, error)
        return True


def _unmark(target: Path, claim: Draft) -> None:
    copies = list(target.glob(f"{_COPY}*"))
    _mark_of(target, claim.stamp).unlink(missing_ok=True)
    _sync(target, [])
    needed = _copy_in(target)
    claim.root.mkdir(exist_ok=True)
    folders.remove([each for each in copies if each / _INNER != needed], claim)


def _keep_copy(
    target: Path, names: Iterable[str], stamp: Stamp, claim: Draft, undisturbed: Callable[[], bool]
) -> bool:
    """A hard link would not do, since programs write over their files."""
    (new := claim.folder / _INNER).mkdir(parents=True)
    copied = [name for name in names if (target / name).is_file()]
    try:
        for name in copied:
            (new / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(target / name, new / name)
        stamp.write_to(new)
        _sync(new, [*copied, STAMP])
        if kept := undisturbed():
            claim.rename(copy := target / f"{_COPY}{time.time_ns()}")
            _link_the_rest(target, copy / _INNER)
        return kept
    finally:
        shutil.rmtree(claim.folder, ignore_errors=True)


def _link_the_rest(folder: Path, copy: Path) -> None:
    """The program's code that loads a checkpoint may also read files that no save has written."""
    for path in folder.iterdir():
        if path.name.startswith(_OURS) or os.path.exists(path / STAMP):
            continue
        with contextlib.suppress(OSError):  # Not every file system has links.
            if (place := copy / path.name).is_dir() and not place.is_symlink():
                _link_the_rest(path, place)
            elif not os.path.lexists(place):
                place.symlink_to(os.path.relpath(path, copy))


def _copy_in(folder: Path) -> Path | None:
    """That of its latest checkpoint, if a writer that has not finished may have spoiled it."""
    own = stamp_of(folder)
    copies = {each: stamp_of(each) for each in folder.glob(f"{_COPY}*/{_INNER}")}
    if not _marks(folder):  # A hook that clears the folder's files takes the mark and the stamp.
        copies = {each: its for each, its in copies.items() if its.founded_ns and own == Stamp()}
    newest = max(
        copies, key=lambda each: (copies[each] == own, copies[each][:2], each), default=None
    )
    return newest if newest and copies[newest][:2] >= own[:2] else None


def _writers(target: Path, but: Draft) -> dict[Path, float | None]:
    """The other claims that are writing the folder, and when each was last touched."""
    turn = f"{_TURN}{target.resolve().name}"
    others = (each for each in folders.claims_in(but.root.parent) if each != but.root)
    return {each: folders.touched_s(each) for each in others if (each / turn).exists()}


def _marks(folder: Path) -> set[Path]:
    return set(folder.glob(f"{_MARK}*"))


def _others_marks(folder: Path, stamp: Stamp) -> dict[Path, float | None]:
    """When each was put there. A writer does that again when it has written."""
    own = {_mark_of(folder, stamp), _mark_of(folder, stamp._replace(writer=""))}
    return {each: folders.touched_s(each) for each in _marks(folder) - own}


def _was_marked_as(folder: Path) -> bool:
    """False for a folder that the program has made from its checkpoint, by a rename or a copy."""
    with contextlib.suppress(FileNotFoundError):
        return any(each.read_bytes() == os.fsencode(folder.name) for each in _marks(folder))
    return False


def _mark_of(target: Path, stamp: Stamp) -> Path:
    return target / f"{_MARK}{stamp.founded_ns}-{quote(stamp.writer, safe='')}"


def _listed(folder: Path) -> list[str]:
    """The files that saves have written there. The folder may hold any number of others."""
    try:
        return list(json.loads((folder / _LIST).read_bytes()))
    except (FileNotFoundError, ValueError):
        return []


def files_in(folder: Path) -> dict[str, tuple[int, int]]:
    """The size and time of each, without Swarmfill's own and those of other checkpoints."""
    found = {}
    for home, inner, names in os.walk(folder):
        inner[:] = [
            each
            for each in inner
            if not (each.startswith(_OURS) or os.path.exists(Path(home, each, STAMP)))
        ]
        for path in (Path(home, name) for name in names):
            with contextlib.suppress(OSError):
                if not path.name.startswith((_OURS, STAMP)) and path.is_file():
                    status = path.stat()
                    found[str(path.relative_to(folder))] = status.st_size, status.st_mtime_ns
    return found


def _sync(folder: Path, names: list[str]) -> None:
    paths = [folder / name for name in names]
    for path in (*paths, *{folder, *(each.parent for each in paths)}, folder.parent):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # It is another program's.
            files.sync(path)
