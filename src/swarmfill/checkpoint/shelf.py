"""Decides which checkpoint gets the name that was asked for, and keeps the other beside it.

That name is what a restore loads, so it goes to the furthest state that has not gone bad. A file is
deleted only for one that is at least as good in every way.
"""

from __future__ import annotations

import functools
import glob
import os
from dataclasses import dataclass
from pathlib import Path

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint.finite import Worst, worst, worst_values
from swarmfill.net import files

_CONFIRMED = 2
"""This many witnesses rule out a fault in one of them."""


@dataclass(frozen=True)
class Placed:
    path: Path
    """Where the new checkpoint is."""
    reason: str = ""
    """Why that is not the name that was asked for."""
    kept: Path | None = None
    """Where the file that had that name is now, unless the new one supersedes it."""


class _Copy:
    def __init__(self, file: memoryview) -> None:
        self._file, self.contents = file, form.read(file)
        tensors = self.contents.description.tensors
        views = form.views(file, tensors)
        self._tensors = {t.name: (t.dtype, view) for t, view in zip(tensors, views, strict=True)}
        self._worst = worst_values(self.contents.description.values)
        self._names = [*self._tensors, *self._worst]

    @classmethod
    def at(cls, path: Path) -> _Copy | None:
        try:
            return cls(form.open_file(path))
        except (OSError, ValueError):
            return None

    @functools.cached_property
    def whole(self) -> bool:
        return form.intact(self._file)

    @property
    def confirmed(self) -> bool:
        """Version 1 does not say, and gets the benefit of the doubt."""
        return not 0 < len(self.contents.witnesses) < _CONFIRMED

    def spoiled(self, other: _Copy, least: Worst = Worst.INFINITE) -> str | None:
        """A tensor or value that is worse here than in `other`. Infinity all along is a mask."""
        for name in self._names:
            if (found := self._scan(name)) >= least and found > other._scan(name):
                return name
        return None

    def _scan(self, name: str) -> Worst:
        if name not in self._worst and name in self._tensors:
            self._worst[name] = worst(*self._tensors[name])
        return self._worst.get(name, Worst.INFINITE)  # A new one may be a mask too.


def place(draft: Path, target: Path) -> Placed:
    """Renames a sealed draft. At every moment `target` is whole, and no better copy is nameless."""
    new, old = _Copy(form.open_file(draft)), _Copy.at(target)
    kept = None
    if reason := _objection(new, old) if old else "":
        path = _beside(target, new)
    else:
        path = target
        if target.exists() and target.stat().st_size and not (old and _supersedes(new, old)):
            kept = _keep(target, old if old and old.whole else None)
    earlier = target.parent.glob(f"{glob.escape(target.stem)}.{_run_label(new)}-*")
    surplus = [each for each in earlier if each != path and _is_surplus(each, target, new)]
    files.publish(draft, path)
    for each in surplus:
        each.unlink(missing_ok=True)
    return Placed(path, reason, kept)


def _objection(new: _Copy, old: _Copy) -> str:
    """Why `old` should keep its name, if it should."""
    ours, theirs = new.contents, old.contents
    if name := new.spoiled(old):
        reason = f"it is at step {theirs.step}, and {name!r} has gained NaN or infinity since"
    elif theirs.step > ours.step and not old.spoiled(new, Worst.NAN):
        whose = "this" if theirs.run == ours.run else "another"
        reason = f"it holds a later step, {theirs.step}, of {whose} run"
    elif theirs.step == ours.step and theirs.root != ours.root and old.confirmed > new.confirmed:
        reason = "it holds other bytes for the same step, and more workers vouched for those"
    else:
        reason = ""
    return reason if reason and old.whole else ""


def _supersedes(new: _Copy, old: _Copy) -> bool:
    ours, theirs = new.contents, old.contents
    return (
        ours.run == theirs.run
        and (ours.step > theirs.step or (ours.step, ours.root) == (theirs.step, theirs.root))
        and new.confirmed >= old.confirmed
        and not new.spoiled(old)
    )


def _is_surplus(path: Path, target: Path, new: _Copy) -> bool:
    """Only a file that a pull has named is a pull's to delete."""
    old = _Copy.at(path)
    return old is not None and path == _beside(target, old) and _supersedes(new, old)


def _keep(target: Path, old: _Copy | None) -> Path:
    """By a second link, so that `target` is never missing."""
    unknown = f"{target.stem}.unknown-{os.urandom(4).hex()}{target.suffix}"
    path = _beside(target, old) if old else target.with_name(unknown)
    path.unlink(missing_ok=True)  # The same step, left by a pull that was interrupted here.
    path.hardlink_to(target)
    files.sync(path.parent)
    return path


def _beside(target: Path, copy: _Copy) -> Path:
    label = f"{_run_label(copy)}-{copy.contents.step}-{copy.contents.root[:4].hex()}"
    label += "" if copy.confirmed else "-unconfirmed"
    return target.with_name(f"{target.stem}.{label}{target.suffix}")


def _run_label(copy: _Copy) -> str:
    return copy.contents.run[:4].hex() or "none"
