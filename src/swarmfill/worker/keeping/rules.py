"""Decides when a worker's own copy is set aside, put back, written to a file, or let go.

No I/O and no clock. Each method is an event. Those that may need something done are generators,
which yield actions and are sent their results. See journal/own-copy.md and journal/rescue-file.md.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Generator
from dataclasses import dataclass
from enum import Enum, auto
from typing import Any, TypeVar

from swarmfill.group import events
from swarmfill.net.name_rules import INSTANCE_MARK
from swarmfill.worker.keeping import actions
from swarmfill.worker.keeping.actions import Marks, Until, Write
from swarmfill.worker.life.state import LifeState

T = TypeVar("T")
Steps = Generator[actions.Action, Any, T]

RETRY_S = 60.0
"""How long a worker goes on before it tries again to write a file that found no room."""
_ALONE = "This worker is the only member left"
_UNSAVED = "This worker could not save its checkpoint"
_FAILED = "This worker ends with an error, and knows of no other copy"
_AHEAD = "This worker leaves, and its last step has yet to reach any worker that stays"
_EDITED = "This worker leaves, and no worker that stays is known to have its declared edit"
_UNCLOSED = "This worker's program exits without having closed it"
_DISPUTED = "This worker stops with a state that may be the right one"
_FOUNDER = "This worker is to found the next run, but has no handover_folder"
_DAMAGED = "This worker has a damaged state that it could not repair"
_MENDING = (
    "If no other worker goes on, `swarmfill.checkpoint.mend` makes a checkpoint of the sound parts "
    "in their files."
)
_TORN = "An error has left this worker's state in the middle of a step, with no other copy known"
_UNCHECKED = "An error has come before this worker checked its state, with no other copy known"
_ACCEPTING = (
    "If no other worker goes on, `swarmfill.checkpoint.mend([FILE], CHECKPOINT, keep_damage=True)` "
    "accepts it."
)
_AGAIN = "A run from that does the step again, on top of the part that was done."


def carry_out(steps: Steps[T], perform: Callable[[actions.Action], object]) -> T:
    """Performs each action of an event, and sends it the result."""
    result = None
    while True:
        try:
            action = steps.send(result)
        except StopIteration as end:
            value: T = end.value
            return value
        result = perform(action)


class Condition(Enum):
    """What the worker's arrays hold."""

    NONE = auto()
    """Whatever the program has put there before it founded or joined."""
    WHOLE = auto()
    """One step, which is published, and so can be saved."""
    WITHDRAWN = auto()
    """One step, which is unchecked, outvoted or damaged, or lent to the program for a moment."""
    APPLYING = auto()
    """`apply` is taking them from one step to the next."""
    LOADING = auto()
    """A pull or a put-back has begun to overwrite them."""
    TORN = auto()
    """`apply` has raised."""


class Cause(Enum):
    """The exception that has broken off a worker's flow."""

    ERROR = auto()
    EXIT = auto()
    """It is no `Exception`, but the likes of Ctrl-C."""
    DISPUTE = auto()
    """The worker cannot reproduce the group's state, and nothing has shown which is right."""


class Ending(Enum):
    """How the program has ended its worker."""

    WELL = auto()
    KEYBOARD = auto()
    DISMISSED = auto()
    """It was interrupted, or handed over."""
    CRASHED = auto()


class _Need(Enum):
    ALONE = auto()
    """Deaths have left it as the last member."""
    ENDING = auto()
    """It is about to end, with a step that is in no checkpoint."""


class _LastSave(Enum):
    DONE = auto()
    FAILED = auto()
    OUTLIVED = auto()
    """It failed, and the program has trained on since."""


@dataclass
class _Kept:
    """The state from before a repair. It is copied only before the first write to the arrays."""

    step: int
    run: bytes | None
    """None unless it is verified."""
    is_outvoted: bool
    is_copied: bool = False
    put_seal_back: Callable[[], object] = bool
    """The seal goes wherever the copy goes, since a new one would vouch for any damage."""
    is_back: bool = False
    """It has been put back, and is kept until it is published again."""


class Keeper:
    """Reads the `life` for what the group has said of the copy, and owns all else about it."""

    def __init__(
        self, life: LifeState, is_guarded: bool, series: bytes, clock: Callable[[], float] = float
    ) -> None:
        """`series` is the same for each start of this worker."""
        self._life, self._is_guarded, self._series = life, is_guarded, series
        self.condition, self._step = Condition.NONE, 0
        self._founded_step: int | None = None
        self._sealed_run: bytes | None = None
        self._was_proven = False

        self.is_repairing = False
        """From the start of a pull until its state is verified and published."""
        self.repairs = 0
        """It rises whenever a repair begins, or begins again to overwrite the state."""
        self._kept: _Kept | None = None
        self._has_given_up = False
        self._damaged_step: int | None = None
        """That of the file of a state that awaits its repair."""
        self._clock, self._rewrite_at = clock, -math.inf

        self._needs: set[_Need] = set()
        """The reasons for the file that stays until it is safe. It goes with the last of them."""
        self._reviewed_run: bytes | None = None
        self._has_seen_death = False
        self._covers_suspects = False
        """Whether that file was written just before the present series of suspect batches."""
        self._is_passed = False
        """Whether a checkpoint of the program's has followed it."""
        self._retry_at = -math.inf
        self._last_save = _LastSave.DONE

        self._cause: Cause | None = None
        self._ending: Ending | None = None
        self.is_closed = False

    @property
    def is_savable(self) -> bool:
        return self.condition is Condition.WHOLE

    @property
    def is_mixed(self) -> bool:
        """Whether the arrays hold no one step."""
        return self.condition in (Condition.APPLYING, Condition.LOADING, Condition.TORN)

    @property
    def is_current(self) -> bool:
        """Whether they hold the life's step, with no doubt about it."""
        is_unsound = self.is_mixed or self.is_repairing or self._life.check.damage
        return self._step == self._life.step and not is_unsound

    # Steps.

    def founded(self, step: int) -> None:
        """The program can make this step's state again, so it is never worth a file."""
        self._founded_step = step

    def published(self, step: int, is_damaged: bool) -> Steps[None]:
        self.condition, self._step, self.is_repairing = Condition.WHOLE, step, False
        if self._kept and self._kept.is_back:
            self._kept = None
        if self._damaged_step is not None and not is_damaged:
            self._damaged_step = None
            yield actions.Delete(Until.REPAIRED)

    def withdrawn(self) -> None:
        if self.condition is Condition.WHOLE:
            self.condition = Condition.WITHDRAWN

    def writes(self) -> Steps[None]:
        """An update or a pull is about to write to the arrays."""
        if (kept := self._kept) and not kept.is_copied:
            yield actions.SetAside()
            kept.is_copied, kept.put_seal_back = True, self._life.check.set_aside()

    def applying(self, stepped: events.Stepped) -> None:
        partings = (stepped.farewells.get(name) for name in stepped.departed)
        self._has_seen_death |= any(each != events.IN_ORDER for each in partings)
        self._was_proven |= self._life.verification.proven
        if not self.is_mixed:
            self.condition = Condition.APPLYING
        elif self.condition is Condition.APPLYING:  # The last one has never returned.
            self.condition = Condition.TORN

    def applied(self, step: int) -> None:
        if self.condition is Condition.APPLYING:
            self.condition, self._step = Condition.WITHDRAWN, step

    def sealed(self) -> None:
        self._sealed_run = self._life.run

    # Repairs.

    def keeps(self, run: bytes | None) -> Steps[None]:
        """A repair begins, whose donors may all die. `run` is the state's, if that is verified."""
        yield from self.discards()
        self._kept = _Kept(self._step, run, self._life.verification.strikes > 0)
        self.is_repairing, self.repairs = True, self.repairs + 1

    def loading(self) -> None:
        self.condition, self.is_repairing = Condition.LOADING, True
        self.repairs += not self._life.is_joining

    def loaded(self, step: int) -> None:
        self.condition, self._step = Condition.WITHDRAWN, step

    def discards(self) -> Steps[None]:
        """The repair is verified."""
        kept, self._kept = self._kept, None
        if kept and kept.is_copied:
            yield actions.Drop()

    @property
    def may_give_up(self) -> bool:
        """Whether a notice of preemption ends the repair, so that the old state can be saved.

        It does so only once, or a program that trains on after its notice would never be repaired.
        A state from before a recovery may be one that the operator has rejected.
        """
        kept, run = self._kept, self._life.run
        is_present = bool(kept and kept.run and kept.run == run)
        return self.is_repairing and is_present and not self._has_given_up

    def reverts(self, for_notice: bool = False) -> Steps[bool]:
        """A repair has failed. Returns whether the arrays are as they were when it began."""
        self._has_given_up |= for_notice
        if not (kept := self._kept):
            return False
        if kept.is_copied:
            self.condition = Condition.LOADING
            if not (yield actions.PutBack(kept.step)):
                return False
            self.loaded(kept.step)
            kept.put_seal_back()
            kept.is_copied = False
            yield actions.Drop()
        kept.is_back = True
        return True

    def pull_is_refused(self) -> Steps[None]:
        if (kept := self._kept) and kept.is_outvoted and self.is_repairing and not kept.is_copied:
            yield from self._keep_suspect()

    def is_stranded(self, counts_edits: bool = False) -> Steps[None]:
        """It waits for a donor or for a stopped group, and a kill may come next.

        A damaged state may still have parts that all others lack.
        """
        is_own = self._sealed_run in (None, self._life.run) and not self._life.is_early
        if self._is_guarded and is_own:
            step = yield actions.DamagedStep(counts_edits)
            if step is not None:
                yield from self._keep_until_repaired(step, Marks.DAMAGED)

    def _keep_suspect(self) -> Steps[None]:
        """It is outvoted or has changed, but may be the run's last copy, and right but for a bit.

        Without sealed parts, an update may have carried that bit into any tensor.
        """
        if not self._is_guarded:
            yield from self._keep_until_repaired(self._step, Marks.ALL)

    def _keep_until_repaired(self, step: int, marks: Marks) -> Steps[None]:
        is_ending = self._cause or self._ending or self.is_closed
        if step == self._damaged_step or not (is_ending or self._clock() >= self._rewrite_at):
            return
        if (yield Write(_DAMAGED, Until.REPAIRED, self._disputes, True, marks, step, _MENDING)):
            self._damaged_step = step
        else:
            self._rewrite_at = self._clock() + RETRY_S

    @property
    def _disputes(self) -> bytes:
        """The series of its files after a dispute, or b"" to keep them all.

        A worker whose `apply` never matched may be misconfigured, and then writes one after every
        restart. A pool's worker has another name each time.
        """
        life, name = self._life, self._life.name.partition(INSTANCE_MARK)[0]
        is_proven = self._was_proven or life.verification.proven
        return b"" if is_proven else (life.run or b"") + name.encode()

    # Training alone.

    @property
    def _has_company(self) -> bool:
        """A holder cannot train, but it keeps the state as well as a trainer does."""
        standing = self._life.standing
        return bool(standing and standing.members + standing.stable_standbys > 1)

    def is_due(self, now: float, faces_suspect: Callable[[], bool]) -> bool:
        """Whether `review` has a file to write or to delete."""
        if not (standing := self._life.standing):
            return False
        # A run is recovered because members were lost, though no step records that.
        self._has_seen_death |= self._reviewed_run not in (None, standing.run)
        self._reviewed_run = standing.run
        if not standing.member or self._has_company:
            self._covers_suspects = False
            return _Need.ALONE in self._needs and self._has_company
        # A suspect batch is retried at the end of its epoch, when the file may be days old.
        is_suspect = faces_suspect()
        self._covers_suspects &= is_suspect
        is_stale = is_suspect and not self._covers_suspects
        is_missing = self._has_seen_death and _Need.ALONE not in self._needs
        return (is_stale or is_missing) and now >= self._retry_at

    def review(self, clock: Callable[[], float], faces_suspect: Callable[[], bool]) -> Steps[None]:
        """The program is about to get its next batch, which may be the one that kills it."""
        if self.is_closed or not self.is_due(clock(), faces_suspect):
            return
        if self._has_company:
            yield from self._release(_Need.ALONE)
        elif (yield from self._keep_until_safe(_Need.ALONE, _ALONE)):
            self._covers_suspects = faces_suspect()
        else:
            self._retry_at = clock() + RETRY_S

    # Saves.

    def saved(self, answers_notices: bool) -> Steps[None]:
        """If a notice has come during the save, the file may be of a later step than that."""
        self._last_save = _LastSave.DONE
        if answers_notices:
            yield from self._release(_Need.ENDING)
        self._is_passed = _Need.ENDING not in self._needs

    def save_failed(self) -> None:
        self._last_save = _LastSave.FAILED

    def last_save_failed(self) -> Steps[None]:
        """Nobody knows how long a notice is, so the file comes before any further try."""
        yield from self._keep_unsaved(_UNSAVED)

    def trains_on(self) -> None:
        if self._last_save is _LastSave.FAILED:
            self._last_save = _LastSave.OUTLIVED

    def is_held_up(self, reason: str) -> Steps[None]:
        """A notice is overdue, and the program is in a wait from which it cannot save."""
        yield from self._keep_unsaved(reason)

    def is_given_up(self, reason: str) -> Steps[bool]:
        """The worker is about to give up a published state that only a person can judge."""
        return bool((yield Write(reason, Until.REMOVED)))

    def has_no_folder(self, handover: events.Handover) -> Steps[bool]:
        """The run has ended for a handover. Returns whether the copy is on a disk all the same."""
        return self._life.name in handover.founders and (yield from self.is_given_up(_FOUNDER))

    def _keep_unsaved(self, reason: str) -> Steps[None]:
        if not (self.is_closed or (yield actions.IsSaved())):
            yield from self._keep_until_safe(_Need.ENDING, reason)

    def _keep_until_safe(self, need: _Need, reason: str) -> Steps[bool]:
        if not (yield Write(reason, Until.SAFE, self._series, thins=need is _Need.ENDING)):
            return False
        self._needs.add(need)
        self._is_passed = False
        return True

    def _release(self, *needs: _Need) -> Steps[None]:
        if self._needs and self._needs <= {*needs}:
            yield actions.Delete(Until.SAFE)
        self._needs.difference_update(needs)

    # Endings, in the order in which they come.

    def stops(self, cause: Cause) -> Steps[bool]:
        """An exception has broken off the flow. Returns whether an outvoted state is back.

        An unverified repair is undone. So is a verified one after a dispute, since it may be the
        others whose `apply` has changed.
        """
        life, kept, self._cause = self._life, self._kept, cause
        if self.condition is Condition.APPLYING:
            self.condition = Condition.TORN
        is_disputed, is_undone = cause is Cause.DISPUTE and not life.is_forlorn, False
        if kept and (self.is_repairing or (is_disputed and kept.is_copied)):
            if not (is_undone := (yield from self.reverts())):
                return False
            life.step = kept.step
            if kept.is_outvoted and not is_disputed:
                yield from self._keep_suspect()
                return True
            yield actions.Reopen(kept.step)
            self.condition = Condition.WHOLE
        if is_disputed and self.is_savable:
            yield from self._keep_disputed(is_undone)
        return False

    def _keep_disputed(self, is_undone: bool) -> Steps[None]:
        if self._is_guarded and not (yield actions.IsSound()):
            return  # It is written once it has closed, with its damage marked.
        if self._life.check.changed and not self._is_guarded:
            yield from self._keep_suspect()
        elif self._life.held or is_undone:
            yield Write(_DISPUTED, Until.REMOVED, self._disputes)

    def ended(self, ending: Ending) -> None:
        """The first call counts, since a sync thread does not see its trainer's exception."""
        self._ending = self._ending or ending

    def awaits_apply(self) -> Steps[bool]:
        """The process exits. Returns whether it must wait for what another thread is doing."""
        is_owed = self.is_repairing or self._last_save is _LastSave.FAILED
        if is_owed or self.condition is not Condition.APPLYING:
            return True
        others: actions.Others = yield actions.Leave(self._step + 1)
        return others.are_behind or not others.has_member

    def leaves(self, is_undecided: bool) -> Steps[None]:
        """Every end of a worker comes here, while it still has its state.

        If it `is_undecided`, the program exits with a status that Python does not tell.
        """
        life = self._life
        if self._step == self._founded_step or (self.is_repairing and not self.is_savable):
            return
        if life.check.changed and not self.is_mixed:
            if self._ending is Ending.CRASHED and not (yield actions.Leave(self._step)).has_member:
                yield from self._keep_suspect()
        elif life.held and self.is_savable:
            yield from self._keep_last_copy(is_undecided)
        elif life.held:
            yield from self._keep_unsavable()

    def _keep_last_copy(self, is_undecided: bool) -> Steps[None]:
        """Another member does not excuse a last save, since it may end with none of its own."""
        leave, has_failed = actions.Leave(self._step), self._last_save is not _LastSave.DONE
        is_bad = has_failed or self._ending is Ending.CRASHED
        if is_bad and (self._last_save is _LastSave.FAILED or not (yield leave).has_member):
            yield from self._keep_for_good(_UNSAVED if has_failed else _FAILED)
        if (yield actions.IsSaved()):
            return
        others: actions.Others = yield leave
        if others.are_behind:  # Its sidecar may be killed while it sends the updates.
            yield from self._keep_for_good(_AHEAD)
        elif others.are_idle and self._life.has_lone_edit:
            yield from self._keep_for_good(_EDITED)
        elif is_undecided and not (is_bad or others.has_member):
            yield Write(_UNCLOSED, Until.GOOD_EXIT, self._series)

    def _keep_for_good(self, reason: str) -> Steps[None]:
        if self._ending is not Ending.CRASHED:
            self._ending = Ending.DISMISSED  # So that no file goes when it closes.
        yield from self._keep_unsaved(reason)

    def _keep_unsavable(self) -> Steps[None]:
        has_crashed = self._ending is Ending.CRASHED
        if self.condition is Condition.TORN and (has_crashed or self._cause is Cause.EXIT):
            reason, remedy = _TORN, f"{_ACCEPTING} {_AGAIN}"
        elif self.condition is Condition.WITHDRAWN and has_crashed:
            reason, remedy = _UNCHECKED, _ACCEPTING
        else:
            return
        if not (yield actions.Leave(self._step)).has_member:
            yield Write(reason, Until.REMOVED, self._series, True, Marks.ALL, self._step, remedy)

    def closes(self, is_noticed: bool, is_undecided: bool) -> Steps[None]:
        """A worker that is stopped before it has saved may be meant to restart from its file.

        It `is_noticed` if no save has followed its last notice of preemption.
        """
        self.is_closed = True
        yield from self.discards()
        was_stopped = is_noticed or self._ending is Ending.KEYBOARD
        is_well = self._ending in (Ending.WELL, Ending.KEYBOARD)
        if self._needs and is_well and (self._is_passed or not was_stopped):
            self._needs.clear()
            yield actions.Delete(Until.SAFE, on_good_exit=is_undecided)

    def has_closed(self, was_refused: bool) -> Steps[None]:
        """A state that a save `was_refused` for, since it had changed, may be the last copy too."""
        yield from self.is_stranded(counts_edits=was_refused)
        if was_refused and not (self._is_guarded or self.is_mixed or (yield actions.IsSound())):
            yield from self._keep_suspect()
