"""Lets one process prepare for a worker, and has it give way to whichever starts that worker.

Every rank of a worker makes the same calls, and a launcher may prepare before its children join.
The holder listens on an abstract Unix socket. Like a port, that belongs to one network namespace.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import socket
import threading
from collections.abc import Callable

from swarmfill import shortage
from swarmfill.config import Config
from swarmfill.net import address as addresses
from swarmfill.net import forks

_GIVING_WAY_S = 20.0


class Turn:
    """Raises `OSError` if another has prepared for this worker."""

    def __init__(self, config: Config) -> None:
        self._socket = forks.new_socket(socket.AF_UNIX)
        try:
            self._socket.setblocking(True)
            self._socket.bind(_name(config))
            self._socket.listen()
        except OSError:
            self._socket.close()
            raise

    def hold(self, give_way: Callable[[], object]) -> None:
        """`give_way` runs on a thread of its own, if another process is to have the worker."""

        def serve() -> None:
            with contextlib.suppress(OSError), forks.private(self._socket.accept()[0]):
                give_way()

        shortage.start(threading.Thread(target=serve, name="swarmfill-turn", daemon=True))

    def close(self) -> None:
        with self._socket, contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)


def demand(config: Config) -> None:
    """Returns once any preparation for this worker's address has ended."""
    with contextlib.suppress(OSError), forks.new_socket(socket.AF_UNIX) as call:
        call.settimeout(_GIVING_WAY_S)
        call.connect(_name(config))
        call.recv(1)


def _name(config: Config) -> str:
    has_port = addresses.parse(config.listen)[1]
    worker = config.listen if has_port else os.path.abspath(config.credentials)
    return f"\0swarmfill-prepared-{hashlib.sha256(os.fsencode(worker)).hexdigest()}"
