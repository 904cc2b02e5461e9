"""The checkpoints that lie in a folder: what each holds, and which are a writer's to touch."""

from __future__ import annotations

import contextlib
import functools
import glob
import os
from collections.abc import Iterator
from pathlib import Path

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.finite import Worst, worst
from swarmfill.checkpoint.ranking import Checkpoint

LONGEST_LABEL_BYTES = 50
"""What `beside` adds to a name, for a step of up to ten digits."""


class Copy(Checkpoint):
    """A checkpoint in a file. The file keeps its room on the disk while this lives."""

    def __init__(self, path: Path) -> None:
        self._file = form.Stored(path)
        self.stat = self._file.stat
        super().__init__(form.read(self._file), self.stat.st_mtime)
        self._scanned: dict[tuple[str, bool], Worst] = {}

    @classmethod
    def at(cls, path: Path) -> Copy | None:
        """None if there is no checkpoint. Any other error proves nothing."""
        try:
            return cls(path)
        except (FileNotFoundError, ValueError):
            return None

    def _is_whole(self) -> bool:
        return form.intact(self._file)

    @functools.cached_property
    def _places(self) -> dict[str, tuple[str, slice]]:
        own = self.contents.description.tensors
        places = zip(own, form.places(self._file, own), strict=True)
        return {each.name: (each.dtype, where) for each, where in places}

    def _worst_in(self, tensor: str, masks: bool) -> Worst:
        if (tensor, masks) not in self._scanned:
            dtype, where = self._places[tensor]
            pieces = (memoryview(self._file[each]) for each in form.chunks(where.start, where.stop))
            found = (worst(dtype, piece, masks) for piece in pieces)
            self._scanned[tensor, masks] = max(found, default=Worst.FINITE)
        return self._scanned[tensor, masks]


def beside(target: Path, copy: Copy, mark: str = "") -> Path:
    return target.with_name(f"{target.stem}.{copy.label}{mark}{target.suffix}")


def named(target: Path, mark: str = "") -> Iterator[tuple[Path, Copy]]:
    """Only a file that a writer has named, and that no link leads to, is a writer's to touch."""
    linked = {os.path.realpath(each) for each in target.parent.glob("*") if each.is_symlink()}
    paths = target.parent.glob(f"{glob.escape(target.stem)}.*-*{mark}{glob.escape(target.suffix)}")
    for path in sorted(paths):
        copy = None
        with contextlib.suppress(OSError):
            copy = Copy.at(path) if path.is_file() else None
        if copy and path == beside(target, copy, mark) and os.path.realpath(path) not in linked:
            yield path, copy
