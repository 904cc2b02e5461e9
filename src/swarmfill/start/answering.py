"""What a starting machine says on its worker's port, and what it promises by that."""

from __future__ import annotations

from swarmfill.ops import wire
from swarmfill.start import by_list
from swarmfill.start.actions import Vote, Wait
from swarmfill.start.facts import Facts
from swarmfill.start.voting import Voter


def listens(facts: Facts) -> bool:
    """A founder listens for votes. One with no copy may be the founder, and must pass that on."""
    if isinstance(facts.doing, Vote) and (voter := facts.voter):
        return facts.call.can_found and (voter.stands or not voter.has_copy)
    return isinstance(facts.doing, Wait)


def promised(facts: Facts, voter: Voter, request: wire.AskEmpty, asker: str) -> Voter:
    """Whoever yields to a claim must not go on to elect a founder as well."""
    is_listed = isinstance(facts.doing, Wait)
    if is_listed and facts.storage.trouble:
        return voter
    voter = voter.asked(request, asker, facts.now_s, facts.wall_s)
    return voter.having(voter.note.closed()) if is_listed and request.claims else voter


def answer(facts: Facts, request: wire.Request) -> wire.Message:
    """For facts that hold what was `promised`."""
    voter, trouble, reason = facts.voter, facts.storage.trouble, facts.doing and facts.doing.reason
    is_question = isinstance(request, wire.AskEmpty)
    if isinstance(facts.doing, Vote) and voter:
        return voter.candidate if is_question else wire.Refused(f"{reason}.")
    if trouble or not is_question:
        reason = trouble or reason or "it has just started"
        return wire.Refused(f"it holds no state, and waits: {reason}.")
    if voter and (force := voter.note.force):
        if voter.has_copy and force.descent not in {each.descent for each in facts.storage.saved}:
            return wire.Refused("it has yet to take in `take-over --force`.")
        if voter.stands and voter.is_forced(facts.wall_s) and not facts.objection:
            return wire.Refused("it is about to found.")  # No claim would stop it.
    return by_list.own_answer(facts)
