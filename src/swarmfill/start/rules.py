"""Decides whether a starting machine joins, founds or waits, whatever its program has called.

A right to found comes from one of five sources: the program's call, a person's word, a majority's
votes for a handover's founder or for a trainer with no note, or a closed list. Each goes through
`_found`, which first has the machine look for a live run, and then uses up its note. See
journal/one-decider-for-starts.md.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Sequence
from pathlib import PurePath

from msgspec.structs import replace

from swarmfill.checkpoint.file_format import BadCheckpoint
from swarmfill.descent import Descent, Origin, are_related, line_of, succeeds
from swarmfill.errors import ConfigError, NoRunFound
from swarmfill.group.node.status import GroupStatus
from swarmfill.ops import looking, wire
from swarmfill.start import by_holders, by_list, by_vote
from swarmfill.start.actions import (
    Action,
    Claim,
    Found,
    Join,
    Listen,
    Load,
    Look,
    Refuse,
    Right,
    Source,
    Start,
    Vote,
    Wait,
)
from swarmfill.start.choosing import Decision
from swarmfill.start.facts import Asks, Facts, Loaded, Misfit
from swarmfill.start.notes import Note
from swarmfill.start.voting import Voter

PULLS_INSTEAD = "%s This worker pulls the whole state instead."
_JOINS_INSTEAD = (
    "This worker was to found a run, but %s is in a live one, so it joins that instead. To go "
    "back or to start afresh, stop every worker first."
)
_SECOND_RUN = (
    "This worker founds a second run, since %s is still in the one that it has restored. Stop it "
    "and have it join, or else stop the workers of that run."
)
_OVERTAKEN = (
    "A later run has begun in place of the handover at step %d, so no other is founded from that. "
    "Its copy stays in the handover_folder."
)
_LAST_LOOK = Look(is_last=True, joins=True)
_TOLD_PAUSE_S, _MISFIT_PAUSE_S, _LISTEN_PAUSE_S = 1.0, 0.5, 0.2
_MOST_SHOWN = 8


def decide(facts: Facts) -> Action:
    outcome = _by_rule(facts)
    return _found(facts, outcome) if isinstance(outcome, Right) else outcome


def wants(facts: Facts, group: GroupStatus) -> bool:
    """Whether this machine should join that run, and so need not wait for other answers."""
    doing, note, held = facts.doing, facts.note, facts.held
    if isinstance(doing, Vote) and facts.voter:
        return by_vote.wants(facts, facts.voter, group)
    if not looking.can_be_joined(group) or (isinstance(doing, Look) and not doing.joins):
        return False
    if facts.misfit or facts.carried:
        return not group.handover
    if isinstance(doing, Wait | Listen) or facts.call.asks is Asks.SHOULD_FOUND or _is_asked(facts):
        return True
    # The run that a program has left for its next stage may still have members.
    left = held.run if held and not held.is_restored else None
    run = group.origin.run
    return bool(note and are_related(run, note.origin.run) and run != left)


def heeds_caller(facts: Facts, group: GroupStatus) -> bool:
    """A side job that was restored with this one's settings calls the same holders."""
    run = group.origin
    kin = (x for x in facts.storage.saved if x.run != run.run and are_related(x.run, run.run))
    return all(succeeds(run, each) for each in kin)


def _by_rule(facts: Facts) -> Action | Right:
    call, doing, loaded, voter = facts.call, facts.doing, facts.loaded, facts.voter
    if facts.carried:
        members = _members(facts)
        return _join(facts, members) if members else by_holders.decide(facts, facts.carried)
    if facts.misfit:
        return _await_next_run(facts, facts.misfit)
    if isinstance(doing, Wait):
        return _on_list(facts, doing)
    if isinstance(doing, Vote) and voter:
        return _in_vote(facts, voter)
    if isinstance(doing, Listen):
        return _listen(facts)
    if members := _members(facts):
        return _join(facts, members, warning=_JOINS_INSTEAD % members[0])
    if call.asks is Asks.SHOULD_RESTORE:
        return by_list.FIRST
    if call.asks is Asks.SHOULD_FOUND:
        return _should_found(facts)
    if loaded and loaded.load.choice:
        return _from_choice(facts, loaded, loaded.load.choice)
    if loaded and voter:
        return _begin_vote(facts, voter, loaded)
    return _as_called(facts)


def _found(facts: Facts, right: Right) -> Action:
    """Only a look that began after the right was won can show that no run has begun."""
    if right.look and not (facts.doing and facts.doing.is_last):
        return right.look
    call, note, held = facts.call, facts.note, facts.held
    seen = [*call.seen, *(looking.runs_in(facts.answers) if note or _is_asked(facts) else ())]
    seen += filter(None, [held and facts.entered])
    descent, warning, used = right.descent, "", None
    if note:
        if not right.is_voted and note.force not in (None, _known_force(facts)):
            named = "`take-over --force` has just named this worker. Start it again"
            return Refuse(error=NoRunFound(named))
        seen += (*note.origins, replace(note.origin, time_ms=int(facts.copied_at_s * 1000)))
        used = _used_up(note, facts.name if right.is_voted else "", descent)
    elif held and not _is_asked(facts):
        # A program that restores at every start does not mean to give up the run that it left.
        for address, group in looking.groups_in(facts.answers).items():
            if looking.can_be_joined(group) and are_related(group.origin.run, held.run):
                descent, warning = Descent(), warning or _SECOND_RUN % address
    wait_s = right.terms.wait_s if right.terms else None
    terms, is_elected = right.terms, right.is_voted or facts.carried
    holders = (
        terms.electors if terms and terms.is_carried and is_elected and not terms.force else ()
    )
    start = Start((), _calls_found(facts), wait_s, holders, descent, seen)
    return Found(start=start, terms=right.terms, unused=note, note=used, warning=warning)


def _used_up(note: Note, vote: str, descent: Descent | None) -> Note:
    """It is stored before the founding, so that no restart of this worker can found again.

    What a force has given up stays given up, even if this worker is killed before the run begins.
    """
    latest = Origin(note.origin.run, descent) if note.force and descent else note.latest
    return replace(note.spent(), voted_for=note.voted_for or vote, latest=latest)


def _join(facts: Facts, members: Sequence[str], warning: str = "") -> Join:
    note, loaded = facts.note, facts.loaded
    has_voted = bool(loaded and not loaded.load.choice)
    return Join(
        start=Start(members, _calls_found(facts), only_holds=not facts.call.can_found),
        reuses=bool(has_voted and loaded and loaded.has_copy),
        trained=bool(has_voted and note and note.trained and not facts.carried),
        spends=bool(members and note and not note.is_provisional),
        warning=warning,
    )


def _as_called(facts: Facts) -> Action | Right:
    """It differs from the program only after a handover, or on the closed list's choice."""
    call, note, held = facts.call, facts.note, facts.held
    chosen = call.choice and call.choice.chosen
    if call.choice and not call.choice.is_own_checkpoint and call.can_found:
        if call.choice.giver:
            return _fetch_choice(call.choice)
        if note:
            return _load_choice(note, call.choice)
    if call.step is None:
        if note and note.pending:
            return _load_copy(facts, note)
        return Listen() if call.listens else _join(facts, ())
    if note and not _is_asked(facts):
        if note.is_provisional and note.pending and held and not facts.sight:
            return Look()
        if not _gives_way(facts, note, call.step):
            return _require_habit(facts, note) or _load_copy(facts, note)
    is_known = note or _is_asked(facts) or (held and held.is_restored and facts.neighbors)
    is_chosen = chosen and held and (held.run, held.step) == (chosen.state.run, chosen.state.step)
    descent = call.choice.descent if call.choice and is_chosen else None
    return Right(look=_LAST_LOOK if is_known else None, descent=descent)


def _gives_way(facts: Facts, note: Note, step: int) -> bool:
    """Whether the program may found from its own state. It must not begin all over again."""
    held = facts.held
    if not note.pending:
        return bool(held) or step >= note.step
    if note.is_provisional:  # The handover may never have ended.
        known = (*looking.notes_in(facts.answers), *facts.shared)
        return bool(held) and not any(x.run == note.run and not x.is_provisional for x in known)
    given_up = (note.force.descent if note.force else note.descent).given_up
    return step > note.step and not (held and line_of(held) in given_up)


def _require_habit(facts: Facts, note: Note) -> Look | Refuse | None:
    """A program that restores at every start follows the note. A person may mean to go back."""
    if not ((held := facts.held) and note.pending) or held.step >= note.step:
        return None
    if note.founds and held.chosen_at_s <= facts.copied_at_s:
        return None
    error = ConfigError(
        f"This worker has restored step {held.step}, but the run was handed over at step "
        f"{note.step}. Nothing was started. To go on from the handover, have it join. To "
        f"go back, move {facts.folder} away, and every other worker's too."
    )
    return _unless_gone_on(facts, note, error)


def _unless_gone_on(facts: Facts, note: Note, error: Exception) -> Look | Refuse | None:
    if not facts.sight:
        return Look()
    has_gone_on = any(by_vote.continues(each, note) for each in facts.sight.groups)
    return None if has_gone_on else Refuse(error=error)


def _load_copy(facts: Facts, note: Note) -> Load:
    warning = (
        f"Going on from the handover at step {note.step}. To start otherwise, move {facts.folder} "
        "away."
    )
    return Load(file=note.file, terms=note, warning=warning)


def _begin_vote(facts: Facts, voter: Voter, loaded: Loaded) -> Action:
    """A founder whose program does not fit stops, since the others' would not fit either."""
    if not (error := loaded.error):
        return by_vote.first(facts, voter)
    note = voter.note
    has_heir = isinstance(error, BadCheckpoint) and note.size > 1 and not note.force
    is_needed = note.pending and note.founder == voter.name and not has_heir
    refusal = _unless_gone_on(facts, note, error) if is_needed else None
    return refusal or by_vote.first(facts, voter, PULLS_INSTEAD % error)


def _in_vote(facts: Facts, voter: Voter) -> Action | Right:
    """Once the vote is over, a closed job chooses among its saved states."""
    if members := _members(facts):
        return _join(facts, members)
    if by_vote.is_overtaken(facts, voter.note):
        return Vote(note=voter.note.closed(), warning=_OVERTAKEN % voter.note.step)
    is_live = any(map(looking.can_be_joined, looking.groups_in(facts.answers).values()))
    stands = voter.has_won(facts.wall_s) and not facts.objection
    stays = voter.note.is_open or stands or (is_live and _has_forced_copy(facts))
    return by_list.FIRST if facts.call.is_closed and not stays else by_vote.decide(facts, voter)


def _listen(facts: Facts) -> Join | Listen | Refuse:
    """The pull chooses among the neighbors' runs as it always does."""
    if members := _members(facts):
        return _join(facts, [*dict.fromkeys((*members, *facts.neighbors))])
    said = (_in_no_run(at, facts.answers.get(at)) for at in facts.neighbors[:_MOST_SHOWN])
    reason = f"no neighbor is in a live run, and no member has called ({'; '.join(said)})"
    if facts.now_s - facts.since_s >= facts.wait_s:
        return Refuse(error=NoRunFound(reason))
    return Listen(pause_s=_LISTEN_PAUSE_S, warning=f"Waiting for a founder: {reason}.")


def _in_no_run(address: str, answer: looking.Answer) -> str:
    if isinstance(answer, wire.Status) and answer.group.run:
        return f"the run at {address} has stopped"
    return str(answer).rstrip(".") if isinstance(answer, Exception) else f"{address} waits"


def _on_list(facts: Facts, doing: Wait) -> Action:
    members, voter = _members(facts), facts.voter
    is_settling = doing.reads is None or isinstance(doing, Claim)
    if members or (not is_settling and by_list.goes_on_from_handover(facts)):
        if facts.call.asks is Asks.ENTER and voter and _has_forced_copy(facts):
            return by_vote.first(facts, voter)
        return _join(facts, members)
    if isinstance(outcome := by_list.decide(facts, doing), Wait):
        return outcome
    warning = "Nobody holds the run, and this machine has its newest checkpoint."
    if outcome.giver:
        warning = f"Nobody holds the run, and {outcome.reason}."
    if facts.call.asks is Asks.ENTER and outcome.giver:
        return _fetch_choice(outcome, warning)
    if facts.call.asks is Asks.ENTER and voter:
        return _load_choice(voter.note, outcome, warning)
    return Found(start=Start(), choice=outcome, warning=warning)


def _load_choice(note: Note, choice: Decision, warning: str = "") -> Load:
    """The job has chosen a state of this machine's that its program has not restored."""
    assert choice.chosen
    state = choice.chosen.state
    if (state.run, state.step) != (note.origin.run, note.step) or note.is_provisional:
        note = replace(note, step=state.step, size=1, prefer={})
    file = None if state.role == "current" else PurePath(state.where).name
    return Load(file=file, terms=note, choice=choice, warning=warning)


def _fetch_choice(choice: Decision, warning: str = "") -> Load:
    """Holders follow only streaming runs, whose programs bring the reduction themselves."""
    assert choice.chosen and choice.giver
    state, (address, holder) = choice.chosen.state, choice.giver
    note = holder.ballot.note if holder.ballot else None
    if not note or note.is_provisional or (state.run, state.step) != (note.origin.run, note.step):
        note = Note("", state.run.hex(), state.step, "", (), 1, 0.0, "mean", trained=True)
    source = Source(holder.name, address, state.size_bytes, (), (), state.where)
    return Load(file=None, terms=note, choice=choice, source=source, warning=warning)


def _from_choice(facts: Facts, loaded: Loaded, choice: Decision) -> Refuse | Right:
    assert choice.chosen
    if loaded.error:
        return Refuse(error=loaded.error)
    if not facts.held or facts.held.run != choice.chosen.state.run:
        replaced = f"{choice.chosen.state.where} was replaced after it was chosen. Start again"
        return Refuse(error=NoRunFound(replaced))
    return Right(look=_LAST_LOOK, descent=choice.descent, terms=loaded.load.terms)


def _should_found(facts: Facts) -> Look | Found:
    """It waits for each that is alive but cannot be asked, or in a closed job for any silence."""
    if not facts.sight:
        return Look(joins=True)
    errors = {at: each for at, each in facts.answers.items() if isinstance(each, Exception)}
    silent = [at for at, each in errors.items() if not isinstance(each, wire.NobodyListens)]
    if not (silent := sorted(silent if facts.call.is_closed else wire.refusals(errors))):
        return Found(start=Start(seen=looking.runs_in(facts.answers)))
    warning = (
        f"This machine waits to found, since {', '.join(silent)} may still hold a run. If one is "
        f"gone for good, take it off every list of neighbors. {errors[silent[0]]}"
    )
    return Look(pause_s=_TOLD_PAUSE_S, joins=True, warning=warning)


def _await_next_run(facts: Facts, misfit: Misfit) -> Action:
    """A run that is being handed over need not fit a worker that is meant for the next one."""
    if not (sight := facts.sight):
        return Look(joins=True)
    if sight.is_first and all(wants(facts, each) for each in sight.groups):
        return Refuse(error=misfit.error)
    warning = f"{misfit.error} That run is ending, so this worker waits for the next."
    if sight.members:
        start = dataclasses.replace(misfit.join.start, members=sight.members)
        return dataclasses.replace(misfit.join, start=start, warning=warning)
    if facts.now_s - facts.since_s >= facts.wait_s:
        error = NoRunFound("it does not fit the run that is ending, and no other has begun")
        return Refuse(error=error, warning=warning)
    return Look(pause_s=_MISFIT_PAUSE_S, joins=True, warning=warning)


def _members(facts: Facts) -> Sequence[str]:
    return facts.sight.members if facts.sight else ()


def _choice(facts: Facts) -> Decision | None:
    return (facts.loaded and facts.loaded.load.choice) or facts.call.choice


def _is_asked(facts: Facts) -> bool:
    """A person or the closed list wants this machine to found, and not only its program."""
    return facts.call.is_told or bool(_choice(facts))


def _known_force(facts: Facts) -> object:
    """The note's, as it was when this machine got its right."""
    chosen = choice.chosen if (choice := _choice(facts)) else None
    return chosen.by.ballot.note.force if chosen and chosen.by.ballot else facts.first_force


def _has_forced_copy(facts: Facts) -> bool:
    return bool(facts.voter and facts.voter.note.force and facts.voter.has_copy)


def _calls_found(facts: Facts) -> bool:
    return facts.call.step is not None and not (facts.call.is_closed or facts.call.is_told)
