"""The trainer's handle on its sidecar process."""

from __future__ import annotations

import contextlib
import logging
import math
import os
import queue
import resource
import socket
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path
from typing import Any

import msgspec

from swarmfill import shortage
from swarmfill.config import Config
from swarmfill.errors import SwarmfillError, WorkerClosed
from swarmfill.group import events
from swarmfill.inbox import Inbox
from swarmfill.net import address as addresses
from swarmfill.net import forks, frames, loop, revocation
from swarmfill.net.advertising import advertised, labelled
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import listen
from swarmfill.worker import effects
from swarmfill.worker.sidecar import lifeline, pipe
from swarmfill.worker.sidecar.loans import MemoryBorrower, MemoryLender
from swarmfill.worker.sidecar.port import reserve

_NEWS: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(pipe.ToTrainer)
_FAREWELL_S = 0.2
_EXIT_S = 10.0
_NEARLY = 0.75
_HOLD_S = 20.0
"""The longest that a pull is held back. It then runs briefly, to notice if its donors have died."""
_leaving: dict[int, threading.Thread] = {}
"""By port, the thread that waits for an earlier sidecar that is still handing over a step."""


class Launcher:
    """Starts the sidecar without waiting for it: commands and connections queue until it is up.

    Whatever fails, here or there, ends every wait: the next `receive` raises, and says why.
    """

    def __init__(self, config: Config) -> None:
        self._behind: events.Behind | None = None
        self._unread_verdict: events.Behind | None = None
        """That it cannot keep up. This stays true if a pull begins again at another step."""
        self._uncrowded = threading.Event()
        self._news = Inbox[tuple[int, object]]()
        self._addresses = Inbox[tuple[str, ...]]()
        self._copies, self._parting_copies = Inbox[pipe.Copies](), Inbox[pipe.Copies | None]()
        self.was_interrupted = False
        self.on_fingerprints: Callable[[pipe.Fingerprints], None] = lambda _: None
        self.on_revoked: Callable[[list[revocation.Revocation]], None] = lambda _: None
        self.on_news: Callable[[], object] = bool
        self.on_shipped: Callable[[events.Shipped | events.Deferred], None] = lambda _: None
        self._follows = 0
        self._unapplied, self._cap_bytes = deque[tuple[int, int]](), math.inf
        """The step and the size of each update that waits."""
        self._way_askers: dict[str, deque[Callable[[str, float], None]]] = {}
        self._lingered_at = 0.0
        self._heirs_step: int | None = None
        self._has_left = self._leaves_copy = self._is_closing = False
        self.leaves_idlers = False
        """It has left, and of the workers that stay, none trains."""
        self._parted = threading.Event()
        """Set when the sidecar has ended, or stays on only to hand over the last step."""
        self._failures: list[SwarmfillError] = []  # The first is the cause.
        self._sending, self._steering = threading.Lock(), threading.Lock()
        if leaving := _leaving.pop(addresses.parse(config.listen)[1], None):
            leaving.join()
        shortage.await_descriptors()
        # That leaves room to finish. A shortage may still begin at any of these calls.
        patiently = shortage.patiently
        patiently(forks.open_standard_streams)
        loop.prepare()
        listening = patiently(lambda: reserve(config.listen))
        self._port = patiently(lambda: _duplicate(listening))
        port = self._port_number = listening.getsockname()[1]
        self.address = config.advertise or patiently(
            lambda: advertised(config.listen, port, config.neighbors)
        )
        self._commands, far_commands = patiently(pipe.pair)
        self._notices, far_notices = patiently(pipe.pair)
        self.reader_channel, far_reader = patiently(lambda: pipe.pair(socket.SOCK_SEQPACKET))
        loans, far_loans = patiently(lambda: pipe.pair(socket.SOCK_SEQPACKET))
        self._lender, self._borrower = MemoryLender(loans), MemoryBorrower(loans)
        self._process: Future[subprocess.Popen[bytes]] = Future()
        self._reader = threading.Thread(target=self._read, name="swarmfill-news", daemon=True)
        self._watcher = threading.Thread(
            target=self._launch,
            args=([far_commands, far_notices, far_loans, listening, far_reader],),
            name="swarmfill-lifeline",
            daemon=True,
        )
        shortage.start(self._reader)
        shortage.start(self._watcher)

    @property
    def failed(self) -> bool:
        return bool(self._failures)

    def is_backlog_nearly_full(self) -> bool:
        """It counts one more, since the sidecar holds back an update that would pass the cap."""
        sizes = [size + events.UPDATE_OVERHEAD_BYTES for _, size in tuple(self._unapplied)]
        return len(sizes) > 0 and sum(sizes) + max(sizes) > _NEARLY * self._cap_bytes

    def require_alive(self) -> None:
        if self._failures:
            raise self._failures[0]

    def prepare(self, config: Config, credentials: Credentials) -> None:
        folder = os.fspath(config.credentials)
        self.tell(pipe.Prepare(folder, tuple(config.neighbors), credentials.instance))

    def start(
        self, config: Config, credentials: Credentials, unit: str, is_early: bool = False
    ) -> None:
        """Until it has its settings, the sidecar does nothing, and its port refuses callers."""
        with self._port:
            listen(self._port, config.listen)
        if not config.advertise and addresses.parse(config.listen)[0] in addresses.WILDCARDS:
            self.address = labelled(self.address, credentials.name)
        settings = msgspec.to_builtins(config, enc_hook=os.fspath)
        revoked, patience_s = tuple(revocation.restored), shortage.PATIENCE_S
        who = credentials.name, credentials.role, credentials.instance
        terms = *who, unit, self.address, _log_levels(), revoked, patience_s, is_early
        self.tell(pipe.Start(settings, *terms))

    def call(self) -> None:
        """The program has taken over an early worker, and may have set up its logging since."""
        self.tell(pipe.Called(_log_levels()))

    def tell(self, message: events.Event) -> None:
        """From any thread. If the sidecar is dead, the next `receive` says so."""
        with self._sending, self._guard("write to"), contextlib.suppress(ConnectionError):
            if isinstance(message, events.Follow):
                with self._steering:
                    self._follows, self._behind = self._follows + 1, self._unread_verdict
                    self._unapplied, self._cap_bytes = deque(), message.backlog_bytes
                    self._uncrowded.set()
            elif isinstance(message, events.Applied):
                while self._unapplied and self._unapplied[0][0] <= message.step:
                    self._unapplied.popleft()
            for head, payload in pipe.split(message, self._lender):
                self._commands.sendall(frames.pack(head, len(payload)), socket.MSG_NOSIGNAL)
                self._commands.sendall(payload, socket.MSG_NOSIGNAL)

    def announce_end(self, well: bool) -> None:
        """Tells the sidecar whether the program ended well. A later farewell replaces this."""
        self._send_parting(events.CLOSED if well else events.FAILED)

    def bid_farewell(self, parting: int) -> None:
        self._send_parting(parting)

    def _send_parting(self, parting: int) -> None:
        """Sends a farewell if it can without blocking, since a signal may have interrupted a
        send.
        """
        if self._sending.acquire(timeout=_FAREWELL_S):
            try:
                for head, _ in pipe.split(events.Farewell(parting), self._lender):
                    with contextlib.suppress(OSError):
                        flags = socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT
                        self._commands.send(frames.pack(head, 0), flags)
            finally:
                self._sending.release()

    def take(self, size_bytes: int) -> memoryview:
        """Memory for a gradient, which then reaches the sidecar with no copy."""
        return self._lender.take(size_bytes)

    def post(self, news: effects.Promoted | effects.Called) -> None:
        """Adds the trainer's own news. Safe in a signal handler."""
        self._news.put((self._follows, news))

    def receive(self, timeout_s: float | None) -> list[object]:
        """All the news there is, leaving out what belongs to an earlier `Follow`."""
        found: list[object] = []
        with contextlib.suppress(queue.Empty):
            while True:
                follows, news = self._news.get(not found, timeout_s)
                if self._failures:
                    self._news.put((follows, news))  # So that the next call does not wait either.
                    raise self._failures[0]
                if news is self._unread_verdict:
                    self._unread_verdict = None
                if follows == self._follows or isinstance(news, effects.Promoted):
                    found.append(news)
        return found

    def make_room(self, wait: bool) -> events.Behind | None:
        """Holds a pull back while it crowds out the updates. Returns `Behind` if they stopped.

        A pull that receives nothing is not what holds them up, and has no need to `wait`.
        """
        if wait:
            self._uncrowded.wait(_HOLD_S)
        with self._steering:
            self._unread_verdict = None
            return self._behind

    def members(self, learners: bool = False) -> tuple[str, ...]:
        """The other members' addresses as far as the sidecar knows them, and then the learners'."""
        self.tell(pipe.AskAddresses(learners))
        while not self._failures:
            with contextlib.suppress(queue.Empty):
                return self._addresses.get(timeout=1.0)
        return ()

    def find_way_back(self, member: str, answer: Callable[[str, float], None]) -> None:
        """Another thread calls `answer` with the fields of a `WayBack`."""
        self._way_askers.setdefault(member, deque()).append(answer)
        self.tell(pipe.WayBack(member))

    def copies(self) -> pipe.Copies | None:
        """None if the sidecar has ended."""
        self.tell(pipe.AskCopies())
        while not self._failures:
            with contextlib.suppress(queue.Empty):
                return self._copies.get(timeout=1.0)
        return None

    def leave(self) -> bool:
        """Leaves the group, and returns whether a member that holds the state is known to stay."""
        if not self._has_left:
            self._has_left = True
            _hang_up(self._commands)
            with contextlib.suppress(queue.Empty):
                if copies := self._parting_copies.get(timeout=_EXIT_S):
                    self._leaves_copy = copies.members > 0
                    self.leaves_idlers = copies.idlers > 0 == copies.trainers
        return self._leaves_copy

    def leave_ahead(self, step: int) -> bool:
        """Leaves the group, and returns whether workers stay that all still lack this step."""
        self.leave()
        return self._heirs_step is not None and self._heirs_step < step

    def interrupt(self) -> None:
        """Leaves the group, and ends every wait with `WorkerClosed`. Safe from any thread."""
        self.was_interrupted |= not self._failures
        self.fail(WorkerClosed("This worker was interrupted, and has left the group."))

    def close(self) -> None:
        """Waits while the sidecar leaves the group. If that takes long, the program goes on, since
        it may have a file to save, and only its exit, or another worker on this port, waits."""
        self._is_closing = True
        self._port.close()
        _hang_up(self._commands)
        began = time.monotonic()
        self._parted.wait(_EXIT_S)
        if self._lingered_at:
            with contextlib.suppress(RuntimeError):  # The program is already exiting.
                thread = threading.Thread(
                    None, self._reap, "swarmfill-leave", [began], daemon=False
                )
                thread.start()
                _leaving[self._port_number] = thread
                return
        self._reap(began)

    def _reap(self, began: float) -> None:
        if not self._process.exception():
            process = self._process.result()
            while (left_s := max(began, self._lingered_at) + _EXIT_S - time.monotonic()) > 0:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(left_s)
                    break
            process.kill()
            process.wait()
        self._watcher.join()
        self._reader.join()
        self._commands.close()
        self._notices.close()
        self.reader_channel.close()
        self._borrower.close()
        self._lender.close()

    def _launch(self, sockets: list[socket.socket]) -> None:
        shortage.give_up_when(lambda: self._is_closing)
        try:
            with contextlib.ExitStack() as ours, contextlib.ExitStack() as theirs:
                descriptors = [theirs.enter_context(each).fileno() for each in sockets]
                line, far_line = shortage.patiently(os.pipe)
                ours.callback(os.close, line)
                theirs.callback(os.close, far_line)
                process = shortage.patiently(lambda: _spawn([far_line, *descriptors]))
                self._process.set_result(process)
                theirs.close()
                with self._guard("watch"):
                    self.fail(lifeline.watch(line, process))
        except Exception as error:
            failure = WorkerClosed(f"Cannot start the sidecar: {lifeline.describe(error)}.")
            self._process.set_exception(failure)
            self.fail(failure)
        finally:
            _hang_up(self._notices)  # A fork of this process may hold the far end open.
            self._parted.set()

    @contextlib.contextmanager
    def _guard(self, doing: str) -> Iterator[None]:
        """Fails the worker on any error, since a lost message would leave the trainer waiting."""
        try:
            yield
        except Exception as error:
            failure = lifeline.closed(f"it cannot {doing} its sidecar: {lifeline.describe(error)}")
            failure.__cause__ = error
            self.fail(failure)

    def fail(self, failure: SwarmfillError) -> None:
        """Wakes the trainer, and has the sidecar leave the group. Safe from any thread."""
        with self._steering:
            self._failures.append(failure)
            self._uncrowded.set()
        self._news.put((self._follows, failure))
        _hang_up(self._commands)

    def _read(self) -> None:
        follows = 0
        shortage.give_up_when(self._parted.is_set)
        with self._guard("read from"), self._notices.makefile("rb") as stream:
            while news := pipe.read(stream, _NEWS, self._borrower):
                match news:
                    case pipe.Following():
                        follows += 1
                    case events.Lingering(held_step=held_step):
                        self._lingered_at, self._heirs_step = time.monotonic(), held_step
                        self._parted.set()
                    case pipe.Addresses(members=members):
                        self._addresses.put(members)
                    case pipe.WayBack(member=member, way=way, rtt_s=rtt_s):
                        self._way_askers[member].popleft()(way, rtt_s)
                    case pipe.Copies(is_parting=is_parting):
                        (self._parting_copies if is_parting else self._copies).put(news)
                    case pipe.Fingerprints():
                        self.on_fingerprints(news)
                    case events.Shipped() | events.Deferred():
                        self.on_shipped(news)
                    case pipe.Revoked(entry=entry):
                        self.on_revoked([entry])
                    case pipe.Logged(logger=logger, level=level, text=text):
                        logging.getLogger(logger).log(level, "%s", text)
                    case _:
                        if isinstance(news, events.Stepped) and follows == self._follows:
                            self._unapplied.append((news.step, len(news.payload)))
                        self._steer_pull(news, follows)
                        self._news.put((follows, news))
                        self.on_news()
                del news  # An update must not outlive its step here.
        self._parting_copies.put(None)
        _hang_up(self._commands)  # The sidecar then ends, if it has not, and the lifeline says why.

    def _steer_pull(self, news: object, follows: int) -> None:
        if not isinstance(news, events.Behind | events.Crowded):
            return
        with self._steering:
            if follows != self._follows:
                return
            if isinstance(news, events.Behind):
                self._behind, self._unread_verdict = news, news if news.hopeless else None
            if isinstance(news, events.Crowded) and news.active and not self._failures:
                self._uncrowded.clear()
            else:
                self._uncrowded.set()


def _log_levels() -> dict[str, int]:
    """By logger, for the sidecar's own. The root's name is empty."""
    known = [*logging.root.manager.loggerDict.items()]
    return {"": logging.getLogger("swarmfill").getEffectiveLevel()} | {
        name: logger.level
        for name, logger in known
        if name.startswith("swarmfill.") and isinstance(logger, logging.Logger)
    }


def _duplicate(sock: socket.socket) -> socket.socket:
    with forks.gate:
        return forks.private(sock.dup())


def _hang_up(sock: socket.socket) -> None:
    """Unlike `close`, it wakes whoever waits on the socket. What has arrived can still be read."""
    with contextlib.suppress(OSError):
        sock.shutdown(socket.SHUT_RDWR)


def _spawn(descriptors: list[int]) -> subprocess.Popen[bytes]:
    arguments = map(str, [os.getpid(), *descriptors])
    path = os.pathsep.join(each for each in sys.path if isinstance(each, str))
    settings = os.environ | {"PYTHONPATH": path, "OPENBLAS_NUM_THREADS": "1"}
    if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
        # Later threads then share the first ones' heaps. A thread that finds no addresses for a
        # heap of its own cannot allocate its thread-local data, and glibc aborts the process.
        settings.setdefault("MALLOC_ARENA_MAX", "3")
    with forks.gate:  # `Popen` waits for the end of a pipe, which a fork would hold open.
        return subprocess.Popen(
            [sys.executable, "-PS", str(Path(__file__).with_name("boot.py")), *arguments],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            pass_fds=descriptors,
            env=settings,
        )
