"""Decides whether a starting worker founds or joins, whichever of them its program has called.

It differs from the program only after a handover, or where a look finds a live run. Every founding
that is decided here comes just after such a look. See journal/handover.md.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import logging
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self

from msgspec.structs import replace

from swarmfill.checkpoint.ancestry import Ancestor
from swarmfill.checkpoint.file_format import BadCheckpoint
from swarmfill.checkpoint.locations import Location
from swarmfill.config import Config
from swarmfill.descent import Descent, are_related, continuing, line_of
from swarmfill.errors import ConfigError, CredentialsError, LayoutMismatch, NoRunFound
from swarmfill.group.node.status import GroupStatus
from swarmfill.net import revocation
from swarmfill.net.credentials import Credentials
from swarmfill.net.link import OtherRelease
from swarmfill.ops import looking, trust, wire
from swarmfill.start import notes
from swarmfill.start.election import Election, continues
from swarmfill.start.notes import Note
from swarmfill.start.voting import Voter, written_at_s
from swarmfill.worker.saving import starts

log = logging.getLogger(__name__)

_LOOK_S = 0.5
PULLS_INSTEAD = "%s This worker pulls the whole state instead."


class Ways(NamedTuple):
    """How a program's state is restored, and how it enters a run."""

    own: Callable[[], Any]
    """What the program has called."""
    restore: Callable[[Location, Note], object]
    found: Callable[[Config, Note], Any] | None
    """None for a holder."""
    join: Callable[[Config], Any]
    standby: Callable[[Config], Any] | None = None
    """Given only if the program has asked for a standby."""
    founds_at: int | None = None
    """The step, if the program has asked to found a run."""
    listen: starts.Listen | None = None
    """Opens a founder's port for the votes."""
    ancestor_at: Callable[[int], Ancestor | None] = lambda _: None
    """What a run continues that is founded from the program's state at that step."""


def enter(config: Config, ways: Ways) -> Any:
    """The worker or the standby."""
    if starts.under_way(config):  # An adapter's call has led to the core's.
        return ways.own()
    with starts.beginning(config) as start:
        start.calls_found = ways.founds_at is not None and not (start.job or start.is_chosen)
        return _Entry(config, ways, start).enter()


class _Entry:
    def __init__(self, config: Config, ways: Ways, start: starts.Start) -> None:
        self._config, self._ways, self._start = config, ways, start
        self._note = notes.read(self._folder) if config.handover_folder is not None else None

    @functools.cached_property
    def _credentials(self) -> Credentials:
        return Credentials.load(self._config.credentials)

    @property
    def _folder(self) -> Path:
        folder = notes.folder_of(self._config, self._credentials.name)
        assert folder
        return folder

    def enter(self) -> Any:
        note, step, chosen = self._note, self._ways.founds_at, self._start.decision.chosen
        if note and chosen and chosen.state.role != "current":
            return self._restore_job(note)
        if step is None:
            return self._resume(note) if note and note.pending else self._join(self._ways.own)
        held = self._ways.ancestor_at(step)
        if note and not (chosen or self._start.is_chosen or self._gives_way(note, step, held)):
            self._require_habit(note, held)
            return self._resume(note)
        if chosen and held and (held.run, held.step) == (chosen.state.run, chosen.state.step):
            self._start.descent = self._start.decision.descent
        return self._found_unless_live(self._ways.own, held)

    def _found_unless_live(self, found: Callable[[], Any], held: Ancestor | None) -> Any:
        note, start = self._note, self._start
        is_asked = start.is_chosen or bool(start.decision.chosen)
        left = held.run if held and not held.is_restored else None

        def is_live(group: GroupStatus) -> bool:
            """The run that a program has left for its next stage may still have members."""
            run = group.origin.run
            is_next = bool(note and are_related(run, note.origin.run) and run != left)
            return looking.can_be_joined(group) and (is_asked or is_next)

        members, answers = self._glance(is_live) if note or is_asked else ([], {})
        if members:
            log.warning(starts.JOINS_INSTEAD, members[0])
            return self._join_members(
                members, self._config.reuse_state, trained=not self._ways.standby
            )
        self._learn_revocations(answers)
        home = notes.home_of(self._config, self._credentials.name) if held else None
        start.seen = (*start.seen, *looking.runs_in(answers), *filter(None, [notes.last_run(home)]))
        if not note:
            if held and held.is_restored and self._config.neighbors and not is_asked:
                self._spare_live_run(held)
            return found()

        def use_up(stored: Note) -> Note:
            chosen = start.decision.chosen
            was = chosen.by.ballot.note.force if chosen and chosen.by.ballot else note.force
            if stored.force not in (None, was):
                raise NoRunFound("`take-over --force` has just named this worker. Start it again")
            return stored.spent()

        copy = replace(note.origin, time_ms=int(written_at_s(self._folder, note) * 1000))
        start.seen = (*start.seen, *note.origins, copy)
        notes.update(self._folder, note.run, use_up)
        with self._restoring_if_refused(note):
            return found()

    def _spare_live_run(self, held: Ancestor) -> None:
        """A program that restores at every start does not mean to give up the run that it left."""

        def is_live(group: GroupStatus) -> bool:
            return looking.can_be_joined(group) and are_related(group.origin.run, held.run)

        members, answers = self._glance(is_live)
        self._learn_revocations(answers)
        if members:
            self._start.descent = Descent()
            log.warning(
                "This worker founds a second run, since %s is still in the one that it has "
                "restored. Stop it and have it join, or else stop the workers of that run.",
                members[0],
            )

    def _learn_revocations(self, answers: looking.Answers) -> None:
        """The founder's own list may be as old as its checkpoint."""
        if answered := [at for at, each in answers.items() if isinstance(each, wire.Message)]:
            starts.run(trust.exchange(answered, self._credentials))
            revocation.restored.update(self._credentials.revocations.entries)

    def _gives_way(self, note: Note, step: int, held: Ancestor | None) -> bool:
        """Whether the program may found from its own state. It must not begin all over again."""
        if not note.pending:
            return bool(held) or step >= note.step
        if note.is_provisional:  # The handover may never have ended.
            heard = looking.notes_in(self._glance(lambda _: False)[1])
            known = (*heard, *notes.shared(self._config).values())
            return bool(held) and not any(x.run == note.run and not x.is_provisional for x in known)
        given_up = (note.force.descent if note.force else note.descent).given_up
        return step > note.step and not (held and line_of(held) in given_up)

    def _restore_job(self, note: Note) -> Any:
        """The job has chosen a state of this machine's that its program has not restored."""
        job, decision, found = self._start.job, self._start.decision, self._ways.found
        assert job and decision.chosen and found
        state = decision.chosen.state
        if (state.run, state.step) != (note.origin.run, note.step) or note.is_provisional:
            note = replace(note, step=state.step, size=1, prefer={})
        current = job.checkpoint if state.role == "current" else None
        self._ways.restore(current or self._folder / Path(state.where).name, note)
        if not (held := self._ways.ancestor_at(state.step)) or held.run != state.run:
            raise NoRunFound(f"{state.where} was replaced after it was chosen. Start again")
        self._start.descent, self._start.founding_wait_s = decision.descent, note.wait_s
        wrap = _Promoted if self._ways.standby else lambda worker: worker
        return self._found_unless_live(lambda: wrap(found(self._config, note)), None)

    def _require_habit(self, note: Note, held: Ancestor | None) -> None:
        """A program that restores at every start follows the note. A person may mean to go back."""
        if not (held and note.pending) or held.step >= note.step:
            return
        if note.founds and held.chosen_at_s <= written_at_s(self._folder, note):
            return
        if not self._glance(lambda group: continues(group, note))[0]:
            raise ConfigError(
                f"This worker has restored step {held.step}, but the run was handed over at step "
                f"{note.step}. Nothing was started. To go on from the handover, have it join. To "
                f"go back, move {self._folder} away, and every other worker's too."
            )

    def _resume(self, note: Note) -> Any:
        config, ways, job = self._config, self._ways, self._start.job
        log.warning(
            "Going on from the handover at step %d. To start otherwise, move %s away.",
            *(note.step, self._folder),
        )
        has_copy = self._restore_copy(note)
        while True:
            voter = Voter(self._folder, note, self._credentials, has_copy and bool(ways.found))
            listen = functools.partial(ways.listen, config) if ways.listen else None
            election = Election(voter, config, listen)
            outcome = starts.run(election.settle(config.founder_wait_s, is_closed=bool(job)))
            if outcome.won_with:
                return self._found_next(outcome.won_with)
            if outcome.members:
                return self._join_members(outcome.members, has_copy, voter.note.trained)
            assert job
            self._start.decision = job.wait(config)
            self._note = note = notes.read(self._folder) or voter.note
            if self._start.decision.chosen:
                return self._restore_job(note)
            if not (note.force and has_copy):
                return self._join_members((), has_copy, note.trained)

    def _restore_copy(self, note: Note) -> bool:
        """A founder whose program does not fit stops, since the others' would not fit either."""
        if not note.file:
            return False
        try:
            self._ways.restore(self._folder / note.file, note)
        except (ConfigError, LayoutMismatch) as error:
            has_heir = isinstance(error, BadCheckpoint) and note.size > 1 and not note.force
            is_founder = note.pending and note.founder == self._credentials.name
            if is_founder and not has_heir and not self._glance(lambda x: continues(x, note))[0]:
                raise
            log.warning(PULLS_INSTEAD, error)
            return False
        return True

    def _found_next(self, note: Note) -> Any:
        assert self._ways.found
        self._start.descent = note.force.descent if note.force else continuing(note.origin)
        self._start.founding_wait_s = note.wait_s
        with self._restoring_if_refused(note):
            entered = self._ways.found(self._config, note)
        return _Promoted(entered) if self._ways.standby else entered

    @contextlib.contextmanager
    def _restoring_if_refused(self, note: Note) -> Iterator[None]:
        """Nothing has started after a `ConfigError`, unless a running worker's twin caused it."""
        try:
            yield
        except ConfigError as error:
            if not isinstance(error, CredentialsError):
                notes.update(self._folder, note.run, lambda x: replace(note, voted_for=x.voted_for))
            raise

    def _join_members(self, members: Sequence[str], has_copy: bool, trained: bool) -> Any:
        ways, self._start.members = self._ways, members
        config = dataclasses.replace(self._config, reuse_state=has_copy or self._config.reuse_state)
        config = dataclasses.replace(config, neighbors=config.neighbors or [*members])
        way = ways.standby if ways.standby and not trained else ways.join
        entered = self._join(lambda: way(config))
        if self._note and not self._note.is_provisional:
            with contextlib.suppress(OSError):  # Its next start then restores an old step in vain.
                notes.update(self._folder, self._note.run, Note.spent)
        return _Promoted(entered) if ways.standby and trained else entered

    def _join(self, join: Callable[[], Any]) -> Any:
        """A run that is being handed over need not fit a worker that is meant for the next one."""
        try:
            return join()
        except (LayoutMismatch, OtherRelease) as error:
            members, answers = self._glance(_will_go_on)
            if all(map(_will_go_on, looking.groups_in(answers).values())):
                raise
            log.warning("%s That run is ending, so this worker waits for the next.", error)
        give_up_at = time.monotonic() + self._config.founder_wait_s
        while not members:
            if time.monotonic() >= give_up_at:
                raise NoRunFound("it does not fit the run that is ending, and no other has begun")
            time.sleep(_LOOK_S)
            members = self._glance(_will_go_on)[0]
        self._start.members = members
        return join()

    def _glance(
        self, is_wanted: Callable[[GroupStatus], bool]
    ) -> tuple[list[str], looking.Answers]:
        addresses = (*(self._note.addresses if self._note else ()), *self._config.neighbors)
        return starts.run(looking.glance(addresses, self._credentials, is_wanted))


def _will_go_on(group: GroupStatus) -> bool:
    return looking.can_be_joined(group) and not group.handover


class _Promoted:
    """For a program that starts as a standby, and had been promoted before the handover."""

    def __init__(self, worker: Any) -> None:
        self._worker = worker
        self._then: list[Callable[[], object]] = []

    def promote(self, then: Callable[[], object] | None = None) -> None:
        self._then += filter(None, [then])

    def wait(self) -> Any:
        while self._then:
            self._then.pop(0)()
        return self._worker

    def __getattr__(self, name: str) -> Any:
        return getattr(self._worker, name)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._worker.__exit__(*exception)
