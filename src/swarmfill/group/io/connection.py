"""Ordered messages to one peer. Large payloads go beside them, on native streams.

One TCP stream moves about 3 MB in a round trip, which is 0.3 Gbit/s at 80 ms on any link.
Without BBR it moves a tenth of that if one packet in 10,000 is lost, and half again after a pause.
"""

from __future__ import annotations

import asyncio
import math
import time
from collections.abc import Callable
from typing import NoReturn

import msgspec

from swarmfill.group.io import large_payloads
from swarmfill.group.io.large_payloads import (
    Assembled,
    Missing,
    PayloadInbox,
    Piece,
    Sealed,
    Streams,
    Widen,
)
from swarmfill.group.io.pinging import Ping, Pinger, Pong
from swarmfill.group.log.records import Payload
from swarmfill.group.messages import Envelope, Message
from swarmfill.net import tcp
from swarmfill.net.link import Link

_SMALL_BYTES, _WHOLE_BYTES = 32 << 10, 1 << 20
_MAIN_BYTES = 4 << 20
"""The main stream has carried so much before new streams would have brought their first byte."""
_OPEN_WINDOW_BYTES = 2 << 20
"""So much crosses a far link in one flight on the main stream, if its window is open that wide."""
_STREAM_BYTES, _LOSSY_STREAM_BYTES = 1 << 20, 128 << 10
"""What one stream is given for each round trip, with BBR and without."""
_CIPHER_BYTES, _CIPHER_STREAMS = 4 << 20, 4
"""On a near link, a stream is worth its thread for so much."""
_MOST_STREAMS = 64
_LOOK_S = 0.001
_GROWTH = 3
_SILENT_S = 0.6
"""Heartbeats come three times as often."""
_LOST_S, _LOST_TRIPS = 0.5, 4
"""So long a payload waits for streams that bring nothing. A wrong guess costs only their warmth."""
_PAD_S = 0.04
"""Linux halves a window for each retransmission timeout without traffic. That is at least a round
trip and the 40 ms that `tcp.tune` asks for."""
_PADDED_S = 3600.0
"""After the last payload. It is longer than a round of DiLoCo."""
_FAR_S = 0.01
_HEARTBEATS_BYTES = 8 << 10
_REFRESH_S, _REFRESHED_BYTES = 1.0, 320 << 10
"""A larger payload would overflow a slow link's queue in each new start."""
_CPU_BYTES_PER_S = 500e6
_UNREAD_BYTES = 16 << 20
_UNREAD_PAYLOADS = 8


class Pulse(Message, frozen=True):
    """Stands in for the heartbeats of a worker that is busy with a large update."""


_Main = Envelope | Widen | Sealed | Piece | Assembled | Missing | Ping | Pong | Pulse
_MAIN: msgspec.msgpack.Decoder[_Main] = msgspec.msgpack.Decoder(_Main)


class Connection:
    def __init__(
        self,
        link: Link,
        address: str,
        streams: Streams,
        deliver: Callable[[Connection, Envelope, Payload], None],
    ) -> None:
        self.link, self.address, self.streams, self._deliver = link, address, streams, deliver
        self.opened_at = self.knocked_at = self._refreshed_at = now = time.monotonic()
        self.was_accepted = False
        self.incarnation = 0
        """Its peer's when it greeted, which tells that process from any other."""
        self.aside: Envelope | None = None
        """The last that was to overtake it. A peer that cannot be dialled comes to fetch it."""
        self._largest_bytes = 0
        self._unconfirmed: dict[int, tuple[memoryview, bytes]] = {}
        """Each payload, with the key of the streams that it was given to."""
        self._inbox = PayloadInbox()
        self._aborted = self._looking = False
        self._streamed_bytes, self._streamed_at = 0, now
        self._pinger = Pinger()
        self._bbr, self._least_rtt_s = link.has_bbr, math.inf
        self._padded_until: float | None = None

    @property
    def silent(self) -> bool:
        """A link that is only crowded has timeouts too, but its peer's heartbeats still come."""
        return time.monotonic() - self.link.last_heard > _SILENT_S

    @property
    def stuck(self) -> bool:
        """Nothing was acknowledged over two timeouts. A paused peer's host still answers."""
        return self.link.timeouts >= 2

    @property
    def _most_unsent_bytes(self) -> int:
        """The protocol never gets this far ahead of a peer that reads."""
        return _UNREAD_BYTES + _UNREAD_PAYLOADS * self._largest_bytes

    @property
    def _warm_bytes(self) -> int:
        """What the main stream can take without a long slow start, which would hold up all else."""
        return _SMALL_BYTES + _GROWTH * self.link.sent_bytes

    def send(self, envelope: Envelope, payload: Payload) -> None:
        if self.link.closed:
            return
        self._largest_bytes = max(self._largest_bytes, size := len(payload))
        unread = self.link.unsent_bytes > self._most_unsent_bytes
        if unread or len(self._unconfirmed) >= large_payloads.MAX_UNFINISHED:
            self.abort()
        elif size > _SMALL_BYTES and not self._fits_main(size):
            self._spread(envelope, memoryview(payload))
        else:
            if _SMALL_BYTES < size <= _REFRESHED_BYTES:
                self._refresh()
            self.link.send(envelope, payload)

    def pulse(self) -> None:
        if not self.link.unsent_bytes:
            self.link.send(Pulse())

    async def serve(self) -> NoReturn:
        """Delivers the peer's messages. Raises `ConnectionError` or `ProtocolError`."""
        while True:
            self.take(*await self.link.receive(_MAIN))

    def sound(self) -> float:
        """The queue on the way to the peer, by the pings of the last calls."""
        now = time.monotonic()
        if self._pinger.ask(now, self.link.backlog_bytes > _HEARTBEATS_BYTES):
            self.link.send(Ping())
        return self._pinger.queue_s(now)

    def chase(self, now: float) -> None:
        """Asks again for what the streams owe, if they bring nothing while the main one works.

        Only this end can tell: a proxy on the way may have acknowledged what it then lost.
        """
        awaited = self._inbox.awaited
        size = sum(inbound.received_bytes for inbound in awaited)
        if size != self._streamed_bytes or self.silent or not awaited:
            self._streamed_bytes, self._streamed_at = size, now
        elif self.link.last_heard - self._streamed_at > _LOST_S + _LOST_TRIPS * self.link.rtt_s:
            for inbound in awaited:
                for missing in self._inbox.ask_again(inbound):
                    self.link.send(missing)

    def abort(self, error: Exception | None = None) -> None:
        self._aborted = True
        self.link.abort(error)
        self._inbox.clear()  # Its error may keep this object alive until a collection.
        if self._unconfirmed and self.streams.outbound:
            self.streams.outbound.recall()  # Or the next connection's would wait behind them.
        self._unconfirmed.clear()

    def take(self, message: _Main, payload: bytes) -> None:
        """Raises `ProtocolError`."""
        if self._aborted:  # What was read ahead may belong to a payload that is gone.
            return
        match message:
            case Envelope():
                self._inbox.put(message, payload)
            case Widen():
                self.streams.widened(message)
            case Sealed():
                if missing := self._inbox.expect(message, self.streams.inbound):
                    self._answer(missing)
            case Piece():
                self._inbox.store(message, payload)
            case Assembled(serial=serial):
                self._unconfirmed.pop(serial, None)
            case Missing():
                self._send_again(message)
            case Pong():
                self._pinger.answered(message, time.monotonic())
            case Ping():
                self._answer(Pong(time.monotonic()))
        self._deliver_whole()

    def _deliver_whole(self) -> None:
        for ready, whole in self._inbox.take():
            if isinstance(ready, Sealed):
                self._answer(Assembled(ready.serial))
            self._deliver(self, ready.envelope if isinstance(ready, Sealed) else ready, whole)
        if not self._looking and self._inbox.awaited:
            self._looking = True
            asyncio.get_running_loop().call_later(_LOOK_S, self._look)

    def _look(self) -> None:
        self._looking = False
        self._deliver_whole()
        if not self._looking and self.streams.inbound:
            self.streams.inbound.rest()

    def _fits_main(self, size: int) -> bool:
        """It also opens the streams for the next payload, which is likely to be as large."""
        self._least_rtt_s = rtt_s = min(self._least_rtt_s, self.link.rtt_s)
        lossy = not self._bbr and rtt_s > _FAR_S
        if lossy:
            idle, self._padded_until = self._padded_until is None, time.monotonic() + _PADDED_S
            if idle:
                asyncio.get_running_loop().call_later(_PAD_S, self._pad)
        due_bytes = size + sum(len(payload) for payload, _ in self._unconfirmed.values())
        due_bytes += max(0, self.link.backlog_bytes - _HEARTBEATS_BYTES)
        streams = self.streams
        if due_bytes <= (2 * _LOSSY_STREAM_BYTES if lossy else _WHOLE_BYTES):
            return size <= self._warm_bytes or not streams.is_open
        flight_bytes = min(due_bytes, int(rtt_s * _CPU_BYTES_PER_S))
        count = math.ceil(flight_bytes / (_LOSSY_STREAM_BYTES if lossy else _STREAM_BYTES))
        count = max(count, min(due_bytes // _CIPHER_BYTES, _CIPHER_STREAMS), 1)
        earlier, fits = streams.count, due_bytes <= _MAIN_BYTES and not streams.is_open
        self.link.send(streams.widen(min(count, _MOST_STREAMS)))
        if rtt_s > _FAR_S:
            fits = fits or due_bytes <= min(self.link.window_bytes, _OPEN_WINDOW_BYTES)
            if fits and streams.count > earlier:
                streams.warm(flight_bytes * (streams.count - earlier) // streams.count)
        return fits

    def _spread(self, envelope: Envelope, payload: memoryview) -> None:
        streams = self.streams
        streams.serial += 1
        streamed = streams.is_open or not streams.failed
        if streamed:
            self.link.send(streams.widen(1))  # This connection may not have told the key yet.
        self.link.send(Sealed(streams.serial, envelope, len(payload), streamed))
        if streamed:
            self._unconfirmed[streams.serial] = payload, streams.ship(payload)
        else:
            for piece, data in large_payloads.pieces(streams.serial, payload, b""):
                self.link.send(piece, data)

    def _answer(self, message: Pong | Assembled | Missing) -> None:
        if self.link.unsent_bytes > self._most_unsent_bytes:
            self.abort()
        self.link.send(message)

    def _send_again(self, missing: Missing) -> None:
        """The streams that were to bring it are given up, and the next payload opens others."""
        if sent := self._unconfirmed.pop(missing.serial, None):
            payload, key = sent
            self._largest_bytes = max(self._largest_bytes, self.link.unsent_bytes + len(payload))
            self.streams.give_up(key)
            for piece, data in large_payloads.pieces(missing.serial, payload, missing.arrived):
                self.link.send(piece, data)

    def _refresh(self) -> None:
        """BBR is made for a steady flow. One payload in each step never corrects a rate that it
        measured beside a pull, and every 10 s it stalls a payload to measure the round trip."""
        now = time.monotonic()
        if now - self._refreshed_at > _REFRESH_S and self.link.has_bbr:
            self._refreshed_at = now
            tcp.restart_bbr(self.link.socket)

    def _pad(self) -> None:
        """Keeps the windows open between steps. The setting that would do so is only root's."""
        if self.link.closed or time.monotonic() > (self._padded_until or 0.0):
            self._padded_until = None
            return
        self.link.pad()
        if self.streams.outbound:
            self.streams.outbound.pad()
        asyncio.get_running_loop().call_later(_PAD_S, self._pad)
