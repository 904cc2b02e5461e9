"""torchtitan's `Trainer` as one worker of a streaming run. See journal/thin-connectors.md."""

from __future__ import annotations

import contextlib
import copy
import dataclasses
import functools
import itertools
import math
import time
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
import torchtitan.trainer
from torch.utils.data import DataLoader, default_collate

from swarmfill.errors import ConfigError
from swarmfill.torch.compat.timeouts import supply_set_timeout
from swarmfill.torch.connectors.overrides import replaced
from swarmfill.torch.connectors.swarm import Swarm, datasets_in, next_step
from swarmfill.torch.member import NO_WEIGHT
from swarmfill.torch.state.sharding import local

if not hasattr(torchtitan.trainer.Trainer, "forward_backward_step"):
    raise ConfigError(
        f"Swarmfill cannot follow torchtitan {torchtitan.__version__}, whose Trainer has other "
        "methods. Nothing was started. Install torchtitan==0.3.0."
    )

from torchtitan.components.dataloader import BaseDataLoader
from torchtitan.components.loss import IGNORE_INDEX
from torchtitan.components.optimizer import LRSchedulersContainer
from torchtitan.distributed import utils

_Batch = tuple[dict[str, torch.Tensor], torch.Tensor]
_OF_PROCESSES = ["multiprocessing_context", "timeout"]


class Trainer(torchtitan.trainer.Trainer):
    """`dataset` takes the place of `config.dataloader`, and `options` are a `DataLoader`'s.

    A sample is `seq_len + 1` tokens, or a pair of inputs and labels as torchtitan's data sets give.
    `config` describes one worker, but its steps are those of all planned workers together.
    """

    step: int
    optimizers: Any
    lr_schedulers: Any
    checkpointer: Any
    dataloader: _Dealt
    gradient_accumulation_steps: int

    def __init__(self, config: Any, dataset: Any, swarm: Swarm, **options: Any) -> None:
        _require_possible(config)
        if replaced(self, "should_continue_training", torchtitan.trainer.Trainer, Trainer):
            raise _no_batch("Nothing was started")
        swarm.length_of(dataset)
        _require_form(datasets_in(dataset), config.training.seq_len, options)
        self._dataset = dataset
        self.swarm, self._loading = swarm, options
        supply_set_timeout()
        config = copy.copy(config)
        config.dataloader = _Dealt.Config()
        super().__init__(config)
        self._norm = torch.zeros(())
        self._tokens = 0
        """This rank's in the present step."""
        self._loss: torch.Tensor | None = None
        """Their sum, unless a subclass runs the model in a way of its own."""
        self._was_used = True

    def train(self) -> None:
        config, dims = self.config, self.parallel_dims
        own = self.optimizers, self.lr_schedulers, self.checkpointer
        optimizers, schedulers, checkpointer = own
        if replaced(schedulers, "step", LRSchedulersContainer):
            raise ConfigError(
                f"A Swarm cannot train with the step of {type(schedulers).__name__}, since each "
                "worker winds the schedulers within it to the group's samples. Nothing was "
                "started. Give the container a function of the step, as torchtitan's own has."
            )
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

        def remake(steps: int) -> Any:
            return config.lr_scheduler.build(optimizers=optimizers, training_steps=steps).schedulers

        seed = config.debug.seed or 0
        plan = self.swarm.plan(self._dataset, size, steps=config.training.steps, seed=seed)
        parts = self.model_parts[0], optimizers.optimizers, schedulers.schedulers, plan, remake
        collate = functools.partial(_collated, *shape, config.training.seq_len)
        options = {"clip_norm": config.training.max_norm, "data_mesh": mesh}
        with self.swarm.training(*parts, step_all=optimizers.step, **options):
            self.step = self.swarm.worker.step
            self._batches = self.swarm.batches(self._dataset, collate_fn=collate, **self._loading)
            self.optimizers = _StandIn(optimizers, step=self._commit)
            self.lr_schedulers = _StandIn(schedulers, step=_nothing)
            self.checkpointer = _StandIn(checkpointer, load=_nothing, save=self._save)
            # `commit` clips, and fills in the norm before torchtitan logs it.
            clip, utils.clip_grad_norm_ = utils.clip_grad_norm_, lambda *_, **__: self._norm
            try:
                super().train()
            finally:
                utils.clip_grad_norm_, self.gradient_accumulation_steps = clip, shape[0]
                self.optimizers, self.lr_schedulers, self.checkpointer = own
        if self.swarm.writes:
            checkpointer.save(self.step, last_step=True)

    def should_continue_training(self) -> bool:
        began, metrics = time.perf_counter(), self.metrics_processor
        self.dataloader.coming = coming = deque(next(self._batches, ()))
        metrics.data_loading_times.append(time.perf_counter() - began)
        if coming:
            # Every rank has all of a batch that has fewer samples than there are ranks.
            self.gradient_accumulation_steps = len(coming)
            self._loss, self._tokens = None, _tokens_in(coming)
            config = self.config
            validation = config.validator.freq if config.validator.enable else None
            intervals = config.checkpoint.interval, validation, config.metrics.log_freq
            self.step = next_step(self.step, self.swarm.worker.step + 1, intervals) - 1
        return bool(coming)

    def train_step(self, data_iterator: Iterator[_Batch]) -> None:
        microbatches = list(itertools.islice(data_iterator, self.gradient_accumulation_steps))
        self._tokens, self._was_used = _tokens_in(microbatches), True
        try:
            super().train_step(iter(microbatches))
        except RuntimeError as error:  # The group has taken the batch back, and goes on.
            if self._was_used or "Loss is not finite" not in str(error):
                raise

    def forward_backward_step(self, **arguments: Any) -> Any:
        loss = super().forward_backward_step(**arguments)
        if self.config.parallelism.spmd_backend == "full_dtensor":  # It is the whole worker's.
            own = local(loss.full_tensor()) * self._tokens
        else:
            own = local(loss) * arguments["global_valid_tokens"] * self.parallel_dims.cp
        self._loss = own if self._loss is None else self._loss + own
        return loss

    def _commit(self) -> None:
        if self.dataloader.coming:
            raise _other_batches("fewer")
        loss = self._loss / self._tokens if self._tokens and self._loss is not None else None
        self._was_used = bool(self.swarm.worker.commit(loss, self._tokens or NO_WEIGHT).used)
        self._norm.fill_(self.swarm.worker.gradient_norm or 0.0)

    def _save(self, step: int, last_step: bool) -> None:
        if step % self.config.checkpoint.interval == 0:
            self.swarm.save()


class _StandIn:
    """One of torchtitan's components, with some methods replaced."""

    def __init__(self, real: Any, **methods: Any) -> None:
        vars(self).update(methods, _real=real)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._real, name)

    def __iter__(self) -> Iterator[Any]:
        yield from self._real


class _Dealt(BaseDataLoader):
    """Gives the present step's microbatches to `batch_generator`."""

    @dataclasses.dataclass(kw_only=True, slots=True)
    class Config(BaseDataLoader.Config):
        pass

    def __init__(self, config: Config, **_: object) -> None:
        self.coming: deque[_Batch] | None = None

    def __iter__(self) -> Iterator[_Batch]:
        while self.coming:
            yield self.coming.popleft()
        raise _no_batch("Nothing was trained") if self.coming is None else _other_batches("more")

    def state_dict(self) -> dict[str, Any]:
        return {}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        pass


def _collated(count: int, size: int, length: int, samples: Sequence[Any]) -> list[_Batch]:
    """At least so many microbatches of that size. They are filled up with ignored labels."""
    pairs = [each if isinstance(each, tuple) else _pair_of(each, length) for each in samples]
    inputs, labels = pairs[0]
    filling = itertools.repeat((inputs, torch.full_like(torch.as_tensor(labels), IGNORE_INDEX)))
    filled, count = itertools.chain(pairs, filling), max(count, math.ceil(len(pairs) / size))
    return [default_collate(list(itertools.islice(filled, size))) for _ in range(count)]


def _pair_of(sample: Any, length: int) -> _Batch:
    tokens = sample.long() if torch.is_tensor(sample) else torch.tensor(sample, dtype=torch.long)
    if tokens.shape != (length + 1,):
        raise ConfigError(f"A sample has the shape {list(tokens.shape)}, not [{length + 1}].")
    return {"input": tokens[:-1], "positions": torch.arange(length)}, tokens[1:]


def _tokens_in(microbatches: Iterable[_Batch]) -> int:
    return sum(int((labels != IGNORE_INDEX).sum()) for _, labels in microbatches)


def _require_form(datasets: list[Any], length: int, options: dict[str, Any]) -> None:
    """A read may open a file, whose offset the processes that are forked later would share.

    So if the training is to read in other processes, this does too.
    """
    own = {name: each for name, each in options.items() if name in _OF_PROCESSES}
    own |= {"num_workers": min(options.get("num_workers", 0), 1), "generator": torch.Generator()}
    listed: Any = datasets
    faults = DataLoader(listed, None, collate_fn=functools.partial(_fault_in, length), **own)
    fault = ""
    with contextlib.suppress(RuntimeError):  # The group copes with a sample that ends a process.
        fault = next(filter(None, faults), "")
    if fault:
        raise ConfigError(f"{fault} Nothing was started.")


def _fault_in(length: int, dataset: Any) -> str:
    try:
        first = dataset[0]
    except Exception:  # The group copes with a sample that cannot be read.
        return ""
    try:
        if first is not None:
            _collated(1, 1, length, [first])
    except ConfigError as error:
        return str(error)
    except Exception as error:
        kind = type(first).__name__
        return f"A sample, of type {kind}, is neither tokens nor a pair for torchtitan: {error}."
    return ""


def _no_batch(done: str) -> ConfigError:
    return ConfigError(
        "This trainer's should_continue_training takes the place of Swarmfill's, which waits for "
        f"each batch. {done}. Put it in a subclass of Swarmfill's Trainer, and call super()'s."
    )


def _other_batches(how_many: str) -> ConfigError:
    return ConfigError(
        f"batch_generator or train_step has taken {how_many} microbatches than the group has dealt "
        "for this step. Nothing was committed. Take one for each of gradient_accumulation_steps, "
        "and none ahead."
    )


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
