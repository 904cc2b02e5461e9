"""Lets this worker's pulls reach a member that it cannot dial, but that has dialled it.

The pull dials a port on loopback instead. For each connection there, the member is asked to call
back, and it serves that call as if it had accepted it. The bytes are only passed on, so the two
ends authenticate and encrypt as they always do. See journal/call-backs.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable, Coroutine

from swarmfill.errors import ConfigError
from swarmfill.group.io import detours
from swarmfill.group.messages import TOKEN_BYTES, CallBack
from swarmfill.net import address as addresses
from swarmfill.net.link import HANDSHAKE_S, Service, dial, report_failure
from swarmfill.net.listener import Listener

_IDLE_S = 30.0
"""A port that has no connection for so long is closed."""
_PIECE_BYTES = 256 << 10
_MOST_CALLS = 256
"""That have yet to be answered, in each direction."""


class CallBacks:
    def __init__(self, listener: Listener, ask: Callable[[str, CallBack], None]) -> None:
        self._listener, self._ask = listener, ask
        self._ports: dict[str, socket.socket] = {}
        """By the address of the member that each leads to."""
        self._awaited: dict[bytes, asyncio.Future[socket.socket]] = {}
        self._dialling: set[asyncio.Task[None]] = set()
        self._answering: set[asyncio.Task[None]] = set()
        self._serving: set[asyncio.Task[None]] = set()
        listener.handle_raw(Service.CALL_BACK, self._on_call)

    def port_for(self, address: str) -> str:
        """An address on loopback that leads to that member. Raises `OSError`."""
        if address not in self._ports:
            self._ports[address] = port = socket.create_server(("127.0.0.1", 0))
            port.setblocking(False)
            _spawn(self._serving, self._serve(address, port))
        return addresses.join(*self._ports[address].getsockname())

    def call(self, address: str, request: CallBack) -> None:
        if len(self._dialling) < _MOST_CALLS:
            _spawn(self._dialling, self._call(address, request.token))

    def close(self) -> None:
        for task in (*self._dialling, *self._answering, *self._serving):
            task.cancel()

    async def _call(self, address: str, token: bytes) -> None:
        with contextlib.suppress(OSError, ConfigError), contextlib.ExitStack() as stack:
            sock = stack.enter_context(await dial(*addresses.parse(detours.way_to(address))))
            sock.send(Service.CALL_BACK.value + token)
            self._listener.adopt(sock)
            stack.pop_all()

    def _on_call(self, sock: socket.socket) -> None:
        if self._awaited and len(self._answering) < _MOST_CALLS:
            _spawn(self._answering, self._answer(sock))
        else:
            sock.close()

    async def _answer(self, sock: socket.socket) -> None:
        loop, token = asyncio.get_running_loop(), b""
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            stack.enter_context(sock)
            async with asyncio.timeout(HANDSHAKE_S):
                while (left := TOKEN_BYTES - len(token)) and (
                    got := await loop.sock_recv(sock, left)
                ):
                    token += got
            if (awaited := self._awaited.get(token)) and not awaited.done():
                awaited.set_result(sock)
                stack.pop_all()

    async def _serve(self, address: str, port: socket.socket) -> None:
        loop, carrying, is_called = (
            asyncio.get_running_loop(),
            set[asyncio.Task[None]](),
            asyncio.Event(),
        )
        loop.add_reader(port, is_called.set)
        try:
            with contextlib.suppress(OSError):  # Without a descriptor, the pull tries again.
                while True:
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(_IDLE_S):
                            await is_called.wait()
                    if not (is_called.is_set() or carrying):
                        return
                    is_called.clear()
                    with contextlib.suppress(BlockingIOError, ConnectionError):
                        _spawn(carrying, self._carry(address, port.accept()[0]))
        finally:
            loop.remove_reader(port)
            self._ports.pop(address).close()
            for task in carrying:
                task.cancel()

    async def _carry(self, address: str, near: socket.socket) -> None:
        with contextlib.suppress(OSError), near:
            near.setblocking(False)
            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if len(self._awaited) < _MOST_CALLS:
                with await self._called_by(address) as far:
                    async with asyncio.TaskGroup() as ways:
                        ways.create_task(_pass_on(near, far))
                        ways.create_task(_pass_on(far, near))

    async def _called_by(self, address: str) -> socket.socket:
        token = os.urandom(TOKEN_BYTES)
        self._awaited[token] = asyncio.get_running_loop().create_future()
        try:
            self._ask(address, CallBack(token))
            async with asyncio.timeout(HANDSHAKE_S):
                return await self._awaited[token]
        finally:
            del self._awaited[token]


async def _pass_on(source: socket.socket, sink: socket.socket) -> None:
    """Until either end closes, which ends the other way too."""
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await loop.sock_recv(source, _PIECE_BYTES):
            await loop.sock_sendall(sink, data)
    for each in (source, sink):
        with contextlib.suppress(OSError):
            each.shutdown(socket.SHUT_RDWR)


def _spawn(tasks: set[asyncio.Task[None]], job: Coroutine[None, None, None]) -> None:
    tasks.add(task := asyncio.create_task(job))
    task.add_done_callback(tasks.discard)
    task.add_done_callback(report_failure)
