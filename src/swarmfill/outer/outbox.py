"""What passes between a streaming trainer and its sync thread: copies one way, news the other.

It has no lock of its own, so the two must take turns. With a sampler, an inner step is dropped only
together with its lease, so that its batch is dealt again.
"""

from __future__ import annotations

import math
import sys
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Generic, NamedTuple

from swarmfill.data.leases import Lease
from swarmfill.data.lending import Report
from swarmfill.data.spans import Span
from swarmfill.outer.header import Entry, Header
from swarmfill.outer.offers import Offer, Offers, Staged, T, Work
from swarmfill.outer.outcome import Outcome, Sync
from swarmfill.outer.passes import Rows
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.screening import History
from swarmfill.outer.state import OuterState
from swarmfill.outer.unsent import Unsent


@dataclass
class News(Generic[T]):
    """What the group has done since the trainer last looked."""

    syncs: int
    shifts: dict[int, T | None] = field(default_factory=dict)
    """What to add to each part. None if its live weights must start again from the group's."""
    unsent: dict[int, Work] = field(default_factory=dict)
    """By part, the work of a copy that missed its sync. The model still has those steps."""
    last: Outcome | None = None
    loss: float = math.nan
    """Of the last sync that had one. Those after the data's end carry only earlier steps."""
    reloaded: bool = False
    keeps_work: bool = False
    """The reload is like a missed sync of every part. Otherwise the live weights start again."""
    held: bool = False
    """This worker's offer was too large, so the trainer must drop all that it has yet to send."""
    renew: bool = False
    """The trainer must reset its inner optimizer."""
    finished: bool = False
    """The sampler has nothing left, and all that was trained has been sent."""
    lease: Lease | None = None
    """The lease as of this news. A later one may come with the order to drop its first steps."""


class _Aside(NamedTuple, Generic[T]):
    """What the trainer had yet to collect, and to hear of, when a reload began."""

    shifts: dict[int, T | None]
    unsent: dict[int, Work]
    staged: dict[int, Staged[T]]


class Outbox(Generic[T]):
    """One worker's, from its entry into a group until it leaves."""

    def __init__(self, name: str, outer: OuterState, schedule: Schedule, history: History) -> None:
        self._name, self._outer, self._schedule, self._history = name, outer, schedule, history
        self.news = News[T](outer.syncs)
        self.staged: dict[int, Staged[T]] = {}
        """By sync."""
        self.header, self.resting = Header(), False
        """What the trainer last told."""
        self.position = schedule.step_after(outer.syncs)
        """The trainer's, in the schedule."""
        self.batch: Span | None = None
        """The one that its present step began with. The header moves on sooner."""
        self._unstaged = Unsent(schedule.parts)
        self._dropped: Collection[int] = ()
        self.lease: Lease | None = None
        """None without a sampler, and `Lease()` while this worker waits for one."""
        self._void: int | None = None
        """The number of a lease that it has given up, until the group has ended that."""
        self._ruin: Report | None = None
        self._outsized = False
        """This worker's offer was held back as too large, and the trainer has yet to restart."""
        self._lagging: tuple[str, ...] = ()
        self._given: Collection[int] = ()
        """The syncs of its last step. Only offers for those can have counted without its news."""
        self._is_reloading = False
        self._aside: _Aside[T] | None = None
        self._take_hand()
        self.give_up_lease()  # One that it has already is from an earlier life.

    @property
    def lacks_lease(self) -> bool:
        return self.lease == Lease()

    @property
    def is_leased(self) -> bool:
        """False once the lease has gone, since staged copies may then hold another's batches."""
        return not self.lease or self.lease.number == self.header.report.lease >= 0

    def is_late(self, position: int) -> bool:
        """Whether a trainer at that position of the schedule must wait for a sync."""
        return self.news.syncs < self._schedule.syncs_by(position - self._schedule.overlap)

    def steps_left(self, syncs: int = 1) -> int:
        """The inner steps until so many further syncs are due.

        A trainer that is behind skips ahead to the last sync with its present step.
        """
        applied, step_after = self.news.syncs, self._schedule.step_after
        return step_after(applied + syncs) - max(self.position, step_after(applied) - 1)

    def give_up_lease(self, ruin: Report | None = None) -> None:
        """Ends this worker's lease, from either side. The trainer then waits for a new one.

        If its training is not finite, `ruin` reports every batch that may be to blame.
        """
        if self.lease and not self.lacks_lease:
            self._void, self._ruin, self.lease = self.lease.number, ruin, Lease()

    # The trainer's side.

    def collect(self) -> News[T]:
        news, self.news = self.news, News(self.news.syncs)
        news.lease, self._aside = self.lease, None  # In a reload, that no longer fits the model.
        if news.unsent:  # The trainer will not say so before its next commit.
            self.header = self.header._replace(pending=True)
        return news

    def tell(self, header: Header, resting: bool, unstaged: Unsent) -> None:
        """Comes before `stage`, so that no offer holds a batch that has yet to be reported."""
        self.header, self.resting, self._unstaged = header, resting, unstaged.copy()

    def resume(self, position: int) -> None:
        """The trainer begins its next step."""
        lease = self.lease or Lease()
        serial = self.header.report.reached if self.is_leased else lease.first
        self.position, self.batch = position, lease.batch(serial)

    def open_syncs(self, collected: int, end: int = sys.maxsize) -> list[int]:
        """Those before `end` for which a trainer that has `collected` so many may stage a copy.

        A copy that lacks its part's last shift would offer that shift's steps again.
        """
        coming = range(self.news.syncs, min(end, collected + self._schedule.parts))
        return [sync for sync in coming if sync not in self.staged]

    def stage(self, sync: int, staged: Staged[T]) -> bool:
        """Queues a part's copy for its sync. Returns False if the copy comes too late."""
        if in_time := sync >= self.news.syncs and not self._outsized:
            self.staged[sync], self._unstaged[self._schedule.part(sync)] = staged, Work()
        return in_time

    def cancel(self, report: Report) -> None:
        """The live weights are about to be replaced, so no copy or shift fits them any more.

        If they hold any batch of the present lease, that ends too, so that it is dealt again.
        """
        if report.reached and self.lease and self.lease.number == report.lease:
            self.give_up_lease()
        self.staged.clear()
        self._outsized = False
        self.news.shifts, self.news.unsent = dict.fromkeys(self.news.shifts), {}

    # The sync thread's side, in the order of a step.

    def draft(
        self, count: int, sends: bool, hung: bool
    ) -> tuple[Header, dict[int, Staged[T] | None]]:
        """The header for a step with room for so many syncs, and the copy to offer in each."""
        stuck_on = self.batch.start if self.batch and hung else -1
        header = self.header._replace(
            report=self.header.report._replace(stuck_on=stuck_on),
            lagging=self._lagging,
            hung=hung,
            pending=self.header.pending or bool(self.staged or self.news.unsent),
            lead=self._schedule.lead,
        )
        sends, syncs = sends and self.is_leased, range(self.news.syncs, self.news.syncs + count)
        self._given = syncs
        return header, {sync: self.staged.get(sync) if sends else None for sync in syncs}

    def with_offers(
        self,
        offers: Offers[T],
        header: Header,
        copies: Mapping[int, Staged[T] | None],
        resting: bool,
        works: bool,
    ) -> tuple[Header, list[tuple[Rows | None, float]], bool]:
        """The header with an entry for each copy, the rows and weight of each, and whether one of
        them is not finite. It takes long and changes nothing here, so it need not wait its turn.
        """
        entries, made, spoiled = list[Entry](), list[tuple[Rows | None, float]](), False
        offers.are_plain, is_last = True, resting or header.draining
        for at, (sync, staged) in enumerate(copies.items()):
            # With a sampler, the lease ends at the first offer that is not finite.
            entry, rows = offers.make(sync, None if spoiled and self.lease else staged, is_last)
            if staged and staged.offer and not self._outer.seals.damaged:
                spoiled |= staged.spoiled
                header = header._replace(spoiled=spoiled)
            if not (staged or header.hung) and self.is_leased:
                entry = entry._replace(owed=offers.owed(self._unstaged[self._schedule.part(sync)]))
            entries.append(_with_trainer(entry, header, works and header.due <= at, resting))
            made.append((rows, entry.weight))
        if self._is_held:
            header = header._replace(loss=math.nan)
        return header._replace(entries=tuple(entries)), made, spoiled

    def signed(self, header: Header, spoiled: bool) -> Header:
        """The header to send. It names a lease that was given up, also since the draft."""
        if spoiled:
            self.give_up_lease(ruin=header.report)
        if self._void is None:
            return header
        report = self._ruin or header.report
        return header._replace(void=self._void, spoiled=bool(self._ruin), report=report)

    def applying(self) -> Collection[int]:
        """Comes before `apply`, and gives the syncs whose work is dropped if they are missed.

        With a sampler there are none. Without one, the trainer drops what is too large or not
        finite, and takes the group's weights for that part. It keeps sound work of any age, since
        a wrong guess may have left it out. See journal/bugs/old-work-is-dropped.md.
        """
        coming = range(self.news.syncs, self.news.syncs + self._schedule.parts)
        unfit = {sync for sync, each in self.staged.items() if each.spoiled}
        self._dropped = () if self.lease else coming if self._is_held else unfit
        return self._dropped

    def applied(self, outcome: Outcome) -> None:
        """Passes a step's outcome on to the trainer."""
        name, news, first = self._name, self.news, self.news.syncs
        for sync in outcome.syncs:
            self._pass_on(sync)
            news.syncs, news.last = sync.number + 1, outcome
        if not math.isnan(loss := outcome.loss):
            news.loss = loss
        if name in outcome.held:
            self.staged.clear()
            self._outsized = news.held = True
        for at, screening in enumerate(outcome.screenings, first):
            self._history.forget_spike(screening, name, self._schedule.part(at))
            news.renew |= self._history.renews_optimizer(screening, name)
        self._take_hand()
        news.finished |= outcome.finished

    def forget(self, set_aside: Callable[[Sequence[Offer[T]]], bool]) -> None:
        """The state is about to be replaced, so nothing that the trainer has prepared fits it.

        Without a sampler nobody else has its batches, so it keeps its work if `set_aside` can
        keep the old weights. That also gives each offer the shift that takes it out of the model.
        """
        news = self.news
        if not self._is_reloading:  # A later load finds the state half written.
            given = (self.staged.get(sync) for sync in self._given)
            offers = [each.offer for each in given if each and each.offer and not each.spoiled]
            is_dropped = self._outsized or self._is_held or news.reloaded > news.keeps_work
            if not (self.lease or is_dropped) and set_aside(offers):
                self._aside = _Aside({**news.shifts}, {**news.unsent}, {**self.staged})
        self._is_reloading, news.keeps_work = True, False
        self.staged.clear()
        self.header = Header(pending=bool(self._aside))

    def reloaded(self) -> None:
        aside, self._aside, self._is_reloading = self._aside, None, False
        if aside and not (self._outsized or self._is_held):
            self._take_up(aside)
        self.news.syncs, self.news.reloaded, self.news.finished = self._outer.syncs, True, False
        self.position = self._schedule.step_after(self.news.syncs)
        self._take_hand()
        self.give_up_lease()

    @property
    def _is_held(self) -> bool:
        return self._outer.memory.holds(self._name, self._history.life)

    def _pass_on(self, sync: Sync) -> None:
        """Tells the trainer what the sync means for that part's live weights."""
        name, part = self._name, self._schedule.part(sync.number)
        staged = self.staged.pop(sync.number, None)
        if name in sync.counted:
            if offered := sync.counted[name].claim.offer:
                self._history.counted(part, offered.size, name in sync.screening.vouched)
            # If the trainer has started again since the offer was made, its new copy has none.
            offer = staged.offer if staged and not staged.clipped_to else None
            self.news.shifts[part] = offer.shift if offer else None
        elif sync.number in self._dropped:
            self.news.shifts[part] = None
        elif staged:
            self.news.unsent[part] = staged.work

    def _take_up(self, aside: _Aside[T]) -> None:
        """As `_pass_on`, for the syncs that the reload has passed over."""
        news = self.news
        news.keeps_work, news.shifts, news.unsent = True, aside.shifts, aside.unsent
        for sync, staged in aside.staged.items():
            part = self._schedule.part(sync)
            if sync in self._given and self._outer.counted.has(self._name, sync):
                offer = None if staged.clipped_to else staged.offer
                news.shifts[part] = offer.shift if offer else None
            elif staged.spoiled:
                news.shifts[part] = None
            else:
                news.unsent[part] = staged.work

    def _take_hand(self) -> None:
        if dealer := self._outer.dealer:
            lease, self._lagging = dealer.hand(self._name)
            if lease.number != self._void:
                self._void = self._ruin = None
            self.lease = lease if self._void is None else Lease()


def _with_trainer(entry: Entry, header: Header, coming: bool, resting: bool) -> Entry:
    """Adds to the entry's claim what the screening must know about the trainer."""
    offer = entry.claim.offer
    idle = not offer.steps if offer else header.idle
    coming = coming and not resting
    return entry._replace(claim=entry.claim._replace(last=resting, idle=idle, coming=coming))
