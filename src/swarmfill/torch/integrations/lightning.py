"""A Lightning strategy that makes its `Trainer` a worker."""

from __future__ import annotations

import math
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

import lightning
import torch
from lightning.pytorch import callbacks
from lightning.pytorch.loops import _FitLoop, _TrainingEpochLoop
from lightning.pytorch.loops.fit_loop import RestartStage
from lightning.pytorch.strategies import SingleDeviceStrategy
from lightning.pytorch.trainer import call
from lightning.pytorch.utilities.model_helpers import is_overridden

from swarmfill.errors import ConfigError
from swarmfill.torch.compat.versions import require_names
from swarmfill.torch.integrations.averaging import Averaging
from swarmfill.torch.integrations.group import (
    Group,
    Idle,
    Tally,
    require_one_process,
    require_values,
    seed_of,
)
from swarmfill.torch.integrations.lightning_states import kept_by
from swarmfill.torch.integrations.saved import Saved, require_saved
from swarmfill.torch.integrations.validation import Validation

__all__ = ["Group", "Strategy"]

require_names(
    lightning,
    {
        _FitLoop: "on_iteration_done restarted_mid_epoch _should_accumulate",
        _TrainingEpochLoop: "_num_ready_batches_reached",
        call: "_call_callback_hooks _call_lightning_module_hook",
        callbacks.EarlyStopping: "_should_skip_check",
    },
)

_KEY, _OBJECTS = "swarmfill", "swarmfill_objects"
"""In a checkpoint."""
_BEGUN, _ENDING = "begun", "ending"
"""A checkpoint is from after an epoch's first hooks, or from just before its last."""


class Strategy(SingleDeviceStrategy):
    strategy_name = "swarmfill"

    def __init__(self, group: Group) -> None:
        super().__init__()
        self.group = group
        self.parallel_devices: list[torch.device] = []
        """The `Trainer` puts its choice here."""
        if twin := sys.modules.get("pytorch_lightning.strategies"):
            twin.Strategy.register(Strategy)  # Its `Trainer` gets as far as `connect`.
        self._saved: Saved | None = None
        self._averaging: Averaging | None = None
        self._excused: list[Any] = []
        self._at = self._backward_at = 0
        self._left_at: int | None = 0
        """Lightning's count of epochs when the last training ended, and None during one."""
        self._unused_at: int | None = None
        """That count, if the last `fit` loaded a checkpoint and then did not train."""
        self._loss: Any = None

    @property
    def root_device(self) -> torch.device:
        require_one_process(len(self.parallel_devices))
        return self.parallel_devices[0] if self.parallel_devices else torch.device("cpu")

    @property
    def _trainer(self) -> Any:
        return self.lightning_module.trainer

    def connect(self, model: Any) -> None:
        if not isinstance(model, lightning.LightningModule):
            raise ConfigError(
                "This strategy is one of the package `lightning`. Nothing was started. Write "
                "`import lightning.pytorch as pl` in the place of `import pytorch_lightning as pl`."
            )
        super().connect(model)

    def model_to_device(self) -> None:
        require_values(self.lightning_module)
        super().model_to_device()

    def setup(self, trainer: Any) -> None:
        if trainer.state.fn == "fit":
            _require_replayable(trainer)
        super().setup(trainer)

    def process_dataloader(self, dataloader: Any) -> Any:
        if not self._trainer.training:
            return dataloader
        self._loader, self._accumulate = dataloader, _accumulation_of(self._trainer)
        self._epoch_steps = self.group.steps_in(dataloader, self._accumulate)
        return _Loader(dataloader, self._epoch_steps * self._accumulate, self._batches)

    def on_train_start(self) -> None:
        trainer, configs, group = self._trainer, self.lr_scheduler_configs, self.group
        if not isinstance(trainer.train_dataloader, _Loader):
            raise ConfigError("The group hands out the samples of one loader. Nothing was started.")
        by_epoch = {each.scheduler: each.frequency for each in configs if each.interval == "epoch"}
        by_step = {  # Lightning counts this frequency in batches, and looks only at each step.
            each.scheduler: each.frequency // math.gcd(each.frequency, self._accumulate)
            for each in configs
            if each.interval == "step"
        }
        saved, self._saved = self._saved, None
        if saved and self._unused_at not in (None, trainer.current_epoch):
            saved = saved.with_new_schedules()._replace(epoch=trainer.current_epoch)
        elif saved and trainer.fit_loop.restarted_mid_epoch:
            epochs = trainer.fit_loop.epoch_progress.total
            if not saved.has_ended(epochs.started):
                saved = saved._replace(stage=_BEGUN)
            elif epochs.processed < epochs.started:
                saved = saved._replace(stage=_ENDING)
        if not saved and group.began and trainer.global_step:  # A second `fit` trains on.
            saved = group.save().with_new_schedules()
            if trainer.current_epoch != self._left_at:
                saved = saved._replace(epoch=trainer.current_epoch)
        self._limits = trainer.max_steps, trainer.max_epochs
        self._averaging = Averaging(trainer, group)
        seed = saved.seed if saved else seed_of(self._loader)
        group.start(
            self.lightning_module,
            self.optimizers,
            by_step,
            self._loader,
            accumulate=self._accumulate,
            steps=None if trainer.max_steps < 0 else trainer.max_steps,
            epochs=None if trainer.max_epochs < 0 else trainer.max_epochs,
            epoch_steps=self._epoch_steps,
            scaler=getattr(self.precision_plugin, "scaler", None),
            clip_norm=trainer.gradient_clip_val,
            seed=int(os.environ.get("PL_GLOBAL_SEED", seed)),
            epoch_schedules=by_epoch,
            saved=saved,
            tally=_tally_of(trainer),
            further=self._averaging.options(),
            hooked=kept_by(trainer),
        )
        self._left_at = None
        self._averaging.take_over(self._require_end)
        for each in configs:
            each.scheduler = Idle(each.scheduler)
        # The group knows where the run is, and what Lightning infers after a restart differs.
        loop = trainer.fit_loop
        for each in (loop, loop.epoch_loop, loop.epoch_loop.val_loop):
            each.on_iteration_done()
        loop.epoch_loop.batch_progress.is_last_batch = False
        loop.epoch_loop._num_ready_batches_reached = self._is_last_batch
        self._validation = Validation(trainer, group, self._epoch_steps, self._accumulate)
        self._follow_epochs(started=False)
        self._follow_steps(group.step)
        if group.resumed_stage == _BEGUN:  # Lightning then leaves out the epoch's first hooks.
            loop._restart_stage = RestartStage.RESTARTED_MID_EPOCH
            trainer.accumulate_grad_batches = self._accumulate
        elif group.resumed_stage == _ENDING:
            self._end_saved_epoch()

    def backward(self, closure_loss: torch.Tensor, *args: Any, **kwargs: Any) -> Any:
        """Each batch counts by its samples, also where a step has fewer than usual."""
        loss = closure_loss * (self._accumulate * self.group.fraction(self._at))
        self._loss = loss.detach() + (0 if self._loss is None else self._loss)
        self._backward_at = self._at
        with self.group.stepping():
            return super().backward(loss, *args, **kwargs)

    def training_step(self, *args: Any, **kwargs: Any) -> Any:
        with self.group.stepping():
            return super().training_step(*args, **kwargs)

    def optimizer_step(self, optimizer: Any, closure: Callable[[], Any], **_: Any) -> Any:
        trainer, result = self._trainer, closure()
        scaler = getattr(self.precision_plugin, "scaler", None)
        if scaler and self._loss is not None:
            scaler.unscale_(optimizer)
        call._call_callback_hooks(trainer, "on_before_optimizer_step", optimizer)
        call._call_lightning_module_hook(trainer, "on_before_optimizer_step", optimizer)
        self._commit()
        self._follow_steps(self.group.step - 1)  # The loop counts this one.
        trainer.fit_loop.epoch_loop.batch_progress.is_last_batch = not self.group.share
        self._validation.after_step()
        trainer.should_stop |= bool(self.group.replica.stopped)
        return result

    def on_train_end(self) -> None:
        self._require_end()

    def teardown(self) -> None:
        if self._averaging:
            self._averaging.swap_back()
        self.group.close()
        if self._left_at is None:
            self._left_at = self._trainer.current_epoch
        if self._saved and self._unused_at is None:
            self._unused_at = self._trainer.current_epoch
        self._excuse_stoppers(False)
        vars(self._trainer.fit_loop.epoch_loop).pop("_num_ready_batches_reached", None)
        for each in self.lr_scheduler_configs:
            if isinstance(each.scheduler, Idle):
                each.scheduler = each.scheduler.target
        if self._averaging:
            self._averaging.hand_back()
        if not any(param.is_meta for param in self.lightning_module.parameters()):
            super().teardown()  # It moves the model, and would hide the refusal of that one.

    def save_checkpoint(self, checkpoint: dict[str, Any], *args: Any, **kwargs: Any) -> None:
        saved = self._saved or (self.group.save() if self.group.began else None)
        ours: dict[str, Any] = {_KEY: saved and saved.text}
        if saved and saved.objects and "optimizer_states" in checkpoint:
            ours[_OBJECTS] = saved.objects
        super().save_checkpoint({**checkpoint, **ours}, *args, **kwargs)

    def load_checkpoint(self, checkpoint_path: Any, *args: Any, **kwargs: Any) -> Any:
        checkpoint = super().load_checkpoint(checkpoint_path, *args, **kwargs)
        if self.group.founds and self._trainer.state.fn == "fit":
            text = require_saved(checkpoint.get(_KEY), checkpoint_path)
            self._saved, self._unused_at = Saved(text, checkpoint.get(_OBJECTS)), None
        return checkpoint

    def _end_saved_epoch(self) -> None:
        """The callbacks that watch a metric are left out, since no checkpoint holds one."""
        trainer, hook = self._trainer, "on_train_epoch_end"
        progress = trainer.fit_loop.epoch_progress
        for counts in (progress.total, progress.current):
            counts.completed -= 1
        call._call_callback_hooks(trainer, hook, monitoring_callbacks=False)
        call._call_lightning_module_hook(trainer, hook)
        trainer._logger_connector.reset_results()  # Or what they log would enter the next mean.
        self._follow_epochs(started=False)

    def _commit(self) -> None:
        """Takes the next share too, since the loop must know now whether its epoch has ended."""
        loads = self.group.loads
        self.group.commit(self._loss)
        self.group.next_share()
        if self.group.loads != loads:
            self._validation.skip_passed()
        self.group.draw_alike()
        self.group.follow_tally(due=self._validation.last_due_step)

    def _require_end(self) -> None:
        trainer, group = self._trainer, self.group
        asked = trainer.should_stop or self._limits != (trainer.max_steps, trainer.max_epochs)
        if group.running and group.replica.steps_left() and not asked:
            raise _skipped_epoch(group.step)
        reasons = {each.stopping_reason.name for each in trainer.early_stopping_callbacks}
        if group.running and trainer.should_stop and reasons - {"NOT_STOPPED"}:
            group.stop_early()
            self._follow_steps(group.step)
        group.end()

    def _require_limits(self) -> None:
        """For a loop that begins an epoch. The group's run has the limits that it began with."""
        replica, limits = self.group.replica, (self._trainer.max_steps, self._trainer.max_epochs)
        counts = self.group.step, replica.sampler.epoch
        goes_on = not any(0 <= limit <= at for limit, at in zip(limits, counts, strict=True))
        if limits != self._limits and goes_on and not (replica.steps_left() or replica.stopped):
            raise ConfigError(
                f"max_epochs or max_steps was raised during the run, which ended as planned at "
                f"step {self.group.step}. save_checkpoint() still works. Give the Trainer the "
                "higher limit from the start, or call fit() again."
            )

    def _batches(self) -> Iterator[Any]:
        """Those of one epoch. The loop goes by its counts, so they are set to the group's."""
        group, loop, accumulate = self.group, self._trainer.fit_loop, self._accumulate
        progress = loop.epoch_loop.batch_progress
        if group.share or not group.running:
            raise _skipped_epoch(group.step)
        self._require_limits()
        self._follow_epochs(started=True)
        group.begin_epoch()
        self._validation.begin_epoch()
        loop._data_fetcher.length = None  # It was only planned.
        self._excuse_stoppers(not group.next_share())
        while share := group.next_share():
            if self._trainer.accumulate_grad_batches != accumulate:
                raise _cannot_follow("a change of accumulate_grad_batches", "committed")
            self._follow_steps(group.step)
            missing, self._loss = accumulate - len(share), None
            _set(progress.total, group.step * accumulate + missing)
            _set(progress.current, group.replica.epoch_step * accumulate + missing)
            for self._at, micro in enumerate(share):
                self._validation.before_batch(missing + self._at, self._at == len(share) - 1)
                yield micro.batch
            if group.share is share:  # A hook has made None of the last batch, or took no step.
                if self._backward_at == self._at:  # It has seen the gradient, and rejected it.
                    self._loss = None
                self._commit()
        self._follow_steps(group.step)
        self._trainer.should_stop |= not group.replica.steps_left()

    def _is_last_batch(self) -> bool:
        """An epoch may outlast its planned length, which must stay, since programs read it."""
        return bool(self._trainer.is_last_batch)

    def _excuse_stoppers(self, excused: bool) -> None:
        """A worker that gets no batch in an epoch does not validate, so has no new metric."""
        for each in self._excused:
            del each._should_skip_check
        self._excused = self._trainer.early_stopping_callbacks if excused else []
        for each in self._excused:
            each._should_skip_check = lambda *_: True

    def _follow_epochs(self, started: bool) -> None:
        progress, epoch = self._trainer.fit_loop.epoch_progress, self.group.replica.sampler.epoch
        for counts in (progress.total, progress.current):
            _set(counts, epoch)
            counts.ready = counts.started = epoch + started

    def _follow_steps(self, step: int) -> None:
        loop = self._trainer.fit_loop.epoch_loop
        loop.automatic_optimization.optim_progress.optimizer.step.total.completed = step
        loop._batches_that_stepped = step


class _Loader(Idle):
    """It has a length, or Lightning would fetch a batch before the step that decides on it."""

    def __init__(self, loader: Any, length: int, batches: Callable[[], Iterator[Any]]) -> None:
        super().__init__(loader)
        self._length, self._batches = length, batches

    def __len__(self) -> int:
        return self._length

    def __iter__(self) -> Iterator[Any]:
        """Only Lightning's loop gets the group's batches. A hook may look at the program's own."""
        caller = sys._getframe(1).f_globals.get("__name__", "")
        return self._batches() if caller.startswith("lightning.") else iter(self.target)


def _tally_of(trainer: Any) -> Tally | None:
    stoppers = trainer.early_stopping_callbacks

    def write(tallies: list[tuple[int, float]]) -> None:
        for each, (count, best) in zip(stoppers, tallies, strict=False):
            each.wait_count, each.best_score = count, each.best_score.new_tensor(best)

    def read() -> list[tuple[int, float]]:
        return [(each.wait_count, float(each.best_score)) for each in stoppers]

    return Tally(read, write) if stoppers else None


def _accumulation_of(trainer: Any) -> int:
    """A `GradientAccumulationScheduler` sets it only as each epoch begins."""
    factors = {
        each.get_accumulate_grad_batches(epoch)
        for each in trainer.callbacks
        if isinstance(each, callbacks.GradientAccumulationScheduler)
        for epoch in each.epochs
        if not epoch >= trainer.max_epochs > 0
    }
    if len(factors) > 1:
        raise _cannot_follow("a GradientAccumulationScheduler with several factors", "started")
    return int(factors.pop() if factors else trainer.accumulate_grad_batches)


def _set(counts: object, value: int) -> None:
    vars(counts).update(dict.fromkeys(vars(counts), value))


def _require_replayable(trainer: Any) -> None:
    """A joiner replays steps without the loop."""
    module = trainer.lightning_module
    hooks = ("lr_scheduler_step", "configure_gradient_clipping")
    found = {
        **{f"an overridden {hook}": is_overridden(hook, module) for hook in hooks},
        "manual optimization": not module.automatic_optimization,
        "clipping by value": trainer.gradient_clip_algorithm == "value",
        "limit_train_batches": repr(trainer.limit_train_batches) != "1.0",
        "reload_dataloaders_every_n_epochs": trainer.reload_dataloaders_every_n_epochs,
        **{
            kind.__name__: any(isinstance(each, kind) for each in trainer.callbacks)
            for kind in (
                callbacks.BatchSizeFinder,
                callbacks.LearningRateFinder,
                callbacks.StochasticWeightAveraging,
            )
        },
    }
    for name in filter(found.__getitem__, found):
        raise _cannot_follow(name, "started")


def _cannot_follow(what: str, done: str) -> ConfigError:
    return ConfigError(
        f"The group chooses the batches and takes the steps, so it cannot follow {what}. "
        f"Nothing was {done}. Leave it out, or write the loop with swarmfill.torch.Replica."
    )


def _skipped_epoch(step: int) -> ConfigError:
    what = f"a hook that skips the rest of an epoch, as one did after step {step}"
    return _cannot_follow(f"{what} (such as on_train_batch_start, by giving -1)", "committed")
