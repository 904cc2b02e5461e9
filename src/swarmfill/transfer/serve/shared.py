"""The socket pair between a state reader and its donor, and the memory that they share over it."""

from __future__ import annotations

import contextlib
import io
import math
import mmap
import os
import resource
import socket
import threading
import time
import weakref
from collections.abc import Callable, Sequence

import msgspec

from swarmfill import _native, shortage
from swarmfill.net import forks
from swarmfill.transfer.serve.ipc import ToDonor, ToReader

NO_RESERVE = 0x4000  # Linux's MAP_NORESERVE, which `mmap` names only from Python 3.13.
_MAX_MESSAGE_BYTES = 1 << 18
_CHUNK_BYTES = 8 << 20
_DECODER: msgspec.msgpack.Decoder[ToReader | ToDonor] = msgspec.msgpack.Decoder(ToReader | ToDonor)
_mappings: weakref.WeakSet[mmap.mmap] = weakref.WeakSet()


def send(channel: socket.socket, message: ToReader | ToDonor, fds: Sequence[int] = ()) -> None:
    """Sends a message. Errors are ignored, since `receive` notices if the other end has gone."""
    with contextlib.suppress(OSError):
        socket.send_fds(channel, [msgspec.msgpack.encode(message)], fds)


def receive(channel: socket.socket) -> tuple[ToReader | ToDonor, mmap.mmap | None]:
    """The next message, and the memory that came with it. Raises `ConnectionError` at the end.

    After the error of a shortage, the message is still there to be received.
    """
    if not channel.recv(1, socket.MSG_PEEK):  # Waits here, where it holds up no fork.
        raise ConnectionResetError("the channel was closed")
    memory = None
    if file := forks.peek_file(channel):
        with file:
            memory = _map(file.fileno(), mmap.ACCESS_READ)
    return _DECODER.decode(channel.recv(_MAX_MESSAGE_BYTES)), memory


def share(
    channel: socket.socket, message: ToDonor, size_bytes: int, tail: bytes = b""
) -> mmap.mmap:
    """Sends a message with new memory: so many zeros, and then the tail.

    The memory has no name, so it ends with the last process that holds it.
    """
    with forks.gate:
        file = forks.private(io.FileIO(_native.memory_file(), "r+"))
    with file:
        file.truncate(max(size_bytes + len(tail), 1))
        memory = _map(file.fileno(), mmap.ACCESS_WRITE)
        memory[size_bytes : size_bytes + len(tail)] = tail
        send(channel, message, [file.fileno()])
    return memory


def spare_addresses() -> float:
    """How many bytes a pool may map. It leaves the trainer half of what `ulimit -v` allows it."""
    if (most := resource.getrlimit(resource.RLIMIT_AS)[0]) == resource.RLIM_INFINITY:
        return math.inf
    with open("/proc/self/statm") as statm:
        return (most - int(statm.read().split()[0]) * mmap.PAGESIZE) / 2


def _map(fd: int, access: int) -> mmap.mmap:
    """Not `mmap.mmap(fd)`, which keeps a hidden descriptor that would pass to forked children.

    A pool has addresses for twice the state, which may be more than the host's memory.
    """
    protection = mmap.PROT_READ | mmap.PROT_WRITE * (access == mmap.ACCESS_WRITE)
    with forks.gate:
        memory = mmap.mmap(-1, os.fstat(fd).st_size, mmap.MAP_SHARED | NO_RESERVE, protection)
        _native.remap(memory, fd)
        _mappings.add(memory)
    return memory


def _disown() -> None:
    """Unmaps the memory in a forked child, but keeps its addresses reserved.

    With MADV_DONTFORK the child would use them again, and freeing its copy of a mapping's object
    would then unmap its own data.
    """
    for memory in _mappings:
        if not memory.closed:
            _native.remap(memory, -1)
    _mappings.clear()


os.register_at_fork(after_in_child=_disown)


class Pages:
    """Maps the start of some memory ahead of need, on a thread of its own.

    A fresh page costs several times as much as the copy into it, and a trainer may wait for that.
    """

    def __init__(self, memory: mmap.mmap, on_ready: Callable[[int], None] = lambda _: None) -> None:
        self._memory, self._on_ready = memory, on_ready
        self._lock = threading.Lock()
        self._ready_bytes = self._wanted_bytes = 0
        self._working = False

    def resize(self, size_bytes: int) -> None:
        """Beyond that size, pages go back to the system."""
        with self._lock:
            self._wanted_bytes, working, self._working = size_bytes, self._working, True
        if not working:
            shortage.in_background(self._work, "swarmfill-pages")

    def close(self) -> None:
        with self._lock:
            self._wanted_bytes = self._ready_bytes = 0

    def _work(self) -> None:
        view = memoryview(self._memory)
        while self._step(view):
            time.sleep(0)  # `madvise` keeps the GIL, which the trainer may be waiting for.

    def _step(self, view: memoryview) -> bool:
        with self._lock:
            ready, wanted = self._ready_bytes, self._wanted_bytes
            end = self._ready_bytes = min(max(wanted, ready - _CHUNK_BYTES), ready + _CHUNK_BYTES)
            self._working = ready != wanted
            # Under the lock, since these pages may be written as soon as `resize` returns.
            if end < ready:
                with contextlib.suppress(OSError):  # A sandbox may refuse, which costs only memory.
                    self._memory.madvise(mmap.MADV_REMOVE, end, ready - end)
                return True
        _native.prefault(view[ready:end])
        self._on_ready(end)
        return ready != wanted
