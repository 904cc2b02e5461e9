"""Memory that one process fills and lends to another, so that a large payload is not copied.

It is used again and again, since a fresh page costs several times as much as the copy into it. So
the lender must know when neither process can read it any more, whoever has kept a view of it.
"""

from __future__ import annotations

import contextlib
import io
import itertools
import mmap
import os
import socket
import struct
import threading
import weakref
from collections.abc import Callable

import msgspec

from swarmfill import _native, shortage
from swarmfill.net import forks, frames

_SPARE_TAKES = 4
"""A free buffer that this many calls of `take` have not used goes back to the system."""
_SMALL_BYTES, _SMALL_SPARE_TAKES = 256 << 20, 16
"""A small one is kept for longer, whatever is asked for. Streaming's sizes and numbers vary."""


Loan = tuple[int, int, tuple[int, ...]]
"""The arguments of `MemoryBorrower.borrow`."""


class _Buffer(msgspec.Struct, eq=False):
    number: int
    memory: mmap.mmap
    file: io.FileIO | None
    """The memory's file, which is kept until it has been sent to the borrower."""
    taken: int = 0
    user: Callable[[], object] = type(None)
    loans: int = 0
    forked: bool = False
    """A forked child has a view of it, which must not change."""

    @property
    def free(self) -> bool:
        return self.user() is None and _returns(self.memory)[0] == self.loans


class MemoryLender:
    """Allocates shared memory and lends it. The channel carries only the file descriptors."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._buffers: list[_Buffer] = []
        self._numbers, self._takes = itertools.count(), 0
        self._lock = threading.Lock()
        _lenders.add(self)

    def take(self, size_bytes: int) -> memoryview:
        """Memory with any content, which is this caller's until its last view has gone."""
        with self._lock:
            return self._take(size_bytes)

    def _take(self, size_bytes: int) -> memoryview:
        self._takes += 1
        free = [each for each in self._buffers if each.free]
        fitting = [each for each in free if size_bytes <= _room(each.memory) <= 2 * size_bytes]
        fitting = [each for each in fitting if not each.forked]
        chosen = max(fitting, key=lambda each: each.taken, default=None)
        for each in [*self._buffers]:
            is_small = _room(each.memory) <= _SMALL_BYTES and not each.forked
            most_takes = _SMALL_SPARE_TAKES if is_small else _SPARE_TAKES * (each in fitting)
            if each not in free:
                each.taken = self._takes - 1 if is_small else each.taken
            elif each is not chosen and self._takes - each.taken > most_takes:
                self._buffers.remove(each)
                _discard(each)
        try:
            chosen = chosen or self._grow(size_bytes)
        except OSError:  # A limit on the size of files, say. Such memory is sent as bytes.
            return frames.allocate(size_bytes)
        view = _watched(chosen.memory, size_bytes)
        chosen.taken, chosen.user = self._takes, weakref.ref(view.obj)
        return view

    def lend(self, payload: bytes | memoryview) -> Loan | None:
        """Lends a payload, or returns None unless it is all of what a `take` gave.

        The borrower must be told of every loan.
        """
        with self._lock:
            return self._lend(memoryview(payload))

    def _lend(self, view: memoryview) -> Loan | None:
        buffer = next((each for each in self._buffers if each.user() is view.obj), None)
        if buffer is None or view.nbytes != memoryview(view.obj).nbytes:
            return None
        if buffer.file:
            rights = socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", buffer.file.fileno())
            self._channel.sendmsg([b"."], [rights], socket.MSG_NOSIGNAL)
            buffer.file.close()
        buffer.file, buffer.loans = None, buffer.loans + 1
        return buffer.number, view.nbytes, tuple(each.number for each in self._buffers)

    def note_fork(self) -> None:
        for each in tuple(self._buffers):
            each.forked |= each.user() is not None

    def close(self) -> None:
        self._buffers.clear()
        self._channel.close()

    def _grow(self, size_bytes: int) -> _Buffer:
        with forks.gate:
            file = forks.private(io.FileIO(_native.memory_file(), "r+"))
        try:
            file.truncate(size_bytes + -size_bytes % mmap.PAGESIZE + mmap.PAGESIZE)
            self._buffers.append(_Buffer(next(self._numbers), _map(file.fileno()), file))
        except OSError:
            file.close()
            raise
        return self._buffers[-1]


def _note_fork() -> None:
    for lender in tuple(_lenders):
        lender.note_fork()


_lenders: weakref.WeakSet[MemoryLender] = weakref.WeakSet()
os.register_at_fork(before=_note_fork)


class MemoryBorrower:
    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._known: dict[int, mmap.mmap] = {}

    def borrow(self, number: int, size_bytes: int, kept: tuple[int, ...]) -> memoryview:
        """Returns a view of a loan, which ends when its last view has gone.

        `kept` lists the buffers that the lender still has, so that the others can be unmapped.
        """
        self._known = {each: memory for each, memory in self._known.items() if each in kept}
        if number not in self._known:
            self._known[number] = shortage.patiently(lambda: self._map_next(size_bytes))
            self._channel.recv(1)
        memory = self._known[number]
        view = _watched(memory, size_bytes)
        weakref.finalize(view.obj, _give_back, memory, os.getpid()).atexit = False
        return view.toreadonly()

    def close(self) -> None:
        self._known.clear()

    def _map_next(self, size_bytes: int) -> mmap.mmap:
        """Its file was sent before the loan, so this does not wait."""
        if not (file := forks.peek_file(self._channel)):
            raise ConnectionResetError("the lender has gone")
        with file:
            try:
                return _map(file.fileno())
            except OSError as error:
                raise MemoryError(f"no room to map {size_bytes:,} bytes") from error


def _map(fd: int) -> mmap.mmap:
    """Not `mmap.mmap(fd)`, which keeps a hidden descriptor that would pass to forked children."""
    memory = mmap.mmap(-1, os.fstat(fd).st_size)
    _native.remap(memory, fd)
    return memory


def _room(memory: mmap.mmap) -> int:
    return len(memory) - mmap.PAGESIZE


def _returns(memory: mmap.mmap) -> memoryview:
    """The last page counts the loans that have ended. A finalizer can write it without a lock."""
    return memoryview(memory)[_room(memory) :].cast("Q")


def _give_back(memory: mmap.mmap, borrower_pid: int) -> None:
    if os.getpid() == borrower_pid:
        _returns(memory)[0] += 1


def _watched(memory: mmap.mmap, size_bytes: int) -> memoryview:
    """Every view that is made from this one keeps its `obj` alive, which is new each time."""
    import ctypes  # Imported late, to keep the sidecar's start short.

    return memoryview((ctypes.c_ubyte * size_bytes).from_buffer(memory)).cast("B")


def _discard(buffer: _Buffer) -> None:
    """Frees a buffer on a thread, since that takes a third of a second for each GB."""

    def close() -> None:
        with contextlib.suppress(BufferError):  # Its last view is only just going.
            buffer.memory.close()
        if buffer.file:
            buffer.file.close()

    shortage.in_background(close, "swarmfill-loans")
