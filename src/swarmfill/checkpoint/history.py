"""Thins out the checkpoints that a later one has superseded.

A state can be ruined without a NaN, and only a person notices, perhaps a weekend later. So the
earlier files are spread over time: close together among the recent, and far apart among the old.
"""

from __future__ import annotations

import contextlib
import errno
import logging
import math
import os
import shutil
import time
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from swarmfill.checkpoint import file_format as form

log = logging.getLogger(__name__)

KEEP = 6
REACH_S = 3 * 86400.0
"""The oldest file is kept until another is this old."""
_RECENT_S = 900.0
"""Added to every age, so that a burst of pulls does not crowd out the older files."""
_SPARE = 0.1
"""The share of a checkpoint's size that is left free for whatever else writes to the disk."""
_LOOKS, _LOOK_S = 20, 0.05
"""A deleted file keeps its room while it is open, and other writers open each for its header."""
FULL = (errno.ENOSPC, errno.EDQUOT)
_IN_VAIN = (
    "The disk is full, and the last deletion made no room, as under a snapshot. So the earlier "
    "checkpoints stay. Make room, or remove %s to let one more go."
)


class Expendable(NamedTuple):
    """In the order in which they go."""

    suspect: Collection[Path] = ()
    """Also other runs' earlier files, and unconfirmed ones that were passed without the name."""
    earlier: Collection[Path] = ()
    former: Collection[Path] = ()
    """The last files of related runs that have been passed."""

    @property
    def frees_room(self) -> bool:
        """A second link to a file frees none, and a writer that is killed can leave one."""
        return any(map(_freeing, self))


def by_worth(ages_s: Sequence[float]) -> list[int]:
    """The indexes of files of these ages, in the order in which to give them up.

    Each time it is the one that leaves the smallest ratio between the ages of its neighbors.
    """
    left, order = sorted(range(len(ages_s)), key=lambda index: -ages_s[index]), []
    while left:
        ages = [math.inf, *(max(ages_s[index], 0.0) for index in left), 0.0]
        gaps = [
            0.0 if newer >= REACH_S else (older + _RECENT_S) / (newer + _RECENT_S)
            for older, newer in zip(ages, ages[2:], strict=False)
        ]
        order.append(left.pop(gaps.index(min(gaps))))
    return order


def thin(earlier: Iterable[Path], keep: int) -> None:
    for path in list(_least_first(earlier))[: -keep or None]:
        delete(path)


def has_room(folder: Path, size: int) -> bool:
    return _free_bytes(folder) >= size * (1 + _SPARE)


def make_room(found: Expendable, target: Path, size: int, reserve: Callable[[], object]) -> None:
    """Calls `reserve`, which takes `size` bytes beside `target`, and deletes until it succeeds.

    Only a refusal shows a quota, and only a refusal costs the last earlier file or a former run's.
    Once files have been deleted in vain, no writer deletes for room before `note_saved`.
    """
    folder, marker = target.parent, _marker_of(target)
    sizes = _freeing(found.suspect) | _freeing(found.earlier)
    spare = len(sizes) - 1
    sizes |= _freeing(found.former)
    # All of them may not be enough, as when another program has filled the disk.
    paths = list(sizes) if _free_bytes(folder) + sum(sizes.values()) >= size else []
    if paths and marker.exists():
        log.warning(_IN_VAIN, marker)
        paths = []
    freed_bytes = 0
    while paths and len(sizes) - len(paths) < spare and freed_bytes < size:
        if has_room(folder, size):
            break
        freed_bytes += _give_up(paths, sizes)
    looks_left = _LOOKS
    while True:
        try:
            reserve()
        except OSError as error:
            if error.errno not in FULL:
                raise
            if paths and freed_bytes < size:
                freed_bytes += _give_up(paths, sizes)
            elif freed_bytes and (looks_left := looks_left - 1):
                time.sleep(_LOOK_S)
            else:
                if freed_bytes:
                    with contextlib.suppress(OSError):
                        marker.touch()
                raise
        else:
            return


def note_saved(target: Path) -> None:
    delete(_marker_of(target))
    delete(_marker_of(target, ".twice"))


def allow_one_more(target: Path) -> None:
    """For a state that is about to be lost. It works once until the next `note_saved`."""
    with contextlib.suppress(OSError):
        if not (spent := _marker_of(target, ".twice")).exists():
            _marker_of(target).rename(spent)


def _marker_of(target: Path, kind: str = "") -> Path:
    return target.with_name(f".{target.name}{kind}.deleted-in-vain")


def delete(path: Path) -> bool:
    """A file that cannot be deleted must not stop the next one from being saved."""
    try:
        path.unlink(missing_ok=True)
    except OSError as error:
        log.warning("Cannot delete %s: %s.", path, error.strerror)
        return False
    return True


def _free_bytes(folder: Path) -> float:
    """A file system that reports no size tells that it is full only by refusing."""
    return shutil.disk_usage(folder).free if os.statvfs(folder).f_blocks else math.inf


def _least_first(paths: Iterable[Path]) -> dict[Path, os.stat_result]:
    found, now = [], time.time()
    for path in sorted(paths):
        with contextlib.suppress(FileNotFoundError):
            found.append((path, path.stat()))
    return dict(found[index] for index in by_worth([now - _made_at_s(*each) for each in found]))


def _made_at_s(path: Path, stat: os.stat_result) -> float:
    with contextlib.suppress(OSError, ValueError):
        if 0 < (written_ms := form.read(form.Stored(path)).written_ms) < stat.st_mtime * 1000:
            return written_ms / 1000
    return stat.st_mtime


def _freeing(paths: Iterable[Path]) -> dict[Path, int]:
    return {path: stat.st_size for path, stat in _least_first(paths).items() if stat.st_nlink == 1}


def _give_up(paths: list[Path], sizes: Mapping[Path, int]) -> int:
    """Deletes the first, and returns its size."""
    if not delete(path := paths.pop(0)):
        return 0
    danger = "" if paths else " A ruined state can now replace the only good one."
    log.warning("The disk is full, so %s was deleted.%s", path, danger)
    return sizes[path]
