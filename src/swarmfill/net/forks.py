"""A trainer forks, for its data loaders. The children must neither hold nor harm what is ours."""

from __future__ import annotations

import errno
import io
import os
import socket
import struct
import threading
import weakref
from typing import Protocol, TypeVar

from swarmfill.errors import WorkerClosed


class _File(Protocol):
    def fileno(self) -> int: ...


F = TypeVar("F", bound=_File)

_DESCRIPTOR = struct.Struct("i")

gate = threading.RLock()
"""No fork happens while this is held. Hold it briefly."""
_private: weakref.WeakSet[_File] = weakref.WeakSet()


class Owner:
    """The process that made an object, and the only one that has its threads."""

    def __init__(self, noun: str) -> None:
        self._noun, self._pid = noun, os.getpid()

    @property
    def is_here(self) -> bool:
        return os.getpid() == self._pid

    def require(self) -> None:
        if not self.is_here:
            raise WorkerClosed(
                f"A forked child cannot use its parent's {self._noun}, which goes on unharmed. "
                "Make a new one in the child."
            )


def private(file: F) -> F:
    """Keeps a socket or a file from forked children, so that it ends when this process closes it.

    Make it and pass it here under the `gate`, if another thread may fork in between.
    """
    with gate:
        _private.add(file)
    return file


def new_socket(family: socket.AddressFamily) -> socket.socket:
    """A private one, which no fork sees before it is."""
    with gate:
        return private(socket.socket(family))


def socket_pair(kind: socket.SocketKind) -> tuple[socket.socket, socket.socket]:
    with gate:
        one, other = socket.socketpair(type=kind)
        return private(one), private(other)


def peek_file(channel: socket.socket) -> io.FileIO | None:
    """The private file that comes with the next message, if any. That message must have arrived.

    It stays in the channel, so a caller that lacks a descriptor or memory can try again. An
    ordinary read would drop the file for good. Raises `OSError` if there is no descriptor.
    """
    with gate:
        peek = socket.MSG_PEEK | socket.MSG_CMSG_CLOEXEC
        _, controls, flags, _ = channel.recvmsg(1, socket.CMSG_LEN(_DESCRIPTOR.size), peek)
        if flags & socket.MSG_CTRUNC:
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        if not controls:
            return None
        (descriptor,) = _DESCRIPTOR.unpack(controls[0][2])
        return private(io.FileIO(descriptor, "r+"))


def open_standard_streams() -> None:
    """So that no socket or event loop takes the number of a closed one.

    A child's own streams would replace it, and libuv aborts the process when it closes one.
    """
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def _disown() -> None:
    """Each number stays taken, since the child's copy of its object will close it one day."""
    gate.release()
    files = list(_private)
    _private.clear()
    for file in files:
        if not getattr(file, "closed", False) and (fd := file.fileno()) >= 0:
            os.close(fd)  # First, since this may be the only descriptor to be had.
            if (nothing := os.open(os.devnull, os.O_RDONLY)) != fd:
                os.dup2(nothing, fd, inheritable=False)
                os.close(nothing)


os.register_at_fork(before=gate.acquire, after_in_parent=gate.release, after_in_child=_disown)
