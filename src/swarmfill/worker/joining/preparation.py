"""The part of entering a group that needs no state, done while the program builds its own."""

from __future__ import annotations

import contextlib
import sys
import threading
from collections.abc import Iterator
from typing import Self

from swarmfill import shortage
from swarmfill.config import Config
from swarmfill.errors import WorkerClosed
from swarmfill.net import address as addresses
from swarmfill.net import forks, listener, tuning
from swarmfill.net.credentials import Credentials
from swarmfill.state.premapping import Reserve
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.wire import MAX_NEIGHBORS
from swarmfill.worker.sidecar import port
from swarmfill.worker.sidecar.launcher import Launcher

_PULL_BYTES = 48 << 20
"""Addresses for a pull's threads, handshakes and buffers. With fewer, they fail halfway."""

_lock = threading.Lock()
_waiting: list[Preparation] = []


class Preparation:
    """A sidecar that waits for its worker, warm streams from the neighbors, and mapped memory."""

    def __init__(self, config: Config) -> None:
        self._key, self._owner = _key(config), forks.Owner("preparation")
        if _is_imported_again():
            return
        with contextlib.ExitStack() as stack:
            self._sidecar = stack.enter_context(contextlib.closing(Launcher(config)))
            credentials = Credentials.load(config.credentials)
            self._credentials, dialer = credentials, dialer_for(config, credentials)
            self._dialer = stack.enter_context(contextlib.closing(dialer))
            self._reserve = stack.enter_context(contextlib.closing(Reserve()))
            dialer.warm(config.neighbors, self._reserve.fill)
            self._sidecar.prepare(config, credentials)
            self._exit = stack.pop_all()
        with _lock:
            _waiting.append(self)

    def close(self) -> None:
        """Ends the sidecar and the links. No effect once a worker has taken them."""
        if self._claim():
            self._exit.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _claim(self) -> bool:
        """True only once, and never in a fork, which has neither the threads nor the sockets."""
        if not self._owner.is_here:
            return False
        with _lock:
            waiting = self in _waiting
            if waiting:
                _waiting.remove(self)
        if waiting:
            self._reserve.close()
        return waiting


def take(config: Config, credentials: Credentials) -> tuple[Launcher, Dialer | None]:
    """What was prepared for this worker, or else new ones. The caller closes both."""
    for each in list(_waiting):
        if each._key == _key(config) and each._claim():
            if not each._sidecar.failed and each._credentials.is_same(credentials):
                return each._sidecar, each._dialer
            each._exit.close()
    with contextlib.ExitStack() as stack:
        sidecar = stack.enter_context(contextlib.closing(Launcher(config)))
        dialer = _dial_at_once(config, credentials) if config.neighbors else None
        stack.pop_all()
    return sidecar, dialer


@contextlib.contextmanager
def own_port(config: Config) -> Iterator[listener.Listener]:
    """This worker's port, before it has a sidecar. One that was prepared has to give it up."""
    for each in list(_waiting):
        if each._key == _key(config):
            each.close()
    credentials = Credentials.load(config.credentials)
    with contextlib.closing(port.reserve(config.listen)) as sock:
        yield listener.Listener(listener.listen(sock, config.listen), credentials)


def _dial_at_once(config: Config, credentials: Credentials) -> Dialer:
    """The first round trip then passes while the worker does the rest of its start."""
    dialer = dialer_for(config, credentials)
    dialer.background.call(lambda: list(map(dialer.dial, config.neighbors[:MAX_NEIGHBORS])))
    return dialer


def _is_imported_again() -> bool:
    """`multiprocessing` imports the program in each process that it spawns, and in its fork server.

    The call is then only an echo of the parent's, which holds the port.
    """
    if not (processes := sys.modules.get("multiprocessing.process")):
        return False
    if getattr(processes.current_process(), "_inheriting", False):
        return True
    served = any("from multiprocessing.forkserver " in each for each in sys.orig_argv)
    return served and processes.parent_process() is None


def dialer_for(config: Config, credentials: Credentials) -> Dialer:
    """A run's hosts are mostly set up alike, so a tuned one expects tuned neighbors."""
    try:
        shortage.patiently(lambda: shortage.require_addresses(_PULL_BYTES))
    except OSError:
        raise WorkerClosed(
            f"This worker has to pull the state, and `ulimit -v` leaves it less than the "
            f"{_PULL_BYTES >> 20} MiB that a pull needs. Nothing was overwritten. Raise the limit, "
            "and join again."
        ) from None
    return Dialer(credentials, tuning.jumps(addresses.parse(config.listen)[1]))


def _key(config: Config) -> object:
    """The other settings are read only when the worker starts."""
    return str(config.credentials), config.listen, config.advertise
