"""The checkpoints that lie in a folder: what each holds, and which are a writer's to touch."""

from __future__ import annotations

import contextlib
import functools
import glob
import os
from collections.abc import Iterator
from pathlib import Path

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.finite import Worst, seeded_state, worst, worst_values

CONFIRMED = 2
"""This many witnesses rule out a fault in one of them."""
EARLIER = "-earlier"
SUSPECT = "-suspect"
"""An earlier file that holds infinity which the checkpoint lacks, perhaps on purpose."""
ASIDE = "-aside"
"""An earlier file of a run that was not free to take the name. Each such run has its own."""
LONGEST_LABEL_BYTES = 50
"""What `beside` adds to a name, for a step of up to ten digits."""


class Copy:
    """Anything here may raise `OSError`. The file keeps its room on the disk while this lives."""

    def __init__(self, path: Path) -> None:
        self._file = form.Stored(path)
        self.contents, self.stat = form.read(self._file), self._file.stat
        self._scanned: dict[tuple[str, bool], Worst] = {}

    @classmethod
    def at(cls, path: Path) -> Copy | None:
        """None if there is no checkpoint. Any other error proves nothing."""
        try:
            return cls(path)
        except (FileNotFoundError, ValueError):
            return None

    @functools.cached_property
    def whole(self) -> bool:
        return form.intact(self._file)

    @property
    def confirmed(self) -> bool:
        """Version 1 does not say, and gets the benefit of the doubt."""
        return not 0 < len(set(self.contents.witnesses)) < CONFIRMED

    def spoiled(self, other: Copy, least: Worst = Worst.INFINITE) -> str | None:
        """A tensor or value that is worse here than in `other`. Infinity all along is a mask."""
        for name in (*self._tensors, *self._numbers):
            if (found := self._scan(name)) < least:
                continue
            if found > other._scan(name) or self._scan(name, True) > other._scan(name, True):
                return name
        return None

    def ruined(self, other: Copy) -> bool:
        """A tensor has gained NaN, which no program does on purpose."""
        return self.spoiled(other, Worst.NAN) in self._tensors

    @functools.cached_property
    def _seeded(self) -> tuple[bytes, dict[str, tuple[str, bytes]]]:
        return seeded_state(self.contents.description.seeded)

    @functools.cached_property
    def _tensors(self) -> dict[str, tuple[str, form.File, slice]]:
        own = self.contents.description.tensors
        places = zip(own, form.places(self._file, own), strict=True)
        found: dict[str, tuple[str, form.File, slice]] = {
            f"seeded:{name}": (dtype, memoryview(data), slice(0, len(data)))
            for name, (dtype, data) in self._seeded[1].items()
        }
        return {each.name: (each.dtype, self._file, where) for each, where in places} | found

    @functools.cached_property
    def _numbers(self) -> dict[str, Worst]:
        seeded = {f"seeded:{name}": each for name, each in worst_values(self._seeded[0]).items()}
        return worst_values(self.contents.description.values) | seeded

    def _scan(self, name: str, masks: bool = False) -> Worst:
        """What is new may be a mask, or a plain number such as the best loss so far."""
        if name not in self._tensors:
            return Worst.FINITE if masks else self._numbers.get(name, Worst.INFINITE)
        if (name, masks) not in self._scanned:
            dtype, file, where = self._tensors[name]
            pieces = (memoryview(file[each]) for each in form.chunks(where.start, where.stop))
            found = (worst(dtype, piece, masks) for piece in pieces)
            self._scanned[name, masks] = max(found, default=Worst.FINITE)
        return self._scanned[name, masks]


def beside(target: Path, copy: Copy, mark: str = "") -> Path:
    contents = copy.contents
    label = f"{contents.run[:4].hex() or 'none'}-{contents.step}-{contents.root[:4].hex()}"
    label += "" if copy.confirmed else "-unconfirmed"
    return target.with_name(f"{target.stem}.{label}{mark}{target.suffix}")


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
