"""The batches that no worker holds: fresh ones, returned ones, and those in quarantine."""

from __future__ import annotations

import bisect
import contextlib
import functools
import itertools
import logging
import math
import operator
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from swarmfill.data import aside, quarantine, spans, standing
from swarmfill.data.catalog import STREAM_SPACE
from swarmfill.data.dormant import Dormant
from swarmfill.data.quarantine import Health
from swarmfill.data.reserves import Reserves
from swarmfill.data.spans import Parked, Record, Span
from swarmfill.data.supply import Supply
from swarmfill.data.untried import Holdings, Untried

log = logging.getLogger(__name__)

_MAX_BARRED, _MAX_BARRED_EPOCHS = 1024, 8
"""No fresh batch is dealt while so many wait for other batches' verdicts."""
_FRESH_PER_SHORT = 32
_JOINERS_PART = 4
_MAY_LAST = Parked.FOR_A_JOINER, Parked.FOR_ITS_FILLERS
_START = operator.attrgetter("start")
_NO_STARTS = np.empty(0, np.int64)


class BatchPool:
    """One step's view of a sampler's `state`, which changes only in `commit`.

    A step reads the whole quarantine, which holds only batches with a record and those that wait
    for them, but for the `dormant`. Of the other returned batches it reads only those that it
    deals. Where a rule speaks of a batch's epoch, that is its lap: see `order`.
    """

    def __init__(self, state: dict[str, Any], dropped: int = 0) -> None:
        self._state, self.supply = state, Supply(state, dropped)
        self.order, self.catalog = self.supply.order, self.supply.catalog
        self.reserves = Reserves(state["reserves"], self.supply)
        self.health = Health(state["health"])
        self.step: int = state["steps"]
        self.skipped: int = state["skipped"]
        self._skipped_in: dict[str, int] = state["skipped_in"]
        self.banned = frozenset[int](state["fatal"])
        """The samples that are out for the rest of the run."""
        self.quarantine = [spans.from_text(text) for text in state["quarantine"]]
        self.dormant = Dormant(state, self.order)
        self.balance: str = state["balance"]
        self.lead: int = state["lead"]
        self._passed_over: int = state["passed_over"]
        self._returned = [texts[::-1] for texts in self._by_stream(state["returned"])]
        self._aside = self._by_stream(state["aside"])
        self._sorted, self._checked = True, 0
        self._alone = False
        self._dangerous: list[Span] = []
        self._stuck: list[Span] = []
        """Those of them that are parked, or wait for one that is."""
        self._dangerous_epochs: list[int] = []
        self._dangerous_samples: dict[tuple[int, ...], frozenset[int]] = {}
        self._barred: list[Span] = []
        self._untried: Untried | None = None
        self._halted: set[int] = set()
        """The streams that deal no more until a worker has been through an untried sample."""

    def commit(
        self,
        lent: Iterable[Span] = (),
        plain: NDArray[np.int64] = _NO_STARTS,
        leases: Mapping[str, Any] = {},
    ) -> None:
        """Writes the state in one call, since the trainer may ask for the epoch at any moment.

        `lent` are the spans in leases that are watched, and `plain` are the starts of the rest.
        `leases` has the state's other values that change with those.
        """
        self._release_outdated()
        lent, returned, supply = list(lent), list(map(sorted, self._returned)), self.supply
        self._release_stock(lent)
        for stream in filter(self._aside.__getitem__, supply.streams):
            self._return_from_aside(stream)
        starts = [span.start for span in (*self.quarantine, *lent) if not span.record.owed]
        starts += (spans.from_text(texts[0]).start for texts in returned if texts)
        first_open, *lab_open = self._firsts(np.append(plain, np.array(starts, np.int64)))
        supply.has_fresh(0)  # Plans the next phases, so that no reader of the state has to.
        if supply.has_new_phases:
            texts = itertools.chain(*returned, *self._aside)
            others = (*map(spans.from_text, texts), *self.quarantine, *lent)
            resting = map(spans.turn_of, self.dormant.texts)
            supply.keep_only([*plain.tolist(), *resting, *(span.start for span in others)])
        if self.dormant.texts or any(span.record.owed for span in self.quarantine):
            self._note_dangerous(lent)
            self._rest()
        waiting, retried = (
            [span for span in each if span.record.owed and self.order.exists(span.start)]
            for each in (self.quarantine, lent)
        )
        before, awaited = dict(self._state), supply.awaited
        may_owe = bool(waiting or self.dormant.texts) or len(awaited) < len(supply.streams)
        coming = (*retried, *itertools.filterfalse(self._is_kept_back, waiting))
        self._state.update(
            {**supply.saved(), **self.dormant.saved(), **leases},
            steps=self.step,
            batch_size=supply.batch_size,
            returned=list(itertools.chain(*returned)),
            aside=list(itertools.chain(*self._aside)),
            quarantine=sorted(map(spans.to_text, self.quarantine)),
            open=first_open,
            lab_open=lab_open,
            balance=self.balance,
            reserves=self.reserves.saved(),
            lead=self.lead,
            passed_over=self._passed_over,
            owed=self.dormant.samples + sum(map(self.order.count, (*waiting, *retried))),
            retrying=any(self.stream_of(span) in awaited for span in coming),
            health=self.health.saved(),
            fatal=sorted(self.banned),
            skipped=self.skipped,
            skipped_in=self._skipped_in,
        )
        if may_owe and standing.is_done(self._state) and not standing.is_done(before):
            log.warning(
                "The data has ended, but for %d samples that could be neither used nor shown to be "
                "bad. They are in `sampler.owed`, and a restore with two workers tries them again.",
                standing.owed(self._state),
            )

    def _rest(self) -> None:
        """Moves batches between the quarantine and the dormant ones."""
        barring = self._dangerous if self._alone else self._stuck
        facts = sorted((span.start, self.order.suspects(span)) for span in barring)
        has_fresh = list(map(self.has_fresh, self.supply.streams))
        cause = xxhash.xxh32_intdigest(repr((self._alone, has_fresh, facts)).encode())
        if cause != self.dormant.cause:
            self.quarantine += self.dormant.take_all()
        self.dormant.cause, awake, self.quarantine = cause, self.quarantine, []
        for span in awake:
            (self.dormant.add if self._may_rest(span) else self.quarantine.append)(span)

    def _may_rest(self, span: Span) -> bool:
        record, stream = span.record, self.stream_of(span)
        if not record.owed or record.lost or record.missing or record.spared:
            return False
        if not (self.has_fresh(stream) and self.is_pressing(span)):
            return False
        if record.parked in (Parked.SPARE, Parked.FOR_ITS_FILLERS):
            return not self._is_alike(span, self.supply.nexts[stream])
        return record.parked in (Parked.NO, Parked.FOR_A_RESTORE) and self._is_kept_back(span)

    def rouse(self, span: Span) -> None:
        """Brings the dormant batches of its epoch into the quarantine, for this step."""
        self.quarantine += self.dormant.take_lap(span.start)

    def _return_from_aside(self, stream: int) -> None:
        texts, dues = self._aside[stream], [0.0] * len(self._aside[stream])
        if self.has_fresh(stream):
            phase, lap = self.supply.present(stream), self.order.lap(self.supply.nexts[stream])[0]
            ended = self.supply.ended(stream)
            dues = [aside.due_at(text, phase, lap, ended) for text in texts]
        too_many, self._aside[stream] = dues.count(math.inf) - aside.MOST, []
        for text, due in zip(texts, dues, strict=True):
            if due <= self.step or (too_many > 0 and due == math.inf):
                too_many -= due == math.inf
                span = spans.from_text(text)
                urgent = span.record.urgent or bool(span.record.put_off and not due)
                awaits = () if span.record.put_off else span.record.awaits
                self.quarantine.append(
                    span.noting(aside=False, awaits=awaits, put_off=0, urgent=urgent)
                )
            else:
                self._aside[stream].append(text)

    def epoch_of(self, span: Span) -> int:
        """A number that rises from one to the next."""
        return self.order.lap(span.start)[0]

    def stream_of(self, span: Span) -> int:
        return self.catalog.stream_of(span.start)

    def is_pressing(self, span: Span) -> bool:
        """Whether its epoch has no fresh batch left."""
        return span.start < self._fresh_from(self.stream_of(span))

    def lap_stop(self, span: Span) -> int:
        return self.order.lap(span.start)[1]

    def _fresh_from(self, stream: int) -> float:
        """Where the stream's present lap begins, if it has any fresh batch."""
        return self.order.lap(self.supply.nexts[stream])[0] if self.has_fresh(stream) else math.inf

    def has_fresh(self, stream: int = 0) -> bool:
        return self.supply.has_fresh(stream)

    def out(self) -> list[int]:
        """By stream, how many samples have been handed out, and have not come back."""
        pairs = zip(self.supply.nexts, self.supply.reserved, strict=True)
        found = [position % STREAM_SPACE - reserved for position, reserved in pairs]
        resting = self._by_stream(self.dormant.texts)
        for stream, texts in enumerate(zip(self._returned, self._aside, resting, strict=True)):
            found[stream] -= sum(map(spans.samples_in, itertools.chain(*texts)))
        for stream, own in enumerate(self.by_stream(self.quarantine)):
            found[stream] -= sum(span.size * span.count for span in own)
        return found

    def put(self, returned: Iterable[Span]) -> None:
        for span in returned:
            if span.record.aside:
                bisect.insort(self._aside[self.stream_of(span)], spans.to_text(span))
            elif span.noted:
                self.quarantine.append(span)
            else:
                self._returned[self.stream_of(span)].append(spans.to_text(span))
                self._sorted = False

    def put_recut(self, recut: Iterable[Span]) -> None:
        """Like `put`, but short batches that some parts have carried come one at a time.

        Each worker's last round leaves those, and they cannot be joined. Together they would make
        a round of another batch size. Any that its epoch has no room for come at that epoch's end.
        """
        supply = self.supply
        size, turns = supply.batch_size, [each - 1 for each in supply.nexts]
        for span in recut:
            if span.carried and span.size < size and not (span.noted or self.is_pressing(span)):
                stream = self.stream_of(span)
                last = supply.nexts[stream] + supply.left_in_lap(stream) - 1
                turns[stream] = min(turns[stream] + _FRESH_PER_SHORT * size, last)
                self._returned[stream].append(spans.to_text(span, turns[stream]))
                self._sorted = False
            else:
                self.put([span])

    def set_size(self, size: int) -> None:
        """How many workers there are for the batches that are dealt next."""
        self._alone = size <= 1

    def skip(self, samples: Sequence[int], why: str) -> None:
        if samples:
            self.skipped += len(samples)
            names = Counter(self.catalog.names[self.catalog.located(each)[0]] for each in samples)
            self._skipped_in = dict(names + Counter(self._skipped_in))
            log.warning("Skipped %d samples, %s: %s", len(samples), why, self.order.named(samples))

    def pass_over(self, count: int) -> None:
        """Skips each unused batch, and each that could hold one of the next `count` that are dealt.

        Those may all be of any one stream, and lie as far ahead as reserves reach.
        """
        supply, passed = self.supply, 0
        if self.lead:  # The count may be of used samples, which joiners' leases run ahead of.
            count += max(self.lead * supply.largest_batch(count), count // _JOINERS_PART)
        counts = [count + self.reserves.reach(stream, count) for stream in supply.streams]
        self.put(self.reserves.release())
        for span in self.take_all():
            keeps = not self.order.exists(span.start)
            if kept := span.count if keeps else max(span.carried, default=0):
                self.put([span.cut(0, kept)])
            if kept < span.count:
                passed += self.order.count(span.cut(kept, span.count))
        self.note_passed_over(passed + supply.pass_over(counts), "as the restore asked")

    def note_passed_over(self, count: int, why: str) -> None:
        if count:
            self._passed_over += count
            log.warning("Skipped %d samples, %s.", count, why)

    # Dealing.

    @contextlib.contextmanager
    def dealing(self, size: int, holdings: Holdings) -> Iterator[None]:
        """What is taken in this block goes to so many workers."""
        self.set_size(size)
        if size > 1:
            self._untried = Untried(self._state, self.supply, size, holdings, self._waiting)
        yield
        self._untried, self._halted = None, set()

    def _waiting(self) -> Iterator[Span]:
        return itertools.chain(self.quarantine, *(map(spans.from_text, t) for t in self._returned))

    def _hand_out(self, some: Iterable[Span], taken: list[Span]) -> list[Span]:
        """Adds those batches to `taken`, but for those that wait for an untried sample."""
        for span in some:
            count = self._untried.free(span, taken) if self._untried else span.count
            taken += [span.cut(0, count)] if count else []
            if count < span.count:
                self.put([span.cut(count, span.count)])
                self._halted.add(self.stream_of(span))
        return taken

    def take_ready(
        self,
        lent: Sequence[Span] = (),
        pace: int = 1,
        wary: bool = False,
        unread: Collection[int] = (),
    ) -> list[Span]:
        """Takes out the quarantine's batches that may be tried now. `put` back those left over.

        It comes before `take`. If `wary`, no batch that misses a worker is ready. Nor is one of
        the `unread` streams, which no worker can take.
        """
        self._note_dangerous(lent)
        # Halves that were tried at once could end every worker that is left.
        out = (*lent, *(span for span in self.quarantine if span.noted and span.noted.missing))
        half_is_out = any(quarantine.is_deadly_half(span.record) for span in out)
        candidates, self.quarantine, self._barred = self.quarantine, [], []
        ready, unscreened = [], []
        for stream, own in enumerate(self.by_stream(candidates)):
            if stream in unread or not own:
                self.quarantine += own
                continue
            fresh_from, all_exist = self._fresh_from(stream), self.order.exists(own[-1].start)
            is_last = not (self.has_fresh(stream) or self.has_fresh(0))
            for span in own:
                record, pressing = span.record, span.start < fresh_from
                waits = self.health.waits(record, self.step, self._alone, pressing, pace, is_last)
                is_beyond = not (all_exist or self.order.exists(span.start))
                if waits or is_beyond or (wary and record.missing):
                    self.quarantine.append(span)
                elif not record.without or self.order.samples(span):
                    unscreened.append(span)
        if not (self.banned or self._dangerous):
            return self._hand_out(sorted(unscreened, key=lambda span: not span.record.owed), [])
        # Those that are owed come first, since others may add samples to them.
        for span in sorted(unscreened, key=lambda span: not span.record.owed):
            is_half = quarantine.is_deadly_half(span.record)
            if is_half and half_is_out:
                self.quarantine.append(span)
            else:
                ready += (free := self._screened(span))
                half_is_out |= is_half and bool(free)
        return self._hand_out(self._apart_from_trials(ready, lent), [])

    def _apart_from_trials(self, ready: list[Span], lent: Sequence[Span]) -> list[Span]:
        """While a death could convict a sample, its stream's other suspects wait."""
        streams = {*map(self.stream_of, filter(quarantine.is_sole_suspect, (*ready, *lent)))}
        if not streams:
            return ready
        free: list[Span] = []
        for span in ready:
            is_other = span.record.lost and not quarantine.is_sole_suspect(span)
            (self.quarantine if is_other and self.stream_of(span) in streams else free).append(span)
        return free

    def donors(self, home: Span) -> Iterator[Span]:
        """Takes out, one by one, unsuspected batches that have a source in the same epoch as that.

        The caller must `put` back what it does not use.
        """
        self.rouse(home)
        while taken := (
            self._take_parked(home, Parked.REST, Parked.SPARE)
            or self._take_alike(home)
            or self._take_parked(home, Parked.STOCK)
        ):
            yield from taken

    def stock_up(self, suspect: Span, samples: int) -> None:
        """Keeps so many for its trial, since its epoch may have none left by then."""
        kept = self._parked_for(suspect, Parked.STOCK)
        samples -= sum(span.size for span in kept)
        while samples > 0 and (taken := self._take_alike(suspect)):
            self.put(span.noting(owed=True, parked=Parked.STOCK) for span in taken)
            samples -= sum(span.size for span in taken)

    def _release_stock(self, lent: Sequence[Span]) -> None:
        """Once its stream has no suspect, or the data has ended and no trial can begin."""
        if not any(span.record.parked == Parked.STOCK for span in self.quarantine):
            return
        goes_on = any(map(self.has_fresh, self.supply.awaited))
        needed = {
            self.stream_of(span)
            for span in (*self.quarantine, *lent)
            if quarantine.may_need_trial(record := span.record)
            and self.order.exists(span.start)
            and (goes_on or not (self._alone or (record.parked if record.trial else record.owed)))
        }
        for at, span in enumerate(self.quarantine):
            if span.record.parked == Parked.STOCK and self.stream_of(span) not in needed:
                is_whole = not span.record.only
                self.quarantine[at] = span.noting(parked=Parked.NO if is_whole else Parked.REST)

    def _is_alike(self, home: Span, position: int) -> bool:
        own, other = (self.order.drawn(at).items() for at in (home.start, position))
        return self.stream_of(home) == self.catalog.stream_of(position) and bool(own & other)

    def _parked_for(self, home: Span, *kinds: Parked) -> Iterator[Span]:
        found = (span for span in self.quarantine if span.record.parked in kinds)
        return (span for span in found if self._is_alike(home, span.start))

    def _take_parked(self, home: Span, *kinds: Parked) -> list[Span]:
        taken = list(itertools.islice(self._parked_for(home, *kinds), 1))
        for span in taken:
            self.quarantine.remove(span)
        return taken

    def _take_alike(self, home: Span) -> list[Span]:
        """A fresh or returned batch, if there is one that no part has carried."""
        stream = self.stream_of(home)

        def take_one(_: int) -> Span | None:
            self._release_outdated()
            if self.has_fresh(stream) and self._is_alike(home, self.supply.nexts[stream]):
                is_reserved = self.supply.reserved[stream]
                return (
                    self.reserves.take_any(stream) if is_reserved else self._take_fresh(stream, 1)
                )
            span = self._take_returned(stream, 1)
            if span and (span.carried or not self._is_alike(home, span.start)):
                self.put([span])
                return None
            return span

        self._note_dangerous(())
        return self._take(1, take_one)

    def take(self, count: int, stream: int = 0) -> list[Span]:
        """Takes out up to so many batches that have no record: returned ones, then fresh ones."""
        return self._take(
            count, lambda n: self._take_returned(stream, n) or self._take_fresh(stream, n)
        )

    def take_returned(self, count: int, stream: int) -> list[Span]:
        return self._take(count, functools.partial(self._take_returned, stream))

    def take_fresh(self, count: int, stream: int, name: str | None = None) -> list[Span]:
        """With a `name`, only from that worker's reserve. The `reserves` must serve the stream."""
        return self._take(count, functools.partial(self._take_fresh, stream, name=name))

    def _take(self, count: int, take_some: Callable[[int], Span | None]) -> list[Span]:
        taken: list[Span] = []
        passed_over = 0  # It ends the search if every sample of an endless run is out.
        while count and passed_over <= self._state["length"]:
            if not (span := take_some(count)):
                break
            before = len(taken)
            count -= (dealt := spans.total(self._hand_out(self._screened(span), taken)[before:]))
            passed_over = 0 if dealt else passed_over + span.count * span.size
        return taken

    def take_all(self) -> list[Span]:
        """Takes out every batch that is not fresh."""
        texts = itertools.chain(*self._returned, *self._aside)
        found, self.quarantine = [*map(spans.from_text, texts), *self.quarantine], []
        found += self.dormant.take_all()
        self._returned, self._aside = self._by_stream([]), self._by_stream([])
        return found

    def _take_returned(self, stream: int, count: int) -> Span | None:
        if not self._sorted:
            for texts in self._returned:
                texts.sort(reverse=True)
            self._sorted = True
        if not (returned := self._returned[stream]) or stream in self._halted:
            return None
        if spans.turn_of(returned[-1]) >= self.supply.nexts[stream] and self.has_fresh(stream):
            return None
        if not self.order.exists((span := spans.from_text(returned[-1])).start):
            return None
        returned.pop()
        if span.count <= count:
            return span
        returned.append(spans.to_text(span.cut(count, span.count)))
        return span.cut(0, count)

    def _take_fresh(self, stream: int, count: int, name: str | None = None) -> Span | None:
        barred = [s for s in self._barred if not s.record.owed and self.stream_of(s) == stream]
        crowded = (
            len(barred) >= _MAX_BARRED or len({*map(self.epoch_of, barred)}) >= _MAX_BARRED_EPOCHS
        )
        self._release_outdated()
        if crowded or stream in self._halted or not self.has_fresh(stream):
            return None
        if name is not None:
            return self.reserves.take(stream, name, count)
        return None if self.supply.reserved[stream] else self.supply.take(stream, count)

    def _release_outdated(self) -> None:
        """Reserves run out before a change, unless their lab is slow or away."""
        while any(self.supply.reserved) and self._checked != (plans := self.supply.plans):
            self._checked = plans
            self.put(self.reserves.release(only_outdated=True))

    def by_stream(self, some: Iterable[Span]) -> list[list[Span]]:
        """Each stream's, by their starts."""
        ordered = sorted(some, key=_START)
        starts = (stream * STREAM_SPACE for stream in self.supply.streams[1:])
        edges = [0, *(bisect.bisect_left(ordered, at, key=_START) for at in starts), len(ordered)]
        return [ordered[first:stop] for first, stop in itertools.pairwise(edges)]

    def _by_stream(self, texts: list[str]) -> list[list[str]]:
        keys = (spans.key_of(stream * STREAM_SPACE) for stream in self.supply.streams[1:])
        edges = [0, *(bisect.bisect(texts, key) for key in keys), len(texts)]
        return [texts[first:stop] for first, stop in itertools.pairwise(edges)]

    def _firsts(self, starts: NDArray[np.int64]) -> list[int | None]:
        """Each stream's least."""
        found: list[int | None] = []
        for stream in self.supply.streams:
            first = int(starts.min()) if len(starts) else None
            found.append(
                first if first is None or self.catalog.stream_of(first) == stream else None
            )
            starts = starts[starts >= (stream + 1) * STREAM_SPACE]
        return found

    # Samples that may end workers.

    def _note_dangerous(self, lent: Sequence[Span]) -> None:
        # A restore can lower `epochs`. A batch beyond the end is never tried, so it bars nothing.
        out = (span for span in (*self.quarantine, *lent) if quarantine.is_dangerous(span.record))
        self._dangerous = [span for span in out if self.order.exists(span.start)]
        self._dangerous_epochs = sorted({*map(self.epoch_of, self._dangerous)})
        self._dangerous_samples, self._stuck = {}, []
        if any(span.record.parked for span in self._dangerous):
            stuck = set[int]()
            for span in sorted((s for s in self._dangerous if s.record.owed), key=_START):
                own = self.order.suspects(span)
                if span.record.parked in _MAY_LAST or not stuck.isdisjoint(own):
                    self._stuck.append(span)
                    stuck.update(own)

    def _barring_samples(self, span: Span, lasting: bool = False) -> frozenset[int]:
        """Those of other epochs' dangerous batches. Among those, the earliest goes first.

        A `lasting` one has no verdict until another worker comes.
        """
        if not self._dangerous:
            return frozenset()
        own, is_rival = self.epoch_of(span), quarantine.is_dangerous(span.record)
        epochs = [e for e in self._dangerous_epochs if e < own or (e > own and not is_rival)]
        if (key := (lasting, self._alone, *epochs)) not in self._dangerous_samples:
            owed = (each for each in self._dangerous if each.record.owed)
            barring = (owed if self._alone else self._stuck) if lasting else self._dangerous
            self._dangerous_samples[key] = frozenset(
                index
                for each in barring
                if self.epoch_of(each) in epochs
                for index in self.order.suspects(each)
            )
        return self._dangerous_samples[key]

    def _is_kept_back(self, span: Span) -> bool:
        """Whether an owed batch waits for something that may never come."""
        if span.record.parked:
            return span.record.parked not in (Parked.DUE, Parked.REST)
        if self._alone and span.record.spared:
            return True
        return bool(self.order.find(span, self._barring_samples(span, lasting=not self._alone)))

    def _screened(self, span: Span) -> list[Span]:
        """The pieces that may be dealt, without their banned samples. The rest go to quarantine."""
        if not (self.banned or self._dangerous):
            return [span]
        banned = self.order.find(span, self.banned)
        barring = self.order.find(span, self._barring_samples(span))
        if not (banned or barring):
            return [span]
        free = []
        for at, whole in span.isolated({*banned, *barring}):
            left_out = banned.get(at, [])
            self.skipped += len(left_out)
            suspect = [index for index in barring.get(at, ()) if index not in left_out]
            # It could wait for good, so the rest of the batch is trained on.
            may_split = suspect and not whole.record.owed
            may_owe = may_split and self._barring_samples(span, lasting=True).issuperset(suspect)
            if may_owe and self._owe(whole, suspect):
                left_out, suspect = left_out + suspect, []
            piece = whole.noting(without=(*whole.record.without, *left_out))
            if suspect:
                self.quarantine.append(piece)
                self._barred.append(piece)
            elif not left_out:
                free.append(piece)
            elif len(rest := self.order.samples(piece)) == 1 and not piece.carried:
                self.quarantine.append(piece.as_spare(rest))  # BatchNorm refuses a batch of one.
            elif rest:
                free.append(piece)
        return free

    def _owe(self, batch: Span, samples: list[int]) -> bool:
        """Moves those samples of the batch to one that is owed for the same epoch.

        BatchNorm refuses a batch of one. So while its epoch may bring another, a single sample
        stays where it is, and this gives False.
        """

        def is_alike(span: Span) -> bool:
            return (self.epoch_of(span), span.carried) == (self.epoch_of(batch), batch.carried)

        self.rouse(batch)
        for at, span in enumerate(self.quarantine):
            only = (*span.record.only, *samples)
            is_plain = span.record.only and span.record == Record(only=span.record.only, owed=True)
            if is_plain and is_alike(span) and len(only) <= self.supply.batch_size:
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
