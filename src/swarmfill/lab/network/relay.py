"""Shaping without namespaces: a TCP relay on loopback that paces and delays each connection.

The programs' TCP only ever talks to the relay, so it meets no slow start, window or lost packet.
"""

import asyncio
import collections
import contextlib
import functools
import os
import socket
import struct
import time
from collections.abc import Iterable
from dataclasses import dataclass, field
from ipaddress import IPv4Address

from swarmfill.lab.network import netlink, tenants
from swarmfill.lab.network.messages import Seat, Shape, Start, Stats

_FIRST_PUBLIC, _FIRST_PRIVATE = IPv4Address("127.64.0.1"), IPv4Address("127.65.0.1")
_PACKET_BYTES, _PAYLOAD_BYTES = 1500, 1448
_LEAST_CHUNK_BYTES, _MOST_CHUNK_BYTES = 4096, 1 << 18
_CHUNK_S, _AHEAD_S, _LATE_S, _CUT_POLL_S = 0.001, 0.003, 0.01, 0.01
_CHUNKS_IN_FLIGHT = 256
_BUSY_FRACTION = 0.85

_Ends = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass
class _Wire:
    bytes_per_s: float = 0.0
    free_at_s: float = 0.0

    def reserve(self, count: float, now_s: float) -> float:
        """When the wire will have carried that many more bytes."""
        self.free_at_s = max(self.free_at_s, now_s) + count / self.bytes_per_s
        return self.free_at_s


@dataclass
class _Uplink:
    outward: _Wire
    inward: _Wire


@dataclass
class _Path:
    wire: _Wire = field(default_factory=_Wire)
    delay_s: float = 0.0
    bytes: int = 0
    packets: int = 0
    late: int = 0


class RelayShaper:
    """A host's public address is the relay's; its program listens on a private one."""

    def __init__(self, start: Start) -> None:
        self._token = start.token
        self._paths: dict[tuple[int, int], _Path] = collections.defaultdict(_Path)
        self._out = [_Wire() for _ in range(start.hosts)]
        self._in = [_Wire() for _ in range(start.hosts)]
        self._uplinks: dict[int, _Uplink] = {}
        for each in start.uplinks:
            rate = each.gbps * 1e9 / 8
            self._uplinks |= dict.fromkeys(each.hosts, _Uplink(_Wire(rate), _Wire(rate)))
        self._total = _Path()
        self._behind = False
        self._last_caller: list[tuple[int, int]] = []
        self._listeners = [
            socket.create_server((str(_FIRST_PUBLIC + host), 0), backlog=4096)
            for host in range(start.hosts)
        ]
        self._ports = [listener.getsockname()[1] for listener in self._listeners]
        self.seats = [
            Seat([], f"{_FIRST_PRIVATE + host}:{port}", f"{_FIRST_PUBLIC + host}:{port}")
            for host, port in enumerate(self._ports)
        ]
        self._running = asyncio.create_task(self._run(start.closed))

    def shape(self, change: Shape) -> None:
        for each in change.paths:
            path = self._paths[each.sender, each.receiver]
            path.wire.bytes_per_s = each.gbps * 1e9 / 8 * (1 - each.loss)
            path.delay_s = each.rtt_ms / 2000
        for host, gbps in change.nic_gbps.items():
            self._out[host].bytes_per_s = self._in[host].bytes_per_s = gbps * 1e9 / 8

    def stats(self, sender: int, receiver: int) -> Stats:
        return _stats(self._paths[sender, receiver])

    def totals(self) -> Stats:
        return _stats(self._total)

    async def _run(self, closed: list[int]) -> None:
        for host, listener in enumerate(self._listeners):
            if host in closed:
                listener.close()
                continue
            serve = functools.partial(self._serve, host)
            await asyncio.start_server(serve, sock=listener, backlog=4096, limit=_MOST_CHUNK_BYTES)
        while True:  # Short of CPU, the relay reads less, and nothing would seem late.
            wall_s, cpu_s = time.monotonic(), time.process_time()
            await asyncio.sleep(0.02)
            wall_s, cpu_s = time.monotonic() - wall_s, time.process_time() - cpu_s
            self._behind = cpu_s > _BUSY_FRACTION * wall_s or wall_s > 0.02 + _LATE_S

    async def _serve(
        self, callee: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        writers = [writer]
        try:
            caller = self._caller(writer)
            await self._until_open(caller, callee)
            await asyncio.sleep(2 * self._paths[caller, callee].delay_s)  # The handshake.
            address = str(_FIRST_PRIVATE + callee), self._ports[callee]
            far = await asyncio.open_connection(*address, limit=_MOST_CHUNK_BYTES)
            writers.append(far[1])
            async with asyncio.TaskGroup() as group:
                self._carry(group, caller, callee, (reader, far[1]))
                self._carry(group, callee, caller, (far[0], writer))
        except* (OSError, asyncio.CancelledError):
            for each in writers:
                _reset(each)
        finally:
            for each in writers:
                each.close()

    def _carry(self, group: asyncio.TaskGroup, sender: int, receiver: int, ends: _Ends) -> None:
        """One direction of a connection. Its end, or its reset, travels behind its bytes."""
        path, (reader, writer) = self._paths[sender, receiver], ends
        wires = [self._out[sender], path.wire, self._in[receiver]]
        near, far = self._uplinks.get(sender), self._uplinks.get(receiver)
        if near and near is not far:
            wires.append(near.outward)
        if far and far is not near:
            wires.append(far.inward)
        flight: asyncio.Queue[tuple[float, bytes | None]] = asyncio.Queue(_CHUNKS_IN_FLIGHT)

        async def send() -> None:
            chunk: bytes | None = b"more"
            while chunk:
                fitting = int(min(wire.bytes_per_s for wire in wires) * _CHUNK_S)
                try:
                    chunk = await reader.read(max(_LEAST_CHUNK_BYTES, fitting))
                except OSError:
                    chunk = None
                await self._until_open(sender, receiver)
                now_s, count = time.monotonic(), len(chunk or b"") * _PACKET_BYTES / _PAYLOAD_BYTES
                sent_s = max(wire.reserve(count, now_s) for wire in wires)
                await flight.put((sent_s + path.delay_s, chunk))
                await asyncio.sleep(sent_s - _AHEAD_S - time.monotonic())

        async def deliver() -> None:
            while True:
                due_s, chunk = await flight.get()
                await asyncio.sleep(due_s - time.monotonic())
                await self._until_open(sender, receiver)
                if chunk is None:
                    raise ConnectionResetError
                if not chunk:
                    break
                self._count(path, len(chunk))
                writer.write(chunk)
                try:
                    await writer.drain()
                except OSError:  # The receiver is gone. What it sent last is still on its way.
                    await asyncio.sleep(2 * path.delay_s + _AHEAD_S)
                    await self._until_open(sender, receiver)
                    raise
            with contextlib.suppress(OSError):
                writer.write_eof()

        group.create_task(send())
        group.create_task(deliver())

    def _count(self, path: _Path, count: int) -> None:
        packets = -(-count // _PAYLOAD_BYTES)
        for each in path, self._total:
            each.bytes += count + packets * (_PACKET_BYTES - _PAYLOAD_BYTES)
            each.packets += packets
            each.late += packets * self._behind

    async def _until_open(self, a: int, b: int) -> None:
        """TCP needs both directions, so a cut in either stalls it."""
        wires = self._paths[a, b].wire, self._paths[b, a].wire, self._out[a], self._out[b]
        while not all(wire.bytes_per_s for wire in wires):
            await asyncio.sleep(_CUT_POLL_S)

    def _caller(self, writer: asyncio.StreamWriter) -> int:
        """The host whose program holds the other end. Anyone else is turned away."""
        ends = writer.get_extra_info("peername"), writer.get_extra_info("sockname")
        wanted = f"socket:[{netlink.socket_inode(*ends)}]" if all(ends) else ""
        candidates: Iterable[tuple[int, int]]
        for candidates in self._last_caller, tenants.find(self._token):
            for pid, host in candidates:
                if _holds(pid, wanted):
                    self._last_caller = [(pid, host)]
                    return host
        raise ConnectionRefusedError


def _holds(pid: int, wanted: str) -> bool:
    with contextlib.suppress(OSError):
        for name in reversed(os.listdir(f"/proc/{pid}/fd")):
            with contextlib.suppress(OSError):
                if os.readlink(f"/proc/{pid}/fd/{name}") == wanted:
                    return True
    return False


def _reset(writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError):
        no_linger = struct.pack("ii", 1, 0)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, no_linger)
    writer.transport.abort()


def _stats(path: _Path) -> Stats:
    return Stats(path.bytes, path.packets, late=path.late)
