"""One try of a rolling joiner at one member: its control link, and the bytes on its streams."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterator
from typing import TYPE_CHECKING, cast

from swarmfill.lab.simulator.part_donor import Answer, Client, Copy, Request, Shipment
from swarmfill.transfer import wire
from swarmfill.transfer.rolling import pool

if TYPE_CHECKING:
    from swarmfill.lab.simulator.sidecar import Sidecar
    from swarmfill.lab.simulator.world import World


class PartLink:
    """The joiner moves it along, so what is sent to a paused one waits, as it would in TCP."""

    def __init__(self, world: World, own_name: str, name: str, request: wire.Open) -> None:
        self._world, self.name, self.donor = world, name, request.key is not None
        self.rtt_s = world.network.rtt_s(own_name, name)
        self.since = world.timeline.now
        self.opened: wire.Opened | None = None
        self.steady = self.reloading = False
        self.failure = ""
        self.received_bytes = 0
        self._sidecar = cast("Sidecar | None", world.network.listening.get(name))
        self._client = Client(own_name, self.rtt_s / 2, pool.Pool(*world.job.pool_bytes))
        self._requests = deque[tuple[float, Request]]([(self.since + 2.5 * self.rtt_s, request)])
        self._silent_s = 0.0

    @property
    def sending(self) -> bool:
        return bool(self._client.shipments) and not self.failure

    def send(self, request: Request) -> None:
        self._requests.append((self._world.timeline.now + self.rtt_s / 2, request))

    def fail(self, reason: str) -> None:
        self.failure, self.opened, self.since = reason, None, self._world.timeline.now
        if self._sidecar:
            self._sidecar.part_donor.release(self._client)

    def answers(self, passed_s: float) -> Iterator[tuple[Answer, Copy | None]]:
        now, sidecar, client = self._world.timeline.now, self._sidecar, self._client
        joined = self._world.network.joined(client.name, self.name)
        if joined and (not sidecar or sidecar.lane.dead):
            self.fail("no connection")
        elif not joined or not sidecar or sidecar.lane.stops:
            self._silent_s += passed_s
            if self._silent_s > wire.SILENCE_S:
                self.fail("silent")
        else:
            self._silent_s = 0.0
            while self._requests and self._requests[0][0] <= now:
                sidecar.part_donor.hear(client, self._requests.popleft()[1])
            sidecar.part_donor.serve(client)
            while client.answers and client.answers[0][0] <= now and not self.failure:
                yield client.answers.popleft()[1:]

    def carry(self, room_bytes: int) -> Iterator[Shipment]:
        """Each shipment of which more has come."""
        client = self._client
        while room_bytes and self.sending and not self._silent_s:
            shipment = client.shipments[0]
            size = min(room_bytes, shipment.left_bytes)
            room_bytes -= size
            self.received_bytes += size
            shipment.left_bytes -= size
            if not shipment.left_bytes:
                client.room.free(client.shipments.popleft().room)
            yield shipment
