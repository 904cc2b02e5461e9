"""The sidecar at work: it passes the trainer's commands to the group, and its notices back."""

from __future__ import annotations

import asyncio
import contextlib
import io
import logging
import os
import socket
import threading
from typing import Any

import msgspec

from swarmfill import shortage
from swarmfill.group import events
from swarmfill.group.io.dialing import Dials
from swarmfill.group.io.service import GroupService
from swarmfill.group.messages import Fingerprints
from swarmfill.group.node.lifecycle import LEAVE_S
from swarmfill.net.channel import Channel
from swarmfill.net.credentials import Credentials
from swarmfill.net.listener import Listener
from swarmfill.net.name_rules import keeps_copy
from swarmfill.worker.sidecar import loading, pipe, port
from swarmfill.worker.sidecar.loans import MemoryBorrower, MemoryLender

log = logging.getLogger(__name__)

_CANCEL_S = 1.0
_NICENESS = -10
_CUT_OFF: tuple[events.Cause, ...] = "majority", "stranded", "waking"
_JOIN_FIRST_S = 0.1
"""How long the services' import waits for the admission, which it would otherwise slow down."""
_SUCCEEDED = events.Stalled("only for this worker, which is leaving. Its successor has its place")
_COMMANDS: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(pipe.ToSidecar)


class Relay:
    def __init__(
        self,
        trainer: Channel,
        start: pipe.Start,
        credentials: Credentials,
        dials: Dials,
        loans: socket.socket,
        listening: socket.socket,
        state_reader: socket.socket,
    ) -> None:
        self._start, self._credentials, self._state_reader = start, credentials, state_reader
        self._trainer = trainer
        self._lender, self._borrower = MemoryLender(loans), MemoryBorrower(loans)
        self._figures = pipe.Figures({})
        self._trainers = pipe.Trainers()
        self._is_leaving = self._trains = self._has_trained = self._is_hastened = False
        self._withheld: events.Admit | None = None
        self._votes: pipe.Votes | None = None
        self._stall = events.Stalled("")
        self._commands: asyncio.Queue[Any] = asyncio.Queue()
        """None says that the trainer is gone, and an exception that this process cannot go on."""
        self._admitted, self._called = asyncio.Event(), asyncio.Event()
        if not start.is_early:
            self._called.set()
        self._parting: asyncio.Queue[events.Lingering | events.Left] = asyncio.Queue()
        self._kept: asyncio.Future[pipe.Kept] = asyncio.get_running_loop().create_future()
        self._listener = Listener(listening, credentials)
        self._group = GroupService(
            self._listener,
            credentials,
            start.address,
            start.config["region"],
            self._noticed,
            take=self._lender.take,
            stable=start.config["stable"],
            neighbors=start.config["neighbors"],
            wanted_size=start.config["wanted_size"] or 0,
            keeps_copy=keeps_copy(credentials.name, start.config["handover_folder"]),
        )
        self._group.on_fingerprints = self._pass_fingerprints
        self._group.take_over(dials)

    async def run(self, trainer_pid: int, commands: io.BufferedReader) -> None:
        asyncio.get_running_loop().set_exception_handler(self._unhandled)
        jobs = self._group.run(), self._serve_others(), self._watch(trainer_pid)
        async with asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(job) for job in jobs]
            arguments = commands, asyncio.get_running_loop()
            shortage.start(threading.Thread(target=self._read, args=arguments, daemon=True))
            while message := await self._commands.get():
                if isinstance(message, Exception):
                    raise message
                self._obey(message)
                del message
            self._is_leaving, self._withheld = True, None
            port.announce_leaving(self._listener.port)
            idlers = self._copies(is_parting=False).idlers  # They turn away from a leaver.
            self._group.submit(events.Leave())
            with contextlib.suppress(TimeoutError):  # The node may be stuck.
                parting = None
                while parting != events.Left():
                    parting = await asyncio.wait_for(self._parting.get(), 2 * LEAVE_S)
                    with contextlib.suppress(ConnectionError):
                        copies = self._copies(is_parting=True)
                        self._trainer.send(msgspec.structs.replace(copies, idlers=idlers))
                await self._return_votes()
            # `wait_for` can swallow a cancellation, and a task that lives on would keep the port.
            asyncio.get_running_loop().call_later(_CANCEL_S, os._exit, 0)
            for task in running:
                task.cancel()

    async def _return_votes(self) -> None:
        """A run that every member has left before its first step can never take one."""
        votes, view = self._votes, self._group.view
        if votes and not (view and (view.members or view.step > votes.step)):
            from swarmfill.ops import looking

            await looking.return_votes(self._credentials, votes.run, votes.start, votes.holders)

    async def _serve_others(self) -> None:
        """Starts serving joiners and operators. Until then, they wait in the port's queue."""
        if not loading.is_loaded(loading.SERVICES):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._admitted.wait(), _JOIN_FIRST_S)
        await loading.load(loading.SERVICES)
        from swarmfill.worker.sidecar import services

        ends = self._listener, self._state_reader
        await services.run(
            self._start,
            self._credentials,
            self._group,
            *ends,
            lambda: (self._figures, self._trainers, self._is_leaving, self._has_trained),
            self._noticed,
            self._called,
            self._kept,
        )

    def _read(self, commands: io.BufferedReader, loop: asyncio.AbstractEventLoop) -> None:
        """On a thread, so that a large gradient is copied once, and not on the event loop."""
        failure = None
        try:
            while message := pipe.read(commands, _COMMANDS, self._borrower):
                loop.call_soon_threadsafe(self._commands.put_nowait, message)
                del message
        except Exception as error:
            failure = error
        loop.call_soon_threadsafe(self._commands.put_nowait, failure)

    def _unhandled(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """Logs an error of the event loop, or ends the sidecar if it is a `MemoryError`.

        That shortage has already been waited for in vain, and would recur with each new connection.
        """
        if isinstance(error := context.get("exception"), MemoryError):
            self._commands.put_nowait(error)
        else:
            log.error("%s", context["message"], exc_info=error)

    async def _watch(self, trainer_pid: int) -> None:
        """Watches for the trainer's death, since its forked children can hold the pipe open."""
        while os.getppid() == trainer_pid:
            await asyncio.sleep(0.1)
            if (admit := self._withheld) and not self._has_successor():
                self._withhold(None)
                self._group.submit(admit)
        self._commands.put_nowait(None)

    def _obey(
        self,
        message: events.Command
        | pipe.Called
        | pipe.Figures
        | pipe.Saved
        | pipe.Kept
        | pipe.Votes
        | pipe.Leaving
        | pipe.Trainers
        | pipe.Fingerprints
        | pipe.AskAddresses
        | pipe.WayBack
        | pipe.AskCopies,
    ) -> None:
        self._trains |= isinstance(message, events.Found) or message == events.Admit()
        if isinstance(message, events.Admit):
            self._hasten()
        match message:
            case pipe.Figures(values=values, meters=meters, join=join):
                saved = {"saved_at_s": self._figures.values.get("saved_at_s", 0.0)}
                self._figures = pipe.Figures(values | saved, meters, join or self._figures.join)
            case pipe.Called(log_levels=log_levels):
                pipe.set_log_levels(log_levels)
                self._called.set()
            case pipe.Saved(at_s=at_s):
                self._figures.values["saved_at_s"] = at_s
            case pipe.Kept():
                if not self._kept.done():
                    self._kept.set_result(message)
            case pipe.Votes():
                self._votes = message
            case pipe.Leaving(is_leaving=is_leaving):
                self._is_leaving = is_leaving
            case events.Admit() if self._has_successor():
                self._withhold(message)
            case pipe.Trainers():
                self._trainers = message
            case pipe.Fingerprints(step=step, digests=digests, peers=names):
                self._group.show(Fingerprints(step, digests), names)
            case pipe.AskAddresses(learners=learners):
                others = self._group.learners() if learners else ()
                self._trainer.send(pipe.Addresses((*self._group.addresses(own=True), *others)))
            case pipe.WayBack(member=member):
                self._trainer.send(pipe.WayBack(member, *self._group.way_back(member)))
            case pipe.AskCopies():
                self._trainer.send(self._copies(is_parting=False))
            case _:
                if isinstance(message, events.Admit | events.Follow | events.Stranded):
                    self._withhold(None)
                if isinstance(message, events.Follow):
                    self._group.in_order(lambda: self._trainer.send(pipe.Following()))
                self._group.submit(message)

    def _hasten(self) -> None:
        """Steps and admissions go first on a busy machine, where allowed.

        During its pull, a joiner must not hold up the members that share its machine.
        """
        was_hastened, self._is_hastened = self._is_hastened, True
        for thread in () if was_hastened else threading.enumerate():
            with contextlib.suppress(OSError):
                if thread.native_id:  # On Linux each thread has its own priority.
                    niceness = os.getpriority(os.PRIO_PROCESS, thread.native_id)
                    os.setpriority(os.PRIO_PROCESS, thread.native_id, niceness + _NICENESS)

    def _has_successor(self) -> bool:
        """A worker that is leaving does not take its place back from a namesake."""
        view = self._group.view if self._is_leaving else None
        holder = view.members.get(self._credentials.name) if view else None
        return bool(holder and holder.address != self._start.address)

    def _withhold(self, admit: events.Admit | None) -> None:
        """The trainer hears of it as of a stall, so that it stops waiting for steps, and saves."""
        is_news, self._withheld = bool(admit) != bool(self._withheld), admit
        if is_news and not self._stall.reason:
            self._noticed(self._stall)

    def _copies(self, is_parting: bool) -> pipe.Copies:
        """A leave that has not been decided shows that the others may be gone."""
        group = self._group.status()
        is_cut_off = group.stall_cause in _CUT_OFF or (is_parting and group.member)
        is_cut_off |= bool((view := self._group.view) and view.is_inherited)
        others = [
            each
            for each in group.members
            if each.name != group.name and each.proven_member and not (each.lagging or is_cut_off)
        ]
        trainers = sum(each.rank is not None for each in others)
        idlers = {x.name for x in group.members if x.rank is None or not x.proven_member}
        idlers = (idlers | {each.name for each in group.learners}) - {group.name}
        return pipe.Copies(group.step, len(others), trainers, is_parting, len(idlers))

    def _pass_fingerprints(self, name: str, theirs: Fingerprints) -> None:
        with contextlib.suppress(ConnectionError):
            self._trainer.send(pipe.Fingerprints(theirs.step, theirs.digests, (name,)))

    def _noticed(self, notice: events.Notice) -> None:
        if isinstance(notice, events.Stalled):
            self._stall = notice
            notice = _SUCCEEDED if self._withheld and not notice.reason else notice
        elif isinstance(notice, events.Lingering | events.Left):
            self._parting.put_nowait(notice)
        elif isinstance(notice, events.Standing) and notice.member:
            self._hasten()
            self._admitted.set()
            self._has_trained |= self._trains
        with contextlib.suppress(ConnectionError):  # The trainer has ended, which `run` hears.
            for frame in pipe.split(notice, self._lender):
                self._trainer.send(*frame)
