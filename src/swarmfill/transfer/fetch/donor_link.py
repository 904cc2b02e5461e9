"""A joiner's control link to one member, and the streams that go with it. It outlives a pull."""

from __future__ import annotations

import asyncio
import contextlib
import itertools
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any, Protocol

import msgspec

from swarmfill import _native
from swarmfill.bulk import streams
from swarmfill.bulk.flow import FAR_S, FEW_STREAMS
from swarmfill.bulk.streams import Counters, Inflow
from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.net import address as addresses
from swarmfill.net import names, tuning
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service, connect
from swarmfill.transfer import wire

_MAX_UNREAD = 4096
_HANDSHAKE_S = 1.0
_SPARED_PINGS = 4
_UNWANTED_S = 1.0
"""Idle streams are closed after this long.

They may have used up the connections that a firewall allows, which the group's own links still
need.
"""

FindWayBack = Callable[[str, Callable[[str, float], None]], None]
"""Asks for an address that leads to a member which cannot be dialled, and for the round trip to
it. The answer may come on any thread, and its address is empty if there is none."""


class OnNews(Protocol):
    def __call__(self, is_routine: bool = False) -> None: ...


class DonorLink:
    """A `Line`. Make it on its event loop. `send` and `close` may be called from any thread.

    A `single` address stands for one worker, however many hosts its name has.
    """

    def __init__(
        self,
        address: str,
        credentials: Credentials,
        jumps: bool,
        on_news: OnNews,
        bell: int,
        single: bool,
    ) -> None:
        self.address, self.jumps, self._on_news = address, jumps, on_news
        self.name, self.is_local = "", False
        self.rtt_s = math.inf
        self.error: Exception | None = None
        self.instead: tuple[str, ...] = ()
        self._inflow, self._bell = Inflow(), bell
        self.key = self._inflow.key
        self._endpoint: tuple[str, int] | None = None
        self._link: Link | None = None
        self._wanted_at, self._granted = math.inf, streams.MAX_STREAMS
        self.warms_among = 0
        """Set this to the number of donors before the link is up, to have its streams warmed."""
        self.on_sized: Callable[[int], object] = bool
        self.find_way_back: FindWayBack | None = None
        self._is_called_back = False
        self.warm_rate, self._dialed_at, self._unanswered = 0.0, time.monotonic(), 0
        self._sink: _native.Sink | None = None
        self._inbox: deque[tuple[wire.Answer, bytes, float]] = deque(maxlen=_MAX_UNREAD)
        self._last: dict[type, wire.Answer] = {}
        self._outbox: deque[wire.Request] = deque()
        self._loop, self._thread = asyncio.get_running_loop(), threading.get_ident()
        self._task = asyncio.create_task(self._run(credentials, single))

    @property
    def counters(self) -> Counters:
        return self._inflow.counters

    @property
    def heard_bytes(self) -> int:
        return self._link.received_bytes if self._link else 0

    @property
    def is_sound(self) -> bool:
        """Whether the link is worth reusing. If a host or stream is gone, a new one is quicker."""
        if not self._link:
            return time.monotonic() - self._dialed_at < _HANDSHAKE_S
        return self._unanswered < 2 and self._inflow.is_intact

    def send(self, request: wire.Request) -> None:
        self._outbox.append(request)
        self._on_loop(self._flush)

    def receive(self) -> list[tuple[wire.Answer, bytes]]:
        answers = []
        while self._inbox:
            answer, payload, came_at = self._inbox.popleft()
            if isinstance(answer, wire.Reached):  # Its step has gone on while it lay here.
                age_s = answer.age_s + time.monotonic() - came_at
                answer = msgspec.structs.replace(answer, age_s=age_s)
            answers.append((answer, payload))
        return answers

    def widen(self, count: int) -> bool:
        """The donor's handshake says how many streams it grants, as a crowd gets few.

        Far ones cannot wait for that, so they connect meanwhile, and take no thread.
        """
        self._wanted_at = time.monotonic()
        if self.error or not self._endpoint:
            return True
        if self._link:
            return self._inflow.widen(self._endpoint, min(count, self._granted))
        ahead = max(count - FEW_STREAMS, 0) if self.rtt_s > FAR_S else 0
        return self._inflow.widen(self._endpoint, min(count, FEW_STREAMS), ahead)

    def expect(self, sink: _native.Sink, source: int) -> None:
        if sink is not self._sink:
            self._sink = sink
            self._inflow.inlet.expect(sink, source)

    def ring_at(self, whole_bytes: int) -> None:
        self._inflow.inlet.ring_at(self._bell, whole_bytes)

    def close(self) -> None:
        self.error = self.error or ConnectionAbortedError("the link was closed")
        self._on_loop(self._task.cancel)

    def _on_loop(self, work: Callable[[], object]) -> None:
        if threading.get_ident() == self._thread:
            work()
        else:
            with contextlib.suppress(RuntimeError):  # The loop has been closed.
                self._loop.call_soon_threadsafe(work)

    def _flush(self) -> None:
        while self._outbox:
            request = self._outbox.popleft()
            if self._link:
                self._link.send(request)

    async def _run(self, credentials: Credentials, single: bool) -> None:
        try:
            if single or not await self._names_several():
                await self._talk(await self._reach(credentials))
        except (OSError, ProtocolError, ConfigError) as error:
            self.error = error
        finally:
            self.error = self.error or ConnectionAbortedError("the link was closed")
            self._inflow.stop()
            self._on_news()

    async def _names_several(self) -> bool:
        """Whether the name stands for several hosts, and not one host's IPv4 and IPv6 addresses."""
        found = await names.resolve(*addresses.parse(self.address))
        hosts = tuple(dict.fromkeys(addresses.join(*target[:2]) for _, target in found))
        self.instead = hosts if len(hosts) > len({family for family, _ in found}) else ()
        return bool(self.instead)

    async def _reach(self, credentials: Credentials) -> Link:
        """A member that takes no connection at once is asked to call back."""
        if not self.find_way_back:
            return await self._connect(credentials)
        direct: asyncio.Task[Link] | None
        direct = asyncio.create_task(self._connect(credentials))
        try:
            await asyncio.wait([direct], timeout=_HANDSHAKE_S)
            if direct.exception() if direct.done() else not self._endpoint:
                way, rtt_s = await self._way_back(self.find_way_back)
                if way:
                    direct.cancel()
                    link = await connect(way, Service.TRANSFER, credentials)
                    self._is_called_back = True
                    self._on_tcp(addresses.parse(way), rtt_s)
                    return link
            link, direct = await direct, None
            return link
        finally:
            if direct and not (direct.cancel() or direct.cancelled() or direct.exception()):
                direct.result().abort()

    async def _way_back(self, find: FindWayBack) -> tuple[str, float]:
        answers: asyncio.Queue[tuple[str, float]] = asyncio.Queue()
        find(
            self.address, lambda way, rtt_s: self._on_loop(lambda: answers.put_nowait((way, rtt_s)))
        )
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_HANDSHAKE_S):
                return await answers.get()
        return "", 0.0

    async def _connect(self, credentials: Credentials) -> Link:
        """A handshake may hang on a connection that was silently lost, so another races it."""
        calls: list[asyncio.Task[Link]] = []
        ended: set[asyncio.Task[Link]] = set()
        try:
            while not ended:
                if not calls or self._endpoint:
                    call = connect(self.address, Service.TRANSFER, credentials, self._on_tcp)
                    calls.append(asyncio.create_task(call))
                wait_s = _HANDSHAKE_S * len(calls) ** 2
                ended, _ = await asyncio.wait(calls, timeout=wait_s, return_when="FIRST_COMPLETED")
            calls.remove(first := ended.pop())
            return first.result()
        finally:
            for other in calls:
                if not other.cancel() and not other.exception():
                    other.result().abort()

    async def _talk(self, link: Link) -> None:
        pinger = asyncio.create_task(self._ping(link))
        try:
            if not self._is_called_back:
                self.rtt_s, self.is_local = min(self.rtt_s, link.rtt_s or self.rtt_s), link.is_local
            self._link, self.name = link, link.peer.name
            self._granted = link.session.grant or self._granted
            if (donors := self.warms_among) and self._endpoint:
                link.send(wire.Warm(self.key, donors))
                count = min(streams.NEAR_STREAMS, streams.stream_share(donors))
                self._inflow.widen(self._endpoint, count)
            self._on_news()
            while True:
                answer, payload = await link.receive(wire.ANSWERS)
                if isinstance(answer, wire.Opened) and answer.tuned and not tuning.opens_wide():
                    answer = msgspec.structs.replace(answer, tuned=False)  # Ours starts slowly.
                if isinstance(answer, wire.Opened):  # It tells of the crowd from now on.
                    self._granted = streams.MAX_STREAMS
                if isinstance(answer, wire.Warmed):
                    self.warm_rate = answer.rate
                elif isinstance(answer, wire.Sized):
                    self.on_sized(answer.own_bytes)
                elif not isinstance(answer, wire.Ping):
                    self._inbox.append((answer, payload, time.monotonic()))
                    self._on_news(wire.is_routine(answer, self._last.get(type(answer))))
                    self._last[type(answer)] = answer
        finally:
            pinger.cancel()
            link.abort()

    def _on_tcp(self, endpoint: Any, rtt_s: float) -> None:
        self._endpoint, self.rtt_s = endpoint[:2], rtt_s
        self._on_news()

    async def _ping(self, link: Link) -> None:
        """Counts pings and not seconds, so that our own pause is not taken for its silence.

        Its streams count too: a link that they fill can delay the answers for long. A donor that is
        heard anyway is pinged only so that it hears of this end, since a swarm has many links.
        """
        for count in itertools.count(1):
            if self._unanswered * wire.PING_S >= wire.SILENCE_S:
                break
            since, read_bytes = time.monotonic(), self.counters.read_bytes
            await asyncio.sleep(wire.PING_S)
            streaming = self.counters.read_bytes > read_bytes
            self._unanswered = 0 if streaming or link.last_heard > since else self._unanswered + 1
            if not streaming and time.monotonic() - self._wanted_at > _UNWANTED_S:
                self._inflow.trim()
            if self._unanswered or count % _SPARED_PINGS == 0:
                link.send(wire.Ping())
        link.abort(TimeoutError(f"silent for {wire.SILENCE_S:.0f} s"))
