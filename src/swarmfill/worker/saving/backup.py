"""Keeps a whole state while a repair overwrites it, since the repair's donors may all die.

It goes to memory for as long as there is plenty, and the rest to a file that has no name, so that a
crash leaves nothing behind. Failing a disk, any memory will do.
"""

from __future__ import annotations

import contextlib
import errno
import logging
import mmap
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from io import BufferedRandom
from pathlib import Path
from typing import TypeVar

import xxhash

from swarmfill import headroom, shortage
from swarmfill.errors import JoinRefused, StorageFailed
from swarmfill.state import pages
from swarmfill.state.layout import Capture, State, keeping_seeded
from swarmfill.state.parts import finish
from swarmfill.state.store import Range, Store
from swarmfill.transfer.store import store_of

log = logging.getLogger(__name__)

T = TypeVar("T")

CHUNK_BYTES = 256 << 20
"""Free memory is looked at this often, since other workers on the host may be copying too."""
SPARE_BYTES = 256 << 20
"""Left free in memory and on the disk."""
_LAST_SPARE_BYTES = 32 << 20
"""The most that is left free in memory if no disk has room. A small state leaves an eighth."""
_PIECE_BYTES = 16 << 20
_THREADS = 4
_MADV_WIPEONFORK = 18
"""Keeps a data loader that is forked meanwhile from holding the memory. Python has no name for
it.
"""
_FOLDERS = ("/tmp", "/var/tmp", ".")


class Backup:
    def __init__(self, state: State) -> None:
        """Makes the copy. With no room it raises `JoinRefused`, so the old state stays on offer."""
        self._seeded = _seeded_of(state)
        try:
            self._copy = shortage.patiently(
                lambda: _Copy(state.capture()), shortage.lacks_descriptors
            )
        except (OSError, MemoryError) as error:
            raise JoinRefused(
                "this worker has no room for a copy of its own state, which may be the run's last: "
                f"{str(error) or 'out of memory'}. It keeps that state, and tries again. Give it "
                "more memory, or make room for the state on a disk"
            ) from None

    def put_back(self, state: State) -> bool:
        """Whether the state is now as it was. If not, there may be another try."""
        try:
            self._copy.put_back(state, self._seeded == _seeded_of(state) != b"")
        except (OSError, MemoryError) as error:
            log.error("Cannot put this worker's old state back for now: %s.", error)
            return False
        return True

    def close(self) -> None:
        self._copy.close()


class _Copy:
    def __init__(self, capture: Capture) -> None:
        self._description = capture.describe()
        self._memory: list[mmap.mmap] = []
        self._file: BufferedRandom | None = None
        self._written = xxhash.xxh3_128()
        store, size = store_of(capture), self._description.nbytes
        self._whole = Range(range(len(self._description.tensors)), 0, size)
        # The repair itself may need the state's size, for the updates that pass meanwhile.
        spare_bytes = size + SPARE_BYTES
        try:
            for chunk in _cut(self._whole, CHUNK_BYTES):
                memory = None if self._file else allocate(chunk.size, spare_bytes)
                if not (memory or self._file):
                    try:
                        self._file = open_file(size - chunk.start)
                    except OSError:
                        spare_bytes = min(_LAST_SPARE_BYTES, size // 8)
                        left = size - chunk.start - chunk.size
                        if not (memory := allocate(chunk.size, left + spare_bytes)):
                            raise
                if memory:
                    self._memory.append(memory)
                    store.scan([chunk], [memoryview(memory)]).run(_THREADS)
                elif self._file:
                    self._write(self._file, store, chunk)
        except BaseException:
            self.close()
            raise

    def put_back(self, state: State, keeps_seeded: bool) -> None:
        description = self._description
        if keeps_seeded:  # A DiLoCo's captured buffers are older than its live ones.
            description = keeping_seeded(state)(description)
        load, read = state.load(description), xxhash.xxh3_128()
        store, chunks = store_of(load), _cut(self._whole, CHUNK_BYTES)
        for memory, chunk in zip(self._memory, chunks, strict=False):
            store.write([chunk], [memoryview(memory)])
        if self._file:
            self._file.seek(0)
            for piece, buffer in (each for chunk in chunks for each in _buffered(chunk)):
                self._file.readinto(buffer)
                read.update(buffer)
                store.write([piece], [buffer])
        if read.digest() != self._written.digest():
            raise OSError(errno.EIO, "the disk gave back other bytes")
        finish(load, description)

    def close(self) -> None:
        self._memory.clear()
        if self._file:
            discard_file(self._file)

    def _write(self, file: BufferedRandom, store: Store, chunk: Range) -> None:
        for piece, buffer in _buffered(chunk):
            store.scan([piece], [buffer]).run(1)
            file.write(buffer)
            self._written.update(buffer)
        write_out(file)


def write_out(file: BufferedRandom) -> None:
    """Dirty pages count as memory, and an error may show only at the sync."""
    file.flush()
    os.fdatasync(file.fileno())
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def discard_file(file: BufferedRandom) -> None:
    with contextlib.suppress(OSError), file:
        os.ftruncate(file.fileno(), 0)  # A forked data loader may hold it open.


def _seeded_of(state: State) -> bytes:
    return bytes(getattr(state, "copy_seeded", bytes)())


def _cut(whole: Range, most_bytes: int) -> Iterator[Range]:
    for at in range(0, whole.size, most_bytes):
        yield Range(whole.places, whole.start + at, min(most_bytes, whole.size - at))


def _buffered(chunk: Range) -> Iterator[tuple[Range, memoryview]]:
    """Yields the chunk's pieces, each with the same small buffer."""
    buffer = memoryview(bytearray(min(chunk.size, _PIECE_BYTES)))
    return ((piece, buffer[: piece.size]) for piece in _cut(chunk, _PIECE_BYTES))


def allocate(size: int, spare_bytes: int) -> mmap.mmap | None:
    if headroom.free_memory_bytes() < size + spare_bytes:
        return None
    try:
        memory = pages.zeroed_at_once(size)
    except OSError:
        return None
    with contextlib.suppress(OSError):
        memory.madvise(_MADV_WIPEONFORK)
    return memory


def open_file(size: int) -> BufferedRandom:
    def open_in(folder: Path) -> BufferedRandom:
        with contextlib.ExitStack() as stack:
            file = stack.enter_context(tempfile.TemporaryFile(dir=folder))
            os.posix_fallocate(file.fileno(), 0, size)
            stack.pop_all()
        log.info("Memory is short, so %s bytes of the old state go to %s.", f"{size:,}", folder)
        return file

    return on_first_disk(size, open_in, "neither in memory nor on a disk")


def shares_first_disk(path: Path) -> bool:
    """Whether `path` would lie on the disk that rescue files are tried on first."""
    for folder in _folders():
        with contextlib.suppress(OSError):
            if not headroom.is_in_memory(folder):
                return folder.stat().st_dev == Path(os.path.realpath(path)).parent.stat().st_dev
    return False


def _folders() -> Iterator[Path]:
    return map(Path, filter(None, (os.environ.get("TMPDIR"), *_FOLDERS)))


def on_first_disk(size: int, use: Callable[[Path], T], where: str = "on no disk") -> T:
    """Tries `use` on each folder that is on a disk and has room, until it succeeds."""
    refusals = []
    for folder in _folders():
        try:
            if headroom.is_in_memory(folder):
                raise OSError(errno.ENOMEM, "It is in memory")
            if shutil.disk_usage(folder).free < size + SPARE_BYTES:
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return use(folder)
        except OSError as error:
            if shortage.lacks_descriptors(error):
                raise
            refusals.append(f"{folder}: {error.strerror}")
        except StorageFailed as error:  # A quota shows only when the bytes are written.
            if error.__context__ and shortage.lacks_descriptors(error.__context__):
                raise
            refusals.append(str(error).rstrip("."))
    raise OSError(f"{size:,} bytes fit {where} ({'; '.join(refusals)})")
