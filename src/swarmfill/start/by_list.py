"""In a closed job, a machine may restore the run once all have answered twice that they hold none.

A machine that holds no state waits on its worker's own port, so its answer proves that no worker
runs there. The chosen one claims the run, and then asks again. If the same lives answer twice,
there was a moment at which nobody held a state. Of two that claim at once, at least one sees the
other's claim, or its silence. See journal/restarts.md.
"""

from __future__ import annotations

import xxhash

from swarmfill.ops import wire
from swarmfill.start import choosing
from swarmfill.start.actions import Claim, Wait
from swarmfill.start.facts import Facts

_ROUND_S, _ROUND_S_EACH = 0.5, 0.05
"""Everybody asks everybody, so a longer list is asked less often."""

FIRST = Wait(reads=None)
"""A join need not wait for the checkpoint's storage."""


def decide(facts: Facts, doing: Wait) -> Wait | choosing.Decision:
    """A decision means that this machine restores the run."""
    if doing.reads is None:
        return Wait()
    pause_s = _ROUND_S + _ROUND_S_EACH * len({*facts.neighbors})
    if isinstance(doing, Claim):
        first, now = doing.answers, facts.answers
        if all(_still_yields(facts.life, first[at], now.get(at)) for at in first):
            return doing.choice
        return _because(doing.choice.reason, pause_s, ())
    if facts.storage.trouble:
        return _because(facts.storage.trouble, pause_s, (*doing.reads,))
    choice = choosing.decide(facts.answers, own_answer(facts))
    if choice.chosen and choice.chosen.by.life == facts.life:
        return Claim(choice=choice, answers=facts.answers, reason=doing.reason)
    unread = tuple(each.state.where for each in choice.unread if each.by.life == facts.life)
    return _because(choice.reason, 0.0 if unread else pause_s, unread)


def goes_on_from_handover(facts: Facts) -> bool:
    """A trainer with a copy loads that while it waits. The others can vote from the list."""
    voter = facts.voter
    if not (voter and voter.has_copy and voter.note.pending) or facts.objection:
        return False
    note = voter.note
    if note.force:
        can_win = note.is_open or voter.is_forced(facts.wall_s)
        return voter.stands and can_win and not facts.storage.trouble
    has_founder = any(isinstance(x, wire.Candidate) and x.name for x in facts.answers.values())
    return has_founder or (note.trained and facts.call.can_found)


def own_answer(facts: Facts) -> wire.Empty:
    neighbors = xxhash.xxh3_64_hexdigest(" ".join(sorted({*facts.neighbors})).encode())
    states, claims = facts.storage.saved, isinstance(facts.doing, Claim)
    saved = next((each for each in states if each.role == "current"), None)
    others = tuple(each for each in states if each is not saved)
    own = facts.name, facts.life, neighbors, saved, facts.call.can_found, claims
    ballot = facts.voter.ballot if facts.voter else None
    return wire.Empty(*own, others, ballot, facts.objection, facts.entered)


def _because(reason: str, pause_s: float, reads: tuple[str, ...]) -> Wait:
    warning = f"This machine waits for a run: {reason}."
    return Wait(pause_s=pause_s, reason=reason, warning=warning, reads=reads)


def _still_yields(own_life: int, before: object, now: object) -> bool:
    if not (isinstance(before, wire.Empty) and isinstance(now, wire.Empty)):
        return False
    forces = [each.ballot and each.ballot.note.force for each in (before, now)]
    is_unchanged = now.life == before.life and forces[0] == forces[1]
    return is_unchanged and (now.life == own_life or not now.claims)
