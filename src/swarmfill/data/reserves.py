"""Sets a stretch of fresh batches aside for each worker, so that it uses the blocks that it reads.

A reserve is only a preference. Its samples are not dealt yet, and lie in their stream's present
lap, whose end comes only once all have been taken. See journal/reserves.md.
"""

from __future__ import annotations

import functools
import heapq
from collections.abc import Collection

import msgspec

from swarmfill.data.catalog import Catalog
from swarmfill.data.phases import Phase
from swarmfill.data.shuffle import WINDOW
from swarmfill.data.spans import Span
from swarmfill.data.supply import Supply

_WINDOWS = 2
"""A reserve holds as much as so many windows of each source. Its worker reads one more in vain."""
_MOST_LEASES = 32
"""A restore's changes wait for the reserves, and a skip passes over them."""
_GROWTH = 4
"""A stream's room grows by one sample for so many that are dealt. A skip relies on that."""


class Shelf(msgspec.Struct, array_like=True):
    """One stream's reserves."""

    room: int = 0
    """How many samples they may hold together."""
    lap: int = 0
    size: int = 0
    """Of their batches."""
    spans: dict[str, tuple[int, int]] = {}
    """By worker, the start and the count of batches. A departed worker's waits for an heir."""


_decode = msgspec.json.Decoder(dict[int, Shelf]).decode
_written: dict[str, dict[int, Shelf]] = {}
"""The last text, so that the next step need not parse it. Whoever takes the shelves owns them."""


class Reserves:
    """One step's view of a sampler's, which are `text`."""

    def __init__(self, text: str, supply: Supply) -> None:
        self._text, self._supply = text, supply
        self._terms: dict[int, _Terms] = {}

    @functools.cached_property
    def _shelves(self) -> dict[int, Shelf]:
        return _written.pop(self._text, None) or _decode(self._text or "{}")

    def saved(self) -> str:
        if shelves := vars(self).pop("_shelves", None):
            self._text = msgspec.json.encode(shelves).decode()
            _written.clear()
            _written[self._text] = shelves
        return self._text

    def serve(self, stream: int, readers: Collection[str], leases: int) -> bool:
        """Whether it has any, or is to. All workers' leases hold `leases` batches together."""
        supply = self._supply
        if not (supply.has_fresh(stream) and readers):
            return False
        each = _WINDOWS * _windows(supply.present(stream), supply.catalog)
        most = int(_MOST_LEASES * leases * supply.batch_size * supply.share(stream))
        if each or supply.reserved[stream]:
            self._terms[stream] = _Terms(readers, min(each * len(readers), most))
        return stream in self._terms

    def take(self, stream: int, name: str, count: int) -> Span | None:
        """Up to so many batches. None once the stream is to be dealt from its front."""
        supply, terms = self._supply, self._terms[stream]
        shelf = self._shelves.setdefault(stream, Shelf())
        if not (found := shelf.spans.pop(name, None) or self._find(stream, shelf, count)):
            return None
        span = Span(found[0], shelf.size, supply.until_change(min(count, found[1])))
        if span.count < found[1]:
            shelf.spans[name] = span.stop, found[1] - span.count
        supply.deal_reserved(stream, samples := span.stop - span.start)
        step = samples // _GROWTH
        shelf.room = min(max(terms.room, shelf.room - step), shelf.room + step)
        return span

    def take_any(self, stream: int) -> Span:
        """The last batch of the largest. The stream must have some."""
        shelf = self._shelves[stream]
        name = max(shelf.spans, key=lambda each: shelf.spans[each][1])
        start, count = shelf.spans.pop(name)
        if count > 1:
            shelf.spans[name] = start, count - 1
        self._supply.deal_reserved(stream, shelf.size)
        return Span(start + (count - 1) * shelf.size, shelf.size)

    def release(self, only_outdated: bool = False) -> list[Span]:
        """Gives them up, which deals their batches. The caller must put those in the pool."""
        supply, found = self._supply, list[Span]()
        for stream in filter(supply.reserved.__getitem__, supply.streams):
            shelf = self._shelves[stream]
            if not (only_outdated and (shelf.lap, shelf.size) == self._present(stream)):
                found += (Span(start, shelf.size, count) for start, count in shelf.spans.values())
                supply.deal_reserved(stream, supply.reserved[stream])
                shelf.spans = {}
        return found

    def reach(self, stream: int, count: int) -> int:
        """How much more may come to be set aside while the stream deals `count` samples."""
        room, sources = self._shelves.get(stream, Shelf()).room, self._supply.catalog.sources
        own = (each for each in sources if each.stream == stream and not each.dropped)
        if not (room or any(each.editions[-1].block > 1 for each in own)):
            return 0
        return max(room + count // _GROWTH - self._supply.reserved[stream], 0)

    def _present(self, stream: int) -> tuple[int, int] | None:
        supply = self._supply
        if not supply.has_unreserved(stream):
            return None
        return supply.order.lap(supply.nexts[stream])[0], supply.batch_size

    def _find(self, stream: int, shelf: Shelf, count: int) -> tuple[int, int] | None:
        """A departed worker's reserve, or else a new one, or else half of the largest."""
        supply, terms = self._supply, self._terms[stream]
        if (gone := terms.next_gone(shelf)) is not None:
            return shelf.spans.pop(gone)
        size, reserved = supply.batch_size, supply.reserved[stream]
        if (free := supply.reservable(stream)) < count * size:
            return terms.split_largest(shelf)
        # Near a change or an end each gets its share of the rest, so all run out together.
        share = min(shelf.room, free + reserved) // len(terms.readers)
        count = max(count, min(share, free, count * size + shelf.room - reserved) // size)
        shelf.lap, shelf.size = supply.order.lap(supply.nexts[stream])[0], size
        return supply.reserve(stream, count * size), count


class _Terms:
    """What one deal knows of a stream. It looks through the reserves at most twice."""

    def __init__(self, readers: Collection[str], room: int) -> None:
        self.readers, self.room = readers, room
        """The room is what the readers could use."""
        self._gone: list[str] | None = None
        self._largest: list[tuple[int, str]] = []

    def next_gone(self, shelf: Shelf) -> str | None:
        if self._gone is None:
            self._gone = sorted(shelf.spans.keys() - self.readers)
        return next(filter(shelf.spans.__contains__, self._gone), None)

    def split_largest(self, shelf: Shelf) -> tuple[int, int] | None:
        """Gives its far half, whose blocks its worker has not read."""
        while shelf.spans:
            if not self._largest:
                self._largest = [(-count, name) for name, (_, count) in shelf.spans.items()]
                heapq.heapify(self._largest)
            if found := shelf.spans.pop(name := heapq.heappop(self._largest)[1], None):
                start, count = found
                if kept := count // 2:
                    shelf.spans[name] = start, kept
                    heapq.heappush(self._largest, (-kept, name))
                return start + kept * shelf.size, count - kept
        return None


@functools.lru_cache(64)
def _windows(phase: Phase, kept: Catalog) -> int:
    """How many samples a worker opens to read anywhere in that phase, in sources with blocks."""
    drawn = (slot for slot, count in zip(phase.slots, phase.counts, strict=True) if count)
    editions = (kept.sources[slot].editions[-1] for slot in drawn)
    return sum(min(WINDOW * each.block, each.length) for each in editions if each.block > 1)
