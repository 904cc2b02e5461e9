"""Plain DiLoCo's sync thread: it answers the roll calls, and sends the trainer's offer."""

from __future__ import annotations

import math
import time
from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

import numpy as np

from swarmfill.data import quarantine
from swarmfill.data.leases import Lease
from swarmfill.data.lending import Report
from swarmfill.data.spans import Span
from swarmfill.outer import notes
from swarmfill.outer.excuses import Excuse
from swarmfill.outer.screening import Memory, Offered, Screening
from swarmfill.torch.member import NO_WEIGHT
from swarmfill.torch.schemes.diloco.roll_call import Answer, Timetable, idle_others, length
from swarmfill.torch.schemes.local.sync_thread import SyncThread
from swarmfill.worker import api


class Round(NamedTuple):
    """The round under way, as the replicated state has it."""

    steps: int
    """The inner steps before it."""
    closing: bool
    lease: Lease | None
    """None without a sampler."""
    finished: bool
    """The sampler has nothing left."""
    memory: Memory


class Offer(NamedTuple):
    values: np.ndarray | None = None
    weight: float = 0.0
    spoiled: bool = False
    report: Report = Report()
    offered: Offered | None = None
    excuse: Excuse = Excuse()
    buffers: float = 0.0
    """See `Claim`."""
    muted: bool = False
    clipped_to: float = 0.0
    taken: int = 0
    draining: bool = False
    """See `Answer`."""


class End(NamedTuple):
    """How the trainer's round ended."""

    contributors: tuple[str, ...] = ()
    used: bool = False
    """The group has applied an offer that held the trainer's latest step."""
    reloaded: bool = False
    renew: bool = False
    """It must reset its inner optimizer, since its offer was too large."""


class PlainSyncThread(SyncThread):
    """`standing` reads the state.

    `restrain` rewrites an offer's values as the last screening asks, given its limit or 0.
    `set_aside` comes before each load of a reload, and is told whether the state is sound.
    `take_up` comes after the last, and says whether the trainer's offer has counted meanwhile.
    """

    def __init__(
        self,
        core: api.Worker,
        settle: Callable[[], None],
        inner_steps: int,
        standing: Callable[[], Round],
        restrain: Callable[[Offer, float], Offer],
        set_aside: Callable[[bool], None],
        take_up: Callable[[], bool],
    ) -> None:
        super().__init__(core, settle)
        self._restrain, self._set_aside, self._take_up = restrain, set_aside, take_up
        self._inner_steps, self._standing = inner_steps, standing
        self._timetable = Timetable(inner_steps, now := time.monotonic(), founding=core.ranked)
        self._timetable.stepped(now, timed=False)
        self._round = standing()
        self._left = self._length
        self._offer = Offer()
        self._end: End | None = End()
        """None until the trainer's round is over."""
        self._ends = 0
        """Since the trainer last began a round."""
        self._resting = self._stopped = self._sent = False
        self._renew = False
        self._is_needed = False
        """Every other trainer rests, and may not read this one's batches."""
        self.pending = False
        """See `Answer`. The trainer sets it."""

    @property
    def _length(self) -> int:
        return length(self._round.steps, self._inner_steps)

    # The training thread.

    @property
    def over(self) -> bool:
        """Whether no further step of the trainer's can count in its round."""
        self.require_running()
        return self._sent or self._end is not None

    def reach(self, left: int, resting: bool, offer: Callable[[], Offer]) -> End | None:
        """Tells of a step, and waits if it is the round's last. None if the trainer goes on."""
        timetable = self._timetable
        with self._changed:
            timetable.stepped(now := time.monotonic(), timed=not resting)
            last = self.over or not timetable.fits(now, left)
            wanted = not self.over and (last or timetable.may_overrun(now))
            # The next offer is written over the last. Without a sampler, one that lacks this step
            # must not be sent, since only a worker that sends none keeps its work.
            if wanted or (self.pending and not self.over):
                self._offer = Offer()
            if self._end is None:
                self._left, self._resting = left, resting
                self._changed.notify_all()
        made = offer() if wanted else None
        with self._changed:
            if self._end is None:
                self._offer, self._stopped = made or self._offer, last
            self._wait(lambda: self._end or not last or self._goes_on())
            if self._end:
                return self._end._replace(used=self._end.used and made is not None)
            self._resume()
        return None

    def next_round(self) -> tuple[Round, End]:
        """Returns the next round, once it has any lease. Call `begin` when the model is ready."""
        with self._changed:
            self._wait(lambda: self._round.lease != Lease())
            end, self._end, self._ends = self._end, None, 0
            return self._round, end or End()

    def begin(self) -> bool:
        """Starts the trainer's round. Returns False if that round has ended meanwhile."""
        with self._changed:
            if self._end is None:
                self._resume()
            return self._end is None

    def step_aside(self) -> None:
        """The trainer is in no round yet, so none may wait for it."""
        with self._changed:
            self._resume()

    def _goes_on(self) -> bool:
        return not self._sent and self._timetable.fits(time.monotonic(), self._left)

    def _resume(self) -> None:
        self._stopped = False
        self._timetable.resumed(time.monotonic())
        self._changed.notify_all()

    # Its own thread.

    def called(
        self, answers: Mapping[str, Answer], is_needed: Callable[[str, Collection[str]], bool]
    ) -> None:
        """Comes at the end of a roll call's `apply`. See `Lender.is_needed`."""
        idle = idle_others(answers, self._core.name)
        with self._changed:
            self._is_needed = bool(idle) and is_needed(self._core.name, idle)
            before, self._round = self._round, self._standing()
            self._timetable.heard(time.monotonic(), answers, self._core.name, self._round.closing)
            if before.lease and self._round.lease and before.lease[0] != self._round.lease[0]:
                self._finish(End())  # It was dropped, and its batches are others' by now.
            self._changed.notify_all()

    def put_off(self, screening: Screening) -> None:
        """Comes at the end of an `apply` that left the round open. The offer is sent again."""
        with self._changed:
            self._round = self._round._replace(memory=screening.memory)
            self._history.forget_spike(screening, self._core.name, 0)
            self._renew |= self._history.renews_optimizer(screening, self._core.name)
            if self._core.name in screening.held:
                self._offer = Offer()

    def ended(self, contributors: tuple[str, ...], applied: bool, screening: Screening) -> None:
        """Comes at the end of a round's `apply`."""
        name = self._core.name
        with self._changed:
            if offered := self._offer.offered:
                self._history.counted(0, offered.size, name in screening.vouched)
            self._history.forget_spike(screening, name, 0)
            renew, self._renew = (
                self._history.renews_optimizer(screening, name) or self._renew,
                False,
            )
            self._round = self._standing()
            self._timetable.round_ended(time.monotonic())
            self._finish(End(contributors, applied and name in contributors, renew=renew))
            self._ends += 1
            self._changed.notify_all()

    def _finish(self, end: End) -> None:
        earlier = self._end or end
        self._end = earlier._replace(
            reloaded=earlier.reloaded or end.reloaded, renew=earlier.renew or end.renew
        )
        self._offer, self._left = Offer(), self._length
        self._resting = self._stopped = self._sent = False

    def _forget(self, is_sound: bool) -> None:
        self._offer = Offer()
        self._set_aside(is_sound)

    def _reloaded(self) -> None:
        self._round = self._standing()
        self._timetable.round_ended(time.monotonic())
        self._finish(End(used=self._take_up(), reloaded=True))

    def _absent_s(self, now: float) -> float:
        return self._timetable.busy_s(now) if self._ends > 1 else 0.0

    def _send_at(self, now: float) -> float:
        timetable = self._timetable
        if self._leaving:
            return math.inf
        if not self._core.ranked or self._sent or (self._waiting and self._round.lease == Lease()):
            return now
        if not self._round.closing:
            return timetable.call_at(now, self._left)
        missed = self._end is not None and timetable.busy_s(now) > 0
        return now if self._stopped or missed else timetable.give_up_at(now)

    def _in_hand(self) -> Span | None:
        lease = self._round.lease if self._end is None else None
        return lease.batch(lease.first + self._length - self._left) if lease else None

    def _commit(self) -> None:
        with self._changed:
            now, batch = time.monotonic(), self._in_hand()
            answer = self._timetable.answer(now, self._left, quarantine.patience_s(batch))
            if self._core.controls.handover and not (self._stopped or self._end or answer.hung):
                answer = answer._replace(
                    starting=True
                )  # The others end this round without warning.
            if self._is_needed and answer.hung and not self._core.controls.handover:
                # Ending the round would drop its work, and give nobody a batch.
                is_in_time = self._timetable.busy_s(now) < quarantine.LONGEST_STEP_S
                answer = answer._replace(starting=is_in_time)
            self._sent = closing = self._round.closing and self._core.ranked
            offer = self._offer if closing else Offer()
            stuck_on = batch.start if batch and self._timetable.overruns(now) else -1
            claim = self._history.claim(0, offer.offered, offer.excuse.size, offer.excuse.steep)
            memory, who = self._round.memory, (self._core.name, claim.life)
            held, limit = memory.holds(*who), memory.limit(*who)
            if offer.values is not None:
                self._offer = offer = self._restrain(offer, limit)
            withheld = held and not limit and bool(offer.offered and offer.offered.size)
            values = None if withheld else offer.values
            idle = bool(offer.offered and not offer.offered.steps)
            answer = answer._replace(
                claim=claim._replace(
                    sent=values is not None,
                    last=True,
                    idle=idle,
                    buffers=offer.buffers,
                    muted=offer.muted,
                    clipped_to=offer.clipped_to,
                ),
                resting=self._resting,
                taken=offer.taken,
                draining=offer.draining,
                pending=self.pending,
                weight=offer.weight * memory.discount(*who),
                spoiled=offer.spoiled,
                report=offer.report._replace(stuck_on=stuck_on),
            )
        note = notes.encoded(answer, self.recipe, memory.recipe)
        self._core.commit(values, answer.weight or NO_WEIGHT, note=note)
