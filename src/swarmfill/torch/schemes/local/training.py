"""The trainer's side of a scheme whose steps are local, and whose group a `SyncThread` answers."""

from __future__ import annotations

import atexit
import contextlib
import logging
import math
import threading
import time
from abc import abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Generic, TypeVar, cast

import torch
from torch.utils import _pytree as pytree

from swarmfill.config import Config, require_whole
from swarmfill.data.lending import Borrower, Lender
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError
from swarmfill.outer.progress import Progress, Timing
from swarmfill.outer.recipe import Recipe
from swarmfill.outer.screening import Memory
from swarmfill.state.arrivals import Arrivals
from swarmfill.state.layout import Description, Load
from swarmfill.torch.compat.numbers import as_number
from swarmfill.torch.device.devices import Device
from swarmfill.torch.member import GaveUp, Worker
from swarmfill.torch.memory import kept_from_children
from swarmfill.torch.schemes import stages
from swarmfill.torch.schemes.base import Scheme
from swarmfill.torch.schemes.local.averaged import Averaged
from swarmfill.torch.schemes.local.frozen_rows import FrozenRows
from swarmfill.torch.schemes.local.inner import Inner
from swarmfill.torch.schemes.local.spread import spread_inner
from swarmfill.torch.schemes.local.sync_thread import HUNG_S, SyncThread
from swarmfill.torch.schemes.scaling import may_be_overflow
from swarmfill.torch.state.keeping import values_kept
from swarmfill.torch.state.restoring import OWN, values_of
from swarmfill.torch.state.sharding import WrapperWatch
from swarmfill.torch.state.torch_state import TorchState
from swarmfill.torch.state.weights import Weights, reformed
from swarmfill.updates.results import Commit
from swarmfill.worker import api, notice
from swarmfill.worker.joining.moving import Adopt

log = logging.getLogger(__name__)

S = TypeVar("S", bound=SyncThread)
T = TypeVar("T")

_LAST_REVISION = (1 << 63) - 2
_WAITS_FOR = (
    "The handover waits for %s to return, for as long as its --drain allows. This run has no "
    "sampler, so the work that was not sent is otherwise lost."
)


class LocalState(TorchState):
    """A state that the sync thread captures and loads, while the forward pass runs."""

    unit = "group step"
    """For operators. Some of the group's steps only compare timings, and change no weight."""
    drains = True
    remedy = (
        "make it before `found`, or inside `with worker.editing():` on a run's only trainer. To "
        "evaluate other weights, use `editing(undo=True)`. If the loop is meant to move a frozen "
        "parameter, as it does a router's bias, name it in `averaged_parameters`, which averages "
        "it like a buffer"
    )
    before_load: Callable[[], None] | None = None
    arrivals: Arrivals | None = None
    adopt: Adopt | None = None
    keeper: threading.Thread | None = None
    """The thread that runs the forward passes."""
    schedules = b""
    """Seeded: where the inner schedulers were lately."""
    in_step = False
    """No load has begun since the trainer last took the group's news. One may fail half way."""
    entering_with: Recipe | None = None
    """A newcomer's recipe. Each load compares it, since a join may change runs on its way. A member
    stays if the run's is replaced."""
    _flags: bytes | None = None

    @property
    def devices(self) -> set[Device]:
        return self._devices

    def load(self, description: Description) -> Load:
        if self.before_load:
            self.before_load()
        if self.arrivals:
            self.arrivals.forget()
        self.in_step = False
        load = super().load(description)  # It writes nothing yet, and names any other model.
        if self.entering_with:
            values = values_of(description)
            stored = values[OWN]["notes"].get("sizes") or values["outer"].get("sizes")
            self.entering_with.require_fit(Memory.of(1, stored).recipe)
        return load

    def adopt_constants(self) -> None:
        self._weights.adopt_constants()

    def begin_run(self) -> None:
        super().begin_run()
        self._flags = super()._trained_flags()

    def _trained_flags(self) -> bytes:
        """As the run began. A loop that unfreezes a layer must not change the state by that."""
        return self._flags or super()._trained_flags()

    def keep_seeded(self) -> None:
        """Copies the seeded state between forward passes. A later GPU copy would queue behind
        one.
        """
        self.keeper = threading.current_thread()
        self._kept = pytree.tree_map_only(torch.Tensor, torch.Tensor.cpu, self._read_seeded())

    def _copy_seeded(self) -> dict[str, Any]:
        return self._kept if self.before_load else self._read_seeded()

    def _read_seeded(self) -> dict[str, Any]:
        return {**super()._copy_seeded(), "schedules": self.schedules}

    def _take_seeded(self, seeded: dict[str, Any]) -> None:
        super()._take_seeded(seeded)
        self.schedules = seeded.get("schedules", b"")

    def _take_flags(self, flags: bytes) -> None:
        super()._take_flags(flags)
        self._flags = flags


class LocalTraining(Scheme, Generic[S]):
    state: LocalState
    _inner: Inner
    _averaged: Averaged
    _frozen_rows: FrozenRows
    _samples_per_step: int | None = None

    def __init__(
        self,
        sampler: Sampler | None,
        after_load: Callable[[], object] | None,
        inner_differs: bool,
        inner_revision: int,
    ) -> None:
        self._differs = inner_differs
        self._revision = require_whole("inner_revision", inner_revision, 0, _LAST_REVISION)
        self._recipe: Recipe | None = None
        self.sampler, self._after_load = sampler, after_load
        self._lender = Lender(sampler) if sampler else None
        self._borrower = Borrower(sampler)
        self._core: api.Worker
        self._sync_thread: S | None = None
        self._peer: api.Worker | api.Standby | None = None
        self._progress, self._wrappers = Progress(), WrapperWatch()
        self._joining = self._outdated = self._finished = False
        self._step = 0
        self._share = 0, 1
        self._retry_backoffs = self._verdicts = 0
        self._left_at: tuple[str, int, int, list[int]] | None = None
        """How far the model's weights were into their lease when the worker left."""
        self._leftover: stages.Leftover | None = None

    def _take_model(self) -> None:
        """A founder's weights become the group's. After an earlier worker in this process:

        - Weights that `synced()` gave stand for the group's, which may have moved on since.
        - The weights that the worker left with first get what the group has done since, and the
          batches that they hold are not dealt again. A write before leaving is part of training.
        - Any others are taken as they are, unless they may hold batches that would be dealt again.
        """
        if self.sampler and self.sampler.leftover is not self._leftover:
            stages.take_over(self.sampler, self._model.parameters())
            self._left_at = None  # Another adapter has had the sampler since.
        left_at, own = self._left_at, False
        if left_at and self._inner.has_given():
            if self.state.in_step:
                self._restart()
        elif left_at and self._inner.has_marked():
            own = True
            if self.state.in_step:
                self._catch_up()
        elif left_at and self.sampler and self.state.in_step and self._may_hold_unsent_steps():
            raise stages.unknown_weights()
        if self._take_live() and own and left_at and self._lender:
            self._lender.adopt(*left_at)
        self._leave_over(None)
        self.state.in_step = False

    def _leave_over(self, state: dict[str, Any] | None) -> None:
        self._leftover = stages.Leftover(state, *self._inner.checksums()) if state else None
        if self.sampler:
            self.sampler.leftover = self._leftover

    def _read_recipe(self) -> Recipe | None:
        reader = self._inner.recipes
        self._recipe = (
            None if self._differs else reader.read(self._revision, self._samples_per_step)
        )
        return self._recipe

    def _found(self, config: Config, size: int, step: int) -> Worker:
        self._memory = self._memory.refounded(self._read_recipe())
        return super()._found(config, size, step)

    def _join(self, config: Config, on_progress: api.OnProgress | None) -> Worker:
        self._joining = True
        try:
            return super()._join(config, on_progress)
        finally:
            self._joining = False

    def _enter(self, how: Callable[..., T], config: Config, **options: Any) -> T:
        self._peer, self._progress = None, Progress()
        self.state.entering_with = None if how is api.found_now else self._read_recipe()
        try:
            peer = super()._enter(how, config, **options)
        finally:
            self.state.entering_with = None
        self._peer = cast(api.Worker | api.Standby, peer)
        return peer

    def _tell_progress(
        self, step: int, trained: bool, timings: Mapping[str, Timing], held: Collection[str]
    ) -> None:
        """Reports the trainers' progress for `status`. It runs in each `apply`, a standby's too."""
        if self._peer:
            self._peer.controls.tell_trainers(
                self._progress.heard(time.monotonic(), step, trained, timings, held)
            )

    def worker(self, core: api.Worker) -> Worker:
        self._core, began = core, time.monotonic()
        worker = Worker(self, core)  # It writes the weights, and waits for its first batches.
        core.extend_join(time.monotonic() - began)
        return worker

    @contextlib.contextmanager
    def training(self) -> Iterator[None]:
        self.state.keep_seeded()
        self._finished, self.state.in_step = False, True
        self.gave_up = False
        self._sync_thread = thread = self._new_sync_thread(self._core)
        self.state.before_load, thread.recipe = thread.before_reload, self._recipe
        self._lend_state(True)
        thread.start(self.state.devices)
        atexit.register(thread.close)  # PyTorch aborts a process that ends under a busy thread.
        try:
            with self._inner.guarded(), kept_from_children(self._own_tensors):
                try:
                    self._begin(thread)
                except GaveUp:
                    self.gave_up, self._step = True, self._group_steps()
                yield
        finally:
            atexit.unregister(thread.close)
            thread.close()
            self._sync_thread = self.state.before_load = None
            self._lend_state(False)
            self._left_at = None if self._outdated else (self._core.name, *self._borrower.progress)
            differs = self._left_at and self._borrower.has_begun and not self._finished
            self._leave_over(self._borrower.own_state(self._core.name) if differs else None)
            self._borrower.close()

    def _lend_state(self, is_lent: bool) -> None:
        if self.state.seals:
            self.state.seals.is_lent = is_lent
        self._pin(is_lent)

    def _pin(self, is_lent: bool = True) -> None:
        """Call it when no other weights can be swapped in."""
        if self.state.seals and is_lent:
            self.state.pin()
        else:
            self.state.unpin()

    @contextlib.contextmanager
    def editing(self, core: api.Worker, undo: bool) -> Iterator[None]:
        """The program can reach only the state's frozen weights and constant buffers."""
        assert self._sync_thread
        self._sync_thread.await_repair()
        seals, model = self.state.seals, self._model
        self._follow(core)
        if not undo:
            self._require_only_trainer()
        if seals and not undo:
            self._require_sealed(core)
        seen = self.team.wholes.model if self.team else model  # Its rows may be the ranks' own.
        reachable = {*map(id, seen.parameters()), *map(id, seen.buffers())}
        # Seals keep other values from being served. Any other state is hashed whole in each step.
        is_hashed = not seals and not reachable.isdisjoint(map(id, self.state.tensors.values()))
        with contextlib.ExitStack() as stack:
            if not undo:  # Or the group would drop this trainer, and a joiner would go on.
                core.controls.set_patience(HUNG_S)
                stack.callback(core.controls.set_patience, 0.0)
            if is_hashed or not undo:
                stack.enter_context(self._sync_thread.held())
                if not undo:  # The step that was under way may have ranked a joiner.
                    self._require_only_trainer()
                stack.enter_context(core.controls.editing(seals=not undo))
            if not undo:
                stack.enter_context(self._following_edit())
            elif not self.team:  # Each rank keeps its own.
                stack.enter_context(values_kept(model))
            yield
        if seals and not undo and core.controls.has_new_edit:  # Only a step shows it in the roots.
            with contextlib.suppress(GaveUp):
                self._sync_thread.take_step()
                for _ in core.controls.awaiting_second_copy():
                    time.sleep(notice.LOOK_EVERY_S)
                    self._sync_thread.take_step()

    @contextlib.contextmanager
    def _following_edit(self) -> Iterator[None]:
        try:
            with self._averaged.editing():
                yield
            self.state.adopt_constants()
        finally:
            if not (names := self.state.reformed()):
                self._pin()
        if names:
            raise reformed(names[0])

    def take_empty_step(self, core: api.Worker) -> None:
        assert self._sync_thread
        self._sync_thread.take_step()

    def _follow(self, core: api.Worker) -> None:
        """No swap is under way, so what the model's tensors are now is meant to stay."""
        core.controls.require_unedited(self.state.reformed())
        self._pin()

    def _require_only_trainer(self) -> None:
        if self._core.size > 1:
            raise ConfigError(
                "Under DiLoCo, trainers cannot all make an edit at the same step of the group. "
                "Nothing was changed. Use editing(undo=True) to evaluate other weights. To change "
                "frozen ones for good, restore a checkpoint, change them, and found a new run."
            )

    def _require_sealed(self, core: api.Worker) -> None:
        """A block's seal would hide an earlier change."""
        assert self.state.seals
        self.state.seals.verify(self.state.seals.exposed)
        core.controls.require_unedited()

    def save(self, core: api.Worker, path: Path | str) -> Path | str:
        """Saves a checkpoint, after any repair that the sync thread has under way."""
        with self._sync_thread.resting() if self._sync_thread else contextlib.nullcontext():
            if threading.current_thread() is self.state.keeper:
                self.state.keep_seeded()
            return core.save(path)

    def review_rescue(self, core: api.Worker) -> None:
        with self._sync_thread.resting() if self._sync_thread else contextlib.nullcontext():
            super().review_rescue(core)

    def step_of(self, core: api.Worker) -> int:
        return self._step

    def place(self, core: api.Worker) -> tuple[int, int, int]:
        """The core's rank and size change at any moment. These hold from one commit to the next."""
        return *self._share, self._borrower.reached

    def seat(self, core: api.Worker) -> object:
        """Needs no key: batches are leased, so `commit` sees by itself when one has moved."""
        return None

    def rehearses(self, core: api.Worker) -> bool:
        return False

    def finished(self) -> bool:
        return self._finished

    def put_back(self, core: api.Worker, faulty: bool, samples: Sequence[int] = ()) -> None:
        self._borrower.put_back(faulty, samples)

    def measuring(self) -> contextlib.AbstractContextManager[None]:
        return self._inner.measuring()

    def commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit:
        """A loop that loads its own batches commits with no gradient when it was dealt none."""
        if not self.team:
            self._wrappers.check(self._model)
        assert self._sync_thread
        self._sync_thread.await_repair()
        if not self._outdated:  # If it is, this step is dropped, and the ranks get other rows.
            self._frozen_rows.check(self.state.seals)
        self._follow(core)
        idle = all(param.grad is None for param in self._inner.params.values())
        if self.sampler and idle and not self._borrower.in_hand:
            return self.sit_out(core)
        return self._commit(core, None if loss is None else as_number(loss), as_number(weight))

    def drain(self, core: api.Worker) -> Commit | None:
        """Sits out until the handover ends, since its last record needs this worker's root too."""
        last, has_said, named = None, False, set[str]()
        while core.controls.handover:
            assert self._sync_thread
            self._sync_thread.await_repair()
            awaited = self._awaited  # One that returns is heard only in a later step.
            if new := ", ".join(sorted(awaited - named)):
                log.warning(_WAITS_FOR, new)
            named = awaited
            last, is_drained = self._drain_step(self._sync_thread)
            if is_drained and not (has_said or awaited or self._awaited):
                has_said = True
                core.controls.say_drained()
        return last

    @property
    def _awaited(self) -> set[str]:
        """A silent worker may only be paused, so a drain waits for it as long as it may last."""
        return set() if self.sampler else {*self._core.controls.dropouts}

    @abstractmethod
    def _drain_step(self, thread: S) -> tuple[Commit, bool]:
        """A step with no batch, and whether the group now has all that anybody has trained."""

    def _commit_note(self, core: api.Worker, note: bytes) -> None:
        assert self._sync_thread
        self._sync_thread.say_last(note)

    def _step_inner(self, core: api.Worker, loss: float | None, idle: bool) -> bool:
        """Trains on the batch in hand, or puts it back if its gradient is not finite.

        A bad batch is tried many times, which must not cost the loss scale a halving each.
        """
        inner, batch = self._inner, self._borrower.in_hand
        overflows, retried = (
            may_be_overflow(inner.scaler, loss),
            bool(batch and (batch.record.workers or batch.record.trial)),
        )
        backs_off = overflows if retried else loss is None or math.isfinite(loss)
        muted, began = stages.reached(self.sampler, batch, inner.params), time.monotonic()
        step = self.step_of(core)
        used = inner.step(step, self._scheduled(step), core.name, idle, backs_off, muted)
        self.gradient_norm, self.inner_rate = inner.gradient_norm(), inner.highest_rate()
        core.controls.meter.optimized(time.monotonic() - began)
        assert self._sync_thread
        (rate, is_by_recipe), own, run = inner.adaptive_rate(), self._recipe, self._memory.recipe
        conforms = bool(is_by_recipe and own and run and not own.difference(run))
        self._sync_thread.tell_step(inner.gradient_norm(), rate, conforms)
        if not used:
            self.put_back(core, faulty=not overflows)
            self._retry_backoffs += backs_off and retried
        if self.sampler and self._verdicts != (verdicts := self.sampler.verdicts):
            inner.undo_backoffs(self._retry_backoffs)
            self._retry_backoffs, self._verdicts = 0, verdicts
        self._borrower.step()
        return used

    def _scheduled(self, step: int) -> int:
        """The schedule's step at this inner step."""
        return step

    def scheduled_samples(self) -> int:
        """How far into the group's samples the schedule is, on any rank. 0 if it goes by steps."""
        return self._inner.scheduled_step() * (self._samples_per_step or 0)

    def _wind(self, step: int) -> None:
        self._inner.wind_schedulers(self._scheduled(step))
        self.state.schedules = self._inner.shared_schedules()

    def _spread(self, weights: Weights, inner: Callable[[Weights], Inner]) -> Inner:
        """With several ranks, each has an inner optimizer for its own rows."""
        if not (team := self.team):
            return inner(weights)
        self._after_load = team.after_load(self._after_load)
        own = inner(team.wholes.own_view(weights))
        team.wholes.stepped_by_ranks = set(map(id, own.stepped.values()))
        return spread_inner(team, own)

    def _loaded(self) -> None:
        """Notes a load. A member's trainer writes the weights later, as the sync thread must
        not.
        """
        self._outdated, self._left_at = True, None
        if not (self._sync_thread or self._joining):
            self._take_load()

    def _take_load(self, keeps_work: bool = False) -> None:
        """With `keeps_work`, the model has already been moved as far as the group's weights."""
        self._outdated, self.state.in_step = False, True
        self._averaged.frozen.hand_out()
        self._averaged.restart() if keeps_work else self._restart()
        self._inner.load(self._scheduled(self._group_steps()), self.state.schedules)
        self.state.schedules = self._inner.shared_schedules()
        if self._after_load:
            self._after_load()
        self.seeded.keep()
        self.state.keep_seeded()
        self._pin(is_lent=bool(self._sync_thread))

    @property
    @abstractmethod
    def _memory(self) -> Memory: ...

    @_memory.setter
    @abstractmethod
    def _memory(self, memory: Memory) -> None: ...

    @abstractmethod
    def _commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit: ...

    @abstractmethod
    def _new_sync_thread(self, core: api.Worker) -> S: ...

    @abstractmethod
    def _begin(self, thread: S) -> None:
        """Gets the trainer ready for its first step."""

    @abstractmethod
    def _catch_up(self) -> None:
        """Does to the model what a further commit would have, had the worker not left."""

    @abstractmethod
    def _may_hold_unsent_steps(self) -> bool:
        """Whether the last worker left with unsent steps, and the model is not the group's."""

    @abstractmethod
    def _take_live(self) -> bool:
        """Makes the model's weights the group's, and says whether that has changed any."""

    @abstractmethod
    def _own_tensors(self) -> Iterable[torch.Tensor]:
        """The group's weights and momentum, which the program never sees."""

    @abstractmethod
    def _group_steps(self) -> int:
        """The inner step that the group's weights are of."""

    @abstractmethod
    def _restart(self) -> None:
        """Gives the model the group's weights."""
