"""The sockets between a worker's ranks, their shared memory, and the watch for a rank's death.

They are not the program's process group, where a dead rank means a wait of many minutes.
"""

from __future__ import annotations

import contextlib
import logging
import mmap
import os
import queue
import secrets
import select
import socket
import struct
import threading
import weakref
from collections.abc import Callable, Sequence
from multiprocessing import connection
from typing import Any, NamedTuple

import msgspec
import torch
import torch.distributed as dist

from swarmfill import _native, shortage
from swarmfill.errors import ConfigError, WorkerClosed
from swarmfill.inbox import Inbox
from swarmfill.net import forks

log = logging.getLogger(__name__)

GRACE_S = 20.0
"""After a rank's death, another that is still outside the worker's calls is ended."""
_HELLO = struct.Struct("<16sQ")
"""The secret and the rank."""
_HELLO_S = 10.0
_LATE_S = 60.0


class Message(NamedTuple):
    kind: str
    life: int
    """How many workers its sender had closed."""
    body: Any = None


_DECODER = msgspec.msgpack.Decoder(Message)


class Links:
    """Rank 0 has one to each other rank. A thread reads them all, so a death is seen at once."""

    def __init__(self, sockets: dict[int, socket.socket]) -> None:
        self._sockets = sockets
        self._links = {
            rank: forks.private(connection.Connection(os.dup(each.fileno())))
            for rank, each in sockets.items()
        }
        self._inboxes = {rank: Inbox[Message | None]() for rank in sockets}
        self._lock = threading.RLock()
        self._sending = threading.RLock()
        self._gone: dict[int, int] = {}
        """For each rank, the last life that it has left in good order."""
        self._timer: threading.Timer | None = None
        self._watched: int | None = None
        self._interrupt: Callable[[], object] = bool
        self.promote: Callable[[], object] = bool
        """Runs when another rank of a standby is promoted."""
        self.notice: Callable[[], object] = bool
        """Runs when another rank gives its program a notice of preemption between two calls."""
        self.cause = ""
        """Why the links have ended, if they have."""
        for each in sockets.values():  # Not when they end, since another thread may be sending.
            weakref.finalize(self, each.close).atexit = False
        shortage.start(threading.Thread(target=self._read, name="swarmfill-ranks", daemon=True))

    def send(self, message: Message) -> None:
        """To every link. If one has ended, the next `receive` says so."""
        encoded = msgspec.msgpack.encode(message)
        for link in self._links.values():
            with self._sending, contextlib.suppress(OSError):
                link.send_bytes(encoded)

    def send_if_exit_succeeds(self, message: Message) -> None:
        for each in self._sockets.values():
            with contextlib.suppress(OSError):
                _native.send_if_exit_succeeds(each.fileno(), _framed(message))

    def receive(self, life: int, call: str = "") -> list[Message]:
        """The next of this life from each link. A long wait for a `call` is logged."""
        return [self._next(rank, life, call) for rank in self._inboxes]

    def watch(self, life: int | None) -> None:
        """While a life is watched, a rank's death ends it."""
        with self._lock:
            self._watched, self._interrupt = life, bool
            self.promote = self.notice = bool
            if self._timer:
                self._timer.cancel()

    def on_death(self, interrupt: Callable[[], object]) -> None:
        with self._lock:
            self._interrupt = interrupt
            if self.cause:
                interrupt()

    def fail(self, cause: str) -> None:
        """Ends the worker on every rank, for good. From any thread."""
        framed = _framed(Message("failed", 0, cause))
        with self._lock:  # The worker cannot close before the others have been told why.
            if self.cause:
                return
            self.cause = cause
            for each in self._sockets.values():
                with contextlib.suppress(OSError):  # A rank may have stopped reading.
                    each.send(framed, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
            self.hang_up()
            if self._watched is not None:
                self._interrupt()
                self._timer = threading.Timer(GRACE_S, _end_process, [cause])
                self._timer.daemon = True
                shortage.start(self._timer)
        for inbox in self._inboxes.values():
            inbox.put(None)

    def hang_up(self) -> None:
        for each in self._sockets.values():
            with contextlib.suppress(OSError):
                each.shutdown(socket.SHUT_RDWR)

    def failure(self, cause: str = "") -> WorkerClosed:
        return WorkerClosed(
            f"This worker is out of the group, because {cause or self.cause}. Start all of its "
            "ranks again, and join."
        )

    def _next(self, rank: int, life: int, call: str) -> Message:
        while not self.cause:
            try:
                message = self._inboxes[rank].get(timeout=_LATE_S if call else None)
            except queue.Empty:
                log.warning("Rank %d has yet to call %s, which every rank must.", rank, call)
                continue
            if message and message.kind == "ended":
                self.fail(message.body)
            elif message and message.life == life:
                return message
        raise self.failure()

    def _read(self) -> None:
        ranks, ready = {link.fileno(): rank for rank, link in self._links.items()}, select.poll()
        for descriptor in ranks:
            ready.register(descriptor, select.POLLIN)
        while ranks:
            for descriptor, _ in ready.poll():
                rank = ranks[descriptor]
                try:
                    self._take(rank, _DECODER.decode(self._links[rank].recv_bytes()))
                except (EOFError, OSError, msgspec.DecodeError):
                    ready.unregister(descriptor)
                    self._lose(ranks.pop(descriptor))

    def _take(self, rank: int, message: Message) -> None:
        if message.kind == "promote":
            self.promote()
        elif message.kind == "notice":
            if rank:  # Only rank 0 has a link to every other.
                self.send(message)
            self.notice()
        elif message.kind == "failed":
            self.fail(message.body)
        else:
            if message.kind == "left" and message.body:
                self._gone[rank] = message.life
            self._inboxes[rank].put(message)

    def _lose(self, rank: int) -> None:
        """One that has left in good order may end while the others are still leaving."""
        cause = f"its rank {rank} has ended"
        if self._watched is None or self._gone.get(rank) == self._watched:
            self._inboxes[rank].put(Message("ended", 0, cause))
        else:
            self.fail(cause)


def _framed(message: Message) -> bytes:
    """As `Connection` does it."""
    encoded = msgspec.msgpack.encode(message)
    return struct.pack("!i", len(encoded)) + encoded


def _end_process(cause: str) -> None:
    log.critical(
        "This worker is out of the group, because %s. This rank has not returned to the worker in "
        "%.0f s, and may be waiting in a collective, so its process ends now.",
        *(cause, GRACE_S),
    )
    os._exit(1)


def connect(
    groups: Sequence[dist.ProcessGroup], device: torch.device, size_bytes: int
) -> tuple[int, int, Links, mmap.mmap]:
    """This rank, their number, its links, and memory that is taken only where it is touched.

    `groups` are the dimensions of the mesh. These are the only collectives that Swarmfill runs.
    """
    rank, size, groups = 0, 1, [group for group in groups if group.size() > 1]
    for group in groups:
        rank, size = rank * group.size() + group.rank(), size * group.size()
    drawn = torch.tensor(list(secrets.token_bytes(32)), dtype=torch.uint8, device=device)
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as made:
        own = forks.private(socket.socket(socket.AF_UNIX))
        (made if rank else stack).enter_context(own)
        if not rank:
            own.bind(_address(drawn))
            own.listen(size)
        for group in groups:
            dist.broadcast(drawn, dist.get_global_rank(group, 0), group)
        secret = bytes(drawn.tolist()[16:])
        reached = not rank or not own.connect_ex(_address(drawn))
        if rank and reached:
            own.sendall(_HELLO.pack(secret, rank))
        verdict = torch.tensor([reached, size_bytes, -size_bytes], device=device)
        for group in groups:
            dist.all_reduce(verdict, dist.ReduceOp.MIN, group)
        _require_alike(*verdict.tolist())
        if rank:
            sockets, descriptors = {0: own}, socket.recv_fds(own, 1, 1)[1]
            if not descriptors:
                raise WorkerClosed("This worker's rank 0 has ended. Start all of its ranks again.")
            stack.callback(os.close, descriptor := descriptors[0])
        else:
            stack.callback(os.close, descriptor := _native.memory_file())
            os.ftruncate(descriptor, size_bytes)
            sockets = _accept(own, secret, size, made)
            for each in sockets.values():
                socket.send_fds(each, [b"\0"], [descriptor])
        memory = mmap.mmap(descriptor, size_bytes)
        made.pop_all()
    return rank, size, Links(sockets), memory


def _address(drawn: torch.Tensor) -> str:
    return f"\0swarmfill-ranks-{bytes(drawn.tolist()[:16]).hex()}"


def _require_alike(reached: int, least_bytes: int, minus_most_bytes: int) -> None:
    if not reached:
        raise ConfigError(
            "The ranks of one worker share memory, so they must be on one host and in one network "
            "namespace, and these are not. Nothing was started. Make each host a worker: start "
            "torchrun with --standalone on each, and shard the model within it."
        )
    if least_bytes != -minus_most_bytes:
        raise ConfigError("The ranks of this worker have different models. Nothing was started.")


def _accept(
    listener: socket.socket, secret: bytes, size: int, stack: contextlib.ExitStack
) -> dict[int, socket.socket]:
    """Every rank has called and spoken by now. Whoever lacks the secret gets no memory."""
    sockets: dict[int, socket.socket] = {}
    while len(sockets) < size - 1:
        caller = stack.enter_context(forks.private(listener.accept()[0]))
        caller.settimeout(_HELLO_S)
        with contextlib.suppress(OSError, struct.error):
            said, rank = _HELLO.unpack(caller.recv(_HELLO.size))
            if secrets.compare_digest(said, secret):
                caller.settimeout(None)
                sockets[rank] = caller
                continue
        caller.close()
    return dict(sorted(sockets.items()))
