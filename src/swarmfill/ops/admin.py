"""The sidecar's service for operators: status, recovery, revocations and metrics."""

from __future__ import annotations

import asyncio
import logging
import os
import socket
import time
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec

from swarmfill import _native
from swarmfill.config import Config
from swarmfill.errors import SwarmfillError
from swarmfill.group.events import Stage
from swarmfill.group.io.service import GroupService
from swarmfill.group.link_times import DOWN, UP
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.net import tcp, tuning
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service, observers
from swarmfill.net.listener import Listener
from swarmfill.ops import calling, handover, twins, wire
from swarmfill.ops.lost import Lost
from swarmfill.ops.report import Join, Meters, Report
from swarmfill.ops.trust import Revoker, watch_expiry
from swarmfill.start import notes
from swarmfill.transfer.serve.donor import Donor

log = logging.getLogger(__name__)

_GLANCE_S = 0.5
_DEPOSIT_S = 10.0
_DEPOSIT_LASTS_S = 3 * _DEPOSIT_S


class OfTrainer(NamedTuple):
    """What the trainer has last told its sidecar."""

    figures: dict[str, float]
    meters: Meters | None
    join: Join | None
    overdue: tuple[str, ...]
    held_back: tuple[str, ...]
    stalled: str
    is_leaving: bool
    has_trained: bool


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
        trainer: Callable[[], OfTrainer],
        unit: str,
        address: str,
        kept: Callable[[], Awaitable[wire.Kept]],
    ) -> None:
        self._kept = kept
        self._credentials, self._config, self._port = credentials, config, listener.port
        self._group, self._donor, self._trainer = group, donor, trainer
        self._unit, self._started_at_s = unit, time.time()
        self._pulled_at_s = 0.0
        self._lapsing: asyncio.Task[None] | None = None
        self._deposits: dict[str, tuple[float, Report]] = {}
        self._lost, self._address = Lost(), address
        others = group.addresses, self._learners, self._lost.places
        self._revoker = Revoker(credentials, *others, address)
        listener.handle(Service.STATUS, self._serve)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._revoker.run(self._config.neighbors, self._group.has_entered))
            tasks.create_task(watch_expiry(self._credentials))
            neighbors = self._config.neighbors
            tasks.create_task(twins.watch(self._credentials, self._as_newcomer, neighbors))
            name, call = self._credentials.name, self._revoker.compare  # It tells our address.
            tasks.create_task(calling.keep_calling(name, neighbors, lambda: self._group.view, call))
            tasks.create_task(self._note_comings())
            tasks.create_task(self._deposit_reports())
            if address := self._config.metrics_address:
                tasks.create_task(self._serve_metrics(address))

    def status(self) -> wire.Status:
        trainer = self._trainer()
        group, donor = self._look().with_lagging(trainer.overdue), self._donor.statistics()
        if trainer.stalled and not group.stalled:
            group = msgspec.structs.replace(group, stalled=trainer.stalled, stall_cause="waiting")
        ready = {each.name for each in group.learners if each.unready_s is None}
        pulling = {*donor.joins}.difference(observers(self._credentials))
        return wire.Status(
            self._credentials.name,
            self._credentials.identity.expires_at_s,
            tuple(entry.name for entry in self._credentials.revocations.entries),
            group,
            donor,
            trainer.figures,
            this_host(self._port),
            tuple(sorted({*pulling, *(each.name for each in group.learners)} - ready)),
            tuple(sorted({*ready, *(each.name for each in group.members if each.standby)})),
            self._unit,
            budget_bytes=self._config.snapshot_budget_bytes,
            report=self._report(group),
            address=self._address,
            is_leaving=trainer.is_leaving,
            has_folder=bool(notes.folder_of(self._config, self._credentials.name)),
            cancelled=view.cancelled if (view := self._group.view) else 0,
        )

    def _as_newcomer(self) -> wire.Status | None:
        """None for one that has trained, which asks for its place back after any long step."""
        return None if self._trainer().has_trained else self.status()

    async def _note_comings(self) -> None:
        """So that `revoke` hears even of a worker that was cut off just after it came."""
        known = None
        while True:
            await asyncio.sleep(_GLANCE_S)
            incarnations = self._group.incarnations()
            if (now := (incarnations, {*self._group.learners()})) != known:
                known = now
                self._look()

    def _report(self, group: GroupStatus) -> Report:
        trainer = self._trainer()
        return Report(
            name=self._credentials.name,
            run=group.run,
            started_at_s=self._started_at_s,
            expires_at_s=self._credentials.identity.expires_at_s,
            meters=trainer.meters.at(time.monotonic()) if trainer.meters else None,
            held_back=group.name in trainer.held_back,
            up_bytes_per_s=group.link_bytes_per_s[UP],
            down_bytes_per_s=group.link_bytes_per_s[DOWN],
            join=trainer.join,
            checkpoint_at_s=max(self._pulled_at_s, trainer.figures.get("saved_at_s", 0)) or None,
            observers=tuple(observers(self._credentials)),
        )

    async def _deposit_reports(self) -> None:
        """No operator can ask a member that cannot be dialled, so the proposer answers for it."""
        while True:
            await asyncio.sleep(_DEPOSIT_S)
            group = self._look()
            if any(each.undialable for each in group.members if each.name == group.name):
                proposer = [each.address for each in group.members if each.name == group.proposer]
                deposit = wire.AskReports(self._report(group))
                await wire.ask_all(proposer, self._credentials, deposit, wire.Reports)

    def _reports(self, request: wire.AskReports, asker: str) -> wire.Reports:
        group, now = self._group.status(), time.monotonic()
        if request.saved_run and request.saved_run == group.run:
            self._pulled_at_s = time.time()
        self._deposits = {name: each for name, each in self._deposits.items() if each[0] > now}
        if not request.deposit:
            return wire.Reports(self._report(group), tuple(x for _, x in self._deposits.values()))
        if request.deposit.name == asker and any(each.name == asker for each in group.members):
            self._deposits[asker] = now + _DEPOSIT_LASTS_S, request.deposit
        return wire.Reports(self._report(group))

    async def _with_relayed(self, own: wire.Reports, names: Sequence[str]) -> wire.Reports:
        members = view.members if (view := self._group.view) else {}
        places = {members[name].address: name for name in names if name in members}
        question = wire.AskReports(), wire.Reports, wire.RELAY_S
        answers, errors = await wire.ask_all(places, self._credentials, *question)
        others = (report for each in answers.values() for report in (*each.deposited, each.own))
        silent = (places[at] for at, error in errors.items() if isinstance(error, wire.TimedOut))
        return wire.Reports(own.own, (*own.deposited, *others), tuple(silent))

    def _learners(self) -> list[tuple[str, str]]:
        return [(each.name, each.address) for each in self._look().learners]

    def _look(self) -> GroupStatus:
        self._lost.note(group := self._group.status(), self._group.learners())
        self._lost.note_processes(self._group.incarnations())
        return group

    async def _serve_metrics(self, address: str) -> None:
        await asyncio.sleep(1.0)  # The join comes first: the import is slow.
        from swarmfill.ops import metrics

        try:
            await metrics.serve(address, self.status)
        except ValueError as error:
            log.error("Training goes on without metrics. Cannot listen on %s: %s", address, error)

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        try:
            link.send(await self._answer(request, link.peer.name))
        except SwarmfillError as error:
            link.send(wire.Refused(str(error)))

    async def _hand_over(self, request: wire.HandOver, asker: str) -> wire.Message:
        view, name = self._group.view, self._credentials.name
        terms, has_moved = request.terms, False
        if view and view.run.hex() == request.run and not terms:
            await asyncio.to_thread(handover.prepare, self._config, name, view, request.enlists)
            if self._lapsing:
                self._lapsing.cancel()
            self._lapsing = asyncio.create_task(handover.lapse(self._config, name, self._group))
            return self.status()
        while terms and (view := self._group.view) and view.run.hex() == request.run:
            if view.handover and view.stage is Stage.ENDED:
                end, hung = view.handover, self._trainer().overdue
                trainers = tuple(each for each in end.electors if each not in hung)
                return wire.Ended(view.step, end.founder, end.holders, trainers)
            if view.cancelled > terms.attempt:
                return self.status()
            if not has_moved and (has_moved := view.awaits(terms)):
                doing = "Handing the run over" if terms.stage else "Cancelling the handover"
                log.warning("%s, as %s asked", doing, asker)
                self._group.submit(terms)
                continue
            await self._group.has_news.wait()
            self._group.has_news.clear()
        return wire.Refused("it is no longer in that run.")

    async def _answer(self, request: wire.Request, asker: str) -> wire.Message:
        if isinstance(request, wire.Share):
            return await self._revoker.answer(request, asker)
        if isinstance(request, wire.AskReports):
            folder = notes.folder_of(self._config, self._credentials.name)
            if folder and request.saved_run and request.saved_run == self._group.status().run:
                await asyncio.to_thread(notes.note_saved, folder)
            return await self._with_relayed(self._reports(request, asker), request.relayed)
        if isinstance(request, wire.AskStatus) and request.examine:
            self._group.examined(held := await self._donor.examine())
            return msgspec.structs.replace(self.status(), held=held)
        if isinstance(request, wire.AskEmpty) and request.offers and request.offers.withdraws:
            own = self._config, self._credentials.name
            await asyncio.to_thread(handover.take_vote_back, *own, request.offers, asker)
        if isinstance(request, wire.AskKept):
            if self._group.status().run != request.run:
                return wire.Refused("it is not in that run.")
            return await self._kept()
        if isinstance(request, wire.HandOver):
            return await self._hand_over(request, asker)
        if isinstance(request, wire.Reserve):
            self._group.reserve(request.origin, request.differing)
        if isinstance(request, wire.Recover):
            # The majority may have come back since the operator looked.
            now = self._group.status()
            if now.run != request.run or now.stall_cause not in STOPPED_FOR_GOOD:
                return wire.Refused("its run is no longer stopped, so nothing was changed.")
            self._group.reserve(now.name)
            if request.held:
                self._group.examined(request.held)
            step = request.held[0] if request.held else now.step  # Its log may go further.
            log.warning("Starting a new run from step %d, as %s asked", step, asker)
            self._group.recover(request.survivors, request.ends_handover, request.descent)
        if isinstance(request, wire.Move):
            self._group.move(request.former, request.address, request.run, request.step)
        return self.status()
