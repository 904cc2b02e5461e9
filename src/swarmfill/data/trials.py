"""Narrows a batch that keeps failing down to its bad samples. See journal/trials.md.

A sample is given up only if it has failed apart from the other suspects, on a worker that is known
to be sound. Whatever cannot be tried like that for now is parked, and is owed meanwhile.
"""

from __future__ import annotations

import itertools
import logging
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from swarmfill.data import quarantine
from swarmfill.data.pool import BatchPool
from swarmfill.data.spans import Parked, Record, Span

log = logging.getLogger(__name__)

LEAST_BATCH = 2
"""BatchNorm refuses a batch of one."""
_PROOFS = 2
"""The first may be due to a bad filler, or to a worker that had just broken."""
_MOST_ROUNDS = 10
"""After so many trials of a sole suspect that proved too little, it waits for a restore."""
_STOCK = 6
"""Samples. A trial takes two for its last pair, one for each later round, and one at its end."""
_MOST_USELESS = 8
"""The search for fillers ends after so many batches whose sources are all in other epochs."""


class Trials:
    """One step's. Every batch that it is given goes back to the `pool`, or is counted."""

    def __init__(self, pool: BatchPool, has_short_batches: bool) -> None:
        self._pool, self._has_short_batches = pool, has_short_batches

    @property
    def _least(self) -> int:
        """A program whose batches are all full may rely on that."""
        size = self._pool.supply.batch_size
        return min(LEAST_BATCH, size) if self._has_short_batches else size

    def failed(self, batch: Span, name: str, is_apart: bool) -> None:
        """It has failed often enough, last on that worker, and no sample of it was named."""
        pool, record = self._pool, batch.record
        is_sound = name in pool.health.proven and not pool.health.looks_broken(name)
        if not (is_sound or record.shown):
            return self._park(batch, Parked.FOR_A_SUCCESS, "failed where nothing succeeds")
        if left := self._unless_proven(batch, is_sound and is_apart):
            if pieces := self._narrowed(left):
                return pool.put(pieces)
            self._park(left, Parked.FOR_A_RESTORE, "failed, and no other is left to fill a trial")
        return None

    def prepare(self, span: Span) -> None:
        """It has lost a worker. Full batches would need too many fillers to keep them back."""
        if self._has_short_batches and quarantine.may_need_trial(span.record) and not span.carried:
            self._pool.stock_up(span, _STOCK if self._least > 1 else 0)

    def died(self, span: Span) -> None:
        """So many workers have died on these batches that no more may, unless others come."""
        self.settled(span, is_sound=False)
        if left := self._unless_proven(span, span.record.apart):
            self._park(left.noting(spared=True), Parked.FOR_A_JOINER, "may have ended workers")

    def settled(self, batch: Span, is_sound: bool) -> None:
        """It was trained on, or has failed enough. It may have the fillers of a sole suspect."""
        pool = self._pool
        if not batch.record.only:
            return
        pool.rouse(batch)
        waiting = (s for s in pool.quarantine if s.record.parked == Parked.FOR_ITS_FILLERS)
        for span in list(waiting):
            record = span.record
            tried = pool.order.samples(batch) if is_sound else pool.order.suspects(batch)
            if (left := tuple(_without(record.control, tried))) == record.control:
                continue
            pool.quarantine.remove(span)
            if not is_sound:
                pool.put([span.noting(parked=Parked.FOR_A_JOINER if record.lost else Parked.DUE)])
            elif left:
                pool.put([span.noting(control=left)])
            else:
                self._give_up(span)

    def wake(self) -> None:
        """Ends a step. The parked batches whose time has come are tried again."""
        pool = self._pool
        for span in [span for span in pool.quarantine if span.noted and span.noted.parked]:
            record, health = span.record, pool.health
            if record.parked == Parked.REST:
                self._pair_up(span)
            elif record.parked == Parked.DUE or (
                record.parked == Parked.FOR_A_SUCCESS and self._is_read_by(span, health.succeeded)
            ):
                self._try_again(span, whole_too=True)
            elif record.parked == Parked.FOR_A_JOINER:
                if quarantine.may_be_chance(record) and pool.is_pressing(span):
                    self._try_again(span, whole_too=True, is_last=True)
                elif self._is_read_by(span, health.newly_proven):
                    self._try_again(span, whole_too=False)

    def _is_read_by(self, span: Span, names: Collection[str]) -> bool:
        pool = self._pool
        return bool(names and pool.catalog.readers(pool.stream_of(span), tuple(names)))

    def _park(self, span: Span, until: Parked, why: str) -> None:
        if not span.record.owed:
            named = self._pool.order.named(self._pool.order.suspects(span))
            log.warning("These samples %s. They are owed until a later try: %s", why, named)
        self._pool.put([span.noting(owed=True, parked=until)])

    def _try_again(self, span: Span, whole_too: bool, is_last: bool = False) -> None:
        pool, record = self._pool, span.record
        pool.quarantine.remove(span)
        woken = span.noting(parked=Parked.NO, retried=record.retried or is_last)
        whole = woken.with_record(quarantine.of_trial(woken.record))
        proofs = 0 if record.fillers else record.proofs  # The same fillers give no second one.
        whole = whole.noting(only=record.only, fillers=record.fillers, proofs=proofs)
        if record.control:  # It is a single sample, and so needs new fillers.
            until = Parked.FOR_A_JOINER if record.lost else Parked.FOR_A_RESTORE
            pool.put(self._narrowed(woken) or [woken.noting(parked=until)])
        elif record.lost and not (record.apart or record.trial):
            pool.put(whole.batches())  # The culprit may be any batch of the lease.
        elif record.lost and (pieces := self._narrowed(woken)):
            pool.put(pieces)
        elif whole_too or (not record.rounds and pool.health.deaths > record.counted):
            # That convicts nothing, but may clear it, since others have died too.
            pool.put([whole.noting(rounds=record.rounds + (not whole_too))])
        else:
            pool.put([span])

    def _unless_proven(self, span: Span, is_proof: bool) -> Span | None:
        """Gives up its sole suspect if that is now proven bad, or else gives the batch."""
        pool, record = self._pool, span.record
        samples, suspects = pool.order.samples(span), pool.order.suspects(span)
        if len(suspects) != 1:
            return span
        if (proofs := record.proofs + is_proof) < _PROOFS:
            return span.noting(proofs=proofs, rounds=record.rounds + 1)
        if not (fillers := _without(samples, suspects)):
            self._give_up(span)
            return None
        # Both proofs may have had a bad filler. So the last ones must succeed without the suspect.
        sole = span.noting(only=tuple(suspects), fillers=0, control=tuple(fillers), owed=True)
        sole = sole.noting(parked=Parked.FOR_ITS_FILLERS, spared=record.lost > 0)
        pool.put([replace(sole.noting(rounds=record.rounds + 1), size=1)])
        self._release(sole, fillers + (self._fillers(span, 1) or []))
        return None

    def _give_up(self, span: Span) -> None:
        pool, record, suspects = self._pool, span.record, self._pool.order.suspects(span)
        if record.lost:  # For the later epochs too, or it would cost as many workers in each.
            why = f"for the rest of the run, since {record.lost} workers died on them"
            pool.banned = pool.banned.union(suspects)
        else:
            why = f"which failed on {' and '.join(record.workers)}"
        pool.skip(suspects, why)

    def _narrowed(self, batch: Span) -> list[Span]:
        """Its suspects in two halves, or the sole one among other fillers. None if that fails."""
        pool, least = self._pool, self._least
        suspects, old = pool.order.suspects(batch), pool.order.samples(batch)
        if batch.record.rounds >= _MOST_ROUNDS or not suspects:
            return []
        middle = len(suspects) // 2
        groups = [each for each in (suspects[:middle], suspects[middle:]) if each]
        lacks = [max(least - len(group), 0) for group in groups]
        if (fillers := self._fillers(batch, sum(lacks))) is None:
            return []
        self._release(batch, _without(old, suspects))
        record, pieces, start = quarantine.of_trial(batch.record), [], batch.start
        for group, lack in zip(groups, lacks, strict=True):
            only, fillers = (*group, *fillers[:lack]), fillers[lack:]
            own = replace(record, without=(), only=only, fillers=lack)
            pieces.append(Span(start, len(only), 1, 0, batch.carried, own))
            start = min(start + len(group), pool.lap_stop(batch) - 1)  # So that its seed differs.
        return pieces

    def _fillers(self, home: Span, count: int) -> list[int] | None:
        """So many unused samples that count the same in that batch, or None if there are fewer."""
        pool, found = self._pool, list[int]()
        if count and home.carried:  # They would be muted in some parts.
            return None
        drawn, useless = pool.order.drawn(home.start).items(), list[Span]()
        rests: list[tuple[Span, list[int]]] = []
        for donor in pool.donors(home) if count else ():
            alike = {slot for slot, _ in drawn & pool.order.drawn(donor.start).items()}
            samples = pool.order.samples(donor)
            own = [each for each in samples if pool.catalog.located(each)[0] in alike]
            if taken := own[: count - len(found)]:
                found += taken
                rests.append((donor, _without(samples, taken)))
            else:
                useless.append(donor)
            if len(found) == count or len(useless) == _MOST_USELESS:
                break
        pool.put(useless)
        for donor, rest in rests:
            if rest and donor.record.parked == Parked.STOCK:
                pool.put([donor.as_spare(rest, Parked.STOCK)])
            else:
                self._release(donor, rest)
        if len(found) < count:
            self._release(home, found)
            return None
        return found

    def _release(self, home: Span, samples: Sequence[int], until: Parked = Parked.REST) -> None:
        """Makes batches of these and of the lap's spare samples. Too few for one stay spare."""
        pool, size, least = self._pool, self._pool.supply.batch_size, self._least
        left, lap = list(samples), pool.epoch_of(home)
        pool.rouse(home)
        for spare in [each for each in pool.quarantine if each.is_spare] if left else ():
            if pool.epoch_of(spare) == lap:
                pool.quarantine.remove(spare)
                left += pool.order.samples(spare)
        while len(left) >= least:
            cut = min(size, len(left))
            cut -= len(left) - cut == 1 and cut > least
            record = Record(only=tuple(left[:cut]), owed=home.record.owed)
            pool.put([Span(home.start, cut, noted=record)])
            del left[:cut]
        if left:
            pool.put([home.as_spare(left, until)])

    def _pair_up(self, spare: Span) -> None:
        """A single sample takes another along, if that leaves no other one single."""
        pool = self._pool
        if spare in pool.quarantine:  # An earlier one may have taken it.
            pool.quarantine.remove(spare)
            samples = pool.order.samples(spare)
            if len(samples) < self._least < pool.supply.batch_size:
                samples += self._fillers(spare, self._least - len(samples)) or ()
            self._release(spare, samples, Parked.SPARE)


def _without(samples: Sequence[int], others: Sequence[int]) -> list[int]:
    return list(itertools.filterfalse(set(others).__contains__, samples))
