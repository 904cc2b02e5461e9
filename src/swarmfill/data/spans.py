"""The sampler's unit of bookkeeping: a span of batches, and the record of what befell them.

A batch is a range of positions in a stream, and `order` says which samples those are. Batches stay
together in one span until their fates differ, so that no step has to visit each of them.
"""

from __future__ import annotations

import enum
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

MAX_CARRIED = 255
"""The most batches in a span that some parts have carried, since a byte counts them."""


class Parked(enum.IntEnum):
    """What an owed batch waits for. The numbers are stored. `trials` has the rules."""

    NO = 0
    DUE = 1
    """The next step, since the run was restored."""
    FOR_A_JOINER = 2
    """It has cost workers, so a new one must have come and trained."""
    FOR_A_SUCCESS = 3
    """It has failed on workers on which everything does."""
    FOR_A_RESTORE = 4
    """Its epoch had no sample left to fill a trial with."""
    REST = 5
    """Its samples are sound, and may be too few for a batch. The next step looks for more."""
    SPARE = 6
    """The same, once no more were found."""
    STOCK = 7
    """It is sound, and is kept to fill the trial that a suspect may come to need."""
    FOR_ITS_FILLERS = 8
    """It is a sole suspect, and its last fillers have yet to be trained on without it."""


class Record(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """What is known of each batch of a span. `quarantine` has the rules that read it."""

    without: tuple[int, ...] = ()
    """Its samples that have been given up, or moved to another batch."""
    only: tuple[int, ...] = ()
    """The samples of a batch that was put together from others. Its start gives only its epoch."""
    half: bool = False
    """It was cut from a larger batch."""
    owed: bool = False
    """It is parked or kept from the last worker, or was, so its epoch does not wait for it."""
    parked: Parked = Parked.NO

    trial: bool = False
    """It is a piece of a batch that had failed enough, and is to show which samples are bad."""
    fillers: int = 0
    """How many samples at the end of `only` are no suspects."""
    rounds: int = 0
    """How often it has failed enough with a sole suspect."""
    proofs: int = 0
    """How many of those times were on a sound worker, and apart from other suspects."""
    control: tuple[int, ...] = ()
    """The fillers that it last failed among and that are not cleared, if it waits without them."""
    retried: bool = False
    """After its deaths, it has had its try at its epoch's end."""

    faults: tuple[str, ...] = ()
    """The workers on which it last failed for no other reason."""
    doubts: int = 0
    """Its other failures that count."""
    overflows: int = 0
    """All its failures that may have lowered a loss scale, since it was last judged."""
    excused: int = 0
    """Its failures on broken workers since the last one that counted."""
    workers: tuple[str, ...] = ()
    """The first two workers on which it failed in any way."""
    successes: int = 0
    """The group's count of steps with a success, at its first fault."""
    shown: bool = False
    """It, or the batch that it was cut from, has had faults on two workers with successes in
    between. No one spell of failures explains that."""
    due: int = 0
    """It is not handed out before this step."""
    aside: bool = False
    """It could not be read, and its next try waits for its epoch's end, in case of an outage."""
    awaits: tuple[tuple[int, int], ...] = ()
    """The slots of the sources that failed, and the positions at which those epochs end. It
    keeps them for its last try."""
    put_off: int = 0
    """The step at which it returns, if it is aside with no blame since an outage was likely."""
    failing_since: int = 0
    """When it was first put off in its last outage, in seconds of that worker's wall clock."""
    unread: tuple[int, ...] = ()
    """Some samples that failed then, as the program knows them. They show when that outage ends."""
    urgent: bool = False
    """It was put off until its epoch's end, so now its worker must wait for the storage."""

    missing: tuple[str, ...] = ()
    """The workers that have been absent since they got it, and may yet turn out to be late."""
    lost: int = 0
    """How many workers died while they had it."""
    strikes: int = 0
    """What those deaths count for."""
    counted: int = 0
    """How many of them are also in the group's count of deaths."""
    unlucky: int = 0
    """How many of them count for nothing, since they were early deaths in a spell of such."""
    spared: bool = False
    """There is so much against it that the last worker does not get it."""
    raised: bool = False
    """One of those workers said that it had raised an exception on this batch."""
    apart: bool = False
    """The last of those workers had trained on other batches, and held no other suspect."""
    since: int = 0
    """The step at which `missing` or `lost` last grew."""
    overruns: int = 0
    """How often it was taken from a trainer that was stuck on it, since it last lost a worker."""

    held: tuple[str, float] | None = None
    """The last worker whose offer from it was too large, and that offer's size. It is no failure,
    and never counts towards giving the batch up."""


_EMPTY = Record()


class Span(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Batches of one size that lie end to end in one lap."""

    start: int
    size: int
    count: int = 1
    serial: int = 0
    """The first batch's place in the lease or share that holds it."""
    carried: bytes = b""
    """For each part of the model, how many of the leading batches it got under earlier leases.

    The parts of earlier cuts of the model follow: see `parts`.
    """
    noted: Record | None = None
    """None in place of an empty record, which is the usual case."""

    @property
    def record(self) -> Record:
        return self.noted or _EMPTY

    @property
    def stop(self) -> int:
        return self.start + self.size * self.count

    def cut(self, first: int, stop: int) -> Span:
        """Its batches from number `first` up to `stop`, or to its end."""
        if not first and stop >= self.count:
            return self
        count, carried = min(stop, self.count) - first, self.carried
        if carried:
            carried = trimmed(carried.translate(_shifted(first, count)))
        start = self.start + first * self.size
        return Span(start, self.size, count, self.serial + first, carried, self.noted)

    def batches(self) -> Iterator[Span]:
        return (self.cut(at, at + 1) for at in range(self.count))

    def unlike_batches(self) -> Iterator[Span]:
        """For a caller that cuts them anew. Those of a plain span come as one."""
        if self.carried or self.noted:
            return self.batches()
        return iter([Span(self.start, self.size * self.count, 1, self.serial)])

    def isolated(self, numbers: Iterable[int]) -> Iterator[tuple[int, Span]]:
        """Pieces in which each of those batches is alone, with the number of each piece's first."""
        edges = sorted({0, self.count}.union(*((at, at + 1) for at in numbers)))
        return ((a, self.cut(a, b)) for a, b in itertools.pairwise(edges))

    def noting(self, **changes: Any) -> Span:
        return self.with_record(replace(self.record, **changes))

    def with_record(self, record: Record) -> Span:
        return replace(self, noted=None if record == _EMPTY else record)

    @property
    def is_spare(self) -> bool:
        return self.record.parked in (Parked.REST, Parked.SPARE)

    def as_spare(self, samples: Sequence[int], until: Parked = Parked.REST) -> Span:
        """Those samples in its place, as too few for a batch."""
        record = Record(only=tuple(samples), owed=True, parked=until)
        return Span(self.start, len(samples), noted=record)

    @property
    def mask(self) -> int:
        """The parts in which its first batch must not count again, one bit for each."""
        return sum(1 << part for part, count in enumerate(self.carried) if count)


def trimmed(carried: bytes) -> bytes:
    """Parts past the end have carried nothing."""
    return carried.rstrip(b"\0")


def total(spans: Iterable[Span]) -> int:
    return sum(span.count for span in spans)


def joined(spans: Iterable[Span], ends: Callable[[Span], int]) -> list[Span]:
    """Plain neighbors become one, unless the first `ends` there. The rest stay in their order."""
    found: list[Span] = []
    by_stop: dict[tuple[int, int], int] = {}
    for span in spans:
        is_plain = not (span.carried or span.noted)
        at = by_stop.pop((span.start, span.size), None) if is_plain else None
        if at is not None and ends(found[at]) > span.start:
            found[at] = replace(found[at], count=found[at].count + span.count)
        else:
            at = len(found)
            found.append(span)
        if is_plain:
            by_stop[span.stop, span.size] = at
    return found


def divided(spans: Iterable[Span], counts: Iterable[int]) -> Iterator[list[Span]]:
    """For each count in turn, so many of the next batches, for as long as there are any."""
    source = iter(spans)
    span, taken = next(source, None), 0
    for count in counts:
        share, left = [], count
        while left and span:
            share.append(piece := span.cut(taken, taken + left))
            left, taken = left - piece.count, taken + piece.count
            if taken == span.count:
                span, taken = next(source, None), 0
        yield share


def numbered(spans: Iterable[Span], serial: int) -> Iterator[Span]:
    for span in spans:
        yield replace(span, serial=serial)
        serial += span.count


@functools.lru_cache(4096)
def _shifted(first: int, count: int) -> bytes:
    """A table for `bytes.translate`, which turns a span's `carried` into a piece's."""
    return (bytes(first) + bytes(range(count)) + bytes([count]) * 256)[:256]


# The state holds spans as text. Copying, encoding or hashing a string costs next to nothing, where
# each number in a list would cost a microsecond in every step. See journal/sampler-at-scale.md.

_KEY_DIGITS = 24
_encode, _decode = msgspec.json.Encoder().encode, msgspec.json.Decoder(Span).decode


def key_of(position: int) -> str:
    """Begins a text, which then sorts by that position."""
    return str(position).zfill(_KEY_DIGITS)


def without_key(text: str) -> str:
    return text[_KEY_DIGITS:]


def to_text(span: Span, turn: int = 0) -> str:
    """Texts sort by their turns. That is the span's start, unless a later position is given."""
    return key_of(max(span.start, turn)) + _encode(span).decode()


def turn_of(text: str) -> int:
    return int(text[:_KEY_DIGITS])


def from_text(text: str) -> Span:
    return _decode(text[_KEY_DIGITS:])


@functools.lru_cache(1 << 15)
def samples_in(text: str) -> int:
    span = from_text(text)
    return span.size * span.count
