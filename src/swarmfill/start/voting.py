"""One worker's part in the vote that lets one of them found the run after a handover.

Each worker votes for one founder only, and writes that in its note first. Two founders can
therefore never both collect a majority. Workers repeat their votes while they wait for the run, so
those behind NAT vote too. See journal/handover.md.
"""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from msgspec.structs import replace

from swarmfill.descent import are_related, is_later, line_of
from swarmfill.errors import NoRunFound
from swarmfill.net.credentials import Credentials
from swarmfill.ops import looking, wire
from swarmfill.start import notes
from swarmfill.start.notes import Note

log = logging.getLogger(__name__)


class Voter:
    def __init__(self, folder: Path, note: Note, credentials: Credentials, has_copy: bool) -> None:
        self.folder, self.note, self.credentials = folder, note, credentials
        self.name, self.has_copy = credentials.name, has_copy
        self._accepts = note.founder == self.name
        """A `take-over` counts from the worker's next start, since the operator restarts it."""
        self._backers: set[str] = set()
        self._cast: dict[str, str] = {}
        """Whom each of the others has voted for."""

    @property
    def ballot(self) -> wire.Ballot:
        return wire.Ballot(self.name, self.note, self.has_copy)

    @property
    def stands(self) -> bool:
        is_named = self._accepts and self.note.founder == self.name
        return is_named and self.has_copy and self.note.pending

    @property
    def candidate(self) -> wire.Candidate:
        name, term = (self.name, self.note.term) if self.stands else ("", 0)
        return wire.Candidate(self.note.run, name, term, self.ballot)

    def votes_missing(self, note: Note) -> int:
        backers = self._backers.intersection(note.electors or self._backers)
        votes = len(backers) + (note.votes and note.voted_for in ("", self.name))
        return max((note.size + 1) // 2 - votes * note.is_open, 0)

    def has_won(self, note: Note, now_s: float) -> bool:
        is_forced = bool(note.force and note.force.is_fresh(now_s))
        is_named = self.stands and note.founder == self.name
        return is_named and (is_forced or not self.votes_missing(note))

    def change(self, change: Callable[[Note], Note]) -> None:
        """Others change the note too, so each decision is made on the stored one."""
        try:
            note = notes.read(self.folder)
            if not note or note.run != self.note.run or change(note) != note:
                note = notes.update(self.folder, self.note.run, change)
        except OSError as error:
            raise NoRunFound(f"its vote cannot be stored in {self.folder}: {error}") from None
        if not note:
            raise NoRunFound(f"its note in {self.folder} has been removed. Start it again")
        self.note = note

    async def ask(
        self, address: str, claims: bool = False, patience_s: float | None = None
    ) -> looking.Answer:
        """Also votes, if a founder answers that has this worker's vote."""
        question = wire.AskEmpty(ballot=self.ballot, claims=claims)
        answer = await looking.ask(address, self.credentials, question, patience_s)
        if isinstance(answer, wire.Empty) and answer.ballot:
            self.hear(answer.ballot)
        if isinstance(answer, wire.Candidate) and self.backs(answer):
            vote = wire.AskEmpty(replace(answer, ballot=None), self.ballot)
            await looking.ask(address, self.credentials, vote)
        return answer

    def backs(self, candidate: wire.Candidate) -> bool:
        if candidate.run != self.note.run:
            return False
        if ballot := candidate.ballot:
            self.hear(ballot, stands=bool(candidate.name))
        elif not self.note.is_provisional:  # A founder of 22d16f27, as after an undo.
            named = self.note.naming(candidate.name, candidate.term)
            self.hear(wire.Ballot(candidate.name, named, True), stands=True)
        note = self.note
        return (
            note.is_open and note.votes and note.trained and note.voted_for == candidate.name != ""
        )

    def take(self, request: wire.AskEmpty, asker: str) -> None:
        if request.ballot and request.ballot.name == asker:
            self.hear(request.ballot)
        backs = request.backs
        if backs and (backs.run, backs.name) == (self.note.run, self.name) and asker != self.name:
            self._backers.add(asker)

    def hear(self, ballot: wire.Ballot, stands: bool = False) -> None:
        theirs = ballot.note
        force = self.note.force
        is_undone = force and force.is_fresh(time.time()) and force.covers(theirs.origin)
        if self.note.is_followed_by(theirs) and (theirs.is_open or not is_undone):
            self.change(Note.spent)
        if theirs.run == self.note.run and ballot.name != self.name and not theirs.is_provisional:
            if theirs.votes and theirs.voted_for:
                self._cast[ballot.name] = theirs.voted_for
            self.change(lambda note: self._after(note, ballot, stands))

    def _after(self, note: Note, ballot: wire.Ballot, stands: bool) -> Note:
        theirs, had_role = ballot.note, note.founder == self.name
        if note.is_provisional and note.is_open:
            note = replace(theirs.unforced(), file="", voted_for="", latest=None, founds=True)
            votes = self.name in theirs.electors
            note = replace(note, trained=votes or theirs.founder == self.name, votes=votes)
        if not (note.is_open and theirs.is_open):
            return note.closed()
        named = theirs.term, theirs.founder
        if (stands or theirs.founder != ballot.name) and named > (note.term, note.founder):
            note = note.naming(theirs.founder, theirs.term)
        if stands and named == (note.term, note.founder):
            note = replace(note, voted_for=note.voted_for or ballot.name)
        if note.founder != self.name or (note.force and note.force.is_fresh(time.time())):
            return note
        self._accepts |= not had_role
        return (
            note
            if self.has_copy and self._can_win(note, self.name)
            else self._resigned(note, ballot)
        )

    def _resigned(self, note: Note, other: wire.Ballot) -> Note:
        """A founder that has no copy, or cannot get the votes, passes its role on."""
        voted_for = {note.voted_for, *self._cast.values()}
        if not any(self._can_win(note, name) for name in voted_for):
            return note.closed()
        is_heir = (
            other.note.trained if note.heirs is None else other.name in {*note.heirs, *voted_for}
        )
        can_found = is_heir and other.has_copy and self._can_win(note, other.name)
        return note.naming(other.name, note.term + 1) if can_found else note

    def _can_win(self, note: Note, name: str) -> bool:
        cast = [*self._cast.values(), note.voted_for if note.votes else ""]
        return sum(each not in ("", name) for each in cast) < (note.size + 1) // 2

    def weigh(self, states: Iterable[wire.Saved]) -> str:
        """Ends the note if the run has gone on and saved. Returns what a person must choose."""
        self.change(lambda note: note)
        note, origin = self.note, self.note.origin
        own = wire.Saved(origin.run, note.step, int(written_at_s(self.folder, note) * 1000))
        own = replace(own, descent=note.descent)
        others = (x for x in states if x.run != own.run and are_related(x.run, own.run))
        if not (later := [each for each in others if is_later(each, own)]):
            return ""
        self.change(Note.closed)
        if not (force := self.note.force):
            return ""
        unknown = [each for each in later if not force.covers(each)]
        seen_ms = max((each.time_ms for each in later if force.covers(each)), default=0)
        if seen_ms > force.descent.seen_ms and force.is_fresh(time.time()):
            knowing = replace(force, descent=replace(force.descent, seen_ms=seen_ms))
            self.change(lambda note: replace(note, force=knowing) if note.force == force else note)
            force = knowing
        undone = force.descent.given_up if force.undoes else ()
        if any(x.time_ms > force.at_ms and line_of(x) not in undone for x in unknown):
            log.warning("The run has gone on since `take-over --force`, which has thereby lapsed.")
            self.change(lambda note: note.unforced() if note.force == force else note)
        elif unknown:
            return (
                f"`take-over --force` on {self.name} would go back to step {note.step}, but it did "
                f"not know of the run that has saved step {unknown[0].step}. To give that up, run "
                f"the command again now. To keep it, move {self.folder} away"
            )
        return ""


def written_at_s(folder: Path, note: Note) -> float:
    """When this worker saved its copy, or else when its folder last changed."""
    with contextlib.suppress(OSError):
        return (folder / note.file).stat().st_mtime
    return folder.stat().st_mtime
