"""After a handover, a worker may found if a majority of the old run's electors has voted for it.

Those are its trainers, or else its holders, who may also vote for a trainer of `by_holders.py`.

It is safe because no worker votes twice, which `voting.py` sees to. See journal/handover.md.
"""

from __future__ import annotations

from swarmfill.descent import are_related, continuing, gives_up, line_of, succeeds
from swarmfill.errors import NoRunFound
from swarmfill.group.node.status import GroupStatus
from swarmfill.group.paxos.recovery import STOPPED_FOR_GOOD
from swarmfill.ops import looking, wire
from swarmfill.start import by_holders
from swarmfill.start.actions import Refuse, Right, Vote
from swarmfill.start.facts import Facts
from swarmfill.start.notes import Note
from swarmfill.start.voting import YIELD_S, Voter

_PAUSE_S, _QUIET_S = 0.2, 30.0


def continues(group: GroupStatus, note: Note) -> bool:
    """Whether that run has gone on from the handover, or knowingly taken its place."""
    if group.run == note.run or not are_related(group.origin.run, note.origin.run):
        return False
    is_later = group.first_step >= note.step and not gives_up(note.origin, group.origin)
    return is_later or gives_up(group.origin, note.mark)


def rules_out_founding(group: GroupStatus, note: Note) -> bool:
    is_related = group.run != note.run and are_related(group.origin.run, note.origin.run)
    return continues(group, note) or (is_related and looking.can_be_joined(group))


def is_overtaken(facts: Facts, note: Note) -> bool:
    """A later run exists, while this handover's holders would still elect any new trainer.

    A person who has gone back with an empty disk knew of no handover, but has given up its line.
    The run that they have elected does not count before its first step, since it may yet return
    their votes.
    """
    if not (note.is_carried and note.is_open):
        return False
    groups, line = looking.groups_in(facts.answers).values(), line_of(note.origin)
    runs = (x.origin for x in groups if x.step > note.step or line_of(x.origin) != line)
    related = (each for each in runs if are_related(each.run, note.origin.run))
    return any(succeeds(each, note.origin) for each in related)


def wants(facts: Facts, voter: Voter, group: GroupStatus) -> bool:
    note = voter.note
    if not (group.member and looking.can_be_joined(group)):
        return False
    if group.run == note.run:  # A drain can end only while somebody trains.
        has_trainer = any(each.rank is not None for each in group.members)
        return note.is_provisional and not (group.handover and has_trainer)
    if _is_undone(facts, note, group):
        return False
    return continues(group, note) or note.is_provisional or not note.pending


def is_still_ending(facts: Facts) -> bool:
    return any(each.stall_cause not in STOPPED_FOR_GOOD for each in _left_run(facts).values())


def first(facts: Facts, voter: Voter, warning: str = "") -> Vote:
    return Vote(is_last=voter.has_won(facts.wall_s), reason=_reason(voter), warning=warning)


def decide(facts: Facts, voter: Voter) -> Vote | Right | Refuse:
    """The time that this worker leaves to a person's choice does not count toward its wait."""
    note, has_won = voter.note, voter.has_won(facts.wall_s)
    # A job's machines start together, and a late one may bring a person's choice.
    early_until = facts.since_s + note.wait_s * facts.call.is_closed
    yields_until = voter.told_at_s + YIELD_S
    obstacle = facts.objection or _rival(facts, voter)
    if facts.now_s < yields_until:
        obstacle = f"{voter.told} has been told to found, and is about to"
    if has_won and not obstacle and not (facts.now_s < early_until and _lacks_some(facts, voter)):
        if facts.doing and facts.doing.is_last and _is_force_outlived(facts, note):
            return Vote(note=note.spent(), reason=_reason(voter))
        descent = note.force.descent if note.force else continuing(note.origin)
        return Right(look=first(facts, voter), descent=descent, terms=note, is_voted=True)
    obstacle = obstacle or _drain(facts)
    reason = obstacle or _refusal(facts.answers) + _reason(voter)
    is_news = obstacle or facts.now_s - max(facts.since_s, facts.ending_at_s) > _QUIET_S
    warning = f"Still waiting: {reason}." if is_news else ""
    is_needed = note.carries and note.is_open and facts.copy_bytes  # Spot machines may take hours.
    waits_from_s = max(early_until, yields_until, voter.nominated_at_s, facts.ending_at_s)
    if facts.now_s >= waits_from_s + facts.wait_s and not (is_needed or is_still_ending(facts)):
        return Refuse(error=NoRunFound(reason), warning=warning)
    return Vote(pause_s=_PAUSE_S, is_last=has_won, reason=_reason(voter), warning=warning)


def _left_run(facts: Facts) -> dict[str, GroupStatus]:
    """The answers from the run that this worker has left during its handover."""
    note, groups = facts.note, looking.groups_in(facts.answers).items()
    left = note.run if note and note.is_provisional else None
    return {at: each for at, each in groups if each.run == left}


def _drain(facts: Facts) -> str:
    if not (address := min(_left_run(facts), default="")):
        return ""
    if is_still_ending(facts):
        return f"the run at {address} is still being handed over. This worker enters the next"
    return f"the run at {address} has stopped during its handover. See its status"


def _lacks_some(facts: Facts, voter: Voter) -> bool:
    heard = {voter.name, *voter.askers, *(x.name for x in looking.waiters_in(facts.answers))}
    return not voter.note.force and len(heard) < len({*facts.neighbors})


def _is_force_outlived(facts: Facts, note: Note) -> bool:
    """The notes beside this worker's show a run that the operator did not know of."""
    entered = [x.latest for x in facts.shared if x.latest and x.run == note.run]
    entered += (each.origin for each in facts.shared if note.is_followed_by(each))
    return bool(note.force and not all(map(note.force.covers, entered)))


def _is_undone(facts: Facts, note: Note, group: GroupStatus) -> bool:
    """The operator has just told this worker to go back, and that run has not."""
    force = note.force
    if not (force and force.undoes and force.is_fresh(facts.wall_s)):
        return False
    return group.descent.source != force.descent.source or force.covers(group.origin)


def _rival(facts: Facts, voter: Voter) -> str:
    note, folder = voter.note, facts.folder
    for address, group in looking.groups_in(facts.answers).items():
        if continues(group, note) and _is_undone(facts, note, group):
            return (
                f"this worker was to go back to step {note.step}, but {address} is in a run "
                "that has not. To go back, stop every other worker, and run `swarmfill "
                f"take-over --force` again. To keep that run, move {folder} away"
            )
        if continues(group, note):
            return f"the run has gone on, at {address}, but cannot be joined. See its status"
        is_other = group.run != note.run and looking.can_be_joined(group)
        if rules_out_founding(group, note) or (is_other and not voter.stands):
            return (
                f"{group.name} is in run {group.run[:16]}, which began at step "
                f"{group.first_step} and not from this handover at step {note.step}. To keep "
                f"that run, move {folder} away. To go on from the handover, stop that run, and "
                f"use `swarmfill take-over` if {note.founder} is lost"
            )
    return ""


def _refusal(answers: looking.Answers) -> str:
    """The founder may be there, and training."""
    refusals = wire.refusals(looking.refusals_in(answers)).values()
    return "".join(f"{str(each).rstrip('.')}. Apart from that, " for each in [*refusals][:1])


def _reason(voter: Voter) -> str:
    note = voter.note
    if note.carries and not note.is_open:
        return (
            "the run has gone on since the handover, and none of its members answers. If all of "
            f"them have stopped, restore its checkpoint. If it has none, {by_holders.RESTORE}"
        )
    if not note.is_open:
        return (
            "the run has gone on since the handover, and none of its members answers. If all "
            "of them have stopped, restore its checkpoint. If it has none, or you give it up, "
            "use `swarmfill take-over --force`, and start that worker within an hour"
        )
    if note.is_provisional:
        return (
            "this worker missed the end of a handover, and nobody who saved it answers. Start "
            "the others. If all were lost before they had saved, restore a checkpoint"
        )
    if "#" in note.voted_for:
        return (
            f"this holder has voted for {note.voted_for.partition('#')[0]}, whose run has yet to "
            f"answer. If no trainer can get {note.quorum} votes any more, {by_holders.RESTORE}"
        )
    if note.carries:
        return "no trainer has founded the next run yet. Start one, even with an empty disk"
    if voter.stands:
        electors = "holders" if note.is_carried else "workers"
        return (
            f"{voter.votes_missing} more of the old run's {electors} must come back before "
            "this one founds the next. If they, or another founder that they voted for, are "
            "gone for good, use `swarmfill take-over --force`"
        )
    if note.founder == voter.name and voter.has_copy:
        return "`take-over` has named this worker, which founds once it is started again"
    return (
        f"{note.founder or 'the founder'} has no live run after the handover, or is of "
        "another release. If it is lost, name another founder with `swarmfill take-over`"
    )
