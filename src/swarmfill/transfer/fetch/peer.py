"""A joiner's control link to one member. It outlives attempts, so a retry needs no handshake."""

from __future__ import annotations

import asyncio
import time
from typing import Any, Protocol

from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service, connect
from swarmfill.transfer import wire


class Watcher(Protocol):
    def on_reached(self, peer: Peer) -> None: ...
    def on_connected(self, peer: Peer) -> None: ...
    def on_answer(self, peer: Peer, answer: wire.Answer, payload: bytes) -> None: ...
    def on_lost(self, peer: Peer) -> None: ...


class Peer:
    def __init__(self, address: str, credentials: Credentials) -> None:
        self.address = address
        self.name = ""
        self.endpoint: tuple[str, int] | None = None
        self.rtt_s = float("inf")
        self.error: Exception | None = None
        self.heard_at = time.monotonic()
        """Its streams count too: a link that they fill can delay its pings for long."""
        self._link: Link | None = None
        self._watcher: Watcher | None = None
        self._pinger: asyncio.TimerHandle | None = None
        self.task = asyncio.create_task(self._run(credentials))

    def watch(self, watcher: Watcher | None) -> None:
        """A new watcher first hears of what it has missed."""
        self._watcher = watcher
        if watcher and self.endpoint:
            watcher.on_reached(self)
        if watcher and self._link:
            watcher.on_connected(self)

    @property
    def is_over(self) -> bool:
        return self.task.done() or self.task.cancelling() > 0

    @property
    def silent_s(self) -> float:
        return time.monotonic() - max(self.heard_at, self._link.last_heard if self._link else 0.0)

    def send(self, request: wire.Request) -> None:
        if self._link:
            self._link.send(request)

    def release(self) -> None:
        """Gives up the pin, unless a later attempt has replaced it."""
        if not self._watcher:
            self.send(wire.Release())

    async def _run(self, credentials: Credentials) -> None:
        try:
            link = await connect(self.address, Service.TRANSFER, credentials, self._on_tcp)
            self._link, self.name, self.heard_at = link, link.peer.name, time.monotonic()
            self.rtt_s = min(self.rtt_s, link.rtt_s or self.rtt_s)
            self._ping_later(link)
            if self._watcher:
                self._watcher.on_connected(self)
            while True:
                answer, payload = await link.receive(wire.ANSWERS)
                if self._watcher:
                    self._watcher.on_answer(self, answer, payload)
        except (OSError, ProtocolError, ConfigError) as error:
            self.error = error
            if self._watcher:
                self._watcher.on_lost(self)
        finally:
            if self._pinger:
                self._pinger.cancel()
            if self._link:
                self._link.abort()

    def _on_tcp(self, endpoint: Any, rtt_s: float) -> None:
        self.endpoint, self.rtt_s = endpoint[:2], rtt_s
        if self._watcher:
            self._watcher.on_reached(self)

    def _ping_later(self, link: Link, unanswered: int = 0) -> None:
        """Counts pings and not seconds, so that our own pause is not taken for its silence."""

        def ping(since: float) -> None:
            count = 0 if max(link.last_heard, self.heard_at) > since else unanswered + 1
            if count * wire.PING_S >= wire.SILENCE_S:
                link.abort(TimeoutError(f"silent for {wire.SILENCE_S:.0f} s"))
            else:
                link.send(wire.Ping())
                self._ping_later(link, count)

        self._pinger = asyncio.get_running_loop().call_later(wire.PING_S, ping, time.monotonic())
