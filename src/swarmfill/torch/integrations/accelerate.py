"""Accelerate's `Accelerator` as a worker."""

from __future__ import annotations

import dataclasses
import functools
import itertools
import math
import weakref
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import accelerate
import torch
from accelerate.optimizer import AcceleratedOptimizer
from accelerate.scheduler import AcceleratedScheduler
from accelerate.utils import send_to_device

from swarmfill.errors import ConfigError
from swarmfill.torch.compat.stepping import params_of
from swarmfill.torch.compat.versions import require_names
from swarmfill.torch.integrations import folders, in_place, lookahead, rotation, spares
from swarmfill.torch.integrations.accelerate_states import Naming, SaveStateHooks
from swarmfill.torch.integrations.group import (
    Group,
    Idle,
    require_one_process,
    require_values,
    seed_of,
)
from swarmfill.torch.integrations.hooked import Kept
from swarmfill.torch.integrations.saved import Saved
from swarmfill.torch.integrations.scheduler_counts import SchedulerCount

__all__ = ["Accelerator", "Group"]

require_names(accelerate, {accelerate.Accelerator: "_do_sync"})

_NUMBERED, _SIGN = "checkpoint_", "custom_checkpoint_0.pkl"
_LAYOUT = in_place.Layout(_SIGN)


class Accelerator(accelerate.Accelerator):
    """Prepare the objects as usual, the training loader first, and loop over `epochs(...)`."""

    def __init__(self, *args: Any, group: Group, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        require_one_process(self.num_processes)
        self.group, self._progress = group, _Progress(group)
        self.register_for_checkpointing(self._progress)
        self._loader: _Loader | None = None
        self._turn: _Turn | None = None
        self._in_epoch = False
        self._ahead = Counter[int]()
        """Each scheduler's steps that the loop has left out. With any, no rate may change."""
        self._broken_off = self._overran = False
        """The loop has left an epoch unfinished, or has tried to train after the run's end."""
        self._outer: weakref.ref[Any] | None = None
        self._loss: Any = None
        self._naming: Naming | None = None
        """Of the last checkpoint that the program saved or loaded."""
        self._turn_step = 0
        """The group's step when the loop was given its present batches."""
        self._lookahead = lookahead.Lookahead()

    def epochs(self, count: float | None = None, *, steps: int | None = None) -> Iterator[int]:
        """Founds or joins, and gives the number of each epoch that is left. Then it leaves."""
        if not (self._loader and self._optimizers and len(self._models) > 0):
            raise ConfigError("Prepare the model, the optimizer and the data loader first.")
        if self._schedulers and not self.step_scheduler_with_optimizer:
            raise ConfigError(
                "A joiner cannot replay a scheduler that the loop steps when it likes. Nothing was "
                "started. Leave step_scheduler_with_optimizer on."
            )
        group, models, accumulate = self.group, self._models, self.gradient_accumulation_steps
        saved, self._progress.saved = self._progress.saved, None
        self._accumulate = accumulate
        hooked = [Kept.of(each) for each in self._custom_objects if not self._replicates(each)]
        if hooks := SaveStateHooks(self):
            hooked.append(Kept.of(hooks)._replace(is_costly=True))
        self._lookahead = lookahead.Lookahead()
        group.start(
            models[0] if len(models) == 1 else torch.nn.ModuleList(models),
            self._optimizers,
            dict.fromkeys(self._schedulers, 1),
            self._loader.target,
            accumulate=accumulate,
            steps=steps,
            epochs=count,
            # Accelerate steps a scheduler once for each process, so it is made as if for one.
            epoch_steps=math.ceil(len(self._loader) / accumulate),
            seed=saved.seed if saved else self._loader.seed,
            saved=saved,
            counts_epochs=False,
            iterates=False,  # `prepare` makes a loader of its own.
            hooked=hooked,
        )
        self._progress.begin_counts(self._schedulers, len(self._loader) / accumulate)
        try:
            while group.replica.steps_left():
                self._in_epoch, self._outer, step = False, None, group.worker.core.step
                yield (epoch := group.replica.sampler.epoch)
                if self._in_epoch and not group.replica.finished():
                    # The program means to stop, unless it trains in a later epoch.
                    group.end()
                    self._turn, self._broken_off = None, True
                    yield from range(epoch + 1, epoch + 2 if count is None else math.ceil(count))
                    break
                if group.worker.core.step == step:
                    raise ValueError("Loop over the prepared training loader in each epoch.")
        except GeneratorExit:  # The program has broken out of both loops.
            group.end()
            raise
        finally:
            self._lookahead.close()
            self._turn, self._broken_off, self._overran = None, False, False
            if not group.replica.steps_left():
                group.end()
            group.close()

    def prepare_model(self, model: Any, *args: Any, **kwargs: Any) -> Any:
        if self.device_placement:
            require_values(model)
        return super().prepare_model(model, *args, **kwargs)

    def prepare_data_loader(self, data_loader: Any, *args: Any, **kwargs: Any) -> Any:
        if self._loader:
            return super().prepare_data_loader(data_loader, *args, **kwargs)
        self._loader = _Loader(data_loader, self)
        return self._loader

    def prepare_optimizer(self, optimizer: Any, device_placement: Any = None) -> Any:
        placed = self.device_placement if device_placement is None else device_placement
        self._optimizers.append(prepared := _Optimizer(optimizer, placed, self.scaler))
        prepared.on_step = functools.partial(self._on_step, prepared)
        prepared.may_clear = self._may_clear
        return prepared

    def prepare_scheduler(self, scheduler: Any) -> Any:
        prepared = super().prepare_scheduler(scheduler)
        return Idle(prepared, functools.partial(self._on_scheduler_step, prepared))

    def skip_first_batches(self, dataloader: Any, num_batches: int = 0) -> Any:
        """The training loader goes on with the samples that are left by itself."""
        if dataloader is self._loader:
            return dataloader
        return super().skip_first_batches(dataloader, num_batches)

    def backward(self, loss: torch.Tensor, **kwargs: Any) -> None:
        """Each batch counts by its samples, also where a step has fewer than usual."""
        self._lookahead.close()
        if self._at_the_end():  # No step will use this gradient.
            self._overrun()
            super().backward(loss, **kwargs)
            return
        if self._turn and self._turn.stepped:
            raise ValueError(
                "A step of the group moves every optimizer at once, so call each backward() of a "
                "batch before the first optimizer.step()."
            )
        turn = self._require_turn("backward()")
        if self.gradient_accumulation_steps not in (self._accumulate, len(self.group.share or ())):
            raise ConfigError(
                f"The run is planned for {self._accumulate} batches in a step, and cannot follow a "
                "change of gradient_accumulation_steps. Nothing was committed, and save_state() "
                "still works. Resume from that with the new number."
            )
        loss = loss * self.group.fraction(turn.at)
        self._loss, turn.backward = loss.detach() + (0 if self._loss is None else self._loss), True
        with self.group.stepping():
            super().backward(loss * self.gradient_accumulation_steps, **kwargs)

    def clip_grad_norm_(self, parameters: Any, max_norm: float, norm_type: float = 2) -> Any:
        """Gives this worker's norm. The group clips the mean."""
        if (max_norm, norm_type) != (self.group.options.get("clip_norm"), 2):
            raise ConfigError(
                f"The group clips the 2-norm of its mean gradient, also in the steps that a joiner "
                f"replays, so it must know beforehand. Pass Group(..., clip_norm={max_norm})."
            )
        given = [parameters] if isinstance(parameters, torch.Tensor) else list(parameters)
        if {id(p) for each in self._optimizers for p in _with_gradients(each)} - {*map(id, given)}:
            raise ConfigError(
                "The group clips all of its gradient at once, and clip_grad_norm_ was given only "
                "some of the trained parameters. Nothing was committed. Give it all of them."
            )
        return super().clip_grad_norm_(given, math.inf)

    def clip_grad_value_(self, parameters: Any, clip_value: float) -> None:
        """Only the gradient of a founder that trains alone is the group's mean."""
        if not (self.group.founds and self.group.size == 1):
            raise ConfigError(
                "clip_grad_value_ would clip this worker's gradient, and not the group's mean. "
                "Nothing was committed. Use clip_grad_norm_, with Group(..., clip_norm=...)."
            )
        super().clip_grad_value_(parameters, clip_value)

    def save_state(self, output_dir: Any = None, *args: Any, **kwargs: Any) -> Any:
        """Of the workers that ask for one checkpoint, one writes it."""
        project = self.project_configuration
        automatic = project.automatic_checkpoint_naming
        if automatic and not self.group.began:
            return super().save_state(output_dir, *args, **kwargs)

        def write(folder: Path, given: Any = None) -> None:
            project.automatic_checkpoint_naming = False
            try:
                super(Accelerator, self).save_state(given or str(folder), *args, **kwargs)
            finally:
                project.automatic_checkpoint_naming = automatic

        stamp = self.group.stamp if self.group.began else folders.Stamp()
        if automatic:
            if numbered := self._save_numbered(write):
                self._naming = Naming(numbered.name, is_path=False)
            return numbered
        target, self._naming = Path(output_dir), Naming.of(output_dir, stamp.step)

        def written() -> bool:
            return folders.stamp_of(target).replaces(stamp)

        with folders.claim(spares.home_of(target), stamp, written, target.name) as draft:
            if draft:
                draft.afresh = self.group.began_afresh
                if self._save_model_state_pre_hook:
                    in_place.write(target, draft, lambda: write(target, output_dir), _LAYOUT)
                else:
                    in_place.write_by_draft(target, draft, write, _LAYOUT)
        return target

    def load_state(self, input_dir: Any = None, *args: Any, **kwargs: Any) -> Any:
        """The newest is the one with the latest step, whichever was written last."""
        if input_dir is None and self.project_configuration.automatic_checkpoint_naming:
            found = list(reversed(self._numbered()))
            finished = (each for each in found if spares.is_finished(each, _SIGN))
            input_dir = next(itertools.chain(finished, found), None)
        if input_dir is None:
            return super().load_state(input_dir, *args, **kwargs)
        folder = Path(input_dir).expanduser()
        whole = spares.named_like(folder, spares.require_whole(folder))
        result = super().load_state(input_dir if whole == folder else str(whole), *args, **kwargs)
        if saved := self._progress.saved:
            self._naming = Naming.of(input_dir, saved.step)
        return result

    def batches(self) -> Iterator[Any]:
        """A look from inside the loop, after a step, must not begin the next epoch."""
        looks = self._outer and self._outer() and self._turn and self._turn.stepped
        if self.group.running and not (looks or self.group.replica.steps_left()):
            self._turn = None  # The loop may have broken off after the last step.
        if looks or self._at_the_end() or (self.group.began and not self.group.running):
            return self._own_batches()
        batches = self._batches()
        if not (self._outer and self._outer() and self._turn):
            self._outer = weakref.ref(batches)
        return batches

    def _own_batches(self) -> Iterator[Any]:
        """The program's loader, to look at. A loop that trains after the run's end gets no more."""
        assert self._loader
        self._lookahead.may_hold &= not self._at_the_end()
        for batch in self._loader.target:
            yield send_to_device(batch, self.device) if self.device_placement else batch
            if self._overran:
                self._overran = False
                return

    def _overrun(self) -> None:
        if self._lookahead.may_hold:
            raise lookahead.refusal()
        self._overran = True

    def _at_the_end(self) -> bool:
        return self.group.running and not (self._turn or self.group.replica.steps_left())

    def _batches(self) -> Iterator[Any]:
        """Those of one epoch. A step is committed by the time that its last batch's turn ends."""
        group = self.group
        if not group.running:
            raise ConfigError("Loop over the training loader inside accelerator.epochs(...).")
        if not group.share:  # One that it holds has only been looked at, and is given again.
            group.begin_epoch()
        elif self._turn and (self._turn.at or self._turn.backward):
            raise ConfigError(
                "The loop began the training loader again while it held one of its batches. "
                "Nothing was committed. Take samples for other uses from the data set."
            )
        while share := group.next_share():
            self._loss, rates = None, _rates_of(self._optimizers)
            self._lookahead.given = given = []
            self._turn_step = group.step
            for at, micro in enumerate(share):
                self.sync_gradients, self._turn = at == len(share) - 1, (turn := _Turn(at))
                placed = self.device_placement
                given.append(send_to_device(micro.batch, self.device) if placed else micro.batch)
                yield given[-1]
            # A look at the loader from inside the loop has begun this turn again, or the next.
            if self._turn and not (turn.stepped or turn.backward):
                turn = self._turn
            self._turn = None
            if group.share is share:
                self._commit_skipped(turn)
            else:
                self._require_steps(turn, rates)
        self._in_epoch = False

    def _replicates(self, registered: object) -> bool:
        """Whether the group's steps change it, and not the loop."""
        optim, modules = torch.optim, (each for model in self._models for each in model.modules())
        stepped = optim.Optimizer, optim.lr_scheduler.LRScheduler, AcceleratedScheduler, Idle
        ours = self._progress, self.scaler, *modules
        return isinstance(registered, stepped) or any(registered is each for each in ours)

    def _numbered(self) -> dict[Path, int]:
        return folders.numbered(Path(self.project_dir, "checkpoints"), _NUMBERED)

    def _save_numbered(self, write: Callable[[Path], None]) -> Path | None:
        """The numbers go on from those in the folder, which other workers may have written."""
        project, stamp = self.project_configuration, self.group.stamp
        first, home = project.iteration, Path(self.project_dir, "checkpoints")

        def written() -> bool:
            stamps = map(folders.stamp_of, self._numbered())
            return any(each.replaces(stamp) and each.step == stamp.step for each in stamps)

        # A link or a mount may lead to another disk, which no rename reaches.
        apart = home.is_symlink() or spares.home_of(home) == home.resolve()
        with folders.claim(home if apart else home.parent, stamp, written) as draft:
            if draft:
                home.mkdir(exist_ok=True)
                if self._save_model_state_pre_hook:
                    number = self._take_number(first, _make)
                    target = home / f"{_NUMBERED}{number}"
                    in_place.write(target, draft, lambda: write(target), _LAYOUT)
                else:
                    in_place.draft(draft, write)
                    number = self._take_number(first, draft.rename)
                project.iteration = number + 1
                rotation.rotate(self._numbered(), project.total_limit, (), draft, _SIGN)
        found = (
            each for each in reversed(self._numbered()) if folders.stamp_of(each)[:2] == stamp[:2]
        )
        return next(found, None)

    def _take_number(self, first: int, take: Callable[[Path], bool]) -> int:
        number = max([first, *(each + 1 for each in self._numbered().values())])
        while not take(Path(self.project_dir, "checkpoints", f"{_NUMBERED}{number}")):
            number += 1
        return number

    def _commit_skipped(self, turn: _Turn) -> None:
        """The loop has passed over the share's last batch, or has thrown its gradient away."""
        has_gradient = any(map(_with_gradients, self._optimizers))
        evaluates = not (torch.is_grad_enabled() and any(each.training for each in self._models))
        if (turn.backward and has_gradient) or evaluates:
            raise ValueError("Call optimizer.step() for each batch.")
        if not turn.backward:
            self._lookahead.note_skipped(self._models)
        self._commit()

    def _commit(self) -> None:
        """A loop that calls a loss's own `backward` gives a gradient, but no loss."""
        self._in_epoch = True
        loss = math.nan if self._loss is None else self._loss
        self.group.commit(loss if any(map(_with_gradients, self._optimizers)) else None)

    def _require_steps(self, turn: _Turn, rates_before: list[float]) -> None:
        """The group has stepped each of these once, so the loop must have meant that."""
        if turn.due - turn.stepped:
            raise ConfigError(
                "The loop did not step an optimizer that had gradients, and a step of the group "
                "moves every one. save_state() still works. Call its step() for each batch, or its "
                "zero_grad() before the others step."
            )
        for each in map(id, self._schedulers):
            self._ahead[each] += 1 - turn.scheduled[each]
        changed = _rates_of(self._optimizers) != rates_before
        if any(steps < 0 or (steps and changed) for steps in self._ahead.values()):
            raise _unscheduled()

    def _require_turn(self, call: str) -> _Turn:
        if self._broken_off:
            raise ConfigError(
                f"The loop broke off an epoch at step {self.group.step}, and the group cannot "
                "skip the rest of one. This worker has left, and save_state() still works. "
                "For a shorter run, use epochs(steps=...), or break out of both loops."
            )
        if not self._turn:
            raise ConfigError(
                f"{call} was called for a batch that did not come from the prepared training "
                "loader. Nothing was committed. Loop over that loader itself. It goes on with the "
                "samples that are left, and so needs no skip_first_batches."
            )
        return self._turn

    def _on_step(self, optimizer: _Optimizer) -> None:
        if not (self._turn or _with_gradients(optimizer)):  # As after an epoch's last batch.
            return
        self._lookahead.close()
        if self._at_the_end():
            self._overrun()
            return
        turn = self._require_turn("optimizer.step()")
        if self.sync_gradients and not turn.stepped:
            turn.due = {id(each) for each in self._optimizers if _with_gradients(each)}
            self._commit()
        turn.stepped.add(id(optimizer))

    def _on_scheduler_step(self, scheduler: Any, place: Any = None, *_: object) -> None:
        if self._turn and self.sync_gradients:
            step = self.group.step + (not self._turn.stepped)
            self._progress.counts[id(scheduler)].note(place, step, self.group.loads)
        if self._turn:
            self._turn.scheduled[id(scheduler)] += 1
        elif self._ahead[id(scheduler)]:
            self._ahead[id(scheduler)] -= 1
        elif not self._overran:
            raise _unscheduled()

    def _may_clear(self) -> bool:
        """Before a `backward`, it would throw away the step's earlier batches, which count."""
        return not (turn := self._turn) or not turn.at or turn.backward

    def _do_sync(self) -> None:
        """`batches` has decided."""


@dataclasses.dataclass
class _Turn:
    """What the loop has done with one batch. Optimizers and schedulers go by their `id`."""

    at: int
    backward: bool = False
    due: set[int] = dataclasses.field(default_factory=set)
    stepped: set[int] = dataclasses.field(default_factory=set)
    scheduled: Counter[int] = dataclasses.field(default_factory=Counter)


class _Optimizer(AcceleratedOptimizer):
    on_step: Callable[[], None]
    may_clear: Callable[[], bool]

    def zero_grad(self, set_to_none: Any = None) -> None:
        if self.may_clear():
            super().zero_grad(set_to_none)

    def step(self, closure: Any = None) -> None:
        if closure:
            raise ConfigError("A step of the group takes no closure. Call backward() before it.")
        self.on_step()


class _Loader(Idle):
    def __init__(self, loader: Any, accelerator: Accelerator) -> None:
        super().__init__(loader)
        self._accelerator = accelerator
        self.seed = seed_of(loader)

    def __len__(self) -> int:
        return len(self.target)

    def __iter__(self) -> Iterator[Any]:
        return self._accelerator.batches()


class _Progress:
    """For `save_state` and `load_state`."""

    def __init__(self, group: Group) -> None:
        self._group = group
        self.saved: Saved | None = None
        self.counts = defaultdict[int, SchedulerCount](SchedulerCount)
        """By each scheduler's `id`."""
        self._saved_counts: list[Any] = []

    def begin_counts(self, schedulers: list[Any], epoch_steps: float) -> None:
        """A loop may read its count from the scheduler, or work it out for one worker or all."""
        group, saved, self._saved_counts = self._group, dict(enumerate(self._saved_counts)), []
        self.counts.clear()
        replica, exact = group.replica, (epoch_steps, epoch_steps / group.size)
        by_data: list[int] = []
        for length in {*exact, *map(math.floor, exact), *map(math.ceil, exact)}:
            for rounded in math.floor, math.ceil:
                start = rounded(replica.sampler.epoch * length)
                by_data += start, start + replica.epoch_step, int(replica.progress * length)
        for at, each in enumerate(schedulers):
            count, own = self.counts[id(each)], getattr(each.scheduler, "last_epoch", group.step)
            if group.founds:
                count.found(group.step, saved.get(at), (*by_data, own))

    def state_dict(self) -> dict[str, Any]:
        saved = self.saved or (self._group.save() if self._group.began else None)
        now = (each.save(self._group.loads) for each in self.counts.values())
        counts = self._saved_counts if self.saved else list(now)
        return {"saved": saved and saved.text, "objects": saved and saved.objects, "counts": counts}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        text = state_dict["saved"]
        if self._group.running:
            return
        self.saved = Saved(text, state_dict.get("objects")) if text else None
        self._saved_counts = state_dict.get("counts", [])


def _make(folder: Path) -> bool:
    try:
        folder.mkdir()
    except FileExistsError:
        return False
    return True


def _with_gradients(optimizer: Any) -> list[torch.Tensor]:
    return [param for param in params_of(optimizer) if param.grad is not None]


def _rates_of(optimizers: list[Any]) -> list[float]:
    return [float(group.get("lr") or 0) for each in optimizers for group in each.param_groups]


def _unscheduled() -> ConfigError:
    return ConfigError(
        "The group steps each prepared scheduler once with every optimizer step, and this loop "
        "does not. save_state() still works. Make the schedule one of steps, such as StepLR with "
        "a step_size of len(loader), and call scheduler.step() after each optimizer.step()."
    )
