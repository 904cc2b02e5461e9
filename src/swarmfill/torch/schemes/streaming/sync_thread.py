"""Streaming DiLoCo's sync thread.

The trainer hands it copies of the parts that are due, and collects what to add to them.
"""

from __future__ import annotations

import contextlib
import functools
import math
import statistics
import time
from collections.abc import Callable, Iterator, Sequence

import torch

from swarmfill.data import quarantine
from swarmfill.outer import notes
from swarmfill.outer.header import Header
from swarmfill.outer.offers import Offers, Work
from swarmfill.outer.outbox import Outbox
from swarmfill.outer.outcome import Outcome
from swarmfill.outer.packing import Packer
from swarmfill.outer.schedule import Schedule
from swarmfill.torch.member import NO_WEIGHT, GaveUp
from swarmfill.torch.schemes.local.sync_thread import SyncThread
from swarmfill.torch.schemes.streaming import early
from swarmfill.torch.schemes.streaming.early import EarlyOffers
from swarmfill.torch.schemes.streaming.pace import SyncPace
from swarmfill.torch.schemes.streaming.synced import Synced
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
        self._packer = Packer()
        self._early = EarlyOffers(core, self._offers, self._changed, box.staged, self._due_at)
        self._pace.is_pipelined = synced.offer_bytes >= early.LEAST_BYTES
        self._syncs_after: int | None = None
        """How many syncs the step after the next carries. An early offer needs to know that."""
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

    def wanted(self, step: int, collected: int, work: Sequence[Work]) -> list[int]:
        """The syncs to `stage` at this step, by a trainer that has `collected` so many.

        If its next step will span too many, the parts with the most unsent `work` go first.
        """
        with self._changed:
            schedule, pace, coming = self._schedule, self._pace, self._box.news.syncs
            steps_left = schedule.step_after(coming + pace.syncs) - step
            most = max(_MAX_AHEAD, 2 * pace.syncs)
            spanned = pace.syncs_ahead(time.monotonic(), steps_left)
            ahead = min(spanned, most)
            if self._box.is_late(step):  # Its overlap may be shorter than the group's steps.
                ahead = max(ahead, pace.syncs)
            if self._syncs_after:
                in_flight = pace.syncs + 2 * self._syncs_after  # One step may end meanwhile.
                ahead = max(ahead, pace.syncs_passed(time.monotonic(), in_flight))
            furthest = max(schedule.syncs_by(step + pace.may_overrun), coming + ahead)
            # Only another worker can bring a sync about before this one has reached it.
            end = furthest if self.share[1] > 1 else self._schedule.syncs_by(step)
            end, allowed = min(end, collected + schedule.parts), self._box.open_syncs(collected)
            syncs = [sync for sync in allowed if sync < end]
            if spanned <= most or self.share[1] == 1:
                return syncs
            choice = [sync for sync in allowed if sync < max(end, coming + spanned)]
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
        if self._pace.is_pipelined:
            self._early.start(self._devices)
        try:
            super()._run()
        finally:
            self._early.close()

    def before_reload(self) -> None:
        super().before_reload()
        with self._early.working:
            pass  # An offer that was being made has now finished reading the state.

    def applying(self) -> None:
        """Comes at the start of `apply`."""
        with self._changed:
            self._synced.dropped = self._box.applying()

    def applied(self, outcome: Outcome) -> None:
        """Passes the step's outcome on to the trainer. It is called at the end of `apply`."""
        put_off = outcome.put_off
        timings = [(header.step_s, header.left_s) for header in outcome.headers.values()]
        with self._changed:
            self._pace.heard(time.monotonic(), timings, synced=len(outcome.syncs))
            requests = [
                header.wanted_syncs for header in outcome.headers.values() if header.wanted_syncs
            ]
            self._syncs_after = self._fitting(statistics.median_low(requests)) if requests else None
            if put_off and (put_off.held or put_off.cleared or put_off.clipped or put_off.deferred):
                self._pace.put_off(time.monotonic())
            self._box.applied(outcome)
            self._changed.notify_all()

    def _forget(self) -> None:
        self._box.forget()
        self._syncs_after = None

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

    def _due_at(self, syncs: int) -> float:
        """When this trainer or the median one has reached so many syncs in all."""
        further = syncs - self._box.news.syncs
        return 0.0 if self._steps_left(further) <= 0 else self._pace.passed_at(further)

    def _commit(self) -> None:
        with self._early.working:
            commit = self._prepare()
        commit()
        self._take_length()

    def _prepare(self) -> Callable[[], object]:
        box, pace = self._box, self._pace
        with self._changed:
            now, resting = time.monotonic(), box.resting
            hung = pace.hangs(now) and pace.busy_s(now) > quarantine.patience_s(box.batch)
            header, copies = box.draft(pace.syncs, pace.near and self._core.ranked, hung)
            header, works = self._timed(header, now), not hung or pace.warms_up(now)
            syncs = range(box.news.syncs, box.news.syncs + pace.syncs)
            wanted_syncs = pace.sending(now, self._steps_left(len(syncs)))
            is_hidden = 3 * self._schedule.overlap >= self._schedule.stride  # Or trainers wait.
            sync_s = pace.period_s if is_hidden else 0.0
            slack_s = pace.spare_s(now, self._steps_left(), self._schedule.overlap)
        header, offers, spoiled = box.with_offers(self._offers, header, copies, resting, works)
        given = self._early.take(offers)
        rows, weight = (given, given.weight) if given else self._packer.pack(offers)
        with self._changed:
            header = box.signed(header, spoiled)
            wanted_syncs = None if resting or wanted_syncs is None else self._fitting(wanted_syncs)
            if pace.is_pipelined:
                header, wanted_syncs = (
                    header._replace(wanted_syncs=wanted_syncs or 0),
                    self._syncs_after,
                )
            expected = (
                wanted_syncs if wanted_syncs and rows is not None and self.share[1] > 1 else 0
            )
            following = range(syncs.stop, syncs.stop + expected)
            self._early.expect(self._core.step + 1, following, expected * sync_s)
        return functools.partial(
            self._core.commit,
            *(rows, weight or NO_WEIGHT),
            note=notes.encoded(header, self.recipe, self._synced.memory.recipe),
            next_length=wanted_syncs and wanted_syncs * self._synced.offer_bytes,
            period_s=len(syncs) * sync_s,
            slack_s=slack_s,
        )

    def _fitting(self, syncs: int) -> int:
        """Limits a number of syncs to what one step may carry."""
        syncs = min(syncs, early.MOST_SYNCS) if self._pace.is_pipelined else syncs
        return min(max(syncs, 1), self._schedule.most_syncs(self._synced.offer_bytes))

    def _take_length(self) -> None:
        """Reads how many syncs the next step carries, which is the median of what workers asked."""
        with self._changed:
            self._pace.syncs = max((self._core.next_length or 0) // self._synced.offer_bytes, 1)
            self._synced.syncs_in_step = self._pace.syncs

    def _timed(self, header: Header, now: float) -> Header:
        """Adds where the trainer is."""
        timing = (0.0, 0.0) if self._box.resting else self._pace.timing(now, self._steps_left())
        due = sum(self._steps_left(at + 1) <= 0 for at in range(self._pace.syncs))
        return header._replace(step_s=timing[0], left_s=timing[1], due=due * self._pace.near)

    def _steps_left(self, syncs: int = 1) -> int:
        return self._box.steps_left(syncs)

    def _absent_s(self, now: float) -> float:
        missed = self._schedule.step_after(self._box.news.syncs) - self._box.position
        return self._pace.busy_s(now) if missed >= self._schedule.inner_steps else 0.0
