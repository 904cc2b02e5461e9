"""The worker that a training loop holds, and what it needs of a scheme."""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import math
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Self, TypeVar

import torch

from swarmfill import shortage
from swarmfill.data.sampler import Batch, Sampler
from swarmfill.data.watch import SourceWatch
from swarmfill.errors import ConfigError, NotReproducible, SwarmfillError, WorkerClosed
from swarmfill.group.events import MAX_NOTE_BYTES, Reduction
from swarmfill.outer import last_word
from swarmfill.torch.data import datasets
from swarmfill.torch.data.loader import Loader, Seen, Unreadable
from swarmfill.torch.state.division import Division
from swarmfill.torch.state.finite import SeededGuard
from swarmfill.torch.state.torch_state import TorchState
from swarmfill.updates.results import SKIPPED, Commit, JoinReport, Statistics, Update
from swarmfill.worker import api, handled
from swarmfill.worker.joining.promotion import AfterPromotion

log = logging.getLogger(__name__)

T = TypeVar("T")

NO_WEIGHT = 1e-20
"""The weight of a worker that has no data. The group refuses 0, and float32 rounds this away."""
_PASS_ON_S, _EMPTY_STEP_S = 600.0, 0.25
"""How long a trainer that leaves waits for a copy of its edit, and its pause between two steps."""


class GaveUp(WorkerClosed):
    """The trainer stopped waiting for a stalled group after a SIGTERM. It can now only save."""

    def __str__(self) -> str:
        return "This worker gave up on a group that had stopped, after a SIGTERM. Join again."


class Used(NamedTuple):
    """What the whole group has trained on."""

    samples: int
    tokens: int


class Training(ABC):
    """A model and the rule by which the group changes it."""

    state: TorchState
    division: Division
    seeded: SeededGuard
    sampler: Sampler | None
    reduction: Reduction = "mean"
    loss = math.nan
    """The contributors' mean loss in the last update."""
    gradient_norm: float | None = None
    inner_rate: float | None = None
    """Of this worker's last step, where that is its own."""
    used: Used | None = None
    _before_last_word: dict[str, Any] | None = None
    note = b""
    """For the sampler: the batches of this worker's share that its gradient leaves out."""
    skipped = False
    """Set by an `apply` that left the weights alone.

    Such a step does not prove that a joiner's `apply` is right.
    """
    gave_up = False
    """True if a SIGTERM ended the latest worker's wait for its first batches. It can only save."""

    def _apply_any(self, update: Update) -> object:
        update, departs = last_word.heard(update)
        if self.sampler and departs:
            self._before_last_word = self.sampler.state_dict()
        self.skipped = False
        self.apply(update)
        return SKIPPED if self.skipped else None

    def say(self, core: api.Worker, note: bytes) -> dict[str, Any] | None:
        """Commits the last member's parting note, which `last_word` describes.

        Returns the sampler's state from before that step, or None if the group did not take it.
        """
        self._before_last_word = None
        patience = threading.Timer(last_word.PATIENCE_S, core.interrupt)
        shortage.start(patience)
        try:
            self._commit_note(core, note)
        finally:
            patience.cancel()
        return self._before_last_word

    def _commit_note(self, core: api.Worker, note: bytes) -> None:
        core.commit(None, note=note)

    def worker(self, core: api.Worker) -> Worker:
        return Worker(self, core)

    def step_of(self, core: api.Worker) -> int:
        return core.step

    def place(self, core: api.Worker) -> tuple[int, int, int]:
        """The rank, size and inner step that the next batch is for."""
        return core.rank, core.size, 0

    def seat(self, core: api.Worker) -> object:
        """Returns a key that changes whenever another batch may have become this worker's."""
        return core.step, core.ranked, core.statistics().reloads, self.place(core)

    def rehearses(self, core: api.Worker) -> bool:
        """Whether its next gradient will be dropped, for lack of a rank."""
        return not core.ranked

    def drain(self, core: api.Worker) -> Commit | None:
        """In a handover, sends all that was trained, and raises `HandedOver`. None in no handover.

        It returns if a recovery has ended the handover. The gradient in hand is then gone.
        """
        return None

    def finished(self) -> bool:
        """Whether `batches` is at its end."""
        return bool(self.sampler and self.sampler.done)

    def put_back(self, core: api.Worker, faulty: bool, samples: Sequence[int] = ()) -> None:
        """Returns the current batch to the sampler, even if the rest of the share is used."""
        if self.sampler:
            named = samples if len(self.note) < MAX_NOTE_BYTES // 4 else ()
            self.note += self.sampler.put_back(self.place(core)[2], faulty=faulty, samples=named)

    def send(self, core: api.Worker, gradient: Any, weight: float) -> Commit:
        """Commits the gradient with the pending note.

        If the note is too long, commits no gradient, so that the whole share is handed out again.
        """
        note, self.note = self.note, b""
        if len(note) > MAX_NOTE_BYTES:
            return core.commit(None)
        return core.commit(gradient, weight, note=note)

    def discard(self, core: api.Worker) -> Commit:
        """Commits for a batch that was this worker's before a `poll` moved it on."""
        self.put_back(core, faulty=False)
        return self.sit_out(core)

    def repair_seeded(self, core: api.Worker) -> None:
        """Restores seeded values that are no longer finite.

        It runs before every call to the core, which may copy them for a joiner.
        """
        if names := self.seeded.repair():
            log.warning(
                "Put back %d values on %s that were not finite after step %d, such as %r.",
                *(len(names), core.name, self.step_of(core), names[0]),
            )

    @contextlib.contextmanager
    def training(self) -> Iterator[None]:
        """Spans the life of a `Worker`."""
        yield

    def measuring(self) -> contextlib.AbstractContextManager[None]:
        """Spans a commit on each rank, from before it waits for the loss."""
        return contextlib.nullcontext()

    @abstractmethod
    def editing(self, core: api.Worker, undo: bool) -> contextlib.AbstractContextManager[None]: ...

    def take_empty_step(self, core: api.Worker) -> None:
        """A step of the group that trains on nothing, and is none of the program's."""
        self.discard(core)

    def save(self, core: api.Worker, path: Path | str) -> Path | str:
        return core.save(path)

    def review_rescue(self, core: api.Worker) -> None:
        core.controls.review_rescue()

    @abstractmethod
    def update_bytes(self) -> int: ...

    @abstractmethod
    def apply(self, update: Update) -> None:
        """The only thing that changes the replicated state, in live steps and in catch-up."""

    @abstractmethod
    def commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit: ...

    @abstractmethod
    def sit_out(self, core: api.Worker) -> Commit:
        """Commits for a worker that has no batch, so that the group need not wait for it."""


class Worker:
    """A member of the group. Leaving the `with` block leaves the group."""

    def __init__(self, training: Training, core: api.Worker) -> None:
        self._training, self.core = training, core
        handled.note_beginning()
        core.controls.adapt(lambda: filter(None, [training.sampler]))
        self._closed = self._is_editing = False
        self._commits = 0
        self._seen, self._watch = Seen(), SourceWatch()
        self._dealt_for: object = None
        self._in_hand: Batch | None = None
        self._idle_since: float | None = None
        """Since when `batches` has given the program nothing."""
        self._deals = self._between_batches = False
        """Whether `batches` is in use, and whether its latest batch has been committed."""
        self._exit = _entered(training, core)
        self._exit.enter_context(training.training())
        self._gave_up = training.gave_up
        training.seeded.keep()

    def commit(self, loss: torch.Tensor | float | None = None, weight: float = 1.0) -> Commit:
        """Contributes the model's gradients, and takes the step.

        It replaces clipping, each `step()` and `update()`, and `zero_grad()`.

        `weight` is this gradient's share of the mean, such as its number of tokens.
        """
        require_weight(weight)
        if isinstance(loss, torch.Tensor):
            with self._training.measuring():
                return self._commit_metered(loss.item(), weight)
        return self._commit_metered(loss, weight)

    def _commit_metered(self, number: float | None, weight: float) -> Commit:
        self.core.controls.meter.enter(time.monotonic())
        result, training = self._commit(number, weight), self._training
        if weight != NO_WEIGHT:
            norm, rate = training.gradient_norm, training.inner_rate
            self.core.controls.meter.stepped(time.monotonic(), number, norm, rate)
        self._meter(float(weight) if result.used and weight != NO_WEIGHT else 0.0)
        return result

    def _meter(self, tokens: float) -> None:
        self.core.controls.meter.used = self._training.used
        sampler = self._training.sampler
        self.core.controls.meter.dealt = sampler.dealt if sampler else None
        if sampler and sampler.state["sources"]:
            self.core.controls.meter.sources = self._watch.read(
                time.monotonic(), sampler, self.rank
            )
        self.core.controls.meter.leave(time.monotonic(), self.step, tokens, self.loss)

    def _commit(self, loss: float | None, weight: float) -> Commit:
        self._idle_since = None
        with self._committing():
            self._training.state.require_unreplaced()
            if self._dealt_for and self._dealt_for != self._training.seat(self.core):
                return dataclasses.replace(self._training.discard(self.core), used=False)
            try:
                drained = self._training.drain(self.core)
                return drained or self._training.commit(self.core, loss, weight)
            except GaveUp:
                self._gave_up = True
                return Commit(self.step, None, (), False)

    @contextlib.contextmanager
    def editing(self, undo: bool = False) -> Iterator[None]:
        """A block in which the program may change the replicated state, between two commits.

        Every worker must make the same change at the same step. With `undo`, the model's
        parameters and buffers are put back afterwards, so any worker may do as it likes with them.
        """
        self._require_free()
        self._is_editing = True
        try:
            with self._training.editing(self.core, undo):
                yield
            self._training.state.require_unreplaced()
        except NotReproducible:
            self.close()
            raise
        finally:
            self._is_editing = False

    def _require_free(self) -> None:
        if self._closed:
            raise WorkerClosed("This worker has left the group. Join again.")
        if self._is_editing:
            raise ValueError("Leave the `editing` block first. Nothing was changed.")

    def ready(self) -> None:
        """Waits until this worker's next gradient will count. The group then waits for that one.

        Without this call, a `Replica` joiner's first gradient is dropped, and nobody waits for it.
        That is the default, since a first step that compiles would hold the group up. Call this if
        the first step is an ordinary one: journal/torch-start.md.
        """
        training = self._training
        if training.rehearses(self.core):
            with self._committing():
                # Asks for a rank at once. A first commit would fault in its memory before asking.
                self.core.poll()
                if training.rehearses(self.core):
                    training.sit_out(self.core)
                training.state.complete()

    def batches(self, dataset: Any, **options: Any) -> Iterator[Any]:
        """Yields this worker's batches until the sampler is done. Call `commit` once for each.

        `options` are those of `DataLoader`, such as `num_workers` and `collate_fn`. A sample that
        is None is a failed read, unless `filters=True` says that the data set drops it on purpose.
        For a mixture, `dataset` is a dict of the data sets that this worker's lab may read.
        """
        sampler = require_sampler(self._training)
        loader = Loader(sampler, dataset, options, seen=self._seen)
        if sampler.sources:
            datasets.require_own(sampler, dataset, self.name)
        return self._batches(sampler, loader.load)

    def _batches(self, sampler: Sampler, read: Callable[[int, int, int], Any]) -> Iterator[Any]:
        def load(*place: int) -> Any:
            with self.core.controls.waiting_for_data():
                return read(*place)

        self._idle_since = None
        while not (self._training.finished() or self._gave_up):
            if self._idle_since and self.core.controls.ends_idling(self._idle_since):
                return
            place, commits = self._training.place(self.core), self._commits
            self._deals, self._between_batches = True, False
            if self.core.controls.must_drain or not (batch := sampler.batch(*place)):
                yield from self._without_batch()
            elif isinstance(loaded := load(*place), Unreadable):
                self._training.put_back(self.core, faulty=True, samples=loaded.samples)
                yield from self._without_batch()
            else:
                self._dealt_for, self._in_hand = self._training.seat(self.core), batch
                yield loaded
            if self._commits != commits + 1:
                raise ValueError(
                    f"Call commit() once for each batch, not {self._commits - commits} times. To "
                    "accumulate gradients, split the batch."
                )

    def _without_batch(self) -> Sequence[Any]:
        """Commits for this step. A subclass may give the loop one thing to commit for instead."""
        self._sit_out()
        return ()

    def _sit_out(self) -> None:
        """Commits without a batch.

        After a SIGTERM, `batches` ends if no batch comes soon, so that the program can save.
        """
        self.core.controls.meter.enter(began := time.monotonic())
        self._idle_since = self._idle_since or began
        with self._committing():
            try:
                if not self._training.drain(self.core):
                    self._training.sit_out(self.core)
                self._gave_up = self.core.controls.gives_up(began)
            except GaveUp:
                self._gave_up = True
        self._meter(0.0)

    @contextlib.contextmanager
    def _committing(self) -> Iterator[None]:
        self._require_free()
        try:
            if self._gave_up:
                raise GaveUp
            self._training.repair_seeded(self.core)
            yield
        except SwarmfillError:
            self.close()
            raise
        self.core.controls.trains_on()
        if self.core.controls.is_rescue_due and not self._training.finished():
            self._training.review_rescue(self.core)
        self._commits += 1
        self._dealt_for = self._in_hand = None
        self._between_batches = self._deals

    @property
    def step(self) -> int:
        """How many optimizer steps the model has been through."""
        return self._training.step_of(self.core)

    @property
    def loss(self) -> float:
        """The mean of the losses that the last update's contributors gave to `commit`."""
        return self._training.loss

    @property
    def gradient_norm(self) -> float | None:
        """Under a DiLoCo, that of this worker's last step, before any clipping."""
        return self._training.gradient_norm

    @property
    def samples_used(self) -> int:
        """How many samples the group has been through, in all epochs. It is 0 with no sampler."""
        return self._counts().samples

    @property
    def tokens_used(self) -> int:
        """The sum of the weights that the group has given to `commit`, as far as it has synced."""
        return self._counts().tokens

    @property
    def used(self) -> Used | None:
        return self._training.used

    def _counts(self) -> Used:
        if (used := self.used) is None:
            raise ConfigError("Only StreamingDiLoCo counts the group's samples and tokens.")
        return used

    @property
    def rank(self) -> int:
        return self._training.place(self.core)[0]

    @property
    def size(self) -> int:
        return self._training.place(self.core)[1]

    @property
    def name(self) -> str:
        return self.core.name

    @property
    def address(self) -> str:
        return self.core.address

    @property
    def report(self) -> JoinReport | None:
        return self.core.report

    def save(self, path: Path | str) -> Path | str:
        """Writes this worker's copy of the state as a checkpoint, and returns its path or URL."""
        try:
            return self._training.save(self.core, path)
        except SwarmfillError:
            if self._is_editing and (seals := self._training.state.seals) and seals.is_altered():
                raise SwarmfillError(
                    "Cannot save in `editing`, while frozen weights hold other values. Nothing "
                    "was written. Save after the block."
                ) from None
            raise

    def statistics(self) -> Statistics:
        return self.core.statistics()

    def close(self) -> None:
        error, batch, self._in_hand = handled.own(sys.exception()), self._in_hand, None
        is_own = isinstance(error, Exception) and not isinstance(error, SwarmfillError)
        if not is_own or self.core.controls.is_noticed:  # A notice also kills a program's loaders.
            batch = None
        self.core.controls.note_ending()
        if batch:
            log.error(
                "%s ends this worker on the samples %s.",
                type(error).__name__,
                require_sampler(self._training).order.named(batch),
            )
        # With several ranks, the error may only mean that another rank was killed.
        alone = not (torch.distributed.is_available() and torch.distributed.is_initialized())
        if batch and alone:
            self.core.bid_farewell(batch.seed)
        elif self._between_batches or not self._training.sampler:
            # Any way out of a sampler's batch, even a quiet one, may be that batch's fault.
            self.core.bid_farewell(None)
        closed, self._closed = self._closed, True
        with contextlib.ExitStack() as stack, self._exit:
            if batch and alone and not closed and self.core.ranked and self.core.size == 1:
                self._say_last_word(batch, stack)
            elif not (closed or isinstance(error, Exception | KeyboardInterrupt)):
                self._pass_on_edit()

    def _pass_on_edit(self) -> None:
        """It stays until another worker has its edit, which only an audit can show."""
        controls, began = self.core.controls, time.monotonic()
        if self._gave_up or self._is_editing or not controls.owes_edit:
            return
        log.info("This worker leaves once another has pulled its declared edit.")
        with contextlib.suppress(SwarmfillError):
            while time.monotonic() < began + _PASS_ON_S and not controls.is_overdue(began):
                self._training.take_empty_step(self.core)
                if not controls.owes_edit:
                    return
                time.sleep(_EMPTY_STEP_S)

    def _say_last_word(self, batch: Batch, stack: contextlib.ExitStack) -> None:
        """Tells the standbys on which batch the last member failed.

        Its own sampler is then rewound, since this process may found a run again and retry that
        batch.
        """
        sampler = require_sampler(self._training)
        with contextlib.suppress(SwarmfillError):
            if before := self._training.say(self.core, last_word.note(batch.seed)):
                stack.callback(sampler.rewind, before)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()


class Standby:
    """A spare that holds the group's model, and has no vote and no gradient."""

    def __init__(self, training: Training, core: api.Standby) -> None:
        self._training, self.core = training, core
        self._exit, self._after = _entered(training, core), AfterPromotion()
        core.controls.note_seeded()

    def promote(self, then: Callable[[], object] | None = None) -> None:
        """Makes `wait` return. Safe from any thread, and in a signal handler.

        `wait` calls `then` last, once it has loaded a member's seeded state. Set a seed there.
        """
        self._after.add(then)
        self.core.promote()

    def wait(self) -> Worker:
        """Applies the group's updates until this worker is promoted and a member."""
        worker = self._exit.enter_context(self._training.worker(self.core.wait()))
        self._after.run()
        self._training.seeded.keep()
        return worker

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self._exit.close()


def _entered(training: Training, core: api.Worker | api.Standby) -> contextlib.ExitStack:
    """Runs `after_load` for parts that have just arrived, and leaves the group if that raises."""
    with contextlib.ExitStack() as stack:
        stack.enter_context(core)
        training.state.complete()
        return stack.pop_all()


def named(name: str, given: T | Sequence[T] | None, kind: type[T]) -> dict[str, T]:
    """One object or a list of them, under the names that they have in the state."""
    if isinstance(given, Sequence):
        found = {f"{name}{index}": each for index, each in enumerate(given)}
    else:
        found = {} if given is None else {name: given}
    for key, each in found.items():
        if not isinstance(each, kind):
            raise ConfigError(f"{key} must be a {kind.__name__}, not {type(each).__name__}")
    return found


def sampler_entries(
    sampler: Sampler | None, inner_steps: int | None
) -> tuple[dict[str, Sampler], dict[str, object]]:
    """What a sampler adds to a `TorchState`'s objects and settings."""
    if sampler is None:
        return {}, {}
    if not isinstance(sampler, Sampler):
        raise ConfigError(f"sampler must be a swarmfill.Sampler, not {type(sampler).__name__}")
    if inner_steps not in (None, sampler.state["inner_steps"]):
        raise ConfigError(f"make the sampler with inner_steps={inner_steps}")
    settings: dict[str, object] = {}
    if sampler.fingerprint is not None:
        settings["the data's fingerprint"] = sampler.fingerprint
    for name, source in sampler.sources.items():
        settings[f"the source {name}"] = source.identity
    settings["the sampler's length"] = sampler.length
    return {"sampler": sampler}, settings


def require_sampler(training: Training) -> Sampler:
    if not training.sampler:
        raise ConfigError("batches() needs a sampler: pass sampler=swarmfill.Sampler(...)")
    return training.sampler


def require_weight(weight: float) -> float:
    if not 0 < weight < math.inf:
        raise ValueError(f"A gradient's weight must be positive and finite, not {weight}.")
    return weight


def require_clip_norm(clip_norm: float | None) -> float | None:
    if clip_norm is not None and not clip_norm > 0:
        raise ConfigError(f"clip_norm must be above 0, not {clip_norm}")
    return None if clip_norm is None else float(clip_norm)
