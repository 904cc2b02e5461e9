"""After a handover, a trainer with an empty disk may found if most of the holders vote for it.

Only the holders that the run's last record names have a vote. Each stores its one vote first, and
gives it to one start of one process, so no restart can use it again. That alone makes it safe.
A start that fails before its run has begun returns the votes, as its last act.

The rest saves time. Holders nominate one trainer at a time, for as long as it keeps asking. Only
that one fetches the copy, and it asks for votes once its program has restored that and most of them
nominate it. So the votes seldom split, and none goes to a program that does not fit. See
journal/carried-runs.md.
"""

from __future__ import annotations

from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.checkpoint.file_format import BadCheckpoint
from swarmfill.descent import continuing
from swarmfill.errors import NoRunFound
from swarmfill.ops import looking, wire
from swarmfill.start.actions import Canvass, Load, Refuse, Right, Source
from swarmfill.start.facts import Facts
from swarmfill.start.notes import Note
from swarmfill.start.voting import YIELD_S

TRIES = 3
"""For each holder's copy, which may also be damaged on its way or on this machine."""
_PAUSE_S, _NOMINEES_PAUSE_S = 1.0, 0.1
RESTORE = (
    "restore a holder's copy on one trainer, and have it found. That copy is in the holder's "
    "handover_folder, and is its --checkpoint too"
)


class _Holder(NamedTuple):
    address: str
    said: wire.Candidate
    ballot: wire.Ballot


def heard_of(known: Note | None, answers: looking.Answers) -> Note | None:
    """The last handover that holders carry. Only a decided end gives such a note."""
    for answer in answers.values():
        note = answer.ballot.note if isinstance(answer, wire.Candidate) and answer.ballot else None
        if note and note.is_carried and (not known or known.is_followed_by(note)):
            known = note
        elif note and known and note.run == known.run:  # A vote adds its candidate's address.
            known = replace(known, addresses=(*dict.fromkeys(known.addresses + note.addresses),))
    return known


def has_nominee(answers: looking.Answers) -> bool:
    return any(isinstance(x, wire.Candidate) and x.ballot and x.nominee for x in answers.values())


def is_left_to_holders(facts: Facts) -> bool:
    """Whether a trainer that has a note but no copy should do as one with an empty disk does.

    The named founder gets the first turn. It may be lost, or out of the holders' reach.
    """
    voter, has_waited = facts.voter, facts.now_s - facts.since_s >= min(YIELD_S, facts.wait_s / 2)
    if not (voter and has_waited and facts.may_offer) or voter.has_copy or voter.note.force:
        return False
    note, heard = voter.note, _holders(facts, voter.note)
    ballots = [heard[name].ballot.note for name in note.electors if name in heard]
    free = sum(each.is_open and not each.voted_for for each in ballots)
    return note.is_carried and note.is_open and free >= note.quorum


def decide(facts: Facts, note: Note) -> Canvass | Load | Right | Refuse:
    loaded = facts.loaded if facts.loaded and facts.loaded.load.terms.run == note.run else None
    if loaded and loaded.error and not isinstance(loaded.error, BadCheckpoint | wire.NoAnswer):
        return Refuse(error=loaded.error)  # No other copy would fit its program either.
    if not facts.sight:
        return Canvass(pause_s=_PAUSE_S if loaded and loaded.error else 0.0)
    heard, own = _holders(facts, note), facts.candidacy
    holders = [heard[name] for name in note.electors if name in heard]
    free = [each for each in holders if each.ballot.note.voted_for in ("", own)]
    is_ready = bool(loaded and loaded.has_copy)
    copies = [
        x
        for x in heard.values()
        if x.said.copy_bytes and facts.failures.count(x.ballot.name) < TRIES
    ]
    if reason := _obstacle(facts, note, holders, free, is_ready or bool(copies)):
        return _wait(facts, reason)
    if is_ready and sum(each.ballot.note.voted_for == own for each in free) >= note.quorum:
        return Right(look=Canvass(is_last=True), descent=continuing(note.origin), terms=note)
    first, everybody = free[0], tuple(each.address for each in free)
    if first.said.nominee != own:
        reason = f"{_name(first.said.nominee)} is to found the next run from the holders' copy"
        unheard = f"{first.ballot.name} cannot dial this trainer. Start one that it can"
        return _wait(facts, reason if first.said.nominee else unheard, first.address)
    if sum(each.said.nominee == own for each in free) < note.quorum:
        return _wait(facts, "the holders have nominated different trainers", *everybody)
    if is_ready:
        return Canvass(offers_to=everybody, is_ready=True, pause_s=_NOMINEES_PAUSE_S)
    source = min(copies, key=lambda each: facts.failures.count(each.ballot.name))
    warning = (
        f"Going on from the handover at step {note.step}, with the copy of {source.ballot.name}."
    )
    # After a failure each copy is tried alone, since a mix does not show whose bytes were wrong.
    others = [] if facts.failures else [each for each in copies if each is not source]
    sizes = tuple((each.address, each.said.copy_bytes) for each in others)
    given = source.ballot.name, source.address, source.said.copy_bytes, sizes, everybody
    return Load(file=None, terms=note, source=Source(*given), warning=warning)


def _holders(facts: Facts, note: Note) -> dict[str, _Holder]:
    """By name. An address that several share may lead to another one each time."""
    return {
        said.ballot.name: _Holder(address, said, said.ballot)
        for address, said in sorted(facts.answers.items(), key=lambda x: x[0] in note.addresses)
        if isinstance(said, wire.Candidate) and said.ballot and said.ballot.note.run == note.run
    }


def _obstacle(
    facts: Facts, note: Note, holders: list[_Holder], free: list[_Holder], has_copy: bool
) -> str:
    notes = [each for each in looking.notes_in(facts.answers) if each.run == note.run]
    if any(not each.is_open for each in notes):
        return (
            "the run has gone on since the handover, and none of its members answers. If some "
            "live but have lost their majority, run `swarmfill recover`. If all have stopped, "
            "restore its last checkpoint"
        )
    if forced := next((each.founder for each in notes if each.force), ""):
        return f"`take-over --force` has named {forced}, which founds once it is started"
    if told := next((each.said.told for each in holders if each.said.told), ""):
        return f"{told} has been told to found, and is about to"
    if len(free) >= note.quorum:
        return "" if has_copy else "no holder that answers has a sound copy. Restore a checkpoint"
    heard = {each.ballot.name for each in holders}
    if len(free) + len(silent := [x for x in note.electors if x not in heard]) >= note.quorum:
        return (
            f"it needs {note.quorum - len(free)} more of the holders {', '.join(silent)}. Start "
            f"them. If they are gone for good, {RESTORE}"
        )
    chosen = sorted({_name(each.ballot.note.voted_for) for each in holders if each not in free})
    return (
        f"the holders have voted for {' and '.join(chosen)}, whose run has yet to answer. Only if "
        f"that is gone for good, and has trained nothing that you want, {RESTORE}"
    )


def _wait(facts: Facts, reason: str, *offers_to: str) -> Canvass | Refuse:
    """It waits for as long as a nominee is at work, since a large copy may take any time."""
    is_new = offers_to and not (
        isinstance(facts.doing, Canvass) and facts.doing.offers_to == offers_to
    )
    is_idle = not (is_new or (offers_to and has_nominee(facts.answers)))
    if is_idle and facts.now_s - max(facts.since_s, facts.nominated_at_s) >= facts.wait_s:
        return Refuse(error=NoRunFound(reason))
    warning = "" if is_new else f"Still waiting: {reason}."
    return Canvass(offers_to=offers_to, pause_s=0.0 if is_new else _PAUSE_S, warning=warning)


def _name(candidacy: str) -> str:
    return candidacy.partition("#")[0]
