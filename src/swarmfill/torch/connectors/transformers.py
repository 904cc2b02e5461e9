"""Hugging Face's `Trainer` as one worker of a streaming run. See journal/thin-connectors.md."""

from __future__ import annotations

import contextlib
import copy
import functools
import logging
import math
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import torch
import transformers
from accelerate.utils import send_to_device
from transformers.distributed.fsdp import is_fsdp_managed_module

from swarmfill.errors import ConfigError
from swarmfill.torch.compat.versions import require_names
from swarmfill.torch.connectors import train_loader
from swarmfill.torch.connectors.overrides import replaced
from swarmfill.torch.connectors.planning import Plan
from swarmfill.torch.connectors.swarm import Swarm, next_step
from swarmfill.torch.data.reading import Micro
from swarmfill.torch.member import NO_WEIGHT
from swarmfill.torch.state.emptied import mark_emptied, slots_on_meta
from swarmfill.torch.state.meta import Unset

log = logging.getLogger(__name__)

_CLIPS = "commit() measures and clips the gradient. Use max_grad_norm"
REPLACED = {
    "_inner_training_loop": "its own loop takes that one's place. Use callbacks",
    "_run_epoch": "its own loop takes that one's place. Use callbacks",
    "set_initial_training_values": "the run's length is the group's. Use max_steps",
    "_track_num_input_tokens": "the group counts the labels",
    "_clip_grad_norm": _CLIPS,
    "_get_grad_norm": _CLIPS,
    "_mixed_mesh_grad_norm": _CLIPS,
    "_has_mixed_mesh_grads": _CLIPS,
}
"""The methods that the tool's loop would call and this one does not, with the reasons."""
UNWRITTEN = "_save_checkpoint", "_save_optimizer_and_scheduler", "_save_scaler", "_save_rng_state"
"""Those that only write the tool's checkpoints. Libraries of trainers replace them."""

require_names(
    transformers,
    {
        transformers.Trainer: "_init_training_state _prepare_for_training _maybe_log_save_evaluate "
        "_finalize_training _get_learning_rate _evaluate _defer_fsdp_gradient_reduction "
        "_inner_training_loop _save_checkpoint"
    },
)

_IGNORED_LABEL = -100


class Trainer(transformers.Trainer):
    """`args` describe one worker, but `max_steps` and epochs are those of the whole group."""

    control: Any
    optimizer: Any
    lr_scheduler: Any
    _epoch: int

    def __init__(self, model: Any = None, *arguments: Any, swarm: Swarm, **options: Any) -> None:
        params = model.parameters() if isinstance(model, torch.nn.Module) else ()
        self.swarm, self._is_blank = swarm, any(each.is_meta for each in params)
        self._blank_buffers = slots_on_meta(model) if self._is_blank else []
        if self._is_blank:  # Its zeros take no memory until they are written.
            Unset(torch.device("cpu")).adopt_module("model", model)
        super().__init__(model, *arguments, **options)
        self._require_possible()

    def train(self, resume_from_checkpoint: Any = None, trial: Any = None, **options: Any) -> Any:
        if resume_from_checkpoint or trial:
            raise ConfigError(
                "A Swarm resumes from its own checkpoint, and runs no trials. Nothing was started. "
                "Call train() with no arguments, and make an empty file `found` on one machine."
            )
        return super().train(**options)

    def _inner_training_loop(self, **given: Any) -> Any:
        if self.swarm.is_new() and self._is_blank:
            raise ConfigError("Cannot begin a run: the model was built on the meta device.")
        self._require_possible()
        for name in filter(self._replaces, UNWRITTEN):
            log.warning("%s is never called, since the checkpoints are Swarmfill's.", name)
        args, loader = self.args, self.get_train_dataloader()
        data, ignored_keys = train_loader.followed(loader), given.get("ignore_keys_for_eval")
        plan = self._plan(data)
        epochs = math.ceil(plan.epochs or plan.samples / plan.sampler.length)
        self._init_training_state(plan.steps, math.ceil(plan.steps / epochs), epochs, None, None)
        remake = self._remade if self.lr_scheduler is None or self._created_lr_scheduler else None
        model, _ = self._prepare_for_training(plan.steps, loader, None)
        mark_emptied(self._blank_buffers)
        parts = model, self.optimizer, [self.lr_scheduler], plan, remake
        clip_norm = max(args.max_grad_norm or 0, 0) or None
        model.zero_grad()
        with self.swarm.training(*parts, clip_norm=clip_norm) as worker:
            began = time.time()
            self._begin(worker.step, plan, ignored_keys)
            attend = functools.partial(self._attend, model, ignored_keys, began)
            for dealt in self.swarm.batches(data.dataset, **data.options):
                self._step(model, dealt, plan)
                attend()
                if int(self.state.epoch) > self._epoch and self._epoch + 1 < epochs:
                    self._tell("on_epoch_end")
                    attend()
                    self._epoch = int(self.state.epoch)
                    self._tell("on_epoch_begin")
                if self.control.should_training_stop:
                    break
        self.optimizer.state.clear()  # A schedule-free one would move the weights to evaluate them.
        self._follow_data(plan)
        self.state.max_steps = self.state.global_step
        self._tell("on_epoch_end")
        self.control.should_save = False
        self.control.should_evaluate = args.eval_strategy != "no"  # These are the group's weights.
        attend()
        # It takes the whole run's samples, and scales them to the steps that were taken here.
        return self._finalize_training(None, plan.batch_size * self.state.max_steps, began)

    def _plan(self, data: train_loader.Followed) -> Plan:
        args = self.args
        size = self.get_total_train_batch_size(args) // self._train_batch_size * data.size
        return self.swarm.plan(
            data.dataset,
            size,
            steps=max(args.max_steps, 0),
            epochs=args.num_train_epochs,
            seed=args.seed if args.data_seed is None else args.data_seed,
            shuffle=data.shuffles,
        )

    def _remade(self, steps: int) -> list[Any]:
        self.state.compute_steps(self.args, steps)  # Its intervals may be shares of the run.
        own, self.lr_scheduler = self.lr_scheduler, None
        self.create_scheduler(num_training_steps=steps)
        made, self.lr_scheduler = self.lr_scheduler, own
        return [made]

    def _begin(self, step: int, plan: Plan, ignored_keys: list[str] | None) -> None:
        state = self.state
        state.global_step = self._initial_global_step = self._globalstep_last_logged = step
        self._tr_loss = torch.zeros((), device=self.args.device)
        self._total_loss_scalar, self._rate = 0.0, self._get_learning_rate()
        self._follow_data(plan)
        self._initial_num_input_tokens_seen = state.num_input_tokens_seen
        self._epoch = int(state.epoch)
        self._tell("on_train_begin")
        if self.args.eval_on_start:
            self._evaluate(None, ignored_keys, skip_scheduler=True)
        self._tell("on_epoch_begin")

    def _step(self, model: Any, dealt: Sequence[Micro], plan: Plan) -> None:
        args, state, worker = self.args, self.state, self.swarm.worker
        microbatches, items = self._gathered(dealt)
        labels = _labels_in(microbatches)
        self._tell("on_step_begin")
        loss = self.accelerator.reduce(self._backward(model, microbatches, items), "mean")
        self._tell("on_pre_optimizer_step")
        self._rate = self._get_learning_rate()
        weight = sum(each.samples for each in dealt) if labels is None else int(labels)
        worker.commit(loss, weight or NO_WEIGHT)
        self._tell("on_optimizer_step")
        model.zero_grad()
        if is_logged := bool(loss.isfinite() or not args.logging_nan_inf_filter):
            self._tr_loss += loss
        intervals = (
            state.save_steps * (args.save_strategy == "steps"),
            state.eval_steps if args.eval_strategy == "steps" else None,
            state.logging_steps * (args.logging_strategy == "steps"),
        )
        steps = next_step(state.global_step, worker.step, intervals) - state.global_step
        state.global_step += steps
        self._globalstep_last_logged += steps - is_logged  # A logged loss is a mean over the rest.
        self._initial_global_step += steps - is_logged
        self._follow_data(plan)
        self._tell("on_step_end")

    def _gathered(self, dealt: Sequence[Micro]) -> tuple[list[Any], Any]:
        """The step's microbatches, and the count by which their losses are divided."""
        device, non_blocking = self.args.device, self.accelerator.non_blocking
        left = (send_to_device(each.batch, device, non_blocking) for each in dealt)
        microbatches, items = self.get_batch_samples(left, len(dealt), device)
        if list(left) or not microbatches:
            raise ConfigError(
                "get_batch_samples has left out batches that the group would count as used. "
                "Nothing was committed. Make it take all `num_batches`, and give at least one."
            )
        return list(microbatches), items

    def _backward(self, model: Any, microbatches: list[Any], items: Any) -> torch.Tensor:
        """A rank with a short share first takes steps with no weight, for the collectives' sake."""
        args, total = self.args, torch.zeros((), device=self.args.device)
        self.current_gradient_accumulation_steps = len(microbatches)
        for _ in range(len(microbatches), args.gradient_accumulation_steps * (args.world_size > 1)):
            with self._reducing(model, False), _without_gradient(self.accelerator):
                self.training_step(model, copy.deepcopy(microbatches[0]), items)
            self._tell("on_substep_end")
        for at, inputs in enumerate(microbatches, 1):
            with self._reducing(model, is_last := at == len(microbatches)):
                total += self.training_step(model, inputs, items)
            self.current_flos += float(self.floating_point_ops(inputs))
            if not is_last:
                self._tell("on_substep_end")
        return total

    def _reducing(self, model: Any, is_last: bool) -> Any:
        """Spans a microbatch, as in the tool's loop."""
        (state := self.accelerator.gradient_state)._set_sync_gradients(is_last)
        if is_last or state.plugin_kwargs.get("sync_each_batch"):
            return contextlib.nullcontext()
        if self.is_distributed_loading_by_transformers and is_fsdp_managed_module(self.model):
            return self._defer_fsdp_gradient_reduction()
        return self.accelerator.no_sync(model)

    def _follow_data(self, plan: Plan) -> None:
        """The run ends with its data, so `max_steps` is a forecast that always lies ahead."""
        state, worker = self.state, self.swarm.worker
        state.epoch, left = self.swarm.progress()
        steps = math.ceil(left / (plan.batch_size * worker.size))
        state.max_steps = state.global_step + max(steps, 1)
        if self.args.include_num_input_tokens_seen != "no":
            state.num_input_tokens_seen = worker.tokens_used

    def _attend(self, model: Any, ignored_keys: list[str] | None, began: float) -> None:
        norm, epoch = self.swarm.worker.gradient_norm, self._epoch
        self._maybe_log_save_evaluate(
            self._tr_loss, norm, model, None, epoch, ignored_keys, began, learning_rate=self._rate
        )

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        self.swarm.save()

    def _tell(self, event: str) -> None:
        self.control = getattr(self.callback_handler, event)(self.args, self.state, self.control)

    def _require_possible(self) -> None:
        args, plugin = self.args, getattr(self.accelerator.state, "fsdp_plugin", None)
        refusals = {
            "DeepSpeed. Use FSDP2": self.is_deepspeed_enabled,
            "FSDP1. Use FSDP2": plugin and plugin.fsdp_version != 2,
            "DataParallel. Start a rank for each GPU, with torchrun": args.n_gpu > 1,
            "context or sequence parallelism": self.get_cp_size() * self.get_sp_size() > 1,
            "split_batches in accelerator_config": self.accelerator.split_batches,
            "auto_find_batch_size, since the batch size is the run's": args.auto_find_batch_size,
            "load_best_model_at_end, since all end with one model": args.load_best_model_at_end,
            "save_strategy='best'. Use `swarmfill.follow` for that": args.save_strategy == "best",
            "enable_jit_checkpoint. A Swarm saves on SIGTERM": args.enable_jit_checkpoint,
            f"the optimizer {args.optim}, which steps in the backward pass": (
                "lomo" in args.optim or "layerwise" in args.optim
            ),
            f"train_sampling_strategy={args.train_sampling_strategy!r}": (
                args.train_sampling_strategy not in ("random", "sequential")
            ),
        }
        for name, reason in REPLACED.items():
            refusals[f"a {name} of the program's own, since {reason}"] = self._replaces(name)
        for refusal in filter(refusals.__getitem__, refusals):
            raise ConfigError(f"A Swarm cannot train with {refusal}. Nothing was started.")
        if self.train_dataset is not None:
            self.swarm.length_of(self.train_dataset)

    def _replaces(self, name: str) -> bool:
        return replaced(self, name, transformers.Trainer, Trainer)


def _labels_in(microbatches: Sequence[Any]) -> torch.Tensor | None:
    """None if some have no tensor of them. The count stays on their device, which may be busy."""
    labels: list[Any] = [x.get("labels") if isinstance(x, Mapping) else None for x in microbatches]
    if not all(map(torch.is_tensor, labels)):
        return None
    return torch.stack([each.ne(_IGNORED_LABEL).sum() for each in labels]).sum()


@contextlib.contextmanager
def _without_gradient(accelerator: Any) -> Iterator[None]:
    backward = accelerator.backward
    accelerator.backward = lambda loss, **options: backward(loss * 0, **options)
    try:
        yield
    finally:
        accelerator.backward = backward
