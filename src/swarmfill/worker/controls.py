"""What an adapter may ask of its worker beyond the public API. It is `core.controls`.

An adapter's trainer and the thread that commits for it may be two, which the core cannot see. So
the adapter says when its trainer waits, trains on or ends.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager

import msgspec

from swarmfill.checkpoint.locations import Location
from swarmfill.data.sampler import Sampler
from swarmfill.errors import WorkerClosed
from swarmfill.group import events
from swarmfill.net.credentials import Credentials
from swarmfill.updates.gradients import private_memory
from swarmfill.worker import edits
from swarmfill.worker.engine import Engine
from swarmfill.worker.sidecar import pipe
from swarmfill.worker.training.meter import TrainingMeter

_SHARED_BYTES = 1 << 20
_NOTICED = "A notice of preemption has come while this worker waits for its data"


class Controls:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        self._idled_through = 0
        self.is_adapted = False
        """An adapter times the commits and reviews the rescue file, on its trainer's thread."""
        self._is_editing = False

    def adapt(self, samplers: Callable[[], Iterable[Sampler]]) -> None:
        """Leaves those two to the caller. `samplers` are those that assign its batches."""
        self.is_adapted, self._engine.keeping.samplers = True, samplers

    # The run.

    @property
    def credentials(self) -> Credentials:
        return self._engine.credentials

    @property
    def run(self) -> bytes | None:
        return self._engine.life.run

    @property
    def is_stalled(self) -> bool:
        return bool(self._engine.life.stalled)

    @property
    def mismatches(self) -> int:
        """How often this worker's state has been found wrong."""
        return self._engine.life.verification.mismatches

    def is_intact(self) -> bool:
        """Reads the state, to see whether it is as it was sealed, and in no dispute."""
        return self._engine.is_intact()

    def members(self) -> Sequence[str]:
        """The other members' addresses."""
        return self._engine.sidecar.members()

    # Steps.

    @property
    def meter(self) -> TrainingMeter:
        return self._engine.meter

    def set_patience(self, seconds: float) -> None:
        """How long the group waits for this worker's next gradient."""
        if not self._engine.closed:
            self._engine.sidecar.tell(events.Patience(seconds))

    def take_memory(self, size_bytes: int) -> memoryview:
        """For a deposit, which then reaches the sidecar with no further copy."""
        take = self._engine.sidecar.take if size_bytes >= _SHARED_BYTES else private_memory
        return take(size_bytes)

    def deposit(self, deposit: events.Deposit) -> None:
        """Fills or empties a slot, for a later commit to draw on. Safe from any thread."""
        if not self._engine.closed:
            self._engine.sidecar.tell(deposit)

    def watch_deposits(
        self, on_shipped: Callable[[events.Shipped | events.Deferred], None]
    ) -> None:
        """It is called on the thread that reads the sidecar's news, and must not wait."""
        self._engine.sidecar.on_shipped = on_shipped

    def tell_trainers(self, trainers: pipe.Trainers) -> None:
        """Reports the trainers' progress for `status`.

        The group cannot see it, since a sync thread goes on committing for a hung trainer.
        """
        self._engine.meter.held_back = self.credentials.name in trainers.held_back
        self._engine.sidecar.tell(trainers)

    # Handovers.

    @property
    def handover(self) -> events.Handover | None:
        standing = self._engine.life.standing
        return standing.handover if standing else None

    @property
    def dropouts(self) -> tuple[str, ...]:
        """The trainers that were dropped during the drain, and have not returned."""
        standing = self._engine.life.standing
        return standing.dropouts if standing else ()

    @property
    def must_drain(self) -> bool:
        """Whether a handover waits for the work that this trainer has yet to send."""
        return bool(self.handover) and self._engine.life.drains

    def say_drained(self) -> None:
        """Tells the group that all training has been sent for a handover. Safe from any thread."""
        if handover := self.handover:
            drained = msgspec.structs.replace(handover, stage=events.Stage.DRAINED)
            with contextlib.suppress(OSError, WorkerClosed):  # The run may have ended already.
                self._engine.sidecar.tell(drained)

    # Notices of preemption.

    def trains_on(self) -> None:
        """Notes that the program still trains after its save, and so has outlived the notice."""
        notice = self._engine.notice
        notice.listen()
        notice.survived = notice.answered
        notice.note_training()
        self._engine.keeper.trains_on()

    def is_overdue(self, waiting_since: float) -> bool:
        notice = self._engine.notice
        return notice.listen() and notice.is_overdue(waiting_since)

    def gives_up(self, waiting_since: float) -> bool:
        """Whether a trainer should stop waiting for its sync thread.

        It should once a notice of preemption is overdue and the group has stalled.
        """
        return self.is_overdue(waiting_since) and bool(self._engine.life.stalled)

    @property
    def is_noticed(self) -> bool:
        """Whether a notice has come, and no save has followed."""
        return self._engine.notice.is_unanswered

    def save_after_notice(self, path: Location) -> None:
        """Has the worker save there as it closes, however that comes about, if it `is_noticed`."""
        self._engine.last_place = path

    def ends_idling(self, idle_since: float) -> bool:
        """Whether a trainer that has no batch must give its program the turn, once for a notice."""
        count = self._engine.notice.count
        if is_due := count > self._idled_through and self.is_overdue(idle_since):
            self._idled_through = count
        return is_due

    def waiting_for_data(self) -> AbstractContextManager[object]:
        """Spans a read that no notice can end, in which the program therefore cannot save."""
        return self._engine.keeping.watch.waiting(_NOTICED)

    # The worker's own copy.

    def serving_paused(self) -> AbstractContextManager[None]:
        """For a trainer that puts other values in the state, and then puts the same ones back."""
        return self._engine.serving_paused()

    @contextlib.contextmanager
    def editing(self, seals: bool = True) -> Iterator[None]:
        """A declared block. Unless it `seals`, the caller puts the same values back."""
        engine, life = self._engine, self._engine.life
        self.require_no_block()
        seals &= not engine.runner.paused  # The waiting commit goes on from the state that it left.
        if seals:
            engine.run(life.begin_edit())
        paused = contextlib.ExitStack()
        paused.enter_context(engine.serving_paused())
        self._is_editing, edit = True, None
        try:
            yield
            if seals and not engine.closed:
                edit = engine.run(life.end_edit())
        finally:
            self._is_editing = False
            paused.close()  # After an error too, or no rescue file could be written.
        if edit:
            edits.spread(engine, edit)

    def awaiting_second_copy(self) -> Iterator[None]:
        return edits.awaiting_second_copy(self._engine)

    @property
    def has_new_edit(self) -> bool:
        """Whether the log has yet to hear of a declared edit, which takes a step."""
        return bool(self._engine.life.check.unedited)

    @property
    def owes_edit(self) -> bool:
        return edits.is_owed(self._engine)

    def note_unseen_step(self) -> None:
        """The next commit is none of the program's, which may therefore miss an edit."""
        self._engine.life.unseen_through = self._engine.life.step + 1

    def require_no_block(self) -> None:
        if self._is_editing:
            raise ValueError("Leave the `editing` block first. Nothing was changed.")

    def require_unedited(self, changed: Sequence[str] = ()) -> None:
        """For a trainer that commits beside its sync thread, and so has ended any swap.

        It may know of `changed` tensors itself.
        """
        self._engine.require_unedited(changed)

    def note_seeded(self) -> None:
        """A standby's load is complete, so a later change of its seeded state is the program's."""
        self._engine.note_seeded()

    def on_revert(self, callback: Callable[[], None]) -> None:
        """It is called when the state is whole again after a repair that has failed."""
        self._engine.runner.on_revert = callback

    @property
    def is_rescue_due(self) -> bool:
        """Whether `review_rescue` has a file to write or to delete."""
        return self._engine.keeping.is_due

    def review_rescue(self) -> None:
        """Call it before the program gets its next batch, which may be the one that kills it."""
        self._engine.keeping.review()

    def write_rescue_file(self, reason: str) -> bool:
        """Saves the state where it stays, and logs `reason` with the path. False with no room."""
        return self._engine.keeping.run(self._engine.keeper.is_given_up(reason))

    def note_ending(self) -> None:
        """Call it on the trainer's thread before closing, since only that sees its exception."""
        self._engine.parting.note_ending()
