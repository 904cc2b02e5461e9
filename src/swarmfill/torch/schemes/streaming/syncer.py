"""Streaming DiLoCo's delegate.

The trainer hands it copies of the parts that are due, and collects what to add to them.
"""

from __future__ import annotations

import contextlib
import dataclasses
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec
import numpy as np
import torch

from swarmfill.data import quarantine
from swarmfill.data.leases import Lease
from swarmfill.outer import buffers
from swarmfill.outer.dealer import Hand
from swarmfill.outer.header import Header
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.verdict import Claim, History, Offered
from swarmfill.torch.member import NO_WEIGHT, GaveUp
from swarmfill.torch.schemes.local.delegate import Delegate
from swarmfill.torch.schemes.streaming.pace import Pace
from swarmfill.torch.schemes.streaming.synced import Offer, Synced
from swarmfill.worker import api

FLUSH_S = 30.0
"""How long a worker that leaves waits for each sync that is due."""
_MAX_AHEAD = 16
"""Each copy that is made ahead of its sync takes a part's memory, in float32."""


class Work(NamedTuple):
    """The steps that a part has been through and has yet to offer."""

    steps: int = 0
    weight: float = 0.0
    moves: int = 0
    """Those of the steps that had a gradient."""
    mark: float = 0.0
    """The largest offer that was held back from any of their batches."""

    def plus(self, other: Work) -> Work:
        sums = self.steps + other.steps, self.weight + other.weight, self.moves + other.moves
        return Work(*sums, max(self.mark, other.mark))


@dataclass
class _Staged:
    copy: torch.Tensor
    spare: torch.Tensor
    work: Work
    reached: int
    """How many batches of the lease the trainer had been through."""
    moves: buffers.Values
    """Of the sync's window of the buffers."""
    offer: Offer | None = None
    encoded: bool = False
    clipped_to: float = 0.0


@dataclass
class News:
    """What the group has done since the trainer last looked."""

    syncs: int
    shifts: dict[int, torch.Tensor | None] = field(default_factory=dict)
    """By part. None if the live weights must start again from the group's."""
    unsent: dict[int, Work] = field(default_factory=dict)
    """By part, that of a copy which missed its sync. The model still has those steps."""
    last: Outcome | None = None
    reloaded: bool = False
    held: bool = False
    """Its offer was too large, so the trainer must drop all that it has yet to send."""
    renew: bool = False
    """It must reset its inner optimizer."""
    finished: bool = False
    """The sampler has nothing left, and all that was trained has been sent."""


class Syncer(Delegate):
    """`hand` reads this worker's from the state, and gives None without a sampler.

    With one, no step is dropped unless its lease ends too, so that the batch is dealt again.
    """

    def __init__(
        self,
        core: api.Worker,
        settle: Callable[[], None],
        synced: Synced,
        schedule: Schedule,
        hand: Callable[[], Hand | None],
    ) -> None:
        super().__init__(core, settle)
        self._synced, self._schedule, self._read_hand = synced, schedule, hand
        self.lease: Lease | None = None
        self._void: int | None = None
        self._ruined = False
        self._history = History(core.step)
        self._outsized = False
        """It has been held, and the trainer has yet to start again."""
        self._lagging: tuple[str, ...] = ()
        self._take_hand()
        self.give_up_lease(ruined=False)  # One that it has already is from an earlier life.
        self._pace = Pace(schedule.stride, time.monotonic(), founding=core.ranked)
        self._news = News(synced.syncs)
        self._staged: dict[int, _Staged] = {}
        self._step = schedule.step_after(synced.syncs)
        self._header = Header()
        self._resting = False
        self.fell_short = False
        """It has left without a due sync or repair, and no error has told the program so."""
        self._sets_length = core.report is None
        """Only a juror settles the offers' length, and at first the founder is the only one."""

    # The training thread.

    def collect(self) -> News:
        self.require_running()
        with self._changed:
            news, self._news = self._news, News(self._news.syncs)
            return news

    @property
    def uncollected(self) -> dict[int, torch.Tensor | None]:
        """The shifts that are left once the thread has ended."""
        return self._news.shifts

    def await_lease(self) -> None:
        with self._changed:
            if self.lease == Lease():
                self._pace.stepped(time.monotonic(), timed=False)
                self._wait(lambda: self.lease != Lease())

    def await_sound(self) -> bool:
        """Until the damaged parts are repaired. False if a notice of preemption comes first."""
        with self._changed, contextlib.suppress(GaveUp):
            self._wait(lambda: not self._synced.seals.damaged)
            return True
        return False

    def tell(self, header: Header, resting: bool) -> None:
        """Comes before `stage`, so that no offer holds a batch that has yet to be reported."""
        with self._changed:
            self._header, self._resting = header, resting

    def wanted(self, step: int, collected: int) -> list[int]:
        """The syncs to `stage` at this step, by a trainer that has `collected` so many."""
        with self._changed:
            coming = self._news.syncs
            steps_left = self._schedule.step_after(coming + 1) - step
            ahead = min(self._pace.syncs_ahead(time.monotonic(), steps_left), _MAX_AHEAD)
            early = max(self._schedule.syncs_by(step + self._pace.may_overrun), coming + ahead)
            # Only another worker can bring a sync about before this one has reached it.
            end = early if self.share[1] > 1 else self._schedule.syncs_by(step)
            end = min(end, collected + self._schedule.parts)  # Its part's last shift comes first.
            return [sync for sync in range(coming, end) if sync not in self._staged]

    def stage(
        self, sync: int, copy: torch.Tensor, spare: torch.Tensor, work: Work, moves: buffers.Values
    ) -> bool:
        """The part's `copy` lies in `spare`, which comes back as its shift. False if too late."""
        with self._changed:
            if in_time := sync >= self._news.syncs and not self._outsized:
                self._staged[sync] = _Staged(copy, spare, work, self._header.report.reached, moves)
            return in_time

    def give_up_lease(self, ruined: bool) -> None:
        """From either thread. The trainer then waits for a new one, and starts again."""
        with self._changed:
            if self.lease and self.lease != Lease():
                self._void, self._ruined, self.lease = self.lease.number, ruined, Lease()

    def cancel(self) -> None:
        """The live weights are about to be replaced, so no copy or shift fits them any more."""
        with self._changed:
            self._staged.clear()
            self._outsized = False
            self._news.shifts, self._news.unsent = dict.fromkeys(self._news.shifts), {}

    def reach(self, step: int) -> float:
        """Tells the group of this step, waits until the trainer may go on, and says how long."""
        needed = self._schedule.syncs_by(step - self._schedule.overlap)
        with self._changed:
            self._step = step
            self._pace.stepped(began := time.monotonic(), timed=not self._resting)
            self._wait(lambda: self._news.syncs >= needed or self._news.reloaded)
        return time.monotonic() - began

    def resume(self, step: int) -> None:
        with self._changed:
            self._step = step
            self._pace.resumed(time.monotonic())
            self._changed.notify_all()

    def _flush(self) -> None:
        """Sees through the syncs that are due, so that workers who stop together agree."""
        while self._steps_left() <= 0 and not (self._reverted or self._gave_up):
            if not self._another_sync():
                break
        self.fell_short = (self._steps_left() <= 0 or self._reloading) and not self._raised

    def _another_sync(self) -> bool:
        syncs = self._news.syncs
        self._changed.wait_for(lambda: self._failure or self._news.syncs != syncs, FLUSH_S)
        return self._news.syncs != syncs

    # Its own thread.

    def applied(self, outcome: Outcome) -> None:
        """Comes at the end of `apply`."""
        shift, verdict, name = None, outcome.verdict, self._core.name
        if (sync := outcome.sync) is not None:
            with self._changed:
                staged = self._staged.get(sync)
            if staged and (offer := staged.offer) and name in outcome.contributors:
                shift, part = None if staged.clipped_to else offer.shift, self._schedule.part(sync)
                self._history.counted(part, offer.size, name in verdict.vouched)
        timings = [(header.step_s, header.left_s) for header in outcome.headers.values()]
        with self._changed:
            self._pace.heard(time.monotonic(), timings, synced=sync is not None)
            if verdict.put_off and (verdict.held or verdict.cleared or verdict.clipped):
                self._pace.put_off(time.monotonic())
            if sync is not None:
                part, waiting = self._schedule.part(sync), self._staged.pop(sync, None)
                if self.lease is None or name in outcome.contributors:
                    self._news.shifts[part] = shift if waiting is staged else None
                elif waiting:
                    self._news.unsent[part] = waiting.work
                self._news.syncs, self._news.last = sync + 1, outcome
            if name in verdict.held:
                self._staged.clear()
                self._outsized = self._news.held = True
            self._news.renew |= self._history.renews_optimizer(verdict, name)
            self._take_hand()
            self._news.finished |= outcome.finished
            self._changed.notify_all()

    def _take_hand(self) -> None:
        if hand := self._read_hand():
            self._lagging = hand.lagging
            if hand.lease.number != self._void:
                self._void, self._ruined = None, False
            self.lease = hand.lease if self._void is None else Lease()

    def _forget(self) -> None:
        self._staged.clear()
        self._header = Header()

    def _reloaded(self) -> None:
        self._news = dataclasses.replace(self._news, syncs=self._synced.syncs, reloaded=True)
        self._step = self._schedule.step_after(self._news.syncs)
        self._take_hand()
        self.give_up_lease(ruined=False)

    def _send_at(self, now: float) -> float:
        if (left := self._steps_left()) > 0 and self._leaving:
            return math.inf
        if left <= 0 or not self._core.ranked or (self._waiting and self.lease == Lease()):
            return now
        return self._pace.send_at(now, left, prepared=self._news.syncs in self._staged)

    def _commit(self) -> None:
        with self._changed:
            sync, left, near = self._news.syncs, self._steps_left(), self._pace.near
            # Once its lease has gone, its copies may hold batches that are now another's.
            leased = not self.lease or self.lease.number == self._header.report.lease >= 0
            staged = self._staged.get(sync) if near and leased else None
            now = time.monotonic()
            step_s, left_s = (0.0, 0.0) if self._resting else self._pace.timing(now, left)
            report = self._header.report
            lease = self.lease or Lease()
            batch = lease.batch(report.reached if leased else lease.first)
            hung = self._pace.hangs(now) and self._pace.busy_s(now) > quarantine.patience_s(batch)
            header = self._header._replace(
                report=report._replace(stuck_on=batch.start if batch and hung else -1),
                lagging=self._lagging,
                step_s=step_s,
                left_s=left_s,
                due=near and left <= 0,
                hung=hung,
                pending=self._header.pending or bool(self._staged),
                offered=staged.reached if staged else 0,
                lead=self._schedule.lead,
            )
            last = self._resting
        offer, part = None, self._schedule.part(sync)
        claim = self._history.claim(part, None)
        if staged and self._core.ranked and (made := self._offer(staged)):
            offer = made.rows if math.isfinite(made.size) else None
            header = header._replace(spoiled=offer is None)
            if offer is None:
                self.give_up_lease(ruined=True)
            else:
                work = staged.work
                claim = self._history.claim(part, Offered(made.size, work.moves), work.mark)
                memory, name = self._synced.memory, self._core.name
                held = memory.holds(name, claim.life)
                if made.size and held and self.lease:
                    offer = None  # With it, each sum would have to be made twice.
                else:
                    claim = self._finish_rows(staged, made, claim, held)
                    weight = self._weight(work) * memory.discount(name, claim.life)
                    loss = math.nan if held else header.loss
                    header = header._replace(weight=weight, still=made.still, loss=loss)
        header = header._replace(
            claim=claim._replace(
                sent=offer is not None,
                last=last,
                idle=header.idle and not (claim.offer and claim.offer.steps),
                coming=not (header.due or hung or last),
            )
        )
        with self._changed:
            if self._void is not None:
                header = header._replace(void=self._void, spoiled=self._ruined)
        if offer is None and self._sets_length:
            offer = np.zeros(self._synced.update_bytes, np.uint8)
        note = msgspec.msgpack.encode(header)
        if self._core.commit(offer, header.weight or NO_WEIGHT, note=note).used:
            self._sets_length = False

    def _finish_rows(self, staged: _Staged, offer: Offer, claim: Claim, held: bool) -> Claim:
        """Clips the offer if it must be, and adds the buffers' moves unless those must stay out."""
        synced, name = self._synced, self._core.name
        limit = synced.memory.limit(name, claim.life, self._schedule.part(offer.sync))
        if 0 < limit < (staged.clipped_to or offer.size):
            synced.clip(offer.rows, limit)
            staged.clipped_to = limit
        muted = held or name in buffers.strays(synced.buffers, synced.windows.at(offer.sync))
        moves = np.zeros_like(staged.moves) if muted else staged.moves
        buffers.write_rows(synced.buffer_rows(offer.rows, offer.sync), moves, synced.bits)
        largest = float(np.abs(staged.moves).max(initial=0))
        return claim._replace(buffers=largest, muted=muted, clipped_to=staged.clipped_to)

    def _weight(self, work: Work) -> float:
        """An offer grows with its steps already, so by their sum a slow worker's samples would
        count for less than a fast one's. With a sampler, each counts the same."""
        return work.weight * (self._schedule.inner_steps / work.steps if self.lease else 1)

    def _offer(self, staged: _Staged) -> Offer | None:
        """Made once, and sent until the sync has happened. None while any part is damaged, since
        the model may have been trained with that."""
        if not staged.encoded:
            staged.offer, staged.encoded = self._synced.offer(staged.copy, staged.spare), True
        return None if self._synced.seals.damaged else staged.offer

    def _steps_left(self) -> int:
        """A trainer that is behind skips ahead to the last sync with its present step."""
        syncs, step_after = self._news.syncs, self._schedule.step_after
        return step_after(syncs + 1) - max(self._step, step_after(syncs) - 1)

    def _absent_s(self, now: float) -> float:
        missed = self._schedule.step_after(self._news.syncs) - self._step
        return self._pace.busy_s(now) if missed >= self._schedule.inner_steps else 0.0
