"""Keeps the states of a program's callbacks at the group's step. Only its loop changes them.

The group waits for each live worker of such a program, so that its hooks run for every step. A
worker that has missed steps all the same, as a joiner has, takes another's states at the end of its
commit, where both are at the same point of the loop. A few workers tell their small states with
each commit, and large ones are fetched. See journal/callbacks-states.md.
"""

from __future__ import annotations

import contextlib
import itertools
import logging
import time
from collections.abc import Iterator

from swarmfill.errors import JoinRefused
from swarmfill.state import codec
from swarmfill.torch.integrations import attachments
from swarmfill.torch.integrations.hooked import UNREAD, Hooked, States
from swarmfill.torch.integrations.planned import ASK_AGAIN, PlannedReplica, Telling
from swarmfill.torch.member import GaveUp, Worker
from swarmfill.torch.state import tensors

log = logging.getLogger(__name__)

PATIENCE_S = 600.0
"""How long the group waits for a live trainer. It is DDP's default timeout under NCCL."""
_STEP_PATIENCE_S = 30.0
"""How long it waits for one that loads a batch or computes on it, unless all are so slow."""
_TELLERS, _TRIES = 3, 4
_STALE = "stale"
"""Takes the place of a reason that has been reported. A joiner takes such a state as it is."""
_REMEDY = (
    "Give the object to Group as extra and change it in after_step, or pass "
    "allow_stale_callbacks=True to go on without its state"
)


class Lockstep:
    def __init__(
        self, hooked: Hooked, replica: PlannedReplica, worker: Worker, allow_stale: bool
    ) -> None:
        self._hooked, self._replica, self._worker = hooked, replica, worker
        self._allow_stale = allow_stale
        self._joining = worker.report is not None
        """Until a joiner has once had every state."""
        self._seen: int | None = worker.step
        """How many steps the small states have been through, if that is known."""
        self._missing: dict[str, str | None] = {}
        """The objects that have been through fewer: why, or None if they are yet to be fetched."""
        self._due: Telling | None = None
        """The last telling from an epoch that this loop has begun."""
        self._bases: dict[int, bytes] = {}
        self._behind = self._has_committed = False
        self._short = False
        """Whether the small states lack a step. That lasts until a complete worker tells."""
        self._sources: list[str] = []
        self._unstepped: tuple[int, States, bytes] | None = None
        """The step, and the small and large states, at a commit that made no step."""
        self._committed_at = 0.0
        self.loads = 0
        self.told_at = worker.step
        """The step in whose commit the states of the last load were told."""
        self._begins_run = False
        """Whether a fresh run begins with this worker, and so may have no other that can go on."""
        if not hooked:
            return
        replica.on_telling = self._hear
        worker.core.controls.set_patience(PATIENCE_S)
        step, first = replica.state.notes["first_states"]
        if self._joining:
            told = replica.told
            self._missing = hooked.load(_decoded(told.states if told else first), {})
            if worker.step != step:
                self._seen, self._behind = None, bool(told)
            else:  # Every hook that could make a state is still to run here too.
                self._missing = {n: why for n, why in self._missing.items() if why != UNREAD}
                self._begins_run = not replica.state.notes["resumed"]
                hooked.read()
                for name, _ in hooked.digests() & replica.state.notes["first_digests"]:
                    self._missing.pop(name, None)

    @property
    def stale(self) -> bool:
        """Whether a state lacks steps that another worker's hooks have run for."""
        sat_out = self._seen is None or self._replica.turns > self._seen
        return bool(self._hooked and (self._behind or self._short or sat_out or self._missing))

    @property
    def is_unset(self) -> bool:
        """Whether a state is still as the program made it. A gradient might depend on that."""
        return self._joining and bool(self._missing)

    @contextlib.contextmanager
    def stepping(self) -> Iterator[None]:
        """Around a step's own work, which no save or evaluation holds up. The first may compile."""
        if not self._has_committed:
            yield
            return
        controls, spent_s = self._worker.core.controls, time.monotonic() - self._committed_at
        controls.set_patience(min(spent_s + _STEP_PATIENCE_S, PATIENCE_S))
        try:
            yield
        finally:
            controls.set_patience(PATIENCE_S)

    @contextlib.contextmanager
    def committing(self) -> Iterator[None]:
        """Around each commit that the program's loop makes."""
        if not self._hooked:
            yield
            return
        replica, worker = self._replica, self._worker
        self._rewind()
        before, states, told = worker.step, self._hooked.read(), replica.told
        group_step = worker.core.step
        self._short |= self._seen is not None and replica.turns > self._seen
        # The first ranks tell, and every worker does once they have fallen silent.
        lead = 0 if self._seen is None else self._seen - (told.seen if told else -1)
        is_first = worker.rank < _TELLERS and not self._missing
        if lead > (not is_first) and None not in self._missing.values():
            # Only a commit shows which entries are each worker's own.
            content = codec.encode(states) if self._has_committed else b""
            short = self._short or any(type(states.get(name)) is bytes for name in self._missing)
            replica.telling_hooked = self._seen or 0, codec.encode((worker.address, content, short))
        replica.answer = self._answer
        try:
            yield
        finally:
            replica.telling_hooked, replica.answer = None, None
        self._committed_at = time.monotonic()
        self._hooked.note_commit(states)
        self._has_committed |= worker.step > before
        if worker.step == before and worker.core.step > group_step and not self._joining:
            self._unstepped = before, states, tensors.pack(self._hooked.read_large())
        elif not worker._gave_up:
            self._catch_up(self._seen if worker.step > before else None)
            self._fetch()
            self._settle()

    def _rewind(self) -> None:
        """The hooks have run once more since a commit that made no step. This undoes that turn."""
        unstepped, self._unstepped = self._unstepped, None
        if not unstepped or unstepped[0] != self._worker.step:
            return
        large = tensors.unpack(unstepped[2])
        with self._replica.rewritten(self._worker.core):
            failed = self._hooked.load(unstepped[1], {})
            failed |= {name: self._hooked.load_large(name, large) for name in large}
        self._missing |= {name: why for name, why in failed.items() if why}
        self.loads, self.told_at = self.loads + 1, self._worker.step

    def _hear(self, told: Telling) -> None:
        """A state from a later epoch has been through hooks that this loop has yet to run."""
        if told.address != self._worker.address:
            if told.epoch <= self._replica.loop_epoch:
                self._due = told
            kept = self._seen, self._due and self._due.seen + 1
            self._bases[told.seen] = told.states
            self._bases = {seen: each for seen, each in self._bases.items() if seen in kept}

    def _catch_up(self, seen: int | None) -> None:
        """The states have `seen` so many steps, and the hooks of one more are about to run."""
        if told := self._replica.told:  # A worker that was reloaded has applied no update.
            self._hear(told)
        due = self._due
        if due and (seen is None or due.seen > seen):
            base = b"" if seen is None or self._joining else self._bases.get(seen, b"")
            self._missing = self._hooked.load(_decoded(due.states), _decoded(base))
            seen, self.loads, self.told_at = due.seen, self.loads + 1, due.step
            self._short = due.short or due.step < self._worker.step - self._replica.stopped
        elif due and (due.seen, due.step, due.short) == (seen, self._worker.step, False):
            self._short = False
            self._load_unread(due)
        elif seen is None and self._has_committed and not told:  # Nobody else has such objects.
            seen = 0
        self._seen = None if seen is None else seen + 1
        self._behind = bool(told and (seen is None or told.seen > seen))

    def _load_unread(self, due: Telling) -> None:
        """An object that had no state to give may have counted the missed steps all the same."""
        if names := [name for name, why in self._missing.items() if why == UNREAD]:
            states = {name: each for name, each in _decoded(due.states).items() if name in names}
            others = {name: why for name, why in self._missing.items() if name not in states}
            self._missing = others | self._hooked.load(states, {})

    def _answer(self) -> list[bytes]:
        """For a worker that has asked for the large states in the commit that has just ended."""
        told, step = self._replica.told, self._worker.core.step
        if (
            None in self._missing.values()
            or self._seen is None
            or (told and told.seen > self._seen)
        ):
            return attachments.refusal(step, "it lacks them too")
        try:
            return attachments.pack(step, (self._hooked.read_large(), self._missing))
        except Exception as error:
            return attachments.refusal(step, f"reading them raised {error!r}")

    def _fetch(self) -> None:
        """It asks in a step that it sits out, or at the end of an epoch, with its next commit.

        A joiner does not wait for that, or its hooks would end the epoch with no state at all.
        """
        replica, worker = self._replica, self._worker
        while names := [name for name, why in self._missing.items() if why is None]:
            if not self._sources:
                members = (replica.teller, *worker.core.controls.members())
                others = [
                    each for each in dict.fromkeys(members) if each not in ("", worker.address)
                ]
                self._sources = list(itertools.islice(itertools.cycle(others), _TRIES))
            if replica.asking and (self._joining or not replica.has_left_epoch):
                if (why := self._load_from(replica.asking, names)).endswith(ASK_AGAIN):
                    replica.asking = ""
                    continue
                replica.asking, self._sources = "", self._sources[1:] if why else []
                if not why and replica.has_left_epoch:
                    self._settle()
                    self._joining, self._missing = False, dict.fromkeys(names) | self._missing
                elif why and not self._sources:
                    self._missing |= dict.fromkeys(names, why)
            elif not (self._sources and replica.steps_left()):
                self._missing |= dict.fromkeys(names, "no worker that has it is still training")
            else:
                replica.asking = self._sources[0]
                if replica.finished() and not self._joining:
                    return
                try:
                    replica.discard(worker.core)
                except GaveUp:
                    worker._gave_up = True
                    return
                self._catch_up(None if self._seen is None else self._seen - 1)
        replica.asking, self._sources = "", []

    def _load_from(self, address: str, names: list[str]) -> str:
        """Gives the reason if it fails. The states may hold the model's own tensors."""
        try:
            states, lacking = attachments.fetch(self._worker.core, address)
        except JoinRefused as refusal:
            return refusal.reason
        with self._replica.rewritten(self._worker.core):
            for name in names:
                del self._missing[name]
                if why := self._hooked.load_large(name, states) or lacking.get(name):
                    self._missing[name] = why
        self.loads, self.told_at = self.loads + 1, self._worker.step
        return ""

    def _settle(self) -> None:
        """A joiner that cannot get a state is refused. A member may hold the run, so it goes on."""
        for name, why in self._missing.items():
            if why in (None, _STALE, UNREAD):
                continue
            text = f"this worker cannot get the state of {name.rpartition(' ')[0]}: {why}"
            if self._joining and not (self._allow_stale or self._begins_run):
                if self._worker.size == 1 and self._replica.steps_left():
                    self._worker.core.controls.write_rescue_file("The run's last worker stops")
                self._worker.close()
                raise JoinRefused(f"{text}. {_REMEDY}", state_changed=True)
            log.warning("Its checkpoints are marked as stale, since %s.", text)
            self._missing[name] = _STALE
        self._joining &= self._seen is None or None in self._missing.values()


def _decoded(states: bytes) -> States:
    return codec.decode(states) if states else {}
