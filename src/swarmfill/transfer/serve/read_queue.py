"""What a state reader has been asked to read, and which of that a step cannot end without."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from swarmfill.transfer.division import shards_of
from swarmfill.transfer.serve import ipc
from swarmfill.transfer.serve.step_reader import StepReader
from swarmfill.transfer.versions import UNVERSIONED, Versions

_BATCH_SHARDS = 4, 32
"""Few at first, so that sending can begin. More while many wait, since each batch takes the GIL."""


@dataclass(eq=False)
class Window:
    """One published step."""

    reader: StepReader
    versions: Versions = UNVERSIONED
    lacking: tuple[tuple[int, int], ...] | None = None
    layout: bytes = b""
    """Of a state that is not whole: the shards that it lacks, and the layout that numbers them."""
    ending: bool = False
    writes: frozenset[int] | None = None
    """Once it is `ending`: the part groups that the update writes, or None for all."""
    watched: dict[tuple[int, bytes], set[int]] = field(default_factory=dict)
    """By serial and layout: the part groups that have been, or are being, hashed."""
    snapshot_for: Callable[[ipc.Read], Window | None] = lambda _: None

    def version(self, read: ipc.Read) -> int:
        """Since which step what it reads has been as it is now."""
        if isinstance(read, ipc.Copy):
            return self.versions.of(read.layout, read.part_group, self.reader.step)
        return self.reader.step

    def has(self, read: ipc.Read) -> bool:
        return read.step <= self.reader.step and (not read.exact or self.version(read) <= read.step)

    def lacks(self, read: ipc.Read) -> bool:
        """Whether it would copy bytes that are not this step's. An order can be older than the
        news of what is lacking, since it may wait here for a step to be published."""
        if self.lacking is None or not (isinstance(read, ipc.Copy) and self.has(read)):
            return False
        return read.layout != self.layout or any(
            start <= shard < stop for start, stop in self.lacking for shard in read.shards
        )

    def spares(self, read: ipc.Read) -> bool:
        """Whether the update leaves alone all that it reads, so that neither has to wait."""
        return bool(self.snapshot_for(read)) or (
            self.writes is not None
            and isinstance(read, ipc.Copy)
            and read.layout == self.versions.layout
            and read.part_group not in self.writes
        )


@dataclass(eq=False)
class _Read:
    terms: ipc.Read
    yields: bool
    due: Window | None = None
    """The step at which it must be done. No update writes what it reads before that."""
    begun: int = 0
    """How many of its shards have been, or are being, copied."""
    dropped: bool = False


class ReadQueue:
    """Its methods need the state reader's lock."""

    def __init__(self) -> None:
        self.window: Window | None = None
        """The published step. It stays open through an update, for the reads that it `spares`."""
        self.oldest = -1
        """No earlier step will be published."""
        self._versioned: bytes | None = None
        """The layout of the last step's versions, if it had any."""
        self.stay: tuple[int, ...] = ()
        self.wanted: dict[int, frozenset[int]] = {}
        """For each step in `stay` that a snapshot could serve, the shards yet to be sent."""
        self.snapshots: dict[int, Window] = {}
        """By step."""
        self.reads: dict[int, _Read] = {}

    def open(self, window: Window) -> None:
        """Opens a step. Queued reads have all of it to run in, so they no longer give way."""
        self.window, self.oldest = window, window.reader.step
        self._versioned = window.versions.layout if window.versions.steps else None
        window.snapshot_for = self.snapshot_for
        if any(each.versions.layout != self._versioned for each in self.snapshots.values()):
            self.snapshots = {}
        for read in self.reads.values():
            read.yields = False

    def hear(self, message: ipc.Message) -> None:
        match message:
            case ipc.Reads(reads=reads):
                for each in reads:
                    yields = isinstance(each, ipc.Copy) and each.yields and bool(self.window)
                    self.reads[each.serial] = _Read(each, yields)
            case ipc.Drop(serial=serial) if serial in self.reads:
                self.reads[serial].dropped = True
            case ipc.Stay(steps=steps, wanted=wanted):
                self.stay, self.wanted = steps, {n: shards_of(runs) for n, runs in wanted.items()}
                self.snapshots = {n: each for n, each in self.snapshots.items() if n in wanted}

    def snapshot_for(self, read: ipc.Read) -> Window | None:
        whole = isinstance(read, ipc.Copy) and read.exact and read.layout != self._versioned
        return self.snapshots.get(read.step) if whole else None

    def drop_all(self) -> None:
        self.oldest, self.stay, self.wanted, self.snapshots = -1, (), {}, {}
        for read in self.reads.values():
            read.dropped = True

    def due(self) -> list[tuple[Window, _Read]]:
        """What is asked of exactly the present step, unless it yields, and whatever has begun."""
        for read in self.reads.values():
            if snapshot := self.snapshot_for(read.terms):
                read.due, read.yields = snapshot, False
            elif read.terms.exact and not (read.due or read.yields) and self._has(read.terms):
                read.due = self.window
        return [(read.due, read) for read in self.reads.values() if read.due]

    def failed(self) -> list[int]:
        """The reads that are dropped, whose step has gone, or whose shards the step lacks."""
        return [
            serial
            for serial, read in self.reads.items()
            if read.dropped
            or (read.terms.exact and not read.due and self._has_gone(read.terms))
            or self._is_lacking(read)
        ]

    def next_question(self, kind: type[ipc.Read]) -> tuple[Window, ipc.Read] | None:
        for window, read in self._ready():
            if isinstance(read.terms, kind):
                return window, self.reads.pop(read.terms.serial).terms
        return None

    def next_copies(self) -> tuple[Window, list[tuple[ipc.Copy, int]], bool] | None:
        """Returns the next batch to copy: its window, its shards, and whether it gives way.

        Each shard is a read and an index into that read's shards. A read that gives way stays in
        `reads`.
        """
        found = [(w, r, r.terms) for w, r in self._ready() if isinstance(r.terms, ipc.Copy)]
        if not found:
            return None
        (window, first, copy), places = found[0], list[tuple[ipc.Copy, int]]()
        if first.yields and (not window.ending or window.spares(copy)):  # Or else it is a stay.
            return window, [(copy, at) for at in range(len(copy.shards))], True
        backlog = sum(len(copy.shards) - read.begun for _, read, copy in found)
        most = min(max(_BATCH_SHARDS[0], backlog // 4), _BATCH_SHARDS[1])
        for its_window, read, copy in found:
            if its_window is not window or (read.yields and places) or len(places) == most:
                break
            stop = min(len(copy.shards), read.begun + most - len(places))
            places += [(copy, at) for at in range(read.begun, stop)]
            read.begun, read.yields, read.due = stop, False, window
            del self.reads[copy.serial]
            if stop < len(copy.shards):  # The others have their turns first.
                self.reads[copy.serial] = read
        return window, places, False

    def next_watched(self, window: Window) -> dict[ipc.Watch, list[int]]:
        """What each watch of one layout has yet to get of this step. They share the hashing."""
        wanted: dict[ipc.Watch, list[int]] = {}
        for watch in (read.terms for read in self.reads.values()) if self._lasts(window) else ():
            if isinstance(watch, ipc.Watch) and watch.layout == next(iter(wanted), watch).layout:
                done = window.watched.setdefault((watch.serial, watch.layout), set())
                if part_groups := [each for each in watch.part_groups if each not in done]:
                    done.update(part_groups)
                    wanted[watch] = part_groups
        return wanted

    def _is_lacking(self, read: _Read) -> bool:
        window = self.snapshot_for(read.terms) or read.due or self.window
        return window is not None and window.lacks(read.terms)

    def _lasts(self, window: Window) -> bool:
        return not self._is_over(window) and (not window.ending or window.reader.step in self.stay)

    def _is_over(self, window: Window) -> bool:
        """Whether the update that ends this window may have begun."""
        return window.reader.step < self.oldest

    def _has(self, read: ipc.Read) -> bool:
        """Whether the state is still as the read wants it."""
        if not (window := self.window):
            return False
        return window.has(read) and (not self._is_over(window) or window.spares(read))

    def _has_gone(self, read: ipc.Read) -> bool:
        """Whether the read's step has passed. During an update, that may not be known yet."""
        if self.snapshot_for(read):
            return False
        versioned = isinstance(read, ipc.Copy) and read.layout == self._versioned
        return read.step < self.oldest and not (self._has(read) if self.window else versioned)

    def _ready(self) -> Iterator[tuple[Window, _Read]]:
        """The reads that can be done now, with those of the oldest step in front."""
        now = self.window

        def turn(each: tuple[Window, _Read]) -> tuple[bool, int]:
            """What the trainer waits for goes first."""
            return bool(now and now.spares(each[1].terms)), each[0].reader.step

        yield from sorted(self.due(), key=turn)
        if now:
            lasts, others = self._lasts(now), (r for r in self.reads.values() if not r.due)
            for read in sorted(others, key=lambda each: not each.terms.exact):
                if now.has(read.terms) and (lasts or now.spares(read.terms)):
                    yield now, read
