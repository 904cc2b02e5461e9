"""A streaming trainer's bookkeeping: its step, its unsent work, and when it must start again.

It has no tensors, threads or clock, so a seed can drive it. See journal/streaming-books.md.

A commit is `trained` or `sat_out`, then `count` and `send`, a wait for any sync that is late, and
`merge`.
"""

from __future__ import annotations

import math
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager
from typing import Generic, NamedTuple, Protocol

from swarmfill.data import batch_notes
from swarmfill.data.lending import Borrower, Report
from swarmfill.data.spans import Span
from swarmfill.outer import buffers
from swarmfill.outer.excuses import Excuses
from swarmfill.outer.header import Header
from swarmfill.outer.offers import Copy, Staged, T, Work
from swarmfill.outer.outbox import News, Outbox
from swarmfill.outer.schedule import Schedule
from swarmfill.outer.state import OuterState
from swarmfill.outer.unsent import Unsent

_ABSENT_S = 5.0
"""How long a drain waits for a member that misses the sums, in a run with a sampler."""


class Model(NamedTuple, Generic[T]):
    """What the books have done to the live weights and to the inner optimizer."""

    copy: Callable[[int], tuple[Copy[T], buffers.Values]]
    """Reads that sync's part, and how far the buffers in its window have moved."""
    shift: Callable[[Mapping[int, T | None], range], None]
    """Takes in those syncs. See `News.shifts`."""
    restart: Callable[[], None]
    """Takes the group's weights."""
    take_load: Callable[[bool], bool]
    """Says whether the group's state has been loaded anew. If so it takes that in, and restarts
    unless it is told that the live weights keep their work."""
    reset_optimizer: Callable[[], None]
    reset_if_spoiled: Callable[[], object]
    is_ruined: Callable[[bool], bool]
    """Given whether the last gradient was finite, whether the training has ceased to be."""


class Link(Protocol[T]):
    """The sync thread."""

    def outbox(self) -> AbstractContextManager[Outbox[T]]:
        """The group may have taken any number of steps between two such blocks."""

    def wanted(self, position: int, collected: int, unsent: Unsent) -> list[int]:
        """Which of `Outbox.open_syncs` to stage now. Any choice is safe."""


def inner_step(outer: OuterState, schedule: Schedule) -> int:
    """The inner step that the group's weights are of, under a schedule with any shift."""
    synced_to = schedule.step_after(outer.syncs) - schedule.shift + outer.shift - outer.idle_steps
    if outer.trained_to < 0:
        return outer.stopped_at or synced_to
    return outer.stopped_at or min(synced_to, outer.trained_to)  # Syncs go on while nobody trains.


def reschedule(outer: OuterState, before: Schedule, schedule: Schedule) -> None:
    """After a restore, makes `schedule` go on from the inner step that `before` had reached."""
    step = inner_step(outer, before)
    schedule.shift += step - schedule.step_after(outer.syncs)
    outer.shift, outer.trained_to, outer.idle_steps, outer.stopped_at = schedule.shift, step, 0, 0


class Books(Generic[T]):
    """One trainer's, from its entry into a group until it leaves."""

    def __init__(
        self,
        outer: OuterState,
        schedule: Schedule,
        borrower: Borrower,
        excuses: Excuses,
        model: Model[T],
        link: Link[T],
    ) -> None:
        self._outer, self._schedule, self._borrower = outer, schedule, borrower
        self._excuses, self._model, self._link = excuses, model, link
        self.position = 0
        """In the schedule. Steps and rests move it, and so bring the syncs about."""
        self.step = 0
        """The program's. It counts this trainer's batches, and skips ahead with the group."""
        self._idle_steps = 0
        """How many of the commits in `position` came while nobody trained. They are no steps."""
        self._syncs = self._commits = 0
        self.unsent = Unsent(schedule.parts)
        self.headers: Mapping[str, Header] = {}
        """Those of the last sync."""
        self._has_heard_all = self.finished = False
        self._drains_from = math.inf
        """The present drain's first sync. Earlier headers may be of one that was called off."""
        self._drained_at = math.inf
        """Since when every worker that was heard has had nothing left to send."""

    @property
    def has_unsent(self) -> bool:
        return bool(self.unsent)

    @property
    def group_is_idle(self) -> bool:
        return bool(self.headers) and all(header.idle for header in self.headers.values())

    def has_lost_lease(self) -> bool:
        """If so, the batch in hand is now another's, and must not be trained on."""
        with self._link.outbox() as outbox:
            return bool(outbox.lease and not self._borrower.holds(outbox.lease))

    def trained(self, batch: Span | None, work: Work | None, norm: float, rate: float) -> None:
        """Notes an inner step, with its gradient's `norm`. It has no `work` if it was skipped."""
        if work:
            tokens = work.weight * (self._borrower.worth(batch) if batch else 1.0)
            work = work._replace(excuse=self._excuses.of_step(batch, norm, rate), tokens=tokens)
            self.unsent.add(work, carried=batch.mask if batch else 0)
        self.step += 1

    def sat_out(self) -> tuple[Header, bool]:
        """Passes over the batch in hand. Gives the header, and whether there was none."""
        resting = not self._borrower.step()
        # After the end they count again, or a loop that goes by steps would never end.
        rests = resting and not self.finished
        self.step += not rests
        return Header(rests=rests), resting

    def count(self, header: Header, resting: bool) -> bool:
        """Counts a commit, and says whether it ends a round.

        Then, and after a gradient that was not finite, a ruined trainer starts again.
        """
        # Workers that stop at one step must be at one position, or other syncs are due for them.
        self.position += resting or self.position < self.step + self._idle_steps
        self._commits += 1
        ends_round = self._commits % self._schedule.inner_steps == 0
        is_due = (ends_round and not resting) or header.spoiled
        if is_due and self._model.is_ruined(not header.spoiled):
            with self._link.outbox() as outbox:
                outbox.give_up_lease(ruin=self._report())
            self._start_again()
            self._model.reset_optimizer()
        return ends_round

    def send(self, header: Header, resting: bool) -> News[T]:
        """Merges, tells the group of the commit, and stages the parts that are due."""
        news, report = self.merge(header), self._report()
        self._drains_from = min(self._drains_from, self._syncs) if header.draining else math.inf
        # The group's step goes by its syncs, which this trainer's idle commits are ahead of.
        synced = self._schedule.step_after(self._syncs) - (self.step if header.rests else 0)
        header = header._replace(
            trained_to=self.step,
            idle_steps=min(self._idle_steps, synced),
            pending=self.has_unsent,
            report=report,
        )
        with self._link.outbox() as outbox:
            outbox.tell(header, resting, self.unsent)
        if report.reached == self._borrower.reached:  # No offer may hold more than was reported.
            self._stage()
        return news

    def merge(self, header: Header | None = None) -> News[T]:
        """Takes in what the group has done. `header` is that of the commit under way, if any."""
        with self._link.outbox() as outbox:
            news = outbox.collect()
        schedule, borrower = self._schedule, self._borrower
        if news.reloaded and schedule.syncs_by(self.position - schedule.overlap) > news.syncs + 1:
            # The group has gone back, as to the state of a recovery.
            self.position = self._idle_steps = self.step = 0
        if news.reloaded:
            self._drains_from = math.inf
            self.finished &= bool(self._outer.dealer and self._outer.dealer.is_done)
        if news.keeps_work:
            self._take_syncs(news)
            self._model.take_load(True)
        elif self._model.take_load(False):
            self.unsent = Unsent(schedule.parts)
        else:
            self._take_syncs(news)
        if news.last:
            self.headers, self._has_heard_all = news.last.headers, news.last.has_all
        if news.held:
            self._start_again()
        if news.renew:
            self._model.reset_optimizer()
        if lease := news.lease:
            if not borrower.holds(lease) and borrower.has_begun:
                self._start_again()  # The batches of its unsent steps are handed out again.
                self._model.reset_if_spoiled()
            borrower.take(lease, anew=news.reloaded)
        self._syncs = news.syncs
        self.position = max(self.position, schedule.step_after(news.syncs))
        self._follow_group(bool(header and header.draining))
        if news.finished and not self.finished:
            # Any steps that it took beyond this one were on batches that had been dealt again.
            self.finished, self.step = True, self._outer.trained_to
        return news

    def is_drained(self, now: float, size: int) -> bool:
        """Whether a group of that size, in a handover, has all that anybody has trained.

        The unsent work of a busy or absent trainer is waited for, unless a sampler will deal it
        again.
        """
        dealt = self._outer.dealer is not None
        working = [h for h in self.headers.values() if not h.hung or (h.pending and not dealt)]
        is_heard = working and self._syncs > self._drains_from
        if not is_heard or any(each.pending or not each.draining for each in working):
            self._drained_at = math.inf
            return False
        self._drained_at = min(self._drained_at, now)
        has_all = self._has_heard_all and len(self.headers) >= size
        return has_all or (dealt and now > self._drained_at + _ABSENT_S)

    def _take_syncs(self, news: News[T]) -> None:
        for part, work in news.unsent.items():
            self.unsent[part] = self.unsent[part].plus(work)
        for part, shift in news.shifts.items():
            if shift is None:
                self.unsent[part] = Work()
        self._model.shift(news.shifts, range(self._syncs, news.syncs))

    def _stage(self) -> None:
        for sync in self._link.wanted(self.position, self._syncs, self.unsent):
            part = self._schedule.part(sync)
            if (work := self.unsent[part]).steps:
                copy, moves = self._model.copy(sync)
                with self._link.outbox() as outbox:
                    if outbox.stage(sync, Staged(copy, work, self._borrower.reached, moves)):
                        self.unsent[part] = Work()

    def _start_again(self) -> None:
        with self._link.outbox() as outbox:
            outbox.cancel(self._report())
        self._model.restart()
        self.unsent = Unsent(self._schedule.parts)

    def _follow_group(self, draining: bool) -> None:
        """Skips the steps that the others have trained meanwhile, and never more than those."""
        outer = self._outer
        last = max(self.step, outer.trained_to)
        if draining or outer.stopped_at:
            self._idle_steps = self.position - last
        elif outer.idle_steps > self._idle_steps:
            self._idle_steps = min(outer.idle_steps, self.position - self.step)
        self.step = min(self.position - self._idle_steps, last)

    def _report(self) -> Report:
        """The rest of a note is for the header's entries."""
        return self._borrower.report(batch_notes.LONGEST_BYTES)
