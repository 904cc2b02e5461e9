"""torchtitan's `Trainer` as one worker of a streaming run. See journal/thin-connectors.md."""

from __future__ import annotations

import copy
import dataclasses
import functools
import itertools
import math
import time
from collections.abc import Iterator, Sequence
from types import SimpleNamespace
from typing import Any

import torch
import torchtitan.trainer
from torch.utils.data import default_collate

from swarmfill.errors import ConfigError
from swarmfill.torch.connectors.swarm import Plan, Swarm, datasets_in, next_step
from swarmfill.torch.member import NO_WEIGHT
from swarmfill.torch.state.sharding import local

if not hasattr(torchtitan.trainer.Trainer, "forward_backward_step"):
    raise ConfigError(
        f"Swarmfill cannot follow torchtitan {torchtitan.__version__}, whose Trainer has other "
        "methods. Nothing was started. Install torchtitan==0.3.0."
    )

from torchtitan.components.dataloader import BaseDataLoader
from torchtitan.components.loss import IGNORE_INDEX
from torchtitan.distributed import utils

_Batch = tuple[dict[str, torch.Tensor], torch.Tensor]


class Trainer(torchtitan.trainer.Trainer):
    """`dataset` takes the place of `config.dataloader`, and `options` are a `DataLoader`'s.

    A sample is `seq_len + 1` tokens, or a pair of inputs and labels as torchtitan's data sets give.
    `config` describes one worker, but its steps are those of all planned workers together.
    """

    step: int
    optimizers: Any
    lr_schedulers: Any
    checkpointer: Any

    def __init__(self, config: Any, dataset: Any, swarm: Swarm, **options: Any) -> None:
        _require_possible(config)
        self._dataset, self._length = dataset, swarm.length_of(dataset)
        for each in datasets_in(dataset):
            _require_form(each, config.training.seq_len)
        self.swarm, self._loading = swarm, options
        config = copy.copy(config)
        config.dataloader = _NoLoader.Config()
        super().__init__(config)
        self._norm = torch.zeros(())
        self._loss, self._tokens = torch.zeros(()), 0
        """The sum over this rank's tokens in the present step, and their number."""
        self._microbatches: list[_Batch] = []
        self._was_used = True

    def train(self) -> None:
        config, dims = self.config, self.parallel_dims
        own = self.optimizers, self.lr_schedulers, self.checkpointer
        optimizers, schedulers, checkpointer = own
        if self.swarm.is_new():
            checkpointer.load(step=config.checkpoint.load_step)
            if self.step:
                raise ConfigError(
                    f"torchtitan has resumed at step {self.step}, and the group cannot know which "
                    "samples that run has used. Nothing was started. Move its checkpoint folder "
                    "away, and name those weights as checkpoint.initial_load_path."
                )
        mesh = dims.get_optional_mesh("batch", include_singleton_axes=True)
        shape = self.gradient_accumulation_steps, config.training.local_batch_size
        size = math.prod(shape) * mesh.size()
        samples = config.training.steps * self.swarm.workers * size
        plan = Plan(self._length, size, samples, config.debug.seed or 0)
        parts = self.model_parts[0], _with_hooks(optimizers), schedulers.schedulers, plan
        collate = functools.partial(_collated, *shape, config.training.seq_len)
        with self.swarm.training(*parts, clip_norm=config.training.max_norm, data_mesh=mesh):
            self.step = self.swarm.worker.step
            self._batches = self.swarm.batches(self._dataset, collate_fn=collate, **self._loading)
            self.optimizers = SimpleNamespace(zero_grad=_nothing, step=self._commit)
            self.lr_schedulers = SimpleNamespace(get_metrics=schedulers.get_metrics, step=_nothing)
            self.checkpointer = SimpleNamespace(
                load=_nothing, maybe_wait_for_staging=_nothing, save=self._save
            )
            # `commit` clips, and fills in the norm before torchtitan logs it.
            clip, utils.clip_grad_norm_ = utils.clip_grad_norm_, lambda *_, **__: self._norm
            try:
                super().train()
            finally:
                utils.clip_grad_norm_ = clip
                self.optimizers, self.lr_schedulers, self.checkpointer = own
        if self.swarm.writes:
            checkpointer.save(self.step, last_step=True)

    def should_continue_training(self) -> bool:
        began, metrics = time.perf_counter(), self.metrics_processor
        self._microbatches = next(self._batches, [])
        metrics.data_loading_times.append(time.perf_counter() - began)
        if self._microbatches:
            config = self.config
            validation = config.validator.freq if config.validator.enable else None
            intervals = config.checkpoint.interval, validation, config.metrics.log_freq
            self.step = next_step(self.step, self.swarm.worker.step + 1, intervals) - 1
        return bool(self._microbatches)

    def train_step(self, data_iterator: Iterator[_Batch]) -> None:
        labels = [each for _, each in self._microbatches]
        self._loss, self._tokens = (
            torch.zeros(()),
            sum(int((x != IGNORE_INDEX).sum()) for x in labels),
        )
        self.metrics_processor.ntokens_since_last_log += sum(map(torch.numel, labels))
        self._was_used = True
        try:
            super().train_step(iter(self._microbatches))
        except RuntimeError as error:  # The group has taken the batch back, and goes on.
            if self._was_used or "Loss is not finite" not in str(error):
                raise

    def forward_backward_step(self, **arguments: Any) -> Any:
        loss = super().forward_backward_step(**arguments)
        if self.config.parallelism.spmd_backend == "full_dtensor":  # It is the whole worker's.
            self._loss = self._loss + local(loss.full_tensor()) * self._tokens
        else:
            scale = arguments["global_valid_tokens"] * self.parallel_dims.cp
            self._loss = self._loss + local(loss) * scale
        return loss

    def _commit(self) -> None:
        loss = self._loss / self._tokens if self._tokens else None
        self._was_used = bool(self.swarm.worker.commit(loss, self._tokens or NO_WEIGHT).used)
        self._norm.fill_(self.swarm.worker.gradient_norm or 0.0)

    def _save(self, step: int, last_step: bool) -> None:
        if step % self.config.checkpoint.interval == 0:
            self.swarm.save()


def _with_hooks(container: Any) -> list[torch.optim.Optimizer]:
    """Its optimizers, which have the rates. They take over its hooks, which balance the experts."""
    optimizers: list[torch.optim.Optimizer] = container.optimizers
    for hook in container._optimizer_step_pre_hooks.values():
        optimizers[0].register_step_pre_hook(hook)
    for hook in container._optimizer_step_post_hooks.values():
        optimizers[-1].register_step_post_hook(hook)
    return optimizers


class _NoLoader(BaseDataLoader):
    @dataclasses.dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        pass

    def __init__(self, config: Config, **_: object) -> None:
        pass

    def __iter__(self) -> Iterator[_Batch]:
        return iter(())

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass


def _collated(count: int, size: int, length: int, samples: Sequence[Any]) -> list[_Batch]:
    """So many microbatches of that size. A short batch is filled up with ignored labels."""
    pairs = [each if isinstance(each, tuple) else _pair_of(each, length) for each in samples]
    inputs, labels = pairs[0]
    filling = itertools.repeat((inputs, torch.full_like(torch.as_tensor(labels), IGNORE_INDEX)))
    filled = itertools.chain(pairs, filling)
    return [default_collate(list(itertools.islice(filled, size))) for _ in range(count)]


def _pair_of(sample: Any, length: int) -> _Batch:
    tokens = sample.long() if torch.is_tensor(sample) else torch.tensor(sample, dtype=torch.long)
    if tokens.shape != (length + 1,):
        raise ConfigError(f"A sample has the shape {list(tokens.shape)}, not [{length + 1}].")
    return {"input": tokens[:-1], "positions": torch.arange(length)}, tokens[1:]


def _require_form(dataset: Any, length: int) -> None:
    try:
        first = dataset[0]
    except Exception:  # The group copes with a sample that cannot be read.
        return
    if first is not None:
        _collated(1, 1, length, [first])


def _require_possible(config: Any) -> None:
    refusals = {
        "A worker cannot have pipeline stages. Set parallelism.pipeline_parallel_degree to 1.": (
            config.parallelism.pipeline_parallel_degree > 1
        ),
        "commit() takes the gradients, which a CUDA graph would go on writing. Set "
        "training.disable_cuda_graphs.": not config.training.disable_cuda_graphs,
        "Make a seed checkpoint with torchtitan's own Trainer.": (
            config.checkpoint.create_seed_checkpoint
        ),
    }
    for refusal in filter(refusals.__getitem__, refusals):
        raise ConfigError(f"{refusal} Nothing was started.")


def _nothing(*_: object, **__: object) -> None:
    pass
