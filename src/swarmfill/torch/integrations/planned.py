"""A `Replica` that knows how long its run is, as a tool's loop does."""

from __future__ import annotations

import contextlib
import math
import struct
from collections.abc import Callable, Iterator, Mapping, Sequence
from fractions import Fraction
from typing import Any, NamedTuple

import torch
from torch.optim.lr_scheduler import LambdaLR

from swarmfill.data import batch_notes
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError
from swarmfill.state import codec, restoring
from swarmfill.torch.compat import stepping
from swarmfill.torch.integrations import attachments, curves
from swarmfill.torch.integrations.curves import Curve
from swarmfill.torch.integrations.padding import PaddedWorker
from swarmfill.torch.member import NO_WEIGHT
from swarmfill.torch.schemes.replica.scheme import Replica
from swarmfill.torch.state import tensors
from swarmfill.updates.results import Commit, Update
from swarmfill.worker import api

_IDLE, _STOP = b"\2i", b"\2s"
"""How a note begins: its worker had no batch, or ends the run."""
_TOLD, _HOOKED, _ASKS = b"\2t", b"\2h", b"\2a"
"""What it may tell next: a tally, hooks' small states, and whom it asks for the large ones."""
_WORK, _FLOS = b"\2n", struct.Struct("<d")
"""It may also tell its batches' tokens, in the place of the step, and then their operations."""
_TOLD_HEAD = struct.Struct("<2sQH")
"""Then a step, and the size of what is told."""
ASK_AGAIN = "nobody had a batch in that step"
"""The refusal of a worker that will give its large states in the next step that counts."""


class Telling(NamedTuple):
    """The small states of one worker's hooks, as they were before a commit."""

    seen: int
    """How many steps they had been through."""
    address: str
    states: bytes
    step: int
    epoch: int
    short: bool = False
    """Whether they lack steps all the same, since nobody who had those could be asked."""


class Work(NamedTuple):
    """What a tool counts of its batches."""

    tokens: int = 0
    flos: float = 0.0
    """Floating-point operations."""


class Plan(NamedTuple):
    steps: int | None
    epochs: float | None
    samples: int
    """Of one worker, in a step."""
    paces: tuple[tuple[bool, Fraction], ...]
    """For each scheduler: whether it follows the steps or the data, and its steps in one step or
    in one epoch. An epoch's steps depend on who comes and goes, so a schedule that is to end with
    the last epoch follows the data."""
    dropped: int = 0
    """The samples at the end of each epoch that `drop_last` leaves out."""


class PlannedReplica(Replica):
    sampler: Sampler

    def __init__(
        self,
        plan: Plan,
        sampler: Sampler,
        model: torch.nn.Module,
        optimizer: Any,
        schedulers: Sequence[Any],
        scaler: Any,
        options: Mapping[str, Any],
    ) -> None:
        self._plan = plan
        self.further_settings = {
            "the run's steps": plan.steps,
            "the run's epochs": plan.epochs,
            "a worker's samples in a step": plan.samples,
            "the schedules' pace, which follows from size": [str(rate) for _, rate in plan.paces],
            "the samples that drop_last leaves out": plan.dropped,
        }
        super().__init__(model, optimizer, schedulers, scaler, sampler=sampler, **options)
        self.state.notes["paces"] = [(by_step, str(rate)) for by_step, rate in plan.paces]
        self.rate = math.nan
        """The first group's, in the last step."""
        self.on_update: Callable[[Update], object] = id
        """For what this worker alone keeps of each step, also of one that its loop never sees."""
        self.telling: tuple[int, bytes] | None = None
        """A new `tally` for the next commit, with the step of the one that it builds on."""
        self.telling_hooked: tuple[int, bytes] | None = None
        self.own_work = Work()
        """That of the next commit's batches, if the tool counts it."""
        self.on_telling: Callable[[Telling], object] = id
        self.asking = ""
        """The address of the worker that each commit asks for its hooks' large states."""
        self.answer: Callable[[], list[bytes]] | None = None
        """Packs those states, during a commit that the loop makes."""
        self._asked: set[str] = set()
        self.asks_to_stop = False
        self._since_log, self._since_start = _Mean(), _Mean()
        self.loop_epoch = self._epoch_before = 0
        self._sits_out = False
        self.progress_before, self.epoch_step_before = Fraction(0), 0
        """Before the last step."""

    @property
    def leader(self) -> str:
        """One of those that took part in the last step, with a batch if any had one."""
        return str(self.state.notes.get("leader", ""))

    @property
    def stopped(self) -> int:
        """How many of the group's steps have changed nothing, since a worker had ended the run."""
        return int(self.state.notes.get("stopped", 0))

    @property
    def tally(self) -> tuple[int, bytes]:
        """What the tool keeps of its evaluations, and the step that last changed it."""
        step, content = self.state.notes.get("tally", (0, b""))
        return step, content

    @property
    def work(self) -> Work:
        """That of all the batches that the group has trained on."""
        return Work(*self.state.notes.get("work", ()))

    @property
    def told(self) -> Telling | None:
        """The telling that has been through the most steps."""
        return Telling(*found) if (found := self.state.notes.get("told")) else None

    @property
    def turns(self) -> int:
        """For how many steps the hooks of some worker are known to have run."""
        return int(self.state.notes.get("turns", 0))

    @property
    def teller(self) -> str:
        """The address of a worker whose hooks' states were complete in a recent commit."""
        return str(self.state.notes.get("teller", ""))

    @property
    def has_left_epoch(self) -> bool:
        """Whether the last step was in an epoch that this loop has yet to begin."""
        return self._epoch_before > self.loop_epoch

    @property
    def progress(self) -> Fraction:
        """In epochs."""
        state, kept = self.sampler.state, self.sampler.length - self._plan.dropped

        def before(position: int) -> int:
            epoch, rest = divmod(position, self.sampler.length)
            return epoch * kept + min(rest, kept)

        out = sum(before(each.stop) - before(each.start) for each in self.sampler.returned())
        return Fraction(before(state["next"]) - out, kept)

    @property
    def epoch_step(self) -> int:
        """How many steps this epoch has had."""
        return int(self.state.notes.get("epoch_step", 0))

    @property
    def ended_epochs(self) -> range:
        """Those that the last step has completed."""
        return range(self._epoch_before, self.sampler.epoch)

    @property
    def mean_loss(self) -> float:
        """The group's, over the steps that this worker has seen."""
        return self._since_start.value

    def steps_left(self, size: int = 1) -> int:
        """If the group keeps this size. 0 only once the run has ended."""
        plan, left = self._plan, [0] * self.stopped
        if plan.steps is not None:
            left.append(plan.steps - self.counted(self.sampler.state["steps"]))
        if plan.epochs is not None:
            samples = (Fraction(plan.epochs) - self.progress) * (self.sampler.length - plan.dropped)
            left.append(math.ceil(samples / (plan.samples * size)))
        return max(min(left, default=1), 0)

    def take_loss(self) -> float:
        """The group's mean over the steps since the last call."""
        mean, self._since_log = self._since_log, _Mean()
        return mean.value

    def begin_epoch(self) -> None:
        self.loop_epoch = self.sampler.epoch

    def finished(self) -> bool:
        """Ends `batches` at the end of each epoch too."""
        return self.sampler.epoch != self.loop_epoch or not self.steps_left()

    def save_curves(self) -> list[Curve]:
        paces = zip(self._schedulers.values(), self.state.notes["paces"], strict=True)
        return [
            (0, []) if by_step else curves.curve_of(each, self._length_at(Fraction(rate)))
            for each, (by_step, rate) in paces
        ]

    def resume_paces(
        self, saved: Sequence[tuple[bool, str]] | None, saved_curves: Sequence[Curve]
    ) -> None:
        """For schedules that were loaded from a run with another number of steps in an epoch.

        One that has this program's length, as in a `LambdaLR`'s function, is moved to the same
        share of that. One that has the saved run's length keeps that run's pace.
        """
        paces = self.state.notes["paces"]
        for at, scheduler in enumerate(self._schedulers.values()):
            by_step, rate = self._plan.paces[at]
            # The oldest checkpoints hold no `paces`.
            old = (False, None) if saved is None else saved[at] if at < len(saved) else paces[at]
            if by_step or old[0] or old == paces[at]:
                continue
            curve, length = dict(enumerate(saved_curves)).get(at), self._length_at(rate)
            if not curves.has_new_length(scheduler, curve, length):
                paces[at] = old if old[1] else paces[at]
            elif curves.can_move(scheduler, curve, length):
                scheduler.last_epoch = math.floor(self.progress * rate)
                if isinstance(scheduler, LambdaLR):
                    scheduler.last_epoch -= 1
                    stepping.step_scheduler(scheduler, math.nan)
            elif old[1]:
                raise ConfigError(
                    f"The saved run had {old[1]} steps in an epoch and this one has {rate}. A "
                    f"{type(scheduler).__name__} that has one length in its saved state and "
                    "another in a function, such as a LambdaLR's, cannot follow that. Nothing was "
                    "started. Resume with the saved run's size and batch size."
                )

    def _length_at(self, rate: Fraction) -> int:
        """Of a schedule that follows the data. A run with no end counts up to its next epoch's."""
        return math.ceil(Fraction(self._plan.epochs or self.sampler.epoch + 2) * rate)

    def begin_stage(self) -> None:
        """Loaded schedules go on, but a `LambdaLR` that would run out before the data restarts."""
        for each, (by_step, rate) in zip(self._schedulers.values(), self._plan.paces, strict=True):
            if isinstance(each, LambdaLR) and not by_step and self._plan.epochs is not None:
                coming = range(each.last_epoch, each.last_epoch + int(self._plan.epochs * rate))
                if any(all(factor(at) <= 0 for factor in each.lr_lambdas) for at in coming):
                    each.last_epoch = -1
                    stepping.step_scheduler(each, math.nan)

    def save_average(self) -> Any:
        return self._average.state_dict() if self._average else None

    def load_average(self, saved: Mapping[str, Any] | None) -> None:
        if not (average := self._average):
            return
        ours = [tensors.spec_of(*item) for item in average.tensors.items()]
        if not saved or ours != [tensors.spec_of(*item) for item in saved["of"].items()]:
            restoring.log_fresh("ema")
            return
        for name, tensor in average.tensors.items():
            tensor.copy_(saved["of"][name])
        average.load_state_dict({**saved, "of": {}})

    def worker(self, core: api.Worker) -> PaddedWorker:
        self._leave = core.close
        return PaddedWorker(self, core)

    def commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit:
        """A share that the loop has skipped counts as used, as it does in the tool alone."""
        skipped = loss is None and weight == NO_WEIGHT
        return self.sit_out(core) if skipped else super().commit(core, loss, weight)

    @contextlib.contextmanager
    def rewritten(self, core: api.Worker) -> Iterator[None]:
        """Meanwhile, the model and its optimizers may be loaded with the values that they have."""
        with core.controls.serving_paused():
            yield
            self._marks = self._mark()

    def sit_out(self, core: api.Worker) -> Commit:
        self._sits_out = True
        try:
            return super().sit_out(core)
        finally:
            self._sits_out = False

    def send(self, core: api.Worker, gradient: Any, weight: float) -> Commit:
        if gradient is not None:
            head = _IDLE if self._sits_out else b""
            self.note = (_STOP if self.asks_to_stop else head + self._tellings()) + self.note
        result = super().send(core, gradient, weight)
        if self.had_no_batch and not self.asking:
            self.state.attached = attachments.refusal(core.step, ASK_AGAIN)
        elif self.answer and core.address in self._asked:
            self.state.attached = self.answer()
        else:
            self.state.attached = attachments.refusal(core.step, "it took no part in that step")
        return result

    def _tellings(self) -> bytes:
        asking = (0, self.asking.encode()) if self.asking else None
        kinds = {_TOLD: self.telling, _HOOKED: self.telling_hooked, _ASKS: asking}
        if any(self.own_work) and not self._sits_out:
            kinds[_WORK] = self.own_work.tokens, _FLOS.pack(self.own_work.flos)
        return b"".join(_TOLD_HEAD.pack(k, t[0], len(t[1])) + t[1] for k, t in kinds.items() if t)

    def apply(self, update: Update) -> None:
        if self.stopped or any(note.startswith(_STOP) for note in update.notes.values()):
            self.state.notes["stopped"] = self.stopped + 1  # The model stays the evaluated one.
            return
        earlier = self._epoch_before, self.progress_before
        self._epoch_before, self.progress_before = self.sampler.epoch, self.progress
        rate = float(next(iter(self._optimizers.values())).param_groups[0]["lr"] or 0)
        super().apply(update)
        notes = self.state.notes
        if self.had_no_batch:
            self._epoch_before, self.progress_before = earlier
        else:
            self.rate, self.epoch_step_before = rate, self.epoch_step
            notes["epoch_step"] = (self.epoch_step + 1) * (not self.ended_epochs)
        notes["leader"] = _leader_of(update)
        self._hear(update)
        self._since_log.add(self.loss)
        self._since_start.add(self.loss)
        self.on_update(update)

    def _used_up_a_batch(self) -> bool:
        """A batch that the loop skips is a step, as it is in the tool alone."""
        return self.progress != self.progress_before

    def _hear(self, update: Update) -> None:
        """What is told in a step that does not count is ignored. The next commit tells it again."""
        notes, tellings, self._asked = self.state.notes, [], set()
        now = self.counted(update.step)
        for rank in sorted(update.notes):
            note = update.notes[rank].removeprefix(_IDLE)
            while note.startswith((_TOLD, _HOOKED, _ASKS, _WORK)):
                kind, step, size = _TOLD_HEAD.unpack_from(note)
                content, note = note[_TOLD_HEAD.size :][:size], note[_TOLD_HEAD.size + size :]
                if kind == _ASKS:
                    self._asked.add(content.decode())
                elif self.had_no_batch:
                    continue
                elif kind == _WORK and rank in update.ranks:
                    tokens, flos = self.work
                    notes["work"] = tokens + step, flos + _FLOS.unpack(content)[0]
                elif kind == _TOLD and step == self.tally[0]:
                    notes["tally"] = now, content
                elif kind == _HOOKED:
                    address, states, short = codec.decode(content)
                    tellings.append(Telling(step, address, states, now, self._epoch_before, short))
        for each in sorted(tellings, key=lambda each: (each.seen, not each.short, each.address)):
            if not self.told or each.seen >= self.told.seen:
                notes["teller"], notes["turns"] = each.address, max(self.turns, each.seen + 1)
                if each.states:
                    notes["told"] = tuple(each)
                    self.on_telling(each)

    def _step_schedulers(self, step: int) -> None:
        before, now = self.progress_before, self.progress
        for scheduler, (by_step, pace) in zip(
            self._schedulers.values(), self.state.notes["paces"], strict=True
        ):
            rate = Fraction(pace)
            start, stop = (step - 1, step) if by_step else (before, now)
            if not by_step and self._plan.epochs is not None:  # Some schedules refuse to overrun.
                stop = min(stop, Fraction(self._plan.epochs))
            for _ in range(math.floor(stop * rate) - math.floor(start * rate)):
                stepping.step_scheduler(scheduler, self.loss)


class _Mean:
    def __init__(self) -> None:
        self._sum, self._count = 0.0, 0

    def add(self, loss: float) -> None:
        if math.isfinite(loss):
            self._sum, self._count = self._sum + loss, self._count + 1

    @property
    def value(self) -> float:
        return self._sum / self._count if self._count else math.nan


def _leader_of(update: Update) -> str:
    """A worker's loop sees only the steps for which it had a batch."""
    idle = {
        name
        for name, rank in zip(update.contributors, update.ranks, strict=False)
        if (note := update.notes.get(rank, b"")).startswith(_IDLE) or batch_notes.decode_notes(note)
    }
    working = set(update.contributors) - idle
    return min(working or update.nonfinite or update.absent or idle, default="")
