"""Takes back the batches that one step did not use, and gives up those that are bad."""

from __future__ import annotations

import logging
from collections.abc import Collection, Iterable, Mapping, Sequence

from msgspec.structs import replace

from swarmfill.data import aside, quarantine
from swarmfill.data.batch_notes import Note
from swarmfill.data.pool import BatchPool
from swarmfill.data.spans import Record, Span
from swarmfill.data.trials import LEAST_BATCH, Trials
from swarmfill.updates.results import Update

log = logging.getLogger(__name__)


class Settlement:
    """Tell it what became of each worker's batches, and then `finish`."""

    def __init__(self, pool: BatchPool, update: Update, has_short_batches: bool) -> None:
        self._pool, self._update, self._trials = pool, update, Trials(pool, has_short_batches)
        self._were_absent = set(pool.health.absent)
        self.overflows = 0
        """How many it has traced to a bad batch."""
        self.held: Collection[str] = ()
        """The workers that are held back. They are no witnesses, and may stay so to the end."""
        self.young: list[str] = []
        """The workers whose leases have ended, and that had been through few."""

    @property
    def awaits_workers(self) -> bool:
        """Whether a batch that has been lent again can be missing its earlier worker."""
        return bool(self._were_absent)

    def tried(
        self,
        name: str,
        share: Sequence[Span],
        notes: Mapping[int, Note],
        failure: Note | None = None,
        together: bool = True,
        believed: bool = True,
    ) -> list[Span]:
        """A worker has been through its share, and lives. Gives the batches that it trained on.

        `notes` go by serial, and `failure` stands for each batch that has none. That spoiled other
        batches too, if they failed `together`. Unless it is `believed`, nothing is inferred.
        """
        pool, used, failed = self._pool, [], []
        for whole in share:
            span = quarantine.survived(whole) if whole.noted else whole
            own = (at - span.serial for at in notes if 0 <= at - span.serial < span.count)
            for _, piece in span.isolated(range(span.count) if failure else own):
                note = notes.get(piece.serial, failure)
                if note and note.put_off_at:
                    pool.put([self._put_off(piece, note)])
                elif note and pool.order.samples(piece):
                    failed.append((piece, note))
                else:
                    used.append(piece)
        if not believed:
            pool.put(piece for piece, _ in failed)
            return used
        for piece in used:
            self._trials.settled(piece, is_sound=True)
        if used:
            pool.health.note_success(name)
        elif starts := [piece.start for piece, _ in failed if not piece.record.shown]:
            pool.health.note_no_success(name, starts[0])
        suspects = sum(bool(piece.record.workers or piece.record.trial) for piece, _ in failed)
        for piece, note in failed:
            size = self._witnesses(piece)
            batch, convicted = pool.health.count_failure(piece, name, note, size)
            if convicted and aside.waited_for_others(batch, pool.order, note.samples):
                pool.put([aside.set_aside(batch, pool.order, note.samples)])
            elif convicted:
                self._convict(batch, name, note, note is not failure or suspects <= 1)
            elif note.samples and len(batch.record.faults) == quarantine.MAX_FAULTS - 1:
                is_owed = batch.record.owed
                pool.put([batch if is_owed else aside.set_aside(batch, pool.order, note.samples)])
            elif note is failure and together:
                pool.put([quarantine.scattered(batch, pool.step)])
            else:
                pool.put([batch])
        return used

    def held_back(self, name: str, share: Iterable[Span], size: float) -> None:
        """Its offer from these batches was too large. With no `size`, they get no mark."""
        self._pool.put(span.noting(held=(name, size)) if size else span for span in share)

    def unheard(self, name: str, share: Iterable[Span]) -> None:
        """The worker may have died on one of these batches, which its departure will show.

        A dead worker keeps its rank for a while, and never saw the batches of those steps.
        """
        if name not in self._were_absent:
            step = self._pool.step
            share = (s.noting(missing=(*s.record.missing, name), since=step) for s in share)
        self._pool.put(share)

    def finish(
        self, absent: Collection[str], hung: Collection[str] = (), lent: Sequence[Span] = ()
    ) -> list[Span]:
        """Counts the deaths, also against the `lent` spans that miss a worker, which it returns."""
        pool, update = self._pool, self._update
        missing = [span for span in pool.quarantine if span.record.missing]
        others = [span for span in pool.quarantine if not span.record.missing]
        terms = update, absent, hung, pool.step, pool.order.seed, self.young
        judged = pool.health.count_deaths([*lent, *missing], *terms)
        pool.set_size(size := update.size - len(update.departed))
        pool.quarantine = [self._spared(span, size == 1) for span in others]
        for before, span in zip(missing, judged[len(lent) :], strict=True):
            if span.record.lost > before.record.lost:
                self._sentence(span, size == 1)
            else:
                pool.put([self._spared(span, size == 1)])
        self._trials.wake()
        pool.step += 1
        return judged[: len(lent)]

    def _witnesses(self, span: Span) -> int:
        """How many workers could try it."""
        pool, update = self._pool, self._update
        held = self.held if pool.is_pressing(span) else ()
        if not (stream := pool.stream_of(span)):
            return update.size - len(held)
        members = {*update.contributors, *update.nonfinite, *update.absent}.difference(held)
        return len(pool.catalog.readers(stream, tuple(members)))

    def _sentence(self, span: Span, alone: bool) -> None:
        """It has just lost a worker."""
        pool, record = self._pool, span.record
        self._trials.prepare(span)
        if (strikes_left := pool.health.strikes_left(record)) <= 0:
            return self._trials.died(span)
        # A batch that is too large for the memory may fit in halves.
        is_cut = strikes_left == 1 and not record.half
        if is_cut and (halves := [half for each in span.batches() for half in self._halves(each)]):
            return pool.put(half.noting(spared=True) for half in halves)
        return pool.put([self._spared(span, alone)])

    def _spared(self, span: Span, alone: bool) -> Span:
        """With what its deaths now mean for the last worker."""
        pool, record = self._pool, span.record
        if not record.lost:
            return span
        if record.spared and pool.health.is_excused(record):
            return span.noting(spared=False)
        has_waited = pool.step - record.since >= quarantine.WAIT_STEPS and pool.is_pressing(span)
        if alone and has_waited and record.spared and not record.owed:
            log.warning(
                "These samples may have ended other workers, so the last one does not get them. "
                "They are owed until it has company, also after a restore: %s",
                pool.order.named(pool.order.samples(span)),
            )
            return span.noting(owed=True)
        return span

    def _put_off(self, batch: Span, note: Note) -> Span:
        batch = batch.noting(failing_since=note.put_off_at, unread=note.unread)
        if batch.record.owed:
            return batch.noting(urgent=True)
        batch = aside.set_aside(batch, self._pool.order, note.samples)
        return batch.noting(put_off=self._pool.step + aside.PUT_OFF_STEPS)

    def _convict(self, batch: Span, name: str, note: Note, is_apart: bool) -> None:
        """A sample that a worker names has failed alone there, while others could be read."""
        pool, record = self._pool, batch.record
        samples = pool.order.samples(batch)
        pool.health.verdicts += 1
        self._trials.settled(batch, is_sound=False)
        pairs = zip(samples, pool.order.shown(samples), strict=True)
        if named := [index for index, shown in pairs if shown in note.samples]:
            pool.skip(named, f"which failed on {' and '.join(record.workers)}")
        else:
            self._trials.failed(batch, name, is_apart)
        if 0 < len(named) < len(samples):
            without = (*record.without, *named)
            pool.put([batch.with_record(Record(without, record.only, owed=record.owed))])
        else:
            self.overflows = max(self.overflows, record.overflows)

    def _halves(self, batch: Span) -> list[Span]:
        middle, record = batch.size // 2, quarantine.of_half(batch.record)
        if middle < LEAST_BATCH:
            return []
        only, halves = batch.record.only, []
        for first, stop in (0, middle), (middle, batch.size):
            start = batch.start + (0 if only else first)
            own = replace(record, only=only[first:stop])
            halves.append(replace(batch, start=start, size=stop - first, noted=own))
        return [half for half in halves if self._pool.order.samples(half)]
