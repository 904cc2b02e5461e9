"""The batches that no worker holds: fresh ones, returned ones, and those in quarantine."""

from __future__ import annotations

import bisect
import logging
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from swarmfill.data import quarantine, spans
from swarmfill.data.quarantine import Health
from swarmfill.data.shuffle import SampleOrder
from swarmfill.data.spans import Record, Span

log = logging.getLogger(__name__)

_MAX_BARRED, _MAX_BARRED_EPOCHS = 1024, 8
"""No fresh batch is dealt while so many wait for other batches' verdicts."""
_MAX_ASIDE = 1024
"""Beyond so many batches, the earliest have their last try before their epoch's end."""
_FRESH_PER_SHORT = 32


def end_of(state: Mapping[str, Any]) -> int | None:
    """The samples of all epochs, if there is a last one."""
    return None if state["epochs"] is None else round(state["epochs"] * state["length"])


class BatchPool:
    """One step's view of a sampler's `state`, which changes only in `commit`.

    A step reads the whole quarantine, which holds only batches with a record and those that wait
    for them. Of the other returned batches it reads only those that it deals.
    """

    def __init__(self, state: dict[str, Any], order: SampleOrder) -> None:
        self._state, self.order = state, order
        self.health = Health(state["health"])
        self.step: int = state["steps"]
        self.skipped: int = state["skipped"]
        self.banned = frozenset[int](state["fatal"])
        """The samples that are out for the rest of the run."""
        self.quarantine = [spans.from_text(text) for text in state["quarantine"]]
        self._next: int = state["next"]
        self._length: int = state["length"]
        self._returned: list[str] = state["returned"][::-1]
        self._aside: list[str] = list(state["aside"])
        self._sorted = True
        self._alone = False
        self._dangerous: list[Span] = []
        self._dangerous_epochs: list[int] = []
        self._dangerous_samples: dict[tuple[int, ...], frozenset[int]] = {}
        self._barred: list[Span] = []

    def commit(self, lent: Iterable[Span] = (), first_lent: int | None = None) -> None:
        """Writes the state in one call, since the trainer may ask for the epoch at any moment.

        `lent` are the spans in leases that have a record, and `first_lent` is where the rest begin.
        """
        lent, returned, aside = list(lent), sorted(self._returned), self._aside
        while aside and (len(aside) > _MAX_ASIDE or self.is_pressing(spans.from_text(aside[0]))):
            self.quarantine.append(spans.from_text(aside.pop(0)).noting(aside=False))
        starts = [span.start for span in (*self.quarantine, *lent) if not span.record.owed]
        starts += (spans.from_text(text).start for text in returned[:1])
        starts += () if first_lent is None else (first_lent,)
        waiting, retried = (
            [span for span in each if span.record.owed and self._exists(span.start)]
            for each in (self.quarantine, lent)
        )
        if waiting:
            self._note_dangerous(lent)
        self._state.update(
            steps=self.step,
            next=self._next,
            returned=returned,
            aside=list(aside),
            quarantine=sorted(map(spans.to_text, self.quarantine)),
            open=min(starts, default=None),
            owed=sum(len(self.order.samples(span)) for span in (*waiting, *retried)),
            retrying=bool(retried) or not all(map(self._is_kept_from_last_worker, waiting)),
            health=self.health.saved(),
            fatal=sorted(self.banned),
            skipped=self.skipped,
        )

    def epoch_of(self, span: Span) -> int:
        return span.start // self._length

    def is_pressing(self, span: Span) -> bool:
        """Whether its epoch has no fresh batch left."""
        return self.epoch_of(span) < self._next // self._length or not self.has_fresh

    @property
    def has_fresh(self) -> bool:
        return self._exists(self._next)

    def put(self, returned: Iterable[Span]) -> None:
        for span in returned:
            if span.record.aside:
                bisect.insort(self._aside, spans.to_text(span))
            elif span.noted:
                self.quarantine.append(span)
            else:
                self._returned.append(spans.to_text(span))
                self._sorted = False

    def put_recut(self, recut: Iterable[Span]) -> None:
        """Like `put`, but short batches that some parts have carried come one at a time.

        Each worker's last round leaves those, and they cannot be joined. Together they would make
        a round of another batch size. Any that its epoch has no room for come at that epoch's end.
        """
        size, turn = self._state["batch_size"], self._next - 1
        for span in recut:
            if span.carried and span.size < size and not (span.noted or self.is_pressing(span)):
                last = self._epochs_end(span.start) - 1
                turn = min(turn + _FRESH_PER_SHORT * size, last)
                self._returned.append(spans.to_text(span, turn))
                self._sorted = False
            else:
                self.put([span])

    def set_size(self, size: int) -> None:
        """How many workers there are for the batches that are dealt next."""
        self._alone = size <= 1

    def skip(self, samples: Sequence[int], why: str) -> None:
        if samples:
            self.skipped += len(samples)
            log.warning("Skipped %d samples, %s: %s", len(samples), why, list(samples))

    # Dealing.

    def take_ready(
        self, lent: Sequence[Span] = (), pace: int = 1, wary: bool = False
    ) -> list[Span]:
        """Takes out the quarantine's batches that may be tried now. `put` back those left over.

        It comes before `take`. If `wary`, no batch that misses a worker is ready.
        """
        self._note_dangerous(lent)
        # Halves that were tried at once could end every worker that is left.
        out = (*lent, *(span for span in self.quarantine if span.record.missing))
        half_is_out = any(quarantine.is_deadly_half(span.record) for span in out)
        candidates, self.quarantine = self.quarantine, []
        ready, unscreened = [], []
        for span in sorted(candidates, key=lambda span: span.start):
            record, pressing = span.record, self.is_pressing(span)
            waits = self.health.waits(record, self.step, self._alone, pressing, pace)
            if waits or not self._exists(span.start) or (wary and record.missing):
                self.quarantine.append(span)
            elif not record.without or self.order.samples(span):
                unscreened.append(span)
        # Those that are owed come first, since others may add samples to them.
        for span in sorted(unscreened, key=lambda span: not span.record.owed):
            is_half = quarantine.is_deadly_half(span.record)
            if is_half and half_is_out:
                self.quarantine.append(span)
            else:
                ready += (free := self._screened(span))
                half_is_out |= is_half and bool(free)
        return ready

    def take(self, count: int, fresh_only: bool = False) -> list[Span]:
        """Takes out up to so many batches that have no record: returned ones, then fresh ones."""
        if not self._sorted:
            self._returned.sort(reverse=True)
            self._sorted = True
        taken: list[Span] = []
        passed_over = 0  # It ends the search if every sample of an endless run is out.
        while count and passed_over <= self._length:
            span = None if fresh_only else self._take_returned(count)
            if not (span := span or self._take_fresh(count)):
                break
            taken += (free := self._screened(span))
            count -= (dealt := spans.total(free))
            passed_over = 0 if dealt else passed_over + span.count * span.size
        return taken

    def take_all(self) -> list[Span]:
        """Takes out every batch that is not fresh."""
        found = [*map(spans.from_text, self._returned + self._aside), *self.quarantine]
        self._returned, self._aside, self.quarantine = [], [], []
        return found

    def _take_returned(self, count: int) -> Span | None:
        if not self._returned or spans.turn_of(self._returned[-1]) >= self._next:
            return None
        if not self._exists((span := spans.from_text(self._returned[-1])).start):
            return None
        self._returned.pop()
        if span.count <= count:
            return span
        self._returned.append(spans.to_text(span.cut(count, span.count)))
        return span.cut(0, count)

    def _take_fresh(self, count: int) -> Span | None:
        barred = [span for span in self._barred if not span.record.owed]
        crowded = (
            len(barred) >= _MAX_BARRED or len({*map(self.epoch_of, barred)}) >= _MAX_BARRED_EPOCHS
        )
        if crowded or not self.has_fresh:
            return None
        size, left = self._state["batch_size"], self._epochs_end(self._next) - self._next
        span = (
            Span(self._next, size, min(count, left // size))
            if left >= size
            else Span(self._next, left)
        )
        self._next += span.size * span.count
        return span

    def _exists(self, position: int) -> bool:
        return (end := end_of(self._state)) is None or position < end

    def _epochs_end(self, position: int) -> int:
        """The last epoch may be cut short."""
        whole, end = (position // self._length + 1) * self._length, end_of(self._state)
        return whole if end is None or position >= end else min(whole, end)

    # Samples that may end workers.

    def _note_dangerous(self, lent: Sequence[Span]) -> None:
        # A restore can lower `epochs`. A batch beyond the end is never tried, so it bars nothing.
        out = (span for span in (*self.quarantine, *lent) if self._exists(span.start))
        self._dangerous = [span for span in out if quarantine.is_dangerous(span.record)]
        self._dangerous_epochs = sorted({*map(self.epoch_of, self._dangerous)})
        self._dangerous_samples = {}

    def _barring_samples(self, span: Span, owed_only: bool = False) -> frozenset[int]:
        """Those of other epochs' dangerous batches. Among those, the earliest goes first."""
        if not self._dangerous:
            return frozenset()
        own, is_rival = self.epoch_of(span), quarantine.is_dangerous(span.record)
        epochs = [e for e in self._dangerous_epochs if e < own or (e > own and not is_rival)]
        if (key := (owed_only, *epochs)) not in self._dangerous_samples:
            self._dangerous_samples[key] = frozenset(
                index
                for each in self._dangerous
                if self.epoch_of(each) in epochs and (each.record.owed or not owed_only)
                for index in self.order.samples(each)
            )
        return self._dangerous_samples[key]

    def _is_kept_from_last_worker(self, span: Span) -> bool:
        if not self._alone:
            return False
        return span.record.spared or bool(self.order.find(span, self._barring_samples(span)))

    def _screened(self, span: Span) -> list[Span]:
        """The pieces that may be dealt, without their banned samples. The rest go to quarantine."""
        banned = self.order.find(span, self.banned)
        barring = self.order.find(span, self._barring_samples(span))
        if not (banned or barring):
            return [span]
        free = []
        for at, whole in span.isolated({*banned, *barring}):
            left_out = banned.get(at, [])
            self.skipped += len(left_out)
            suspect = [index for index in barring.get(at, ()) if index not in left_out]
            # The last worker would wait for good. It trains on the rest of the batch instead.
            may_split = suspect and self._alone and not whole.record.owed
            may_owe = may_split and self._barring_samples(span, owed_only=True).issuperset(suspect)
            if may_owe and self._owe(whole, suspect):
                left_out, suspect = left_out + suspect, []
            piece = whole.noting(without=(*whole.record.without, *left_out))
            if suspect:
                self.quarantine.append(piece)
                self._barred.append(piece)
            elif not left_out or self.order.samples(piece):
                free.append(piece)
        return free

    def _owe(self, batch: Span, samples: list[int]) -> bool:
        """Moves those samples of the batch to one that is owed for the same epoch.

        BatchNorm refuses a batch of one. So while its epoch may bring another, a single sample
        stays where it is, and this gives False.
        """

        def is_alike(span: Span) -> bool:
            return (self.epoch_of(span), span.carried) == (self.epoch_of(batch), batch.carried)

        for at, span in enumerate(self.quarantine):
            only = (*span.record.only, *samples)
            is_plain = span.record.only and span.record == Record(only=span.record.only, owed=True)
            if is_plain and is_alike(span) and len(only) <= self._state["batch_size"]:
                record = Record(only=only, owed=True)
                self.quarantine[at] = Span(span.start, len(only), 1, 0, span.carried, record)
                return True
        waiting = [span for span in self._barred if is_alike(span) and not span.record.owed]
        if len(samples) == 1 and not (waiting or self.is_pressing(batch)):
            return False
        record = Record(only=tuple(samples), owed=True)
        self.quarantine.append(Span(batch.start, len(samples), 1, 0, batch.carried, record))
        for span in waiting[:1]:
            self._barred.remove(span)
            self.quarantine.remove(span)
            self.quarantine += self._screened(span)
        return True
