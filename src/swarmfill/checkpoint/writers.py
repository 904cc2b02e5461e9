"""How several writers of one checkpoint's name keep out of each other's way."""

from __future__ import annotations

import contextlib
import errno
import fcntl
import glob
import logging
import os
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO, Any

from swarmfill import shortage
from swarmfill.checkpoint import bids, history, retention
from swarmfill.checkpoint.copies import Copy
from swarmfill.checkpoint.ranking import supersedes
from swarmfill.net.machine import machine_id

log = logging.getLogger(__name__)

TURN_S = 10.0
"""How long one writer waits for another, whose machine may be gone."""
LOOK_EVERY_S = 0.02
_ABANDONED_S = 3600.0
"""A file system may hide other machines' locks, so a draft that has none may still be in use."""
_NO_LOCKS = (errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP)
"""As from Lustre that is mounted without `flock`, or from NFS with no lock daemon."""
_last_try: dict[Path, object] = {}


def claim(target: Path, shared: bool) -> tuple[Path, IO[Any], bool]:
    """Opens and locks a draft. Raises `BlockingIOError` if another pull has the `shared` one.

    It also says whether the draft is the shared one, which it never is where nothing can be locked.
    """
    try:
        if shared:
            return *_claim_shared(target), True
    except OSError as error:
        if error.errno not in _NO_LOCKS:
            raise
    while True:
        own = bids.own_draft(target)
        with contextlib.suppress(BlockingIOError):
            return own, _lock(own, os.O_RDWR | os.O_CREAT, if_possible=True), False


def release(draft: IO[Any]) -> None:
    with draft, contextlib.suppress(OSError):
        fcntl.flock(draft, fcntl.LOCK_UN)  # A fork would keep the lock alive.


def _claim_shared(target: Path) -> tuple[Path, IO[Any]]:
    path = target.with_name(f"{target.name}.partial")
    try:
        return path, _lock(path, os.O_RDWR | os.O_CREAT)
    except PermissionError:  # Another user's pull has left it.
        pass
    try:
        with _lock(path, os.O_RDONLY):
            path.unlink()
    except (PermissionError, FileNotFoundError):  # It may be in use, or is not ours to delete.
        path = target.with_name(f"{target.name}.partial-{os.geteuid()}")
    return path, _lock(path, os.O_RDWR | os.O_CREAT)


@contextlib.contextmanager
def turn(target: Path, kind: str = "") -> Iterator[bool]:
    """False if another writer kept its turn too long. A turn of a special `kind` is a short one.

    Some file systems lock only within each machine, so the turn is a folder as well as a lock.
    """
    path, wait_s = target.with_name(f".{target.name}{kind}.turn"), TURN_S / (4 if kind else 1)
    folder, give_up_at = path.with_suffix(".held"), time.monotonic() + wait_s
    with contextlib.ExitStack() as stack:
        while ours := time.monotonic() < give_up_at:
            try:
                stack.enter_context(file := _lock(path, os.O_RDWR | os.O_CREAT))
            except BlockingIOError:
                time.sleep(LOOK_EVERY_S)
                continue
            except OSError as error:
                if error.errno in _NO_LOCKS:
                    ours = stack.enter_context(_turn_without_locks(folder, wait_s))
                break
            stack.callback(fcntl.flock, file, fcntl.LOCK_UN)  # A fork would keep it alive.
            stack.callback(history.delete, path)
            with contextlib.suppress(OSError):
                os.fchmod(file.fileno(), 0o666)  # For other users' writers.
            ours = stack.enter_context(_turn_among_machines(folder, wait_s))
            break
        yield ours


@contextlib.contextmanager
def _turn_among_machines(folder: Path, wait_s: float) -> Iterator[bool]:
    """For the writer that has the lock, so a folder that bears its machine's id is a dead one's."""
    mark = folder / str(machine_id() or os.urandom(8).hex())
    with contextlib.suppress(OSError):
        mark.rmdir()
        folder.rmdir()
    with contextlib.ExitStack() as stack:
        ours = stack.enter_context(_turn_without_locks(folder, wait_s))
        if not (ours or folder.exists()):  # Another machine has died in its turn.
            ours = stack.enter_context(_turn_without_locks(folder, wait_s))
        if ours:
            stack.callback(_remove, mark)
            with contextlib.suppress(OSError):
                mark.mkdir()
                folder.chmod(0o777)  # For other users' writers.
        yield ours


@contextlib.contextmanager
def _turn_without_locks(folder: Path, wait_s: float) -> Iterator[bool]:
    """Only one writer can make a folder. One that shows no heartbeat for a whole wait is a dead
    one's.

    Whoever removes that does not take the turn, since several may find it dead at once.
    """
    first, give_up_at = _modified_ns(folder), time.monotonic() + wait_s
    with contextlib.ExitStack() as stack:
        while ours := time.monotonic() < give_up_at:
            try:
                folder.mkdir()
            except FileExistsError:
                time.sleep(LOOK_EVERY_S)
                continue
            except OSError:  # A full disk must still be cleared.
                break
            stack.callback(_remove, folder)
            stack.enter_context(heartbeating(folder))
            break
        if not ours and first and _modified_ns(folder) == first:
            _remove(folder)
        yield ours


def _modified_ns(path: Path) -> int:
    with contextlib.suppress(OSError):
        return path.stat().st_mtime_ns
    return 0


def _remove(folder: Path) -> None:
    with contextlib.suppress(OSError):
        for mark in folder.iterdir():
            mark.rmdir()
        folder.rmdir()


class Others:
    """The drafts of other writers, which take room now and will give most of it back."""

    def __init__(self, target: Path) -> None:
        self._target = target
        self._signs: list[tuple[Path, int]] = []
        self._give_up_at = 0.0

    def are_busy(self, own: Path | None) -> bool:
        """A save is waited for while it lives. A pull may itself be waiting, for this worker."""
        signs = [
            (path, 0 if _is_shared(path) else heartbeat_ns)
            for path in _drafts(self._target)
            if path != own and (heartbeat_ns := _last_heartbeat_ns(path))
        ]
        if signs != self._signs:
            self._signs, self._give_up_at = signs, time.monotonic() + TURN_S
        return bool(signs) and time.monotonic() < self._give_up_at


@contextlib.contextmanager
def heartbeating(
    draft: Path, patience_s: float | None = None, touch: Callable[[Path], None] = os.utime
) -> Iterator[None]:
    """A lock outlives a machine that is frozen or gone, and a long sync shows no progress."""

    def heartbeat() -> None:
        with contextlib.suppress(OSError):
            touch(draft)  # By name, so as to leave the checkpoint that it becomes alone.

    # Without heartbeats, others only stop waiting for this writer.
    with shortage.repeating(heartbeat, (patience_s or TURN_S) / 10, "swarmfill-save"):
        yield


def tidy(target: Path, short_of_room: bool = False, run: bytes = b"") -> None:
    """Deletes the drafts of writers that have died. One that was finished gets a name."""
    for path in _drafts(target):
        with contextlib.suppress(OSError):
            abandoned = time.time() - path.stat().st_mtime > _ABANDONED_S
            if short_of_room or abandoned:
                with _lock(path, os.O_RDONLY, if_possible=abandoned):
                    is_worthy = is_worth_a_name(path, target, short_of_room)
                    if is_worthy or retention.is_heir(path, target, run):
                        give_name(path, target)
                    else:
                        path.unlink()


def drop_failed_tries(draft: Path, target: Path) -> None:
    """Deletes this worker's drafts that the new one supersedes, lest failing renames fill the disk.

    With no locks, one that is second-hand may be a live pull's, unless this process wrote it.
    """
    with contextlib.suppress(OSError, ValueError):
        new = Copy(draft)
        last, _last_try[target] = _last_try.get(target), _identity(new)
        for path in {*_drafts(target)} - {draft}:
            old = Copy.at(path)
            if old and old.contents.witnesses == new.contents.witnesses and supersedes(new, old):
                is_own = _identity(old) == last or not old.contents.second_hand
                with contextlib.suppress(OSError), _lock(path, os.O_RDONLY, if_possible=is_own):
                    if not _is_shared(path):
                        path.unlink()


def _identity(draft: Copy) -> object:
    return draft.stat.st_ino, draft.contents.written_ms, draft.contents.root


def give_name(draft: Path, target: Path) -> None:
    log.warning("A save that was cut short had finished %s.", retention.set_beside(draft, target))


def is_worth_a_name(draft: Path, target: Path, short_of_room: bool = False) -> bool:
    """A pull's may be a mere copy that it began from, and gives way to a worker's last save."""
    if not (copy := Copy.at(draft)):
        return False
    if _is_shared(draft) and (short_of_room or retention.holder(target, copy.contents)):
        return False
    return copy.whole


def _drafts(target: Path) -> list[Path]:
    name, own = glob.escape(target.name), bids.OWN_PATTERN
    endings = ".partial", f".partial-{os.geteuid()}", own, own + bids.SUFFIX
    return sorted(path for each in endings for path in target.parent.glob(name + each))


def _is_shared(draft: Path) -> bool:
    return draft.suffix.startswith(".partial")


def _last_heartbeat_ns(path: Path) -> int:
    """0 unless a writer has this draft, and it takes room."""
    try:
        if path.stat().st_size:
            _lock(path, os.O_RDONLY).close()
    except BlockingIOError:
        return _modified_ns(path)
    except OSError:
        pass
    return 0


def _lock(path: Path, flags: int, if_possible: bool = False) -> IO[Any]:
    writing = flags & os.O_RDWR  # NFS gives an exclusive lock only to a writer.
    with contextlib.ExitStack() as stack:
        descriptor = os.open(path, flags, 0o666)
        file = stack.enter_context(open(descriptor, "r+b" if writing else "rb"))
        try:
            fcntl.flock(file, (fcntl.LOCK_EX if writing else fcntl.LOCK_SH) | fcntl.LOCK_NB)
        except OSError as error:
            if error.errno not in _NO_LOCKS:
                raise
            if not if_possible:
                if flags & os.O_CREAT and not os.fstat(descriptor).st_size:
                    path.unlink(missing_ok=True)  # It was made only to be locked.
                raise
        # The lock's last holder may have just renamed this very file.
        if not path.exists() or not os.path.samestat(os.fstat(descriptor), path.stat()):
            raise BlockingIOError
        stack.pop_all()
    return file
