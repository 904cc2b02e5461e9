"""Hugging Face's `Trainer` as one worker of a streaming run. See journal/thin-connectors.md."""

from __future__ import annotations

import contextlib
import functools
import math
import time
from collections.abc import Callable, Sequence
from typing import Any

import torch
import transformers

from swarmfill.errors import ConfigError
from swarmfill.torch.compat.versions import require_names
from swarmfill.torch.connectors.swarm import Plan, Swarm, next_step
from swarmfill.torch.member import NO_WEIGHT
from swarmfill.torch.state.emptied import mark_emptied
from swarmfill.torch.state.meta import Unset

require_names(
    transformers,
    {
        transformers.Trainer: "_inner_training_loop _init_training_state _prepare_for_training "
        "_maybe_log_save_evaluate _finalize_training _save_checkpoint _get_num_items_in_batch "
        "_track_num_input_tokens _get_learning_rate _evaluate _prepare_inputs _get_train_sampler"
    },
)

_IGNORED_LABEL = -100


class Trainer(transformers.Trainer):
    """`args` describe one worker, but `max_steps` and epochs are those of the whole group."""

    control: Any
    optimizer: Any
    _epoch: int

    def __init__(self, model: Any = None, *arguments: Any, swarm: Swarm, **options: Any) -> None:
        params = model.parameters() if isinstance(model, torch.nn.Module) else ()
        self.swarm, self._is_blank = swarm, any(each.is_meta for each in params)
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
        args, loader = self.args, self.get_train_dataloader()
        plan, ignored_keys = self._plan(), given.get("ignore_keys_for_eval")
        steps = math.ceil(plan.samples / (plan.batch_size * self.swarm.workers))
        epochs = math.ceil(plan.samples / plan.length)
        self._init_training_state(steps, math.ceil(steps / epochs), epochs, None, None)
        model, _ = self._prepare_for_training(steps, loader, None)
        mark_emptied(model.modules() if self._is_blank else ())
        parts = model, self.optimizer, self.lr_scheduler, plan
        with self.swarm.training(*parts, clip_norm=args.max_grad_norm or None) as worker:
            began = time.time()
            self._begin(worker.step, plan, ignored_keys)
            attend = functools.partial(self._attend, model, ignored_keys, began)
            for microbatches in self.swarm.batches(loader.dataset, **self._loading(loader)):
                self._step(model, microbatches, plan)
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

    def _plan(self) -> Plan:
        args, length = self.args, self.swarm.length_of(self.train_dataset)
        size = self.get_total_train_batch_size(args)
        by_steps = args.max_steps * size * self.swarm.workers
        samples = by_steps if by_steps > 0 else round(args.num_train_epochs * length)
        seed = args.seed if args.data_seed is None else args.data_seed
        return Plan(length, size, samples, seed, args.train_sampling_strategy == "random")

    def _loading(self, loader: Any) -> dict[str, Any]:
        names = "num_workers", "pin_memory", "prefetch_factor", "multiprocessing_context"
        collate = functools.partial(_collated, loader.collate_fn, self._train_batch_size)
        return {name: getattr(loader, name) for name in names} | {"collate_fn": collate}

    def _begin(self, step: int, plan: Plan, ignored_keys: list[str] | None) -> None:
        state = self.state
        state.global_step = self._initial_global_step = self._globalstep_last_logged = step
        self._initial_num_input_tokens_seen = 0
        self._tr_loss = torch.zeros((), device=self.args.device)
        self._total_loss_scalar, self._rate = 0.0, self._get_learning_rate()
        self._follow_data(plan)
        self._epoch = int(state.epoch)
        self._tell("on_train_begin")
        if self.args.eval_on_start:
            self._evaluate(None, ignored_keys, skip_scheduler=True)
        self._tell("on_epoch_begin")

    def _step(self, model: Any, microbatches: list[Any], plan: Plan) -> None:
        args, state, worker = self.args, self.state, self.swarm.worker
        self._tell("on_step_begin")
        loss = self.accelerator.reduce(self._backward(model, microbatches), "mean")
        self._tell("on_pre_optimizer_step")
        self._rate = self._get_learning_rate()
        worker.commit(loss, self._weight(microbatches) or NO_WEIGHT)
        self._tell("on_optimizer_step")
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

    def _backward(self, model: Any, microbatches: list[Any]) -> torch.Tensor:
        args, accelerator = self.args, self.accelerator
        items = self._get_num_items_in_batch(microbatches, args.device)
        self.current_gradient_accumulation_steps = len(microbatches)
        reduces_each = accelerator.gradient_state.plugin_kwargs.get("sync_each_batch")
        accumulating = contextlib.nullcontext if reduces_each else accelerator.no_sync
        # A rank with a short share still takes part in every collective.
        for _ in range(len(microbatches), args.gradient_accumulation_steps * (args.world_size > 1)):
            with accumulating(model):
                with self.compute_loss_context_manager():
                    loss = self.compute_loss(model, self._prepare_inputs(dict(microbatches[0])))
                accelerator.backward(loss * 0)
        total = torch.zeros((), device=args.device)
        for at, inputs in enumerate(microbatches, 1):
            accelerator.gradient_state._set_sync_gradients(is_last := at == len(microbatches))
            with contextlib.nullcontext() if is_last else accumulating(model):
                total += self.training_step(model, inputs, items)
            self.current_flos += float(self.floating_point_ops(inputs))
            if not is_last:
                self._tell("on_substep_end")
        return total

    def _weight(self, microbatches: Sequence[Any]) -> int:
        """The tokens that have a label, or else the samples."""
        name = getattr(self.model, "main_input_name", "input_ids")
        if all(torch.is_tensor(each.get("labels")) for each in microbatches):
            return sum(int(each["labels"].ne(_IGNORED_LABEL).sum()) for each in microbatches)
        return sum(len(each[name]) if name in each else 1 for each in microbatches)

    def _follow_data(self, plan: Plan) -> None:
        """The run ends with its data, so `max_steps` is a forecast that always lies ahead."""
        state, worker, samples = self.state, self.swarm.worker, self.swarm.samples_reached()
        left = (plan.samples - samples) / (plan.batch_size * worker.size)
        state.max_steps = state.global_step + max(math.ceil(left), 1)
        state.epoch = samples / plan.length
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
            "a _get_train_sampler of its own, since the group deals out the samples": (
                type(self)._get_train_sampler is not transformers.Trainer._get_train_sampler
            ),
            f"train_sampling_strategy={args.train_sampling_strategy!r}": (
                args.train_sampling_strategy not in ("random", "sequential")
            ),
        }
        for refusal in filter(refusals.__getitem__, refusals):
            raise ConfigError(f"A Swarm cannot train with {refusal}. Nothing was started.")
        if self.train_dataset is not None:
            self.swarm.length_of(self.train_dataset)


def _collated(collate: Callable[[Any], Any], size: int, samples: Sequence[Any]) -> list[Any]:
    return [collate(samples[at : at + size]) for at in range(0, len(samples), size)]
