"""Files that are replaced whole or not at all, and keys that must be private."""

from __future__ import annotations

import contextlib
import errno
import os
from collections.abc import Iterator
from pathlib import Path

from swarmfill.errors import CredentialsError

_AT_FDCWD, _RENAME_EXCHANGE = -100, 2


def require_private(key_path: Path) -> None:
    """Its group may read it, which is how a service is given a key that it does not own."""
    if key_path.stat().st_mode & 0o027:
        raise CredentialsError(
            f"The key {key_path} is open to other users. Make it private with `chmod 600`."
        )


def write(path: Path, data: bytes, mode: int = 0o644) -> None:
    """The file has `mode` from its first byte on, whatever the umask: root writes for services."""
    flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL
    with replacing(path) as draft, open(os.open(draft, flags, mode), "wb") as file:
        with contextlib.suppress(PermissionError):  # Some file systems have no modes.
            os.fchmod(file.fileno(), mode)
        file.write(data)


@contextlib.contextmanager
def replacing(path: Path) -> Iterator[Path]:
    """A name for a new file, which becomes `path` unless the block raises."""
    draft = path.with_name(f".{path.name}.{os.urandom(6).hex()}")
    try:
        yield draft
        publish(draft, path)
    finally:
        draft.unlink(missing_ok=True)


def publish(draft: Path, path: Path) -> None:
    """Renames `draft` to `path`, so that even a power cut leaves the old file or the new."""
    sync(draft)
    draft.replace(path)
    sync(path.parent)


def exchange(one: Path, other: Path) -> bool:
    """Swaps two files' names in one step. False if that is not possible here."""
    import ctypes  # A sidecar does without it.

    rename = getattr(ctypes.CDLL(None), "renameat2", None)
    if not rename or rename(_AT_FDCWD, bytes(one), _AT_FDCWD, bytes(other), _RENAME_EXCHANGE):
        return False
    sync(other.parent)
    return True


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:  # Some network and FUSE file systems cannot sync a folder.
        if error.errno != errno.EINVAL or not path.is_dir():
            raise
    finally:
        os.close(descriptor)
