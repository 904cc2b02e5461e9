"""A modelled donor of parts: it copies between two `apply`s, through the production pool."""

from __future__ import annotations

from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

from swarmfill.group import status
from swarmfill.lab.simulator.model import Blocks, root_of
from swarmfill.transfer import wire
from swarmfill.transfer.rolling import pool
from swarmfill.transfer.rolling.bundles import COMMON

if TYPE_CHECKING:
    from swarmfill.lab.simulator.sidecar import Sidecar
    from swarmfill.lab.simulator.world import World


class Copy(NamedTuple):
    """A bundle's value, and the step that it truly is of, which only the checker may read."""

    value: int
    step: int


Answer = wire.Rolled | wire.Refused
Request = wire.Open | wire.Rolling


@dataclass
class Shipment:
    ticket: int
    copy: Copy
    room: pool.Room
    left_bytes: int


@dataclass(eq=False)
class Client:
    """A joiner's link, which keeps order. Each message has the time at which it can arrive."""

    name: str
    delay_s: float
    room: pool.Pool
    answers: deque[tuple[float, Answer, Copy | None]] = field(default_factory=deque)
    shipments: deque[Shipment] = field(default_factory=deque)
    items: dict[int, wire.Item] = field(default_factory=dict)
    watched: tuple[int, ...] = ()
    hashed: tuple[int, tuple[int, ...]] | None = None
    outline_step: int | None = None
    opened: wire.Opened | None = None


class PartDonor:
    def __init__(self, world: World, sidecar: Sidecar) -> None:
        self._world, self._sidecar = world, sidecar
        self.clients: list[Client] = []
        self._position: tuple[int, bool] | None = None
        self._state: Blocks | None = None
        """Only while it may be read."""

    # The trainer.

    def publish(self, step: int, state: Blocks) -> None:
        self._state = state
        self._move(step, True)

    def alter(self, state: Blocks) -> None:
        self._state = self._state and state

    def expect(self, changing: bool) -> None:
        if self._position and self._state:
            self._move(self._position[0], False)
            self._state = None if changing else self._state

    def withdraw(self) -> None:
        self._position = self._state = None
        for client in list(self.clients):
            self._refuse(client, "it has withdrawn its state")

    def _move(self, step: int, steady: bool) -> None:
        self._position = step, steady
        for client in list(self.clients):
            self._introduce(client, self._position)
            self.serve(client)

    # The joiners.

    def hear(self, client: Client, request: Request) -> None:
        node = self._sidecar.node
        match request:
            case wire.Open() if not node.member or not self._position:
                self._refuse(client, "it is not a member with a verified state")
            case wire.Open() if request.run not in (None, node.context.run):
                self._refuse(client, "it belongs to another run")
            case wire.Open() if self._position:
                self.clients.append(client)
                client.outline_step = request.min_step
                self._introduce(client, self._position)
            case wire.Watch():
                client.watched = request.bundles
            case wire.Order():
                client.items |= {item.ticket: item for item in request.items}
                for ticket in request.recall:
                    client.items.pop(ticket, None)
                for shipment in [s for s in client.shipments if s.ticket in request.recall]:
                    client.shipments.remove(shipment)
                    client.room.free(shipment.room)

    def release(self, client: Client) -> None:
        self.clients = [each for each in self.clients if each is not client]

    def serve(self, client: Client) -> None:
        """What its keeper does, if the trainer's process runs and is not in `apply`."""
        if client not in self.clients:
            return
        if not self._sidecar.node.member:
            self._refuse(client, "it is no longer a member")
            return
        state, trainer = self._state, self._world.workers[self._sidecar.host.name].lane
        if not (state and self._position) or trainer.stops:
            return
        step = self._position[0]
        if client.outline_step is not None and client.outline_step <= step:
            client.outline_step = None
            self._send(client, wire.Outlined(0, step, b"", 0), Copy(state[COMMON], step))
        for item in list(client.items.values()):
            self._copy(client, item, step, state)
        if client.watched and client.hashed != (step, client.watched):
            client.hashed = step, client.watched
            roots = {bundle: root_of((state[bundle],)) for bundle in client.watched}
            self._send(client, wire.Roots(0, step, b"", roots))

    def _copy(self, client: Client, item: wire.Item, step: int, state: Blocks) -> None:
        copy, size = Copy(state[item.bundle], step), item.stop - item.start
        if item.step > step:  # One that has missed its exact step is for the joiner to refuse.
            return
        if item.root == root_of((copy.value,)):
            self._send(client, wire.Taken(0, item.ticket, step, True), copy)
        elif room := client.room.take(size):
            client.shipments.append(Shipment(item.ticket, copy, room, size))
            self._send(client, wire.Taken(0, item.ticket, step, False))
        else:
            return
        del client.items[item.ticket]

    def _introduce(self, client: Client, position: tuple[int, bool]) -> None:
        credit = status.credit(self._sidecar.node, client.name)
        sizes = map(pool.piece_bytes, (client.room.usual_bytes, client.room.most_bytes))
        members = tuple(self._sidecar.node.addresses())
        opened = wire.Opened(0, credit[0], wire.Credit(*credit[1:]), members, *sizes)
        self._send(client, wire.Reached(0, *position))
        if opened != client.opened:
            client.opened = opened
            self._send(client, opened)

    def _refuse(self, client: Client, reason: str) -> None:
        node = self._sidecar.node
        reloading = self._position is None and status.credit(node, client.name)[1]
        self._send(client, wire.Refused(0, reason, None, tuple(node.addresses()), reloading))
        client.shipments.clear()
        self.release(client)

    def _send(self, client: Client, answer: Answer, copy: Copy | None = None) -> None:
        client.answers.append((self._world.timeline.now + client.delay_s, answer, copy))
