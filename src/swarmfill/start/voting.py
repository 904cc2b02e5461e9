"""One worker's part in the vote that lets one worker found the run after a handover.

Each worker votes for one founder only, and writes that in its note first. Two founders can
therefore never both collect a majority. Workers repeat their votes while they wait for the run, so
those behind NAT vote too. See journal/handover.md.

Each event gives a new voter, whose note must be stored before anybody hears of it.
"""

from __future__ import annotations

import dataclasses
import math
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from swarmfill.descent import are_related, is_later, line_of
from swarmfill.net.link import Service
from swarmfill.ops import wire
from swarmfill.start.notes import Note

YIELD_S = 15.0
"""A nominee, or a machine that a person has told to found, repeats that well within this time."""


@dataclasses.dataclass(frozen=True)
class Voter:
    name: str
    note: Note
    has_copy: bool
    accepts: bool
    """A `take-over` counts from the worker's next start, since the operator restarts it."""
    backers: frozenset[str] = frozenset()
    cast: Mapping[str, str] = dataclasses.field(default_factory=dict)
    """Whom each of the others has voted for."""
    askers: frozenset[str] = frozenset()
    """Those that vote do not listen, so they are known only by name."""
    told: str = ""
    told_at_s: float = -math.inf
    """Who last said that a person has told it to found, and when."""
    nominee: str = ""
    nominated_at_s: float = -math.inf
    """Whose offer a holder has taken, and when that was last repeated."""

    @classmethod
    def starting(cls, name: str, note: Note, has_copy: bool) -> Voter:
        return cls(name, note, has_copy, note.founder == name)

    def having(self, note: Note) -> Voter:
        return dataclasses.replace(self, note=note)

    @property
    def ballot(self) -> wire.Ballot:
        return wire.Ballot(self.name, self.note, self.has_copy)

    @property
    def stands(self) -> bool:
        is_named = self.accepts and self.note.founder == self.name
        return is_named and self.has_copy and self.note.pending

    @property
    def candidate(self) -> wire.Candidate:
        name, term = (self.name, self.note.term) if self.stands else ("", 0)
        return wire.Candidate(self.note.run, name, term, self.ballot)

    @property
    def votes_missing(self) -> int:
        note = self.note
        backers = self.backers.intersection(note.electors or self.backers)
        votes = len(backers) + (note.votes and note.voted_for in ("", self.name))
        return max(note.quorum - votes * note.is_open, 0)

    def is_forced(self, wall_s: float) -> bool:
        return bool(self.note.force and self.note.force.is_fresh(wall_s))

    def has_won(self, wall_s: float) -> bool:
        return self.stands and (self.is_forced(wall_s) or not self.votes_missing)

    def backs(self, candidate: wire.Candidate) -> bool:
        note = self.note
        can_vote = candidate.run == note.run and note.is_open and note.votes
        return (
            can_vote
            and (note.trained or note.is_carried)
            and note.voted_for == candidate.name != ""
        )

    def nominee_at(self, now_s: float) -> str:
        return self.nominee if now_s < self.nominated_at_s + YIELD_S else ""

    def would_take(self, offer: wire.Offer, asker: str, now_s: float) -> bool:
        note = self.note
        is_due = note.is_carried and note.votes and note.is_open and offer.run == note.run
        is_free = self.nominee_at(now_s) in ("", offer.candidacy(asker))
        can_join = offer.speaks == Service.GROUP
        return is_due and is_free and can_join and now_s >= self.told_at_s + YIELD_S

    def answered(self, answer: wire.Empty | wire.Candidate, wall_s: float) -> Voter:
        if isinstance(answer, wire.Empty):
            return self._hearing(answer.ballot, False, wall_s) if answer.ballot else self
        if answer.run != self.note.run:
            return self
        if answer.ballot:
            return self._hearing(answer.ballot, bool(answer.name), wall_s)
        if self.note.is_provisional:
            return self
        named = self.note.naming(answer.name, answer.term)  # An older founder sends no ballot.
        return self._hearing(wire.Ballot(answer.name, named, True), True, wall_s)

    def asked(self, request: wire.AskEmpty, asker: str, now_s: float, wall_s: float) -> Voter:
        voter, ballot, backs = self, request.ballot, request.backs
        if ballot:
            voter = dataclasses.replace(voter, askers=voter.askers | {asker})
        if ballot and ballot.name == asker:
            voter = voter._hearing(ballot, False, wall_s)
        if backs and (backs.run, backs.name) == (self.note.run, self.name) and asker != self.name:
            voter = dataclasses.replace(voter, backers=voter.backers | {asker})
        if request.offers:
            voter = voter._offered(request.offers, asker, now_s)
        return dataclasses.replace(voter, told=asker, told_at_s=now_s) if request.founds else voter

    def weighing(self, states: Iterable[wire.Saved], copied_at_s: float, wall_s: float) -> Voter:
        """Ends the vote if the run has gone on and saved, and a force if that came after it."""
        if not (later := self._later(states, copied_at_s)):
            return self
        note = self.note.closed()
        if not (force := note.force):
            return self.having(note)
        undone = force.descent.given_up if force.undoes else ()
        unknown = (x for x in later if not force.covers(x) and line_of(x) not in undone)
        if any(each.time_ms > force.at_ms for each in unknown):
            return self.having(note.unforced())
        seen_ms = max((each.time_ms for each in later if force.covers(each)), default=0)
        if seen_ms > force.descent.seen_ms and force.is_fresh(wall_s):
            force = replace(force, descent=replace(force.descent, seen_ms=seen_ms))
        return self.having(replace(note, force=force))

    def objection(self, states: Iterable[wire.Saved], copied_at_s: float, folder: str) -> str:
        if force := self.note.force:
            for unknown in (x for x in self._later(states, copied_at_s) if not force.covers(x)):
                return (
                    f"`take-over --force` on {self.name} would go back to step {self.note.step}, "
                    f"but it did not know of the run that has saved step {unknown.step}. To give "
                    f"that up, run the command again now. To keep it, move {folder} away"
                )
        return ""

    def _offered(self, offer: wire.Offer, asker: str, now_s: float) -> Voter:
        note, candidacy = self.note, offer.candidacy(asker)
        if offer.withdraws and offer.run == note.run:
            nominee = "" if self.nominee == candidacy else self.nominee
            return dataclasses.replace(self, note=note.without_vote_for(candidacy), nominee=nominee)
        if not self.would_take(offer, asker, now_s):
            return self
        if offer.is_ready and not note.voted_for:
            addresses = tuple(dict.fromkeys((*note.addresses, offer.address)))
            note = replace(note, voted_for=candidacy, addresses=addresses)
        return dataclasses.replace(self, note=note, nominee=candidacy, nominated_at_s=now_s)

    def _later(self, states: Iterable[wire.Saved], copied_at_s: float) -> list[wire.Saved]:
        note = self.note
        own = wire.Saved(note.origin.run, note.step, int(copied_at_s * 1000), note.descent)
        others = (x for x in states if x.run != own.run and are_related(x.run, own.run))
        return [each for each in others if is_later(each, own)]

    def _hearing(self, ballot: wire.Ballot, stands: bool, wall_s: float) -> Voter:
        note, theirs = self.note, ballot.note
        is_undone = note.force and self.is_forced(wall_s) and note.force.covers(theirs.origin)
        if note.is_followed_by(theirs) and (theirs.is_open or not is_undone):
            return self.having(note.spent())
        if theirs.run != note.run or ballot.name == self.name or theirs.is_provisional:
            return self
        cast = {ballot.name: theirs.voted_for} if theirs.votes and theirs.voted_for else {}
        return dataclasses.replace(self, cast={**self.cast, **cast})._after(ballot, stands, wall_s)

    def _after(self, ballot: wire.Ballot, stands: bool, wall_s: float) -> Voter:
        note, theirs = self.note, ballot.note
        if note.is_provisional and note.is_open:
            note = replace(theirs.unforced(), file="", voted_for="", latest=None, founds=True)
            votes = self.name in theirs.electors
            trained = (votes and not note.is_carried) or theirs.founder == self.name
            note = replace(note, trained=trained, votes=votes)
        if not (note.is_open and theirs.is_open):
            return self.having(note.closed())
        named = theirs.term, theirs.founder
        if (stands or theirs.founder != ballot.name) and named > (note.term, note.founder):
            note = note.naming(theirs.founder, theirs.term)
        if stands and named == (note.term, note.founder):
            note = replace(note, voted_for=note.voted_for or ballot.name)
        if note.founder != self.name or (note.force and note.force.is_fresh(wall_s)):
            return self.having(note)
        accepts = self.accepts or self.note.founder != self.name
        voter = dataclasses.replace(self, note=note, accepts=accepts)
        return voter if self.has_copy and voter._can_win(self.name) else voter._resigned(ballot)

    def _resigned(self, other: wire.Ballot) -> Voter:
        """A founder that has no copy, or cannot get the votes, passes its role on."""
        note = self.note
        voted_for = {note.voted_for, *self.cast.values()}
        if not any(map(self._can_win, voted_for)):
            return self.having(note.closed())
        is_heir = (
            other.note.trained if note.heirs is None else other.name in {*note.heirs, *voted_for}
        )
        can_found = is_heir and other.has_copy and self._can_win(other.name)
        return self.having(note.naming(other.name, note.term + 1)) if can_found else self

    def _can_win(self, name: str) -> bool:
        note = self.note
        cast = [*self.cast.values(), note.voted_for if note.votes else ""]
        return sum(each not in ("", name) for each in cast) < note.quorum
