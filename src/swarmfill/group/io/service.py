"""Drives a node over real links, on the running event loop."""

from __future__ import annotations

import asyncio
import gc
import importlib
import math
import os
import threading
import time
from collections.abc import Callable, Sequence

import msgspec

from swarmfill import _native
from swarmfill.group import status
from swarmfill.group.consensus.agreement import AgreementFactory
from swarmfill.group.consensus.paxos import Paxos
from swarmfill.group.events import Command, Notice
from swarmfill.group.io.links import Links
from swarmfill.group.io.spacing import Spacer
from swarmfill.group.log.records import Member, Payload
from swarmfill.group.messages import Disconnect, Envelope, Noted, Send
from swarmfill.group.node import TICK_S, Node
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Service
from swarmfill.net.listener import Listener

_TRIM_S = 10.0
_SOUNDED = 2


def _trim_heap() -> None:
    """The log pins the heap, so glibc would keep the memory of every burst of links for good."""
    import ctypes

    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


class GroupService:
    def __init__(
        self,
        listener: Listener,
        credentials: Credentials,
        address: str,
        region: str,
        on_notice: Callable[[Notice], None],
        on_note: Callable[[bytes], None],
        agreement: AgreementFactory = Paxos,
    ) -> None:
        incarnation = int.from_bytes(os.urandom(7))
        self._node = Node(Member(credentials.name, incarnation, address, region), agreement)
        self._links = Links(credentials, address, self)
        self._spacer = Spacer(lambda m: self._links.send(m.address, m.envelope, m.payload))
        self._on_notice, self._on_note = on_notice, on_note
        self._sounded: list[str] = []
        self._poll_due = False
        self._failure: Exception | None = None
        self._numpy_asked = False
        listener.handle(Service.GROUP, self._links.accept)

    async def run(self) -> None:
        """Until cancelled. A fault in the node ends it, since a broken voter must not go on."""
        trim_at = time.monotonic() + _TRIM_S
        try:
            while self._failure is None:
                for address, rtt_s in self._links.survey():
                    self._node.heard(address, rtt_s, time.monotonic())
                self._poll()
                self._prepare_to_sum()
                if time.monotonic() > trim_at:
                    trim_at = time.monotonic() + _TRIM_S
                    gc.collect()  # Closed links are cycles of few objects with large buffers.
                    threading.Thread(target=_trim_heap).start()
                await asyncio.sleep(TICK_S)
            raise self._failure
        finally:
            self._failure = self._failure or ConnectionAbortedError("the service has stopped")
            self._links.close()

    def submit(self, command: Command) -> None:
        self._node.command(command, time.monotonic())
        self._poll_soon()

    def run_id(self) -> bytes | None:
        """None unless this worker is a member, as far as it knows."""
        return self._node.context.run if self._node.member else None

    def addresses(self) -> Sequence[str]:
        return self._node.addresses()

    def credit(self, asker: str) -> tuple[bytes, bool, int, bool]:
        return status.credit(self._node, asker)

    def announce(self, addresses: Sequence[str], note: bytes) -> None:
        """Best effort, along the links that are already open."""
        self._node.announce(set(addresses), note)
        self._poll_soon()

    def queue_s(self) -> float:
        """What step traffic now waits in this worker's own queues. Call it again and again.

        It asks the farthest neighbors, whose way also leads through the site's uplink, and it
        stays with them, since a new one would take the present queue for the empty one.
        """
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
        return any(not peer.stance.whole_bytes for peer in self._node.context.learners())

    def status(self) -> status.GroupStatus:
        self._node.context.clock.advance(time.monotonic())  # It may only just have woken.
        return status.describe(self._node, msgspec.structs.replace(self._links.traffic))

    def reserve(self, origin: str, differing: tuple[str, ...] = ()) -> None:
        """Raises `SwarmfillError` if this worker backs a recovery from another."""
        self._node.succession.reserve(origin, differing)

    def recover(self, survivors: Sequence[str]) -> None:
        """Raises `SwarmfillError` if this worker cannot be the start of a new run."""
        self._node.recover(list(survivors), time.monotonic())
        self._poll()

    # What the links call.

    def on_message(self, address: str, name: str, message: Envelope, payload: Payload) -> None:
        if self._node.receive(address, name, message, payload, time.monotonic()):
            self._poll_soon()

    def on_disconnected(self, address: str, refused: bool) -> None:
        self._node.disconnected(address, refused)
        self._poll_soon()

    def on_introduced(self, dialled: str, advertised: str) -> None:
        self._node.introduced(dialled, advertised)
        self._poll_soon()

    def _poll_soon(self) -> None:
        """Once for everything that arrives in this turn of the loop."""
        if not self._poll_due:
            self._poll_due = True
            asyncio.get_running_loop().call_soon(self._poll)

    def _poll(self) -> None:
        self._poll_due = False
        if self._failure:
            return
        try:
            for output in self._node.poll(time.monotonic()):
                if isinstance(output, Send):
                    self._send(output)
                elif isinstance(output, Disconnect):
                    self._links.drop(output.address)
                elif isinstance(output, Noted):
                    self._on_note(output.payload)
                else:
                    self._on_notice(output)
        except Exception as error:
            self._failure = error

    def _send(self, message: Send) -> None:
        wait_s = 0.0
        if message.payload:  # The blocks that this worker serves make way for it.
            wait_s = _native.cede_pace(len(message.payload), self._links.rate(message.address))
        self._spacer.send(message, wait_s)

    def _prepare_to_sum(self) -> None:
        """numpy takes a tenth of a second to load, so it loads in the background, if at all."""
        if not self._numpy_asked and self._node.may_sum:
            self._numpy_asked = True
            threading.Thread(target=importlib.import_module, args=["numpy"]).start()
