"""Streaming DiLoCo's sync thread.

The trainer hands it copies of the parts that are due, and collects what to add to them.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import math
import statistics
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import torch

from swarmfill.data import quarantine
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Report
from swarmfill.data.spans import Span
from swarmfill.group.events import Contribute
from swarmfill.outer import notes
from swarmfill.outer.dealer import MOST_ROUNDS_OWED, Hand
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.outcome import Outcome, Sync
from swarmfill.outer.packing import Packer
from swarmfill.outer.passes import Rows
from swarmfill.outer.schedule import Schedule
from swarmfill.torch.member import NO_WEIGHT, GaveUp
from swarmfill.torch.schemes.local.sync_thread import SyncThread
from swarmfill.torch.schemes.streaming import early
from swarmfill.torch.schemes.streaming.early import EarlyOffers
from swarmfill.torch.schemes.streaming.offers import Offers, Staged, Work
from swarmfill.torch.schemes.streaming.pace import SyncPace
from swarmfill.torch.schemes.streaming.synced import Synced
from swarmfill.worker import api

FLUSH_S = 30.0
"""How long a worker that leaves waits for each sync that is due."""
_MAX_AHEAD = 16
"""Each copy that is made ahead of its sync takes a part's memory, in float32."""


@dataclass
class News:
    """What the group has done since the trainer last looked."""

    syncs: int
    shifts: dict[int, torch.Tensor | None] = field(default_factory=dict)
    """What to add to each part. None if its live weights must start again from the group's."""
    unsent: dict[int, Work] = field(default_factory=dict)
    """By part, the work of a copy that missed its sync. The model still has those steps."""
    last: Outcome | None = None
    reloaded: bool = False
    held: bool = False
    """This worker's offer was too large, so the trainer must drop all that it has yet to send."""
    renew: bool = False
    """The trainer must reset its inner optimizer."""
    finished: bool = False
    """The sampler has nothing left, and all that was trained has been sent."""
    lease: Lease | None = None
    """The lease as of this news. A later one may come with the order to drop its first steps."""


class StreamingSyncThread(SyncThread):
    """Takes part in the group's steps while the trainer goes on training.

    `hand` reads this worker's dealt batches from the state, and gives None without a sampler. With
    a sampler, an inner step is dropped only together with its lease, so its batch is dealt again.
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
        self._outsized = False
        """This worker's offer was held back as too large, and the trainer has yet to restart."""
        self._lagging: tuple[str, ...] = ()
        self._take_hand()
        self.give_up_lease(ruined=False)  # One that it has already is from an earlier life.
        self._offers = Offers(core.name, synced, schedule, self._history, self.lease is not None)
        self._pace = SyncPace(schedule.stride, time.monotonic(), founding=core.ranked)
        self._news = News(synced.syncs)
        self._staged: dict[int, Staged] = {}
        self._step = schedule.step_after(synced.syncs)
        self._header = Header()
        self._work = [Work()] * schedule.parts
        """By part, what the trainer has yet to stage."""
        self._batch: Span | None = None
        """The batch that the step which is being timed began with. The header moves on sooner."""
        self._resting = False
        self.fell_short = False
        """The worker left before a due sync or repair, and no error has told the program so."""
        self._packer = Packer()
        self._early = EarlyOffers(core, self._offers, self._changed, self._staged, self._due_at)
        self._pace.is_pipelined = synced.offer_bytes >= early.LEAST_BYTES
        self._syncs_after: int | None = None
        """How many syncs the step after the next carries. An early offer needs to know that."""
        self._take_length()

    # The training thread.

    def collect(self) -> News:
        self.require_running()
        with self._changed:
            news, self._news = self._news, News(self._news.syncs)
            news.lease = self.lease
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
        """Waits until the damaged parts are repaired. False if a preemption notice comes first."""
        with self._changed, contextlib.suppress(GaveUp):
            self._wait(lambda: not self._synced.seals.damaged)
            return True
        return False

    def tell(self, header: Header, resting: bool, work: Sequence[Work]) -> None:
        """Sets the header to send. Call it before `stage`, so that no offer holds a batch that has
        yet to be reported."""
        with self._changed:
            self._header, self._resting, self._work = header, resting, list(work)

    def wanted(self, step: int, collected: int, work: Sequence[Work]) -> list[int]:
        """The syncs to `stage` at this step, by a trainer that has `collected` so many.

        If its next step will span too many, the parts with the most unsent `work` go first.
        """
        with self._changed:
            schedule, pace, coming = self._schedule, self._pace, self._news.syncs
            steps_left = schedule.step_after(coming + pace.syncs) - step
            most = max(_MAX_AHEAD, 2 * pace.syncs)
            spanned = pace.syncs_ahead(time.monotonic(), steps_left)
            ahead = min(spanned, most)
            if self._must_wait(step):  # Its overlap may be shorter than the group's steps.
                ahead = max(ahead, pace.syncs)
            if self._syncs_after:
                in_flight = pace.syncs + 2 * self._syncs_after  # One step may end meanwhile.
                ahead = max(ahead, pace.syncs_passed(time.monotonic(), in_flight))
            furthest = max(schedule.syncs_by(step + pace.may_overrun), coming + ahead)
            # Only another worker can bring a sync about before this one has reached it.
            end = furthest if self.share[1] > 1 else self._schedule.syncs_by(step)
            end = min(end, collected + self._schedule.parts)  # Its part's last shift comes first.
            syncs = [sync for sync in range(coming, end) if sync not in self._staged]
            if spanned <= most or self.share[1] == 1:
                return syncs
            later = range(end, min(coming + spanned, collected + schedule.parts))
            choice = [*syncs, *(sync for sync in later if sync not in self._staged)]
            choice.sort(key=lambda sync: -work[schedule.part(sync)].steps)
            return sorted(choice[: max(end - coming - len(self._staged), 0)])

    def stage(self, sync: int, staged: Staged) -> bool:
        """Queues a part's copy for its sync. Returns False if the copy comes too late."""
        with self._changed:
            if in_time := sync >= self._news.syncs and not self._outsized:
                self._staged[sync], self._work[self._schedule.part(sync)] = staged, Work()
            return in_time

    def give_up_lease(self, ruined: bool) -> None:
        """Ends this worker's lease, from either thread. The trainer then waits for a new one."""
        with self._changed:
            if self.lease and self.lease != Lease():
                self._void, self._ruined, self.lease = self.lease.number, ruined, Lease()

    def cancel(self, report: Report) -> None:
        """The live weights are about to be replaced, so no copy or shift fits them any more.

        If they hold any batch of the present lease, that ends too, so that it is dealt again.
        """
        with self._changed:
            if report.reached and self.lease and self.lease.number == report.lease:
                self.give_up_lease(ruined=False)
            self._staged.clear()
            self._outsized = False
            self._news.shifts, self._news.unsent = dict.fromkeys(self._news.shifts), {}

    def reach(self, step: int) -> float:
        """Tells the group of this step, waits until the trainer may go on, and says how long."""
        with self._changed:
            self._step = step
            self._pace.stepped(began := time.monotonic(), timed=not self._resting)
            self._wait(lambda: not self._must_wait(step) or self._news.reloaded)
        return time.monotonic() - began

    def _must_wait(self, step: int) -> bool:
        return self._news.syncs < self._schedule.syncs_by(step - self._schedule.overlap)

    def resume(self, step: int) -> None:
        with self._changed:
            lease = self.lease or Lease()
            serial = self._header.report.reached if self._is_leased() else lease.first
            self._step, self._batch = step, lease.batch(serial)
            self._pace.resumed(time.monotonic())
            self._changed.notify_all()

    def _flush(self) -> None:
        """Waits for the syncs that are due, so that workers who stop together agree."""
        while self._steps_left() <= 0 and not (self._reverted or self._gave_up):
            if not self._another_sync():
                break
        self.fell_short = (self._steps_left() <= 0 or self._reloading) and not self._raised

    def _another_sync(self) -> bool:
        syncs = self._news.syncs
        self._changed.wait_for(lambda: self._failure or self._news.syncs != syncs, FLUSH_S)
        return self._news.syncs != syncs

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
        """Comes at the start of `apply`, and decides which work outlasts a missed sync.

        With a sampler all work does. Without one, the trainer drops what is too large, not finite
        or very old, and takes the group's weights for that part.
        """
        held = self._synced.memory.holds(self._core.name, self._history.life)
        most_steps = MOST_ROUNDS_OWED * self._schedule.inner_steps
        with self._changed:
            coming = range(self._news.syncs, self._news.syncs + self._schedule.parts)
            copies = self._staged.items()
            unfit = {sync for sync, each in copies if each.spoiled or each.work.steps > most_steps}
            self._synced.dropped = () if self.lease else coming if held else unfit

    def applied(self, outcome: Outcome) -> None:
        """Passes the step's outcome on to the trainer. It is called at the end of `apply`."""
        name, put_off = self._core.name, outcome.put_off
        timings = [(header.step_s, header.left_s) for header in outcome.headers.values()]
        with self._changed:
            self._pace.heard(time.monotonic(), timings, synced=len(outcome.syncs))
            requests = [
                header.wanted_syncs for header in outcome.headers.values() if header.wanted_syncs
            ]
            self._syncs_after = self._fitting(statistics.median_low(requests)) if requests else None
            if put_off and (put_off.held or put_off.cleared or put_off.clipped or put_off.deferred):
                self._pace.put_off(time.monotonic())
            for sync in outcome.syncs:
                self._pass_on(sync)
                self._news.syncs, self._news.last = sync.number + 1, outcome
            if name in outcome.held:
                self._staged.clear()
                self._outsized = self._news.held = True
            for at, screening in enumerate(
                outcome.screenings, self._news.syncs - len(outcome.syncs)
            ):
                self._history.forget_spike(screening, name, self._schedule.part(at))
                self._news.renew |= self._history.renews_optimizer(screening, name)
            self._take_hand()
            self._news.finished |= outcome.finished
            self._changed.notify_all()

    def _pass_on(self, sync: Sync) -> None:
        """Tells the trainer what the sync means for that part's live weights."""
        name, part = self._core.name, self._schedule.part(sync.number)
        staged = self._staged.pop(sync.number, None)
        if name in sync.counted:
            if offered := sync.counted[name].claim.offer:
                self._history.counted(part, offered.size, name in sync.screening.vouched)
            # If the trainer has started again since the offer was made, its new copy has none.
            offer = staged.offer if staged and not staged.clipped_to else None
            self._news.shifts[part] = offer.shift if offer else None
        elif sync.number in self._synced.dropped:
            self._news.shifts[part] = None
        elif staged:
            self._news.unsent[part] = staged.work

    def _take_hand(self) -> None:
        if hand := self._read_hand():
            self._lagging = hand.lagging
            if hand.lease.number != self._void:
                self._void, self._ruined = None, False
            self.lease = hand.lease if self._void is None else Lease()

    def _forget(self) -> None:
        self._staged.clear()
        self._header, self._syncs_after = Header(), None

    def _reloaded(self) -> None:
        self._news = dataclasses.replace(self._news, syncs=self._synced.syncs, reloaded=True)
        self._step = self._schedule.step_after(self._news.syncs)
        self._take_hand()
        self.give_up_lease(ruined=False)

    def _send_at(self, now: float) -> float:
        syncs = self._pace.syncs
        if self._leaving or self._must_wait(self._step):
            syncs = 1  # The trainer will reach no further one.
        if (left := self._steps_left(syncs)) > 0 and self._leaving:
            return math.inf
        if left <= 0 or not self._core.ranked or (self._waiting and self.lease == Lease()):
            return now
        return self._pace.send_at(now, left, self._news.syncs + syncs - 1 in self._staged)

    def _due_at(self, syncs: int) -> float:
        """When this trainer or the median one has reached so many syncs in all."""
        further = syncs - self._news.syncs
        return 0.0 if self._steps_left(further) <= 0 else self._pace.passed_at(further)

    def _commit(self) -> None:
        with self._early.working:
            commit = self._prepare()
        commit()
        self._take_length()

    def _prepare(self) -> Callable[[], object]:
        with self._changed:
            header, resting, pace = self._trainers_state(), self._resting, self._pace
            sendable = pace.near and self._is_leased() and self._core.ranked
            syncs = range(self._news.syncs, self._news.syncs + pace.syncs)
            copies = {sync: self._staged.get(sync) if sendable else None for sync in syncs}
            wanted_syncs = pace.sending(time.monotonic(), self._steps_left(len(syncs)))
            is_hidden = 3 * self._schedule.overlap >= self._schedule.stride  # Or trainers wait.
            sync_s = pace.period_s if is_hidden else 0.0
        header, rows, weight = self._with_offers(header, copies, resting)
        with self._changed:
            if self._void is not None:
                header = header._replace(void=self._void, spoiled=self._ruined)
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
        )

    def _with_offers(
        self, header: Header, copies: dict[int, Staged | None], resting: bool
    ) -> tuple[Header, Rows | Contribute | None, float]:
        """The header with an entry for each of those syncs, and the rows and weight to send."""
        entries, offers, spoiled = list[Entry](), list[tuple[Rows | None, float]](), False
        self._offers.are_plain = True
        with self._changed:
            works = not header.hung or self._pace.warms_up(time.monotonic())
        for at, (sync, staged) in enumerate(copies.items()):
            # With a sampler, the lease ends at the first offer that is not finite.
            entry, rows = self._offers.make(sync, None if spoiled and self.lease else staged)
            if staged and staged.offer and not self._synced.seals.damaged:
                spoiled |= staged.spoiled
                header = header._replace(spoiled=spoiled)
            if not (staged or header.hung) and self._is_leased():
                work = self._work[self._schedule.part(sync)]
                entry = entry._replace(owed=self._offers.owed(work))
            entries.append(_with_trainer(entry, header, works and header.due <= at, resting))
            offers.append((rows, entry.weight))
        if spoiled:
            self.give_up_lease(ruined=True)
        if self._synced.memory.holds(self._core.name, self._history.life):
            header = header._replace(loss=math.nan)
        header = header._replace(entries=tuple(entries))
        if given := self._early.take(offers):
            return header, given, given.weight
        return header, *self._packer.pack(offers)

    def _fitting(self, syncs: int) -> int:
        """Limits a number of syncs to what one step may carry."""
        syncs = min(syncs, early.MOST_SYNCS) if self._pace.is_pipelined else syncs
        return min(max(syncs, 1), self._schedule.most_syncs(self._synced.offer_bytes))

    def _take_length(self) -> None:
        """Reads how many syncs the next step carries, which is the median of what workers asked."""
        with self._changed:
            self._pace.syncs = max((self._core.next_length or 0) // self._synced.offer_bytes, 1)
            self._synced.syncs_in_step = self._pace.syncs

    def _trainers_state(self) -> Header:
        """All of the header that is not about the offers."""
        now, left, report = time.monotonic(), self._steps_left(), self._header.report
        step_s, left_s = (0.0, 0.0) if self._resting else self._pace.timing(now, left)
        due = sum(self._steps_left(at + 1) <= 0 for at in range(self._pace.syncs))
        batch = self._batch
        hung = self._pace.hangs(now) and self._pace.busy_s(now) > quarantine.patience_s(batch)
        return self._header._replace(
            report=report._replace(stuck_on=batch.start if batch and hung else -1),
            lagging=self._lagging,
            step_s=step_s,
            left_s=left_s,
            due=due if self._pace.near else 0,
            hung=hung,
            pending=self._header.pending or bool(self._staged or self._news.unsent),
            lead=self._schedule.lead,
        )

    def _is_leased(self) -> bool:
        """False once the lease has gone, since staged copies may then hold another's batches."""
        return not self.lease or self.lease.number == self._header.report.lease >= 0

    def _steps_left(self, syncs: int = 1) -> int:
        """The inner steps until so many further syncs are due.

        A trainer that is behind skips ahead to the last sync with its present step.
        """
        applied, step_after = self._news.syncs, self._schedule.step_after
        return step_after(applied + syncs) - max(self._step, step_after(applied) - 1)

    def _absent_s(self, now: float) -> float:
        missed = self._schedule.step_after(self._news.syncs) - self._step
        return self._pace.busy_s(now) if missed >= self._schedule.inner_steps else 0.0


def _with_trainer(entry: Entry, header: Header, coming: bool, resting: bool) -> Entry:
    """Adds to the entry's claim what the screening must know about the trainer."""
    offer = entry.claim.offer
    idle = not offer.steps if offer else header.idle
    coming = coming and not resting
    return entry._replace(claim=entry.claim._replace(last=resting, idle=idle, coming=coming))
