"""The part of entering a group that needs no state, done while the program builds its own."""

from __future__ import annotations

import contextlib
import os
import sys
import threading
from collections.abc import Callable, Iterator
from typing import NamedTuple, Protocol, Self

from swarmfill import headroom, shortage
from swarmfill.config import Config
from swarmfill.errors import ConfigError, WorkerClosed
from swarmfill.net import address as addresses
from swarmfill.net import forks, listener, tuning
from swarmfill.net.credentials import Credentials
from swarmfill.start import notes
from swarmfill.state.premapping import Reserve
from swarmfill.transfer.fetch.dialer import Dialer
from swarmfill.transfer.wire import MAX_NEIGHBORS
from swarmfill.worker.joining import right_of_way
from swarmfill.worker.sidecar import port
from swarmfill.worker.sidecar.launcher import Launcher

_PULL_BYTES = 48 << 20
"""Addresses for a pull's threads, handshakes and buffers. With fewer, they fail halfway."""

_lock = threading.Lock()
_waiting: list[Preparation] = []
_started: set[object] = set()
"""The keys of this process's workers. The program may still have the state of any of them."""


class Prepared(NamedTuple):
    sidecar: Launcher
    dialer: Dialer
    credentials: Credentials
    reserve: Reserve


class Early(Protocol):
    """A pull into a stand-in."""

    has_begun: bool
    """It has taken over the sidecar and the links, and closes them."""

    @property
    def held_bytes(self) -> int: ...

    def begin(self) -> None:
        """Does not wait. Only the first call counts, and none after `close`."""

    def close(self) -> None:
        """Returns once the group has no trace of it, and its memory is free."""


class Preparation:
    """A sidecar that waits for its worker, warm streams, mapped memory, and an early pull."""

    def __init__(self, config: Config, early: Callable[[Config, Prepared], Early]) -> None:
        self._key, self._owner = _key(config), forks.Owner("preparation")
        self._early: Early | None = None
        self._ending = threading.RLock()
        if _is_imported_again() or _is_further_rank():
            return
        with contextlib.ExitStack() as stack, contextlib.ExitStack() as parts:
            try:
                turn = stack.enter_context(contextlib.closing(right_of_way.Turn(config)))
            except OSError:
                return
            sidecar = parts.enter_context(contextlib.closing(Launcher(config)))
            credentials = Credentials.load(config.credentials)
            dialer = parts.enter_context(contextlib.closing(dialer_for(config, credentials)))
            reserve = stack.enter_context(contextlib.closing(Reserve()))
            self._prepared = Prepared(sidecar, dialer, credentials, reserve)
            if _may_pull_early(config, credentials.name):
                self._early = early(config, self._prepared)
            dialer.warm(config.neighbors, self._sized)
            sidecar.prepare(config, credentials)
            self._exit, self._parts = stack.pop_all(), parts.pop_all()
        with _lock:
            _waiting.append(self)
        turn.hold(self.close)

    def close(self) -> None:
        """Ends the sidecar and the links, and frees the memory, unless a worker has taken them."""
        if self._end():
            self._parts.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _sized(self, own_bytes: int) -> None:
        """Only a streaming run's members tell a size.

        Under `ulimit -v` nothing is mapped, since nobody knows yet what the program will need.
        """
        if headroom.address_limit_bytes() is not None:
            return
        self._prepared.reserve.fill(own_bytes)
        if self._early:
            self._early.begin()

    def _end(self) -> bool:
        """True if the caller now has the sidecar and the links.

        That is so only once, and never in a fork, which has neither the threads nor the sockets.
        """
        if not self._owner.is_here:
            return False
        with self._ending:
            with _lock:
                if self not in _waiting:
                    return False
                _waiting.remove(self)
            with self._exit:
                if self._early:
                    self._early.close()
            return not (self._early and self._early.has_begun)

    def _drop_early(self) -> None:
        with self._ending:
            if self._early and self in _waiting:
                self._early.close()
                if self._early.has_begun:
                    self._end()


def take(config: Config, credentials: Credentials) -> tuple[Launcher, Dialer | None]:
    """What was prepared for this worker, or else new ones. The caller closes both."""
    _started.add(_key(config))
    for each in _of(config):
        if each._end():
            sidecar, dialer, theirs, _ = each._prepared
            if not sidecar.failed and theirs.is_same(credentials):
                return sidecar, dialer
            each._parts.close()
    right_of_way.demand(config)
    with contextlib.ExitStack() as stack:
        fresh = stack.enter_context(contextlib.closing(Launcher(config)))
        links = _dial_at_once(config, credentials) if config.neighbors else None
        stack.pop_all()
    return fresh, links


@contextlib.contextmanager
def early_pull(config: Config) -> Iterator[Early | None]:
    """Lends this worker's. Whatever the caller leaves of it is closed afterwards."""
    if not (found := [each for each in _of(config) if each._early]):
        yield None
        return
    _started.add(_key(config))
    with found[0]._ending:
        try:
            theirs = found[0]._prepared.credentials
            is_same = theirs.has_same_files(Credentials.read(config.credentials))
            yield found[0]._early if is_same else None
        finally:
            found[0]._drop_early()


def early_bytes(config: Config) -> int:
    """How much of this worker's state has its memory already."""
    return sum(each._early.held_bytes for each in _of(config) if each._early)


def drop_early_copies() -> None:
    """The program is about to make a state of its own."""
    for each in _of(None):
        each._drop_early()


def close_all() -> None:
    """This process will start no worker."""
    for each in _of(None):
        each.close()


@contextlib.contextmanager
def own_port(config: Config, credentials: Credentials) -> Iterator[listener.Listener]:
    """This worker's port, before it has a sidecar. One that was prepared has to give it up."""
    for each in _of(config):
        each.close()
    right_of_way.demand(config)
    with contextlib.closing(port.reserve(config.listen)) as sock:
        yield listener.Listener(listener.listen(sock, config.listen), credentials)


def _of(config: Config | None) -> list[Preparation]:
    here = [each for each in list(_waiting) if each._owner.is_here]
    return [each for each in here if not config or each._key == _key(config)]


def _may_pull_early(config: Config, name: str) -> bool:
    """Not if the program is likely to have a state of its own, as it has after a handover."""
    if config.reuse_state or config.shards or _key(config) in _started:
        return False
    try:
        note = notes.read(folder) if (folder := notes.folder_of(config, name)) else None
    except (OSError, ConfigError):  # The start itself will say so.
        return False
    return not (note and (note.pending or note.force))


def _is_further_rank() -> bool:
    """`torchrun` and its like say so before PyTorch is imported. Only rank 0 joins."""
    return os.environ.get("LOCAL_RANK", "0").strip() not in ("0", "-1", "")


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
