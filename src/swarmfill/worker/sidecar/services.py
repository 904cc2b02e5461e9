"""What a sidecar does for others: it serves the state, and answers operators."""

from __future__ import annotations

import asyncio
import socket
from collections.abc import Callable

from swarmfill import headroom
from swarmfill.config import Config
from swarmfill.group.events import Notice
from swarmfill.group.io.service import GroupService
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import Listener
from swarmfill.net.roles import Role
from swarmfill.ops import handover, observing, wire
from swarmfill.ops.admin import Admin, OfTrainer
from swarmfill.transfer.serve.donor import Donor
from swarmfill.worker.sidecar import pipe


async def run(
    start: pipe.Start,
    credentials: Credentials,
    group: GroupService,
    listener: Listener,
    state_reader: socket.socket,
    told: Callable[[], tuple[pipe.Figures, pipe.Trainers, bool, bool]],
    tell: Callable[[Notice], None],
    called: asyncio.Event,
    kept: asyncio.Future[pipe.Kept],
) -> None:
    def trainer() -> OfTrainer:
        own, others, is_leaving, has_trained = told()
        known = own.values and others.trained_step is not None  # A pull applies updates too.
        step = {"step": float(others.trained_step or 0)} if known else {}
        of_group = others.overdue, others.held_back, others.stalled
        of_own = own.values | step, own.meters, own.join
        return OfTrainer(*of_own, *of_group, is_leaving, has_trained)

    async def copy() -> wire.Kept:
        await asyncio.wait([kept])  # An asker that hangs up must not cancel it.
        said = kept.result()
        return wire.Kept(said.file, said.trouble, said.is_rescued)

    donor = Donor(state_reader, listener, group, headroom.free_memory_bytes)
    group.examine = donor.examine_then
    config = Config(**start.config)
    own = trainer, start.unit, start.address, copy
    admin = Admin(listener, credentials, config, group, donor, *own)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(donor.run())
        tasks.create_task(admin.run())
        listener.start()
        await called.wait()
        tasks.create_task(handover.keep_note(config, credentials.name, group))
        if credentials.role is Role.OBSERVER:
            tasks.create_task(observing.watch(config.neighbors, credentials, group.status, tell))
        elif config.handover_folder is not None:
            tasks.create_task(handover.watch_for_missed_end(config, credentials, group, tell))
