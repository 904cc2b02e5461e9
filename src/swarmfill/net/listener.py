"""One port for every service."""

from __future__ import annotations

import asyncio
import contextlib
import errno
import logging
import math
import resource
import socket
from collections.abc import Awaitable, Callable, Iterator

from swarmfill import shortage
from swarmfill.errors import AddressUnavailable, ConfigError, CredentialsError, ProtocolError
from swarmfill.net import address as addresses
from swarmfill.net import forks, tcp, tuning
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import (
    HANDSHAKE_S,
    PREAMBLE_BYTES,
    Link,
    Service,
    report_failure,
    secure,
    take_revocations,
)

log = logging.getLogger(__name__)

MAX_STRANGERS = 512
"""Connections that have yet to authenticate. Beyond this the oldest is dropped."""
_STRANGERS_SHARE = 4
"""Under a low limit on descriptors, they get one in this many."""
_TURN_HANDSHAKES, _TURN_CONNECTIONS = 8, 128
"""The most in one turn of the loop, which a step's messages wait for. A handshake takes a
millisecond or several, and handing a stream to its thread takes a tenth of one."""
_REFUSAL_S = 2.0
_REFRESH_S = 0.5
_PASSING = (errno.EADDRINUSE, errno.EADDRNOTAVAIL, socket.EAI_AGAIN)
_OTHER_VERSION = bytes.fromhex("15 0303 0002 02 46")
"""TLS's fatal alert `protocol_version` (RFC 8446, section 6), which any dialer can read."""


def bind(address: str) -> socket.socket:
    """A listening socket, or a `ConfigError` that says why there can be none."""
    return listen(reserve(address), address)


def reserve(address: str) -> socket.socket:
    """A socket that has its port, and refuses callers until `listen`."""
    host, port = addresses.parse(address)
    with _blaming(address), contextlib.ExitStack() as stack:
        family, *_, where = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        sock = stack.enter_context(forks.new_socket(family))
        tcp.prefer(sock, socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        if family == socket.AF_INET6:
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, host != "::")
        sock.bind(where)
        stack.pop_all()
    tcp.tune(sock)  # Accepted sockets inherit the options.
    if tuning.is_tuned(sock.getsockname()[1]):
        tcp.pace(sock, tuning.START_BYTES_PER_S)
    # Accept only once the preamble is there, which saves a turn of the loop for each stream.
    tcp.prefer(sock, socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, int(HANDSHAKE_S))
    return sock


def listen(sock: socket.socket, address: str) -> socket.socket:
    with _blaming(address):
        sock.listen(4096)
    return sock


@contextlib.contextmanager
def _blaming(address: str) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError) as error:
        if shortage.is_shortage(error):
            raise
        kind = AddressUnavailable if getattr(error, "errno", 0) in _PASSING else ConfigError
        raise kind(f"Cannot listen on {address}: {error}.") from None


def _pace_by_window(sock: socket.socket) -> bool:
    """Whether an accepted socket has the large first window, and so keeps to the starting rate.

    The port may have been tuned or restored since it was bound, and loopback is never tuned.
    """
    segments = tcp.window_segments(sock)
    wide = segments >= tuning.FIRST_WINDOW_SEGMENTS if segments else tcp.is_paced(sock)
    if wide != tcp.is_paced(sock):
        tcp.pace(sock, tuning.START_BYTES_PER_S if wide else math.inf)
    return wide


async def _authenticate(link: Link) -> None:
    """One that is refused stays a stranger while it is told why, so that it counts as one."""
    try:
        link.authenticate()
    except CredentialsError:
        try:
            await asyncio.sleep(_REFUSAL_S)
        finally:
            link.abort()
        raise


class Listener:
    """Hands each connection to the service that its preamble names.

    For as long as it listens, it keeps its credentials current.
    """

    def __init__(self, address: str | socket.socket, credentials: Credentials) -> None:
        self._socket = bind(address) if isinstance(address, str) else address
        self._socket.setblocking(False)
        self.port: int = self._socket.getsockname()[1]
        self._credentials = credentials
        self._handlers: dict[bytes, Callable[[Link], Awaitable[None]]] = {}
        self._grants: dict[bytes, Callable[[], int]] = {}
        self._raw_handlers: dict[bytes, Callable[[socket.socket], None]] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._strangers: dict[asyncio.Task[None], None] = {}  # Oldest first.
        self._greeted: dict[socket.socket, bytes] = {}  # In their handshakes, for which service.
        self._other_versions: set[bytes] = set()
        descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._max_strangers = min(MAX_STRANGERS, descriptors // _STRANGERS_SHARE)
        self._loop: asyncio.AbstractEventLoop | None = None

    def handle(
        self,
        service: Service,
        handler: Callable[[Link], Awaitable[None]],
        grant: Callable[[], int] = int,
    ) -> None:
        """`handler` gets an authenticated link, which is closed when it returns.

        The caller is told the `grant` in the handshake, a round trip before any answer.
        """
        self._handlers[service.value], self._grants[service.value] = handler, grant

    def handle_raw(self, service: Service, handler: Callable[[socket.socket], None]) -> None:
        """`handler` owns the non-blocking socket, and must authenticate the peer itself."""
        self._raw_handlers[service.value] = handler

    def handshakes(self, service: Service) -> int:
        return sum(each == service.value for each in self._greeted.values())

    def start(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._tasks.add(task := self._loop.create_task(self._keep_current()))
        task.add_done_callback(self._forget)
        self._resume()

    def close(self) -> None:
        if self._loop and self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
        self._socket.close()
        for task in self._tasks:
            task.cancel()

    async def _keep_current(self) -> None:
        """The folder is read and written off the event loop, since a file system may stall."""
        credentials = self._credentials
        credentials.watchers += 1
        try:
            while True:
                try:
                    await asyncio.to_thread(credentials.refresh)
                    await take_revocations(credentials)
                    await asyncio.to_thread(credentials.revocations.save_learned)
                except (OSError, MemoryError, RuntimeError) as error:  # The last is for a thread.
                    log.debug("The credentials will be read again: %r", error)
                await asyncio.sleep(_REFRESH_S)
        finally:
            credentials.watchers -= 1

    def _resume(self) -> None:
        if self._loop and self._socket.fileno() >= 0:
            self._loop.add_reader(self._socket, self._accept, self._loop)

    def _accept(self, loop: asyncio.AbstractEventLoop) -> None:
        handshakes = 0
        for _ in range(_TURN_CONNECTIONS):
            if handshakes == _TURN_HANDSHAKES:
                return
            try:
                with forks.gate:
                    sock = forks.private(self._socket.accept()[0])
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                log.warning("Not accepting connections for a second: %s", error)
                loop.remove_reader(self._socket)
                loop.call_later(1.0, self._resume)
                return
            sock.setblocking(False)
            if tcp.has_hung_up(sock):  # A long queue is mostly of callers that have given up.
                sock.close()
            elif not self._hand_over_raw(sock):
                handshakes += 1
                self.adopt(sock)

    def adopt(self, sock: socket.socket) -> None:
        """Serves a non-blocking socket like one that it has accepted."""
        if tcp.window_segments(sock) >= tuning.FIRST_WINDOW_SEGMENTS:
            tcp.pace(sock, tuning.START_BYTES_PER_S)
        if len(self._strangers) >= self._max_strangers:
            oldest = next(iter(self._strangers))
            del self._strangers[oldest]
            oldest.cancel()
        task = asyncio.create_task(self._serve(sock))
        self._strangers[task] = None
        self._tasks.add(task)
        task.add_done_callback(self._forget)

    def _hand_over_raw(self, sock: socket.socket) -> bool:
        """A crowd dials thousands of streams. One whose preamble has come needs no task."""
        try:
            handler = self._raw_handlers.get(sock.recv(PREAMBLE_BYTES, socket.MSG_PEEK))
        except OSError:
            return False
        if handler:
            try:
                sock.recv(PREAMBLE_BYTES)
                _pace_by_window(sock)
                handler(sock)
            except OSError as error:
                log.debug("Connection ended: %r", error)
                sock.close()
        return handler is not None

    def _forget(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        self._strangers.pop(task, None)
        report_failure(task)

    async def _serve(self, sock: socket.socket) -> None:
        wide = _pace_by_window(sock)
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                service = await self._read_preamble(sock)
                if raw_handler := self._raw_handlers.get(service):
                    raw_handler(sock)
                    return
                grant, self._greeted[sock] = self._grants[service](), service
                try:
                    link = await secure(sock, self._credentials, service, True, grant)
                finally:
                    del self._greeted[sock]
            await _authenticate(link)
            if wide:
                link.pace()
            if task := asyncio.current_task():
                self._strangers.pop(task, None)
            try:
                await self._handlers[service](link)
            finally:
                link.close()
        except (OSError, ProtocolError, CredentialsError) as error:
            log.debug("Connection ended: %r", error)

    async def _refuse_other_release(self, sock: socket.socket, preamble: bytes) -> None:
        version, loop = preamble[2:3], asyncio.get_running_loop()
        for ours in (service.value for service in Service):
            if preamble != ours and preamble == ours[:2] + version + ours[3:]:
                if version not in self._other_versions:
                    self._other_versions.add(version)
                    log.warning(
                        "Refused a peer that speaks version %d of the protocol, where this worker "
                        "speaks %d. Their releases cannot share a run.",
                        *(version[0], ours[2]),
                    )
                sock.send(_OTHER_VERSION)
                sock.shutdown(socket.SHUT_WR)
                while await loop.sock_recv(sock, 4096):
                    pass  # A close with its hello unread would be a reset.

    async def _read_preamble(self, sock: socket.socket) -> bytes:
        """Closes the socket unless it names a service."""
        preamble = b""
        try:
            while missing := PREAMBLE_BYTES - len(preamble):
                try:
                    more = sock.recv(missing)
                except BlockingIOError:
                    more = await asyncio.get_running_loop().sock_recv(sock, missing)
                if not more:
                    break
                preamble += more
            if preamble not in self._handlers and preamble not in self._raw_handlers:
                await self._refuse_other_release(sock, preamble)
                raise ProtocolError(f"unknown service or protocol version {preamble!r}")
        except BaseException:
            sock.close()
            raise
        return preamble
