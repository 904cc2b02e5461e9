"""Drives a node over real links, on the running event loop."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import gc
import math
import os
import socket
import threading
import time
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, TypeVar

import msgspec

from swarmfill import _native, shortage
from swarmfill.descent import Descent
from swarmfill.errors import ProtocolError
from swarmfill.group.allreduce import crossings, depot
from swarmfill.group.allreduce.attempts import Headway
from swarmfill.group.context import Output
from swarmfill.group.events import Command, Contribute, Notice, Shipped, Stage, Stepped
from swarmfill.group.exchange import Exchange
from swarmfill.group.io.call_backs import CallBacks
from swarmfill.group.io.dialing import Dials, knock
from swarmfill.group.io.links import Hello, Links
from swarmfill.group.io.spacing import Spacer
from swarmfill.group.io.turns import Turns
from swarmfill.group.log.records import Member, Payload, View
from swarmfill.group.members import seconds
from swarmfill.group.messages import (
    CallBack,
    Disconnect,
    Envelope,
    Examine,
    Filling,
    Fingerprints,
    Heartbeat,
    Knock,
    Knocked,
    Manifest,
    MembershipRequest,
    Moved,
    Probe,
    Probed,
    Send,
    Shipping,
)
from swarmfill.group.node import status
from swarmfill.group.node.machine import TICK_S, Node
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.agreement import AgreementFactory
from swarmfill.group.paxos.instance import Paxos
from swarmfill.net.credentials import Credentials
from swarmfill.net.frames import allocate
from swarmfill.net.link import Service
from swarmfill.net.listener import Listener
from swarmfill.net.machine import machine_id

if TYPE_CHECKING:
    from swarmfill.group.io.exchanger import Exchanger
    from swarmfill.group.io.sounder import Sounder

T = TypeVar("T")

_TRIM_S = 10.0
_SOUNDED = 2
_TOUCHERS, _TOUCHED_BYTES = 4, 4 << 20
_SHOWN = 8
_LARGE_STEP_BYTES = 64 << 20
"""With less than this in a step, no call of the node takes long enough to be taken for silence."""
_BRIEF = Heartbeat, Knocked, MembershipRequest, Probe, Probed
"""Messages whose number grows with the group, and whose receipt touches no payload."""
_LEAST_BUSY_S, _LEAST_BYTES_PER_S = 5.0, 50e6
"""A node that is slower than this is hung, and must fall silent so that the group drops it."""


def _trim_heap() -> None:
    """The log pins the heap, so glibc would keep the memory of every burst of links for good."""
    import ctypes

    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


_SHORT_S = 30.0
"""A worker near its limit has a descriptor to spare now and then."""


class GroupService:
    def __init__(
        self,
        listener: Listener,
        credentials: Credentials,
        address: str,
        region: str,
        on_notice: Callable[[Notice], None],
        agreement: AgreementFactory = Paxos,
        take: Callable[[int], memoryview] = allocate,
        stable: bool = False,
        neighbors: Sequence[str] = (),
        wanted_size: int = 0,
        keeps_copy: bool = False,
    ) -> None:
        """`take` gives the memory for an update that is summed in stripes."""
        incarnation = int.from_bytes(os.urandom(7))
        traits = stable, False, wanted_size, machine_id(), keeps_copy
        me = Member(credentials.name, incarnation, address, region, *traits)
        self._node = Node(me, agreement, neighbors=neighbors)
        self._node.context.take = self._take_touched
        self._touchers = shortage.Pool(_TOUCHERS, "swarmfill-pages")
        self._links = Links(credentials, address, self)
        self._links.on_lost = self._doubt_streams
        self._call_backs = CallBacks(listener, self._ask_for_call)
        self._spacer = Spacer(lambda m: self._links.send(m.address, m.envelope, m.payload))
        self._take, self._credentials = take, credentials
        self._knocks: set[asyncio.Task[None]] = set()
        self._exchanger: Exchanger | None = None
        self._sounder: Sounder | None = None
        self._bell = socket.socketpair()
        """The exchanger's. It is opened now, since there may be no descriptor when that starts."""
        self._on_notice = on_notice
        self.on_fingerprints: Callable[[str, Fingerprints], None] = lambda name, body: None
        self.examine: Callable[[Callable[[tuple[int, bytes] | None], None], int], None]
        self.examine = lambda answer, step: None
        """Has the trainer's state hashed, at this step or a later one."""
        self.has_news = asyncio.Event()
        """Set with each notice."""
        self.has_entered = asyncio.Event()
        """Set with the first notice, which comes once it has founded a run or follows one."""
        self._sounded: list[str] = []
        self._short_until = 0.0
        self._poll_due = False
        self._turns = Turns()
        """Whatever changes the node goes through it. While it is busy, only the node's view and
        plain values may be read, since those are replaced and never changed in place."""
        self._step_bytes = 0
        """The last update, and every payload that has come since. The node never reads deposits,
        so of their sum only one slot counts, in case it has to be fetched."""
        self._status = self._describe()
        """From before the call that is running, which so far has had no effect on anybody."""
        self._status_of: tuple[View | None, float] = None, -math.inf
        self._numpy_asked = False
        listener.handle(Service.GROUP, self._links.accept)
        listener.handle_raw(Service.BULK, lambda sock: _native.accept_stream(sock.detach()))

    async def run(self) -> None:
        """Until cancelled. A fault in the node ends it, since a broken voter must not go on."""
        trim_at = time.monotonic() + _TRIM_S
        try:
            while self._turns.failure is None:
                self._tick()
                if time.monotonic() > trim_at:
                    trim_at = time.monotonic() + _TRIM_S
                    gc.collect()  # Closed links are cycles of few objects with large buffers.
                    shortage.try_start(threading.Thread(target=_trim_heap))
                await asyncio.sleep(TICK_S)
            raise self._turns.failure
        finally:
            self._turns.stop(ConnectionAbortedError("the service has stopped"))
            self._links.close()
            self._call_backs.close()
            self._touchers.shutdown(wait=False, cancel_futures=True)
            for task in self._knocks:
                task.cancel()
            if self._exchanger:
                self._exchanger.close()
            if self._sounder:
                self._sounder.close()
            for end in self._bell:
                end.close()

    def submit(self, command: Command) -> None:
        if isinstance(command, Contribute):
            self._step_bytes += len(command.payload)
        self._tell(functools.partial(self._node.command, command))

    def take_over(self, dials: Dials) -> None:
        """Call it once, before the first command."""
        self._links.take_over(dials)

    def in_order(self, action: Callable[[], object]) -> None:
        """After the notices that are being worked out, and before any that follow a new command."""
        self._turns.take(lambda _: action())

    def show(self, fingerprints: Fingerprints, names: Sequence[str]) -> None:
        """To those workers, or without names to the first few that it knows."""

        def send(_now: float) -> None:
            context, view = self._node.context, self._node.last_view
            members = {each.address: each.name for each in view.members.values()} if view else {}
            known = members | {at: p.name for at, p in context.peers.table.items() if p.name}
            chosen = [at for at, name in known.items() if name in names or not names]
            for address in [at for at in chosen if at != context.me.address][:_SHOWN]:
                context.send(context.peers.at(address), fingerprints)

        self._tell(send)

    def run_id(self) -> bytes | None:
        """None unless this worker is a member, as far as it knows."""
        return self._node.context.run if self._node.member else None

    def addresses(self, own: bool = False) -> Sequence[str]:
        return self._node.addresses(own)

    def way_back(self, address: str) -> tuple[str, float]:
        """Where a pull reaches a member that has dialled this worker, and their round trip.

        The address is empty if there is no such way.
        """
        with contextlib.suppress(OSError):
            if self._links.has_called(address):
                return self._call_backs.port_for(address), self._links.rtt_s(address)
        return "", 0.0

    def _ask_for_call(self, address: str, request: CallBack) -> None:
        self._links.send(address, Envelope(*self.identity(), request), b"")

    def learners(self) -> Sequence[str]:
        return self._node.context.learner_addresses() if self._node.view else ()

    def incarnations(self) -> dict[tuple[str, str], int]:
        """Of the members, and of the learners that this worker hears, by name and address."""
        if not (view := self._node.view):
            return {}
        fed = {(x.name, x.address): x.incarnation for x in self._node.context.learners()}
        return {(x.name, x.address): x.incarnation for x in view.members.values()} | fed

    def credit(self, asker: str) -> status.Credit:
        return status.credit(self._node, asker)

    def descent(self) -> Descent:
        return self._node.descent

    def ask_seconds(self, step: int) -> None:
        self._tell(lambda _: seconds.ask_for_operator(self._node.context, step))

    def is_handed_over(self) -> bool:
        return bool(self.view and self.view.stage is Stage.ENDED)

    def outvoted_at(self) -> int | None:
        return self._node.context.conduct.outvoted.get(self._node.context.me.name)

    def queue_s(self) -> float:
        """What step traffic now waits in this worker's own queues. Call it again and again.

        It asks the farthest neighbors, whose way also leads through the site's uplink, and it
        stays with them, since a new one would take the present queue for the empty one.
        """
        if not self._turns.busy:
            context = self._node.context
            members = {
                peer.address: peer.least_rtt_s
                for peer in context.peers.table.values()
                if self._node.view and context.is_member(peer) and context.peers.hears(peer)
            }
            ranked = sorted(members, key=lambda each: (each not in self._sounded, -members[each]))
            self._sounded = ranked[:_SOUNDED]
        return min(map(self._links.sound, self._sounded), default=math.inf)

    def slicing(self) -> bool:
        """A learner takes its updates from here in slices, which hold their own beside blocks."""
        if self._turns.busy:  # Updates that are so large never go whole.
            return bool(self._status.learners)
        return any(not peer.state.whole_bytes for peer in self._node.context.learners())

    def status(self) -> GroupStatus:
        return self._status if self._turns.busy else self._describe()

    def examined(self, held: tuple[int, bytes] | None) -> None:
        self._node.succession.examined = held

    def reserve(self, origin: str, differing: tuple[str, ...] = ()) -> None:
        """Raises `SwarmfillError` if this worker backs a recovery from another."""
        self._turns.finish()
        self._node.succession.reserve(origin, differing)

    def recover(
        self, survivors: Sequence[str], ends_handover: bool = False, descent: Descent | None = None
    ) -> None:
        """Raises `SwarmfillError` if this worker cannot be the start of a new run."""
        self._turns.finish()
        self._node.recover(list(survivors), time.monotonic(), ends_handover, descent)
        self._poll()

    @property
    def view(self) -> View | None:
        return self._node.last_view

    def move(self, former: bytes, address: str, run: bytes, step: int) -> None:
        """Raises `SwarmfillError` if this worker is past the step at which `run` begins."""
        self._turns.finish()
        self._node.move(former, address, Moved(run, step, step), time.monotonic())
        self._poll()

    # What the links call.

    def on_message(self, address: str, name: str, message: Envelope, payload: Payload) -> None:
        def receive(now: float) -> bool | Exception:
            try:
                return self._node.receive(address, name, message, payload, now)
            except Exception as error:  # It costs the sender its link, and nothing more.
                return error

        def received(news: bool | Exception) -> None:
            if isinstance(news, Exception):
                self._links.drop(address, news)
            elif news:
                self._poll_soon()

        if isinstance(message.body, Fingerprints):
            if message.run == self._node.context.run:
                self.on_fingerprints(name, message.body)
            return
        if isinstance(message.body, CallBack):
            self._call_backs.call(address, message.body)
            return
        if isinstance(message.body, Shipping):
            self._stripes().notified(message.run, name, message.body, self._links.rtt_s(address))
            plan, view = message.body.plan, self._node.view
            if view and name in view.members and self._node.is_news(plan):
                self._tell(lambda _: self._node.planned(message.run, plan))
            return
        if isinstance(message.body, Manifest):
            self._take_manifest(address, name, message.run, message.body)
            return
        if isinstance(message.body, Filling):
            if (view := self._node.view) and view.run == message.run and name in view.members:
                self._filler().notified(view.members[name], message.body)
            return
        if isinstance(message.body, _BRIEF):
            self._turns.take(receive, received)
            return
        self._step_bytes += len(payload)
        self._work(receive, received)

    def _take_manifest(self, address: str, name: str, run: bytes, manifest: Manifest) -> None:
        """The sender tells it again, if this worker has yet to hear that it is a member."""
        if (view := self._node.view) and view.run == run and name in view.members:
            try:
                depot.check(manifest, view.unit_bytes, shortage.memory_bytes())
            except ProtocolError as error:
                self._links.drop(address, error)
            else:
                self._stripes().listed(run, view.members[name], manifest)

    def on_disconnected(self, address: str, refused: bool) -> None:
        self._tell(lambda _: self._node.disconnected(address, refused))

    def on_introduced(self, dialled: str, advertised: str) -> None:
        self._tell(lambda _: self._node.introduced(dialled, advertised))

    def on_greeted(self, address: str, name: str, hello: Hello) -> None:
        self._tell(lambda _: self._node.greeted(address, name, hello.run, hello.incarnation))

    def identity(self) -> tuple[bytes, int]:
        return self._node.context.run, self._node.context.me.incarnation

    def advertisers(self, address: str) -> set[str]:
        return self._node.advertisers(address)

    def incarnation_at(self, address: str) -> int | None:
        members = view.members.values() if (view := self._node.view) else ()
        return next((each.incarnation for each in members if each.address == address), None)

    # What the exchanger calls.

    def announce(self, run: bytes, address: str, news: Shipping | Manifest | Filling) -> None:
        incarnation = self._node.context.me.incarnation
        self._links.send(address, Envelope(run, incarnation, news), b"")

    def on_shipped(self, shipped: Shipped) -> None:
        self._on_notice(shipped)

    def on_headway(self, exchange: Exchange, headway: Headway) -> None:
        self._tell(lambda _: self._node.advanced(exchange, headway))

    def on_failure(self, error: Exception) -> None:
        self._turns.stop(error)

    def _doubt_streams(self, name: str) -> None:
        if self._exchanger:
            self._exchanger.doubt(name)

    def _look_for_shortage(self) -> None:
        """Its open links would go on carrying heartbeats, so nobody else could notice."""
        try:
            self._bell[0].dup().close()
        except OSError:
            self._short_until = time.monotonic() + _SHORT_S
        self._node.context.is_short = time.monotonic() < self._short_until

    def _tick(self) -> None:
        self._look_for_shortage()
        if self._exchanger:
            self._exchanger.tick()
        if not self._turns.busy:
            self._look_at_routes()
        for heard in self._links.survey():
            self._turns.take(functools.partial(self._node.heard, *heard))
        if not self._turns.busy:
            self._prepare_to_sum()
            self._links.keep_alive()
        elif self._turns.busy_s < _LEAST_BUSY_S + self._step_bytes / _LEAST_BYTES_PER_S:
            self._links.pulse()
        self._poll_soon()

    def _look_at_routes(self) -> None:
        context = self._node.context
        rates = crossings.trials(context)
        if self._exchanger:
            context.late_sums = self._exchanger.late_edges({to.region for to in rates})
        if rates or self._sounder:
            context.late_trials = self._filler().tick(context.run, rates)

    def _tell(self, call: Callable[[float], None]) -> None:
        self._turns.take(call, lambda _: self._poll_soon())

    def _work(self, call: Callable[[float], T], then: Callable[[T], None]) -> None:
        """For a call that may sum, join or hash payloads."""
        if lengthy := self._step_bytes > _LARGE_STEP_BYTES:
            self._turns.take(self._keep_status)
        self._turns.take(call, then, lengthy)

    def _keep_status(self, now: float) -> None:
        """It walks the group, so it is renewed only with the view, and once in a tick."""
        view, kept_at = self._status_of
        if view is not self._node.view or now - kept_at > TICK_S:
            self._status, self._status_of = self._describe(), (self._node.view, now)

    def _describe(self) -> GroupStatus:
        self._node.context.clock.advance(time.monotonic())  # It may only just have woken.
        return status.describe(self._node, msgspec.structs.replace(self._links.traffic))

    def _poll_soon(self) -> None:
        """Once for everything that arrives in this turn of the loop, or during a lengthy call."""
        if not self._poll_due:
            self._poll_due = True
            asyncio.get_running_loop().call_soon(self._poll)

    def _poll(self) -> None:
        self._work(self._node.poll, self._carry_out)

    def _carry_out(self, outputs: list[Output]) -> None:
        self._poll_due = False
        for output in outputs:
            if isinstance(output, Send):
                self._send(output)
            elif isinstance(output, Disconnect):
                self._links.release(output.address)
            elif isinstance(output, Knock):
                self._knocks.add(
                    task := asyncio.create_task(self._knock(output.member, output.call))
                )
                task.add_done_callback(self._knocks.discard)
            elif isinstance(output, Examine):
                self.examine(functools.partial(self._attest, output), output.step)
            else:
                if isinstance(output, Stepped):
                    plan = self._node.context.last_plan
                    offer_bytes = plan[0].offer_bytes if plan else 0
                    self._step_bytes = min(len(output.payload), offer_bytes or len(output.payload))
                self.has_news.set()
                self.has_entered.set()
                self._on_notice(output)
        exchange, dispatch = self._node.exchange, self._node.dispatch
        if exchange or dispatch or self._exchanger:
            self._stripes().pursue(exchange, dispatch)

    def _attest(self, asked: Examine, held: tuple[int, bytes] | None) -> None:
        self._tell(lambda _: seconds.answer(self._node.context, asked, held))

    async def _knock(self, member: Member, call: int) -> None:
        reached = await knock(member.name, member.address, self._credentials)
        self._tell(lambda _: self._node.knocked(member, reached, call))

    def _take_touched(self, size_bytes: int) -> memoryview:
        """Other threads fault its pages in, since fresh ones can cost more than their bytes."""
        memory = self._take(size_bytes)
        for start in range(0, size_bytes, _TOUCHED_BYTES):
            self._touchers.submit(_native.prefault, memory[start : start + _TOUCHED_BYTES])
        return memory

    def _stripes(self) -> Exchanger:
        """It is loaded on first use, since the sidecar's start is part of every join."""
        if not self._exchanger:
            from swarmfill.group.io.exchanger import Exchanger

            takes = self._take, self._take_touched
            self._exchanger = Exchanger(self, *takes, self._links.traffic, self._bell)
        return self._exchanger

    def _filler(self) -> Sounder:
        if not self._sounder:
            from swarmfill.group.io.sounder import Sounder

            self._sounder = Sounder(self.announce)
        return self._sounder

    def _send(self, message: Send) -> None:
        wait_s = 0.0
        if message.payload:  # The blocks that this worker serves make way for it.
            wait_s = _native.cede_pace(len(message.payload), self._links.rate(message.address))
        self._spacer.send(message, wait_s)

    def _prepare_to_sum(self) -> None:
        """numpy takes a tenth of a second to load, so it loads in the background, if at all."""
        if not self._numpy_asked and self._node.may_sum:
            loader = threading.Thread(target=__import__, args=["numpy"])
            self._numpy_asked = shortage.try_start(loader)
