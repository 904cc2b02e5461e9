"""A draft's tensors as a pull's `Store`.

It maps nothing. A disk that cannot take a write, or give a block back, would kill the process
through a mapping, and a file system that copies on write may do so in spite of a reservation.
"""

from __future__ import annotations

import contextlib
import errno
import os
import threading
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import IO, Any

from swarmfill import shortage
from swarmfill.bulk.blocks import BLOCK_BYTES
from swarmfill.checkpoint import file_format as form
from swarmfill.state import pages
from swarmfill.state.layout import Description
from swarmfill.state.store import Cutter, Range
from swarmfill.transfer.store import HostStore

_STAGE_BYTES, _STAGE_SHARE = 64 << 20, 32
"""A large state has large shards, and many under way. Their blocks gather in the stage."""
_WRITE_BACK_S = 0.5
_READ_BYTES = 64 * BLOCK_BYTES


def write_at(file: IO[Any], at: int, data: bytes | memoryview) -> None:
    rest = memoryview(data)
    while rest:
        written = os.pwrite(file.fileno(), rest, at)
        rest, at = rest[written:], at + written


def _read_at(file: IO[Any], at: int, buffer: memoryview) -> None:
    while buffer:
        if not (count := os.preadv(file.fileno(), [buffer], at)):
            raise OSError(errno.EIO, "The file was cut short")
        buffer, at = buffer[count:], at + count


def _move_up(file: IO[Any], start: int, size: int, by: int) -> None:
    buffer = memoryview(bytearray(_READ_BYTES))
    for at in reversed(range(start, start + size, _READ_BYTES)):
        _read_at(file, at, piece := buffer[: start + size - at])
        write_at(file, at + by, piece)


def path_of(file: IO[Any]) -> Path:
    """It leads to this very file, whether that has a name or not."""
    return Path(f"/proc/self/fd/{file.fileno()}")


@contextlib.contextmanager
def writing_back(file: IO[Any]) -> Iterator[None]:
    """Keeps the disk busy meanwhile. Linux would leave gigabytes in its cache for the last `fsync`.

    It opens the file anew, so that the writer's own `fsync` still reports any error.
    """
    path = path_of(file)

    def write_back() -> None:
        with contextlib.suppress(OSError), path.open("rb") as again:
            os.fdatasync(again.fileno())

    with shortage.repeating(write_back, _WRITE_BACK_S, "swarmfill-save"):
        yield


def room_in(file: IO[Any]) -> int:
    """For the header."""
    return int.from_bytes(os.pread(file.fileno(), form.LENGTH.size, 0), "little")


def seal(file: IO[Any], room: int, text: bytes, description: Description) -> None:
    """The tensors move up if `room` is more than they left. The file has its final size already."""
    start, before = form.LENGTH.size, room_in(file)
    if room > before:
        _move_up(file, start + before, description.nbytes, room - before)
    at = start + room + description.nbytes
    for piece in form.tail(description).values():
        write_at(file, at, piece)
        at += len(piece)
    write_at(file, 0, form.LENGTH.pack(room) + text.ljust(room))
    write_at(file, form.CHECKSUM.start, form.checksum(form.Stored(path_of(file))))


class FileStore:
    """`places` are the tensors' in the file. `failed` gives what to raise for the disk's error."""

    def __init__(
        self, file: IO[Any], places: Sequence[slice], failed: Callable[[OSError], Exception]
    ) -> None:
        self._file, self._places, self._failed = file, places, failed
        self._cutter = Cutter([each.stop - each.start for each in places])

    def scan(self, ranges: Sequence[Range], copies: Sequence[memoryview] | None = None) -> _Scan:
        return _Scan(self, ranges, copies)

    def write(self, ranges: Sequence[Range], contents: Sequence[memoryview]) -> None:
        for wanted, content in zip(ranges, contents, strict=True):
            self._each(write_at, wanted, content)

    def read(self, wanted: Range, buffer: memoryview) -> None:
        self._each(_read_at, wanted, buffer)

    def memory(self, places: Sequence[int]) -> None:
        return None

    def staging(self) -> memoryview:
        share_bytes = sum(each.stop - each.start for each in self._places) // _STAGE_SHARE
        size_bytes = min(max(share_bytes, _STAGE_BYTES), 8 * _STAGE_BYTES)
        return memoryview(pages.zeroed_at_once(size_bytes))

    def _each(
        self, move: Callable[[IO[Any], int, memoryview], None], wanted: Range, buffer: memoryview
    ) -> None:
        try:
            for place, start, size in self._cutter.pieces(wanted):
                move(self._file, self._places[place].start + start, buffer[:size])
                buffer = buffer[size:]
        except OSError as error:
            raise self._failed(error) from None


class _Scan:
    def __init__(
        self, store: FileStore, ranges: Sequence[Range], copies: Sequence[memoryview] | None
    ) -> None:
        self._store, self._ranges, self._copies = store, ranges, copies
        self._cancelled, self._own = False, threading.local()

    def run(self, threads: int, /) -> list[bytes] | None:
        starts = [range(0, each.size, _READ_BYTES) for each in self._ranges]
        pieces = [(index, at) for index, own in enumerate(starts) for at in own]
        with shortage.Pool(threads, "swarmfill-scan") as pool:
            hashes = pool.map(lambda piece: self._hashes(*piece), pieces)
            found = [b"".join([next(hashes) for _ in own]) for own in starts]
        return None if self._cancelled else found

    def cancel(self) -> None:
        self._cancelled = True

    def _scratch(self) -> memoryview:
        """This thread's. Fresh memory for each piece would cost more than reading it."""
        if not hasattr(self._own, "buffer"):
            self._own.buffer = pages.zeroed(_READ_BYTES)
        return memoryview(self._own.buffer)

    def _hashes(self, index: int, at: int) -> bytes:
        if self._cancelled:
            return b""
        places, start, size = self._ranges[index]
        size = min(size - at, _READ_BYTES)
        piece = self._copies[index][at : at + size] if self._copies else self._scratch()[:size]
        self._store.read(Range(places, start + at, size), piece)
        return b"".join(HostStore([piece]).scan([Range((0,), 0, size)]).run(1) or ())
