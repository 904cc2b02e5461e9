"""One connection to each peer, dialled on demand and used in both directions."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine
from typing import Protocol, TypeVar

import msgspec

from swarmfill.errors import ConfigError, ProtocolError
from swarmfill.group.failure_detector import OBSERVER, is_one_process
from swarmfill.group.io import detours, dialing
from swarmfill.group.io.connection import Connection
from swarmfill.group.io.early import Early, holding
from swarmfill.group.io.large_payloads import Streams
from swarmfill.group.log.records import Digest, Payload, Text
from swarmfill.group.messages import Aside, Envelope, Message
from swarmfill.group.node.status import Traffic
from swarmfill.net import address as addresses
from swarmfill.net import roles
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import HANDSHAKE_S, WARM_S, Link, Service, TurnedAway, dial, report_failure

log = logging.getLogger(__name__)

T = TypeVar("T")

_WAITING_MESSAGES = 64
_CROSSED_S = 2.0
"""Two links made within this time of each other were dialled from both ends at once."""
_IDLE_S = 20.0
_ENDING_S = 6 * 3600.0
"""So long before a certificate ends, its links are kept. It is longer than any step."""
_KEEP_S, _KEPT_S = 1.0, 2.5
_SPARE_S = 3.0
"""So long the native streams wait for another connection to their peer."""
_KNOCK_S, _KNOCK_PATIENCE_S = 0.25, 1.0
_BULK_BYTES = 4 << 10
"""Heartbeats bring less than this between two surveys."""
_REMEMBERED_REFUSALS = 1000
_SERVICE = Service.GROUP.value
_HOST_LETTERS = 200
_NAMESAKE = "#namesake"
"""A second live process with one name and one address is known by that address and this label."""


class Hello(Message, frozen=True):
    """Each side's first message."""

    address: Text
    token: int
    """The sender's name for its native streams to the receiver. They may outlive a link."""
    joining: bool = False
    run: Digest = b""
    incarnation: int = 0
    meant: Text = ""
    """The dialler's word that it wants only a worker which advertises this address."""


class Errand(Message, frozen=True):
    """The only message, either way, of a connection that is made to overtake the link."""

    address: Text
    envelope: Envelope


_First = Hello | Early | Errand
_HELLO, _ERRAND = msgspec.msgpack.Decoder(Hello), msgspec.msgpack.Decoder(Errand)
_FIRST: msgspec.msgpack.Decoder[_First] = msgspec.msgpack.Decoder(_First)


class Receiver(Protocol):
    def on_message(self, address: str, name: str, message: Envelope, payload: Payload) -> None: ...

    def on_disconnected(self, address: str, refused: bool) -> None: ...

    def on_introduced(self, dialled: str, advertised: str) -> None: ...

    def on_greeted(self, address: str, name: str, hello: Hello) -> None: ...

    def identity(self) -> tuple[bytes, int]:
        """This worker's run and incarnation."""

    def advertisers(self, address: str) -> Collection[str]:
        """Who is known to advertise it. Anybody may answer at another, such as a neighbor's."""

    def incarnation_at(self, address: str) -> int | None:
        """That of the member with this address, if there is one."""


class Links:
    def __init__(self, credentials: Credentials, address: str, receiver: Receiver) -> None:
        self._credentials, self._address, self._receiver = credentials, address, receiver
        self._open: dict[str, list[Connection]] = {}
        self._served: set[Connection] = set()
        self._shared: set[str] = set()
        """The addresses that have a namesake's link too."""
        self._streams: dict[str, Streams] = {}
        self._counted: dict[object, tuple[int, int]] = {}
        """The bytes that each link or set of streams had sent and received at the last survey."""
        self._waiting: dict[str, deque[tuple[Envelope, Payload]]] = {}
        self._errands: dict[str, Envelope] = {}
        """The latest aside for each peer to which an errand is under way."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._turned_away: deque[str] = deque(maxlen=_REMEMBERED_REFUSALS)
        self._observers = itertools.count()
        self._closed = False
        self._kept_at = 0.0
        self.traffic = Traffic()
        self.on_lost: Callable[[str], None] = lambda name: None
        """The network has lost the link to this worker without a word, and new ones work."""

    def send(self, address: str, envelope: Envelope, payload: Payload) -> None:
        """Best effort: the protocol repairs any loss."""
        if self._closed or not roles.may_send(self._credentials.role, _SERVICE, envelope):
            return
        self._follow_members()
        if address.endswith((_NAMESAKE, OBSERVER)) and address not in self._open:
            return  # A dial might reach the member instead.
        if isinstance(envelope.body, Aside):
            for connection in self._open.get(address, [])[:1]:
                connection.aside = envelope
            if address not in self._errands:
                self._spawn(self._run_errands(address))
            self._errands[address] = envelope
            return
        if "#" in address and address not in self._open:
            # Its owner may have left. A second link to the heir would displace the first.
            heir = detours.answerer(address)
            if heir in self._open and not self._receiver.advertisers(address):
                address = heir
        if connections := self._open.get(address):
            connections[0].send(envelope, payload)
            self.traffic.messages_sent += 1
            return
        self._begin_dial(address)
        self._waiting[address].append((envelope, payload))

    def take_over(self, dials: dialing.Dials) -> None:
        """Those of a joiner, which began before there was anything to send."""
        for address, early in dials.items():
            self._begin_dial(address, early)

    def pulse(self) -> None:
        """Lets every peer hear this worker."""
        for connections in self._open.values():
            connections[0].pulse()

    def keep_alive(self) -> None:
        """A link that could soon not be made again must not be closed for being idle."""
        if (now := time.monotonic()) - self._kept_at > _KEEP_S:
            self._kept_at = now
            for connections in self._open.values():
                if self._is_last(connections[0].link):
                    connections[0].pulse()

    def release(self, address: str) -> None:
        """The node has no more use for the link, or wants a new one."""
        links = (each.link for each in self._open.get(address, ()))
        now = time.monotonic()
        if not any(self._is_last(link) and now - link.last_heard < _KEPT_S for link in links):
            self.drop(address)

    def _is_last(self, link: Link) -> bool:
        ends_at_s = min(link.peer.expires_at_s, self._credentials.identity.expires_at_s)
        return time.time() > ends_at_s - _ENDING_S

    def rate(self, address: str) -> float:
        """Bytes a second that the link has been seen to carry. 0 if there is none."""
        connections = self._open.get(address)
        return connections[0].link.delivery_rate if connections else 0.0

    def rtt_s(self, address: str) -> float:
        connections = self._open.get(address)
        return connections[0].link.rtt_s if connections else 0.0

    def has_called(self, address: str) -> bool:
        """Whether a link is open that the worker at this address has dialled."""
        return any(each.was_accepted for each in self._open.get(address, ()))

    def sound(self, address: str) -> float:
        """The queue on the way there, in seconds. Infinite while it is not known."""
        connections = self._open.get(address)
        return connections[0].sound() if connections else math.inf

    def drop(self, address: str, error: Exception | None = None) -> None:
        for connection in self._open.get(address, ()):
            connection.abort(error)
        if streams := self._streams.pop(address, None):
            streams.close()

    def survey(self) -> list[tuple[str, float, bool]]:
        """Each peer whose bytes have arrived since the last call: its address, its round trip, and
        whether they were a payload's."""
        heard, now, traffic = [], time.monotonic(), self.traffic
        before, self._counted = self._counted, {}
        for address, connections in self._open.items():
            first, received_before = connections[0], traffic.bytes_received
            first.streams.used_at, links = now, [each.link for each in connections]
            counts = {link: (link.sent_bytes, link.received_bytes) for link in links}
            for end, (sent_bytes, received_bytes) in (counts | first.streams.counts).items():
                self._counted[end] = sent_bytes, received_bytes
                traffic.bytes_sent += sent_bytes - before.get(end, (0, 0))[0]
                traffic.bytes_received += received_bytes - before.get(end, (0, 0))[1]
            if new_bytes := max(0, traffic.bytes_received - received_before):
                heard.append((address, first.link.rtt_s, new_bytes > _BULK_BYTES))
            for connection in connections:
                connection.chase(now)
            if first.silent and now - first.knocked_at > _KNOCK_S and first.stuck:
                first.knocked_at = now
                self._spawn(self._knock(first))
            if all(now - link.last_heard > _IDLE_S for link in links):
                self.drop(address)
        traffic.links = sum(map(len, self._open.values()))
        for address, streams in list(self._streams.items()):
            if now - streams.used_at > _SPARE_S:
                self.drop(address)
            else:
                streams.look()
                self._counted |= streams.counts
        return heard

    def close(self) -> None:
        self._closed = True
        for connection in self._served:
            connection.link.close()
        for streams in self._streams.values():
            streams.close()
        for task in self._tasks:
            task.cancel()

    async def accept(self, link: Link) -> None:
        async with asyncio.timeout(HANDSHAKE_S):
            first, _ = await link.receive(_FIRST)
        if isinstance(first, Errand):
            if (connection := self._take_errand(link, first)) and connection.aside:
                link.send(Errand(self._address, connection.aside))
                connection.aside = None
            return
        if not isinstance(hello := first, Hello):
            with holding(link):
                hello, _ = await asyncio.wait_for(link.receive(_HELLO), WARM_S)
        if self._closed:
            return
        if hello.meant not in ("", self._address):  # Its earlier links are none the worse.
            link.send(Hello(self._address, 0))
            return
        if link.peer.role is roles.Role.OBSERVER:  # Whatever it claims, it displaces nobody.
            place = hello.address.partition("#")[0][:_HOST_LETTERS]
            await self._serve(link, f"{place}#{next(self._observers)}{OBSERVER}", hello)
            return
        if holder := self._holder(hello.address, link.peer.name):
            log.warning(
                "%s advertises %s, which is %s's address.", link.peer.name, hello.address, holder
            )
            return
        address = self._address_for(hello, link.peer.name)
        for earlier in self._links_at(hello.address):
            # A peer dials only when it has no link, so an old one is dead at its end.
            is_own = is_one_process(earlier.incarnation, hello.incarnation)
            is_old = time.monotonic() - earlier.opened_at > _CROSSED_S
            if is_old and (is_own or earlier.address == address):
                self.on_lost(earlier.link.peer.name)
                earlier.abort()
                self._remove(earlier)
        if hello.joining:
            link.hasten()
        await self._serve(link, address, hello)

    def _links_at(self, address: str) -> list[Connection]:
        return [*self._open.get(address, ()), *self._open.get(address + _NAMESAKE, ())]

    def _address_for(self, hello: Hello, name: str) -> str:
        """A new process does not displace a live one, such as its predecessor in another container.

        Both keep their links, and the log decides which of them is the member.
        """
        for other in self._open.get(hello.address, ()):
            is_live = time.monotonic() - other.link.last_heard < _CROSSED_S
            is_other = other.incarnation and not is_one_process(
                other.incarnation, hello.incarnation
            )
            if is_live and is_other and other.link.peer.name == name:
                self._shared.add(hello.address)
                return hello.address + _NAMESAKE
        return hello.address

    def _follow_members(self) -> None:
        """The plain address leads to the member, so namesakes change places at an admission."""
        for address in [*self._shared]:
            if not (second := self._open.get(label := address + _NAMESAKE)):
                self._shared.remove(address)
                continue
            member = self._receiver.incarnation_at(address)
            if member is not None and is_one_process(member, second[0].incarnation):
                _swap(self._open, address, label)
                _swap(self._streams, address, label)
                for each in (address, label):
                    for connection in self._open.get(each, ()):
                        connection.address = each

    def _holder(self, address: str, claimant: str) -> str | None:
        """Another worker that is alive at this address, and must not be displaced."""
        if address == self._address:
            return self._credentials.name
        for connection in self._open.get(address, ()):
            link = connection.link
            if link.peer.name != claimant and time.monotonic() - link.last_heard < _CROSSED_S:
                return link.peer.name
        return None

    def _spawn(self, job: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(job)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        task.add_done_callback(report_failure)

    def _begin_dial(self, address: str, early: Awaitable[Link] | None = None) -> None:
        if address not in self._waiting:
            self._waiting[address] = deque(maxlen=_WAITING_MESSAGES)
            self._spawn(self._dial(address, early))

    async def _dial(self, address: str, early: Awaitable[Link] | None) -> None:
        try:
            link = await (early or self._reach(address))
            if link.peer.name == self._credentials.name:  # A service's name may lead here.
                link.close()
                raise detours.Impostor("it is this worker's own name")
        except dialing.Outrun:
            if self._waiting.get(address):
                self._spawn(self._dial(address, None))
            else:
                self._waiting.pop(address, None)
            return
        except (OSError, ConfigError) as error:
            log.debug("Cannot reach %s: %r", address, error)
            if isinstance(error, TurnedAway) and address not in self._turned_away:
                log.warning("No link can be made. %s", error)
                self._turned_away.append(address)
            self._waiting.pop(address, None)
            if address not in self._open:
                refused = isinstance(error, ConnectionRefusedError | TurnedAway)
                self._receiver.on_disconnected(address, refused)
            return
        await self._serve(link, address, None, joining=early is not None)

    async def _reach(self, address: str) -> Link:
        connect = functools.partial(dialing.dial, credentials=self._credentials)
        names, unlabelled = self._receiver.advertisers(address), "#" not in address
        return await detours.reach(address, names, connect, inherited=unlabelled)

    async def _run_errands(self, address: str) -> None:
        """One at a time, since the peer may be held up by too many handshakes and not by a payload.

        An aside says all that the earlier ones did.
        """
        sent = None
        try:
            while sent is not self._errands[address]:
                sent = self._errands[address]
                with (
                    contextlib.suppress(OSError, ConfigError, ProtocolError),
                    contextlib.closing(await self._reach(address)) as link,
                ):
                    link.send(Errand(self._address, sent := self._errands[address]))
                    # The peer hangs up first, or a reset could overtake the message.
                    async with asyncio.timeout(HANDSHAKE_S):
                        self._take_errand(link, (await link.receive(_ERRAND))[0])
        finally:
            del self._errands[address]

    def _take_errand(self, link: Link, errand: Errand) -> Connection | None:
        """Returns the link that it has overtaken. Without one, the errand is ignored."""
        for connection in self._links_at(errand.address):
            is_own = is_one_process(connection.incarnation, errand.envelope.incarnation)
            if is_own and connection.link.peer.name == link.peer.name:
                self._receiver.on_message(connection.address, link.peer.name, errand.envelope, b"")
                return connection
        return None

    async def _knock(self, connection: Connection) -> None:
        """Across a cut, TCP tries ever more rarely, and may not notice a heal for many seconds.
        If a new connection gets through where this one is still waiting, it is replaced."""
        with contextlib.suppress(OSError):
            with contextlib.suppress(ConnectionRefusedError):
                async with asyncio.timeout(_KNOCK_PATIENCE_S):
                    (await dial(*addresses.parse(detours.way_to(connection.address)))).close()
            if connection.stuck:
                self.on_lost(connection.link.peer.name)
                connection.abort()

    def _streams_to(self, address: str) -> Streams:
        return self._streams.setdefault(address, Streams(address))

    def _deliver(self, connection: Connection, message: Envelope, payload: Payload) -> None:
        self.traffic.messages_received += 1
        self._follow_members()
        self._receiver.on_message(connection.address, connection.link.peer.name, message, payload)

    def _add(self, connection: Connection) -> None:
        self._open.setdefault(connection.address, []).append(connection)
        for envelope, payload in self._waiting.pop(connection.address, ()):
            self.send(connection.address, envelope, payload)

    def _remove(self, connection: Connection) -> bool:
        """True if it was the one in use for sending."""
        connections = self._open.get(connection.address, [])
        in_use = bool(connections) and connections[0] is connection
        if connection in connections:
            connections.remove(connection)
        if not connections:
            self._open.pop(connection.address, None)
        return in_use

    async def _serve(
        self, link: Link, address: str, hello: Hello | None, joining: bool = False
    ) -> None:
        refused = False
        connection = Connection(link, address, self._streams_to(address), self._deliver)
        connection.was_accepted = hello is not None
        self._served.add(connection)
        try:
            token = connection.streams.token
            meant = address if not hello and self._receiver.advertisers(address) else ""
            link.send(Hello(self._address, token, joining, *self._receiver.identity(), meant))
            if hello:
                self._greeted(connection, hello)
            self._add(connection)
            if hello is None:
                answer, _ = await link.receive(_HELLO)
                if meant not in ("", answer.address):
                    raise detours.Impostor(f"the worker there advertises {answer.address}")
                self._greeted(connection, answer)
            await connection.serve()
        except ProtocolError as error:
            log.warning("Dropped the link to %s: %s", link.peer.name, error)
        except OSError as error:
            log.debug("The link to %s has ended: %r", link.peer.name, error)
            refused = isinstance(error, ConnectionRefusedError | TurnedAway)
        finally:
            self._served.remove(connection)
            if not self._closed:
                connection.abort()
                if self._remove(connection):
                    self._receiver.on_disconnected(connection.address, refused)

    def _greeted(self, connection: Connection, hello: Hello) -> None:
        name, connection.incarnation = connection.link.peer.name, hello.incarnation
        address = connection.address if connection.was_accepted else self._address_for(hello, name)
        if address != connection.address:
            self._remove(connection)
            if hello.address != connection.address:
                detours.note(connection.address, hello.address)
                self._receiver.on_introduced(connection.address, address)
            connection.address, connection.streams = address, self._streams_to(address)
            self._add(connection)
        connection.streams.greeted(hello.token)
        self._receiver.on_greeted(connection.address, name, hello)


def _swap(table: dict[str, T], first: str, second: str) -> None:
    moved = {second: table.pop(first, None), first: table.pop(second, None)}
    table |= {key: value for key, value in moved.items() if value is not None}
