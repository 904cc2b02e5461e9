"""Takes a checkpoint from a running group, and loads one to found a run from."""

from __future__ import annotations

import contextlib
import glob
import math
import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple, TypeVar

from swarmfill.checkpoint import ancestry
from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.bucket.download import Download
from swarmfill.checkpoint.displacement import displaced
from swarmfill.checkpoint.locations import Location, locate
from swarmfill.checkpoint.mending import mend
from swarmfill.checkpoint.saving import pull
from swarmfill.descent import Origin
from swarmfill.errors import SwarmfillError
from swarmfill.net import revocation
from swarmfill.state import condition, restoring
from swarmfill.state.contents import Content, Superseded, in_memory
from swarmfill.state.layout import State

__all__ = ["mend", "pull", "read", "restore"]

T = TypeVar("T")

_TRIES = 3


def restore(
    state: State,
    path: Path | str,
    prefer: restoring.Preferences | None = None,
    root: object = None,
    skip_samples: int = 0,
) -> int:
    """Loads a checkpoint into `state` in place, and returns its step, to pass to `found`.

    A truncated or altered file, or one of another layout, raises before anything is loaded. A
    bucket's bytes go straight into a state that has been in no run. If that fails midway, `found`
    refuses the state.
    Workers that this process starts from now on refuse the names that the checkpoint's run did,
    and a run that it founds from `state` at that step counts as a continuation of the checkpoint's.
    `root` is the program's own dict or list, if `state` only wraps that.
    """

    def load(found: _Found) -> int:
        contents, sides = found.contents, prefer or restoring.Preferences()
        saved = restoring.Saved(
            contents.description, found.tensors, contents.step, sides, skip_samples
        )
        restoring.restore(state, saved)
        if found.has_changed():
            condition.note_mixed(state)
            raise SwarmfillError(
                f"{path} was written to while it was restored. The state may be a mixture: do not "
                "train on it. Restore it again once the writer has finished."
            )
        _remember(found, state, root)
        return contents.step

    ancestry.release_unused()
    return _using(locate(path), "restore", load)


def read(path: Path | str, purpose: str) -> tuple[form.Contents, Sequence[memoryview]]:
    """A checkpoint whose every byte has been checked, and each tensor's bytes."""
    return read_with(path, purpose, lambda contents, tensors: (contents, in_memory(tensors)))


def header(place: Location) -> form.Contents:
    """Nothing is checked. Raises `OSError`, `ValueError` or `SwarmfillError`."""
    if isinstance(place, Path):
        return form.read(form.Stored(place))
    with contextlib.closing(Download(place, "read")) as download:
        return download.find()[0]


def read_with(
    path: Path | str, purpose: str, reader: Callable[[form.Contents, Sequence[Content]], T]
) -> T:
    """`reader` fetches what it needs. It is called again if a writer replaces the checkpoint."""
    return _using(locate(path), purpose, lambda found: reader(found.contents, found.tensors))


class _Found(NamedTuple):
    contents: form.Contents
    tensors: Sequence[Content]
    beside: Iterable[form.Contents]
    has_changed: Callable[[], bool] = lambda: False
    named_at_s: float = 0.0


def _remember(found: _Found, state: State, root: object) -> None:
    """Going back to an earlier file must not undo the later ones' revocations. Each is signed."""
    own, runs, chosen_at_s = found.contents, dict[Origin, None](), found.named_at_s
    revocation.restored.update(own.revocations)
    for each in found.beside:
        revocation.restored.update(each.revocations)
        runs[Origin(each.run, each.descent, each.time_ms)] = None
        if each.run == own.run and each.step > own.step:
            chosen_at_s = math.inf
    position = own.run, own.step, own.descent, own.time_ms
    held = ancestry.Ancestor(*position, tuple(runs), chosen_at_s, is_restored=True)
    # Beside a worker, it is a teacher or is being evaluated, and must be free to go.
    container = None if condition.has_worker() else ancestry.Container(root)
    ancestry.note_held(held, state, lambda: container)


def _using(place: Location, purpose: str, use: Callable[[_Found], T]) -> T:
    if isinstance(place, Path):
        if later := displaced(Path(os.path.realpath(place))):
            raise form.BadCheckpoint(
                f"Cannot {purpose} {place}: an earlier release has put it in the place of a later "
                f"step of its run. Rename {later} to it, or move that away. Nothing was loaded."
            )
        stored, contents, views = _open(place, purpose)
        named_at_s = stored.stat.st_ctime
        return use(_Found(contents, views, _beside(place), stored.has_changed, named_at_s))
    with contextlib.closing(Download(place, purpose)) as download:
        for _ in range(_TRIES - 1):
            with contextlib.suppress(Superseded):
                return use(_Found(*download.find()))
        return use(_Found(*download.find()))


def _beside(path: Path) -> Iterator[form.Contents]:
    real = Path(os.path.realpath(path))
    for each in real.parent.glob(f"{glob.escape(real.name.partition('.')[0])}*"):
        with contextlib.suppress(OSError, ValueError):
            if each != real and each.is_file():
                yield form.read(form.Stored(each))


def _open(path: Path | str, purpose: str) -> tuple[form.Stored, form.Contents, list[memoryview]]:
    try:
        contents = form.check(stored := form.Stored(path))
        file = stored.map()
    except (OSError, ValueError) as error:
        reason = error.strerror if isinstance(error, OSError) else error
        message = f"Cannot {purpose} {path}: {reason}. Nothing was loaded."
        raise form.BadCheckpoint(message) from None
    return stored, contents, form.views(file, contents.description.tensors)
