"""Carries out the exchange that the node names. No byte of it passes through the event loop.

The streams add each stripe to its sum, or write it where it belongs. Other threads hash, and add
quantized rows. The loop only passes on word of what has become whole.
"""

from __future__ import annotations

import asyncio
import contextlib
import socket
import time
from array import array
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Protocol

import xxhash

from swarmfill import _native
from swarmfill.group.allreduce.attempts import Exchange, Headway
from swarmfill.group.allreduce.stripes import Circuit
from swarmfill.group.allreduce.sums import peak_of
from swarmfill.group.context import Summed
from swarmfill.group.events import UNIT_BYTES, VALUE_BITS
from swarmfill.group.io.step_streams import KEPT_S, Inbound, Outbound, stream_count
from swarmfill.group.log.records import Member
from swarmfill.group.messages import Shipping
from swarmfill.group.node.status import Traffic
from swarmfill.net.frames import allocate

_SUMS_AT_ONCE = 4
_HASHED_BYTES = 32 << 20
_LOOK_S_PER_BYTE, _LONGEST_LOOK_S = 1e-11, 0.005
"""While it waits for the streams, a long sum is looked at less often, so each look does more."""
_RELEASE_S = 0.01
"""By then the threads have let go of a failed plan's memory, which spares the next fresh pages."""
_FAR_S = 0.08
_TELL_S, _RATE_S = 0.5, 0.05
_LONGEST_SAMPLE_S = 0.15
"""A longer one means that this process was held up, and not its link."""
_LEAST_TIMED_BYTES = 512 << 10
_Take = Callable[[int], memoryview]


class Host(Protocol):
    def announce(self, exchange: Exchange, address: str, shipping: Shipping) -> None: ...

    def on_headway(self, exchange: Exchange, headway: Headway) -> None: ...

    def on_failure(self, error: Exception) -> None: ...


class _PeakRate:
    """One direction of a link in one sum. It errs on the quick side, since a slow one is blamed."""

    def __init__(self) -> None:
        self.moved_bytes, self._rate = 0, 0.0

    def add(self, size_bytes: int, took_s: float) -> None:
        self.moved_bytes += size_bytes
        self._rate = max(self._rate, size_bytes / min(took_s, _LONGEST_SAMPLE_S))

    def seconds_for(self, size_bytes: int) -> float:
        is_known = size_bytes >= _LEAST_TIMED_BYTES and 2 * self.moved_bytes >= size_bytes
        return size_bytes / self._rate if is_known else 0.0


class _Job:
    """One exchange, with its memory."""

    def __init__(self, exchange: Exchange, update: memoryview, staging: memoryview) -> None:
        self.exchange, self.update = exchange, update
        self.in_place = exchange.reduction == "mean"
        self.circuit = Circuit(exchange.duties, exchange.contribution is not None, self.in_place)
        self.outbound: dict[str, Outbound] = {}
        self.inbound: dict[str, Inbound] = {}
        self.weights: dict[tuple[int, str], float] = {}
        self.places: dict[tuple[int, str], int] = {}
        """Where each feeder's rows wait, since a sum is rounded only once it has them all."""
        size = 0
        for stripe, duty in enumerate(() if self.in_place else exchange.duties):
            for name in duty.feeders:
                self.places[stripe, name], size = size, size + duty.stop - duty.start
        self.staging = staging if size <= len(staging) <= 2 * size else allocate(size * 5 // 4 + 1)
        # Once only: making one waits for every page fault in it, and streams will cause many.
        terms = update if self.in_place else self.staging
        self._totals, self._terms = (_native.Memory([each], True) for each in (update, terms))
        if self.in_place:
            own, piece_bytes = exchange.contribution, exchange.duties[0].stop
            values, weight = (own.payload, own.weight) if own else (b"", 1.0)
            self._terms.add_to(values, weight, min(piece_bytes, _native.BLOCK_BYTES))
        self._due_from: defaultdict[str | None, list[int]] = defaultdict(list)
        for stripe, duty in enumerate(exchange.duties):
            for sender in (duty.parent, *duty.feeders):
                self._due_from[sender].append(stripe)
        self.worked_bytes = 0
        self.hasher, self.peak = xxhash.xxh3_128(), 0.0
        self.summed: Summed | None = None
        self.told_at = 0.0
        self.rate = 0
        self._up, self._down = _PeakRate(), _PeakRate()
        self._measured_at = time.monotonic()
        self._delivered_bytes: int | None = None

    @property
    def receivers(self) -> set[str]:
        gives = self.exchange.contribution is not None
        upward = {duty.parent for duty in self.exchange.duties if gives or duty.feeders}
        names = upward.union(*(duty.followers for duty in self.exchange.duties))
        return {name for name in names if name in self.exchange.peers and name}

    def own_streams(self, receiver: Member) -> int:
        """How many it dials to send on. One that owns nothing does so, since it may be hidden,
        which nobody yet knows of a newcomer."""
        exchange = self.exchange
        if exchange.me.name in exchange.owners:
            return 0
        size_bytes = len(self._due_from[receiver.name]) * exchange.duties[0].stop
        rtt_s = _FAR_S * (receiver.region != exchange.me.region)
        return stream_count(size_bytes, exchange.plan.length, rtt_s)

    def sink(self, sender: str, number: int, bell: socket.socket) -> tuple[_native.Sink, int]:
        """For all that comes from there, and how many bytes that is."""
        spans = [(self._totals, 0, 0)] * len(self.exchange.duties)
        for stripe in self._due_from[sender]:
            start, stop, parent, _, _ = self.exchange.duties[stripe]
            memory = self._totals if sender == parent else self._terms
            spans[stripe] = memory, self.places.get((stripe, sender), start), stop - start
        sink = _native.Sink(number, spans, array("I", bytes(4 * len(spans))))
        sink.ring(bell.fileno())
        sink.expect(0, len(spans), 1)
        return sink, sum(spans[stripe][2] for stripe in self._due_from[sender])

    def measure(self, last: bool = False) -> None:
        """It sends its own gradient as fast as it can, so some moment shows its links' rate.

        What it receives shows none, since that may have waited in the sockets.
        """
        now = time.monotonic()
        if self._delivered_bytes is not None and not last and now - self._measured_at < _RATE_S:
            return
        total_bytes = sum(each.delivered_bytes for each in self.outbound.values())
        if self._delivered_bytes is not None:
            took_s = max(now - self._measured_at, _RATE_S)
            self.rate = max(self.rate, int((total_bytes - self._delivered_bytes) / took_s))
            received_bytes = sum(each.sink_bytes for each in self.inbound.values())
            self._up.add(total_bytes - self._delivered_bytes, took_s)
            self._down.add(received_bytes - self._down.moved_bytes, took_s)
        self._delivered_bytes, self._measured_at = total_bytes, now

    @property
    def link_s(self) -> tuple[float, float]:
        return self._up.seconds_for(len(self.update)), self._down.seconds_for(len(self.update))

    def ship(self) -> int:
        """Returns how many bytes."""
        own, size_bytes = self.exchange.contribution, 0
        for stripe, name, is_own in self.circuit.ships():
            if outbound := self.outbound.get(name):
                start, stop = self.exchange.duties[stripe][:2]
                data, weight = (own.payload, own.weight) if own and is_own else (self.update, 1.0)
                outbound.ship(stripe, memoryview(data)[start:stop], weight)
                size_bytes += stop - start
        if size_bytes:  # The blocks that this worker serves make way for them.
            _native.cede_pace(size_bytes)
        return size_bytes

    def add(self, stripes: list[int]) -> None:
        own = self.exchange.contribution
        for stripe in stripes:
            start, stop, _, feeders, _ = self.exchange.duties[stripe]
            terms = [(memoryview(own.payload)[start:stop], own.weight)] if own else []
            for name in feeders:
                place = self.places[stripe, name]
                terms.append((self.staging[place:][: stop - start], self.weights[stripe, name]))
            _native.add_up(self.update[start:stop], terms, VALUE_BITS[self.exchange.reduction])

    def hash(self, total: memoryview) -> None:
        """Everybody must hold the leader's very bytes, so it alone looks for a flipped bit."""
        self.hasher.update(total)
        if self.exchange.plan.leader == self.exchange.me.name:
            self.peak = max(self.peak, peak_of(total, self.exchange.reduction))


class Exchanger:
    def __init__(
        self,
        host: Host,
        take: _Take,
        ready: _Take,
        traffic: Traffic,
        bell: tuple[socket.socket, socket.socket],
    ) -> None:
        """`take` and `ready` give the memory for an update, and `ready` has its pages touched
        meanwhile. The streams wake the loop through `bell`, which stays the caller's to close."""
        self._host, self._take, self._ready, self._traffic = host, take, ready, traffic
        self._exchange: Exchange | None = None
        self._me: Member | None = None
        self._job: _Job | None = None
        self._staging = memoryview(bytearray())
        """Kept, since a fresh page can cost more than the bytes that it receives."""
        self._readied: memoryview | None = None
        self._readied_bytes = 0
        self._task: asyncio.Task[None] | None = None
        self._outbound: dict[Member, Outbound] = {}
        self._inbound: dict[str, Inbound] = {}
        self._notices: dict[str, tuple[bytes, Shipping, float]] = {}
        """The last from each sender, with its run and its round trip. It may precede the plan."""
        self._stirred = asyncio.Event()
        self._bell, self._ear = bell
        asyncio.get_running_loop().add_reader(self._ear.fileno(), self._hear)

    def pursue(self, exchange: Exchange | None) -> None:
        """What another exchange has yet to receive is dropped, and what it has yet to send."""
        if exchange is self._exchange:
            return
        self._exchange, ended, loop = exchange, self._job, asyncio.get_running_loop()
        self._halt(exchange)
        if exchange and ended and not ended.summed:
            loop.call_later(_RELEASE_S, self._begin_again, exchange)
        elif exchange:
            self._begin(exchange)
        elif ended and ended.summed:
            self._ready_second(len(ended.update))

    def _begin_again(self, exchange: Exchange) -> None:
        try:
            if exchange is self._exchange and not self._job:
                for outbound in self._outbound.values():
                    outbound.look()
                self._begin(exchange)
        except Exception as error:
            self._host.on_failure(error)

    def _begin(self, exchange: Exchange) -> None:
        if exchange.plan.fresh or exchange.me != self._me:  # Peers close an evicted one's streams.
            self._outbound.clear()
        self._me = exchange.me
        update, self._readied, length = self._readied, None, exchange.plan.length
        update = update if update and len(update) == length else self._take(length)
        job = self._job = _Job(exchange, update, self._staging)
        self._staging = job.staging
        for name in job.receivers:
            member = exchange.peers[name]
            dials = job.own_streams(member)
            outbound = self._outbound.get(member) or Outbound(member.address, accepts=not dials)
            job.outbound[name] = self._outbound[member] = outbound
            outbound.begin(dials)
        self._prune(job)
        self._announce(job)
        job.measure()
        self._traffic.bytes_sent += job.ship()
        for name in exchange.peers:
            self._connect(job, name)
        self._task = asyncio.create_task(self._work(job))

    def notified(self, run: bytes, sender: str, shipping: Shipping, rtt_s: float) -> None:
        if len(shipping.key) == _native.KEY_BYTES:
            self._notices[sender] = run, shipping, rtt_s
            if self._job and sender in self._job.exchange.peers:
                self._connect(self._job, sender)

    def tick(self) -> None:
        job, now = self._job, time.monotonic()
        for member, outbound in list(self._outbound.items()):
            outbound.look()
            if now - outbound.used_at > KEPT_S and not (job and member.name in job.outbound):
                del self._outbound[member]
        # The sender lets go first. It would lose the blocks that it gave to a closed stream.
        for name, inbound in list(self._inbound.items()):
            inbound.look()
            if now - inbound.used_at > 2 * KEPT_S and not (job and name in job.inbound):
                del self._inbound[name]
        if job:
            if not job.summed:
                job.measure()
            self._report(job)
            if now - job.told_at > _TELL_S:  # The link that carried it may have been lost.
                self._announce(job)

    def close(self) -> None:
        self._exchange = None
        self._halt(None)
        self._outbound.clear()
        self._inbound.clear()
        asyncio.get_running_loop().remove_reader(self._ear.fileno())

    def _ready_second(self, length: int) -> None:
        """The log keeps one update while the next is summed. That one's fresh pages would take
        longer than the sum, so they are touched while the trainer computes."""
        if length != self._readied_bytes:
            self._readied, self._readied_bytes = self._ready(length), length

    def _hear(self) -> None:
        with contextlib.suppress(BlockingIOError):
            self._ear.recv(1 << 16, socket.MSG_DONTWAIT)
        self._stirred.set()

    def _halt(self, successor: Exchange | None) -> None:
        """A decided step's last stripes still go out, unless it has guests, which fetch them."""
        job, self._job = self._job, None
        if job and self._task:
            self._task.cancel()
            self._task = None
            replaced = successor and successor.plan.round == job.exchange.plan.round
            decided = bool(job.summed) and not (replaced or job.exchange.plan.guests)
            for outbound in job.outbound.values():
                outbound.recall(but_latest=decided)
                outbound.pad()
            for inbound in job.inbound.values():
                inbound.seal()
            for name in job.inbound:
                if self._notices[name][1].plan == job.exchange.plan:
                    del self._notices[name]

    def _prune(self, job: _Job) -> None:
        """Closes the streams of members that have gone."""
        members = job.exchange.members
        self._outbound = {m: each for m, each in self._outbound.items() if members.get(m.name) == m}
        self._inbound = {name: each for name, each in self._inbound.items() if name in members}
        self._notices = {name: each for name, each in self._notices.items() if name in members}

    def _announce(self, job: _Job) -> None:
        job.told_at = time.monotonic()
        for name, outbound in job.outbound.items():
            shipping = Shipping(job.exchange.plan, outbound.key, outbound.sink)
            self._host.announce(job.exchange, job.exchange.peers[name].address, shipping)

    def _connect(self, job: _Job, sender: str) -> None:
        exchange, notice = job.exchange, self._notices.get(sender)
        if not notice or sender in job.inbound:
            return
        run, shipping, rtt_s = notice
        if (run, shipping.plan) != (exchange.run, exchange.plan):
            return
        inbound = self._inbound.get(sender)
        if not inbound or inbound.key != shipping.key or inbound.number >= shipping.sink:
            inbound = Inbound(exchange.peers[sender].address, shipping.key)
        sink, size_bytes = job.sink(sender, shipping.sink, self._bell)
        job.inbound[sender] = self._inbound[sender] = inbound
        inbound.expect(shipping.sink, sink)
        if sender not in exchange.owners:
            inbound.listen()
        else:
            inbound.widen(stream_count(size_bytes, exchange.plan.length, rtt_s))

    def _report(self, job: _Job) -> None:
        moved_bytes = job.worked_bytes + sum(each.received_bytes for each in job.inbound.values())
        clogged = tuple(name for name, each in job.outbound.items() if each.clogged)
        headway = Headway(moved_bytes, clogged, job.summed, job.rate, job.peak, job.link_s)
        self._host.on_headway(job.exchange, headway)

    async def _work(self, job: _Job) -> None:
        try:
            await self._circulate(job)
        except Exception as error:
            self._host.on_failure(error)

    async def _circulate(self, job: _Job) -> None:
        """One thread adds while another hashes what is whole, so the digest comes with the end."""
        loop, circuit, duties = asyncio.get_running_loop(), job.circuit, job.exchange.duties
        hashed_bytes = 0
        most_bytes = _HASHED_BYTES - _HASHED_BYTES % UNIT_BYTES[job.exchange.reduction]
        look_s = min(_LOOK_S_PER_BYTE * len(job.update), _LONGEST_LOOK_S)
        adding = hashing = None
        stripes: list[int] = []

        def beside(work: Callable[[Any], None], given: object) -> asyncio.Future[None]:
            future = loop.run_in_executor(None, work, given)
            future.add_done_callback(lambda _: self._stirred.set())
            return future

        while True:
            self._stirred.clear()
            for name, inbound in job.inbound.items():
                for stripe, weight in inbound.landed():
                    job.weights[stripe, name] = weight
                    circuit.landed(stripe, name)
                    self._traffic.bytes_received += duties[stripe].stop - duties[stripe].start
            if adding and adding.done():
                adding = adding.result()
                for stripe in stripes:
                    job.worked_bytes += duties[stripe].stop - duties[stripe].start
                    circuit.summed(stripe)
            if not adding and (stripes := circuit.sums(_SUMS_AT_ONCE)):
                adding = beside(job.add, stripes)
            job.measure()
            self._traffic.bytes_sent += job.ship()
            if hashing and hashing.done():
                hashing = hashing.result()
            whole_bytes = duties[circuit.whole_stripes - 1].stop if circuit.whole_stripes else 0
            if not hashing and (size := min(whole_bytes - hashed_bytes, most_bytes)):
                hashing = beside(job.hash, job.update[hashed_bytes : hashed_bytes + size])
                hashed_bytes, job.worked_bytes = hashed_bytes + size, job.worked_bytes + size
            if not hashing and hashed_bytes == len(job.update):
                break
            if look_s >= 0.001 and not adding and whole_bytes < len(job.update):
                await asyncio.sleep(look_s)
            await self._stirred.wait()
        job.measure(last=True)
        job.summed = Summed(job.update.toreadonly(), job.hasher.digest())
        self._report(job)
