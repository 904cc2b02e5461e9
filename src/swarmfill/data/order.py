"""Which samples lie at a stream's positions.

A lap is a stretch of a stream in which no sample comes twice, and no batch crosses its end. With
one source it is an epoch.
"""

from __future__ import annotations

import bisect
import functools
from collections.abc import Iterable, Mapping
from typing import Any

import xxhash

from swarmfill.data import catalog, phases
from swarmfill.data.catalog import Catalog
from swarmfill.data.phases import Phase
from swarmfill.data.sources import PLAIN, SOURCE_SPACE
from swarmfill.data.spans import Span


class SampleOrder:
    """`state` is a sampler's. The last `dropped` positions of each epoch hold no sample."""

    def __init__(self, state: Mapping[str, Any], dropped: int = 0) -> None:
        self._state, self.dropped = state, dropped

    @property
    def catalog(self) -> Catalog:
        return catalog.from_text(self._state["catalog"])

    @property
    def names(self) -> tuple[str, ...]:
        """By the slots of the samples that are `shown`."""
        return self.catalog.names if self._state["sources"] else (PLAIN,)

    def phase(self, position: int) -> Phase | None:
        """None once all its batches are used, which a trainer that lost its lease may not know."""
        texts = self._state["phases"]
        if (at := phases.place_of(texts, position)) < 0:
            return None
        phase = phases.from_text(texts[at])
        return phase if phase.stop is None or position < phase.stop else None

    def lap(self, position: int) -> tuple[int, int]:
        """The start and the stop of the lap that has this position."""
        phase = self.phase(position)
        assert phase
        if phase.lone is None:
            assert phase.stop is not None
            return phase.start, phase.stop
        shift = phase.start - phase.firsts[phase.lone]
        epoch = self.catalog.sources[phase.slots[phase.lone]].epoch_at(position - shift)
        stop = epoch.stop + shift
        return max(epoch.start + shift, phase.start), min(stop, phase.stop or stop)

    def end(self, phase: Phase) -> int | None:
        """Its stop, or where its only source is used up. That may lie behind what was dealt."""
        if phase.stop is not None or phase.lone is None:
            return phase.stop
        end = self.catalog.sources[phase.slots[phase.lone]].end(self._state["epochs"])
        return None if end is None else end + phase.start - phase.firsts[phase.lone]

    def exists(self, position: int) -> bool:
        """A restore can lower `epochs`. A batch beyond the end is kept, and is never dealt."""
        phase = self.phase(position)
        return phase is not None and ((end := self.end(phase)) is None or position < end)

    def samples(self, span: Span) -> list[int]:
        """Those of all its batches, but for the ones that its record leaves out."""
        if not (phase := self.phase(span.start)):
            return []
        kept, record = self.catalog, span.record
        found = [each for each in record.only if kept.located(each)[0] not in phase.void]
        for slot, first, stop in () if record.only else phase.split(span.start, span.stop):
            if slot not in phase.void:
                epoch = kept.sources[slot].epoch_at(first)
                stop = max(min(stop, epoch.stop - self.dropped), first)
                own = epoch.edition.indices(epoch.number, first - epoch.start, stop - epoch.start)
                found += map((slot * SOURCE_SPACE).__add__, own) if slot else own
        left_out = set(record.without)
        return [index for index in found if index not in left_out] if left_out else found

    def suspects(self, span: Span) -> list[int]:
        """Its samples, but for those that only fill a trial."""
        samples, record = self.samples(span), span.record
        if not record.fillers or span.carried:
            return samples
        fillers = set(record.only[-record.fillers :])
        return [each for each in samples if each not in fillers] or samples

    def drawn(self, position: int) -> dict[int, int]:
        """By slot, the epoch of each source that the lap there draws on."""
        if not (phase := self.phase(position)):
            return {}
        reached, sources = phase.reached(self.lap(position)[0]), self.catalog.sources
        slots = (slot for slot, count in zip(phase.slots, phase.counts, strict=True) if count)
        return {
            at: sources[at].epoch_at(reached[at]).number for at in slots if at not in phase.void
        }

    def epoch_stop(self, span: Span, slot: int) -> int:
        """The position in that source at which it ends the epoch that it is in during the span."""
        phase, source = self.phase(span.start), self.catalog.sources[slot]
        assert phase
        stop = source.epoch_at(phase.reached(self.lap(span.start)[0])[slot]).stop
        return min(stop, source.end(self._state["epochs"]) or stop)

    def count(self, span: Span) -> int:
        """How many samples it has. It shuffles only a span with a record."""
        if span.noted or not (phase := self.phase(span.start)):
            return len(self.samples(span))
        drawn = phase.split(span.start, span.stop)
        return sum(stop - first for slot, first, stop in drawn if slot not in phase.void)

    def epochs(self, span: Span) -> dict[str, int]:
        """By name, the epoch that each source is in during the span's lap."""
        if not (phase := self.phase(span.start)):
            return {}
        sources = self.catalog.sources
        if phase.lone is None:
            return _epochs_in(phase, self.catalog)
        slot, first, _ = next(phase.split(span.start, span.start + 1))
        return {sources[slot].name: sources[slot].epoch_at(first).number}

    def seed(self, span: Span) -> int:
        """Its first batch's."""
        return xxhash.xxh32_intdigest(f"{self._state['seed']} {span.start}".encode())

    def find(self, span: Span, samples: frozenset[int]) -> dict[int, list[int]]:
        """Which of `samples` its batches hold, by each batch's number. It shuffles no batch."""
        if not (samples and (phase := self.phase(span.start))):
            return {}
        if span.record.only:
            held = [index for index in self.samples(span) if index in samples]
            return {0: held} if held else {}
        lap = self.lap(span.start)
        places, indices = _places_of(samples, self.catalog, phase, lap[0], self.dropped)
        found, first = dict[int, list[int]](), bisect.bisect_left(places, span.start)
        for at in range(first, bisect.bisect_left(places, span.stop)):
            if indices[at] not in span.record.without:
                found.setdefault((places[at] - span.start) // span.size, []).append(indices[at])
        return found

    def shown(self, samples: Iterable[int]) -> list[int]:
        """As a program knows them. A plain sampler's source has any slot after a mixture."""
        if self._state["sources"] or len(self.catalog.sources) == 1:
            return list(samples)
        return [sample % SOURCE_SPACE for sample in samples]

    def source_of(self, shown: int) -> tuple[str, range]:
        """The name of that sample's source, and all its samples."""
        if not self._state["sources"]:
            return PLAIN, range(self._state["length"])
        slot, index = self.catalog.located(shown)
        source = self.catalog.sources[slot]
        return source.name, range(shown - index, shown - index + source.length)

    def named(self, samples: Iterable[int]) -> str:
        """For the log."""
        if not self._state["sources"]:
            return str(self.shown(samples))
        kept = self.catalog
        pairs = map(kept.located, samples)
        return ", ".join(f"{kept.sources[slot].name}[{index}]" for slot, index in pairs)


@functools.lru_cache(64)
def _epochs_in(phase: Phase, kept: Catalog) -> dict[str, int]:
    pairs = zip(map(kept.sources.__getitem__, phase.slots), phase.firsts, strict=True)
    return {source.name: source.epoch_at(first).number for source, first in pairs}


@functools.lru_cache(256)
def _places_of(
    samples: frozenset[int], kept: Catalog, phase: Phase, lap: int, dropped: int
) -> tuple[list[int], list[int]]:
    """The positions of those samples in the lap that begins there, and the sample at each."""
    reached, found = phase.reached(lap), []
    drawn = {slot: at for at, slot in enumerate(phase.slots) if phase.counts[at]}
    for sample in samples:
        slot, index = kept.located(sample)
        if slot not in drawn or slot in phase.void:
            continue
        epoch = kept.sources[slot].epoch_at(reached[slot])
        if index < epoch.edition.length:
            own = epoch.start + epoch.edition.place(epoch.number, index)
            if reached[slot] <= own < epoch.stop - dropped:
                place = phase.weave.place(drawn[slot], own - phase.firsts[drawn[slot]])
                found.append((phase.start + place, sample))
    found.sort()
    return [place for place, _ in found], [sample for _, sample in found]
