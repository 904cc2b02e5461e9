"""Streaming DiLoCo's sync thread.

The trainer hands it copies of the parts that are due, and collects what to add to them.
"""

from __future__ import annotations

import contextlib
import functools
import math
import time
from collections.abc import Callable, Iterator

import torch

from swarmfill.data import quarantine
from swarmfill.group.events import Deposit
from swarmfill.outer import notes
from swarmfill.outer.consignor import Consignor
from swarmfill.outer.header import Header
from swarmfill.outer.offers import Offers
from swarmfill.outer.outbox import Outbox
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.passes import Rows
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.unsent import Unsent
from swarmfill.torch.member import NO_WEIGHT, GaveUp
from swarmfill.torch.schemes.local.sync_thread import SyncThread
from swarmfill.torch.schemes.streaming.depositor import Depositor
from swarmfill.torch.schemes.streaming.pace import SyncPace
from swarmfill.torch.schemes.streaming.synced import Synced
from swarmfill.updates import gradients, quantized
from swarmfill.worker import api

FLUSH_S = 30.0
"""How long a worker that leaves waits for each sync that is due."""
_MAX_AHEAD = 16
"""Each copy that is made ahead of its sync takes a part's memory, in float32."""


class StreamingSyncThread(SyncThread):
    """Takes part in the group's steps while the trainer goes on training.

    It decides when to. What it sends, and what the answer means, is for the `Outbox` to say.
    """

    def __init__(
        self, core: api.Worker, settle: Callable[[], None], synced: Synced, schedule: Schedule
    ) -> None:
        super().__init__(core, settle)
        self._synced, self._schedule = synced, schedule
        self._box = box = Outbox[torch.Tensor](core.name, synced, schedule, self._history)
        self._offers = Offers(core.name, synced, synced.offer, schedule, self._history)
        self._pace = SyncPace(schedule.stride, time.monotonic(), founding=core.ranked)
        self.fell_short = False
        """The worker left before a due sync or repair, and no error has told the program so."""
        self._consignor = Consignor(schedule, synced.offer_bytes, self._make, core.controls.deposit)
        self._depositor = Depositor(self._consignor, self._offers, self._changed, box)
        self._missed: list[int] = []
        self._has_synced = False
        """The group's last step has carried offers, so that the next is likely to."""
        synced.take_memory = core.controls.take_memory
        core.controls.watch_deposits(self._consignor.departed.append)
        self._take_length()

    # The training thread.

    @contextlib.contextmanager
    def outbox(self) -> Iterator[Outbox[torch.Tensor]]:
        self.require_running()
        with self._changed:
            yield self._box

    @property
    def uncollected(self) -> dict[int, torch.Tensor | None]:
        """The shifts that are left once the thread has ended."""
        return self._box.news.shifts

    def await_lease(self) -> None:
        with self._changed:
            if self._box.lacks_lease:
                self._pace.stepped(time.monotonic(), timed=False)
                self._wait(lambda: not self._box.lacks_lease)

    def await_sound(self) -> bool:
        """Waits until the damaged parts are repaired. False if a preemption notice comes first."""
        with self._changed, contextlib.suppress(GaveUp):
            self._wait(lambda: not self._synced.seals.damaged)
            return True
        return False

    def wanted(self, step: int, collected: int, work: Unsent) -> list[int]:
        """The syncs to `stage` at this step, by a trainer that has `collected` so many.

        If its next step will span too many, the parts with the most unsent `work` go first.
        """
        with self._changed:
            schedule, pace, coming = self._schedule, self._pace, self._box.news.syncs
            if (uplink := self._consignor.uplink).is_thin:
                allowed, now = self._box.open_syncs(collected), time.monotonic()
                return uplink.choose(allowed, lambda part: work[part].steps, step, pace.step_s, now)
            steps_left = schedule.step_after(coming + pace.syncs) - step
            most = max(_MAX_AHEAD, 2 * pace.syncs)
            spanned = pace.syncs_ahead(time.monotonic(), steps_left)
            ahead = min(spanned, most)
            if self._box.is_late(step):  # Its overlap may be shorter than the group's steps.
                ahead = max(ahead, pace.syncs)
            paced = step + self._behind(time.monotonic(), schedule.step_after(coming + 1) - step)
            furthest = max(schedule.syncs_by(paced + pace.may_overrun), coming + ahead)
            if self._consignor.is_ahead:  # Each copy is soon encoded, so more can follow then.
                reached = schedule.syncs_by(step + pace.may_overrun)
                furthest = min(furthest, max(reached, coming + len(self._box.staged) + _MAX_AHEAD))
            # Only another worker can bring a sync about before this one has reached it.
            end = furthest if self.share[1] > 1 else self._schedule.syncs_by(step)
            end = min(end, collected + schedule.parts)
            if spanned <= most or self.share[1] == 1:
                return self._box.open_syncs(collected, end)
            choice = self._box.open_syncs(collected, max(end, coming + spanned))
            choice.sort(key=lambda sync: -work[schedule.part(sync)].steps)
            return sorted(choice[: max(end - coming - len(self._box.staged), 0)])

    def reach(self, step: int) -> float:
        """Tells the group of this step, waits until the trainer may go on, and says how long."""
        with self._changed:
            self._box.position = step
            self._pace.stepped(began := time.monotonic(), timed=not self._box.resting)
            self._wait(lambda: not self._box.is_late(step) or self._box.news.reloaded)
        return time.monotonic() - began

    def resume(self, step: int) -> None:
        with self._changed:
            self._box.resume(step)
            self._pace.resumed(time.monotonic())
            self._changed.notify_all()

    def _flush(self) -> None:
        """Waits for the syncs that are due, so that workers who stop together agree."""
        while self._steps_left() <= 0 and not (self._reverted or self._gave_up):
            if not self._another_sync():
                break
        self.fell_short = (self._steps_left() <= 0 or self._reloading) and not self._raised

    def _another_sync(self) -> bool:
        syncs = self._box.news.syncs
        self._changed.wait_for(lambda: self._failure or self._box.news.syncs != syncs, FLUSH_S)
        return self._box.news.syncs != syncs

    # Its own thread.

    def _run(self) -> None:
        if self._consignor.is_ahead:
            self._depositor.start(self._devices)
        try:
            super()._run()
        finally:
            self._depositor.close()

    def before_reload(self) -> None:
        super().before_reload()
        with self._depositor.working:  # An offer that was being made has now read the state.
            self._consignor.forget()

    def applying(self) -> None:
        """Comes at the start of `apply`."""
        with self._changed:
            self._synced.dropped = self._box.applying()

    def applied(self, outcome: Outcome) -> None:
        """Passes the step's outcome on to the trainer. It is called at the end of `apply`."""
        put_off = outcome.put_off
        timings = [(each.step_s, each.left_s, each.behind) for each in outcome.headers.values()]
        with self._changed:
            self._pace.heard(time.monotonic(), timings, synced=len(outcome.syncs))
            self._has_synced = bool(outcome.contributors)
            others = (sync for sync in outcome.syncs if self._core.name not in sync.counted)
            self._missed += (sync.number for sync in others if sync.counted)
            if put_off and (put_off.held or put_off.cleared or put_off.clipped or put_off.deferred):
                self._pace.put_off(time.monotonic())
            self._box.applied(outcome)
            self._changed.notify_all()

    def _forget(self, is_sound: bool) -> None:
        self._box.forget(lambda offers: is_sound and self._synced.set_aside(offers))

    def _reloaded(self) -> None:
        self._box.reloaded()

    def _send_at(self, now: float) -> float:
        syncs = self._pace.syncs
        if self._leaving or self._box.is_late(self._box.position):
            syncs = 1  # The trainer will reach no further one.
        if (left := self._steps_left(syncs)) > 0 and self._leaving:
            return math.inf
        if left <= 0 or not self._core.ranked or (self._waiting and self._box.lacks_lease):
            return now
        return self._pace.send_at(now, left, self._box.news.syncs + syncs - 1 in self._box.staged)

    def _commit(self) -> None:
        with self._depositor.working:
            commit = self._prepare()
        commit()
        with self._depositor.working:
            missed, self._missed = self._missed, []
            self._consignor.settle(self._box.news.syncs, missed, time.monotonic())
        self._take_length()

    def _prepare(self) -> Callable[[], object]:
        box, pace, consignor = self._box, self._pace, self._consignor
        with self._changed:
            now, resting = time.monotonic(), box.resting
            hung = pace.hangs(now) and pace.busy_s(now) > quarantine.patience_s(box.batch)
            sends = pace.near and self._core.ranked
            header, copies = box.draft(pace.syncs, sends, hung)
            header, works = self._timed(header, now), not hung or pace.warms_up(now)
            wanted_syncs = pace.sending(now, self._steps_left(pace.syncs), header.behind)
            consignor.period_s = pace.period_s if self._schedule.hides_sums else 0.0
            slack_s = pace.spare_s(now, self._steps_left(), self._schedule.overlap)
            consignor.hear(now)
            reached = self._schedule.syncs_by(box.position)
            if resting or header.draining or self._leaving or self.share[1] == 1:
                consignor.uplink.relax()
            copies = {
                n: each if consignor.uplink.may_commit(n) else None for n, each in copies.items()
            }
        header, offers, spoiled = box.with_offers(self._offers, header, copies, resting, works)
        gradient, first = None, min(copies)
        if sends and (self._has_synced or any(rows is not None for rows, _ in offers)):
            by_sync = dict(zip(copies, offers, strict=True))
            gradient = consignor.draw(by_sync, self._offers.are_plain, now, reached)
        else:
            consignor.skip(first)
        with self._changed:
            header = box.signed(header, spoiled)
            self._depositor.go_on_from(first + len(copies))
        next_length = None
        if not resting and wanted_syncs is not None:
            next_length = min(max(wanted_syncs, 1), consignor.most_syncs) * self._synced.offer_bytes
        return functools.partial(
            self._core.commit,
            gradient,
            NO_WEIGHT,
            note=notes.encoded(header, self.recipe, self._synced.memory.recipe),
            next_length=next_length,
            period_s=len(copies) * consignor.period_s,
            slack_s=slack_s,
        )

    def _make(self, sync: int, rows: Rows, weight: float) -> tuple[Deposit, float]:
        reduction, take = quantized.FOR_BITS[self._synced.bits], self._core.controls.take_memory
        return gradients.deposit(sync, rows, weight, reduction, take)

    def _take_length(self) -> None:
        """Reads how many syncs the next step carries, which is the median of what workers asked."""
        with self._changed:
            self._pace.syncs = max((self._core.next_length or 0) // self._synced.offer_bytes, 1)
            self._synced.syncs_in_step = self._pace.syncs

    def _timed(self, header: Header, now: float) -> Header:
        """Adds where the trainer is."""
        timing = (0.0, 0.0) if self._box.resting else self._pace.timing(now, self._steps_left())
        due = sum(self._steps_left(at + 1) <= 0 for at in range(self._pace.syncs))
        behind = self._behind(now, self._steps_left()) if timing[0] else 0
        header = header._replace(step_s=timing[0], left_s=timing[1], behind=behind)
        return header._replace(due=due * self._pace.near)

    def _behind(self, now: float, steps_left: int) -> int:
        """If trainers wait for the sums, the pace waits too."""
        return self._pace.behind(now, steps_left) if self._schedule.hides_sums else 0

    def _steps_left(self, syncs: int = 1) -> int:
        return self._box.steps_left(syncs)

    def _absent_s(self, now: float) -> float:
        missed = self._schedule.step_after(self._box.news.syncs) - self._box.position
        return self._pace.busy_s(now) if missed >= self._schedule.inner_steps else 0.0
