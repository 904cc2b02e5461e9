"""Judges what became of the gradients that the lab spoiled, and of the members that fell out."""

from __future__ import annotations

from collections.abc import Iterator

from swarmfill.lab.checker.conditions import (
    STUCK_S,
    UNSTAGED,
    Conditions,
    doubt,
    no_sound_majority,
)
from swarmfill.lab.checker.findings import Finding, Promise, Unjudged, Violation
from swarmfill.lab.history import Committed, History, Offered
from swarmfill.lab.run import Run

WAITING_STEPS = 10
"""A member was left behind if the group made this many steps without it."""

_FLAWS = {"nan": "that is not finite", "length": "of the wrong length"}


def unusable_gradients(run: Run) -> Iterator[Violation]:
    """No gradient counts that is not finite, or has another length than the run's."""
    for history in run.histories:
        for offer in history.all(Offered):
            if offer.flaw in _FLAWS and _was_used(run, history, offer):
                message = f"a gradient {_FLAWS[offer.flaw]} was used"
                yield Violation(Promise.ONE_HISTORY, history.host, offer.step + 1, message)


def gradients_of_wrong_states(run: Run) -> Iterator[Finding]:
    """No gradient from a wrong state counts."""
    for history in run.histories:
        for used in _used_by_spell(run, history):
            start_s, end_s = used[0].at_s, used[-1].at_s
            if not run.stage:
                reason = UNSTAGED
            elif history.workload.streaming and not history.defect:
                message = "an offer from a part with a flipped bit was used"
                yield Violation(Promise.ONE_HISTORY, history.host, used[0].step + 1, message)
                continue
            elif no_sound_majority(run, end_s):
                reason = "the lab had corrupted half of the members"
            elif not Conditions(run, run.stage).calm(start_s, end_s):
                reason = "another fault may have put off the audit"
            else:
                message = f"{len(used)} gradients from its wrong state were used"
                yield Violation(Promise.ONE_HISTORY, history.host, used[0].step + 1, message)
                continue
            measure = "gradients used from a wrong state"
            yield Unjudged(Promise.ONE_HISTORY, reason, measure, len(used), history.host)


def comebacks(run: Run) -> Iterator[Finding]:
    """A group that still trains takes back a member that has fallen out."""
    since_s = run.end_s - STUCK_S
    steps = sum(since_s < appliers[0][1].at_s <= run.end_s for appliers in run.applied.values())
    for history in run.members_at(run.end_s):
        offers = [each for each in history.all(Offered) if each.at_s <= run.end_s]
        if history.defect or not offers or (waited_s := run.end_s - offers[-1].at_s) < STUCK_S:
            continue
        conditions = Conditions(run, run.stage) if run.stage else None
        if steps < WAITING_STEPS:
            reason = "the group had all but stopped"
        elif conditions and conditions.can_repair(history.host, since_s, run.end_s):
            message = f"it has been out for {waited_s:.0f} s, while the group trained on"
            yield Violation(Promise.REASSIGNED, history.host, offers[-1].step, message)
            continue
        else:
            reason = doubt(run) or "a fault or its links may have kept it out"
        measure = "ms in a commit that never returned"
        yield Unjudged(Promise.REASSIGNED, reason, measure, round(1000 * waited_s), history.host)


def _was_used(run: Run, history: History, offer: Offered) -> bool:
    """Not if its host offered again for that step, since then the later one may be what counted."""
    step = offer.step + 1
    latest = max(x.at_s for each, x in run.offered[step] if each.host == history.host)
    listed = any(history.host in x.contributors for _, x in run.applied.get(step, ())[:1])
    return listed and offer.at_s == latest


def _used_by_spell(run: Run, history: History) -> Iterator[list[Offered]]:
    """The gradients that counted, for each stretch between two loads of the state."""
    used: list[Offered] = []
    for record in history.records:
        if isinstance(record, Offered) and record.flaw == "state":
            used += [record] * _was_used(run, history, record)
        elif used and isinstance(record, Committed) and record.reloaded:
            yield used
            used = []
    if used:
        yield used
