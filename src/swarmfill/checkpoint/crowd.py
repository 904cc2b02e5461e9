"""Lets a few of the workers that are preempted together write, since they share one storage.

A writer leaves a mark that names its run and step. The furthest step never waits for an earlier
one. Whatever goes wrong here only lets more workers write. See journal/last-saves.md.
"""

from __future__ import annotations

import contextlib
import glob
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint import history, writers

WRITERS = 3
"""So many write one step, since any of them may be the first to be killed."""
PATIENCE_S = 2.0
"""How long marks must show no heartbeat before their writers count as dead."""
_LOOK_EVERY_S = 0.1
_ABANDONED_S = 3600.0
_SUFFIX = ".writing"


@contextlib.contextmanager
def turn(
    target: Path,
    run: bytes,
    step: int,
    serves: Callable[[form.Contents], bool],
    on_life: Callable[[], object] = bool,
) -> Iterator[bool]:
    """Gives False if another writer has meanwhile put a checkpoint in place that `serves`."""
    prefix, first = f".{target.name}.{run[:8].hex()}-", _identity(target)
    heard, mark, give_up_at = dict[Path, int](), None, time.monotonic() + PATIENCE_S
    while True:
        ahead = _marks(target, prefix, step)  # First, since a mark goes once its file is in place.
        if (now := _identity(target)) != first and _is_served(target, serves):
            yield False
            return
        first = now
        if len(ahead) < WRITERS:
            with contextlib.suppress(FileExistsError):
                mark = _claim(target, f"{prefix}{step}")
                break
        if ahead != heard:
            heard, give_up_at = ahead, time.monotonic() + PATIENCE_S
            on_life()
        elif time.monotonic() > give_up_at and not any([*map(history.delete, ahead)]):
            break
        time.sleep(_LOOK_EVERY_S)
    with contextlib.ExitStack() as stack:
        if mark:
            stack.callback(history.delete, mark)
            stack.enter_context(writers.heartbeating(mark, PATIENCE_S))
        yield True
    for each in target.parent.glob(f".{glob.escape(target.name)}.*{_SUFFIX}"):
        with contextlib.suppress(OSError):
            if time.time() - each.stat().st_mtime > _ABANDONED_S:
                each.unlink()


def _claim(target: Path, name: str) -> Path | None:
    """Raises `FileExistsError` if all of the step's marks are taken."""
    for number in range(WRITERS):
        try:
            (mark := target.with_name(f"{name}-{number}{_SUFFIX}")).touch(exist_ok=False)
        except FileExistsError:
            continue
        except OSError:
            return None
        return mark
    raise FileExistsError


def _marks(target: Path, prefix: str, step: int) -> dict[Path, int]:
    """The last heartbeat of each writer of this step or a later one."""
    found = {}
    for mark in target.parent.glob(f"{glob.escape(prefix)}*{_SUFFIX}"):
        # NFS shows another machine's change only to whoever opens the file.
        with contextlib.suppress(OSError, ValueError), mark.open("rb") as file:
            if int(mark.name.removeprefix(prefix).partition("-")[0]) >= step:
                found[mark] = os.fstat(file.fileno()).st_mtime_ns
    return found


def _identity(target: Path) -> tuple[int, int] | None:
    with contextlib.suppress(OSError), target.open("rb") as file:
        status = os.fstat(file.fileno())
        return status.st_ino, status.st_mtime_ns
    return None


def _is_served(target: Path, serves: Callable[[form.Contents], bool]) -> bool:
    """It has only just been written, so it is not read through."""
    with contextlib.suppress(OSError, ValueError):
        return serves(form.read(form.Stored(target)))
    return False
