"""The list of the files that a save has written to a checkpoint's folder."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

import msgspec
import xxhash

from swarmfill.torch.integrations.folders import HIDDEN, STAMP, Stamp, stamp_of

MANIFEST = f"{HIDDEN}manifest.json"
UNCHECKED = f"{HIDDEN}unchecked"
"""While it is there, a resume is refused. An operator who has looked at the files deletes it."""
_CHUNK_BYTES = 1 << 20


class Manifest(msgspec.Struct, frozen=True):
    stamp: Stamp
    hashes: dict[str, str]
    """By each file's path in the folder."""
    made_up: bool = False
    """Whether it was written only because the checkpoint of an earlier step was missed."""
    unchecked: tuple[str, ...] = ()
    """The files that another writer may have written, for all that this save could tell."""

    @classmethod
    def of(cls, folder: Path, names: Iterable[str], stamp: Stamp, made_up: bool) -> Manifest:
        return cls(stamp, {name: _hash(folder / name) for name in names}, made_up)

    def matches(self, folder: Path) -> bool:
        """Whether the folder holds this checkpoint, byte for byte."""
        try:
            same = (_hash(folder / name) == known for name, known in self.hashes.items())
            return stamp_of(folder) == self.stamp and all(same)
        except (FileNotFoundError, IsADirectoryError, NotADirectoryError):
            return False

    def write_to(self, folder: Path) -> None:
        """The stamp comes last, since it tells other workers that the checkpoint is written."""
        if self.unchecked:
            (folder / UNCHECKED).touch()
        else:
            (folder / UNCHECKED).unlink(missing_ok=True)
        (folder / MANIFEST).write_bytes(msgspec.json.encode(self, order="deterministic"))
        self.stamp.write_to(folder)


def manifest_of(folder: Path) -> Manifest | None:
    try:
        return msgspec.json.decode((folder / MANIFEST).read_bytes(), type=Manifest)
    except (FileNotFoundError, NotADirectoryError, msgspec.DecodeError):
        return None


def files_in(folder: Path) -> dict[str, tuple[int, ...]]:
    """The folder's files, without Swarmfill's own and those of checkpoints inside it.

    Each has its inode, size and time, which change when the file is written.
    """
    found: dict[str, tuple[int, ...]] = {}
    for home, inner, names in os.walk(folder):
        inner[:] = [
            each
            for each in inner
            if not (each.startswith(HIDDEN) or os.path.exists(Path(home, each, STAMP)))
        ]
        for path in (Path(home, name) for name in names):
            with contextlib.suppress(OSError):
                if not path.name.startswith((HIDDEN, STAMP)) and path.is_file():
                    status = path.stat()
                    version = status.st_ino, status.st_size, status.st_mtime_ns
                    found[str(path.relative_to(folder))] = version
    return found


def _hash(path: Path) -> str:
    hasher = xxhash.xxh3_128()
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            hasher.update(chunk)
    return hasher.hexdigest()
