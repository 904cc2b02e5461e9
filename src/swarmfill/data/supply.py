"""The positions that were never handed out, and the phases that they are to have."""

from __future__ import annotations

import bisect
import functools
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import xxhash
from msgspec.structs import replace

from swarmfill.data import balance, catalog, phases, spans
from swarmfill.data.catalog import STREAM_SPACE
from swarmfill.data.order import SampleOrder
from swarmfill.data.phases import Phase
from swarmfill.data.sources import stage_at
from swarmfill.data.spans import Span

_MOST_FILLING = 1 / 200
"""A phase may grow by this share, to end on a whole batch."""


def dealt_in(state: Mapping[str, Any]) -> int:
    """How many samples have been handed out or skipped. Weights and the batch size go by this."""
    in_labs = sum(each % STREAM_SPACE for each in state["lab_next"])
    undealt = sum(state["reserved"]) + catalog.from_text(state["catalog"]).moved
    return int(state["next"] + in_labs - undealt)


class Supply:
    """Works on its own copy of a sampler's `state`. Its `order` knows the phases that it plans."""

    def __init__(self, state: Mapping[str, Any], dropped: int = 0) -> None:
        self._state = state = dict(state)
        self.order = SampleOrder(state, dropped)
        self.catalog = self.order.catalog
        self.nexts: list[int] = [state["next"], *state["lab_next"]]
        """By stream."""
        self.streams = range(len(self.nexts))
        self.reserved: list[int] = [*state["reserved"], *[0] * len(self.nexts)][: len(self.nexts)]
        """How many positions before each of those are in `reserves`, and not dealt yet."""
        self.dealt = dealt_in(state)
        self.has_new_phases, self._plans = False, 0
        self._ends: list[int | None] = []
        """Where the present phases end. It is empty until they have been looked at."""

    @property
    def batch_size(self) -> int:
        ramp = self._state["ramp"]
        return int(ramp[stage_at(ramp, self.dealt)][1] if ramp else self._state["batch_size"])

    @property
    def plans(self) -> int:
        """A count that rises whenever a lap, the weights or the batch size may have changed."""
        self.has_unreserved(0)
        return self._plans

    @property
    def awaited(self) -> list[int]:
        """The streams that the run does not end without."""
        given_up = balance.given_up(self._state["balance"])
        return [stream for stream in self.streams if stream not in given_up]

    def saved(self) -> dict[str, Any]:
        fronts = {"next": self.nexts[0], "lab_next": self.nexts[1:], "reserved": [*self.reserved]}
        return fronts | {"phases": self._state["phases"]}

    def has_fresh(self, stream: int) -> bool:
        others = 0 if self.reserved[stream] else sum(self.reserved)
        most = self._state["samples"]
        return self.has_unreserved(stream) and (not most or self.dealt + others < most)

    def has_unreserved(self, stream: int) -> bool:
        """Whether its sources have samples past its front, even if the run is to end before."""
        if not self._ends:
            self._plan()
        return (end := self._ends[stream]) is None or self.nexts[stream] < end

    def weight(self, stream: int) -> float:
        """That of its sources together, or 0 if it has nothing fresh."""
        return self.present(stream).weight if self.has_fresh(stream) else 0.0

    def share(self, stream: int) -> float:
        return (own := self.weight(stream)) and own / math.fsum(map(self.weight, self.streams))

    def left_in_lap(self, stream: int) -> int:
        if not self.has_fresh(stream):
            return 0
        position, most = self.nexts[stream], self._state["samples"]
        stop = self.order.lap(position)[1]
        left = min(stop, self._ends[stream] or stop) - position
        return min(left, most - self.dealt - sum(self.reserved)) if most else left

    def take(self, stream: int, count: int) -> Span:
        """Up to so many batches. The stream must have some."""
        size, left, count = self.batch_size, self.left_in_lap(stream), self.until_change(count)
        start = self.nexts[stream]
        span = Span(start, size, min(count, left // size)) if left >= size else Span(start, left)
        self.move(stream, span.stop)
        return span

    def largest_batch(self, within: int) -> int:
        """The largest size while so many more samples are dealt."""
        ramp = self._state["ramp"]
        coming = (size for at, size in ramp if self.dealt < at <= self.dealt + within)
        return max((self.batch_size, *coming))

    def pass_over(self, counts: Sequence[int]) -> int:
        """Moves each stream on by its count, and says how far they have gone together.

        Each meets the changes of weights as if no other gave anything. So no source could have
        come further in that many of the run's samples, whichever labs were fast or away.
        """
        began, passed, over = self.dealt, 0, [0] * len(counts)
        clock, end = began, min(began + max(counts), self._state["samples"] or math.inf)
        while clock < end:
            self.dealt, self._ends = clock, []
            until = int(min(end, self._next_change() or end))
            stops = [min(until, began + count) for count in counts]
            fronts = [clock + each for each in over]
            # The next weights come early once all are used up, and may open a stream again.
            while behind := [s for s in self.streams if fronts[s] < stops[s] and self.has_fresh(s)]:
                self.dealt = fronts[stream := behind[0]]
                span = self.take(stream, -((self.dealt - stops[stream]) // self.batch_size))
                fronts[stream], self.dealt = self.dealt, clock
                passed += span.stop - span.start
            clock, over = until, [max(front - until, 0) for front in fronts]
        self.dealt, self._ends = began + passed, []
        return passed

    def until_change(self, count: int) -> int:
        """So many batches, or as many as reach the next change of the weights or of their size."""
        change = self._next_change()
        return count if change is None else min(count, -((self.dealt - change) // self.batch_size))

    def move(self, stream: int, position: int) -> None:
        self.dealt += position - self.nexts[stream]
        self.nexts[stream], self._ends = position, []

    def reservable(self, stream: int) -> int:
        """How many more samples would be dealt before anything changes, less a last batch."""
        left = self.left_in_lap(stream) - self.batch_size
        for end in filter(None, [self._next_change(), self._state["samples"]]):
            left = min(left, int((end - self.dealt) * self.share(stream)) - self.reserved[stream])
        return left

    def reserve(self, stream: int, samples: int) -> int:
        """Gives their start. They must be `reservable`, so no phase ends."""
        self.nexts[stream] += samples
        self.reserved[stream] += samples
        return self.nexts[stream] - samples

    def deal_reserved(self, stream: int, samples: int) -> None:
        change = self._next_change()
        self.reserved[stream] -= samples
        self.dealt += samples
        if change is not None and self.dealt >= change:
            self._ends = []

    def _next_change(self) -> int | None:
        ramp, changes = self._state["ramp"], self.catalog.changes
        coming = [at for at, _ in ramp[stage_at(ramp, self.dealt) + 1 :][:1]] if ramp else []
        return min(coming + changes[bisect.bisect(changes, self.dealt) :][:1], default=None)

    def present(self, stream: int) -> Phase:
        texts = self._state["phases"]
        return phases.from_text(texts[phases.place_of(texts, self.nexts[stream])])

    def reached(self) -> dict[int, int]:
        """By slot, how many of each source's positions were handed out.

        Where there are reserves, that is right only to a few for each of them.
        """
        each = (self.present(at).reached(self.nexts[at] - self.reserved[at]) for at in self.streams)
        return {slot: position for own in each for slot, position in own.items()}

    def ended(self, stream: int) -> frozenset[int]:
        """The slots of its sources that were dropped, are used up, or have no weight to come."""
        count, phase, found = self.count_in_force, self.present(stream), set[int]()
        for slot, first, share in zip(phase.slots, phase.firsts, phase.counts, strict=True):
            if not share:
                source = self.catalog.sources[slot]
                coming = (weight for _, weight in source.weights[stage_at(source.weights, count) :])
                end = source.end(self._state["epochs"])
                if source.dropped or not any(coming) or (end is not None and first >= end):
                    found.add(slot)
        return frozenset(found)

    @property
    def count_in_force(self) -> int:
        """The count of samples whose weights apply. See `_plan`."""
        self.has_fresh(0)
        return self.catalog.changes[self.present(0).stage]

    def begin(self, stream: int, phase: Phase) -> None:
        """Ends the stream's present phase where this one starts."""
        texts, old = list(self._state["phases"]), self.present(stream)
        at = phases.place_of(texts, old.start)
        closed = [replace(old, stop=phase.start)] if old.start < phase.start else []
        texts[at : at + 1] = [each.to_text() for each in (*closed, phase)]
        self._state["phases"], self.has_new_phases, self._ends = texts, True, []

    def repeat(self, slot: int, first: int, count: int) -> int:
        """Gives so many of a source's earlier positions a place in its stream, which it returns."""
        stream = self.catalog.sources[slot].stream
        start, present = self.nexts[stream], self.present(stream)
        reached, slots, stop = present.reached(start), present.slots, start + count
        firsts, counts = (reached | {slot: first}).values(), (int(each == slot) for each in slots)
        self.begin(stream, Phase(start, stop, slots, tuple(firsts), tuple(counts)))
        self.move(stream, stop)
        self.begin(stream, Phase(stop, stop, slots, tuple(reached.values()), (0,) * len(slots)))
        return start

    def keep_only(self, positions: Iterable[int]) -> None:
        """Forgets each ended phase that has none of these positions."""
        texts = self._state["phases"]
        starts = list(map(spans.turn_of, texts))
        used = {bisect.bisect(starts, each) - 1 for each in (*positions, *self.nexts)}
        self._state["phases"] = [texts[at] for at in sorted(used)]

    def _plan(self) -> None:
        """If no source with a weight has samples left, the next change of weights comes early.

        That does not wait for a stream that has been given up.
        """
        changes, awaited = self.catalog.changes, self.awaited
        planned = max(self.present(stream).stage for stream in self.streams)
        due = max(bisect.bisect(changes, self.dealt) - 1, planned)
        for stage in range(due, len(changes)):
            ends = [self._end_under(stream, stage) for stream in self.streams]
            if any((end := ends[at]) is None or self.nexts[at] < end for at in awaited):
                break
        self._ends, self._plans = ends, self._plans + 1

    def _end_under(self, stream: int, stage: int) -> int | None:
        """Gives the stream a phase for those weights, unless it has one with samples left."""
        old, position = self.present(stream), self.nexts[stream]
        end = self.order.end(old)
        if old.stage == stage and (end is None or position < end or not old.weight):
            return end
        new = self._planned(old, position, stage)
        goes_on = (new.stop, new.counts) == (None, old.counts)
        is_used_up = not new.weight and end is not None and position >= end
        if old.stop is None and (goes_on or is_used_up):  # `apply` may yet raise its epochs.
            new = replace(old, stage=stage, weight=new.weight or old.weight)
        if new.to_text() != old.to_text():
            self.begin(stream, new)
        return self.order.end(new)

    def _planned(self, old: Phase, position: int, stage: int) -> Phase:
        reached, weights, rooms = old.reached(position), [], []
        for slot, first in reached.items():
            source = self.catalog.sources[slot]
            stop, end = source.epoch_at(first).stop, source.end(self._state["epochs"])
            rooms.append(room := max(min(stop, stop if end is None else end) - first, 0))
            weights.append(source.weight_at(self.catalog.changes[stage]) if room else 0.0)
        phase = functools.partial(Phase, weight=math.fsum(weights), stage=stage)
        firsts = tuple(reached.values())
        if (drawn := sum(map(bool, weights))) <= 1:
            counts = tuple(int(each > 0) for each in weights)
            return phase(position, None if drawn else position, old.slots, firsts, counts)
        counts = _counts(weights, rooms, self.batch_size, position)
        return phase(position, position + sum(counts), old.slots, firsts, counts)


def _counts(weights: list[float], rooms: list[int], size: int, start: int) -> tuple[int, ...]:
    """How many samples each source gives, until the first of them has no room left in its epoch.

    The rounding varies with `start`, or a source with under half a sample would never give any.
    """
    scale = min(room / weight for room, weight in zip(rooms, weights, strict=True) if weight)
    counts = []
    for at, (room, weight) in enumerate(zip(rooms, weights, strict=True)):
        dither = xxhash.xxh32_intdigest(f"{start} {at}".encode()) / (1 << 32)
        exact = scale * weight
        counts.append(room if weight and exact > room - 0.25 else math.floor(exact + dither))
    spare = {at: rooms[at] - counts[at] for at, weight in enumerate(weights) if weight}
    if (lack := -sum(counts) % size) <= min(_MOST_FILLING * sum(counts), sum(spare.values())):
        for at in sorted(spare, key=weights.__getitem__, reverse=True):
            counts[at] += (more := min(lack, spare[at]))
            lack -= more
    return tuple(counts)
