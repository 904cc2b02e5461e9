"""What the three integrations share: entering the group, its data, its schedule and its end."""

from __future__ import annotations

import contextlib
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import Any, NamedTuple, cast

import torch
import xxhash
from torch.optim.lr_scheduler import ReduceLROnPlateau
from torch.utils import data

from swarmfill.config import Config
from swarmfill.errors import ConfigError
from swarmfill.state import codec
from swarmfill.torch.compat.wrappers import bare
from swarmfill.torch.data.reading import Micro, Split, seeded
from swarmfill.torch.integrations import passing, stages
from swarmfill.torch.integrations.epochs import EpochSampler
from swarmfill.torch.integrations.folders import Stamp
from swarmfill.torch.integrations.hooked import Hooked, Kept
from swarmfill.torch.integrations.lockstep import Lockstep
from swarmfill.torch.integrations.padding import PaddedWorker, Padding
from swarmfill.torch.integrations.planned import Plan, PlannedReplica, Work
from swarmfill.torch.integrations.saved import Saved
from swarmfill.torch.member import NO_WEIGHT, Worker

_LOADER_OPTIONS = (
    "num_workers",
    "pin_memory",
    "timeout",
    "worker_init_fn",
    "multiprocessing_context",
    "prefetch_factor",
)


class Tally(NamedTuple):
    """What a tool keeps of its evaluations, such as the best metric, as a few plain values."""

    read: Callable[[], Any]
    write: Callable[[Any], None]


class Group:
    """This worker's place in a run. Give one to a `Trainer`, an `Accelerator` or a `Strategy`.

    `size` is the number of workers that the run is planned for, and is the same on all of them. The
    one worker with `found` starts the run, and waits for so many. `config` is `Config.load()` by
    default, and `options` are those of `Replica`. With `allow_stale_callbacks`, a joiner or a
    resume goes on although the state of one of the program's callbacks is missing or lacks steps.
    `filters` is as for `Worker.batches`, and `fingerprint` as for `Sampler`.
    """

    def __init__(
        self,
        size: int = 1,
        *,
        found: bool = False,
        config: Config | None = None,
        allow_stale_callbacks: bool = False,
        filters: bool = False,
        fingerprint: str | None = None,
        **options: Any,
    ) -> None:
        if not isinstance(size, int) or size < 1:
            raise ConfigError(f"size must be a whole number above 0, not {size!r}")
        if "sampler" in options:
            raise ConfigError("a Group makes its sampler from the data loader, so leave it out")
        self.size, self.founds, self.options = size, found, options
        self.config, self._allow_stale = config or Config.load(), allow_stale_callbacks
        self._filters, self._fingerprint = filters, fingerprint
        self.replica: PlannedReplica
        self.worker: Worker
        """Both are there once the training has begun."""
        self.began = self.running = self._ended = False
        self._tallied, self._is_padding = b"", False
        self._own_draws = contextlib.ExitStack()
        self.share: list[Micro] | None = None
        """This worker's batches for the coming step, from `next_share` until `commit`."""

    def steps_in(self, loader: Any, accumulate: int) -> int:
        """How many steps an epoch takes while the group has its planned size."""
        samples = len(_dataset_of(loader)) - _dropped_by(loader)
        return math.ceil(samples / (_size_of(loader) * accumulate * self.size))

    def start(
        self,
        model: torch.nn.Module,
        optimizer: Any,
        schedules: Mapping[Any, int],
        loader: Any,
        *,
        accumulate: int,
        steps: int | None,
        epochs: float | None,
        epoch_steps: int,
        scaler: Any = None,
        clip_norm: float | None = None,
        seed: int = 0,
        epoch_schedules: Mapping[Any, int] | None = None,
        saved: Saved | None = None,
        tally: Tally | None = None,
        further: Mapping[str, Any] | None = None,
        counts_epochs: bool = True,
        hooked: Sequence[Kept] = (),
        iterates: bool = True,
        work: Work | None = None,
    ) -> None:
        """Founds or joins. The run ends after `steps` or `epochs`, whichever comes first.

        Each schedule has how many steps, or epochs, lie between two of its own. The program made
        them for `epoch_steps` steps in an epoch. A founder goes on from what was `saved`.
        `further` options of `Replica` take the place of the program's. A tool that `counts_epochs`
        in its checkpoints goes on with that count on another data set. `hooked` are the
        program's own objects in those checkpoints. A tool that `iterates` the loader itself would
        run a subclass's `__iter__`. A founder has done so much `work` before.
        """
        planned = (epochs or math.inf) * self.steps_in(loader, accumulate)
        by_step, pace = steps is not None and steps <= planned, Fraction(epoch_steps)
        if steps and epochs:  # A schedule for fewer workers ends where their run would have.
            pace = min(pace, steps / Fraction(epochs))
        rates = [(Fraction(1) if by_step else pace) / every for every in schedules.values()]
        paces = [(by_step, rate) for rate in rates]
        paces += [(False, Fraction(1, every)) for every in (epoch_schedules or {}).values()]
        optimizer, schedulers, scaler = bare(
            optimizer, [*schedules, *(epoch_schedules or ())], scaler
        )
        if any(isinstance(each, ReduceLROnPlateau) for each in schedulers):
            raise ConfigError(
                "ReduceLROnPlateau follows a metric that each worker computes for itself, and no "
                "joiner could replay. Nothing was started. Use a schedule of steps or epochs."
            )
        if self.config.handover_folder:
            raise ConfigError(
                "A handover would lose the state of the tool's callbacks. Nothing was started. "
                "Remove handover_folder from the settings, and resume from the tool's checkpoints."
            )
        self._dataset, micro = _dataset_of(loader), _size_of(loader)
        self._loading = {name: getattr(loader, name) for name in _LOADER_OPTIONS}
        self._loading["collate_fn"] = Split(
            loader.collate_fn, micro, loader.batch_sampler.drop_last
        )
        dropped = _dropped_by(loader)
        sampler = EpochSampler(
            dropped,
            len(self._dataset),
            micro * accumulate,
            epochs=None if epochs is None else math.ceil(epochs),
            shuffle=_shuffles(loader, epochs),
            seed=seed,
            fingerprint=self._fingerprint,
        )
        self._order = loader.batch_sampler.sampler
        self._subclassed = loader if iterates and passing.is_own(loader) else None
        if self._subclassed is not None:
            passing.try_loader(loader, self._loading, epochs)
        saved, new_stage = saved if self.founds else None, False
        if saved:
            if hooked and not self._allow_stale:
                saved.require_current()
            scheduled = epochs if paces and not by_step else None
            new_stage = not counts_epochs and saved.is_earlier_stage(sampler.length, scheduled)
            saved.load(sampler, self._objects(), new_stage)
        plan = Plan(steps, epochs, micro * accumulate, tuple(paces), dropped)
        options = {"clip_norm": clip_norm or None, **self.options, **(further or {})}
        self.replica = PlannedReplica(plan, sampler, model, optimizer, schedulers, scaler, options)
        given = set(map(id, self._objects().values()))
        own = Hooked(each for each in hooked if id(each.target) not in given)
        if self.founds:
            self.replica.state.notes["work"] = tuple(work or ())
            self._found(saved, new_stage, tally, own)
        else:
            stages.wait_out(self.config)
            self.worker = self.replica.join(self.config)
        self._lockstep = Lockstep(own, self.replica, self.worker, self._allow_stale)
        cast(PaddedWorker, self.worker).pads = bool(own)
        self._devices = {each.device for each in model.parameters()}
        self.running, self.began, self._ended = True, True, False
        self._tally, self._tally_step, self._looked_at = tally, -1, self.step
        self.follow_tally()

    def begin_epoch(self) -> None:
        """`next_share` then gives what is left of the group's epoch."""
        order, epoch = self._order, self.replica.sampler.epoch
        is_due = passing.is_own(order) and self.replica.steps_left()
        if is_due and not passing.passes_order(order, [epoch]):
            raise _unknown_order(order, f"Nothing of epoch {epoch} was committed")
        self.replica.begin_epoch()
        self.draw_alike()
        self.share = None
        self._shares: Iterator[Any] = self.worker.batches(
            self._dataset, filters=self._filters, **self._loading
        )

    def next_share(self) -> list[Micro] | None:
        """Sits out the steps for which this worker has no batch. None at the end of an epoch."""
        self._tell_tally()
        self._draw_apart()
        while not self.share and (share := self._load_share()) is not None:
            if not share and self.worker.size > 1:  # `collate_fn` gave None, and others train on.
                share = cast(PaddedWorker, self.worker).padding() or share
            self._is_padding = isinstance(share, Padding)
            self.share = share = share.batch if isinstance(share, Padding) else share
            if not share:
                self._commit(None, 0)
            elif self._subclassed is not None:
                passing.require_passed(self._subclassed, [[m.batch for m in share]], "committed")
        if not self.share:
            self.draw_alike()
        return self.share

    def commit(self, loss: torch.Tensor | float | None, weight: float | None = None) -> None:
        """Ends the `share`. It counts by its samples, and for nothing if there is no `loss`."""
        assert self.share is not None
        if weight is None:
            weight = sum(micro.samples for micro in self.share)
        if isinstance(loss, torch.Tensor):
            with self.stepping():  # A device that hangs shows it here.
                loss = loss.item()
        if (unset := self._lockstep.is_unset) and not self._is_padding:
            self.replica.put_back(self.worker.core, faulty=False)
        with self._lockstep.committing():
            self._commit(None if self._is_padding or unset else loss, weight)

    def stepping(self) -> contextlib.AbstractContextManager[None]:
        """Around a forward or backward pass. The group waits less long for a hang in one."""
        return self._lockstep.stepping() if self.running else contextlib.nullcontext()

    def draw_alike(self) -> None:
        """Gives the program its random generators back, until `next_share` is called."""
        self._own_draws.close()

    def fraction(self, at: int) -> float:
        """How much of the `share` this one of its batches is. The last of an epoch may be short."""
        assert self.share
        return self.share[at].samples / sum(micro.samples for micro in self.share)

    def follow_tally(self, due: float = math.inf) -> None:
        """Gives the tool the group's tally. Call it once whenever the loop is at a new step.

        A worker that has passed the step at which an evaluation was `due` makes that up, and it
        must not count twice. So it takes a tally that has it only at the next call.
        """
        (step, content), before, self._looked_at = self.replica.tally, self._looked_at, self.step
        if self._tally and step != self._tally_step and step <= max(before + 1, due):
            self._tally.write(codec.decode(content))
            self._tally_step, self._tallied = step, codec.encode(self._tally.read())

    def reset_tally(self) -> None:
        """Takes back what the tool has tallied since it was given the group's."""
        if self._tally:
            self._tally.write(codec.decode(self._tallied))

    def save(self) -> Saved:
        """What a tool's checkpoint lacks: the used samples, the average and `extra` objects."""
        return Saved.of(
            self.step,
            self.worker.core,
            self.replica,
            self._objects(),
            self._lockstep.stale,
            self._ended,
        )

    def stop_early(self) -> None:
        """Ends the run on every worker, whatever their own evaluations have given."""
        self.replica.asks_to_stop, before = True, None
        while self.running and self.replica.steps_left() and before != self.worker.core.step:
            before = self.worker.core.step
            self.worker.commit(None, NO_WEIGHT)

    def end(self) -> None:
        """Leaves a run that has ended, or that the program has asked to stop."""
        if self.running:
            core = self.worker.core
            stages.note_end(core.controls.run or b"", core.step - self.replica.stopped)
            self._ended = True
            self.close()

    def close(self) -> None:
        if self.running:
            self.running, self.share, self._shares = False, None, iter(())
            self.draw_alike()
            self.worker.close()

    @property
    def step(self) -> int:
        return self.worker.step - self.replica.stopped

    @property
    def loads(self) -> int:
        """How often the program's hooks have been given another worker's state."""
        return self._lockstep.loads

    @property
    def steps_past_load(self) -> int:
        """How many steps the group has taken since the commit in which that state was told."""
        return self.step - self._lockstep.told_at

    @property
    def leads(self) -> bool:
        """True on one worker at each step, for writing what only one should."""
        return self.replica.leader == self.worker.core.name

    @property
    def began_afresh(self) -> bool:
        """Whether the run has begun, and from no checkpoint."""
        return self.began and not self.replica.state.notes["resumed"]

    @property
    def resumed_stage(self) -> str:
        """The `stage` of what the founder resumed from, until the run has taken a step."""
        notes = self.replica.state.notes
        return str(notes["stage"]) if self.worker.step == notes["first_states"][0] else ""

    @property
    def stamp(self) -> Stamp:
        return Stamp(self.replica.state.notes["founded_ns"], self.step, self.worker.core.name)

    def _load_share(self) -> Any:
        with self.stepping():
            return next(self._shares, None)

    def _commit(self, loss: torch.Tensor | float | None, weight: float) -> None:
        self._tell_tally()
        self.worker.commit(loss, weight if weight and loss is not None else NO_WEIGHT)
        self.share = None

    def _draw_apart(self) -> None:
        """Each worker is its tool's process 0, so all would draw the same noise and dropout masks.

        It lasts until the commit, since what a program draws between steps may have to agree.
        """
        self.draw_alike()
        if self.size > 1 or not self.founds:
            own = f"{torch.initial_seed()} {self.worker.core.name} {self.step}"
            seed = xxhash.xxh64_intdigest(own.encode())
            self._own_draws.enter_context(seeded(seed, self._devices))

    def _found(
        self, saved: Saved | None, new_stage: bool, tally: Tally | None, hooked: Hooked
    ) -> None:
        notes = self.replica.state.notes
        notes["founded_ns"], notes["stage"] = time.time_ns(), saved.stage if saved else ""
        if saved:
            saved.resume(self.replica, new_stage)
        if tally:
            notes["tally"] = 0, codec.encode(tally.read())
        step = self.replica.sampler.state["steps"]
        hooked.note_commit(hooked.read())  # A clock shows itself between any two readings.
        notes["resumed"], notes["first_states"] = bool(saved), (step, codec.encode(hooked.read()))
        notes["first_digests"] = hooked.digests()
        self.worker = self.replica.found(self.config, size=self.size, step=step)

    def _objects(self) -> dict[str, Any]:
        return {
            f"{kind}.{name}": each
            for kind in ("extra", "seeded")
            for name, each in (self.options.get(kind) or {}).items()
        }

    def _tell_tally(self) -> None:
        self.replica.telling = None
        if self._tally and (now := codec.encode(self._tally.read())) != self._tallied:
            self.replica.telling = self._tally_step, now


class Idle:
    """Stands in for an optimizer or a scheduler in a tool's loop, which must not step it."""

    def __init__(self, target: Any, step: Callable[..., object] = lambda *_: None) -> None:
        self.target, self._step = target, step

    def step(self, *given: object, **named: object) -> None:
        self._step(*given, *named.values())

    def __getattr__(self, name: str) -> Any:
        return getattr(self.target, name)


def require_one_process(count: int) -> None:
    if count > 1:
        raise ConfigError(
            f"This worker has {count} processes or devices, and takes one. Nothing was started. "
            "Run one worker for each device, or write the loop with swarmfill.torch.Replica."
        )


def seed_of(loader: Any) -> int:
    """The one that the loader's own order would follow."""
    generator = getattr(loader.sampler, "generator", None) or torch.default_generator
    return int(generator.initial_seed() % (1 << 63))


def require_values(model: torch.nn.Module) -> None:
    if any(param.is_meta for param in model.parameters()):
        raise ConfigError(
            "The tool moves the model to its device, so it cannot take one that was built on the "
            "meta device. Nothing was started. Build it on a real device, with any weights."
        )


def _dropped_by(loader: Any) -> int:
    length, size = len(_dataset_of(loader)), _size_of(loader)
    if loader.batch_sampler.drop_last and length < size:
        raise ConfigError(
            f"drop_last leaves none of {length} samples for batches of {size}. Nothing was started."
        )
    return length % size if loader.batch_sampler.drop_last else 0


def _dataset_of(loader: Any) -> Any:
    if not isinstance(loader, data.DataLoader) or isinstance(loader.dataset, data.IterableDataset):
        raise ConfigError(
            "The group hands out samples by index, so it needs one DataLoader over a data set that "
            "has a length and indices. Nothing was started."
        )
    return loader.dataset


def _size_of(loader: Any) -> int:
    if type(loader.batch_sampler) is not data.BatchSampler:
        raise _unknown_order(loader.batch_sampler)
    return loader.batch_sampler.batch_size


def _shuffles(loader: Any, epochs: float | None) -> bool:
    order = loader.batch_sampler.sampler
    shuffles = isinstance(order, data.RandomSampler) and not order.replacement
    known = shuffles or isinstance(order, data.SequentialSampler)
    if not (known and len(order) == len(loader.dataset)):
        raise _unknown_order(order)
    if passing.is_own(order) and not passing.passes_order(
        order, passing.first_tried(order, epochs)
    ):
        raise _unknown_order(order)
    return shuffles


def _unknown_order(order: object, done: str = "Nothing was started") -> ConfigError:
    return ConfigError(
        f"The group chooses the batches, and cannot follow the loader's {type(order).__name__}. "
        f"{done}. Give the loader only a batch_size and shuffle."
    )
