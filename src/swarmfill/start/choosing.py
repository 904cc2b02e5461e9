"""Chooses the saved state from which a job that has lost every copy goes on, or says why none."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from swarmfill.descent import (
    Descent,
    OfRun,
    Origin,
    are_related,
    continuing,
    gives_up,
    is_later,
    label,
    line_of,
    recorded,
    succeeds,
)
from swarmfill.group.node.status import GroupStatus
from swarmfill.ops import looking
from swarmfill.ops.wire import Empty, Flaws, Saved

_NAMED = 8


class Held(NamedTuple):
    by: Empty
    state: Saved

    def __str__(self) -> str:
        return f"{self.by.name} has step {self.state.step} in {self.state.where}"

    @property
    def key(self) -> tuple[str, int | None]:
        """Everybody means the same by a bucket's URL."""
        return self.state.where, None if "://" in self.state.where else self.by.life

    @property
    def flaws(self) -> Flaws:
        return self.state.flaws or Flaws()

    @property
    def fitness(self) -> tuple[bool, bool, bool, int]:
        role = self.state.role
        return self.by.can_found, role in ("current", "copy"), role == "current", self.by.life


class Decision(NamedTuple):
    reason: str
    """What the others are waiting for."""
    chosen: Held | None = None
    descent: Descent = Descent()
    """Of the run that is founded from it."""
    unread: Sequence[Held] = ()
    """Their holders must read these through before anything can be decided."""
    giver: tuple[str, Empty] | None = None
    """The address and the answer of a holder from which the chosen one must fetch its state."""

    @property
    def is_own_checkpoint(self) -> bool:
        """The program restores that itself. Any other state is loaded when it joins."""
        return bool(self.chosen and self.chosen.state.role == "current" and not self.giver)


def decide(answers: looking.Answers, own: Empty) -> Decision:
    """For answers of which none is from a run that can be joined."""
    waiters = looking.waiters_in(answers)
    if stopped := looking.groups_in(answers):
        return _advice(stopped, [own, *waiters])
    if others := sorted(at for at, each in answers.items() if not isinstance(each, Empty)):
        more = f" and {len(others) - _NAMED} more" * (len(others) > _NAMED)
        why = "".join(
            f". {each}".rstrip(".") for each in [*looking.refusals_in(answers).values()][:1]
        )
        return Decision(f"{', '.join(others[:_NAMED])}{more} may still hold the run{why}")
    if differing := [each.name for each in waiters if each.neighbors != own.neighbors]:
        return Decision(f"{differing[0]} lists other neighbors, and all need the same list")
    if own.life not in {each.life for each in waiters}:
        return Decision("this machine is not among its neighbors, so the list is not closed")
    if objections := [each.objection for each in waiters if each.objection]:
        return Decision(objections[0])
    if not (held := _pooled(waiters)):
        return Decision("nobody has a checkpoint, so the run has to be founded")
    return _given_to_trainer(_choose(held, _entered(waiters)), answers)


def _given_to_trainer(choice: Decision, answers: looking.Answers) -> Decision:
    """A holder has no model, so a trainer must found from what only that holder has."""
    if not (chosen := choice.chosen) or chosen.by.can_found:
        return choice
    trainers = [each for each in looking.waiters_in(answers) if each.can_found]
    if not (trainers and chosen.state.size_bytes):
        return Decision(f"only {chosen}, the newest checkpoint. Copy it to a worker")
    trainer = max(trainers, key=lambda each: each.life)
    giver = next(at for at, each in answers.items() if each == chosen.by), chosen.by
    reason = f"{trainer.name} is to restore the run, since {chosen}"
    return Decision(reason, Held(trainer, chosen.state), choice.descent, giver=giver)


def overtaking(group: GroupStatus, waiters: Sequence[Empty]) -> Held | None:
    """A saved state that a recovery from this stopped run would drop."""
    run = group.origin
    later = [
        each
        for each in _pooled(waiters)
        if are_related(each.state.run, run.run)
        and not each.flaws.unusable
        and (
            succeeds(each.state, run)
            or (each.state.step > group.step and not gives_up(run, each.state))
        )
    ]
    return max(later, key=lambda each: each.state.step, default=None)


def has_ended(group: GroupStatus, waiters: Iterable[Empty]) -> bool:
    """Somebody has saved its copy in the handover whose end this run's survivors have missed."""
    return any(each.ballot and each.ballot.has_copy_of(group.run) for each in waiters)


def _advice(stopped: dict[str, GroupStatus], waiters: Sequence[Empty]) -> Decision:
    by_step = sorted(stopped.items(), key=lambda each: -each[1].step)
    for address, group in by_step:
        if not (has_ended(group, waiters) or overtaking(group, waiters)):
            return Decision(f"{address} holds a stopped run. Use `swarmfill recover` there")
    address, group = by_step[0]
    if (later := overtaking(group, waiters)) and later.state.flaws is None:
        return Decision(f"{later}, and is checking it", unread=[later])
    fact = later or "that run has been handed over"
    return Decision(
        f"{address} holds step {group.step} of a stopped run, but {fact}. Restart that worker"
    )


def _entered(waiters: Iterable[Empty]) -> list[Origin]:
    """The last run of each, which may not have lived to save. The latest choice comes first."""
    runs = filter(None, (each.entered for each in waiters))
    return sorted({*runs}, key=lambda each: (-len(each.descent.given_up), each.run))


def _as_source(state: Saved, entered: Iterable[Origin]) -> Saved:
    """The state from which a person began a line is that line's first."""
    for run in entered:
        if run.descent.source == label(state.run, state.step) and _displaces(run, state):
            return replace(state, descent=replace(run.descent, generation=0))
    return state


def _pooled(waiters: Sequence[Empty]) -> list[Held]:
    """What any file says of its line, or any reader of a bucket's checkpoint, holds for all."""
    entered = _entered(waiters)
    records = {Origin(x.run, x.descent): None for each in waiters for x in each.states}
    held = [
        Held(each, _as_source(replace(state, descent=recorded(state, records)), entered))
        for each in waiters
        for state in each.states
    ]
    flaws = {each.key: each.state.flaws for each in held if each.state.flaws}
    given_up = defaultdict[str, dict[str, None]](dict)
    for _, state in held:
        given_up[line_of(state)] |= dict.fromkeys(state.descent.given_up)

    def pooled(each: Held) -> Held:
        descent = replace(each.state.descent, given_up=(*given_up[line_of(each.state)],))
        return Held(each.by, replace(each.state, descent=descent, flaws=flaws.get(each.key)))

    return [*map(pooled, held)]


def _choose(held: Sequence[Held], entered: Sequence[Origin]) -> Decision:
    usable = [each for each in held if not each.flaws.unusable]
    usable = [each for each in usable if not _is_ruined(each, usable)]
    known: dict[str, OfRun] = {line_of(each): each for each in entered}
    known |= {line_of(state): state for _, state in held}
    unsaved = [known[line] for line in known.keys() - {line_of(state) for _, state in usable}]
    left = [x for x in usable if any(_displaces(line, x.state) for line in unsaved)]
    usable = [each for each in usable if each not in left]
    distinct = {(x.run, x.step, x.descent, x.time_ms): x for _, x in usable}.values()
    last = [x for x in usable if not any(is_later(each, x.state) for each in distinct)] or usable
    best = max(last, key=lambda each: _worth(each, last), default=None)
    rivals = [x for x in last if best and _course(x) != _course(best) and not _is_same(x, best)]
    tied = [x for x in last if best and not _is_same(x, best) and _is_tied(x, best, last)]
    alike = [each for each in usable if best and _is_same(each, best)]
    chosen = max(alike, key=lambda each: each.fitness, default=None)
    # Reading a checkpoint through takes long, so the rest are read only if one has a flaw.
    has_flaw = any(each.flaws != Flaws() for each in held)
    needed = held if has_flaw else [chosen, *(rivals or tied)[:1]]
    readers = {x.key: x for x in sorted(filter(None, needed), key=lambda each: each.fitness)}
    if unread := [each for each in readers.values() if each.state.flaws is None]:
        return Decision(f"{unread[0]}, and is checking it", unread=unread)
    if left and not usable:
        return Decision(
            f"{max(left, key=lambda each: _worth(each, left))}, but that was given up for a run "
            "that somebody restored by hand, and that has no sound checkpoint here. To go back, "
            "restore that run's file by hand again. If it was another job, such as a fine-tune, "
            "restore this one's checkpoint by hand"
        )
    if not (best and chosen):
        bad = max(held, key=lambda each: (each.flaws != Flaws(), each.state.role == "current"))
        return Decision(
            f"{bad}, but every saved state is damaged, has gained NaN, or was given up. Put a "
            "better one in its place, or restore one by hand"
        )
    if rivals:
        return Decision(
            f"{chosen}, and {rivals[0]}, of another run. Nothing tells which run you want, so move "
            "away the checkpoint that you give up"
        )
    if tied:
        return Decision(
            f"{chosen}, and {tied[0]}, but the two differ. A bit may have flipped in one, and "
            "nothing tells in which, so move away the one that you give up"
        )
    current = (x for x in usable if x.state.role == "current" and _are_related(x, chosen))
    if sound := [each for each in current if each.flaws.infinite < chosen.flaws.infinite]:
        return Decision(
            f"{chosen}, which has gained infinity, and {sound[0]}. Move away the checkpoint that "
            "you give up"
        )
    if chosen.state.role == "beside":
        return Decision(
            f"{chosen}, which is newer than any sound current checkpoint. Put it in that one's "
            "place, or move it away"
        )
    if chosen.state.role != "current" and any(x.state.role == "old copy" for x in last):
        return Decision(
            f"{chosen}, but the checkpoint that was saved after it is missing. Mount its volume or "
            "put it back. To go back instead, restore by hand, or move the handover folders away"
        )
    descent = continuing(best.state, (each.state for each in held))
    return Decision(f"{chosen.by.name} is to restore the run", chosen, descent)


def _course(one: Held) -> tuple[bytes, str]:
    """A state from which a person began a line keeps its run's id."""
    return one.state.run, line_of(one.state)


def _displaces(one: OfRun, other: Saved) -> bool:
    """A line that has left no sound state still shows what was given up."""
    return gives_up(one, other) and not gives_up(other, one)


def _is_ruined(one: Held, others: Iterable[Held]) -> bool:
    read = (each for each in others if each.state.flaws and _are_related(each, one))
    return bool(one.flaws.nan) and any(each.flaws.nan < one.flaws.nan for each in read)


def _worth(one: Held, others: Sequence[Held]) -> tuple[object, ...]:
    return *_evidence(one, others), one.fitness


def _evidence(one: Held, others: Sequence[Held]) -> tuple[int, bool, int]:
    """States of one step can differ, if a bit has flipped in one. A save counts once, however
    many machines see it or have a copy of it."""
    saves = {x.state.time_ms for x in others if _is_same(one, x) and x.state.role != "beside"}
    return one.state.step, one.state.confirmed, len(saves)


def _is_tied(one: Held, other: Held, others: Sequence[Held]) -> bool:
    return _evidence(one, others) == _evidence(other, others)


def _is_same(one: Held, other: Held) -> bool:
    ours, theirs = one.state, other.state
    return (ours.step, ours.root) == (theirs.step, theirs.root) and _are_related(one, other)


def _are_related(one: Held, other: Held) -> bool:
    return are_related(one.state.run, other.state.run)
