"""The vote that lets one worker found the run after a handover.

Each worker's note is its promise: it names one founder, and gives way only to a later term. Workers
repeat that promise to the founder while they wait for its run, so those behind NAT vote too. A
founder that was replaced can therefore never collect a majority. See journal/handover.md.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from swarmfill.errors import NoRunFound
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import Link, Service
from swarmfill.net.listener import Listener
from swarmfill.ops import wire
from swarmfill.ops.handover import Note, read_note, successors, write_note

log = logging.getLogger(__name__)

_LOOK_S, _SAY_S = 0.2, 30.0
_PROMISE_S = 15.0
"""A worker that has not repeated its promise for so long may have made another."""


class Election:
    """One worker's wait for the next run."""

    def __init__(
        self, folder: Path, note: Note, addresses: Sequence[str], credentials: Credentials
    ) -> None:
        self._folder, self.note = folder, note
        self._addresses, self._credentials = addresses, credentials
        self._promised_at: dict[str, float] = {}
        self._won = asyncio.Event()

    @property
    def votes_missing(self) -> int:
        """For a founder."""
        note, now = self.note, time.monotonic()
        votes = note.votes + sum(now - at < _PROMISE_S for at in self._promised_at.values())
        return 0 if note.forced else max((note.size + 1) // 2 - votes, 0)

    async def await_run(self, wait_s: float) -> list[str]:
        """Members of the next run. Those of the old one may still answer, and are left out."""
        return await self._look(wait_s, stands=False)

    async def stand(self, listener: Listener, wait_s: float) -> bool:
        """True once this worker may found. False if another has replaced it."""
        listener.handle(Service.STATUS, self._serve)
        with contextlib.closing(listener):
            listener.start()
            looking = asyncio.create_task(self._look(wait_s, stands=True))
            winning = asyncio.create_task(self._won.wait())
            try:
                await asyncio.wait((looking, winning), return_when=asyncio.FIRST_COMPLETED)
                if looking.done():
                    looking.result()
                return self._is_founder and not looking.done()
            finally:
                looking.cancel()
                winning.cancel()
                await asyncio.gather(looking, winning, return_exceptions=True)

    @property
    def _is_founder(self) -> bool:
        return self.note.founder == self._credentials.name

    async def _look(self, wait_s: float, stands: bool) -> list[str]:
        began = said_at = time.monotonic()
        while True:
            members = await successors(
                self._addresses, self._credentials, self.note, not stands, self._hear
            )
            if members or (stands and not self._is_founder):
                return members
            if (now := time.monotonic()) - began >= wait_s:
                raise NoRunFound(self._reason(stands))
            if now - said_at > _SAY_S:
                said_at = now
                log.warning("Still waiting: %s.", self._reason(stands))
            await asyncio.sleep(_LOOK_S)

    def _reason(self, stands: bool) -> str:
        if stands:
            return (
                f"{self.votes_missing} more of the old run's workers must come back before this "
                "one founds the next. If they are gone for good, use `swarmfill take-over --force`"
            )
        return (
            f"{self.note.founder or 'the founder'} has no live run after the handover, or is of "
            "another release. If it is lost, name another founder with `swarmfill take-over`"
        )

    def _hear(self, candidate: wire.Candidate) -> None:
        """A promise is on disk before it is sent. `take-over` may have changed the note there."""
        if not (self.note.pending and (note := read_note(self._folder))):
            return
        if (candidate.term, candidate.name) > (note.term, note.founder):
            note = replace(note, founder=candidate.name, term=candidate.term, forced=False)
            write_note(self._folder, note)
        self.note = note

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        if not isinstance(request, wire.AskEmpty):
            link.send(wire.Refused(f"{self._reason(stands=True)}."))
            return
        link.send(self.note.candidate)
        if request.backs == self.note.candidate and link.peer.name != self._credentials.name:
            self._promised_at[link.peer.name] = time.monotonic()
            if not self.votes_missing:
                self._won.set()
