"""The vote that lets one worker found the run after a handover.

Each worker votes for one founder only, and writes that in its note first. Two founders can
therefore never both collect a majority. Workers repeat their votes while they wait for the run, so
those behind NAT vote too. See journal/handover.md.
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


class Election:
    """One worker's wait for the next run."""

    def __init__(
        self, folder: Path, note: Note, addresses: Sequence[str], credentials: Credentials
    ) -> None:
        self._folder, self.note = folder, note
        self._addresses, self._credentials = addresses, credentials
        self._voters: set[str] = set()
        self._won = asyncio.Event()

    @property
    def votes_missing(self) -> int:
        """For a founder."""
        note, name = self.note, self._credentials.name
        votes = len(self._voters) + (note.votes and note.voted_for in ("", name))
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
                    return False
            finally:
                looking.cancel()
                winning.cancel()
                await asyncio.gather(looking, winning, return_exceptions=True)
        return self._is_founder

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
                "one founds the next. If they, or another founder that they voted for, are gone "
                "for good, use `swarmfill take-over --force`"
            )
        return (
            f"{self.note.founder or 'the founder'} has no live run after the handover, or is of "
            "another release. If it is lost, name another founder with `swarmfill take-over`"
        )

    def _hear(self, candidate: wire.Candidate) -> bool:
        """Whether to vote for it. `take-over` may have changed the note on disk."""
        stored = read_note(self._folder) if self.note.pending else None
        if not stored or candidate.run != stored.run:
            return False
        note = stored
        if (candidate.term, candidate.name) > (note.term, note.founder):
            note = replace(note, founder=candidate.name, term=candidate.term, forced=False)
        if candidate == note.candidate and candidate.name != self._credentials.name:
            note = replace(note, voted_for=note.voted_for or candidate.name)
        if note != stored:
            write_note(self._folder, note)
        self.note = note
        return note.votes and note.trained and note.voted_for == candidate.name

    async def _serve(self, link: Link) -> None:
        async with asyncio.timeout(wire.PATIENCE_S):
            request, _ = await link.receive(wire.REQUESTS)
        if not isinstance(request, wire.AskEmpty):
            link.send(wire.Refused(f"{self._reason(stands=True)}."))
            return
        link.send(self.note.candidate)
        if request.backs == self.note.candidate and link.peer.name != self._credentials.name:
            self._voters.add(link.peer.name)
            if not self.votes_missing:
                self._won.set()
