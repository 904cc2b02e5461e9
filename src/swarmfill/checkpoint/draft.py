"""The file that a pull fills, which takes the checkpoint's name only once it is whole."""

from __future__ import annotations

import contextlib
import dataclasses
import errno
import functools
import itertools
import logging
import os
import shutil
import stat
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any, NoReturn

from swarmfill.checkpoint import file_format as form
from swarmfill.checkpoint import file_store, history, retention, writers
from swarmfill.checkpoint.bucket.draft import BucketDraft
from swarmfill.checkpoint.captures import read_tensors
from swarmfill.checkpoint.copies import LONGEST_LABEL_BYTES, Copy, named
from swarmfill.checkpoint.locations import Location, Url
from swarmfill.checkpoint.ranking import EARLIER
from swarmfill.checkpoint.retention import Placed, Rivalry
from swarmfill.errors import ConfigError, FolderUnavailable, StorageFailed, SwarmfillError
from swarmfill.state.layout import Capture, Description

log = logging.getLogger(__name__)

_PAGE_BYTES = 4096


class _Saved(Exception):
    """Another writer has saved the same, so nothing need be deleted to save it again."""


class Draft:
    """A `State` that takes any layout, in `PATH.partial`. A failed pull leaves that to resume.

    A worker's `own` has another name, so that any number can save at once, and beside a pull.
    No file is deleted for a draft before `load`, when a state is known to be there.
    """

    def __init__(self, path: Path, resume: bool, own: bool = False) -> None:
        self._resume, self._own = resume, own
        self.description = Description((), b"", b"")
        self.rivalry = Rivalry()
        """A pull sets it before `load`."""
        self._path: Path | None = None
        self._file: IO[Any]
        self._worthless = self._resumable = False
        self._saving: form.Contents | None = None
        self._placed: Placed | None = None
        self._threads = contextlib.ExitStack()
        try:
            self._target = target_of(path)
            self._through_link = self._target.name != path.name or _was_linked(self._target)
            self._claim()
            self._keep_whole_draft()
        except OSError as error:
            if error.errno not in history.FULL:  # Otherwise `load` makes room for one more file.
                raise FolderUnavailable(f"Cannot write beside {path}: {error.strerror}.") from None
        if resume and self._path and not self._size():
            self._seed()

    def last(self) -> form.Contents | None:
        """What the current checkpoint claims to hold."""
        with contextlib.suppress(OSError, ValueError):
            return form.read(form.Stored(self._target))
        return None

    def close(self) -> None:
        if self._path and not self._file.closed and (self._worthless or not self._size()):
            history.delete(self._path)
        self._release()

    def capture(self) -> NoReturn:
        raise TypeError("a checkpoint that is being pulled has no step to serve")

    def load(self, description: Description) -> Draft:
        if self._path and retention.is_heir(self._path, self._target, self._run):
            with self._writing():
                self._keep_whole_draft(is_heir=True)
        self._begin(description)
        room, size = file_store.room_in(self._file), self._size()
        spare = size - form.LENGTH.size - room - description.nbytes
        fits = 0 < room <= form.MAX_HEADER_BYTES and (
            spare >= 0 if form.tail(description) else spare == 0
        )
        if not (self._resume and fits):
            room = _room_for(form.header(form.Contents(description, 0, b"", b"")))
        self._resume = True  # A retry at a newer step keeps what has arrived.
        size = form.LENGTH.size + room + description.nbytes
        if left_bytes := retention.room_to_leave(self._target, self.rivalry):
            self._reserve(size + left_bytes, f", with room to go on saving {self._target.name}")
        self._reserve(size)
        with self._writing():
            file_store.write_at(self._file, 0, form.LENGTH.pack(room) + b"\0")  # None opens this.
        return self

    def buffers(self) -> NoReturn:
        raise TypeError("a checkpoint that is being pulled is written through its store")

    def store(self) -> file_store.FileStore:
        head = memoryview(form.LENGTH.pack(file_store.room_in(self._file)))
        places = form.places(head, self.description.tensors)
        return file_store.FileStore(self._file, places, self._unwritable)

    def finish(self, description: Description) -> None:
        self.description = description

    def publish(self, contents: form.Contents, keep: int | None = None, doubt: str = "") -> Placed:
        """With no `keep`, it deletes no more than the last writer of this name was told to."""
        contents = dataclasses.replace(contents, doubted=bool(doubt or self.rivalry.dispute))
        text = form.header(contents := self._noted(contents, keep))
        room, description = file_store.room_in(self._file), self.description
        if len(text) > room:  # The values have grown since the room was set aside.
            room = _room_for(text)
        self._reserve(_size_of(description, room))
        with self._writing():
            file_store.seal(self._file, room, text, description)
        return self.place(contents, doubt)

    def write(self, contents: form.Contents, capture: Capture) -> form.Contents:
        """Copies a state that this process holds. Give the result to `place`."""
        description = contents.description
        return self.fill(contents, read_tensors(capture, description, self.order(description)))

    def order(self, description: Description) -> Sequence[int]:
        return form.order(description.tensors)

    def fill(self, contents: form.Contents, tensors: Iterable[memoryview]) -> form.Contents:
        """As `write`, from the tensors' bytes in this draft's `order`."""
        self._begin(description := contents.description)
        text, tail = form.header(contents := self._noted(contents, None)), form.tail(description)
        room = _room_for(text)
        self._saving = contents
        try:
            self._reserve(_size_of(description, room))
        except _Saved as saved:
            self._placed = saved.args[0]
            return contents
        assert self._path
        self._threads.enter_context(writers.heartbeating(self._path))
        with self._writing(), open(self._file.fileno(), "wb", closefd=False) as file:
            form.write(file, room, text, itertools.chain(tensors, tail.values()))
        return contents

    def place(self, contents: form.Contents, doubt: str = "") -> Placed:
        assert self._path
        if self._placed:
            return self._placed
        if file_store.room_in(self._file) > form.LIBRARY_HEADER_BYTES:
            log.warning("With so many tensors, the safetensors library cannot open the checkpoint.")
        with self._writing():
            os.fsync(self._file.fileno())
        self._worthless = False
        history.note_saved(self._target)
        if self._own:
            writers.drop_failed_tries(self._path, self._target)
        try:
            writers.tidy(self._target)
            if _leaves_its_disk(self._target):  # To replace it would take the files off a volume.
                path = retention.set_beside(self._path, self._target)
                raise SwarmfillError(
                    f"{self._target} leads to a file of another name, which may be one to keep. "
                    f"That is unchanged, and step {contents.step} was saved as {path}. "
                    "Remove the link, or give it and that file the same name."
                )
            terms = contents.keep, doubt, self.rivalry.dispute
            renaming = functools.partial(writers.turn, self._target, ".renaming")
            with writers.turn(self._target):  # It only holds back writers that are short of room.
                spared = self.rivalry.spared
                placed = retention.place(self._path, self._target, *terms, renaming, spared)
            history.note_saved(self._target)  # With no locks, others see this writer only now.
            return dataclasses.replace(placed, unit=contents.unit)
        except OSError as error:
            raise StorageFailed(
                f"Cannot put the checkpoint in place: {error}. No earlier one was lost. Step "
                f"{contents.step} is whole, as the newest of {self._target}.partial*."
            ) from None
        finally:
            self._release()

    @property
    def _run(self) -> bytes:
        return self._saving.run if self._saving else self.rivalry.run

    def _begin(self, description: Description) -> None:
        if not self._path:
            try:
                self._make_room(1, self._claim)
            except OSError as error:
                self._give_up(f"Cannot create a file in {self._target.parent}", error)
        self.description, self._worthless = description, not self._resumable
        self._threads.close()  # Those of an earlier try.
        self._threads.enter_context(file_store.writing_back(self._file))

    def _noted(self, contents: form.Contents, keep: int | None) -> form.Contents:
        keep = retention.told_to_keep(self._target) if keep is None else keep
        linked_as = self._target.name if self._through_link else ""
        written_ms = int(os.fstat(self._file.fileno()).st_mtime * 1000)
        limit = retention.least_to_keep(self._target) if keep is None else keep
        return dataclasses.replace(
            contents, keep=keep, limit=limit, linked_as=linked_as, written_ms=written_ms
        )

    def _claim(self) -> None:
        try:
            self._path, self._file, self._resumable = writers.claim(self._target, not self._own)
        except BlockingIOError:
            raise ConfigError(f"Another pull is writing {self._target}.") from None

    def _keep_whole_draft(self, is_heir: bool = False) -> None:
        """The last pull may have failed only to rename it. This one may then fail sooner."""
        path, target = self._path, self._target
        if not (path and (size := self._size())):
            return
        self._forget_cache()
        with contextlib.ExitStack() as stack:
            stack.callback(writers.release, self._file)
            self._path = None
            if not (is_heir or (writers.is_worth_a_name(path, target) and _can_add(target, size))):
                self._path = path
                stack.pop_all()
                return
            writers.give_name(path, target)
        self._claim()

    def _forget_cache(self) -> None:
        """After a failed write, Linux keeps the right bytes in its cache, and never writes them."""
        if self._size():
            try:
                os.fsync(self._file.fileno())
                os.posix_fadvise(self._file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except OSError:
                self._file.truncate(0)

    def _seed(self) -> None:
        """It only saves fetching, so it takes no room that is not free, and may fail."""
        self._worthless = True
        with contextlib.suppress(OSError), self._target.open("rb") as last:
            if history.has_room(self._target.parent, size := os.fstat(last.fileno()).st_size):
                self._allocate(size)
                self._copy_from(last)

    def _copy_from(self, source: IO[Any]) -> None:
        with open(self._file.fileno(), "wb", closefd=False) as copy:
            copy.seek(0)
            shutil.copyfileobj(source, copy, 1 << 20)

    def _release(self) -> None:
        self._threads.close()
        if self._path and not self._file.closed:
            writers.release(self._file)

    def _size(self) -> int:
        return os.fstat(self._file.fileno()).st_size

    def _reserve(self, size: int, purpose: str = "") -> None:
        try:
            self._make_room(size - self._size(), lambda: self._allocate(size))
        except OSError as error:
            self._give_up(
                f"Cannot set aside {size:,} bytes in {self._target.parent}{purpose}", error
            )

    def _allocate(self, size: int) -> None:
        self._file.truncate(before := min(size, self._size()))
        try:
            os.posix_fallocate(self._file.fileno(), 0, size)
        except OSError:
            self._file.truncate(before)  # What it did get is of no use.
            raise

    def _make_room(self, size: int, take: Callable[[], None]) -> None:
        target, folder = self._target, self._target.parent

        def fits() -> bool:
            try:
                if roomy := size <= 0 or history.has_room(folder, size):
                    take()
            except OSError as error:
                if error.errno not in history.FULL:
                    raise
                return False
            return roomy

        def clear() -> bool:
            """False if another writer was quicker, or has taken the room that was made."""
            if others.are_busy(self._path):
                return False
            if self._saving and (held := retention.holder(target, self._saving)):
                raise _Saved(held)
            writers.tidy(target, short_of_room=True, run=self._run)
            before = _latest_files(target)
            try:
                if not fits():
                    found = retention.expendable(target, self.rivalry.answering)
                    if not found.frees_room:
                        retention.promote_heir(target, self._run)
                        found = retention.expendable(target, self.rivalry.answering)
                    found = history.Expendable() if self._is_over_quota() else found
                    history.make_room(found, target, size, take)
            except OSError as error:
                if error.errno not in history.FULL:
                    raise
                if others.are_busy(self._path) or _latest_files(target) - before:
                    history.note_saved(target)  # So what was deleted had made room.
                    return False
                if self._saving and (held := retention.holder(target, self._saving, True)):
                    raise _Saved(held) from None
                raise
            return True

        others = writers.Others(target)
        done = fits()
        while not done:
            while others.are_busy(self._path):
                time.sleep(writers.LOOK_EVERY_S)
            with writers.turn(target):
                done = clear()

    def _is_over_quota(self) -> bool:
        """By how much, nothing tells. A timer that tried one file each time would lose them all."""
        if self._own or not self._path:
            return False
        size = self._size()
        try:
            self._allocate(size + 1)
        except OSError as error:
            return error.errno == errno.EDQUOT
        self._file.truncate(size)
        return False

    @contextlib.contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            self._give_up(f"Cannot write {self._path}", error)

    def _unwritable(self, error: OSError) -> SwarmfillError:
        return self._failure(f"Cannot write {self._path}", error)

    def _failure(self, what: str, error: OSError) -> SwarmfillError:
        self._worthless = True
        kept = f" {self._target} is unchanged." if self._target.exists() else ""
        if kept and error.errno in history.FULL and not os.access(self._target, os.R_OK):
            kept += " This user may not read it, which leaves less room. Give it to this user."
        return StorageFailed(f"{what}: {error.strerror}.{kept}")

    def _give_up(self, what: str, error: OSError) -> NoReturn:
        failure = self._failure(what, error)
        self.close()
        raise failure from None


AnyDraft = Draft | BucketDraft


def draft_at(place: Location, resume: bool = False, own: bool = False) -> AnyDraft:
    """A bucket's drafts are all their writers' own, and none is resumed."""
    return BucketDraft(place) if isinstance(place, Url) else Draft(place, resume, own)


def _can_add(target: Path, size: int) -> bool:
    """With room for only two files, to keep one more would stop every later pull."""
    try:
        with tempfile.TemporaryFile(dir=target.parent) as file:
            os.posix_fallocate(file.fileno(), 0, size)
    except OSError as error:
        return error.errno not in history.FULL or retention.expendable(target).frees_room
    return True


def _latest_files(target: Path) -> set[tuple[int, int]]:
    paths, found = (target, *(path for path, _ in named(target))), set()
    for path in paths:
        with contextlib.suppress(OSError):
            status = path.stat()
            found.add((status.st_ino, status.st_mtime_ns))
    return found


def _size_of(description: Description, room: int) -> int:
    tail_bytes = sum(map(len, form.tail(description).values()))
    return form.LENGTH.size + room + description.nbytes + tail_bytes


def target_of(path: Path) -> Path:
    """A link is followed, unless it leads to a file that has a name of the user's own."""
    target = Path(os.path.realpath(path))
    try:
        regular = stat.S_ISREG(target.stat().st_mode)
    except FileNotFoundError:
        regular = True
    if not regular:
        raise ConfigError(f"{path} is not a regular file. Name the checkpoint's file.")
    if target.name != path.name and target.exists() and not _is_saved_to(target):
        target = path.parent.resolve() / path.name
    most_bytes = os.pathconf(target.parent, "PC_NAME_MAX") - LONGEST_LABEL_BYTES
    if len(os.fsencode(target.name)) > most_bytes > 0:
        raise ConfigError(
            f"The name of {path} leaves no room for those of earlier checkpoints. Choose one of "
            f"at most {most_bytes} bytes."
        )
    return target


def _is_saved_to(path: Path) -> bool:
    """It is the latest of a series, and no file that somebody has set aside."""
    return _was_linked(path) or any(named(path, EARLIER))


def _was_linked(path: Path) -> bool:
    with contextlib.suppress(OSError):
        if saved := Copy.at(path):
            return saved.contents.linked_as == path.name
    return False


def _leaves_its_disk(link: Path) -> bool:
    return link.is_symlink() and link.resolve().parent.stat().st_dev != link.parent.stat().st_dev


def _room_for(header: bytes) -> int:
    """With some to spare, and so that the data begins on a page."""
    room = (len(header) // _PAGE_BYTES + 2) * _PAGE_BYTES - form.LENGTH.size
    if room > form.MAX_HEADER_BYTES:
        raise SwarmfillError(
            f"The tensors' names and shapes take {room:,} bytes, and a checkpoint's "
            f"header holds {form.MAX_HEADER_BYTES:,}."
        )
    return room
