"""Batches that are set aside for a worker whose steps are not the group's."""

from __future__ import annotations

import bisect
import operator
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from swarmfill.data.quarantine import survived
from swarmfill.data.spans import MAX_CARRIED, Span, trimmed

_SERIAL = operator.attrgetter("serial")


@dataclass(frozen=True)
class Origin:
    """The sampler's state that a lease was read from. Its trainer's weights go with that one."""

    state: Mapping[str, Any] | None = field(default=None, compare=False)


class Lease(NamedTuple):
    """As its trainer sees it."""

    number: int = -1
    """The step at which it began. A worker that has lost one gets a later one."""
    first: int = 0
    """How many of its batches have been reported."""
    spans: tuple[Span, ...] = ()
    """The rest, in order."""
    source: Origin = Origin()
    used: int = 0
    """Under streaming, how many samples the group had reported at that moment."""

    @property
    def batches(self) -> list[Span]:
        return [batch for span in self.spans for batch in span.batches()]

    def batch(self, serial: int) -> Span | None:
        for span in self.spans:
            if 0 <= (at := serial - span.serial) < span.count:
                return span.cut(at, at + 1)
        return None


class Account(msgspec.Struct, array_like=True, gc=False):
    """A lease as the group keeps it.

    Under streaming a batch is used only once every part of the model has carried it. If the lease
    ends before that, the batch is dealt again, and then counts only in the parts that lack it.
    """

    number: int
    first: int = 0
    """How many batches have been reported."""
    end: int = 0
    """How many have been lent."""
    spans: list[Span] = []
    """In order, those that some part has yet to carry, and then those that are not reported."""
    carried: list[int] = []
    """For each part, how many of the lease's batches it has got or does not need."""

    def overlapping(self, first: int, stop: int) -> slice:
        """Where the spans are that hold any batch with those serials."""
        spans = self.spans
        begin = bisect.bisect(spans, first, key=_SERIAL)
        if begin and first < min(spans[begin - 1].serial + spans[begin - 1].count, stop):
            begin -= 1
        return slice(begin, bisect.bisect_left(spans, stop, begin, key=_SERIAL))

    def between(self, first: int, stop: int) -> list[Span]:
        """The batches with those serials."""
        found = self.spans[self.overlapping(first, stop)]
        if found:
            found[-1] = found[-1].cut(0, stop - found[-1].serial)
            found[0] = found[0].cut(max(first - found[0].serial, 0), found[0].count)
        return found

    def rewrite(self, first: int, stop: int, spans: Iterable[Span]) -> None:
        """Puts these in the place of the batches with those serials, none of which has gone."""
        old = self.spans[places := self.overlapping(first, stop)]
        before = self.between(old[0].serial, first)
        self.spans[places] = [*before, *spans, *self.between(stop, old[-1].serial + old[-1].count)]

    def ahead(self) -> list[Span]:
        return self.between(self.first, self.end)

    def reported(self) -> list[Span]:
        """Its worker has survived these. A mark that is not watched is cleared only here."""
        return [survived(s) if s.noted else s for s in self.between(0, self.first)]

    def unsent(self) -> int:
        """How far the reports are ahead of the part that is furthest behind."""
        return max(self.first - self.spans[0].serial, 0) if self.spans else 0

    def add(self, spans: Iterable[Span]) -> None:
        for span in spans:
            self.spans.append(replace(span, serial=self.end))
            self.end += span.count

    def carry(self, part: int, offered: int) -> None:
        """The part has synced, with an offer that held so many of the lease's batches, or none."""
        serial = max(self.carried[part], offered)
        if not offered:  # It offers nothing where all that it has trained on is there already.
            lacking = (
                span.serial + has
                for span in self.between(serial, self.first)
                if (has := span.carried[part] if part < len(span.carried) else 0) < span.count
            )
            serial = next(lacking, max(serial, self.first))
        self.carried[part] = serial

    def forget_used(self) -> None:
        used, spans = min(self.carried, default=self.first), self.spans
        while spans and (count := used - spans[0].serial) > 0:
            if count < spans[0].count:
                spans[0] = spans[0].cut(count, spans[0].count)
            else:
                del spans[0]

    def uncarried(self) -> list[Span]:
        """The reported batches that must be dealt again if the lease ends, and who has them."""
        spans = list(_short(self.reported())) if self.carried else []
        if not spans:
            return []
        serials, counts = np.array([(span.serial, span.count) for span in spans]).T[:, :, None]
        table = np.minimum(np.maximum(np.array(self.carried) - serials, 0), counts).astype(np.uint8)
        for row, span in zip(table, spans, strict=True) if any(s.carried for s in spans) else ():
            earlier = row[: len(span.carried)]
            np.maximum(earlier, np.frombuffer(span.carried[: len(row)], np.uint8), out=earlier)
        rows, parts, found = table.tobytes(), len(self.carried), []
        for at, (span, used) in enumerate(zip(spans, table.min(axis=1).tolist(), strict=True)):
            if used < span.count:
                carried = rows[at * parts : (at + 1) * parts] + span.carried[parts:]
                marked = replace(span, carried=trimmed(carried))
                found.append(marked.cut(used, span.count) if used else marked)
        return found


def _short(spans: Iterable[Span]) -> Iterator[Span]:
    for span in spans:
        if span.count <= MAX_CARRIED:
            yield span
        else:
            yield from (span.cut(at, at + MAX_CARRIED) for at in range(0, span.count, MAX_CARRIED))
