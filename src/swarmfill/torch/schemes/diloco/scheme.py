"""DiLoCo: workers train alone for a round, then apply the mean of how far each has moved."""

from __future__ import annotations

import contextlib
import functools
import logging
import math
import threading
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch.amp.grad_scaler import GradScaler
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler

from swarmfill import shortage
from swarmfill.checkpoint import ancestry
from swarmfill.config import Config, require_whole
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Lender, staying
from swarmfill.data.sampler import Sampler
from swarmfill.outer import buffers, momentum
from swarmfill.outer.counted import Counted
from swarmfill.outer.excuses import Excuse, Excuses
from swarmfill.outer.judging import judge
from swarmfill.outer.notes import notes_of
from swarmfill.outer.screening import Memory, Offered, Screening, announce, ceiling
from swarmfill.outer.weighing import weight_of_offer
from swarmfill.torch import optim
from swarmfill.torch.compat import stepping
from swarmfill.torch.member import Worker, sampler_entries
from swarmfill.torch.memory import zeros
from swarmfill.torch.ranks.team import open_model
from swarmfill.torch.schemes.diloco.roll_call import Answer, closes, length
from swarmfill.torch.schemes.diloco.sync_thread import Offer, PlainSyncThread, Round
from swarmfill.torch.schemes.local import masks
from swarmfill.torch.schemes.local.averaged import ALL, Averaged
from swarmfill.torch.schemes.local.checksum import Checksum
from swarmfill.torch.schemes.local.frozen import Frozen
from swarmfill.torch.schemes.local.frozen_rows import FrozenRows
from swarmfill.torch.schemes.local.inner import Inner
from swarmfill.torch.schemes.local.known_optimizers import Meaning
from swarmfill.torch.schemes.local.training import LocalState, LocalTraining
from swarmfill.torch.schemes.vector import BLOCK_VALUES, Vector
from swarmfill.torch.state.components import Stateful
from swarmfill.torch.state.division import Division
from swarmfill.torch.state.finite import SeededGuard
from swarmfill.updates.results import Commit, Update
from swarmfill.worker import api
from swarmfill.worker.checking.blocks import digests_of

log = logging.getLogger(__name__)

NESTEROV = functools.partial(optim.SGD, lr=0.7, momentum=0.9, nesterov=True)
_SIZED = "the outer momentum follows the group's size"


class _Tally(NamedTuple):
    """The replicated count of rounds.

    Most of the group's steps are roll calls, in which workers only report progress.
    """

    rounds: int = 0
    steps: int = 0
    """How many inner steps came before this round."""
    closing: bool = False


class _Aside(NamedTuple):
    """What a trainer had worked from when a reload began. See journal/work-through-a-pull.md."""

    round: int
    constants: dict[str, bytes]
    """The digests of the frozen weights and the constant buffers."""


class DiLoCo(LocalTraining[PlainSyncThread]):
    """Trains locally for a round, and then averages how far the workers' weights have moved.

    A round is `inner_steps` calls of `commit` on the faster half of the workers.

    The replicated state is a float32 copy of the trained parameters, kept on the CPU, and the
    optimizer that `outer` makes for it. The inner `optimizer` and `scaler` are local, so they may
    be of any kind on any hardware. A joiner starts with fresh ones, and its `scheduler` is advanced
    to the group's step.
    """

    def __init__(
        self,
        model: torch.nn.Module,
        optimizer: Optimizer | Sequence[Optimizer],
        scheduler: LRScheduler | Sequence[LRScheduler] | None = None,
        scaler: GradScaler | None = None,
        *,
        inner_steps: int,
        outer: Callable[[list[torch.Tensor]], Optimizer] | None = None,
        clip_norm: float | None = None,
        inner_differs: bool = False,
        inner_revision: int = 0,
        weight_copies: Mapping[str, Meaning] | None = None,
        sampler: Sampler | None = None,
        constant_buffers: Sequence[str] = (),
        local_buffers: Sequence[str] = (),
        unsynced_buffers: Sequence[str] = (),
        averaged_parameters: Sequence[str] | None = None,
        device: torch.device | str | None = None,
        after_load: Callable[[], object] | None = None,
        probe: bool = True,
    ) -> None:
        self._inner_steps = inner_steps = require_whole("inner_steps", inner_steps, 1)
        samplers, settings = sampler_entries(sampler, inner_steps)
        super().__init__(sampler, after_load, inner_differs, inner_revision)
        self._model = model
        weights, self.team = open_model(model, constant_buffers, local_buffers, device)
        self._inner = self._spread(
            weights,
            lambda own: Inner(
                own, optimizer, scheduler, scaler, clip_norm, inner_steps, weight_copies
            ),
        )
        self._params = {name: weights.replicated[name] for name in self._inner.params}
        masters = {name: zeros(param.shape, torch.float32) for name, param in self._params.items()}
        frozen = Frozen(weights, self._params, averaged_parameters, self.team)
        self._frozen_rows = FrozenRows(weights, {*self._params, *frozen.live}, self.team)
        self._averaged = Averaged(
            weights, unsynced_buffers, frozen, self.team, lambda: self.state.notes
        )
        self._vector = Vector(masters, counts=self._averaged.size)
        self._outer, self._names_outer = (outer or NESTEROV)(self._vector.params), bool(outer)
        objects: dict[str, Stateful] = {"outer": self._outer, **samplers}
        self.state = LocalState(
            weights,
            objects,
            masters=masters | frozen.copies,
            settings={"inner_steps": inner_steps, **self._averaged.settings, **settings},
            fixed_settings={"trained parameters": len(masters)},
            digests=self._inner.references,
            after_restore=self._restored,
            after_load=self._loaded,
            probe=probe,
        )
        self.state.notes[_SIZED] = not outer
        self.state.constants = weights.replicated.keys() - masters.keys() - frozen.copies.keys()
        self.division = Division(self.state, objects, probe)
        self.seeded = SeededGuard(weights)
        self._lock = threading.Lock()
        """Guards the master weights and the vector, which the trainer and sync thread share."""
        self._idle = self._failed = self._is_work_unsent = False
        self._has_stepped = True
        """The model may have left the masters that it was last given."""
        self._began_in: int | None = 0
        """The round whose masters the model was last given. None if its work must be dropped, or
        has been set aside."""
        self._given = Checksum(())
        """With no sampler, of those masters. Work is kept only if it can be measured from them."""
        self._aside: _Aside | None = None
        self._missed: list[torch.Tensor] = []
        """Those masters, if the trainer's round has ended without it, or a reload has come."""
        self._kept: list[torch.Tensor] = []
        """That round's move. It goes back into the model with the trainer's next commit, so that
        all workers have equal weights between rounds."""
        self._done = self._taken = self._used = self._moves = self._group_step = 0
        self._length = inner_steps
        self._excuse, self._excuses = Excuse(), Excuses()
        self._weight = self._losses = self._losses_weight = 0.0
        if self.team:
            self.team.attach(self, (weights.replicated | frozen.copies).values())

    def _step_after(self, left: ancestry.Ancestor, step: int) -> int:
        if not step:  # The count begins again, but the model goes on.
            ancestry.note_held(left._replace(step=0), self.state)
        return left.step if step == self._step else step

    def _found(self, config: Config, size: int, step: int) -> Worker:
        """Founds a run at the group's `step`, as `swarmfill.restore` returns it.

        Any other value is taken as a number of rounds.
        """
        self.state.require_values()  # Before a round's start writes to every parameter.
        self._take_model()
        if not self._tally.rounds:
            masters = [each.detach().view(-1) for each in self._vector.params]
            masks.require_none(masters, self._params, decayed=())
        self._averaged.found()
        if step != self._group_step:
            self._tally = _Tally(step, step * self._inner_steps)
        self._tally = self._tally._replace(closing=False)
        self._group_step = step
        self._restart()
        return super()._found(config, size, step)

    def _catch_up(self) -> None:
        if self._began_in != self._tally.rounds:
            self._restart()

    def _may_hold_unsent_steps(self) -> bool:
        pairs = zip(self._vector.params, self._params.values(), strict=True)
        return self._weight > 0 and not all(torch.equal(m.to(p), p) for m, p in pairs)

    def _take_live(self) -> bool:
        changed = False
        for master, param in zip(self._vector.params, self._params.values(), strict=True):
            if not torch.equal(master.to(param), param):  # A restored one has more precision.
                master.copy_(param.detach())
                changed = True
        return changed

    def update_bytes(self) -> int:
        return self._vector.nbytes

    def _first_length(self) -> int:
        return self._vector.nbytes

    def _commit(self, core: api.Worker, loss: float | None, weight: float) -> Commit:
        """Takes one inner step. It waits for the group only at the end of a round."""
        assert self._sync_thread
        if self._sync_thread.over:
            return self._finish_step(self._sync_thread, used=False)
        batch = self._borrower.in_hand
        if used := self._step_inner(core, loss, self._idle):
            norm, rate = self._inner.gradient_norm(), self.inner_rate or 0.0
            excuse = self._excuses.of_step(batch, norm, rate)
            self._moves += self._inner.had_gradient()
            self._excuse = self._excuse.plus(excuse)
            self._weight, self._used = self._weight + weight, self._used + 1
            self._sync_thread.pending = not self.sampler
            if loss is not None and math.isfinite(loss):
                self._losses += weight * loss
                self._losses_weight += weight
        else:
            self._failed = True
        return self._finish_step(self._sync_thread, used)

    def sit_out(self, core: api.Worker) -> Commit:
        assert self._sync_thread
        self._sync_thread.await_repair()
        return self._finish_step(self._sync_thread, used=False, resting=not self._borrower.step())

    def _drain_step(self, thread: PlainSyncThread) -> tuple[Commit, bool]:
        """Ends the round at once. After that round, every trainer knows of the handover."""
        is_in_time = not thread.over
        commit = self._finish_step(thread, used=False, draining=True)
        has_heard_all = is_in_time and not commit.reloaded
        return commit, has_heard_all and not (self._is_work_unsent or self._kept)

    def apply(self, update: Update) -> None:
        if not update.partial:
            self.state.complete()
        answers, self._group_step = notes_of(update, Answer), update.step
        claims = {name: answer.claim for name, answer in answers.items()}
        if proposed := {name: each.recipe for name, each in answers.items() if each.recipe}:
            self._memory = self._memory.revised(proposed)
        if not (update.contributors or (answers and self._tally.closing)):
            self._call_roll(update, answers)
            self._tell_progress(update.step, False, answers, self._memory.held)
            return
        screening = judge(self._memory, 0, claims, update.absent, dealt=bool(self.sampler))
        announce(screening, f"Round {self._tally.rounds + 1}")
        self._memory = screening.memory.among(staying(update))
        trained = bool(update.contributors) and not (screening.put_off or screening.void)
        self.skipped = not trained
        self._tell_progress(update.step, trained, answers, self._memory.held)
        if screening.put_off:
            self._put_off(update, answers, screening)
            return
        with self._lock:
            self._end_round(update, answers, screening)
        if not (self._sync_thread or self._joining or update.partial):
            self._restart()  # A standby's model must be ready to train at any moment.
            self._wind(self._step)

    # The replicated side.

    @property
    def _tally(self) -> _Tally:
        return _Tally(*self.state.notes.get("tally", ()))

    @_tally.setter
    def _tally(self, tally: _Tally) -> None:
        self.state.notes["tally"] = tuple(tally)

    @property
    def _memory(self) -> Memory:
        return Memory.of(1, self.state.notes.get("sizes"))

    @_memory.setter
    def _memory(self, memory: Memory) -> None:
        self.state.notes["sizes"] = memory.plain()

    @property
    def _counted(self) -> Counted:
        return Counted(self.state.notes.get("counted", b""))

    def _call_roll(self, update: Update, answers: Mapping[str, Answer]) -> None:
        closing = self._tally.closing or closes(answers)
        self._tally = self._tally._replace(closing=closing)
        if lender := self._lender:
            hung = {name for name, answer in answers.items() if answer.hung}
            if update.departed or lender.lapsed(update):
                lender.settle(update, {}, hung=hung)
            if new := [n for n in answers if n not in hung and n not in lender.holders]:
                self._lend(lender, update, {name: answers[name] for name in new})
        if self._sync_thread:
            self._sync_thread.called(answers, self._is_needed)

    def _is_needed(self, name: str, idle: Collection[str]) -> bool:
        return bool(self._lender and self._lender.is_needed(name, idle))

    def _put_off(self, update: Update, answers: Mapping[str, Answer], screening: Screening) -> None:
        if lender := self._lender:
            hung = {name for name, answer in answers.items() if answer.hung}
            reports = {name: answers[name].report for name in screening.held}
            lender.settle(update, reports, ending=reports, hung=hung, held=screening.held)
        if self._sync_thread:
            if self._core.name in screening.held:
                self._began_in = None
            self._sync_thread.put_off(screening)

    def _lend(self, lender: Lender, update: Update, answers: Mapping[str, Answer]) -> None:
        memory = self._memory.heard({name: answer.claim for name, answer in answers.items()})
        lender.lend(update, answers, self._inner_steps, self._inner_steps, memory.checkers)

    def _end_round(
        self, update: Update, answers: Mapping[str, Answer], screening: Screening
    ) -> None:
        tally = self._tally
        steps = length(tally.steps, self._inner_steps)
        if any(each.draining for each in answers.values()) or self._has_run_dry(answers):
            steps = max(each.taken for each in answers.values())
        self._tally = _Tally(tally.rounds + 1, tally.steps + steps)
        unsent = any(each.pending and not each.claim.offer for each in answers.values())
        unheard = update.absent or update.arrived  # One that returns may bring work.
        self._is_work_unsent = unsent or bool(unheard and not self.sampler)
        excused = {
            name for name in update.declared if name in answers and not answers[name].spoiled
        }
        if spoiled := [name for name in update.nonfinite if name not in excused]:
            text = "Round %d left out %s: the training was not finite."
            log.warning(text, tally.rounds + 1, ", ".join(spoiled))
        self._keep_missed_work({*update.contributors, *spoiled, *screening.memory.held})
        applied = not screening.void and self._step_outer(update)
        if applied and not self.sampler:
            (counted := self._counted).note(tally.rounds, update.contributors)
            self.state.notes["counted"] = counted.stored()
        if applied and self._averaged.group is not None:
            senders = {n: (a.claim, a.weight) for n, a in answers.items() if a.claim.sent}
            buffers.advance(self.state.notes, ALL, self._vector.counts, senders)
        if not (applied or screening.void) and (spoiled or update.contributors):
            log.warning("Skipped round %d: the group has no finite update.", tally.rounds + 1)
        if lender := self._lender:
            hung = {name for name, answer in answers.items() if answer.hung}
            reports = {name: answer.report for name, answer in answers.items()}
            failed = [*spoiled, *(() if applied else update.contributors)]
            lender.settle(
                update,
                reports,
                ending=lender.holders,
                hung=hung,
                failed=failed,
                held=screening.held,
                doubted=screening.memory.held,
            )
            self._lend(lender, update, {n: each for n, each in answers.items() if n not in hung})
        if self._sync_thread:
            self._sync_thread.ended(update.contributors, applied, screening)

    def _has_run_dry(self, answers: Mapping[str, Answer]) -> bool:
        """After the end rounds count in full, or a loop that goes by steps would never end."""
        if not (self.sampler and self._lender) or self.sampler.done:
            return False
        resting = {name for name, answer in answers.items() if answer.resting}
        return bool(resting) and resting.issuperset(self._lender.holders)

    def _keep_missed_work(self, judged: set[str]) -> None:
        """No sampler would deal those steps again, so they go out with the trainer's next round."""
        if not self._sync_thread or self.sampler:
            return
        if self._core.name in judged:
            self._missed = []
        elif self._weight and self._began_in == self._tally.rounds - 1:
            self._missed = self._copy_masters()

    def _copy_masters(self) -> list[torch.Tensor]:
        return shortage.patiently(lambda: [each.detach().clone() for each in self._vector.params])

    def _step_outer(self, update: Update) -> bool:
        vector = self._vector
        only = self.division.positions(update, vector.named)
        finite = bool(update.contributors) and vector.take_mean(update, only)
        self.loss = vector.loss if update.contributors else math.nan
        self._idle = finite and not update.partial and not vector.values.any()
        if finite:
            absent = vector.hand_out(only)
            with self.division.stepping(update, absent), self._sized_momentum(update.size):
                self._outer.step()
            if self._names_outer:
                stepping.copy_kept_gradients(self._outer)
            vector.clear()
        return finite

    @contextlib.contextmanager
    def _sized_momentum(self, size: int) -> Iterator[None]:
        """Sets the outer momentum for the group's size, within the block.

        The old value is put back, since a restore compares the settings with the program's.
        """
        groups = self._outer.param_groups if self.state.notes.get(_SIZED) else []
        before = [group["momentum"] for group in groups]
        for group in groups:
            group["momentum"] = momentum.for_group(size)
        try:
            yield
        finally:
            for group, value in zip(groups, before, strict=True):
                group["momentum"] = value

    def _restored(self, step: int, settings: Mapping[str, str]) -> None:
        """Runs after a restore. In an earlier release's checkpoint, every step is a round."""
        self._averaged.restored()
        if self._names_outer or _SIZED in self.state.notes:
            self.state.notes[_SIZED] = not self._names_outer
        if "tally" not in self.state.notes:
            first_round, first_step = self.state.notes.pop("restored_at", (0, 0))
            steps = first_step + (step - first_round) * int(settings["inner_steps"])
            self._tally = _Tally(step, steps)
        self._group_step = step

    # What the sync thread asks.

    def _new_sync_thread(self, core: api.Worker) -> PlainSyncThread:
        self._group_step = core.step
        self._weight, self._missed, self._aside = 0.0, [], None  # They are an earlier worker's.

        def standing() -> Round:
            lease = self._lender.lease(core.name) if self._lender else None
            done = bool(self.sampler and self.sampler.done)
            return Round(self._tally.steps, self._tally.closing, lease, done, self._memory)

        hooks = standing, self._restrain, self._set_aside, self._take_up
        return PlainSyncThread(core, self.state.complete, self._inner_steps, *hooks)

    def _set_aside(self, is_sound: bool) -> None:
        """Makes the reload a round that has ended without this trainer."""
        began_in, self._began_in = self._began_in, None
        if began_in is None or self.sampler:
            return
        is_open = began_in == self._tally.rounds
        if self._weight and (is_open or self._missed) and self._core.name not in self._memory.held:
            self._aside = _Aside(began_in, self._constants())
        if not (self._aside and is_sound and self._core.controls.is_intact()):
            self._missed = []
        elif is_open:
            self._missed = self._copy_masters()

    def _take_up(self) -> bool:
        """The new state says whether the work has counted, and whether it was trained on damage.

        If the old masters were damaged, a repair within the round has brought them back.
        """
        if not (aside := self._aside):
            return False
        has_counted = self._counted.has(name := self._core.name, aside.round)
        if has_counted or name in self._memory.held or aside.constants != self._constants():
            self._missed, self._aside = [], None
        elif not self._missed and aside.round == self._tally.rounds and self._averaged.is_current:
            self._missed = self._copy_masters()
        return has_counted

    def _constants(self) -> dict[str, bytes]:
        return digests_of(self.state.capture(), self.state.constants)

    def _restrain(self, offer: Offer, limit: float) -> Offer:
        """Clips an offer to `limit`. A clipped offer counts for neither buffers nor loss."""
        vector, size = self._vector, offer.offered.size if offer.offered else 0.0
        if limit or self._core.name in buffers.outliers(self.state.notes, ALL):
            vector.counts[:], offer = 0, offer._replace(muted=True)
        if 0 < limit < (offer.clipped_to or size):
            vector.set_loss(None)
            _clip(vector.values, limit)
            offer = offer._replace(clipped_to=limit)
        return offer

    # The trainer's side.

    def _begin(self, thread: PlainSyncThread) -> None:
        """A joiner does not wait for its lease here. It has no batch, and so sits a step out."""
        if self.sampler and self._core.report is not None:
            if self._outdated:
                self._take_load()
            else:
                self._restart()
            self._borrower.take(Lease())
            self._share = thread.share
            self._wind(self._step)
            thread.step_aside()
        else:
            self._next_round(thread)

    def _finish_step(
        self, thread: PlainSyncThread, used: bool, resting: bool = False, draining: bool = False
    ) -> Commit:
        self._inner.zero_grad()
        self.state.keep_seeded()
        self._put_back_kept()
        self._done, self._has_stepped = self._done + 1, True
        counts = not draining and (self._finished or not resting)
        self._taken += counts
        left = 0 if draining or self._borrower.full else self._length - self._done

        def offer() -> Offer:
            return self._offer()._replace(taken=self._taken, draining=draining)

        if end := thread.reach(left, resting, offer):
            reloaded = self._next_round(thread)
            used = used and (end.used or bool(self._kept))
            return Commit(self._step, used, end.contributors, reloaded)
        self._step, self._share = self._step + counts, thread.share
        self._wind(self._step)
        return Commit(self._step, used, (), False)

    def _offer(self) -> Offer:
        vector, report = self._vector, self._borrower.report()
        if not self._weight:
            return Offer(spoiled=self._failed, report=report)
        loss = self._losses / self._losses_weight if self._losses_weight else None
        if self.team:
            self.team.gather()
        with self._lock:
            vector.fill(list(self._params.values()), loss)
            for at, param in enumerate(self._params.values()):
                view = vector.views[at]
                torch.sub(_as_given(vector.params[at], param), view, out=view)
            if not vector.finite():
                return Offer(None, self._weight, True, report)
            offered = Offered(_norm(vector.values), self._moves)
            vector.counts[:] = self._averaged.offer()
            moved = float(np.abs(vector.counts).max(initial=0))
        weight = weight_of_offer(self._weight, self._used, self._inner_steps, bool(self.sampler))
        return Offer(vector.whole(), weight, False, report, offered, self._excuse, moved)

    def _next_round(self, thread: PlainSyncThread) -> bool:
        """Starts the next round, and returns whether the state was reloaded meanwhile."""
        reloaded = kept = False
        while True:
            round, end = thread.next_round()
            reloaded |= end.reloaded
            with self._lock:  # A further round may be ending, and has yet to keep the work.
                is_behind, has_missed = self._began_in != self._tally.rounds, bool(self._missed)
            if self._outdated and not has_missed:
                self._take_load()
                kept = False
            elif self._outdated or self._has_stepped or is_behind:
                kept = self._take_masters(may_keep=has_missed)
                if self._outdated:
                    self._take_load(keeps_work=True)
            if end.renew:
                self._inner.reset()
            self._step, self._share, self._finished = round.steps, thread.share, round.finished
            self._done, self._taken, self._excuse, self._failed = 0, 0, Excuse(), False
            self._length = length(round.steps, self._inner_steps)
            self._losses = self._losses_weight = 0.0
            if not kept:
                self._used, self._moves, self._weight, thread.pending = 0, 0, 0.0, False
            if round.lease:
                self._borrower.take(round.lease, anew=True)
            self._wind(self._step)
            if thread.begin():
                return reloaded

    def _own_tensors(self) -> list[torch.Tensor]:
        states = (each for each in self._outer.state.values() if isinstance(each, dict))
        values = (value for state in states for value in state.values())
        return [*self._vector.params, *filter(torch.is_tensor, values)]

    def _group_steps(self) -> int:
        return self._tally.steps

    def _restart(self) -> None:
        self._take_masters(may_keep=False)

    def _take_masters(self, may_keep: bool) -> bool:
        """It `may_keep` how far the model has moved from `_missed`. True if it has kept that."""
        spoiled = self._done and self._inner.reset_if_spoiled()
        if (keeps := may_keep and not spoiled) and self.team:
            self.team.gather()
        self._inner.begin_write()
        with self._lock:
            began_from = self._missed
            keeps = keeps and Checksum(began_from).matches(self._given)
            for at, param in enumerate(self._params.values()):
                live = param.detach()
                if keeps:
                    move = torch.sub(
                        live.cpu(), _as_given(began_from[at], live), out=began_from[at]
                    )
                    move += self._kept[at] if self._kept else 0
                live.copy_(self._vector.params[at].detach())
            self._kept = [*began_from] if keeps else []
            self._given = Checksum(() if self.sampler else self._vector.params)
            self._missed, self._aside, self._began_in = [], None, self._tally.rounds
            self._has_stepped, self._step = False, self._tally.steps
        if self.team:
            self.team.scatter()
        self._averaged.restart()
        self._inner.end_write()
        if spoiled:
            self._inner.reset()
        self._inner.keep_scale()
        return keeps

    def _put_back_kept(self) -> None:
        moves, self._kept = self._kept, []
        if not moves:
            return
        if self.team:
            self.team.gather()
        self._inner.begin_write()
        for param, move in zip(self._params.values(), moves, strict=True):
            param.detach().copy_(move.add_(param.detach().cpu()))
        if self.team:
            self.team.scatter()
        self._inner.end_write()


def _as_given(master: torch.Tensor, param: torch.Tensor) -> torch.Tensor:
    """As the model got it. What the model could not hold is no move of the worker's."""
    return master.to(param.dtype).float()


def _norm(values: torch.Tensor) -> float:
    """Returns the norm, in float64 so that no square overflows. Pieces keep that copy small."""
    pieces = torch.split(values, 1 << 18)
    norms = (torch.linalg.vector_norm(each, dtype=torch.float64) for each in pieces)
    return math.hypot(*map(float, norms))


def _clip(values: torch.Tensor, limit: float) -> None:
    """Scales the largest blocks down, so that the norm is `limit`."""
    pieces = torch.split(values.view(-1, BLOCK_VALUES), 1 << 12)
    norms = [torch.linalg.vector_norm(each, dim=1, dtype=torch.float64) for each in pieces]
    most = ceiling(torch.cat(norms).numpy(), limit)
    for piece, own in zip(pieces, norms, strict=True):
        piece.copy_(piece * torch.where(own > most, most / own, 1)[:, None])
