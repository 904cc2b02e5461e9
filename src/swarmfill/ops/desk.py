"""The sidecar's desk for operators: status, recovery, revocations and metrics."""

from __future__ import annotations

import asyncio
import logging
import os
import socket
from collections.abc import Callable
from pathlib import Path

import msgspec

from swarmfill import _native
from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.group.io.service import GroupService
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net import tcp, tuning
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.ops import wire
from swarmfill.ops.trust import Revoker, announce_expiry
from swarmfill.transfer.serve.donor import Donor

log = logging.getLogger(__name__)


def this_host(port: int) -> wire.Host:
    with socket.socket() as sock:
        tcp.tune(sock)
        control = tcp.congestion_control(sock)
    return wire.Host(
        control,
        _largest_buffer_bytes("tcp_wmem"),
        _largest_buffer_bytes("tcp_rmem"),
        len(os.sched_getaffinity(0)),
        _native.OPENSSL_VERSION,
        tuning.is_tuned(port),
        tuning.opens_wide(),
    )


def _largest_buffer_bytes(setting: str) -> int:
    try:
        return int(Path("/proc/sys/net/ipv4", setting).read_text().split()[-1])
    except OSError:
        return 0


class Admin:
    def __init__(
        self,
        listener: Listener,
        credentials: Credentials,
        config: Config,
        group: GroupService,
        donor: Donor,
        trainer: Callable[[], tuple[dict[str, float], tuple[str, ...], str]],
        unit: str,
    ) -> None:
        """`trainer` gives its latest figures, the overdue members, and any stall that it sees."""
        self._credentials, self._config, self._port = credentials, config, listener.port
        self._group, self._donor, self._trainer = group, donor, trainer
        self._unit = unit
        self._revoker = Revoker(credentials, group.addresses, self._learners)
        listener.handle(Service.STATUS, self._serve)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._revoker.run(self._config.neighbors))
            tasks.create_task(announce_expiry(self._credentials))
            if address := self._config.metrics_address:
                tasks.create_task(self._serve_metrics(address))

    def status(self) -> wire.Status:
        figures, overdue, stalled = self._trainer()
        group, donor = self._group.status().with_lagging(overdue), self._donor.statistics()
        if stalled and not group.stalled:
            group = msgspec.structs.replace(group, stalled=stalled, stall_cause="waiting")
        ready = {each.name for each in group.learners if each.unready_s is None}
        return wire.Status(
            self._credentials.name,
            self._credentials.identity.expires_at_s,
            tuple(entry.name for entry in self._credentials.revocations.entries),
            group,
            donor,
            figures,
            this_host(self._port),
            tuple(sorted({*donor.joins, *(each.name for each in group.learners)} - ready)),
            tuple(sorted({*ready, *(each.name for each in group.members if each.standby)})),
            self._unit,
            budget_bytes=self._config.snapshot_budget_bytes,
        )

    def _learners(self) -> list[tuple[str, str]]:
        return [(each.name, each.address) for each in self._group.status().learners]

    async def _serve_metrics(self, address: str) -> None:
        await asyncio.sleep(1.0)  # The join comes first: the import is slow.
        from swarmfill.ops import metrics

        try:
            await metrics.serve(address, self.status)
        except (OSError, ValueError) as error:
            log.error("Training goes on without metrics. Cannot listen on %s: %s", address, error)

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        try:
            link.send(await self._answer(request, link.peer.name))
        except SwarmfillError as error:
            link.send(wire.Refused(str(error)))

    async def _answer(self, request: wire.Request, asker: str) -> wire.Message:
        if isinstance(request, wire.Share):
            return await self._revoker.answer(request, asker)
        if isinstance(request, wire.AskStatus) and request.examine:
            self._group.examined(held := await self._donor.examine())
            return msgspec.structs.replace(self.status(), held=held)
        if isinstance(request, wire.Reserve):
            self._group.reserve(request.origin, request.differing)
        if isinstance(request, wire.Recover):
            # The majority may have come back since the operator looked.
            now = self._group.status()
            if now.run != request.run or now.stall_cause not in STOPPED_FOR_GOOD:
                return wire.Refused("its run is no longer stopped, so nothing was changed.")
            self._group.reserve(now.name)
            log.warning("Starting a new run from step %d, as %s asked", now.step, asker)
            self._group.recover(request.survivors)
        if isinstance(request, wire.Move):
            self._group.move(request.former, request.address, request.run, request.step)
        return self.status()
