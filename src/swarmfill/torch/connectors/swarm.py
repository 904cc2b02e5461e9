"""What every connector does around its tool's loop: the start, the saves and the end."""

from __future__ import annotations

import contextlib
import logging
import os
import signal
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist

from swarmfill.checkpoint.locations import locate
from swarmfill.config import Config, require_whole
from swarmfill.data import length
from swarmfill.data.sampler import Sampler
from swarmfill.data.sources import Source
from swarmfill.errors import ConfigError, SwarmfillError, WorkerClosed
from swarmfill.outer.early_state import prepare
from swarmfill.state.restoring import Preferences
from swarmfill.torch.connectors import endings, first_rank
from swarmfill.torch.connectors.planning import Fit, Plan, Remake
from swarmfill.torch.member import Worker
from swarmfill.torch.schemes.streaming.scheme import StreamingDiLoCo
from swarmfill.torch.state.building import without_weights
from swarmfill.torch.state.names import peeled
from swarmfill.worker import api, notice, orders

log = logging.getLogger(__name__)

_THE_TOOLS = ("sampler", "samples_per_step", "clip_norm", "scheduler", "scaler", "data_mesh")
_THE_SAMPLERS = ("shuffle", "block", "fingerprint", "appended")
_FIT_EVERY = 100
"""Batches. The length is a forecast while a source has yet to lose its weight."""
_LAST_WRITERS = 3
"""So many workers write the last checkpoint, since nobody stays to see whether one dies at it."""


class Swarm:
    """A trainer's place in a run of `workers` planned workers. Every rank makes one.

    The file `found` decides whether it joins, restores `checkpoint` or begins anew: see
    `how_to_start`. A founder waits until the run has `founders` members. With `sources`, the
    trainer's data set is a dict of those. `skip_samples` and `prefer` are for a restore.
    Without `saves`, it leaves all checkpoints to the holders. `options` are those of
    `StreamingDiLoCo` and `Sampler`, and `config` is `Config.load()` by default.
    """

    def __init__(
        self,
        workers: int,
        checkpoint: Path | str,
        *,
        founders: int = 1,
        closed: bool = False,
        saves: bool = True,
        sources: Mapping[str, Source | None] | None = None,
        skip_samples: int = 0,
        prefer: Mapping[str, str] | None = None,
        config: Config | None = None,
        **options: Any,
    ) -> None:
        endings.exit_as_supervisors_expect()
        if taken := next(filter(options.__contains__, _THE_TOOLS), None):
            raise ConfigError(f"Leave out {taken}, which comes from the trainer's own settings.")
        self.workers, self.checkpoint = require_whole("workers", workers, 1), checkpoint
        self._founders, self._options = require_whole("founders", founders, 1), options
        self._sampling = {name: options.pop(name) for name in _THE_SAMPLERS if name in options}
        self._sources, self._saves, self._prefer = sources, saves, prefer
        Preferences(prefer)  # A mistake is refused now, and not at some later restore.
        self._config = config or Config.load()
        self._leads = not (dist.get_rank() if _has_ranks() else int(os.environ.get("RANK", 0)))

        def decide() -> tuple[orders.Order, bool]:
            order = orders.how_to_start(self._config, checkpoint, closed)
            prepare(self._config)
            return order, order == "restore" and orders.FOUND.exists()

        self._order, self._was_ordered = first_rank.answer(decide)
        self._skip_samples, self._is_closed = skip_samples, closed
        self._noticed = threading.Event()
        self._has_begun = False
        self._replica: StreamingDiLoCo
        self.fit: Fit
        self.worker: Worker
        """From the start of the training."""
        self.writes = False
        """Whether this is the one worker that writes the tool's own files, once it has trained."""

    def building(self) -> contextlib.AbstractContextManager[object]:
        """A model that a joiner makes in this block has its weights on `meta`."""
        return without_weights() if self._order == "join" else contextlib.nullcontext()

    # For the connectors. Every rank makes the same calls.

    def length_of(self, dataset: Any) -> int:
        """Of a mixture, it is that of all sources, although this worker may lack some."""
        if isinstance(dataset, Mapping) != bool(self._sources):
            raise ConfigError(
                "A mixture needs both a dict of data sets for the trainer, and `sources` for the "
                "Swarm. Nothing was started."
            )
        lengths = [_length_of(each) for each in datasets_in(dataset)]
        sources = filter(None, (self._sources or {}).values())
        return sum(each.length for each in sources) or lengths[0]

    def is_new(self) -> bool:
        """Whether the tool's own weights begin a run."""
        return self._order == "new"

    def plan(
        self,
        dataset: Any,
        batch_size: int,
        *,
        steps: int | None = None,
        epochs: float | None = None,
        seed: int = 0,
        shuffle: bool = True,
    ) -> Plan:
        """The run has so many `steps` of all planned workers, or else so many `epochs`.

        Those are the default for the sources that have none of their own.
        """
        given: dict[str, Any] = {"shuffle": True, **self._sampling}
        given["shuffle"] &= shuffle
        per_step, count = self.workers * batch_size, self.length_of(dataset)
        most, epochs = (steps * per_step, None) if steps else (None, epochs)
        data = self._sources or count
        sampler = Sampler(data, batch_size, epochs=epochs, samples=most, seed=seed, **given)
        if (samples := most or length.expected(sampler.state)) is None:
            raise ConfigError(
                "A source with epochs=math.inf is never used up, so no number of epochs ends this "
                "run. Nothing was started. Set max_steps, or give that source a number of epochs."
            )
        return Plan(sampler, batch_size, per_step, samples, epochs)

    @contextlib.contextmanager
    def training(
        self,
        model: torch.nn.Module,
        optimizer: Any,
        schedulers: Sequence[Any],
        plan: Plan,
        remake: Remake | None,
        step_all: Callable[[], object] | None = None,
        **options: Any,
    ) -> Iterator[Worker]:
        """Spans the tool's loop. Afterwards the model has the group's weights.

        `step_all` is the tool's way to step its optimizers. After a SIGTERM it saves, and raises
        `SystemExit`, since the training is not finished.
        """
        if self._has_begun:
            raise ConfigError("A Swarm trains once. Start the program again, or make another.")
        self._has_begun, self.fit = True, Fit(plan, schedulers, remake)
        if self._is_closed:  # It restores by itself, and tells by the count whether a skip is made.
            plan.sampler.same_skip = "refuse" if self._was_ordered else "omit"
        options |= {"sampler": plan.sampler, **self._options}
        options["samples_per_step"] = plan.samples_per_step
        self._replica = replica = StreamingDiLoCo(model, optimizer, schedulers, **options)
        replica.serve_tool(plan.samples if remake else None, self.fit.stretches, step_all)
        ranks = replica.team.node.size if replica.team else 1
        if _has_ranks() and dist.get_world_size() != ranks:
            raise ConfigError(
                "The model is not spread over all ranks of this worker. Nothing was started. Use "
                "FSDP2 or DDP, and no pipeline stages."
            )
        with self._living(replica) as self.worker, contextlib.ExitStack() as stack:
            if self._leads:
                watched = self.worker.core, self.checkpoint, replica.finished
                stack.enter_context(endings.once_finished(*watched))
            self._compare_with_run(plan)
            name, step, address = self.worker.name, self.worker.step, self.worker.address
            if self._leads:
                log.info("%s is a member at step %d, on %s (%s)", name, step, address, self._order)
            if self._skip_samples and self._was_ordered:  # The argument may now be taken out.
                self.save(self.worker.rank + 1)
            yield self.worker
            is_first = self.worker.rank == 0
            if is_first or self._noticed.is_set():
                self._save()
            else:
                self.save(_LAST_WRITERS)
        self.writes = first_rank.answer(
            lambda: replica.closer == name if replica.closer else is_first
        )
        peeled(model)[-1].load_state_dict(replica.synced(), strict=False)

    def batches(self, dataset: Any, **options: Any) -> Iterator[Any]:
        """They end early after a SIGTERM."""
        batches = () if self._noticed.is_set() else self.worker.batches(dataset, **options)
        for count, batch in enumerate(batches, 1):
            yield batch
            if self._noticed.is_set():
                return
            if count % _FIT_EVERY == 0:
                self.fit.follow_run()

    def progress(self) -> tuple[float, int]:
        """The epochs that the group has been through, and the samples that it has left."""
        return self.fit.progress(self.worker.samples_used, self._replica.scheduled_samples())

    def save(self, writers: int = 1) -> None:
        """When the tool would write a checkpoint. So many workers of the lowest ranks do."""
        try:
            if self.worker.rank < writers:
                self._save()
        except WorkerClosed:
            raise
        except (SwarmfillError, OSError) as error:
            log.error("No checkpoint was saved, and this worker goes on: %s", error)

    @contextlib.contextmanager
    def _living(self, replica: StreamingDiLoCo) -> Iterator[Worker]:
        """After a SIGTERM, which also kills the tool's loaders, any error is only a way out.

        The first rank's worker then saves as it closes, for which it needs no other rank.
        """
        worker = self._entered(replica)
        controls = worker.core.controls if self._leads and self._saves else None
        try:
            with worker, _noting(self._noticed):
                worker.ready()  # From a call on, the ranks run that handler at the same place.
                if controls:
                    controls.save_after_notice(locate(self.checkpoint))
                yield worker
        except Exception:
            if not self._noticed.is_set() or (controls and controls.is_noticed):
                raise
            log.warning("An error has ended the training after a SIGTERM.", exc_info=True)
        if self._noticed.is_set():
            raise SystemExit

    def _save(self) -> None:
        if self._saves and (saved := self.worker.save(self.checkpoint)) and self._leads:
            log.info("Saved step %d as %s", self.worker.step, saved)

    def _compare_with_run(self, plan: Plan) -> None:
        """The plan's sampler now has the run's state, which is the same on every rank."""
        if (size := plan.sampler.shown_state()["batch_size"]) != plan.batch_size:
            raise ConfigError(
                f"This worker's batch has {plan.batch_size} samples, and the run's has {size}. "
                "Nothing was trained. Make up the difference by accumulation."
            )
        self.fit.follow_run()
        if self._leads:
            self.fit.warn_of_other_steps()

    def _entered(self, replica: StreamingDiLoCo) -> Worker:
        if self._order == "join":
            return replica.join(self._config)
        step = 0
        if self._order == "restore":
            step = api.restore(
                replica.state, self.checkpoint, prefer=self._prefer, skip_samples=self._skip_samples
            )
        return replica.found(self._config, size=self._founders, step=step)


def next_step(last: int, due: int, intervals: Iterable[int | None]) -> int:
    """The tool's number for a step that the worker numbers `due`.

    A slow worker skips steps, and a tool acts only on multiples. So it stops on its way at the
    latest multiple of each interval.
    """
    multiples = (due - due % each for each in filter(None, intervals))
    return min((each for each in multiples if each > last), default=max(due, last + 1))


def datasets_in(dataset: Any) -> list[Any]:
    return list(dataset.values()) if isinstance(dataset, Mapping) else [dataset]


def _length_of(dataset: Any) -> int:
    is_stream = isinstance(dataset, torch.utils.data.IterableDataset)
    if is_stream or not (hasattr(dataset, "__len__") and hasattr(dataset, "__getitem__")):
        raise ConfigError(
            "The group deals out samples by their indices, so that no worker repeats another's, "
            f"and a {type(dataset).__name__} has none. Nothing was started. Tokenize the data "
            "first, and pass a data set that has a length."
        )
    return len(dataset)


def _has_ranks() -> bool:
    return dist.is_available() and dist.is_initialized()


@contextlib.contextmanager
def _noting(noticed: threading.Event) -> Iterator[None]:
    """A handler of the program's own is called too."""
    if threading.current_thread() is not threading.main_thread():
        yield
        return

    def note(*arguments: Any) -> None:
        noticed.set()
        if callable(before):
            before(*arguments)

    before = signal.signal(signal.SIGTERM, note)
    try:
        yield
    finally:
        if notice.has_come():  # Ranks hold the signal back until they meet.
            noticed.set()
        signal.signal(signal.SIGTERM, before)
