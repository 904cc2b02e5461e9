"""What a starting machine says on its worker's port, and what it promises by that."""

from __future__ import annotations

from pathlib import Path

from msgspec.structs import replace

from swarmfill.ops import wire
from swarmfill.start import by_list
from swarmfill.start.actions import Canvass, Listen, Vote, Wait
from swarmfill.start.facts import Facts
from swarmfill.start.voting import YIELD_S, Voter
from swarmfill.transfer.wire import AWAITS_FOUNDER


def listens(facts: Facts) -> bool:
    """A founder listens for votes. One with no copy may be the founder, and must pass that on.

    A holder listens for the members' calls, and for trainers that have no note.
    """
    if isinstance(facts.doing, Vote) and (voter := facts.voter):
        may_be_founder = facts.call.can_found and (voter.stands or not voter.has_copy)
        return facts.call.listens or voter.note.carries or may_be_founder
    return isinstance(facts.doing, Wait | Canvass | Listen)


def refusal_of_pulls(facts: Facts) -> str:
    """Or a joiner or an operator could only tell that this port hangs up."""
    if isinstance(facts.doing, Vote) and facts.note and facts.note.carries:
        return AWAITS_FOUNDER
    return "it waits for a run itself" if facts.call.listens else ""


def promised(facts: Facts, voter: Voter, request: wire.AskEmpty, asker: str) -> Voter:
    """Whoever yields to a claim must not go on to elect a founder as well."""
    is_listed = isinstance(facts.doing, Wait)
    if isinstance(facts.doing, Canvass | Listen) or (is_listed and facts.storage.trouble):
        return voter
    voter = voter.weighing(request.knows, facts.copied_at_s, facts.wall_s)
    voter = voter.asked(request, asker, facts.now_s, facts.wall_s)
    return voter.having(voter.note.closed()) if is_listed and request.claims else voter


def answer(facts: Facts, request: wire.Request) -> wire.Message:
    """For facts that hold what was `promised`."""
    voter, trouble, reason = facts.voter, facts.storage.trouble, facts.doing and facts.doing.reason
    is_question = isinstance(request, wire.AskEmpty)
    if isinstance(facts.doing, Canvass):
        own = wire.Candidate("", "", 0, nominee=facts.candidacy)
        return own if is_question else wire.Refused("it waits for the run after a handover.")
    if isinstance(facts.doing, Listen):
        own = wire.Candidate("", "", 0)
        return own if is_question else wire.Refused("it holds no state, and waits for a run.")
    if isinstance(facts.doing, Vote) and voter:
        return _in_vote(facts, voter) if is_question else wire.Refused(f"{reason}.")
    if trouble or not is_question:
        reason = trouble or reason or "it has just started"
        return wire.Refused(f"it holds no state, and waits: {reason}.")
    if voter and (force := voter.note.force):
        if voter.has_copy and force.descent not in {each.descent for each in facts.storage.saved}:
            return wire.Refused("it has yet to take in `take-over --force`.")
        if voter.stands and voter.is_forced(facts.wall_s) and not facts.objection:
            return wire.Refused("it is about to found.")  # No claim would stop it.
    return by_list.own_answer(facts)


def must_knock(facts: Facts, offer: wire.Offer, asker: str) -> bool:
    """Nobody could join a founder that cannot be dialled, so a new nominee must answer first."""
    voter = facts.voter
    is_new = (
        voter and not offer.withdraws and voter.nominee_at(facts.now_s) != offer.candidacy(asker)
    )
    return bool(voter and is_new and voter.would_take(offer, asker, facts.now_s))


def file_to_give(facts: Facts, request: wire.AskCopy) -> Path | None:
    if request.where:
        listed = (x for x in facts.storage.saved if x.size_bytes and x.run.hex() == request.run)
        return Path(request.where) if request.where in {each.where for each in listed} else None
    note = facts.note
    return (
        Path(facts.folder, note.file) if note and note.carries and note.run == request.run else None
    )


def _in_vote(facts: Facts, voter: Voter) -> wire.Candidate:
    if not voter.note.carries:
        return voter.candidate
    told = voter.told if facts.now_s < voter.told_at_s + YIELD_S else ""
    nominee = voter.nominee_at(facts.now_s)
    return replace(voter.candidate, nominee=nominee, copy_bytes=facts.copy_bytes, told=told)
