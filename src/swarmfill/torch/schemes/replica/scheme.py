"""Data-parallel training: every step, all workers apply the mean of their gradients."""

from __future__ import annotations

import contextlib
import dataclasses
import logging
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch.amp.grad_scaler import GradScaler
from torch.nn.modules.module import register_module_parameter_registration_hook
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from swarmfill.checkpoint import ancestry
from swarmfill.config import Config
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError, NotReproducible
from swarmfill.torch import portable
from swarmfill.torch.compat import sleepers, stepping
from swarmfill.torch.compat.wrappers import bare
from swarmfill.torch.member import (
    NO_WEIGHT,
    Worker,
    named,
    require_clip_norm,
    sampler_entries,
)
from swarmfill.torch.ranks.team import open_model
from swarmfill.torch.schemes import stages
from swarmfill.torch.schemes.base import Scheme
from swarmfill.torch.schemes.gradients import GradientWatch
from swarmfill.torch.schemes.local.frozen_rows import FrozenRows
from swarmfill.torch.schemes.local.live import mute_gradients
from swarmfill.torch.schemes.padding import padding_in
from swarmfill.torch.schemes.replica.compression import Dense
from swarmfill.torch.schemes.replica.counts import Counts
from swarmfill.torch.schemes.replica.marks import Marks
from swarmfill.torch.schemes.replica.max_norm import MaxNorms
from swarmfill.torch.schemes.replica.schedule_free import Modes
from swarmfill.torch.schemes.scaling import (
    broken_workers,
    expects_overflow,
    may_be_overflow,
    undo_backoffs,
    unscale,
    update_scale,
)
from swarmfill.torch.schemes.vector import Vector
from swarmfill.torch.state.average import Average
from swarmfill.torch.state.components import Stateful
from swarmfill.torch.state.division import Division
from swarmfill.torch.state.finite import SeededGuard
from swarmfill.torch.state.keeping import values_kept
from swarmfill.torch.state.names import accept_plain_names
from swarmfill.torch.state.restoring import EMPTY_STEPS
from swarmfill.torch.state.torch_state import TorchState
from swarmfill.updates.results import Commit, Update
from swarmfill.worker import api

log = logging.getLogger(__name__)

_NAME_AGAIN_STEPS = 100


class Replica(Scheme):
    """One worker's copy of a model, its optimizers, and whatever else changes with each step.

    Change any of them only in `after_step(step)`, which also runs for the steps that a joiner
    replays. `extra` objects are replicated; `seeded` ones differ by worker, and a joiner gets one
    member's. `after_load()` runs when the group's state has replaced this one.
    """

    further_settings: Mapping[str, Any] = {}
    """What every worker of a subclass must have been started with."""

    def __init__(
        self,
        model: torch.nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
        scaler: GradScaler | None = None,
        *,
        clip_norm: float | None = None,
        compression: Dense | None = None,
        ema_decay: float | None = None,
        sampler: Sampler | None = None,
        extra: Mapping[str, Stateful] | None = None,
        seeded: Mapping[str, Stateful] | None = None,
        constant_buffers: Sequence[str] = (),
        local_buffers: Sequence[str] = (),
        summed_buffers: Sequence[str] = (),
        device: torch.device | str | None = None,
        after_step: Callable[[int], object] | None = None,
        after_load: Callable[[], object] | None = None,
        probe: bool = True,
    ) -> None:
        optimizer, scheduler, scaler = bare(optimizer, scheduler, scaler)
        self._optimizers = named("optimizer", optimizer, Optimizer)
        self._schedulers = named("scheduler", scheduler, LRScheduler)
        objects: dict[str, Stateful] = {**self._optimizers, **self._schedulers}
        objects |= named("scaler", scaler, GradScaler)
        samplers, of_sampler = sampler_entries(sampler, inner_steps=1)
        objects |= samplers
        if sampler:
            sampler.require_no_labs()
        settings: dict[str, Any] = {**of_sampler, **self.further_settings}
        self._scaler = scaler if scaler and scaler.is_enabled() else None
        self._model = model
        self._weights, self.team = open_model(model, constant_buffers, local_buffers, device)
        if team := self.team:
            team.step_whole(self._optimizers.values(), self._schedulers, self._scaler, extra or {})
            after_step, after_load = team.after_step(after_step), team.after_load(after_load)
        # With `after_step`, every step gives the ranks all their rows anew.
        self._frozen_rows = FrozenRows(self._weights, None, None if after_step else team)
        self._modes = Modes(self._weights.model, self._optimizers.values())
        self._modes.train()
        self._max_norms = MaxNorms(self._weights)
        self._average = None
        if ema_decay is not None:
            own = self._weights.replicated
            self._average = objects["ema"] = Average(self._optimized(own), ema_decay)
            settings = {**settings, "ema_decay": self._average.decay}
            accept_plain_names(model)
        if taken := objects.keys() & (extra or {}).keys():
            raise ConfigError(f"the name {min(taken)!r} is taken; choose another")
        self._clip_norm = require_clip_norm(clip_norm)
        self._compression = compression or Dense()
        self.reduction = self._compression.reduction
        self._counts = Counts(self._weights, summed_buffers)
        if self._counts.sizes:
            if self.reduction != "mean" or self.team:
                why = "several ranks count apart" if self.team else "compression would round them"
                raise ConfigError(f"summed_buffers cannot be summed, since {why}")
            settings = {**settings, "summed_buffers": self._counts.sizes}
        self._after_step, self._after_load = after_step, after_load
        objects |= extra or {}
        self.state = TorchState(
            self._weights,
            objects,
            seeded=seeded,
            settings={"clip_norm": self._clip_norm, "compression": self._compression, **settings},
            after_values=self._took_values,
            after_restore=self._restored,
            after_load=self._loaded,
            probe=probe,
        )
        hooked = "after_step may touch any parameter" if after_step else ""
        self.division = Division(self.state, objects, probe, hooked)
        self.sampler = sampler
        self.seeded = SeededGuard(self._weights, seeded, self.state.statistics)
        self._padding = padding_in(self._weights.source)
        self._vector = self._new_vector(self._trained())
        self._watch = GradientWatch()
        self._idle = False
        self.had_no_batch = False
        """Whether no worker had a batch in the last step. The program never sees such a step."""
        self._restored_step: int | None = None
        self._named: tuple[int, tuple[str, ...]] | None = None
        self._marks = self._mark()
        self._applying = False
        self._leave: Callable[[], object] = bool
        self._skipped: set[int] = set()
        self._clipping = 0, 1.0
        """The step of this worker's last commit, and what its gradient was scaled by."""
        if team:
            team.attach(self, self._weights.replicated.values())

    def ema(self) -> dict[str, torch.Tensor]:
        """The averages of the optimized parameters, under their names in the model. Read only."""
        if not (average := self._average):
            raise ConfigError("This Replica keeps no average: make it with ema_decay=...")

        def read() -> dict[str, torch.Tensor]:
            return {name.removeprefix("model."): each for name, each in average.values().items()}

        return self.team.sharded("ema", read) if self.team else read()

    def step_of(self, core: api.Worker) -> int:
        return self.counted(core.step)

    def counted(self, group_step: int) -> int:
        """The program's step at the group's present step. See journal/empty-steps.md."""
        return group_step - int(self.state.notes.get(EMPTY_STEPS, 0))

    def _restored(self, step: int, settings: Mapping[str, str]) -> None:
        self._restored_step = step

    def _found(self, config: Config, size: int, step: int) -> Worker:
        stages.take_over(self.sampler, self._model.parameters())
        if step != self._restored_step and EMPTY_STEPS in self.state.notes:
            if ancestry.ancestor_at(group_step := step + self.state.notes[EMPTY_STEPS], self.state):
                step = group_step  # The program gave the `step` of a worker that has closed.
            else:  # The program counts steps in its own way.
                del self.state.notes[EMPTY_STEPS]
        self._modes.train()
        self._max_norms.enforce(self._max_norms.names)
        return super()._found(config, size, step)

    def worker(self, core: api.Worker) -> Worker:
        self._leave, self._restored_step = core.close, None
        return super().worker(core)

    def _review(self) -> None:
        self._modes.train()
        super()._review()

    def update_bytes(self) -> int:
        return self._compression.update_bytes(self._vector)

    def commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit:
        if loss is None and self._needs_loss():
            raise ValueError("ReduceLROnPlateau follows the group's loss: call commit(loss).")
        if self._modes.evaluating:
            raise ValueError("The optimizer is in eval(). Call its train() before a forward pass.")
        if core.ranked:
            self._watch.check(self._vector.named, self._idle)
        if core.ranked and self.sampler and self.sampler.state["parts"]:  # After a streaming stage.
            batch, vector = self.sampler.span(*self.place(core)), self._vector
            mute_gradients(vector.params, stages.reached(self.sampler, batch, vector.named))
        return self._commit(core, loss, weight)

    def sit_out(self, core: api.Worker) -> Commit:
        self._modes.train()
        self._vector.clear()
        self._counts.clear()
        core.controls.note_unseen_step()
        return self._commit(core, None, NO_WEIGHT)

    @contextlib.contextmanager
    def editing(self, core: api.Worker, undo: bool) -> Iterator[None]:
        if self._modes.evaluating:
            raise ValueError("The optimizer is in eval(). Call its train() before the block.")
        self._require_unmarked()
        with core.controls.editing(seals=not undo):
            try:
                keeps = undo and not self.team  # Each rank keeps its own.
                with values_kept(self._model) if keeps else contextlib.nullcontext():
                    yield
                self._weights.adopt_constants()
            finally:
                self._modes.train()
                self._follow_freezing()
                self._marks = self._mark()

    def _require_unmarked(self) -> None:
        if changed := self._mark().changed_since(self._marks):
            raise NotReproducible(
                f"{changed!r} changed outside commit(), where a joiner cannot replay it, so this "
                "worker has left the group. Make the change in Replica's after_step or inside "
                "`with worker.editing():`, and take scheduler.step() out of the loop."
            )

    def _commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit:
        self._require_unmarked()
        self._frozen_rows.check()
        step = core.step
        contribution = self.contribution(loss, weight)
        self._skipped.clear()
        self._clipping = step + 1, 1.0
        finite = self._compression.finite(self._vector)
        if finite:
            self.note += self._compression.note(self._vector, weight)
        elif not may_be_overflow(self._scaler, loss):
            self.put_back(core, faulty=True)
        earlier, mismatches = self.seeded.earlier, core.controls.mismatches
        result = self.send(core, contribution if finite else None, weight)
        self.state.complete()
        if core.controls.mismatches > mismatches:
            self.seeded.undo_statistics(earlier, self.state.stepped_buffers)
        applied = result.used and step + 1 not in self._skipped
        counted = applied and weight != NO_WEIGHT
        # After a reload, the rounding error may come from a wrong state, so it is dropped.
        self._compression.settle(None if result.reloaded else counted, self._clipping[1])
        return dataclasses.replace(result, step=self.counted(result.step), used=applied)

    def contribution(self, loss: float | None = None, weight: float = 1.0) -> Any:
        """Takes the gradients off the parameters, and gives what is sent for them."""
        vector = self._vector
        unscale(self._scaler, self._optimizers.values())
        vector.fill([param.grad for param in vector.params], loss)
        self._counts.take(vector.counts, weight)
        self._watch.take(vector.named)
        return self._compression.encode(vector)

    def apply(self, update: Update) -> None:
        if not update.partial:
            self.state.complete()
        if self._modes.evaluating:
            self._modes.train()
        if self.team:
            self.team.applied = True
        # A caller's autocast would change the arithmetic, and a joiner replays outside it.
        with torch.autocast(self._vector.values.device.type, enabled=False):
            self._apply(update)

    def _apply(self, update: Update) -> None:
        vector = self._vector
        only = self.division.positions(update, vector.named)
        # The norm is of the whole mean, whatever the scope.
        decoded = None if self._clip_norm else only
        finite = bool(update.contributors) and self._compression.decode(update, vector, decoded)
        self.loss = vector.loss if update.contributors else math.nan
        self._idle = bool(update.contributors) and not vector.flags.any()
        self._counts.clear()
        finite, empty = finite and self._clip(update.step, only), self._is_empty(update)
        self.skipped = empty or not finite
        if not finite:
            self._skipped.add(update.step)
        elif not empty:
            self._counts.hand_out(self._compression.counts_in(update, vector))
            self._wake_sleepers()
            with self.division.stepping(update, vector.hand_out(only)):
                self._step_optimizers(self.counted(update.step))
            vector.clear()
            limited = (name for name in self._max_norms.names if name in vector.named)
            self._max_norms.enforce(self.division.names(update, limited))
            if self._average:
                self._average.step(self.division.names(update, self._average.tensors))
        if not empty:
            self._handle_overflow(update, finite)
        if self.sampler:
            undo_backoffs(self._scaler, self.sampler.advance(update, applied=finite))
        self.had_no_batch = empty and not self._used_up_a_batch()
        if self.had_no_batch:
            self.state.notes[EMPTY_STEPS] = self.state.notes.get(EMPTY_STEPS, 0) + 1
        else:
            self._step_schedulers(step := self.counted(update.step))
            if self._after_step:
                with self._weights.noting_changes(self.state.stepped_buffers):
                    self._after_step(step)
                self._weights.adopt_constants()
                self._follow_freezing()
        self._counts.clear()
        self._marks = self._mark()

    def _is_empty(self, update: Update) -> bool:
        """Whether all who committed sat the step out. The sum of their weights is rounded."""
        weightless = update.weight < 2 * NO_WEIGHT * len(update.contributors)
        return not update.nonfinite and (not update.contributors or (self._idle and weightless))

    def _used_up_a_batch(self) -> bool:
        """Whether a step without a gradient counts all the same."""
        return False

    @contextlib.contextmanager
    def training(self) -> Iterator[None]:
        self._follow_freezing()
        self._marks = self._mark()
        self._compression.settle(None)  # An earlier worker may have closed inside a commit.
        with contextlib.ExitStack() as hooks:
            for optimizer in self._optimizers.values():
                hooks.enter_context(optimizer.register_step_pre_hook(self._refuse_own_step))
            hooks.enter_context(register_module_parameter_registration_hook(self._on_registration))
            hooks.enter_context(self._max_norms.taken_over())
            if not self.team:
                hooks.enter_context(self._modes.taken_over(self._leave))
            yield

    def _on_registration(self, module: torch.nn.Module, name: str, param: torch.Tensor) -> None:
        self._marks.excuse_parametrization(module, param)

    def _handle_overflow(self, update: Update, stepped: bool) -> None:
        """Names those that were left out, and backs the loss scale off on every worker alike."""
        broken = broken_workers(self._scaler, self.state.notes, update)
        scaled = expects_overflow(self._scaler)
        failed = zip(update.nonfinite, update.nonfinite_ranks, strict=False)
        # A worker that left a note has blamed its batch, which explains the failure.
        unexplained = [n for n, rank in failed if rank not in update.notes and n not in broken]
        expected = scaled and bool(unexplained if update.nonfinite else not stepped)
        level = logging.DEBUG if expected else logging.WARNING
        news = (level, update.nonfinite) != self._named or update.step % _NAME_AGAIN_STEPS == 0
        self._named, step = (level, update.nonfinite), self.counted(update.step)
        if update.nonfinite and news:
            names = ", ".join(update.nonfinite)
            log.log(level, "Step %d left out %s: the gradient is not finite.", step, names)
        if not stepped:
            log.log(level, "Skipped step %d: the group has no finite gradient.", step)
        update_scale(self._scaler, (stepped or scaled) and not expected, self._vector.values.device)

    def _clip(self, step: int, only: Sequence[int] | None) -> bool:
        """Clips the gradient, and returns False if its norm overflows.

        PyTorch's own norm is not used, since its bits depend on the machine.
        """
        if self._clip_norm is None:
            return True
        norm = portable.norm(self._vector.values)
        if self._clip_norm < norm < math.inf:
            self._vector.scale(factor := self._clip_norm / (norm + 1e-6), only)
            if step == self._clipping[0]:
                self._clipping = step, factor
        return math.isfinite(norm)

    def _wake_sleepers(self) -> None:
        vector = self._vector
        due = {id(param) for param, flag in zip(vector.params, vector.flags, strict=True) if flag}
        trained = set(map(id, vector.params))
        for optimizer in self._optimizers.values():
            if sleepers.wakes_late(optimizer, due):
                sleepers.fill_in(optimizer, lambda param: id(param) in trained)

    def _step_optimizers(self, step: int) -> None:
        self._applying = True
        try:
            for optimizer in self._optimizers.values():
                stepping.step(optimizer, step)
        finally:
            self._applying = False

    def _step_schedulers(self, step: int) -> None:
        for scheduler in self._schedulers.values():
            stepping.step_scheduler(scheduler, self.loss)

    def _refuse_own_step(self, *_: object) -> None:
        if not self._applying:
            stepping.refuse_own_step()

    def _needs_loss(self) -> bool:
        return any(isinstance(each, ReduceLROnPlateau) for each in self._schedulers.values())

    def _loaded(self) -> None:
        if self._after_load:
            self._after_load()
        self._took_values()

    def _took_values(self) -> None:
        self.seeded.keep()
        self._follow_freezing()
        self._marks = self._mark()

    def _optimized(self, named: Mapping[str, torch.Tensor]) -> dict[str, torch.Tensor]:
        groups = [group for each in self._optimizers.values() for group in each.param_groups]
        optimized = {id(param) for group in groups for param in group["params"]}
        return {name: param for name, param in named.items() if id(param) in optimized}

    def _trained(self) -> dict[str, torch.Tensor]:
        return {
            name: param
            for name, param in self._optimized(self.state.tensors).items()
            if param.requires_grad or id(param) not in self._weights.names
        }

    def _follow_freezing(self) -> None:
        trained = self._trained()
        if list(map(id, trained.values())) != list(map(id, self._vector.params)):
            self._vector = self._new_vector(trained)

    def _new_vector(self, trained: Mapping[str, torch.Tensor]) -> Vector:
        optimizers = filter(stepping.is_sparse, self._optimizers.values())
        held = {id(param) for each in optimizers for param in stepping.params_of(each)}
        sparse = {name for name, param in trained.items() if id(param) in held}
        return Vector(trained, self._counts.size, self._padding, sparse)

    def _mark(self) -> Marks:
        return Marks(self.state.tensors, self._optimizers, self._schedulers)
