"""The trainer's side of streaming DiLoCo: inner steps, and the merging of what has synced."""

from __future__ import annotations

import contextlib
import copy
import functools
import logging
import math
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

import torch
from torch.amp.grad_scaler import GradScaler
from torch.distributed.device_mesh import DeviceMesh
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from swarmfill import shortage
from swarmfill.checkpoint import ancestry
from swarmfill.config import Config, require_whole
from swarmfill.data import length, resuming
from swarmfill.data.leases import Lease
from swarmfill.data.parts import Cut
from swarmfill.data.sampler import Sampler
from swarmfill.errors import ConfigError, NotReproducible, SwarmfillError, WorkerClosed
from swarmfill.group.leader import lookahead
from swarmfill.net import forks
from swarmfill.outer import books, buffers, consignor
from swarmfill.outer.books import Books, Model
from swarmfill.outer.course import Course, Place
from swarmfill.outer.dealer import Dealer
from swarmfill.outer.early_state import MODEL_NOTE
from swarmfill.outer.excuses import Excuses
from swarmfill.outer.header import Header
from swarmfill.outer.held_state import PARTS_NOTE
from swarmfill.outer.offers import Copy, Work
from swarmfill.outer.outbox import News
from swarmfill.outer.passes import blocks_in
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.screening import Memory
from swarmfill.state import collector, restoring
from swarmfill.torch.member import GaveUp, Used, Worker, sampler_entries
from swarmfill.torch.memory import zeros
from swarmfill.torch.ranks.team import open_model
from swarmfill.torch.schemes import padding
from swarmfill.torch.schemes.local import masks
from swarmfill.torch.schemes.local.averaged import Averaged, Room
from swarmfill.torch.schemes.local.frozen import Frozen
from swarmfill.torch.schemes.local.frozen_rows import FrozenRows
from swarmfill.torch.schemes.local.inner import Inner
from swarmfill.torch.schemes.local.known_optimizers import Meaning
from swarmfill.torch.schemes.local.live import Live
from swarmfill.torch.schemes.local.spread import SpreadLive
from swarmfill.torch.schemes.local.training import LocalState, LocalTraining
from swarmfill.torch.schemes.streaming.landing import Landing
from swarmfill.torch.schemes.streaming.recut import Recut, trained_settings
from swarmfill.torch.schemes.streaming.rule import Rule
from swarmfill.torch.schemes.streaming.sync_thread import StreamingSyncThread
from swarmfill.torch.schemes.streaming.synced import Synced
from swarmfill.torch.state.division import Division
from swarmfill.torch.state.finite import SeededGuard
from swarmfill.torch.state.names import accept_plain_names
from swarmfill.updates.gradients import require_room
from swarmfill.updates.quantized import top_code
from swarmfill.updates.results import Commit, Update
from swarmfill.worker import api
from swarmfill.worker.joining import preparation

log = logging.getLogger(__name__)

T = TypeVar("T")

_PRECISIONS = (torch.bfloat16, torch.float32)
_NOTABLE_WAIT_S = 10.0
_LOCK_PAUSE_S = 0.0001
"""Between two parts, so that a sync which waits for the lock gets it."""


class StreamingDiLoCo(LocalTraining[StreamingSyncThread]):
    """DiLoCo that syncs one part of the model at a time, while the training goes on.

    Each of the model's `parts` syncs once in `inner_steps` calls of `commit`, in turn.

    The replicated state is each part's synced weights and outer momentum, in `precision`. The
    model's own weights, the inner `optimizer` and the `scaler` are local. A joiner's optimizer
    starts fresh, and its `scheduler` is advanced to the group's step. With `samples_per_step`, the
    scheduler takes a step for so many of the group's samples, however many workers there are.

    With a GPU as `outer_device`, that state is kept, quantized, stepped and hashed there, and only
    an eighth of a sync's bytes cross the bus. Use it if a worker's one GPU has 6 bytes to spare for
    each parameter. It is not the default because many have not: see journal/state-on-a-gpu.md.
    With several ranks it saves only host memory, since each part still passes through the host.
    """

    @collector.young_only()
    def __init__(
        self,
        model: torch.nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
        scaler: GradScaler | None = None,
        *,
        inner_steps: int = 100,
        parts: int | None = None,
        overlap: int | None = None,
        bits: int = 4,
        precision: torch.dtype = torch.bfloat16,
        outer_rate: float | None = None,
        outer_momentum: float | None = None,
        clip_norm: float | None = None,
        inner_differs: bool = False,
        inner_revision: int = 0,
        weight_copies: Mapping[str, Meaning] | None = None,
        sampler: Sampler | None = None,
        samples_per_step: int | None = None,
        constant_buffers: Sequence[str] = (),
        local_buffers: Sequence[str] = (),
        unsynced_buffers: Sequence[str] = (),
        large_synced_buffers: Sequence[str] = (),
        averaged_parameters: Sequence[str] | None = None,
        device: torch.device | str | None = None,
        outer_device: torch.device | str = "cpu",
        data_mesh: DeviceMesh | None = None,
        after_load: Callable[[], object] | None = None,
    ) -> None:
        samplers, settings = sampler_entries(sampler, inner_steps=None)
        super().__init__(sampler, after_load, inner_differs, inner_revision)
        if precision not in _PRECISIONS:
            raise ConfigError(f"precision is torch.bfloat16 or torch.float32, not {precision}")
        given = {"outer_rate": outer_rate, "outer_momentum": outer_momentum}
        self._named = {name: float(value) for name, value in given.items() if value is not None}
        rule = Rule(bits, self._named.get("outer_rate", 1.0), self._named.get("outer_momentum", 0))
        inner_steps = require_whole("inner_steps", inner_steps, 1)
        if samples_per_step is not None:
            self._samples_per_step = require_whole("samples_per_step", samples_per_step, 1)
            if not sampler:
                raise ConfigError("samples_per_step needs a sampler, which counts the samples")
        self._model = model
        weights, team = open_model(model, constant_buffers, local_buffers, device, data_mesh)
        self.team = team
        self._inner = self._spread(
            weights,
            lambda own: Inner(
                own, optimizer, scheduler, scaler, clip_norm, inner_steps, weight_copies, True
            ),
        )
        params = self._inner.params
        values = sum(map(torch.numel, params.values()))
        self._schedule = schedule = Schedule.of(inner_steps, parts, overlap, values)
        cut = params.values(), schedule.parts, self._inner.copies
        self._live = SpreadLive(team, *cut) if team else Live(*cut)
        place = "cpu" if team and not team.node.leads else outer_device  # Only rank 0's is used.
        lender = self._lender
        self._dealer = Dealer(sampler, lender, schedule) if sampler and lender else None
        self._course = Course(self._samples_per_step, self._inner.recipes.end, inner_steps)
        self._length: int | None = None
        """The run's samples, if the schedule is fitted to them."""
        self._reported = 0, 0
        """The samples that the group has reported, and this trainer's batches among them."""
        self._synced = Synced(self._live.lengths, precision, rule, place, self._dealer)
        is_on_host = torch.device(outer_device).type == "cpu"
        ring = self._live.use_ring() if team or is_on_host else None
        self._synced.ring = ring if is_on_host else None
        self._synced.outer = dict(self._named)
        self._synced.coarse = list(map(self._live.narrow, range(schedule.parts)))
        if precision is torch.float32:
            self._synced.narrow = self._synced.coarse
        rows = padding.laid_out(padding.padding_in(weights.source), params)
        self._padding = [padding.within(rows, *each) for each in self._live.ranges]
        self._synced.padding = self._padding
        room = Room(blocks_in(values), large_synced_buffers)
        moved = {*params, *self._inner.twins}
        averaged = Frozen(weights, moved, averaged_parameters, team)
        self._averaged = Averaged(
            weights, unsynced_buffers, averaged, team, lambda: self._synced.buffers, room
        )
        self._synced.carry_buffers(self._averaged.size)
        settings |= self._averaged.settings | {"inner_steps": inner_steps, "parts": schedule.parts}
        self.reduction = rule.quantizer.reduction
        frozen = copy.copy(weights)
        frozen.aliases = weights.aliases | self._inner.twins
        frozen.replicated = {n: each for n, each in weights.replicated.items() if n not in moved}
        frozen.replicated |= averaged.copies
        self._frozen_rows = FrozenRows(weights, {*moved, *averaged.live}, team)
        self.state = LocalState(
            frozen,
            {"outer": self._synced, **samplers},
            own=self._synced.tensors,
            settings={"bits": rule.quantizer.bits, **self._named, **settings},
            fixed_settings={
                **trained_settings(params),
                "precision": precision,
            },
            digests=self._inner.references,
            after_values=self._take_shift,
            after_restore=self._restored,
            after_load=self._loaded,
            probe=False,
        )
        self.division = Division(self.state, {}, probe=False)
        self.division.declare(self._synced.touches, self._synced.names)
        self._recut = Recut(self._synced, params, self._inner.twins)
        self.state.convert = self._recut.convert
        self.state.seals = self._synced.seals
        self.state.arrivals = self._landing = Landing(self._live, self._synced)
        self.state.adopt = self._adopt
        self.seeded = SeededGuard(weights)
        self._fell_short = self._was_spoiled = False
        self.closer = ""
        """The trainer with the lowest rank in the step that ended the data, once that has come."""
        self._life: forks.Owner | None = None
        self._books: Books[torch.Tensor]
        """Of the latest worker."""
        self._waited_s = self._round_began = 0.0
        self._excuses = Excuses()
        self._late: dict[int, torch.Tensor | None] = {}
        """The shifts of the syncs that landed after the last commit of a worker that has left."""
        accept_plain_names(model)
        if team:
            team.attach(self, frozen.replicated.values())

    def serve_tool(
        self, samples: int | None, stretches: bool, step: Callable[[], object] | None
    ) -> None:
        """For connectors, on every rank, before they enter the run.

        The first two are `Course.made_for` and `Course.stretches`. `step` steps all the
        optimizers, in the place of their own.
        """
        self._course.made_for, self._course.stretches = samples, stretches
        self._inner.step_by(step)

    def _step_after(self, left: ancestry.Ancestor, step: int) -> int:
        return left.step if step in (0, self._step) else step

    def _found(self, config: Config, size: int, step: int) -> Worker:
        """Founds a run at the group's `step`, as `swarmfill.restore` returns it."""
        if self._landing.is_torn:
            raise ConfigError(
                "Cannot found a run: a join that failed has overwritten some of this model and of "
                "its outer state. Nothing was started. Join again, restore a checkpoint, or load "
                "the model's weights again and make a new StreamingDiLoCo."
            )
        self.state.require_values()
        if not self._synced.is_sound_at_rest():
            raise _damaged("Restore a checkpoint, and found the run from that.")
        self._synced.seals.bind(None)
        self._synced.padding = self._padding
        self._take_model()
        self._tell_parts(self._schedule.parts)
        if not self._synced.syncs:
            parts = list(map(self._synced.weights, range(self._schedule.parts)))
            masks.require_none(parts, self._inner.params, self._inner.decayed)
        self._averaged.found()
        self.state.notes[PARTS_NOTE] = self.state.parts.encode() if self.state.parts else None
        on_host = (each for each in self._inner.params.values() if each.is_cpu and not self.team)
        self.state.notes[MODEL_NOTE] = sum(each.nbytes for each in on_host)
        self._synced.carry_buffers(self._averaged.size)
        self._restart()
        self._recount()
        self._synced.copied.clear()  # The parts have no seals to be checked against yet.
        return super()._found(config, size, step)

    def _join(self, config: Config, on_progress: api.OnProgress | None) -> Worker:
        if config.reuse_state and not self._synced.syncs:
            self._synced.seals.bind(None)
            self._take_live()
        return super()._join(config, on_progress)

    def _enter(self, how: Callable[..., T], config: Config, **options: Any) -> T:
        has_weights = how is api.found_now or config.reuse_state
        self._synced.is_budgeted |= preparation.early_bytes(config) > 0
        size, kept_bytes = self._synced.offer_bytes, self._synced.room_bytes(has_weights)
        if size >= consignor.LEAST_BYTES:
            kept_bytes += lookahead.open_bytes(size, self._schedule.most_syncs(size))
        require_room(self.update_bytes(), kept_bytes)
        self._synced.is_budgeted = True
        with self._landing.entering():
            return super()._enter(how, config, **options)

    def _adopt(self, offered: Mapping[str, memoryview]) -> Collection[str]:
        """An early copy may have been verified long ago, so its parts are checked again."""
        self._synced.copied.update(range(len(self._synced.arrays)))
        return self._synced.adopt(offered)

    @property
    def _memory(self) -> Memory:
        return self._synced.memory

    @_memory.setter
    def _memory(self, memory: Memory) -> None:
        self._synced.memory = memory

    def _tell_parts(self, parts: int, sizes: dict[str, int] | None = None) -> None:
        if self.sampler:
            sizes = sizes or {name: param.numel() for name, param in self._inner.params.items()}
            resuming.cut_anew(self.sampler.state, Cut(parts, sizes))

    def _take_shift(self) -> None:
        self._schedule.shift = self._synced.shift

    def _restored(self, step: int, settings: Mapping[str, str]) -> None:
        """Runs after a restore. Earlier releases kept the outer settings only in `settings`."""
        saved = {n: float(settings[n]) for n in ("outer_rate", "outer_momentum") if n in settings}
        synced = self._synced
        for name in (saved.keys() & synced.outer.keys()) - self._named.keys():
            restoring.log_replaced(name, saved.pop(name), "the default")
            del synced.outer[name]
        synced.outer |= saved | self._named
        before = Schedule(int(settings["inner_steps"]), int(settings["parts"]), 0)
        books.reschedule(synced, before, self._schedule)
        synced.memory = synced.memory.scaled(
            top_code(int(settings["bits"])) / top_code(synced.bits)
        )
        self._recut.fill()
        self._averaged.restored()
        # An earlier release's sampler has not recorded them.
        self._tell_parts(before.parts, self._recut.stored_sizes)
        self._tell_parts(self._schedule.parts)
        self._synced.seals.bind(None)
        self._fell_short = False

    def save(self, core: api.Worker, path: Path | str) -> Path | str:
        """Saves a checkpoint. A member first waits for the repair of any damaged part."""
        while True:
            try:
                return super().save(core, path)
            except SwarmfillError:
                thread = self._sync_thread
                if not (thread and self._synced.seals.damaged and thread.await_sound()):
                    raise

    def update_bytes(self) -> int:
        return (size := self._synced.offer_bytes) * self._schedule.most_syncs(size)

    def _first_length(self) -> int:
        return self._synced.offer_bytes

    def synced(self, *, stale: bool = False) -> dict[str, torch.Tensor]:
        """Copies the group's parameters and buffers, for `load_state_dict(..., strict=False)`.

        Raises `WorkerClosed` if the worker left before all due syncs had arrived, unless `stale` is
        true. A member waits for the repair of any part that it finds damaged.
        """
        read = functools.partial(self._copy_synced, stale)
        weights = self.team.sharded("synced", read) if self.team else read()
        self._inner.mark_given(weights.values())
        buffers = self._averaged.synced()
        return weights | (self.team.placed(buffers) if self.team else buffers)

    def _copy_synced(self, stale: bool) -> dict[str, torch.Tensor]:
        if self._life:
            self._life.require()  # A forked child does not inherit the synced weights' memory.
        if self._fell_short and not stale:
            raise WorkerClosed(
                "This worker left before the syncs or a repair that were due had reached it, so "
                "its synced weights may differ from the other workers'. Take theirs, or call "
                "synced(stale=True) for these."
            )
        self._averaged.hand_out()
        copies = {
            name.removeprefix("model."): torch.empty(param.shape, dtype=param.dtype, device="cpu")
            for name, param in self._inner.params.items()
        }
        live = Live(copies.values(), self._schedule.parts)
        while not self._write_synced(live):
            if self._sync_thread and self._sync_thread.await_sound():
                continue
            if not stale:
                raise _damaged("Take another worker's, or call synced(stale=True) for these.")
            break
        return copies

    def _write_synced(self, live: Live) -> bool:
        """False if a part has turned out to be damaged."""
        synced, parts = self._synced, range(self._schedule.parts)
        for part in parts:
            with synced.lock:
                synced.meet()
                live.write(part, synced.weights(part))
        return all(map(synced.check, parts)) if self._sync_thread else synced.is_sound_at_rest()

    @contextlib.contextmanager
    def training(self) -> Iterator[None]:
        thread, self._life, self._late = None, forks.Owner("synced weights"), {}
        try:
            with super().training(), self._checking_copied():
                thread, self._fell_short = self._sync_thread, False
                yield
        finally:
            self._life, self._fell_short = None, bool(thread and thread.fell_short)
            self._late, self._synced.trainer = thread.uncollected if thread else {}, None

    @contextlib.contextmanager
    def _checking_copied(self) -> Iterator[None]:
        """Does during the first step what its commit would otherwise have to do."""

        def check() -> None:
            while not is_over.wait(_LOCK_PAUSE_S) and self._synced.check_next_copied():
                pass

        is_over = threading.Event()
        thread = threading.Thread(target=check, name="swarmfill-check", daemon=True)
        has_started = bool(self._synced.copied and self._synced.arrays) and shortage.try_start(
            thread
        )
        try:
            yield
        finally:
            is_over.set()
            if has_started:
                thread.join()

    def _commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit:
        """Takes one inner step. It waits only when a sync is more than `overlap` steps late."""
        thread, inner, batch = self._sync_thread, self._inner, self._borrower.in_hand
        assert thread
        if self._books.has_lost_lease():
            return self._finish_step(thread, Header(), used=False)
        idle = all(param.grad is None for param in inner.stepped.values())
        if self._samples_per_step:
            inner.require_unstepped()
        if self._synced.is_untrained:
            self._begin_training()
        used = self._step_inner(core, loss, self._books.group_is_idle)
        work = Work(1, weight, int(inner.had_gradient())) if used else None
        self._books.trained(batch, work, inner.gradient_norm(), self.inner_rate or 0.0)
        header = Header(loss=math.nan if loss is None else loss, idle=idle, spoiled=not used)
        return self._finish_step(thread, header, used)

    def sit_out(self, core: api.Worker) -> Commit:
        assert self._sync_thread
        self._sync_thread.await_repair()
        if self.sampler and self._borrower.holds(Lease()):
            self._sync_thread.await_lease()
            news = self._noted(self._books.merge())
            self._resume(self._sync_thread)
            return Commit(self.step_of(core), False, (), news.reloaded)
        header, resting = self._books.sat_out()
        return self._finish_step(self._sync_thread, header, False, resting)

    def _drain_step(self, thread: StreamingSyncThread) -> tuple[Commit, bool]:
        commit = self._finish_step(thread, Header(draining=True), False, resting=True)
        return commit, self._books.is_drained(time.monotonic(), self._core.size)

    def apply(self, update: Update) -> None:
        if not update.partial:
            self.state.complete()
        if self._sync_thread:
            self._sync_thread.applying()
        outcome = self._synced.apply(update, lambda name: bool(self.division.names(update, [name])))
        self._landing.stepped(self._schedule.part(sync.number) for sync in outcome.syncs)
        if outcome.finished and not self.closer:
            self.closer = next(name for name, each in outcome.headers.items() if not each.hung)
        elif self.closer and self._dealer and not self._dealer.is_done:  # The run has gone back.
            self.closer = ""
        trained = bool(outcome.contributors)
        self.skipped = not trained
        self._tell_progress(update.step, trained, outcome.headers, self._synced.memory.held)
        if self._sync_thread:
            if (own := outcome.headers.get(self._core.name)) and own.spoiled:
                self._was_spoiled = True
            self._sync_thread.applied(outcome)
        elif outcome.syncs and not (update.partial or self._joining):
            for sync in outcome.syncs:  # A standby's model must be ready to train at any moment.
                self._reset(self._schedule.part(sync.number))
            self._recount()
            self._wind(self._group_steps())

    def _new_sync_thread(self, core: api.Worker) -> StreamingSyncThread:
        synced, inner = self._synced, self._inner
        synced.trainer, synced.is_untrained = core.name, core.report is not None
        synced.meet()
        thread = StreamingSyncThread(core, self.state.complete, synced, self._schedule)
        model = Model(
            *(self._copy, self._take_syncs, self._restart, self._take_any_load),
            *(inner.reset, inner.reset_if_spoiled, self._is_ruined),
        )
        self._books = Books(synced, self._schedule, self._borrower, self._excuses, model, thread)
        return thread

    def _begin(self, thread: StreamingSyncThread) -> None:
        """A joiner does not wait for its lease here, but when it first finds no batch."""
        if self._core.report is None:
            thread.await_lease()
        self._noted(self._books.merge())
        while self._synced.seals.damaged:
            # A replayed sync has found a flipped bit, which the model may hold too.
            if not thread.await_sound():
                raise GaveUp
            self._noted(self._books.merge())
        self._round_began = time.monotonic()
        self._resume(thread)

    def _finish_step(
        self, thread: StreamingSyncThread, header: Header, used: bool, resting: bool = False
    ) -> Commit:
        self._inner.zero_grad()
        if self._books.count(header, resting):
            self._report_waits()
            self._read_length()
        self.state.keep_seeded()
        before = self._noted(self._books.send(header, resting))
        waited_s = thread.reach(self._books.position)
        thread.await_lease()
        self._waited_s += 0.0 if resting else waited_s
        thread.resume(self._books.position)  # A trainer can hang in the merge, as on another rank.
        after = self._noted(self._books.merge(header))
        self._resume(thread)
        self._core.controls.meter.late_share = self._course.review(self._place(self._step))
        last = after.last or before.last
        contributors = last.contributors if last else ()
        reloaded = before.reloaded or after.reloaded  # A reload can also end inside `save`.
        is_dropped = any(each.reloaded and not each.keeps_work for each in (before, after))
        return Commit(self.step_of(self._core), used and not is_dropped, contributors, reloaded)

    def _noted(self, news: News[torch.Tensor]) -> News[torch.Tensor]:
        """Keeps what the program can ask for."""
        assert self._sync_thread
        self.loss = self.loss if math.isnan(news.loss) else news.loss
        self._step, self._finished = self._books.step, self._books.finished
        self._share = self._sync_thread.share
        if news.lease and news.lease != Lease():
            self._reported = news.lease.used, news.lease.first
        self.used = Used(self._reported[0], round(self._synced.tokens))
        return news

    def _recount(self) -> None:
        """Reads the count of samples from a state that no lease of this trainer's has come with."""
        self._reported = self._lender.used() if self._lender else 0, sys.maxsize
        self.used = Used(self._reported[0], round(self._synced.tokens))
        self._course.restart()
        self._read_length()

    def _read_length(self) -> None:
        if self.sampler and self._course.made_for:
            self._length = length.expected(self.sampler.state)

    def _take_load(self, keeps_work: bool = False) -> None:
        self._recount()
        super()._take_load(keeps_work)

    def _place(self, step: int) -> Place:
        samples, first = self._reported
        batch_size, total = self.sampler.extent if self.sampler else (0, None)
        unreported = max(self._borrower.reached - first, 0)
        return Place(step, samples, unreported, batch_size * self._share[1], self._length or total)

    def _scheduled(self, step: int) -> int:
        return self._course.scheduled(self._place(step))

    def _report_waits(self) -> None:
        now = time.monotonic()
        if self._waited_s > max(_NOTABLE_WAIT_S, (round_s := now - self._round_began) / 4):
            log.warning(
                "Waited for syncs for %.0f s of the last round's %.0f s. If every worker does so "
                "in every round, raise inner_steps and keep parts as it is.",
                *(self._waited_s, round_s),
            )
        self._waited_s, self._round_began = 0.0, now

    def _is_ruined(self, finite: bool) -> bool:
        """Each offer has checked its own part, so the whole model is read only on suspicion."""
        suspect, self._was_spoiled = self._was_spoiled or not finite, False
        if not (is_ruined := self._inner.reset_if_spoiled(suspect)) and finite:
            self._inner.keep_scale()
        return is_ruined

    def _copy(self, sync: int) -> tuple[Copy[torch.Tensor], buffers.Values]:
        while (
            self._synced.copied
        ):  # Damage that the model was given would spoil its offer for any part.
            self._synced.check_next_copied()
        part = self._schedule.part(sync)
        copy = self._synced.new_copy(part, self._live.dtype_of(part))
        self._live.read(part, copy.values)
        self._synced.meet()
        return copy, self._averaged.offer(self._synced.windows.at(sync), sync)

    def _take_any_load(self, keeps_work: bool) -> bool:
        if was_outdated := self._outdated:
            self._take_load(keeps_work)
        return was_outdated

    def _take_syncs(self, shifts: Mapping[int, torch.Tensor | None], syncs: range) -> None:
        self._shift(shifts)
        windows = self._synced.windows
        for sync in syncs[-windows.syncs :] if windows.values else ():
            self._averaged.merge(windows.at(sync), sync)

    def _shift(self, shifts: Mapping[int, torch.Tensor | None]) -> None:
        """While a part is damaged, it reads no synced weights, so that the model stays sound."""
        spare = None
        for part, shift in shifts.items():
            if shift is None:
                with self._synced.lock:
                    self._synced.missed[part] = None
            else:
                self._live.add(part, shift)
                self._synced.give_back(shift)
        for part in list(self._synced.missed):
            if self._synced.seals.damaged:
                break
            if self._synced.missed[part] is None:
                spare = self._reset(part, spare)
            else:
                live = self._read(part) if part in self._synced.holes else None
                if (moved := self._synced.take_missed(part, live)) is not None:
                    self._live.add(part, moved)

    def _read(self, part: int) -> torch.Tensor:
        live = shortage.patiently(lambda: zeros([self._live.lengths[part]], torch.float32))
        self._live.read(part, live)
        return live

    def _begin_training(self) -> None:
        """Overwrites the parts that a joiner has missed, before its first step goes into them."""
        with self._synced.lock:
            self._synced.is_untrained = False
        self._shift({})

    def _catch_up(self) -> None:
        self._synced.meet()
        self._shift(self._late)
        if self._lender and self._left_at:
            name, lease, reached, _ = self._left_at
            if reached and self._lender.lease(name).number != lease:
                self._restart()  # The batches of its unsent steps have been handed out again.

    def _resume(self, thread: StreamingSyncThread) -> None:
        self._wind(self._step)
        thread.resume(self._books.position)

    def _may_hold_unsent_steps(self) -> bool:
        if not self._books.has_unsent:
            return False
        copies = (self._synced.weights(part).clone() for part in range(self._schedule.parts))
        return any(self._live.read_changed(*each) for each in enumerate(copies))

    def _take_live(self) -> bool:
        parts = range(self._schedule.parts)
        return sum(self._live.read_changed(part, self._synced.weights(part)) for part in parts) > 0

    def _own_tensors(self) -> list[torch.Tensor]:
        return list(self._synced.tensors.values())

    def _group_steps(self) -> int:
        return books.inner_step(self._synced, self._schedule)

    def _restart(self) -> None:
        self._averaged.restart()
        self._synced.is_model_damaged = False
        spare, written = None, self._landing.take()
        parts = [part for part in range(self._schedule.parts) if part not in written]
        if self._sync_thread and self._synced.is_untrained and self._synced.arrays:
            self._write_first(parts)
            return
        for part in parts:
            spare = self._reset(part, spare)

    def _write_first(self, parts: Sequence[int]) -> None:
        """A joiner may have the whole model to write, so it does without `_reset`'s copy.

        The sync thread asks for the rank and the lease meanwhile. A part that it changes from now
        on is `missed`, and so is written again before the first step goes into it.
        """
        synced = self._synced
        with synced.lock:
            for part in parts:
                synced.missed.pop(part, None)
        is_plain = not any(map(self._inner.copies, self._inner.params.values()))
        written = self._landing.write_together(parts) if is_plain else ()
        for part in parts:
            if self.team or part not in written:
                with synced.lock:  # An optimizer's own copy must get the same values.
                    self._live.write_landed(part, synced.weights(part), part in written)
                time.sleep(_LOCK_PAUSE_S)
        self._synced.copied.update(parts)

    def _reset(self, part: int, spare: torch.Tensor | None = None) -> torch.Tensor | None:
        """Overwrites one part of the model with the group's weights, and returns a spare copy.

        The sync thread may be changing those weights, so they are copied first.
        """
        synced = self._synced
        if self._sync_thread or part in synced.missed:
            self._live.write(part, spare := synced.take_weights(part, spare))
        else:
            self._live.write(part, synced.weights(part))
        self._synced.copied.add(part)
        return spare


def _damaged(remedy: str) -> NotReproducible:
    return NotReproducible(
        "A bit has flipped in this worker's synced weights or their momentum, and it has not been "
        f"repaired. They were left as they are. {remedy}"
    )
