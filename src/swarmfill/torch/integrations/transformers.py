"""Hugging Face's `Trainer` as a worker."""

from __future__ import annotations

import functools
import math
import sys
from collections.abc import Callable
from typing import Any
from unittest import mock

import torch
import transformers
import transformers.trainer
from transformers.trainer_utils import get_last_checkpoint

from swarmfill.errors import ConfigError
from swarmfill.torch.compat.versions import require_names
from swarmfill.torch.integrations.group import (
    Group,
    Idle,
    Tally,
    require_one_process,
    require_values,
)
from swarmfill.torch.integrations.planned import Work
from swarmfill.torch.integrations.trainer_saving import Saving, last_in, saved_in, whole_for
from swarmfill.torch.integrations.trainer_states import kept_by

__all__ = ["Group", "Trainer"]

require_names(
    transformers,
    {
        transformers.Trainer: "_clip_grad_norm _evaluate _finalize_training _get_output_dir "
        "_inner_training_loop _maybe_log_save_evaluate _move_model_to_device _push_from_checkpoint "
        "_run_epoch _save_checkpoint get_batch_samples set_initial_training_values",
        transformers.trainer: "hf_api rotate_checkpoints",
    },
)

_ENDLESS = sys.maxsize
"""The group ends each epoch, and the run."""


class Trainer(Saving):
    """To use it with a subclass, such as TRL's, derive a class from this one and then that."""

    current_flos: Any

    def __init__(self, *args: Any, group: Group, **kwargs: Any) -> None:
        self.group, self._flow = group, _Flow(self)
        super().__init__(*args, **kwargs)
        self._at, self._loss = 0, 0.0
        self._items: float | None = None
        require_one_process(max(self.args.world_size, self.args.n_gpu))
        if self.args.load_best_model_at_end or self.args.save_strategy == "best":
            raise ConfigError(
                "The best checkpoint may be on another worker's disk, so workers would differ on "
                "which model is best. Nothing was started. Save by steps or epochs, without "
                "load_best_model_at_end, and choose a checkpoint afterwards."
            )

    def train(self, resume_from_checkpoint: Any = None, *args: Any, **kwargs: Any) -> Any:
        """A joiner takes the group's state, and so reads no checkpoint."""
        checkpoint = resume_from_checkpoint if self.group.founds else None
        if checkpoint is True:
            home = self.args.output_dir
            checkpoint = last_in(home) or get_last_checkpoint(home) or True
        self._saved = None
        if checkpoint and checkpoint is not True:
            self._saved = saved_in(checkpoint := whole_for(checkpoint))
        self.callback_handler.callbacks.insert(0, self._flow)  # The others see the group's counts.
        outermost: dict[str, Any] = {  # A subclass's own may be above this class, or below it.
            "get_batch_samples": functools.partial(self._take_share, self.get_batch_samples),
            "training_step": functools.partial(self._train_on, self.training_step),
        }
        try:
            with mock.patch.multiple(self, **outermost):
                return super().train(checkpoint, *args, **kwargs)
        finally:
            self.leave()
            self.remove_callback(self._flow)

    def set_initial_training_values(self, args: Any, dataloader: Any) -> tuple[int, ...]:
        accumulate = args.gradient_accumulation_steps
        self._epoch_steps = self.group.steps_in(dataloader, accumulate)
        steps, samples = args.max_steps, self.num_examples(dataloader)
        batch = self.get_total_train_batch_size(args) * self.group.size
        if steps <= 0:
            steps = math.ceil(args.num_train_epochs * self._epoch_steps)
        return _ENDLESS, _ENDLESS, samples, steps * batch, batch, _ENDLESS * accumulate, steps

    def enter(self, loader: Any) -> None:
        args, by_steps = self.args, self.args.max_steps > 0
        self.group.start(
            self.model,
            self.optimizer,
            {self.lr_scheduler: 1},
            loader,
            accumulate=args.gradient_accumulation_steps,
            steps=args.max_steps if by_steps else None,
            epochs=None if by_steps else args.num_train_epochs,
            epoch_steps=self._epoch_steps,
            clip_norm=max(args.max_grad_norm or 0, 0),
            seed=args.seed if args.data_seed is None else args.data_seed,
            saved=self._saved,
            tally=Tally(self._read_tally, self._write_tally),
            hooked=kept_by(self.callback_handler.callbacks),
            work=Work(self.state.num_input_tokens_seen, float(self.state.total_flos)),
        )
        self._initial_num_input_tokens_seen = self.group.replica.work.tokens
        self.begin_saving()
        self.optimizer: Any = Idle(self.optimizer, self._commit)
        self.lr_scheduler: Any = Idle(self.lr_scheduler)
        self.state.num_train_epochs = math.ceil(self.state.max_steps / self._epoch_steps)
        self._initial_global_step = self._globalstep_last_logged = self.group.step

    def leave(self) -> None:
        if isinstance(self.optimizer, Idle):
            self.optimizer, self.lr_scheduler = self.optimizer.target, self.lr_scheduler.target
        self.group.close()

    def _take_share(
        self, get: Callable[..., Any], _: Any, num_batches: int, device: torch.device
    ) -> tuple[Any, Any]:
        """The loop steps after a fixed number of batches, so a short share ends with empty ones."""
        self._catch_up()
        share = None if self.control.should_training_stop else self.group.next_share()
        self._catch_up()
        self._flow.stops = self.control.should_training_stop
        if not share or self._flow.stops:
            self.control.should_epoch_stop = self._flow.ran_out = True
            return [], None
        batches, items = get((m.batch for m in share), len(share), device)
        self._at, self._loss, self._items = 0, 0.0, None if items is None else float(items)
        self._flow.idle, self._tokens_before = False, self.state.num_input_tokens_seen
        return batches + [{}] * (num_batches - len(batches)), items

    def _train_on(
        self, step: Callable[..., Any], model: Any, inputs: Any, *args: Any, **kwargs: Any
    ) -> torch.Tensor:
        if not inputs:
            return torch.zeros((), device=self.args.device)
        self.current_gradient_accumulation_steps = 1 / self.group.fraction(self._at)
        with self.group.stepping():
            loss: torch.Tensor = step(model, inputs, *args, **kwargs)
            self._at, self._loss = self._at + 1, self._loss + loss.item()
        return loss

    def log(self, logs: dict[str, float], *args: Any, **kwargs: Any) -> None:
        if self.group.running and {"loss", "learning_rate"} <= logs.keys():
            logs.update(loss=self.group.replica.take_loss(), learning_rate=self.group.replica.rate)
        super().log(logs, *args, **kwargs)

    @property
    def _stoppers(self) -> list[Any]:
        kind = transformers.EarlyStoppingCallback
        return [each for each in self.callback_handler.callbacks if isinstance(each, kind)]

    def _is_spent(self) -> bool:
        return any(
            c.early_stopping_patience_counter >= c.early_stopping_patience for c in self._stoppers
        )

    def forget_opening(self) -> None:
        """What a joiner has evaluated before it trains, as for `eval_on_start`, does not count."""
        self.control.should_training_stop &= not self._is_spent()
        self.group.reset_tally()

    def _inner_training_loop(self, *args: Any, **kwargs: Any) -> Any:
        """`auto_find_batch_size` calls it again, with a smaller batch."""
        group = self.group
        if group.running and not (group.founds and group.size == group.worker.size == 1):
            raise ConfigError(
                "A batch did not fit in the memory, and auto_find_batch_size cannot change the "
                "batch size of a group. This worker has left. Give every worker a smaller one."
            )
        self.leave()
        return super()._inner_training_loop(*args, **kwargs)

    def _run_epoch(self, *args: Any, **given: Any) -> Any:
        names = ("model", "trial", "epoch", "ignore_keys_for_eval", "start_time")
        self._of_epoch = [given[name] for name in names]
        return super()._run_epoch(*args, **given)

    def _catch_up(self) -> None:
        """Does what is due at a step that this worker has sat out."""
        if self._flow.catch_up(self.args, self.state, self.control):
            self._maybe_log_save_evaluate(self._tr_loss, None, *self._of_epoch)

    def _maybe_log_save_evaluate(self, *args: Any, **kwargs: Any) -> None:
        if self._flow.repeats:
            self._flow.repeats, control = False, self.control
            control.should_log = control.should_save = control.should_evaluate = False
        super()._maybe_log_save_evaluate(*args, **kwargs)

    def _evaluate(self, *args: Any, **kwargs: Any) -> Any:
        metrics = super()._evaluate(*args, **kwargs)
        if self.control.should_training_stop and self._is_spent() and not self._flow.opening:
            self.group.stop_early()
            self.state.global_step = self.group.step
        return metrics

    def _finalize_training(self, *args: Any, **kwargs: Any) -> Any:
        """The loop has summed only this worker's losses, and divides by the group's steps."""
        steps = self.state.global_step - self._initial_global_step
        self._total_loss_scalar = self.group.replica.mean_loss * steps if steps else 0.0
        self._tr_loss.zero_()
        self.group.follow_tally()
        return super()._finalize_training(*args, **kwargs)

    def _move_model_to_device(self, model: Any, device: torch.device) -> None:
        if getattr(model, "hf_device_map", None) is None:
            require_values(model)
        super()._move_model_to_device(model, device)

    def _clip_grad_norm(self, model: Any) -> None:
        """The group clips the mean."""

    def _commit(self) -> None:
        """A loss that is a mean over tokens counts by its tokens."""
        step, replica = self.group.step, self.group.replica
        tokens = max(int(self.state.num_input_tokens_seen - self._tokens_before), 0)
        replica.own_work = Work(tokens, self.current_flos)
        self.current_flos = 0  # The loop would add them to the group's sum.
        self.group.commit(self._loss, self._items)
        self._flow.repeats = self.group.step == step and self.group.replica.had_no_batch

    def _read_tally(self) -> tuple[float | None, int | None, list[int]]:
        best = None if self.state.best_metric is None else float(self.state.best_metric)
        counts = [each.early_stopping_patience_counter for each in self._stoppers]
        return best, self.state.best_global_step, counts

    def _write_tally(self, tally: tuple[float | None, int | None, list[int]]) -> None:
        self.state.best_metric, self.state.best_global_step, counts = tally
        for each, count in zip(self._stoppers, counts, strict=False):
            each.early_stopping_patience_counter = count


class _Flow(transformers.TrainerCallback):
    """Gives the loop the group's counts."""

    def __init__(self, trainer: Trainer) -> None:
        self._trainer, self._step, self._loads = trainer, 0, 0
        self.idle = self.stops = False
        """Whether this worker has had no batch in the epoch, and was asked to stop before one."""
        self.ran_out = self._broken_off = False
        """Whether the epoch had no more batches, and whether a callback ended it before that."""
        self.opening = False
        """True on a joiner until its first epoch begins."""
        self.repeats = False
        """Whether the last commit made no step, so that what is due at this one has been done."""

    def on_train_begin(self, args: Any, state: Any, control: Any, **given: Any) -> None:
        self._trainer.enter(given["train_dataloader"])
        self._broken_off, self.opening = False, not self._trainer.group.founds
        self._loads = self._trainer.group.loads
        self._follow(state)

    def on_epoch_begin(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        if self.opening:
            self.opening = False
            self._trainer.forget_opening()
        if self._broken_off:
            raise ConfigError(
                f"A callback set should_epoch_stop at step {self._step}, and the group cannot skip "
                "the rest of an epoch. This worker has left, and save_model() still works. For a "
                "shorter run, use max_steps or should_training_stop."
            )
        self._trainer.group.begin_epoch()
        self.idle, self.stops, self.ran_out = True, False, False

    def on_step_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        """A worker may pass several steps at once, and so the one that was due."""
        before = self._step
        self._follow(state)
        group, by_steps = self._trainer.group, args.eval_strategy == "steps"
        since = self._step % (state.eval_steps or 1) if by_steps else group.replica.epoch_step
        group.follow_tally(due=self._step - since)
        ended = state.global_step >= state.max_steps

        def passed(strategy: str, every: int) -> bool:
            return strategy == "steps" and every > 0 and before // every < self._step // every

        control.should_log |= passed(args.logging_strategy, state.logging_steps)
        if args.save_strategy == "steps":  # `Saving` makes up one that was passed.
            every = state.save_steps
            control.should_save |= ended or (every > 0 and not self._step % every)
        if group.loads != self._loads:  # The callbacks' state holds the passed evaluations.
            before, self._loads = max(before, self._step - 1 - group.steps_past_load), group.loads
        if self._step >= args.eval_delay:
            last = ended and args.eval_strategy == "steps"
            control.should_evaluate |= last or passed(args.eval_strategy, state.eval_steps)

    def catch_up(self, args: Any, state: Any, control: Any) -> bool:
        """Whether the group has taken steps that the loop has not seen."""
        if moved := self._trainer.group.step != self._step:
            self.on_step_end(args, state, control)
        return moved

    def on_epoch_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        """The loop takes an epoch in which this worker had no batch for the end of the data."""
        self._follow(state)
        ended = state.global_step >= state.max_steps
        stops = self.stops if self.idle else control.should_training_stop
        replica = self._trainer.group.replica
        self._broken_off = not (self.ran_out or replica.finished())
        is_last = args.max_steps <= 0 and replica.sampler.epoch + 1 >= args.num_train_epochs
        control.should_training_stop = ended or stops or (self._broken_off and is_last)
        # A founder that has taken no step was resumed from this step's checkpoint.
        saved = self._trainer.group.founds and self._step == self._trainer._initial_global_step
        control.should_save |= ended and not saved and self.idle and args.save_strategy == "steps"

    def on_train_end(self, args: Any, state: Any, control: Any, **_: Any) -> None:
        self._trainer.group.end()
        self._trainer.leave()

    def _follow(self, state: Any) -> None:
        group = self._trainer.group
        self._step = state.global_step = group.step
        state.max_steps = group.step + group.replica.steps_left(group.worker.size)
        state.epoch, state.total_flos = float(group.replica.progress), group.replica.work.flos
        if self._trainer.args.include_num_input_tokens_seen != "no":
            state.num_input_tokens_seen = group.replica.work.tokens
